"""A stage's KV cache in one generation: admits windows, rolls back, runs rows and frees sequences.

Full pages of committed rows are *cached*: they enter the prefix cache and are never written again. The cache
also keeps each row's output, so on a prefix hit a stage *recalls* the output for the next stage, which may
have missed.

What must always hold: a sequence that has ended is never opened again, and the sequences' pages add up to no
more than the layers' capacity.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import repeat
from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Layers, Rows, pages_for
from relay.backend.nan_guard import NanGuard, non_finite_rows
from relay.ring.interface import Step
from relay.ring.messages import Ending, Fetch, Gap, LiveSequences
from relay.ring.sequence_state import Fit, SequenceState
from relay.speculation.windows import Window
from relay.store.files import FileIndex
from relay.store.page_store import PageStore


class StepOutput(NamedTuple):
    outputs: Floats  # For every row added, in order.
    rows: Rows  # Likewise.
    computed: Ints  # Indices of the rows that were run, rather than recalled.


class StepRows:
    """The rows gathered for one step. Those that a sequence already holds are recalled, not run again."""

    def __init__(self) -> None:
        self.sequences: dict[int, SequenceState] = {}
        self._handles: list[int] = []
        self._slots: list[int] = []
        self._parent_offsets: list[int] = []
        self._recalls: list[tuple[int, int, int, int]] = []

    def __len__(self) -> int:
        return len(self._slots)

    def add(self, state: SequenceState, window: Window, offsets: Sequence[int] | None = None) -> None:
        """Add a window's rows, or only those at `offsets`."""
        self.sequences[window.sequence] = state
        start, stop = window.start, window.start + len(window.tokens)
        known = state.cached_slots if state.rerun_from is None else state.rerun_from
        if start < known and start < window.committed_slots:
            recalled = min(known, window.committed_slots, stop)
            self._recalls.append((len(self), state.handle, start, recalled))
        if offsets is None:
            self._slots += range(start, stop)
            self._parent_offsets += window.parent_offsets or repeat(1, stop - start)
        else:
            self._slots += [start + offset for offset in offsets]
            self._parent_offsets += (
                [window.parent_offsets[o] for o in offsets]
                if window.parent_offsets
                else repeat(1, len(offsets))
            )
        if offsets is None or offsets:
            state.written = self._slots[-1] + 1
        self._handles += repeat(state.handle, len(self._slots) - len(self._handles))

    def recall(self, layers: Layers, inputs: Floats) -> StepOutput:
        """The step's output so far: the rows that are yet to be computed have none."""
        rows = Rows(*np.array([self._handles, self._slots, self._parent_offsets], np.int32).reshape(3, -1))
        outputs, fresh = np.empty_like(inputs), np.ones(len(self), bool)
        for index, handle, start, stop in self._recalls:
            outputs[index : index + stop - start] = layers.recall(handle, start, stop)
            fresh[index : index + stop - start] = False
        return StepOutput(outputs, rows, fresh.nonzero()[0].astype(np.int32))


class _Paused(NamedTuple):
    sequences: dict[int, SequenceState]
    layers: Iterator[tuple[Step, StepOutput | None]]


def pick(rows: Rows, indices: Ints) -> Rows:
    return Rows(rows.sequences[indices], rows.slots[indices], rows.parent_offsets[indices])


def _to_compute(ran: StepOutput, inputs: Floats) -> tuple[Rows, Floats]:
    is_all = len(ran.computed) == len(inputs)
    return (ran.rows, inputs) if is_all else (pick(ran.rows, ran.computed), inputs[ran.computed])


def _completed(ran: StepOutput, computed: Floats) -> StepOutput:
    if len(computed) == len(ran.outputs):
        return StepOutput(computed, ran.rows, ran.computed)
    ran.outputs[ran.computed] = computed
    return ran


