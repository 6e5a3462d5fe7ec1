"""What is a drafter worth on a ring? The real model and drafter, in virtual time.

    python -m experiments.drafters.on_a_ring [--drafter FILE] [--profile NAME] [--streams N]
        [--concurrency N] [--off]

Recorded traces assume that the drafter drafts after every true row and gets all its feedback. Here it
gets only what the ring gives it. The workload is the `steady` that is made for tuning.
"""

from functools import partial
from pathlib import Path

import typer

from experiments.traced.record import SEED, Trace
from experiments.traced.ring import Ring
from relay.backend.interface import Sampling
from relay.model.checkpoint import open_checkpoint
from relay.ring.messages import Batch, Job, Submit
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.distilled.file import read_drafter
from relay.testbed.profile import load_profile
from relay.testbed.traffic.synthetic import find_workload
from relay.worker.loading import load

CAPACITY_PAGES = 50_000


class RealRing(Ring):
    """Its traces have blank outputs, which only say how long the answers are."""

    def __init__(self, traces: list[Trace], profile, drafter: Path | None, mode: str) -> None:
        checkpoint = open_checkpoint()
        self._load = partial(load, checkpoint, read_drafter(checkpoint, drafter))
        super().__init__(traces, profile, SpeculationConfig.parse(mode), None)

    def _loader(self, shares):
        return lambda layers, _: self._load(layers, CAPACITY_PAGES)

    def _submit(self, number: int, at_s: float) -> None:
        request, prompt, output, _ = self._traces[number]
        sampling = Sampling(request.seed, request.temperature, request.top_p)
        self.outcome.sent_s[number] = at_s
        self._post(at_s, 0, Submit(1, number, Job(request.tenant, tuple(prompt), len(output), sampling), ()))

    def _payload_bytes(self, message) -> int:
        return len(message.states if isinstance(message, Batch) else message.feedback)

    def _commit(self, commit, now_s) -> None:
        self._traces[commit.ticket].output[commit.offset : commit.offset + len(commit.tokens)] = commit.tokens
        super()._commit(commit, now_s)


def main(
    drafter: Path | None = None,
    profile: str = "harbourline",
    streams: int = 300,
    concurrency: int | None = None,
    # Runs with speculation off, as the baseline. It gains nothing, and has no journal entry of its own. Off
    # because the drafter is what is measured. Turn it on to get a ratio's denominator.
    off: bool = False,
) -> None:
    tokenizer = open_checkpoint().tokenizer()
    traces = [
        Trace(request, tokenizer.encode(request.prompt).ids, [0] * request.max_tokens, None)
        for request in find_workload("steady", SEED, streams, None)
    ]
    ring = RealRing(traces, load_profile(profile), drafter, "off" if off else "adaptive")
    figures = ring.run(concurrency).figures()
    print(*(f"{name} {value:.4g}" for name, value in figures.items()), sep="  ")


if __name__ == "__main__":
    typer.run(main)
