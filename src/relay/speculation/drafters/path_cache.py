"""A trained drafter's KV cache: runs its network along paths of the draft tree, each token about once.

It is never told of a rollback, a preemption or an ending, and any step of the ring may skip it. It runs
whatever it lacks of a path when it is asked for that path. So while drafting does not pay, it costs nothing.
It reads only a prompt's end, and a sibling only as much of that, or of a gap, as it is given time for.

A head's committed rows are run on the served model's true states, and the rows of its tree on its own.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import groupby
from typing import NamedTuple

import numpy as np

from relay.backend.draft_network import DraftNetwork
from relay.backend.footprint import DRAFTER_STATES
from relay.backend.interface import PAGE_SLOTS, Floats, Rows
from relay.speculation.interface import Path
from relay.speculation.windows import MAX_LEAD_IN_ROWS

CATCH_UP_ROWS = 256  # The most committed rows in one pass, so that a new prompt holds up no step.
LEAST_LEAD_IN_ROWS, LEAD_IN_ROWS = 16, 1024  # How much of a prompt's end a sibling reads: journal/heads.md.
MAX_SIBLING_ROWS = 4096  # Past this it starts again, since its attention would cost as much as a stage's.
MAX_TREE_SLOTS = 512  # Past half of this, a tree is dropped, and its live drafts are run again.
MAX_IDLE_PASSES = 256  # A sequence that has not been asked about for this long is taken to have ended.
MAX_WAVES = 8  # A head's row needs its parent's output, so a pass takes a *wave* for each level it lacks.
# True states that come while drafts are still being accepted would cost a wave for each level of the live
# tree. So they wait for a reject, unless that tree is this shallow, or there are this many.
SHALLOW_DEPTH, MAX_WAITING_STATES = 2, 32


class Walk(NamedTuple):
    answered: list[int]  # Indices of the paths that were reached.
    states: list[Floats]  # The network's state at the end of each of those.
    rows: int  # How many were run.


@dataclass(slots=True, eq=False)
class _Branches:
    """One sequence's slots: first `in_place` committed tokens in order, and then a tree."""

    text: Sequence[int]
    handle: int
    start: int  # The position of the token in slot zero.
    first_length: int  # Of the text, when it was begun.
    in_place: int = 0
    waiting: list[Floats] = field(default_factory=list)  # The true states for the slots from `in_place` on.
    children: dict[tuple[int, int], int] = field(default_factory=dict)  # By parent slot and token.
    states: dict[int, Floats] = field(default_factory=dict)  # By slot: of the last in place, and of the tree.
    last_pass: int = 0
    tenant: int = 0
    reach: int = (
        0  # The most slots that it has had, or may have by the end of this pass. It keeps their pages.
    )

    @property
    def tail(self) -> Sequence[int]:
        """The committed tokens that are not in place."""
        return self.text[self.start + self.in_place :]

    @property
    def most_pages(self) -> int:
        return self.reach // PAGE_SLOTS + 1

    @property
    def held_states(self) -> int:
        return len(self.waiting) + len(self.states)

    def has_missed_over(self, rows: int) -> bool:
        """Of the tokens that have come since it was begun."""
        unplaced = len(self.text) - max(self.start + self.in_place, self.first_length)
        return unplaced > rows and unplaced - len(self.follow(self.tail)) > rows

    def reserve(self, drafts: int) -> None:
        """For a pass, whose paths have this many drafts in all."""
        tree_slots = min(len(self.children) + drafts, MAX_TREE_SLOTS)
        self.reach = max(self.reach, len(self.text) - self.start + tree_slots)

    def follow(self, tokens: Sequence[int]) -> list[int]:
        """The tree's slots along `tokens`, as far as it has them."""
        slots, slot = [], self.in_place - 1
        for token in tokens:
            if (child := self.children.get((slot, token))) is None:
                break
            slots.append(slot := child)
        return slots


class _Row(NamedTuple):
    wave: int
    handle: int
    slot: int
    parent: int
    token: int
    branches: _Branches
    true_state: Floats | None = None


