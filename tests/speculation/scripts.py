"""Scripts for the distiller's teachers."""

from relay.backend.interface import Sampling
from relay.speculation.drafters.distilled.training.samples import Kind, Use
from relay.speculation.drafters.distilled.training.scripts import Passage, Passages, Script


def in_two_passages(
    prompt: list[int], sampling: Sampling, given: list[int], stops: frozenset[int] = frozenset()
) -> Script:
    """The model writes 20 tokens or up to a stop, and then goes on after the `given` ones."""

    def passages() -> Passages:
        yield Passage(prompt, sampling, Use.JUDGED, 20, stops)
        while True:
            yield Passage(given, sampling, Use.STUDIED)

    return Script(Kind.CHATS, sampling.temperature, passages(), 4096)
