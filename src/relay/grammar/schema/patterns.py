"""Follows a schema's patterns one character at a time, in automata that are built as they are used.

What must always hold: a string in which a pattern is found is allowed. A pattern that comes to need too many
threads allows anything from there on, and so does one that its schema has no room for.
"""

from bisect import bisect_right
from collections.abc import Iterable

from relay.grammar.schema.characters import Ranges, all_but
from relay.grammar.schema.formats import FORMATS
from relay.grammar.schema.keywords import UNLIMITED, Parts, named
from relay.grammar.schema.pattern_classes import properties_in
from relay.grammar.schema.pattern_syntax import ANYTHING, Parsed, parse
from relay.grammar.schema.pattern_terms import Characters, Thread, lengths_of, may_be_empty, moves, widest
from relay.grammar.work import Cache, attempt, bounded, spend

MAX_THREADS = 256
UNITS_PER_PLACE, UNITS_PER_PATTERN = 10_000, 50_000
# Of one schema. A character's terms take 250 bytes, and a property takes 40 ms to look up.
MAX_SOURCE_CHARS, CHARS_PER_PROPERTY, MAX_PROPERTIES = 2**16, 20, 8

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

    def __init__(self, cache: Cache, schemas: Parts) -> None:
        self._cache, self._passed_over = cache, _beyond_limits(schemas)
        self._parsed = Cache(is_permanent=True)  # Keys name its terms.

    def start(self, source: str) -> Place:
        return self._cache.get(source, self._start, source)

    def _parse(self, source: str) -> Parsed | None:
        if source in FORMATS.values():  # They are few, and would use up a probe of the object that has one.
            return bounded(UNITS_PER_PATTERN, parse, source)
        return (
            None if source in self._passed_over else attempt(UNITS_PER_PATTERN, lambda: parse(source), None)
        )

    def _start(self, source: str) -> Place:
        if (parsed := self._parsed.get(source, self._parse, source)) is None:
            return _place(self._cache, _FOUND, True, is_exact=False)
        threads = [(ANYTHING, *branch, ANYTHING) for branch in parsed.group.branches]
        return _place(self._cache, threads, True, parsed.is_exact)


def _beyond_limits(schemas: Parts) -> set[str]:
    sources = (each for part in schemas for each in (part.get("pattern"), *named(part, "patternProperties")))
    beyond, chars, known = set(), 0, set[str]()
    for source in dict.fromkeys(each for each in sources if isinstance(each, str)):
        properties = properties_in(source)
        size = len(source) + CHARS_PER_PROPERTY * len(properties)
        if chars + size > MAX_SOURCE_CHARS or len(known.union(properties)) > MAX_PROPERTIES:
            beyond.add(source)
        else:
            chars, known = chars + size, known.union(properties)
    return beyond


def finds(start: Place, text: str) -> bool | None:
    """None if that is not known."""
    spend(1 + len(text) // 2)
    place = start
    for character in text:
        if (after := place.after(ord(character))) is None:
            return False
        place = after
    return place.may_close and (place.is_exact or None)
