"""Which numbers a schema allows, and which beginnings can still become one in plain digits.

Nothing is rounded: a shape counts in a unit, a power of ten, in which all its numbers are whole.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from decimal import Decimal
from typing import NamedTuple

from relay.grammar.schema.keywords import Parts, Shape, is_number, scalars, types_of
from relay.grammar.work import spend

MAX_DIGITS = 400  # On either side of the point. Every double fits, and a longer bound is passed over.
MAX_CANONICAL_BYTES = 360
MAX_FINITE_DIGITS = 308  # Before a point. With more, a client may read infinity.
SPARE_PLACES = 17  # So that a model is driven between any two bounds.
_TOO_LONG = 10**MAX_DIGITS
_DOUBLE_BITS = 51  # Numbers that differ within so many bits stay apart as doubles.


class _Bound(NamedTuple):
    """A lower bound. An upper one is that of the negated number."""

    value: Decimal
    is_open: bool


class NumberShape(Shape):
    kind = "number"

    def __init__(self, parts: Parts, *, has_plain_integers: bool) -> None:
        self._is_whole = any("number" not in types_of(part) for part in parts)
        self._is_plain = self._is_whole and has_plain_integers
        low, high = _tightest(parts, "minimum", 1), _tightest(parts, "maximum", -1)
        steps = [each for each in _exact(part.get("multipleOf") for part in parts) if each > 0]
        lists = [*map(_exact, scalars(parts, "number"))]
        self._is_free = not (low or high or steps or lists)
        given = [*steps, *(each.value for each in (low, high) if each), *(n for each in lists for n in each)]
        spend(4 * len(given))
        self._places = max(map(_places, given), default=0) + SPARE_PLACES
        spend(sum((self._places + abs(each.adjusted())) // 32 for each in given))
        self._low, self._high = low, high
        self._has_step = bool(steps) or self._is_whole
        self._step = self._common_multiple([*steps, Decimal(1)] if self._is_whole else steps)
        self._least, self._most = self._first_multiple(low), -self._first_multiple(high)
        self._listed: list[int] | None = None
        if lists:
            common = set.intersection(*({*map(self._units, each)} for each in lists))
            self._listed = sorted(n for n in common if self._least <= n <= self._most and not n % self._step)
        self.is_possible = self._least <= self._most and self._listed != []
        if not self._has_step and not lists:
            self._least, self._most = _apart(self._least, low), -_apart(-self._most, high)

    def holds(self, text: bytes) -> bool:
        """The text is a JSON number."""
        is_plain = text.lstrip(b"-").isdigit()
        if not is_plain and (self._is_plain or not self._survives_rounding(float(text))):
            return False
        if self._is_free and (is_plain or not self._is_whole):
            return True
        spend(4 + len(text) // 16)
        value = Decimal(text.decode())
        if not (_is_above(value, self._low) and _is_above(value.copy_negate(), self._high)):
            return False
        if not self._has_step and self._listed is None:
            return True
        if value and value.adjusted() < -self._places:
            return False
        numerator, denominator = value.as_integer_ratio()
        units, rest = divmod(numerator * 10**self._places, denominator)
        return not rest and self._has_between(units, units)

    def may_reach(self, text: bytes) -> bool:
        """Whether the text begins a valid number in plain digits: with no exponent, -0 or idle zeros."""
        is_negative = text.startswith(b"-")
        whole, point, fraction = text[is_negative:].partition(b".")
        if b"e" in text or b"E" in text or len(text) > MAX_CANONICAL_BYTES:
            return False
        if point and (self._is_whole or len(whole) > MAX_FINITE_DIGITS):
            return False
        if self._is_free:
            return not (self._is_whole and text == b"-0")
        if len(fraction) > self._places:
            return False
        needs_more = (point and text[-1] in b".0") or text in (b"-", b"-0")  # To be worth writing.
        for low, high in self._sizes(whole, point, fraction, -self._least if is_negative else self._most):
            spend(2)
            low += needs_more
            if self._has_between(-high, -low) if is_negative else self._has_between(low, high):
                return True
        return False

    def _sizes(self, whole: bytes, point: bytes, fraction: bytes, most: float) -> Iterator[tuple[int, int]]:
        """The closed ranges, in units and without a sign, of the numbers that begin so."""
        unit = 10 ** (self._places - len(fraction))
        if not whole:
            yield 0, unit * 10 ** (MAX_CANONICAL_BYTES - 1) - 1
            return
        digits = int(whole + fraction)
        for _ in range(1 if point or whole == b"0" else MAX_CANONICAL_BYTES - len(whole)):
            if digits * unit > most:
                return
            yield digits * unit, (digits + 1) * unit - 1
            unit *= 10

    def _has_between(self, low: int, high: int) -> bool:
        if self._listed is not None:
            at = bisect_left(self._listed, low)
            return at < len(self._listed) and self._listed[at] <= high
        first = low if low > self._least else int(self._least)
        return first + -first % self._step <= min(high, self._most)

    def _survives_rounding(self, double: float) -> bool:
        """A client reads a number with a point or an exponent as a double."""
        edges = ((self._low, double), (self._high, -double))
        return math.isfinite(double) and not any(b and b.is_open and float(b.value) == n for b, n in edges)

    def _units(self, number: Decimal) -> int:
        numerator, denominator = number.as_integer_ratio()
        return int(numerator * 10**self._places // denominator)

    def _common_multiple(self, steps: Iterable[Decimal]) -> int:
        common = 1
        for step in steps:
            spend(common.bit_length() // 64)
            common = math.lcm(common, self._units(step))
        return common

    def _first_multiple(self, bound: _Bound | None) -> float:
        """An int, unless there is no bound."""
        if bound is None:
            return -math.inf
        least = self._units(bound.value) + bound.is_open
        return least + -least % self._step


def _apart(least: float, bound: _Bound | None) -> float:
    """No model is driven so near an open bound that a double would be the bound."""
    return least + (abs(int(least)) >> _DOUBLE_BITS) if bound and bound.is_open else least


def _tightest(parts: Parts, name: str, sign: int) -> _Bound | None:
    bounds: list[_Bound] = []
    for part in parts:
        closed, opened = part.get(name), part.get(f"exclusive{name.title()}")
        for number, is_open in ((closed, opened is True), (opened, True)):  # In draft 4 it is a flag.
            bounds += (_Bound(n if sign > 0 else n.copy_negate(), is_open) for n in _exact([number]))
    return max(bounds, default=None)


def _is_above(value: Decimal, bound: _Bound | None) -> bool:
    return bound is None or (value > bound.value if bound.is_open else value >= bound.value)


def _exact(values: Iterable[object]) -> list[Decimal]:
    """Those that are numbers, of a size that could be written.

    A float stands for the shortest decimal that gives it.
    """
    # Converting a long integer takes time by the square of its length.
    short = (n for n in values if is_number(n) and not (isinstance(n, int) and abs(n) >= _TOO_LONG))
    numbers = (Decimal(repr(n) if isinstance(n, float) else n) for n in short)
    return [n for n in numbers if n.is_finite() and max(n.adjusted(), _places(n)) < MAX_DIGITS]


def _places(number: Decimal) -> int:
    return max(-int(number.as_tuple().exponent), 0)
