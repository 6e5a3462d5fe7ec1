"""Finds the numbers of a JSON schema that llguidance would enforce as other numbers.

It holds every number as a double, reads long decimals inexactly, and cuts an integer's bounds to 64 bits.
"""

import json
from collections.abc import Iterator, Mapping
from decimal import Decimal
from typing import Any, TypeGuard

_EXACT_INTEGERS = 2**53
_EXACT_POWERS_OF_TEN = 22
_INT64 = range(-(2**63), 2**63)
_INT64_LIMITS = (("minimum", _INT64[0]), ("maximum", _INT64[-1]))  # Rounded, and then cut back to themselves.
_STEPPED = {"exclusiveMinimum", "exclusiveMaximum", "multipleOf"}  # The next integer must be exact too.
_ENFORCED = {"const", "enum", "minimum", "maximum", *_STEPPED}
_BY_NAME = {"properties", "patternProperties", "$defs", "definitions"}  # Their keys are no keywords.
_CONSTANTS = {"const", "enum"}
# Each with the bounds on its other side, and the direction in which those lie.
_EXCLUSIVE = (
    ("exclusiveMinimum", ("maximum", "exclusiveMaximum"), 1),
    ("exclusiveMaximum", ("minimum", "exclusiveMinimum"), -1),
)
_OUTWARDS = {"maximum": 1, "exclusiveMaximum": 1, "minimum": -1, "exclusiveMinimum": -1}
_FLAGS = {"maximum": "exclusiveMaximum", "minimum": "exclusiveMinimum"}  # In draft 4.
_MARGIN = Decimal("1e-9")

_decode = json.JSONDecoder(parse_float=Decimal).raw_decode


def rounded_keyword(text: str, start: int) -> str | None:
    """A keyword that would be rounded, in the schema that is written from `start`. Raises ValueError."""
    return next((keyword for _, keyword in _rounded(_decode(text, start)[0])), None)


def subschemas(schema: object) -> Iterator[dict[str, Any]]:
    """Outer ones first. Each may be changed as it comes.

    A `$ref` may point anywhere, so every object but a constant is taken for a schema.
    """
    if isinstance(schema, list):
        for each in schema:
            yield from subschemas(each)
    elif isinstance(schema, dict):
        yield schema
        for keyword, value in schema.items():
            if keyword in _BY_NAME and isinstance(value, dict):
                yield from subschemas([*value.values()])
            elif keyword not in _CONSTANTS:
                yield from subschemas(value)


def copy_of(schema: Mapping[str, Any]) -> dict[str, Any]:
    """One in which no two places share an object."""
    copy: dict[str, Any] = json.loads(json.dumps(dict(schema)))
    return copy


def without_rounded_keywords(schema: Mapping[str, Any]) -> dict[str, Any]:
    for holder, keyword in list(_rounded(copy := copy_of(schema))):
        del holder[keyword]
    return copy


def with_bounds_kept(schema: Mapping[str, Any]) -> dict[str, Any]:
    """llguidance lets an excluded whole number through if the other bound is less than one away.

    Such a bound is moved inwards by a hair. Whatever that misses is found when the output is checked.
    """
    for holder in subschemas(copy := copy_of(schema)):
        for keyword, rivals, inwards in _EXCLUSIVE:
            bound, others = holder.get(keyword), [holder.get(each) for each in rivals]
            if _is_small(bound) and bound % 1 == 0:
                gaps = [inwards * (other - bound) for other in others if _is_small(other)]
                if 2 * _MARGIN < min(gaps, default=1) < 1:
                    holder[keyword] = float(int(bound) + inwards * _MARGIN)
    return copy


def with_short_numbers(schema: Mapping[str, Any]) -> dict[str, Any]:
    """llguidance forbids a number whose digits begin those of its outer bound: 0.2, if that is 0.25.

    So those are listed beside the bound. They keep it, so the schema means what it did.
    """
    for holder in [*subschemas(copy := copy_of(schema))]:
        for keyword, outwards in _OUTWARDS.items():
            bound, parts = holder.get(keyword), holder.get("allOf", [])
            short = _beginnings(bound) if type(bound) is float and outwards * bound > 0 else []
            if short and holder.get("type") != "integer" and isinstance(parts, list):
                moved = {keyword: holder.pop(keyword)}
                if isinstance(holder.get(flag := _FLAGS.get(keyword, "")), bool):
                    moved[flag] = holder.pop(flag)
                holder["allOf"] = [*parts, {"anyOf": [moved, {"enum": short}]}]
    return copy


def _beginnings(number: float) -> list[float]:
    written = f"{Decimal(str(number)):f}"
    cuts = range(written.find(".") + 2, len(written)) if "." in written else ()
    return sorted({float(written[:cut]) for cut in cuts})


def _is_small(value: object) -> TypeGuard[float]:
    """A double can still hold it with the margin."""
    return isinstance(value, int | float) and not isinstance(value, bool) and abs(value) < 10**6


def _rounded(schema: object) -> Iterator[tuple[dict[str, Any], str]]:
    for holder in subschemas(schema):
        for keyword, value in holder.items():
            if keyword in _ENFORCED and not _is_exact(keyword, value):
                yield holder, keyword


def _is_exact(keyword: str, value: object) -> bool:
    if isinstance(value, dict):
        value = [*value.values()]
    if isinstance(value, list):
        return all(_is_exact(keyword, each) for each in value)
    if type(value) not in (int, float, Decimal) or (keyword, value) in _INT64_LIMITS:
        return True
    written = Decimal(str(value))
    if not written.is_finite() or written.copy_abs() >= _INT64.stop:
        return False
    double = float(written)
    if abs(double) >= _EXACT_INTEGERS and (
        keyword in _STEPPED or not written == double == Decimal(str(double))
    ):
        return False
    # A decimal is read as its digits times a power of ten, which is right if both are exact.
    _, digits, exponent = written.as_tuple()
    has_exact_parts = Decimal((0, digits, 0)) < _EXACT_INTEGERS and abs(int(exponent)) <= _EXACT_POWERS_OF_TEN
    return isinstance(value, int) or has_exact_parts
