"""The cache of a range with recurrent layers: pages, and the recurrent states that go with them.

A page holds nothing of a recurrent layer. So at a fixed interval the working state is copied to a *snapshot*,
which is attached to its page once that is cached, and a hit reaches only as far as a snapshot. A
sequence's newest snapshot is its anchor: see `recurrent_plan`. Of the older ones that it made, it leaves in
the cache those within `footprint.REWRITTEN_SLOTS` of its end, and the one where it parted from a cached text.
The rest are the first to be evicted: a text that is cut back has them within reach again.

What must always hold: a snapshot that has a page's key is the state after that page's last row.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import count

import numpy as np

from relay.backend.cache.attachments import Attachments
from relay.backend.cache.kv_cache import PagedCache
from relay.backend.footprint import (
    MAX_SEQUENCES,
    STATES_A_SEQUENCE,
    kept_snapshots,
    snapshot_slots,
    state_capacity,
    state_sizes,
)
from relay.backend.interface import PAGE_SLOTS, Floats, Rows
from relay.backend.memory import reserve
from relay.backend.recurrent_plan import COPY, INPUT, TARGET, Recurrence, RowTree

# A next turn most often needs the last turn's newest snapshot, so that outlives the others this many times.
NEWEST_REPRIEVES = 4

IDLE_SHARE = 0.45  # Of the room for states. Snapshots are large, and most are never used.


@dataclass(slots=True)
class _Sequence:
    tree: RowTree
    keys: list[bytes]  # Of its cached pages.
    found_pages: int  # How many of those it was opened with...
    shared_pages: int  # ...and how many the cache held, down to a snapshot's place.
    uncached: dict[int, bytes] = field(default_factory=dict)  # Snapshots' stand-in keys, by slot.


class HybridCache(PagedCache):
    def __post_init__(self) -> None:
        super().__post_init__()
        config, sizes = self.config, state_sizes(self.config)
        recurrent = sum(map(config.is_recurrent, self.layers))
        capacity = state_capacity(config, self.capacity_slots)
        self._interval, self._kept = snapshot_slots(config) // PAGE_SLOTS, kept_snapshots(config)  # In pages.
        self._states = reserve((capacity, recurrent, *sizes.state_shape), np.float32)
        entries = min(capacity, MAX_SEQUENCES * STATES_A_SEQUENCE) * sizes.entries
        self._log = reserve((entries, recurrent, sizes.entry_floats), np.float32)
        self._free_entries = list(reversed(range(len(self._log))))
        self._idle_states = max(int(IDLE_SHARE * capacity), self._kept + 3)
        self.states = self.attachments = Attachments(self._states, self._idle_states, self.page_bytes)
        self._empty = self.states.take()  # Zeros: the state before any row.
        self._sequences: dict[int, _Sequence] = {}
        self._stand_ins = (b"unsealed %d" % number for number in count())

    def open(self, limit_slots: int, keys: Sequence[bytes]) -> tuple[int, int]:
        shared = self.pool.refresh(keys) // self._interval * self._interval
        found = self._last_hit(keys[:shared], self.states.__contains__)
        sequence, held = super().open(limit_slots, keys[:found])
        (anchor,) = self.states.hold_prefix(keys[found - 1 : found]) if found else (self._empty,)
        if found:
            self.states.spare(keys[found - 1], 0)
        tree = RowTree(anchor, held - 1, self._free_entries)
        self._sequences[sequence] = _Sequence(tree, list(keys[:found]), found, shared)
        return sequence, held

    def close(self, sequence: int) -> None:
        self._cut(record := self._sequences.pop(sequence), 0, ())
        self._release(record.tree.working, record.tree.anchor)
        for key in record.keys[self._interval - 1 :: self._interval][-self._kept :]:
            self.states.refresh([key])
        if newest := (record.tree.anchor_slot + 1) // PAGE_SLOTS:
            self.states.spare(record.keys[newest - 1], NEWEST_REPRIEVES)
        super().close(sequence)

    def settle(self, sequence: int, slot: int) -> None:
        self._sequences[sequence].tree.settled_slot = slot

    def resumable(self, sequence: int, length: int) -> int:
        tree = self._sequences[sequence].tree
        first = (tree.base_slot if tree.base_slot < length else tree.anchor_slot) + 1
        return length if all(slot in tree.entries for slot in range(first, length)) else first

    def last_due(self, sequence: int, length: int) -> tuple[Rows, Floats] | None:
        """The last of these rows that is due a snapshot, and its input, if it has yet to be settled."""
        tree, slot = self._sequences[sequence].tree, length - length % (self._interval * PAGE_SLOTS) - 1
        if (row := tree.rows.get(slot)) is None or slot <= tree.base_slot:
            return None
        return Rows(*np.array([[sequence], [slot], [slot - row.parent]], np.int32)), row.input[None]

    def admit(self, rows: Rows, x: Floats) -> None:
        """Record rows that are about to run. One that has no state, which only a liar sends, becomes NaN."""
        for row, (sequence, slot, offset) in enumerate(np.transpose(rows).tolist()):
            if not self._sequences[sequence].tree.add(slot, slot - offset, x[row]):
                x[row] = np.nan

    def lost(self, rows: Rows) -> tuple[Rows, list[Floats]]:
        """The earlier rows that must be run again before these, and their inputs."""
        columns, inputs = [], []
        for sequence, slots in self._by_sequence(rows).items():
            tree = self._sequences[sequence].tree
            for slot in tree.lost(slots):
                columns.append((sequence, slot, slot - tree.rows[slot].parent))
                inputs.append(tree.rows[slot].input)
        return Rows(*np.array(columns, np.int32).reshape(-1, 3).T), inputs

    def plan(self, rows: Rows) -> Recurrence:
        """For rows that lack no others. It must be run at once, unless it `may_pause`."""
        updates, starts, logged, snapshots = [], [0], [], []
        by_sequence = self._by_sequence(rows)
        self.states.soft_limit = self._idle_states + STATES_A_SEQUENCE * len(self._sequences)
        for tree in (self._sequences[sequence].tree for sequence in by_sequence):
            tree.working = self.states.take() if tree.working is None else tree.working
        for sequence, indices in by_sequence.items():
            tree = (record := self._sequences[sequence]).tree
            for slot, source, target in tree.updates(indices, first_scratch=len(self._states)):
                row = indices[slot] if slot in indices else len(rows.slots) + tree.entries[slot]
                copy = target
                is_due = (tree.rows[slot].position + 1) % (self._interval * PAGE_SLOTS) == 0
                if is_due and target == tree.working and self.states.used < self.states.capacity:
                    snapshots.append(copy := self._take_snapshot(record, slot))
                updates.append((row, source, target, copy))
            starts.append(len(updates))
            logged += [(indices[slot], entry) for slot, entry in tree.log(indices)]
        self.states.release(snapshots)
        table = np.array(updates, np.int32).reshape(-1, 4)
        scratch = max(int(table[:, TARGET].max(initial=0)) + 1 - len(self._states), 0)
        lists = np.array(starts, np.int32), np.array(logged, np.int32).reshape(-1, 2)
        return Recurrence(self._states, self._log, table, *lists, scratch)

    @staticmethod
    def may_pause(plan: Recurrence, rows: Rows) -> bool:
        """Whether other sequences may run between its layers. They could take the entries that it replays."""
        return bool((plan.updates[:, INPUT] < len(rows.slots)).all())

    def resume(self, plan: Recurrence, rows: Rows) -> None:
        """After a pause, write no more of any snapshot that has been evicted meanwhile."""
        records = [self._sequences[sequence] for sequence in set(rows.sequences.tolist())]
        ours = {self.states.find(key) for record in records for key in record.uncached.values()}
        for update in np.flatnonzero(plan.updates[:, COPY] != plan.updates[:, TARGET]):
            if plan.updates[update, COPY] not in ours:
                plan.updates[update, COPY] = plan.updates[update, TARGET]

    def rewind(self, sequence: int, length: int, moved: Sequence[int]) -> None:
        super().rewind(sequence, length, moved)
        self._cut(self._sequences[sequence], length, moved)

    def _cut(self, record: _Sequence, length: int, moved: Sequence[int]) -> None:
        places = record.tree.rewind(length, moved)
        for slot in record.uncached.keys() - places.keys():
            self.states.forget(record.uncached[slot])
        record.uncached = {places[slot]: key for slot, key in record.uncached.items() if slot in places}

    def cache_pages(self, sequence: int, first_page: int, keys: Sequence[bytes]) -> list[bytes]:
        cached, record = super().cache_pages(sequence, first_page, keys), self._sequences[sequence]
        record.keys[first_page:] = keys
        for slot in sorted(slot for slot in record.uncached if slot < len(record.keys) * PAGE_SLOTS):
            stand_in, pages = record.uncached.pop(slot), (slot + 1) // PAGE_SLOTS
            if (row := record.tree.rows.get(slot)) is None or row.position != slot:
                self.states.forget(stand_in)
            elif held := self.states.hold_prefix([stand_in]):
                self.states.forget(stand_in)
                self.states.name(held[0], record.keys[pages - 1])
                self._release(record.tree.anchor)
                record.tree.move_anchor(held[0], slot)
                cached += self.states.piece_keys(record.keys[pages - 1])
                if record.found_pages < (old := pages - self._kept * self._interval) != record.shared_pages:
                    self.states.demote(record.keys[old - 1])
        return cached

    def refresh(self, keys: Sequence[bytes]) -> list[bytes]:
        lacking, due = super().refresh(keys), len(keys) // self._interval * self._interval
        if found := self._last_hit(keys, self.states.__contains__):
            self.states.refresh([keys[found - 1]])
        return lacking if found == due else lacking + self.states.piece_keys(keys[due - 1])

    def _take_snapshot(self, record: _Sequence, slot: int) -> int:
        self.states.forget(record.uncached.get(slot, b""))
        record.uncached[slot] = next(self._stand_ins)
        self.states.name(state := self.states.take(), record.uncached[slot])
        return state

    def _last_hit(self, keys: Sequence[bytes], is_attached: Callable[[bytes], bool]) -> int:
        places = range(len(keys) // self._interval * self._interval, 0, -self._interval)
        return next((pages for pages in places if is_attached(keys[pages - 1])), 0)

    def _release(self, *states: int | None) -> None:
        freed = self.states.release([each for each in states if each is not None and each != self._empty])
        if self.poison:
            self._states[freed] = np.nan

    def _by_sequence(self, rows: Rows) -> dict[int, dict[int, int]]:
        """For each sequence, the index of each slot's row. Rows that have no state are left out."""
        found: dict[int, dict[int, int]] = {}
        for row, (sequence, slot) in enumerate(
            zip(rows.sequences.tolist(), rows.slots.tolist(), strict=True)
        ):
            if slot in self._sequences[sequence].tree.rows:
                found.setdefault(sequence, {})[slot] = row
        return found
