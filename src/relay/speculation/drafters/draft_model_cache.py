"""The draft model's KV cache: runs the model along paths of the draft tree, each token about once.

It is never told of a rollback, a preemption or an ending, and any step of the ring may skip it. It runs
whatever it lacks of a path when it is asked for that path. So while drafting does not pay, it costs nothing.

What must always hold: the hidden state that it gives for a path depends on that path's tokens alone.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Layers, Rows
from relay.speculation.interface import Path

CATCH_UP_ROWS = 256  # The most committed rows in one pass, so that a long prompt holds up no step.
MAX_TREE_SLOTS = 512  # Past half of this, a tree is compacted, and its live drafts are run again.
MAX_IDLE_PASSES = 256  # A sequence that has not been asked about for this long is taken to have ended.

Place = tuple[int, int]  # A sequence's handle, and a slot.


class Pass(NamedTuple):
    answered: list[int]  # Indices of the paths that were reached.
    states: Floats  # The final state at the end of each of those.
    rows: int  # How many were run.


@dataclass(slots=True, eq=False)
class _Branches:
    """One sequence's slots: first `in_place` committed tokens in order, and then a tree.

    The last committed token is always in the tree, where it can be run again for its state.
    """

    text: Sequence[int]
    handle: int
    in_place: int
    sealed_pages: int
    children: dict[tuple[int, int], int] = field(default_factory=dict)  # By parent slot and token.
    last_pass: int = 0

    @property
    def slots(self) -> int:
        return self.in_place + len(self.children)

    @property
    def most_pages(self) -> int:
        return (len(self.text) + MAX_TREE_SLOTS) // PAGE_SLOTS + 1

    def follow(self, tokens: Sequence[int]) -> list[int]:
        """The tree's slots along `tokens`, as far as it has them."""
        slots, slot = [], self.in_place - 1
        for token in tokens:
            if (child := self.children.get((slot, token))) is None:
                break
            slots.append(slot := child)
        return slots


class PathCache:
    def __init__(self, layers: Layers) -> None:
        self._layers = layers
        # A sequence's text is one list for all its life, so that list names it. The least recent is first.
        self._sequences: dict[int, _Branches] = {}
        self._passes = 0
        # This pass's, each with its parent offset and its token.
        self._rows: dict[Place, tuple[int, int]] = {}

    def run(self, paths: Sequence[Path]) -> Pass:
        self._passes, self._rows = self._passes + 1, {}
        asked = self._open_all(paths)
        for branches in sorted(asked, key=lambda each: len(each.text) - each.slots):
            self._catch_up(branches)
            self._layers.settle(branches.handle, branches.in_place - 1)
        ends = {index: end for index, path in enumerate(paths) if (end := self._extend(path))}
        states = self._run_rows(list(ends.values()))
        for branches, keys in asked.items():
            self._seal(branches, keys)
        return Pass(list(ends), states, len(self._rows))

    def _open_all(self, paths: Sequence[Path]) -> dict[_Branches, Sequence[bytes]]:
        """The sequences that there is room for, with their prefix-cache keys."""
        fitting = (path for path in paths if len(path.text) + MAX_TREE_SLOTS <= self._layers.context)
        asked = {self._open(path): path.keys for path in fitting}
        pages = sum(branches.most_pages for branches in self._sequences.values())
        for name, branches in list(self._sequences.items()):
            fits = pages <= self._layers.capacity_pages and len(self._sequences) <= self._layers.max_sequences
            if fits and self._passes - branches.last_pass < MAX_IDLE_PASSES:
                break
            pages -= branches.most_pages
            self._layers.close(self._sequences.pop(name).handle)
            asked.pop(branches, None)
        return asked

    def _open(self, path: Path) -> _Branches:
        if not (branches := self._sequences.pop(id(path.text), None)):
            keys = path.keys[: (len(path.text) - 1) // PAGE_SLOTS]
            handle, held = self._layers.open(self._layers.context, keys)
            branches = _Branches(path.text, handle, held, held // PAGE_SLOTS)
        self._sequences[id(path.text)], branches.last_pass = branches, self._passes
        return branches

    def _catch_up(self, branches: _Branches) -> None:
        """If the committed text has left the tree, drop the other branches and run what is missing."""
        text, start = branches.text, branches.in_place
        kept = branches.follow(text[start : start + MAX_TREE_SLOTS])
        if start + len(kept) == len(text) and len(branches.children) < MAX_TREE_SLOTS // 2:
            return
        kept = kept[: len(text) - 1 - start]
        start += len(kept)
        self._layers.rewind(branches.handle, start, kept)
        branches.children.clear()
        branches.in_place = min(len(text) - 1, start + CATCH_UP_ROWS - len(self._rows))
        self._rows |= {(branches.handle, slot): (1, text[slot]) for slot in range(start, branches.in_place)}

    def _extend(self, path: Path) -> Place | None:
        """Add the rows that the path lacks, and its last. None if it is out of reach for now."""
        branches = self._sequences.get(id(path.text))
        if not branches or (branches.in_place < len(path.text) - 1 and not branches.children):
            return None
        tokens = [*path.text[branches.in_place :], *path.drafts]
        slots = [branches.in_place - 1, *branches.follow(tokens[:-1])]
        missing = tokens[len(slots) - 1 :]
        if len(branches.children) + len(missing) > MAX_TREE_SLOTS:
            return None
        parent = slots[-1]
        for token in missing:
            slot = branches.children.setdefault((parent, token), branches.slots)
            self._rows[branches.handle, slot], parent = (slot - parent, token), slot
        return branches.handle, parent

    def _run_rows(self, ends: list[Place]) -> Floats:
        if not self._rows:
            return np.empty((0, self._layers.width), np.float32)
        indices = {place: index for index, place in enumerate(sorted(self._rows))}
        handles, slots, parent_offsets, tokens = np.array(
            [(*at, *self._rows[at]) for at in indices], np.int32
        ).T
        known = np.minimum(tokens, self._layers.vocabulary - 1)  # The served model may have a few more.
        states = self._layers.run(Rows(handles, slots, parent_offsets), self._layers.embed(known))
        return states[[indices[end] for end in ends]]

    def _seal(self, branches: _Branches, keys: Sequence[bytes]) -> None:
        first, stop = branches.sealed_pages, min(branches.in_place // PAGE_SLOTS, len(keys))
        if first < stop:
            self._layers.seal(branches.handle, first, keys[first:stop])
            branches.sealed_pages = stop
