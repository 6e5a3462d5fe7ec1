"""One of a request's outputs: what a ring is asked for, and what has come of it so far."""

from collections.abc import Sequence
from itertools import product
from typing import NamedTuple

from msgspec.structs import replace

from relay.backend.interface import Logprobs
from relay.gateway.api.detokenizer import Detokenizer, FinishReason
from relay.gateway.api.order import Order, Prompt
from relay.gateway.api.served import ServedModel
from relay.gateway.interface import Progress
from relay.ring.messages import TraceEvent


class Piece(NamedTuple):
    """A choice's latest output."""

    tokens: Sequence[int] = ()
    text: str = ""
    offsets: Sequence[int] = ()  # Where in the whole text each token begins.
    logprobs: Sequence[Logprobs] = ()
    trace: Sequence[TraceEvent] = ()


class Choice:
    def __init__(self, index: int, seed: int, prompt: Prompt, spellings: Sequence[bytes]) -> None:
        self.index = index
        self.seed = seed  # A request for one choice with this seed gives the same output.
        self.job = replace(prompt.job, sampling=replace(prompt.job.sampling, seed=seed % 2**64))
        self.output = Detokenizer(spellings, prompt.ending)

    @property
    def finish_reason(self) -> FinishReason | None:
        return self.output.finish_reason

    def take(self, progress: Progress) -> Piece:
        """What these tokens add. Any past the choice's end are dropped."""
        offsets: list[int] = []
        text = ""
        for token in progress.tokens:
            if self.finish_reason is not None:
                break
            offsets.append(self.output.decoded_chars)
            text += self.output.take_one(token)
        taken = len(offsets)
        return Piece(progress.tokens[:taken], text, offsets, progress.logprobs[:taken], progress.trace)


def make_choices(order: Order, model: ServedModel) -> list[Choice]:
    spellings = model.plain_spellings if order.wording.skip_special_tokens else model.spellings
    pairs = product(order.prompts, order.seeds)
    return [Choice(index, seed, prompt, spellings) for index, (prompt, seed) in enumerate(pairs)]