class PathCache:
    def __init__(self, network: DraftNetwork, row_cost: float = 1) -> None:
        self._network, self._layers, self._row_cost = network, network.layers, row_cost
        # A sequence's text is one list for all its life, so that list names it. The least recent is first.
        self._sequences: dict[int, _Branches] = {}
        self._passes, self._catch_up_rows = 0, CATCH_UP_ROWS
        self._rows: dict[tuple[int, int], _Row] = {}  # This pass's, by handle and slot.

    def absorb(self, text: Sequence[int], position: int, state: Floats) -> None:
        """Give a head the served model's state at a position. After a gap, its context starts again there."""
        held = self._find(text)
        if not held or held.start + held.in_place + len(held.waiting) != position + 1:
            held = self._open(text, position + 1)
        held.waiting.append(state.copy())  # A view would keep its whole batch.
        if len(held.waiting) > 2 * MAX_LEAD_IN_ROWS:
            kept = held.waiting[MAX_LEAD_IN_ROWS:]
            self._open(text, position + 2 - len(kept)).waiting = kept

    def run(self, paths: Sequence[Path], reading_budget: float = math.inf) -> Walk:
        self._passes, self._rows = self._passes + 1, {}
        self._catch_up_rows = self._rows_for(reading_budget, CATCH_UP_ROWS)
        if not self._network.is_head:
            self._catch_up_rows = min(self._catch_up_rows + self._begin_texts(paths), CATCH_UP_ROWS)
        depths, drafts = {}, Counter[_Branches]()
        for path in sorted(paths, key=lambda path: len(path.drafts)):
            if found := self._find(path.text):
                depths[found], drafts[found] = len(path.drafts), drafts[found] + len(path.drafts)
                found.reserve(drafts[found])
        self.evict()
        asked = [each for each in depths if self._sequences.get(id(each.text)) is each]
        asked.sort(key=lambda each: len(each.tail))
        ready = {each for each in asked if self._catch_up(each, depths[each])}
        ends = {}
        for index, path in enumerate(paths):
            if branches := self._sequences.get(id(path.text)):
                branches.tenant = path.tenant
            if branches in ready and (slot := self._extend(branches, path.drafts)) is not None:
                ends[index] = branches, slot
        for _, wave in groupby(sorted(self._rows.values()), key=lambda row: row.wave):
            self._run_wave(list(wave))
        return Walk(list(ends), [branches.states[slot] for branches, slot in ends.values()], len(self._rows))

    def _begin_texts(self, paths: Sequence[Path]) -> int:
        """A text that is half read earns nothing, so begin only those that this pass can finish, or else one.

        A text is begun again if that is less to read than what was missed. Returns the rows to be read.
        """
        most_rows, begun_rows = min(MAX_SIBLING_ROWS, self._layers.context * 3 // 4), 0
        for text, _, reading_budget, _ in {id(path.text): path for path in paths}.values():
            rows = min(self._rows_for(reading_budget, LEAD_IN_ROWS), most_rows // 2, len(text))
            held = self._sequences.get(id(text))
            if held and len(text) - held.start <= most_rows and not held.has_missed_over(rows):
                continue
            if not begun_rows or begun_rows + rows <= self._catch_up_rows:
                self._open(text, len(text) - rows)
                begun_rows += rows
            elif held:
                self._layers.close(self._sequences.pop(id(text)).handle)
        return begun_rows

    def _find(self, text: Sequence[int]) -> _Branches | None:
        branches = self._sequences.get(id(text))
        if branches:
            self._sequences[id(text)], branches.last_pass = self._sequences.pop(id(text)), self._passes
        return branches

    def _rows_for(self, reading_budget: float, most: int) -> int:
        return int(min(max(reading_budget / self._row_cost, LEAST_LEAD_IN_ROWS), most))

    def _open(self, text: Sequence[int], start: int) -> _Branches:
        if old := self._sequences.pop(id(text), None):
            self._layers.close(old.handle)
        if len(self._sequences) >= self._layers.max_sequences:
            self._layers.close(self._sequences.pop(next(iter(self._sequences))).handle)
        handle, _ = self._layers.open(self._layers.context + MAX_TREE_SLOTS, [])
        self._sequences[id(text)] = _Branches(text, handle, start, len(text), last_pass=self._passes)
        return self._sequences[id(text)]

    def evict(self) -> None:
        pages = sum(branches.most_pages for branches in self._sequences.values())
        states = sum(branches.held_states for branches in self._sequences.values())
        for name, branches in list(self._sequences.items()):
            fits = pages <= self._layers.capacity_pages and states <= DRAFTER_STATES
            if fits and self._passes - branches.last_pass < MAX_IDLE_PASSES:
                break
            pages, states = pages - branches.most_pages, states - branches.held_states
            self._layers.close(self._sequences.pop(name).handle)

    def _catch_up(self, branches: _Branches, depth: int) -> bool:
        """Put committed rows in place, dropping the tree, if it is time to. False if some must wait."""
        handle, tail, is_head = branches.handle, branches.tail, self._network.is_head
        kept = branches.follow(tail)
        is_on_tree = len(kept) == len(tail) and len(branches.children) < MAX_TREE_SLOTS // 2
        due = min(len(tail), len(branches.waiting)) if is_head else len(tail)
        is_worth_it = is_head and (depth <= SHALLOW_DEPTH or due >= MAX_WAITING_STATES)
        if not due or (is_on_tree and not is_worth_it):
            return branches.in_place > 0
        kept = [] if is_head else kept[: due - 1]
        first = branches.in_place + len(kept)
        count = min(due - len(kept), max(self._catch_up_rows - len(self._rows), 1))
        self._layers.rewind(handle, first, kept)
        self._layers.settle(handle, first + count - 1)
        for slot in range(first, first + count):
            # A sibling is lost without the token that starts every text.
            token = branches.text[branches.start + slot if slot or is_head else 0]
            state = branches.waiting[slot - first] if is_head else None
            self._rows[handle, slot] = _Row(0, handle, slot, slot - 1, token, branches, state)
        branches.in_place, branches.children, branches.states = first + count, {}, {}
        del branches.waiting[:count]
        return len(kept) + count == due

    def _extend(self, branches: _Branches, drafts: Sequence[int]) -> int | None:
        """Add the rows that the path lacks, and return its last slot. None if it is out of reach for now."""
        tokens, is_head = [*branches.tail, *drafts], self._network.is_head
        slots = [branches.in_place - 1, *branches.follow(tokens)]
        handle, parent, missing = branches.handle, slots[-1], tokens[len(slots) - 1 :]
        wave = pending.wave + 1 if (pending := self._rows.get((handle, parent))) else 0
        if (
            len(branches.children) + len(missing) > MAX_TREE_SLOTS
            or branches.in_place + len(tokens) > self._layers.context
            or (is_head and wave + len(missing) > MAX_WAVES)
        ):
            return None
        for level, token in enumerate(missing, wave):
            slot = branches.children[parent, token] = branches.in_place + len(branches.children)
            self._rows[handle, slot] = _Row(level * is_head, handle, slot, parent, token, branches)
            parent = slot
        return parent

    def _run_wave(self, rows: list[_Row]) -> None:
        handles, slots, parents, tokens = np.array([row[1:5] for row in rows], np.int32).T
        before = [
            row.branches.states[row.parent] if row.true_state is None else row.true_state
            for row in (rows if self._network.is_head else ())
        ]
        self._network.shortlist.admit(tokens, np.array([row.branches.tenant for row in rows], np.int64))
        states = self._network.run(
            Rows(handles, slots, slots - parents), tokens, np.array(before, np.float32)
        )
        for row, state in zip(rows, states, strict=True):
            if row.slot >= row.branches.in_place - 1:
                row.branches.states[row.slot] = state.copy()
