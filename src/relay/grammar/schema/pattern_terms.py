"""The terms of a regular expression, and their partial derivatives (Antimirov, 1996).

A *thread* is the terms that are still to be matched. A count stays a number, so `a{5000}` is one term.
"""

from array import array
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from enum import Enum
from typing import NamedTuple, TypeAlias

from relay.grammar.schema.characters import Ranges
from relay.grammar.schema.keywords import UNLIMITED
from relay.grammar.work import spend

Term: TypeAlias = "Characters | Anchor | Group | Repeat"
Thread: TypeAlias = tuple[Term, ...]


class Lengths(NamedTuple):
    """Bounds on the characters that are still matched, once one has been read."""

    least: int
    most: int


class Characters:
    """Any one of them. The ranges are sorted, and do not overlap."""

    __slots__ = ("edges", "lengths")

    def __init__(self, ranges: Ranges) -> None:
        self.edges = array("I", (edge for first, last in ranges for edge in (first, last + 1)))
        self.lengths = Lengths(1, 1) if ranges else Lengths(UNLIMITED, 0)

    def has(self, code: int) -> bool:
        return bisect_right(self.edges, code) % 2 == 1


class Anchor(Enum):
    START = "^"
    END = "$"

    @property
    def lengths(self) -> Lengths:
        return Lengths(UNLIMITED if self is Anchor.START else 0, 0)


class Group:
    """Any one of its branches."""

    __slots__ = ("branches", "lengths")

    def __init__(self, branches: Iterable[Thread]) -> None:
        self.branches = tuple(branches)
        self.lengths = widest([*map(lengths_of, self.branches)])


class Repeat(NamedTuple):
    body: Characters | Group
    least: int
    most: int

    @property
    def lengths(self) -> Lengths:
        return Lengths(self.body.lengths.least * self.least, self.body.lengths.most * self.most)


def lengths_of(thread: Thread) -> Lengths:
    spend(1 + len(thread) // 4)
    least, most, is_over = 0, 0, False
    for term in thread:
        lengths, is_over = term.lengths, is_over or term is Anchor.END
        least += UNLIMITED if is_over and lengths.least else lengths.least
        most += 0 if is_over else lengths.most
    return Lengths(min(least, UNLIMITED), min(most, UNLIMITED))


def widest(lengths: list[Lengths]) -> Lengths:
    return Lengths(min((n for n, _ in lengths), default=UNLIMITED), max((n for _, n in lengths), default=0))


def may_be_empty(term: Term, is_start: bool, is_end: bool) -> bool:
    spend(1)
    if isinstance(term, Characters):
        return False
    if isinstance(term, Anchor):
        return is_start if term is Anchor.START else is_end
    if isinstance(term, Repeat):
        return not term.least or may_be_empty(term.body, is_start, is_end)
    return any(all(may_be_empty(each, is_start, is_end) for each in branch) for branch in term.branches)


def moves(thread: Thread, then: Thread, is_start: bool) -> Iterator[tuple[Characters, Thread]]:
    """What the thread may read first, each with what is then left of it and of `then`."""
    for at, term in enumerate(thread):
        rest = thread[at + 1 :] + then
        spend(2 + len(rest) // 32)
        if isinstance(term, Characters):
            yield term, rest
        elif isinstance(term, Group):
            for branch in term.branches:
                yield from moves(branch, rest, is_start)
        elif isinstance(term, Repeat) and term.most:
            yield from moves((term.body,), _once_less(term, is_start) + rest, is_start)
        if not may_be_empty(term, is_start, False):
            return


def _once_less(repeat: Repeat, is_start: bool) -> Thread:
    least = 0 if may_be_empty(repeat, is_start, False) else repeat.least - 1
    most = UNLIMITED if repeat.most == UNLIMITED else repeat.most - 1
    return (Repeat(repeat.body, least, most),) if most else ()
