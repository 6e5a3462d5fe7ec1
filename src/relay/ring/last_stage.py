"""The last stage: runs only rows that may still be true, samples, and answers the first stage directly."""

from relay.backend.constraint import Constraints
from relay.ring.cache import Cache, Ran, StepRows
from relay.ring.intake import Taken
from relay.ring.later_stage import LaterStage
from relay.ring.machine import Effect, Forward, Step
from relay.ring.messages import Cost
from relay.ring.verifier import Verification, Verifier


class LastStage(LaterStage):
    def __init__(self, generation: int, cache: Cache, cost: Cost, constraints: Constraints) -> None:
        super().__init__(generation, cache, cost)
        self._verifier = Verifier(cache, constraints)
        self._running: tuple[Taken, Verification, Ran, float] | None = None

    def step(self, now_s: float) -> Step | None:
        if (taken := self._intake.take()) is None:
            return None
        if any(batch.roster for batch in taken.batches):
            self._verifier.keep_only(self._cache.sequences)
        layers, rows = self._cache.layers, StepRows()
        sources: list[int] = []
        for state, window, first in taken.admitted:
            offsets = self._verifier.select(window)
            self._gauge.skipped_rows += len(window.tokens) - len(offsets)
            if self._verifier.knows(window.sequence):  # With no row to run, it may still bring keys to seal.
                rows.add(state, window, offsets)
                sources += [first + offset for offset in offsets]
        ran = self._cache.run(rows, taken.states(layers)[sources])
        verification = self._verifier.verify(ran.outputs)
        self._running = taken, verification, ran, now_s
        return Step(len(ran.computed))

    def finish(self, now_s: float) -> list[Effect]:
        assert self._running
        (taken, verification, ran, began_s), self._running = self._running, None
        self._gauge.observe_step(ran, taken.arrived_s, began_s, now_s)
        prompt_rows = sum([min(len(w.tokens), max(w.given - 1 - w.start, 0)) for _, w, _ in taken.admitted])
        self._gauge.observe_drafts(taken.rows - prompt_rows, prompt_rows, now_s - began_s)
        loads = (*taken.batches[-1].loads, self._gauge.load(self._cache, now_s))
        latest = max(taken.batches, key=lambda batch: batch.serial)
        return [Forward(verification.message(latest, tuple(taken.gaps), loads))]
