"""Which strings a schema allows, a decoded character at a time. How they are quoted is not known here."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from os.path import commonprefix

from relay.grammar.schema.characters import ALL, LAST, Ranges
from relay.grammar.schema.formats import FORMATS, LONGEST
from relay.grammar.schema.keywords import UNLIMITED, Parts, Shape, counts, is_writable, scalars
from relay.grammar.schema.patterns import Patterns, Place, finds
from relay.grammar.states import MAX_AHEAD_BYTES
from relay.grammar.work import attempt, spend

MAX_PATTERNS = 8  # Of one string. Further ones are passed over.
MAX_CHOICES = 96
SEARCH_UNITS = 1000
MAX_TENTATIVE_KEY = 48  # Characters. A key that has grown so long stands.

_Places = tuple[Place, ...]


@dataclass(eq=False)
class StringShape(Shape):
    """Also stands for the keys that may come next, of which only some are canonical."""

    kind = "string"

    least: int = 0
    most: int = UNLIMITED
    starts: _Places = ()
    listed: Sequence[str] | None = None  # Sorted. If given, nothing else counts.
    is_canonical: bool = True
    used: frozenset[str] = frozenset()  # Keys that have come already.
    longest: int = UNLIMITED  # Unlike `most`, it drives no model to an end: what runs on so far fails.

    def __post_init__(self) -> None:
        self.is_possible = self.has_room(self.starts, 0) if self.listed is None else bool(self.listed)

    @staticmethod
    def of(parts: Parts, patterns: Patterns) -> "StringShape":
        least, most = counts(parts, "minLength", "maxLength")
        sources = [part.get("pattern") for part in parts]
        formats = [name for part in parts if isinstance(name := part.get("format"), str)]
        sources += map(FORMATS.get, formats)
        longest = min((LONGEST.get(name, UNLIMITED) for name in formats), default=UNLIMITED)
        distinct = dict.fromkeys(each for each in sources if isinstance(each, str))
        starts = tuple(map(patterns.start, [*distinct][:MAX_PATTERNS]))
        if not (lists := scalars(parts, "string")):
            return StringShape(least, most, starts, longest=longest)
        spend(sum(len(each) for values in lists for each in values) // 512)
        fitting = (
            each for each in sorted(set(lists[0]).intersection(*lists[1:])) if least <= len(each) <= most
        )
        found = (each for each in fitting if all(finds(start, each) is not False for start in starts))
        return StringShape(listed=[*filter(is_writable, found)])

    def has_room(self, places: Sequence[Place], length: int) -> bool:
        """Whether the lengths that the patterns still need fit those that are allowed."""
        least, most = max(self.least - length, 0), self.most - length
        for place in places:
            least, most = max(least, place.lengths[0]), min(most, place.lengths[1])
        return least <= most

    def after(self, places: _Places, length: int, code: int) -> _Places | None:
        """`length` counts this character."""
        if length > self.longest:
            return None
        following = []
        for place in places:
            if (after := place.after(code)) is None:
                return None
            if not after.is_found:
                following.append(after)
        return tuple(following) if self.has_room(following, length) else None

    def can_be_met(self) -> bool:
        """Patterns may contradict each other, or the lengths, in ways that only a search shows."""
        is_entangled = len(self.starts) > 1 or (self.starts and self.least and self.most < UNLIMITED)
        return not is_entangled or attempt(SEARCH_UNITS, self._has_example, True)

    def _has_example(self) -> bool:
        unread = [(self.starts, 0)]
        while unread:
            places, length = unread.pop()
            if not places or self.may_close(places, length):
                return True
            following = self.after_any(places, length + 1, ALL)
            unread += {tuple(each.key for each in found): (found, length + 1) for found in following}.values()
        return False

    def after_any(self, places: _Places, length: int, ranges: Ranges) -> Iterator[_Places]:
        """After a character of each class that the ranges touch."""
        codes = sorted({code for each in places for code in each.examples(ranges)} | {a for a, _ in ranges})
        spend(len(codes))
        return (found for code in codes if (found := self.after(places, length, code)) is not None)

    def may_close(self, places: _Places, length: int) -> bool:
        return length >= self.least and all(each.may_close for each in places)

    def first_from(self, text: str) -> str | None:
        """The first listed string that does not sort before the text."""
        assert self.listed is not None
        return self.listed[at] if (at := bisect_left(self.listed, text)) < len(self.listed) else None

    def codes_after(self, text: str) -> Iterator[int]:
        """The characters that follow the text in the listed strings."""
        code = 0
        while code <= LAST and (found := self.first_from(text + chr(code))) and found.startswith(text):
            yield (code := ord(found[len(text)]))
            code += 1


class Text:
    """A string so far, with the shapes that it may still have. `written` is kept only where it is needed."""

    __slots__ = ("_alive", "_length", "is_canonical", "is_free", "is_key", "written")

    def __init__(
        self, alive: Sequence[tuple[StringShape, _Places]], is_key: bool, written: str, length: int
    ) -> None:
        self._alive, self.is_key, self.written, self._length = alive, is_key, written, length
        self.is_canonical = not is_key or length >= MAX_TENTATIVE_KEY or any(s.is_canonical for s, _ in alive)
        self.is_free = not is_key  # Then no character changes anything.
        for shape, places in alive:
            if places or shape.listed is not None or length < shape.least or shape.most < UNLIMITED:
                self.is_free = False

    @staticmethod
    def empty(shapes: Iterable[StringShape], is_key: bool = False) -> "Text":
        return Text([(each, each.starts) for each in shapes], is_key, "", 0)

    def took(self, code: int) -> "Text | None":
        if self.is_free:
            return self
        spend(len(self._alive) * (2 + len(self.written) // 2048))
        written, length = self.written + chr(code), self._length + 1
        alive, needs_text = [], self.is_key
        for shape, places in self._alive:
            if shape.listed is None:
                following = shape.after(places, length, code)
                if following is not None and (written not in shape.used or _may_grow(following)):
                    alive.append((shape, following))
            elif (shape.first_from(written) or "").startswith(written):
                alive.append((shape, places))
                needs_text = True
        return Text(alive, self.is_key, written if needs_text else "", length) if alive else None

    def may_take(self, ranges: Ranges, canonical: bool) -> bool:
        """Whether one of these characters may come next."""
        if self.is_free:
            return bool(ranges)
        spend(2 * len(self._alive) * len(ranges))
        return any(self._may_take(shape, places, ranges) for shape, places in self._shapes(canonical))

    def closed(self, canonical: bool) -> list[StringShape]:
        """The shapes that the string has if it ends here."""
        spend(len(self._alive))
        return [shape for shape, places in self._shapes(canonical) if self._may_close(shape, places)]

    @property
    def is_composed(self) -> bool:
        """Whether it is a value that may still be other than a listed label."""
        spend(len(self._alive) // 4)
        return not self.is_key and any(shape.listed is None for shape, _ in self._alive)

    def ahead(self) -> tuple[str, bool]:
        """The characters with which all canonical strings go on, and whether they all end there."""
        spend(len(self._alive))
        extremes = []
        for shape, _ in self._shapes(canonical=True):
            if shape.listed is None:
                return "", False
            beyond = bisect_left(shape.listed, self.written + "\U0010ffff" * 2)
            extremes += [shape.first_from(self.written) or "", shape.listed[beyond - 1]]
        rests = {each[self._length : self._length + MAX_AHEAD_BYTES] for each in extremes}
        shared = commonprefix([*rests])  # noqa: RUF071
        return shared, rests == {shared} and len(shared) < MAX_AHEAD_BYTES

    def choices(self) -> Ranges | None:
        """Ranges that hold every character with which canonical text may go on. None if there are many."""
        found: list[tuple[int, int]] = []
        for shape, places in self._shapes(canonical=True):
            if shape.listed is not None:
                found += ((code, code) for code in islice(shape.codes_after(self.written), MAX_CHOICES + 1))
            elif places:
                found += places[0].ranges
            if len(found) > MAX_CHOICES or not (places or shape.listed):
                return None
        spend(len(found) + len(self._alive))
        return tuple(found)

    def _shapes(self, canonical: bool) -> Sequence[tuple[StringShape, _Places]]:
        if not (canonical and self.is_key) or self._length >= MAX_TENTATIVE_KEY:
            return self._alive
        return [each for each in self._alive if each[0].is_canonical]

    def _may_take(self, shape: StringShape, places: _Places, ranges: Ranges) -> bool:
        if shape.listed is not None:
            firsts = ((shape.first_from(self.written + chr(low)), high) for low, high in ranges)
            return any(each and each[: self._length + 1] <= self.written + chr(high) for each, high in firsts)
        return next(shape.after_any(places, self._length + 1, ranges), None) is not None

    def _may_close(self, shape: StringShape, places: _Places) -> bool:
        if shape.listed is not None:
            return shape.first_from(self.written) == self.written
        return shape.may_close(places, self._length)


def _may_grow(places: _Places) -> bool:
    return all(each.lengths[1] for each in places)
