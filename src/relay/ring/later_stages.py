"""The stages after the first. They schedule nothing, and act only on the batches that reach them.

A middle stage runs the windows that pass its fence, and hands them on. The last stage runs only the rows that
may still be accepted, verifies them, and sends the verdicts straight to the first stage.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager

from relay.backend.interface import Floats
from relay.grammar.constraint import Constraints
from relay.ring.batch_queue import BatchQueue, MergedBatches
from relay.ring.feedback import feed_back, with_taps
from relay.ring.interface import Effect, Forward, Step
from relay.ring.lanes import Lanes
from relay.ring.messages import Batch, Cost, Gap, Load, Verdicts
from relay.ring.meters.load_meter import LoadMeter
from relay.ring.stage_cache import StageCache, StepOutput, StepRows
from relay.speculation.verifier import Verification, Verifier


class LaterStage(ABC):
    wake_s = math.inf

    def __init__(self, generation: int, cache: StageCache, cost: Cost) -> None:
        self._generation, self._cache = generation, cache
        self._load_meter = LoadMeter(cost)
        self._batches = BatchQueue(generation, cache, self._load_meter)
        self._lanes = Lanes()
        self._chunk: MergedBatches | None = None  # The latest to have been begun.
        self._ran: tuple[MergedBatches, StepOutput] | None = None

    @property
    def _scoring_s(self) -> float | None:
        """Of the latest step. See `LoadMeter.observe_step`."""
        return None

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        self._batches.put(message, now_s)
        return []

    def step(self, now_s: float) -> Step | None:
        return self._lanes.step(self._step_ordinary, self._step_long, now_s)

    def _step_ordinary(self, now_s: float) -> Step | None:
        if (merged := self._batches.take()) is None:
            return None
        self._ran = merged, self._run(merged)
        return Step(len(self._ran[1].computed))

    def _step_long(self, now_s: float) -> Step | None:
        if not self._cache.is_paused:
            if not (merged := self._batches.take_long()):
                return None
            self._chunk = merged
            self._lanes.begin_chunk()
            self._cache.begin_chunk(*self._all_rows(merged))
        assert self._chunk
        step, ran = self._cache.run_layer()
        if ran:
            self._ran = self._chunk, ran
            self._on_chunk(self._chunk, ran)
        return step

    def _all_rows(self, merged: MergedBatches) -> tuple[StepRows, Floats]:
        rows, sources = StepRows(), list[int]()
        for state, window, first in merged.admitted:
            rows.add(state, window)
            sources += range(first, first + len(window.tokens))
        return rows, merged.states(self._cache.layers)[sources]

    def _run(self, merged: MergedBatches) -> StepOutput:
        return self._cache.run(*self._all_rows(merged))

    def _on_chunk(self, chunk: MergedBatches, ran: StepOutput) -> None:
        return

    def finish(self, now_s: float) -> list[Effect]:
        began_s = self._lanes.finish(now_s)
        if not self._ran:
            return []
        (merged, ran), self._ran = self._ran, None
        arrived_s = began_s if merged is self._chunk else merged.arrived_s
        self._load_meter.observe_step(ran, arrived_s, began_s, now_s, self._scoring_s)
        held = (
            self._chunk.serial if self._chunk and self._cache.is_paused else self._batches.first_long_serial
        )
        cleared = max(batch.cleared for batch in merged.batches)
        cleared = cleared if held is None else min(cleared, max(held - 1, 0))
        return [Forward(self._message(merged, ran, cleared, began_s, now_s))]

    @abstractmethod
    def _message(
        self, merged: MergedBatches, ran: StepOutput, cleared: int, began_s: float, now_s: float
    ) -> Batch | Verdicts: ...

    def follow_up(self) -> Step:
        return Step()

    def tick(self, now_s: float) -> list[Effect]:
        return []


class MiddleStage(LaterStage):
    def _message(
        self, merged: MergedBatches, ran: StepOutput, cleared: int, began_s: float, now_s: float
    ) -> Batch:
        last = merged.batches[-1]
        return Batch(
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
            is_long=last.is_long,
            cleared=cleared,
            endings=tuple(ending for batch in merged.batches for ending in batch.endings),
        )


class LastStage(LaterStage):
    def __init__(self, generation: int, cache: StageCache, cost: Cost, constraints: Constraints) -> None:
        super().__init__(generation, cache, cost)
        self._verifier = Verifier(cache.layers, cache.nan_guard, constraints)
        self._verification: Verification | None = None
        self._wall_s = constraints.clocks.wall_s

    @property
    def _scoring_s(self) -> float | None:
        assert self._verification
        return self._verification.scoring.seconds if self._verification.scoring.rows else None

    @contextmanager
    def _sampling(self) -> Iterator[None]:
        """No other stage does this work, so it is left out when stages are compared."""
        began_s = self._wall_s()
        yield
        self._load_meter.sampling_s += self._wall_s() - began_s

    def _run(self, merged: MergedBatches) -> StepOutput:
        if any(batch.live_sequences for batch in merged.batches):
            self._verifier.keep_only(self._cache.sequences)
        layers, rows = self._cache.layers, StepRows()
        sources: list[int] = []
        with self._sampling():
            for state, window, first in merged.admitted:
                offsets = self._verifier.select(window)
                self._load_meter.skipped_rows += len(window.tokens) - len(offsets)
                # Even with no row to run, it may bring the hashes that let pages into the prefix cache.
                if self._verifier.knows(window.sequence):
                    rows.add(state, window, offsets)
                    sources += [first + offset for offset in offsets]
        ran = self._cache.run(rows, merged.states(layers)[sources])
        with self._sampling():
            self._verification = self._verifier.verify(ran.outputs)
        return ran

    def _on_chunk(self, chunk: MergedBatches, ran: StepOutput) -> None:
        with self._sampling():
            offsets = [offset for _, window, _ in chunk.admitted for offset in self._verifier.select(window)]
            self._verification = self._verifier.verify(ran.outputs[offsets])

    def _message(
        self, merged: MergedBatches, ran: StepOutput, cleared: int, began_s: float, now_s: float
    ) -> Verdicts:
        found = self._verification
        assert found
        prompt_rows = sum(
            [min(len(w.tokens), max(w.committed_slots - 1 - w.start, 0)) for _, w, _ in merged.admitted]
        )
        seconds = now_s - began_s - found.scoring.seconds
        self._load_meter.observe_drafts(merged.rows - prompt_rows, prompt_rows, seconds)
        self._load_meter.observe_scores(found.scoring)
        loads = (*merged.batches[-1].loads, self._load_meter.load(self._cache, now_s))
        latest = max(merged.batches, key=lambda batch: batch.serial)
        return answer(latest, found, tuple(merged.gaps), loads, cleared, feed_back(self._cache, found.tapped))


def answer(
    batch: Batch,
    found: Verification,
    gaps: tuple[Gap, ...],
    loads: tuple[Load, ...],
    cleared: int,
    feedback: bytes = b"",
) -> Verdicts:
    """The message that answers `batch`, and any earlier batches that were merged with it."""
    verdicts, tapped, spoiled, halts, _ = found
    verified = tuple(row for _, row in tapped)
    return Verdicts(
        batch.generation,
        batch.serial,
        verdicts,
        verified,
        feedback,
        gaps,
        loads,
        spoiled,
        halts,
        cleared,
    )
