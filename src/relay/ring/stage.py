"""A stage between the first and the last: runs the windows that pass its fence, and hands them on."""

from relay.ring.cache import Cache, Ran, StepRows
from relay.ring.intake import Taken
from relay.ring.later_stage import LaterStage
from relay.ring.machine import Effect, Forward, Step
from relay.ring.messages import Batch, Cost


class Stage(LaterStage):
    def __init__(self, generation: int, cache: Cache, cost: Cost) -> None:
        super().__init__(generation, cache, cost)
        self._running: tuple[Taken, Ran, float] | None = None

    def step(self, now_s: float) -> Step | None:
        if (taken := self._intake.take()) is None:
            return None
        layers, rows = self._cache.layers, StepRows()
        sources: list[int] = []
        for state, window, first in taken.admitted:
            rows.add(state, window)
            sources += range(first, first + len(window.tokens))
        ran = self._cache.run(rows, taken.states(layers)[sources])
        self._running = taken, ran, now_s
        return Step(len(ran.computed))

    def finish(self, now_s: float) -> list[Effect]:
        assert self._running
        (taken, ran, began_s), self._running = self._running, None
        self._gauge.observe_step(ran, taken.arrived_s, began_s, now_s)
        last = taken.batches[-1]
        batch = Batch(
            self._generation,
            taken.serial,
            sent_s=now_s,
            step_rows=last.step_rows,
            windows=tuple(window for _, window, _ in taken.admitted),
            states=self._cache.layers.encode_rows(ran.outputs),
            ended=tuple(sequence for batch in taken.batches for sequence in batch.ended),
            roster=next((batch.roster for batch in reversed(taken.batches) if batch.roster), None),
            gaps=tuple(taken.gaps),
            loads=(*last.loads, self._gauge.load(self._cache, now_s)),
            pack_by=last.pack_by,
        )
        return [Forward(batch)]
