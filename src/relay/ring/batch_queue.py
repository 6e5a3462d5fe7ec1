"""The queue in front of every stage but the first. It merges the batches that are waiting into one step.

Ordinary batches overtake long ones, and never the other way round.

Rollbacks raise their fences, and ended sequences are freed, as soon as a batch arrives. So rows that are
already queued, and have become useless, are never run.
"""

from collections import deque
from dataclasses import dataclass, field

from relay.backend.interface import PAGE_SLOTS, Floats, Layers
from relay.ring.checks import check_batch
from relay.ring.messages import Batch, Gap, ProtocolError, Verdicts
from relay.ring.meters.load_meter import LoadMeter
from relay.ring.sequence_state import SequenceState
from relay.ring.sizes import MAX_STEP_BYTES, message_bytes
from relay.ring.stage_cache import StageCache
from relay.speculation.windows import Window

# Past either of these a batch is dropped, which the first stage sees as a gap.
MAX_QUEUED_BYTES = 256 * 2**20
MAX_QUEUED_BATCHES = 4096


@dataclass(slots=True)
class MergedBatches:
    """The batches merged into one step."""

    arrived_s: float
    batches: list[Batch] = field(default_factory=list)
    # The windows to run, each with the index of its first row in `states`.
    admitted: list[tuple[SequenceState, Window, int]] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)
    rows: int = 0
    size: int = 0  # In bytes.

    def states(self, layers: Layers) -> Floats:
        return layers.decode_rows(b"".join(batch.states for batch in self.batches))

    @property
    def serial(self) -> int:
        return max(batch.serial for batch in self.batches)


class BatchQueue:
    def __init__(self, generation: int, cache: StageCache, load_meter: LoadMeter) -> None:
        self._generation, self._cache, self._load_meter = generation, cache, load_meter
        self._queue: deque[tuple[Batch, int, float, int]] = deque()  # With its rows, arrival and bytes.
        self._long: deque[tuple[Batch, int, float, int]] = deque()
        self._queued_bytes = 0

    def put(self, batch: Batch | Verdicts, now_s: float) -> None:
        if batch.generation != self._generation:
            return
        if not isinstance(batch, Batch):
            raise ProtocolError("verdicts are for the first stage")
        check_batch(batch, self._cache.layers)
        rows = len(batch.states) // self._cache.layers.row_bytes
        self._load_meter.link.observe(rows, batch.sent_s, now_s)
        self._load_meter.link_bytes.add(len(batch.states), now_s)
        for window in batch.windows:
            if window.rollback is not None and (state := self._cache.sequences.get(window.sequence)):
                state.raise_fence(window)
        for ending in batch.endings:
            self._cache.cache_last(ending)
        for sequence in batch.ended:
            self._cache.end(sequence)
        if batch.live_sequences:
            self._cache.take_live_sequences(batch.live_sequences)
        for fetch in batch.fetches:
            self._cache.fetch(fetch)
        if self._queued_bytes < MAX_QUEUED_BYTES and len(self._queue) + len(self._long) < MAX_QUEUED_BATCHES:
            (self._long if batch.is_long else self._queue).append(
                (batch, rows, now_s, size := message_bytes(batch))
            )
            self._queued_bytes += size

    @property
    def first_long_serial(self) -> int | None:
        return self._long[0][0].serial if self._long else None

    def take(self) -> MergedBatches | None:
        """Admit the first ordinary batch, and those behind it that fit in one step."""
        return self._take(self._queue) if self._queue else None

    def take_long(self) -> MergedBatches | None:
        if not self._long or (self._queue and self._queue[0][0].serial < self._long[0][0].serial):
            return None
        return self._take(self._long)

    def _take(self, queue: deque[tuple[Batch, int, float, int]]) -> MergedBatches:
        merged = MergedBatches(arrived_s=queue[0][2])
        while queue and (not merged.batches or self._can_merge(merged, *queue[0][:2])):
            batch, _, _, size = queue.popleft()
            self._queued_bytes -= size
            merged.size += size
            merged.batches.append(batch)
            merged.gaps += batch.gaps
            for window in batch.windows:
                if state := self._cache.admit(window, merged.gaps, may_ask=True):
                    merged.admitted.append((state, window, merged.rows))
                merged.rows += len(window.tokens)
        return merged

    @staticmethod
    def _can_merge(merged: MergedBatches, batch: Batch, rows: int) -> bool:
        if batch.is_long or merged.rows + rows > batch.step_rows or merged.size > MAX_STEP_BYTES:
            return False
        # A rollback moves and cuts slots, so the rows before it must have been run.
        waiting = {window.sequence for _, window, _ in merged.admitted}
        # Penalties read the tokens so far, so committed rows must not overtake a sample that is still due.
        sampled = {w.sequence for _, w, _ in merged.admitted if w.start + len(w.tokens) >= w.committed_slots}
        # A new sequence finds the pages that it shares with these only once they have been run.
        due = {
            key for state, _, _ in merged.admitted for key in state.keys[state.cached_slots // PAGE_SLOTS :]
        }
        return not any(
            (w.rollback is not None and w.sequence in waiting)
            or (w.start < w.committed_slots and w.sequence in sampled)
            or (w.header and not due.isdisjoint(w.keys[: w.start // PAGE_SLOTS]))
            for w in batch.windows
        )
