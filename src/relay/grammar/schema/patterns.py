"""Follows a schema's patterns one character at a time, in automata that are built as they are used.

What must always hold: a string in which a pattern is found is allowed. A pattern that comes to need too many
threads allows anything from there on.
"""

from bisect import bisect_right
from collections.abc import Iterable

from relay.grammar.schema.characters import Ranges, all_but
from relay.grammar.schema.keywords import UNLIMITED
from relay.grammar.schema.pattern_syntax import ANYTHING, parse
from relay.grammar.schema.pattern_terms import Characters, Thread, lengths_of, may_be_empty, moves, widest
from relay.grammar.work import Cache, attempt, spend

MAX_THREADS = 256
UNITS_PER_PLACE, UNITS_PER_PATTERN = 10_000, 50_000

_Threads = frozenset[Thread]
_FOUND: _Threads = frozenset([(ANYTHING,)])


class Place:
    """Where a pattern is, after some characters. Characters that it reads alike form a *class*."""

    def __init__(self, cache: Cache, threads: _Threads, is_start: bool, is_exact: bool) -> None:
        self._cache, self.key, self.is_exact = cache, (threads, is_start, is_exact), is_exact
        self.is_found = threads == _FOUND  # Whatever follows.
        # Lists, and no early exit: the order of a set must not change the work that is counted.
        endings = [all(may_be_empty(term, is_start, True) for term in each) for each in threads]
        self.may_close = any(endings)
        found = {move for thread in threads for move in moves(thread, (), is_start)}
        live = [(read, rest, n) for read, rest in found if (n := lengths_of(rest)).least < UNLIMITED]
        self._moves = [(read, rest) for read, rest, _ in live if read.edges]
        spend(12 + len(found))
        reads = frozenset(read for read, _ in self._moves)
        self.ranges, self._edges = cache.get(reads, _classes, reads)
        least, most = widest([lengths for read, _, lengths in live if read.edges])
        self.lengths = (0 if self.may_close else least + 1, most + 1 if self._moves else 0)

    def after(self, code: int) -> "Place | None":
        if self.is_found:
            return self
        return self._cache.get((self.key, bisect_right(self._edges, code)), self._after, code)

    def examples(self, ranges: Ranges) -> list[int]:
        """A character of each class that the ranges touch."""
        edges = self._edges
        return [n for a, b in ranges for n in (a, *edges[bisect_right(edges, a) : bisect_right(edges, b)])]

    def _after(self, code: int) -> "Place | None":
        spend(2 + len(self._moves))
        threads = [rest for read, rest in self._moves if read.has(code)]
        return _place(self._cache, threads, False, self.is_exact) if threads else None


def _classes(reads: frozenset[Characters]) -> tuple[Ranges, list[int]]:
    """All that may be read, and the characters at which a class begins."""
    spend(sum(len(each.edges) for each in reads))
    ranges = [
        (each.edges[at], each.edges[at + 1] - 1) for each in reads for at in range(0, len(each.edges), 2)
    ]
    return all_but(all_but(ranges)), sorted({edge for each in reads for edge in each.edges})


def _place(cache: Cache, threads: Iterable[Thread], is_start: bool, is_exact: bool) -> Place:
    if (ANYTHING,) in (distinct := frozenset(threads)):
        return Place(cache, _FOUND, False, is_exact)
    place = None
    if len(distinct) <= MAX_THREADS:
        place = attempt(UNITS_PER_PLACE, lambda: Place(cache, distinct, is_start, is_exact), None)
    return place or Place(cache, _FOUND, False, is_exact=False)


class Patterns:
    """Those of one schema."""

    def __init__(self, cache: Cache) -> None:
        self._cache = cache
        self._starts = Cache()  # Never emptied, since keys name its terms. The document bounds it.

    def start(self, source: str) -> Place:
        return self._starts.get(source, self._start, source)

    def _start(self, source: str) -> Place:
        if (parsed := attempt(UNITS_PER_PATTERN, lambda: parse(source), None)) is None:
            return _place(self._cache, _FOUND, True, is_exact=False)
        threads = [(ANYTHING, *branch, ANYTHING) for branch in parsed.group.branches]
        return _place(self._cache, threads, True, parsed.is_exact)


def finds(start: Place, text: str) -> bool | None:
    """None if that is not known."""
    spend(1 + len(text) // 2)
    place = start
    for character in text:
        if (after := place.after(ord(character))) is None:
            return False
        place = after
    return place.may_close and (place.is_exact or None)
