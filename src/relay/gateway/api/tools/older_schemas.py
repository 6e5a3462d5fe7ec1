"""Puts what older drafts and OpenAPI say into words that the guide and the validator know.

What must always hold: the schema means what its writer meant. Nothing is dropped.
"""

import math
from typing import Any

from relay.grammar.schema.keywords import is_number, listed, named

_ENDLESS = {"min": -math.inf, "max": math.inf}
_MAY_BAR_NULL = ("$ref", "allOf", "anyOf", "oneOf", "not", "if", "then", "else", "const")


def modernise(schemas: list[dict[str, Any]]) -> None:
    """In place. They are all of one document's, the root first."""
    for schema in schemas:
        _list_required(schema)
        _drop_endless_bounds(schema)
        if "draft-04" not in str(schemas[0].get("$schema")):
            _give_bounds_as_numbers(schema)


def _list_required(schema: dict[str, Any]) -> None:
    """In draft 3 a property says `"required": true` of itself, and hand-written tools still do."""
    names = [*listed(schema, "required")]
    for name, member in named(schema, "properties").items():
        if isinstance(member, dict) and member.get("required") is True:
            names.append(name)
    if isinstance(schema.get("required"), bool):
        del schema["required"]
    if names and all(isinstance(each, str) for each in names):
        schema["required"] = [*dict.fromkeys(names)]


def _drop_endless_bounds(schema: dict[str, Any]) -> None:
    """Python writes them as `Infinity`, which is not JSON."""
    for keyword, value in [*schema.items()]:
        if value == _ENDLESS.get(keyword.removeprefix("exclusive").lower()[:3], math.nan):
            del schema[keyword]


def _give_bounds_as_numbers(schema: dict[str, Any]) -> None:
    """In draft 4 and OpenAPI 3.0, `exclusiveMinimum` is a flag."""
    for bound, flag in (("minimum", "exclusiveMinimum"), ("maximum", "exclusiveMaximum")):
        if isinstance(schema.get(flag), bool) and schema.pop(flag) and is_number(schema.get(bound)):
            schema[flag] = schema.pop(bound)


def allow_nulls(schemas: list[dict[str, Any]]) -> None:
    """In place. OpenAPI 3.0 has no type `null`, and says `nullable` instead."""
    for schema in schemas:
        if schema.get("nullable", schema.get("x-nullable")) is not True:
            continue
        if isinstance(schema.get("type"), str):
            schema["type"] = [schema["type"]]
        for keyword, null in (("type", "null"), ("enum", None)):
            if isinstance(schema.get(keyword), list) and null not in schema[keyword]:
                schema[keyword].append(null)
        if others := {keyword: schema.pop(keyword) for keyword in _MAY_BAR_NULL if keyword in schema}:
            schema["anyOf"] = [others, {"type": "null"}]
