"""The spellings of a number that has bounds, or is in a list. llguidance forbids 5e-05, and some like -0.50.

Each function gives the body of a Lark terminal, or "" if nothing is lacking. What must always hold: it
matches no number that the schema forbids.
"""

import math
from collections.abc import Collection, Iterator, Mapping
from decimal import Decimal
from functools import lru_cache
from itertools import groupby, pairwise
from typing import Any, NamedTuple

_EXPONENTS = range(-307, 308)  # Those at which a double holds every mantissa.
_PLAIN, _MANTISSA = r"/(0|[1-9][0-9]*)(\.[0-9]+)?/", r"/[1-9](\.[0-9]{1,16})?/"
_ANY_SCALED = r"/[0-9]{1,17}(\.[0-9]{1,17})?[eE][+-]?[0-9]{1,2}/"


class _Bound(NamedTuple):
    value: Decimal
    is_excluded: bool

    def times(self, factor: Decimal) -> "_Bound":
        return self._replace(value=self.value * factor)

    def inwards(self, direction: float) -> "_Bound":
        """The nearest double that it allows. Beside zero, that would take hundreds of digits."""
        if not (self.is_excluded and 0 < abs(self.value) < 2**53):
            return self
        return _Bound(Decimal(str(math.nextafter(self.value, direction))), is_excluded=False)


def of_list(values: list[Any]) -> str:
    numbers = [each for each in values if type(each) in (int, float) and abs(each) < 2**53]
    if all(type(each) is int for each in numbers):
        return ""
    lacking = [each for each in map(str, map(float, numbers)) if each.endswith(".0") or "e" in each]
    short = [each.replace("e-0", "e-") for each in lacking]
    # If a longer one begins with it, a forbidden zero would lead on to that: from 2.50 to 2.55.
    written = sorted({str(float(each)) for each in numbers})
    begun = [each for each, after in pairwise(written) if after.startswith(each) and "e" not in each]
    padded = [f'"{each}" /0{{1,8}}/' for each in begun]
    return " | ".join([*(f'"{each}"' for each in dict.fromkeys([*lacking, *short])), *padded])


def of_range(schema: Mapping[str, Any], *, in_doubles: bool = False) -> str:
    """`in_doubles`, it leaves out what a client would round to an excluded bound, such as 0.999... to 1."""
    lows, highs = (
        _bounds(schema, "minimum", "exclusiveMinimum"),
        _bounds(schema, "maximum", "exclusiveMaximum"),
    )
    if not lows and not highs:
        return ""
    if in_doubles:
        lows, highs = [each.inwards(math.inf) for each in lows], [each.inwards(-math.inf) for each in highs]
    mirrored = ([each.times(Decimal(-1)) for each in side] for side in (highs, lows))
    negative = _unsigned(*mirrored) if all(each.value < 0 for each in lows) else ""
    return " | ".join(filter(None, [_unsigned(lows, highs), negative and f'"-" {negative}']))


def _bounds(schema: Mapping[str, Any], inclusive: str, exclusive: str) -> list[_Bound]:
    is_excluded = {inclusive: schema.get(exclusive) is True, exclusive: True}  # Draft 4 has a flag.
    given = (key for key in is_excluded if type(schema.get(key)) in (int, float))
    bounds = (_Bound(Decimal(str(schema[key])), is_excluded[key]) for key in given)
    return [each for each in bounds if each.value.is_finite()]


def _unsigned(lows: list[_Bound], highs: list[_Bound]) -> str:
    """The numbers of the range that are not negative.

    An exponent may follow only digits that are in the range too. Or a model that begins 45 under a bound of 1
    could not end, and would be driven to 4.5e-200.
    """
    if any(value < 0 or (not value and is_excluded) for value, is_excluded in highs):
        return ""
    plain = _within(_PLAIN, [each for each in lows if each.value >= 0], highs)
    return f"(({plain} /([eE].*)?/) & ({' | '.join([_PLAIN, *_with_exponents(lows, highs)])}))"


def _with_exponents(lows: list[_Bound], highs: list[_Bound]) -> Iterator[str]:
    if not all(each.value for each in highs):
        return
    lows = [each for each in lows if each.value > 0]
    if not lows and not highs:  # No exponent can take any digits out of this range.
        yield _ANY_SCALED
    first = max([_EXPONENTS.start - 1, *(each.value.adjusted() for each in lows)])
    last = min([_EXPONENTS.stop, *(each.value.adjusted() for each in highs)])
    for exponent in sorted(each for each in {first, last} if each in _EXPONENTS and first <= last):
        scale = Decimal(10) ** -exponent
        sides = (
            [each.times(scale) for each in side if each.value.adjusted() == exponent]
            for side in (lows, highs)
        )
        yield f"{_within(_MANTISSA, *sides)} {_exponent(range(exponent, exponent + 1))}"
    if between := range(first + 1, last):
        yield f"{_MANTISSA} {_exponent(between)}"


def _within(numbers: str, lows: list[_Bound], highs: list[_Bound]) -> str:
    above = (_above(value, or_equal=not is_excluded) for value, is_excluded in lows)
    below = (f"~{_above(value, or_equal=is_excluded)}" for value, is_excluded in highs)
    return f"({' & '.join([numbers, *above, *below])})"


def _above(value: Decimal, *, or_equal: bool) -> str:
    """Of the numbers that have no sign or exponent, those that are larger."""
    whole, _, fraction = f"{abs(value):f}".partition(".")
    regex = ".*" if or_equal else "[.0]*[1-9].*"
    for digit in reversed(whole + fraction.rstrip("0")):
        larger = f"[{int(digit) + 1}-9].*|" if digit < "9" else ""
        regex = rf"\.?({larger}{digit}{regex})"
    return rf"(/[0-9]{{{len(whole) + 1}}}.*/ | /[0-9]{{{len(whole)}}}.*/ & /{regex}/)"


@lru_cache
def _exponent(exponents: range) -> str:
    signs = {
        "-": [-each for each in exponents if each < 0],
        r"\+?": [each for each in exponents if each >= 0],
    }
    # C and Python write 5 as 05.
    spelled = {
        sign: {f"{each:0{width}}" for each in some for width in (1, 2)} for sign, some in signs.items()
    }
    return f"/[eE]({'|'.join(sign + _any_of(some) for sign, some in spelled.items() if some)})/"


def _any_of(numbers: Collection[str]) -> str:
    """Digits that the same may follow are in one class, so hundreds of numbers make a short regex."""
    firsts: dict[str, str] = {}
    for digit, run in groupby(sorted(filter(None, numbers)), lambda each: each[0]):
        rest = _any_of([each[1:] for each in run])
        firsts[rest] = firsts.get(rest, "") + digit
    options = "|".join(f"[{digits}]{rest}" for rest, digits in firsts.items()).replace("123456789", "1-9")
    return f"({options}){'?' * ('' in numbers)}" if options else ""
