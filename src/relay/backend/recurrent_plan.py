"""Decides how a step's rows get their parents' recurrent states. It sees no contents, and needs no Numba.

A state cannot be rolled back, and is too large to keep for each draft. So a sequence has one *working* state,
which follows its committed rows, but for the newest: if a window is lost, that one is sent again. A draft's
state lasts only for one step: its ancestors since the working state are *replayed* from the log, into scratch
memory. Each is replayed once, however many rows share it.

Both are only caches. A sequence also keeps its rows' inputs, back to its *anchor*: a state that is never
rolled back. Whatever else is missing, after a lost window for example, is found by running those rows again.

What must always hold: the working state is that after `working_slot`, and an entry of the log is that of the
row now in its slot. A wrong `settled_slot` may cost time, but never changes a bit.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from itertools import count
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats, Ints

# The columns of an update: its row, or past the step's rows its entry of the log; the parent's state; its own
# state; and a state to copy that to, if not itself. Numbers past the stored states are scratch memory.
INPUT, SOURCE, TARGET, COPY = range(4)


class Recurrence(NamedTuple):
    """A step's plan, as kernels see it."""

    states: Floats  # [state, layer, key head, the convolution's last inputs and then the matrices]
    log: Floats  # [entry, layer, a row's projections]
    updates: Ints
    starts: Ints  # Where each sequence's updates start, and where the last one's stop.
    logged: Ints  # [any, (row, the entry to keep it in)]
    scratch_states: int


_NO_STATES, _NO_ROWS = np.empty((0, 0, 0, 0), np.float32), np.empty((0, 0), np.int32)
NO_RECURRENCE = Recurrence(_NO_STATES, _NO_STATES.reshape(0, 0, 0), _NO_ROWS, _NO_ROWS.ravel(), _NO_ROWS, 0)


class Row(NamedTuple):
    parent: int
    position: int
    input: Floats


class Update(NamedTuple):
    slot: int
    source: int
    target: int


class RowTree:
    """One sequence's rows since its anchor, by slot."""

    def __init__(self, anchor: int, anchor_slot: int, free_entries: list[int]) -> None:
        """An empty sequence's anchor is in the slot before the first."""
        self.anchor, self.anchor_slot = anchor, anchor_slot
        self.working: int | None = None
        self.working_slot: int | None = None  # None if the working state is of no use.
        self.settled_slot: int | None = None  # None if every row is taken to be committed.
        self.rows: dict[int, Row] = {}
        self.entries: dict[int, int] = {}
        self._free_entries = free_entries

    @property
    def base_slot(self) -> int:
        """The latest row whose state is at hand."""
        return self.anchor_slot if self.working_slot is None else self.working_slot

    def add(self, slot: int, parent: int, x: Floats) -> bool:
        """False if it does not descend from the anchor, so that it has no state."""
        if slot <= self.anchor_slot or (parent != self.anchor_slot and parent not in self.rows):
            return False
        position = self.rows[parent].position if parent in self.rows else self.anchor_slot
        self.rows[slot] = Row(parent, position + 1, x.copy())
        return True

    def lost(self, slots: Collection[int]) -> list[int]:
        """The ancestors of these rows that must be run again with them."""
        return [slot for slot in self._paths(slots) if slot not in slots and slot not in self.entries]

    def updates(self, slots: Collection[int], first_scratch: int) -> Iterator[Update]:
        """Those that give these rows their states, in order. They advance the working state."""
        assert self.working is not None
        nodes = self._paths(slots)
        children = Counter(self.rows[slot].parent for slot in nodes)
        tip = self.base_slot
        states, spare = {tip: self.anchor if self.working_slot is None else self.working}, list[int]()
        is_trunk, fresh = True, count(first_scratch)
        for slot in nodes:
            parent = self.rows[slot].parent
            source = states[parent]
            children[parent] -= 1
            is_settled = self.settled_slot is None or slot < self.settled_slot
            if is_trunk := is_trunk and is_settled and not children[parent]:
                target, self.working_slot = self.working, slot
            elif not children[parent] and source not in (self.anchor, self.working):
                target = source
            else:
                target = spare.pop() if spare else next(fresh)
            if not children[slot] and not is_trunk:
                spare.append(target)
            states[slot] = target
            yield Update(slot, source, target)

    def log(self, slots: Collection[int]) -> Iterator[tuple[int, int]]:
        """Give an entry to each of these that may be replayed, while there are any. Yields slot and entry."""
        passed, dead = self.base_slot, self._dead()
        for slot in [slot for slot in self.entries if slot <= passed or slot in slots or slot in dead]:
            self._free_entries.append(self.entries.pop(slot))
        for slot in slots:
            if slot > passed and self._free_entries:
                self.entries[slot] = self._free_entries.pop()
                yield slot, self.entries[slot]

    def rewind(self, length: int, moved: Sequence[int]) -> dict[int, int]:
        """As `Layers.rewind`. Returns the new slot of each row that is kept."""
        start = length - len(moved)
        places = {slot: slot for slot in self.rows if slot < start} | dict(zip(moved, count(start)))
        # A row whose parent does not land just before it is not on the path that was kept.
        rows, previous = {}, self.anchor_slot
        for old, new in sorted(places.items()):
            if (row := self.rows.get(old)) and (row.parent, row.position) == (previous, new):
                rows[new], previous = row if old == new else Row(new - 1, new, row.input), old
            else:
                del places[old]
        self.rows = rows
        self._free_entries += [entry for slot, entry in self.entries.items() if slot not in places]
        self.entries = {places[slot]: entry for slot, entry in self.entries.items() if slot in places}
        self.working_slot = None if self.working_slot is None else places.get(self.working_slot)
        return places

    def move_anchor(self, anchor: int, slot: int) -> None:
        self.anchor, self.anchor_slot = anchor, slot
        earlier, self.rows = sorted(self.rows.items()), {}
        for later, row in earlier:
            if row.parent == slot or row.parent in self.rows:
                self.rows[later] = row
        if self.working_slot not in self.rows:
            self.working_slot = None

    def _dead(self) -> set[int]:
        """Logged drafts on branches that were not taken."""
        dead: set[int] = set()
        if (root := self.settled_slot) is not None:
            for slot in sorted(slot for slot in self.entries if slot > root):
                if not (row := self.rows.get(slot)) or row.parent < root or row.parent in dead:
                    dead.add(slot)
        return dead

    def _paths(self, slots: Collection[int]) -> list[int]:
        """These rows and their ancestors since the working state, which is given up if it is not theirs."""
        base = self.base_slot
        nodes: set[int] = set()
        for start in slots:
            slot = start
            while slot > base and slot not in nodes:
                nodes.add(slot)
                slot = self.rows[slot].parent
            if start <= base or slot < base:
                assert self.working_slot is not None, "a row does not descend from the anchor"
                self.working_slot = None
                return self._paths(slots)
        return sorted(nodes)