class StageCache:
    def __init__(
        self, layers: Layers, nan_guard: NanGuard | None = None, store: PageStore | None = None
    ) -> None:
        self._store = store or PageStore(layers, range(0), FileIndex(0), "")
        self.layers, self.nan_guard = layers, nan_guard or NanGuard()
        self.sequences: dict[int, SequenceState] = {}
        self.held_pages = 0
        self.fenced_windows = self.fenced_rows = 0
        self._live_sequences = LiveSequences(0, frozenset())
        self._paused: _Paused | None = None
        self._ended: set[int] = set()  # Ended sequences that `_live_sequences` does not yet account for.
        self.loading: dict[int, SequenceState] = {}
        self.fell_short: dict[int, int] = {}  # The slots of each load that ended early, until a window comes.

    def _has_room(self, pages: int) -> bool:
        """The first stage's KV budget ensures room, unless a sequence's ending was lost on its way here."""
        return self.held_pages + pages <= self.layers.capacity_pages

    def _reach(self, state: SequenceState, slots: int) -> bool:
        if not self._has_room(more := pages_for(slots) - state.pages):
            return False
        state.pages, self.held_pages = state.pages + more, self.held_pages + more
        return True

    def open(self, sequence: int, epoch: int, limit_slots: int, keys: Sequence[bytes]) -> SequenceState:
        handle, held = self.layers.open(limit_slots, keys[: limit_slots // PAGE_SLOTS])
        state = self.sequences[sequence] = SequenceState(
            handle, limit_slots, epoch, held, held, fence_epoch=epoch
        )
        state.pages, self.held_pages = held // PAGE_SLOTS, self.held_pages + held // PAGE_SLOTS
        return state

    def load(self, sequence: int, keys: Sequence[bytes]) -> int:
        """Have a sequence that has just been opened wait for what the disk can add to its hit.

        Returns how many slots it should then hold.
        """
        state = self.sequences[sequence]
        keys = keys[: state.limit_slots // PAGE_SLOTS]
        if self._has_room(len(keys) - state.pages):
            state.loading = self._store.loads.begin(
                keys, state.held, partial(self._on_loaded, sequence, keys)
            )
        if not state.loading:
            return state.held
        self._reach(state, len(keys) * PAGE_SLOTS)
        self.loading[sequence] = state
        return state.loading.slots

    def _on_loaded(self, sequence: int, keys: Sequence[bytes]) -> None:
        state = self.loading.pop(sequence)
        self.layers.close(state.handle)
        state.handle, held = self.layers.open(state.limit_slots, keys)
        if state.loading and held < state.loading.slots:
            self.fell_short[sequence] = held
        state.loading, state.cached_slots, state.found_slots = None, held, held

    def fetch(self, fetch: Fetch) -> None:
        sequence, keys = fetch.sequence, fetch.keys
        if sequence not in self.sequences and not self._has_ended(sequence) and self._can_open(keys):
            self.open(sequence, 0, fetch.limit_slots, keys)
            self.load(sequence, keys)
            if sequence not in self.loading:  # The cache may hold more by the time that its window comes.
                self._free(sequence)

    def _can_open(self, keys: Sequence[bytes]) -> bool:
        return len(self.sequences) < self.layers.max_sequences and self._has_room(len(keys))

    def look_again(self, sequence: int, keys: Sequence[bytes]) -> int:
        """For a sequence with no rows yet. Returns how many of its slots are now in the prefix cache."""
        state = self.sequences[sequence]
        if self.layers.reachable(keys, lambda _: False) * PAGE_SLOTS <= state.held:
            return state.held
        self._free(sequence)
        return self.open(sequence, state.epoch, state.limit_slots, keys).held

    def rerun_from(self, sequence: int, start: int) -> int | None:
        """From where its rows must be run again for a recurrent state, if they are sent again from `start`.

        They are then sent from there, so that budgets count them, and stages work on them side by side.
        """
        state = self.sequences[sequence]
        length = max(start, state.cached_slots)
        return first if (first := self.layers.resumable(state.handle, length)) < length else None

    def admit(self, window: Window, gaps: list[Gap], *, may_ask: bool = False) -> SequenceState | None:
        """Apply the window to its sequence, rolling the KV cache back if it says so.

        None if it must not run. If it `may_ask`, rows that it would have to run again count as missed.
        """
        state = self.sequences.get(window.sequence)
        if state is None:
            return self._admit_first(window, gaps)
        if state.loading:
            gaps.append(Gap(window.sequence, window.epoch, state.held, is_loading=True))
            return None
        fit, stop = state.fit(window), window.start + len(window.tokens)
        if fit is Fit.STALE:
            self._count_fenced(window)
            return None
        if self._paused and window.sequence in self._paused.sequences:  # It has overtaken its own chunk.
            gaps.append(Gap(window.sequence, window.epoch, state.cached_slots))
            return None
        if fit is Fit.GAP or (stop > state.pages * PAGE_SLOTS and not self._reach(state, stop)):
            gaps.append(Gap(window.sequence, window.epoch, state.held))
            return None
        if fit is Fit.ROLLBACK:
            first = self.rerun_from(window.sequence, window.start) if window.header else None
            if may_ask and first is not None and first < window.start:
                gaps.append(Gap(window.sequence, window.epoch, first))
                return None
            state.rerun_from = first
            self.fell_short.pop(window.sequence, None)
            self.layers.rewind(state.handle, max(window.start, state.cached_slots), window.rollback or ())
        state.append(window)
        # A chunk is settled whole. Otherwise the next would replay its last row, and so could not pause.
        self.layers.settle(state.handle, max(window.root, min(stop, window.committed_slots - 1)))
        return state

    def _admit_first(self, window: Window, gaps: list[Gap]) -> SequenceState | None:
        if self._has_ended(window.sequence):
            self._count_fenced(window)
            return None
        if not window.header or not self._can_open(window.keys):
            gaps.append(Gap(window.sequence, window.epoch, 0))
            return None
        # It starts one epoch behind, so that its first window is a rollback like any other.
        self.open(window.sequence, window.epoch - 1, window.header.limit_slots, window.keys)
        self.load(window.sequence, window.keys)
        return self.admit(window, gaps)

    def _count_fenced(self, window: Window) -> None:
        self.fenced_windows += 1
        self.fenced_rows += len(window.tokens)

    def run(self, rows: StepRows, inputs: Floats) -> StepOutput:
        ran = rows.recall(self.layers, inputs)
        fresh, given = _to_compute(ran, inputs)
        if len(given):
            ran = _completed(
                ran, self.nan_guard.check(self.layers, fresh, given, self.layers.run(fresh, given))
            )
        return self._record(rows, inputs, ran)

    @property
    def is_paused(self) -> bool:
        """Whether a chunk has been begun and not finished. One whose sequence ends is given up."""
        return self._paused is not None

    def begin_chunk(self, rows: StepRows, inputs: Floats) -> None:
        """As `run`, but `run_layer` does the work."""
        self._paused = _Paused(rows.sequences, self._layers_of(rows, inputs))

    def run_layer(self) -> tuple[Step, StepOutput | None]:
        """The output comes with the last."""
        assert self._paused
        return next(self._paused.layers)

    def _layers_of(self, rows: StepRows, inputs: Floats) -> Iterator[tuple[Step, StepOutput | None]]:
        ran = rows.recall(self.layers, inputs)
        fresh, given = _to_compute(ran, inputs)
        x, before = np.array(given, np.float32, order="C"), 0.0
        for done in self.layers.run_by_layer(fresh, x):
            if done < 1:
                yield Step(len(x), share=done - before), None
                before = done
        ran, self._paused = _completed(ran, self.nan_guard.check(self.layers, fresh, given, x)), None
        yield Step(len(x), share=1 - before), self._record(rows, inputs, ran)

    def _record(self, rows: StepRows, inputs: Floats, ran: StepOutput) -> StepOutput:
        self._spoil(rows.sequences.values(), inputs, ran)
        for state in rows.sequences.values():
            if state.cached_slots < len(state.keys) * PAGE_SLOTS:
                self._cache_pages(state)
        return ran

    def _cache_pages(self, state: SequenceState) -> None:
        if (first := state.cached_slots // PAGE_SLOTS) < (stop := state.cacheable_pages):
            cached = self.layers.cache_pages(state.handle, first, state.keys[first:stop])
            self._store.on_cached(cached, len(state.keys), is_prefill=stop - first > 1)
            state.cached_slots = stop * PAGE_SLOTS

    def cache_last(self, ending: Ending) -> None:
        """Put a sequence's last rows in the prefix cache, for its next turn, and end it."""
        state = self.sequences.get(ending.sequence)
        if (
            state
            and state.has_run(ending)
            and not (self._paused and ending.sequence in self._paused.sequences)
        ):
            if ending.moved:
                self.layers.rewind(state.handle, ending.length, ending.moved)
            self.layers.conclude(state.handle, ending.length)
            state.length = ending.length
            state.take_keys(ending.keys_from, ending.keys)
            self._cache_pages(state)
        self.end(ending.sequence)

    def _spoil(self, sequences: Iterable[SequenceState], inputs: Floats, ran: StepOutput) -> None:
        """Evict the pages of each sequence that has met a non-finite value, and pass its rows on as NaN."""
        unsound = {ran.rows.sequences[row] for row in non_finite_rows(inputs) + non_finite_rows(ran.outputs)}
        for state in sequences:
            if state.is_spoiled or state.handle in unsound:
                state.is_spoiled = True
                self._store.forget(state.keys)
                ran.outputs[ran.rows.sequences == state.handle] = np.nan

    def end(self, sequence: int) -> None:
        if not self._has_ended(sequence):
            self._ended.add(sequence)
        self._free(sequence)

    def take_live_sequences(self, live_sequences: LiveSequences) -> None:
        # Lists may arrive out of order. The later one has more sequences begun, or else fewer of them live.
        if (live_sequences.next_sequence, -len(live_sequences.live)) > (
            self._live_sequences.next_sequence,
            -len(self._live_sequences.live),
        ):
            self._live_sequences = live_sequences
            self._ended = {
                a for a in self._ended if a >= live_sequences.next_sequence or a in live_sequences.live
            }
            for sequence in [sequence for sequence in self.sequences if self._has_ended(sequence)]:
                self._free(sequence)

    def _has_ended(self, sequence: int) -> bool:
        return sequence in self._ended or (
            sequence < self._live_sequences.next_sequence and sequence not in self._live_sequences.live
        )

    def _free(self, sequence: int) -> None:
        if self._paused and sequence in self._paused.sequences:
            self._paused = None
        if state := self.sequences.pop(sequence, None):
            if state.loading:
                self._store.loads.cancel(state.loading)
                del self.loading[sequence]
            self.fell_short.pop(sequence, None)
            self._store.on_ended(state.cached_keys)
            self.layers.close(state.handle)
            self.held_pages -= state.pages

    def close(self) -> None:
        """The generation is over. Committed pages stay in the prefix cache, for the next one."""
        for sequence in list(self.sequences):
            self._free(sequence)
