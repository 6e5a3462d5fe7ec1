"""The stages after the first. They schedule nothing, and act only on the batches that reach them.

A middle stage runs the windows that pass its fence, and hands them on. The last stage runs only the rows that
may still be accepted, verifies them, and sends the verdicts straight to the first stage.
"""

import math

from relay.backend.constraint import Constraints
from relay.ring.batch_queue import BatchQueue, MergedBatches
from relay.ring.feedback import feed_back, with_taps
from relay.ring.interface import Effect, Forward, Step
from relay.ring.load_meter import LoadMeter
from relay.ring.messages import Batch, Cost, Gap, Load, Verdicts
from relay.ring.stage_cache import StageCache, StepOutput, StepRows
from relay.speculation.verifier import Verification, Verifier


class LaterStage:
    wake_s = math.inf

    def __init__(self, generation: int, cache: StageCache, cost: Cost) -> None:
        self._generation, self._cache = generation, cache
        self._load_meter = LoadMeter(cost)
        self._batches = BatchQueue(generation, cache, self._load_meter)

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        self._batches.put(message, now_s)
        return []

    def follow_up(self) -> Step:
        return Step()

    def tick(self, now_s: float) -> list[Effect]:
        return []


class MiddleStage(LaterStage):
    def __init__(self, generation: int, cache: StageCache, cost: Cost) -> None:
        super().__init__(generation, cache, cost)
        self._running: tuple[MergedBatches, StepOutput, float] | None = None

    def step(self, now_s: float) -> Step | None:
        if (merged := self._batches.take()) is None:
            return None
        layers, rows = self._cache.layers, StepRows()
        sources: list[int] = []
        for state, window, first in merged.admitted:
            rows.add(state, window)
            sources += range(first, first + len(window.tokens))
        ran = self._cache.run(rows, merged.states(layers)[sources])
        self._running = merged, ran, now_s
        return Step(len(ran.computed))

    def finish(self, now_s: float) -> list[Effect]:
        assert self._running
        (merged, ran, began_s), self._running = self._running, None
        self._load_meter.observe_step(ran, merged.arrived_s, began_s, now_s)
        last = merged.batches[-1]
        batch = Batch(
            self._generation,
            merged.serial,
            sent_s=now_s,
            step_rows=last.step_rows,
            windows=tuple(
                with_taps(self._cache.layers, state.handle, window) for state, window, _ in merged.admitted
            ),
            states=self._cache.layers.encode_rows(ran.outputs),
            ended=tuple(sequence for batch in merged.batches for sequence in batch.ended),
            live_sequences=next(
                (batch.live_sequences for batch in reversed(merged.batches) if batch.live_sequences), None
            ),
            gaps=tuple(merged.gaps),
            loads=(*last.loads, self._load_meter.load(self._cache, now_s)),
            pack_by=last.pack_by,
            spare=last.spare,
            fetches=tuple(fetch for batch in merged.batches for fetch in batch.fetches),
        )
        return [Forward(batch)]


class LastStage(LaterStage):
    def __init__(self, generation: int, cache: StageCache, cost: Cost, constraints: Constraints) -> None:
        super().__init__(generation, cache, cost)
        self._verifier = Verifier(cache.layers, cache.nan_guard, constraints)
        self._running: tuple[MergedBatches, Verification, StepOutput, float] | None = None

    def step(self, now_s: float) -> Step | None:
        if (merged := self._batches.take()) is None:
            return None
        if any(batch.live_sequences for batch in merged.batches):
            self._verifier.keep_only(self._cache.sequences)
        layers, rows = self._cache.layers, StepRows()
        sources: list[int] = []
        for state, window, first in merged.admitted:
            offsets = self._verifier.select(window)
            self._load_meter.skipped_rows += len(window.tokens) - len(offsets)
            # Even with no row to run, it may bring the hashes that let pages into the prefix cache.
            if self._verifier.knows(window.sequence):
                rows.add(state, window, offsets)
                sources += [first + offset for offset in offsets]
        ran = self._cache.run(rows, merged.states(layers)[sources])
        verification = self._verifier.verify(ran.outputs)
        self._running = merged, verification, ran, now_s
        return Step(len(ran.computed))

    def finish(self, now_s: float) -> list[Effect]:
        assert self._running
        (merged, verification, ran, began_s), self._running = self._running, None
        self._load_meter.observe_step(ran, merged.arrived_s, began_s, now_s)
        prompt_rows = sum(
            [min(len(w.tokens), max(w.committed_slots - 1 - w.start, 0)) for _, w, _ in merged.admitted]
        )
        self._load_meter.observe_drafts(merged.rows - prompt_rows, prompt_rows, now_s - began_s)
        loads = (*merged.batches[-1].loads, self._load_meter.load(self._cache, now_s))
        latest = max(merged.batches, key=lambda batch: batch.serial)
        return [
            Forward(
                answer(
                    latest,
                    verification,
                    tuple(merged.gaps),
                    loads,
                    feed_back(self._cache, verification.tapped),
                )
            )
        ]


def answer(
    batch: Batch, found: Verification, gaps: tuple[Gap, ...], loads: tuple[Load, ...], feedback: bytes = b""
) -> Verdicts:
    """The message that answers `batch`, and any earlier batches that were merged with it."""
    verdicts, tapped, spoiled, too_costly = found
    verified = tuple(row for _, row in tapped)
    return Verdicts(
        batch.generation, batch.serial, verdicts, verified, feedback, gaps, loads, spoiled, too_costly
    )
