"""Reads keywords from the *parts* of a value: the schemas whose own keywords must all hold for it.

A keyword of the wrong type counts as absent. Whether such a schema is refused is for the gateway to say.
"""

import re
import sys
from collections.abc import Hashable, Mapping, Sequence
from decimal import Decimal
from typing import Any, TypeGuard

from relay.grammar.work import spend

Part = Mapping[Any, Any]
Parts = Sequence[Part]

KINDS = ("null", "boolean", "number", "string", "array", "object")
UNLIMITED = sys.maxsize
SCALARS = object()  # A keyword that no client can write: the scalars of an `enum` or a `const`, by kind.

# Those that shapes read. Of the rest, some are unfolded, and all others are passed over.
OWN_KEYWORDS = frozenset(
    [
        *("type", SCALARS),
        *("minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf"),
        *("minLength", "maxLength", "pattern", "format"),
        *("prefixItems", "items", "additionalItems", "minItems", "maxItems"),
        *("properties", "patternProperties", "additionalProperties"),
        *("required", "minProperties", "maxProperties"),
    ]
)

_SURROGATE = re.compile("[\ud800-\udfff]")


class Shape:
    """One alternative of a schema. It has one kind, and no `$ref` or `anyOf` is left at its top level."""

    kind: str
    key: Hashable = None  # Equal for shapes that were made of the same parts.
    is_possible = True  # As far as its own keywords show.


def is_number(value: object) -> TypeGuard[int | float | Decimal]:
    return isinstance(value, int | float | Decimal) and not isinstance(value, bool)


def kind_of(value: object) -> str:
    if is_number(value):
        return "number"
    return {bool: "boolean", str: "string", list: "array", dict: "object"}.get(type(value), "null")


def listed(part: Part, keyword: str) -> Sequence[Any]:
    return value if isinstance(value := part.get(keyword), list) else ()


def named(part: Part, keyword: str) -> Mapping[str, Any]:
    return value if isinstance(value := part.get(keyword), dict) else {}


def types_of(part: Part) -> Sequence[str]:
    given = part.get("type")
    types: Sequence[Any] = given[: len(KINDS) + 1] if isinstance(given, list) else [given]
    return types if all(each in KINDS or each == "integer" for each in types) else KINDS


def counts(parts: Parts, least: str, most: str) -> tuple[int, int]:
    def given(keyword: str) -> list[int]:
        values = (part.get(keyword) for part in parts)
        return [int(min(each, UNLIMITED)) for each in values if is_number(each) and each >= 0]

    return max(given(least), default=0), min(given(most), default=UNLIMITED)


def scalars(parts: Parts, kind: str) -> list[Sequence[Any]]:
    """A list for each `enum` and `const`. A value must be in all of them."""
    lists = [part[SCALARS][kind] for part in parts if SCALARS in part]
    spend(sum(map(len, lists)) // 2)
    return lists


def is_writable(text: str) -> bool:
    """A lone surrogate is not."""
    spend(len(text) // 128)
    return text.isascii() or not _SURROGATE.search(text)
