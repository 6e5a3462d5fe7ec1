"""Finds the numbers of a schema, in a Lark grammar's `%json`, that llguidance would enforce as other numbers.

It holds every number as a double, reads long decimals inexactly, and cuts an integer's bounds to 64 bits.
"""

import json
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

_EXACT_INTEGERS = 2**53
_EXACT_POWERS_OF_TEN = 22
_INT64 = range(-(2**63), 2**63)
_INT64_LIMITS = (("minimum", _INT64[0]), ("maximum", _INT64[-1]))  # Rounded, and then cut back to themselves.
_STEPPED = {"exclusiveMinimum", "exclusiveMaximum", "multipleOf"}  # The next integer must be exact too.
_ENFORCED = {"const", "enum", "minimum", "maximum", *_STEPPED}
_BY_NAME = {"properties", "patternProperties", "$defs", "definitions"}  # Their keys are no keywords.
_CONSTANTS = {"const", "enum"}

_decode = json.JSONDecoder(parse_float=Decimal).raw_decode


def rounded_keyword(text: str, start: int) -> str | None:
    """A keyword that would be rounded, in the schema that is written from `start`. Raises ValueError."""
    return next(_rounded(_decode(text, start)[0]), None)


def _subschemas(schema: object) -> Iterator[dict[str, Any]]:
    """A `$ref` may point anywhere, so every object but a constant is taken for a schema."""
    if isinstance(schema, list):
        for each in schema:
            yield from _subschemas(each)
    elif isinstance(schema, dict):
        yield schema
        for keyword, value in schema.items():
            if keyword in _BY_NAME and isinstance(value, dict):
                yield from _subschemas([*value.values()])
            elif keyword not in _CONSTANTS:
                yield from _subschemas(value)


def _rounded(schema: object) -> Iterator[str]:
    for holder in _subschemas(schema):
        for keyword, value in holder.items():
            if keyword in _ENFORCED and not _is_exact(keyword, value):
                yield keyword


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
