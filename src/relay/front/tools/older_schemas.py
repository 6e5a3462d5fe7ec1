"""Puts what older drafts and OpenAPI say into words that the guide and the validator know.

What must always hold: the schema means what its writer meant. Nothing is dropped.
"""

import math
import re
from typing import Any

from relay.grammar.schema.keywords import is_number, listed, named

_ENDLESS = {"min": -math.inf, "max": math.inf}
_MAY_BAR_NULL = ("$ref", "allOf", "anyOf", "oneOf", "not", "if", "then", "else", "const")
_STAY_BY_REF = ("$ref", "$schema", "$defs", "definitions", "nullable", "x-nullable")
_ANCHOR = re.compile(r"[A-Za-z_][-A-Za-z0-9._]*")


def modernise(schemas: list[dict[str, Any]]) -> None:
    """In place. They are all of one document's, the root first."""
    for schema in schemas:
        _list_required(schema)
        _drop_endless_bounds(schema)
        if "draft-04" not in str(schemas[0].get("$schema")):
            _give_bounds_as_numbers(schema)


def leave_named_draft(schemas: list[dict[str, Any]]) -> None:
    """In place. Says in the newest draft's words what they mean in the one that the root names."""
    draft = str(schemas[0].pop("$schema"))
    for schema in schemas:
        if "draft-0" in draft:
            _leave_ref_alone(schema)
            _split_id(schema, "id" if "draft-04" in draft else "$id")
        if isinstance(schema.get("items"), list):
            as_tuple = {"prefixItems": schema.pop("items") or [{}]}
            if "additionalItems" in schema:
                as_tuple["items"] = schema.pop("additionalItems")
            schema |= {"allOf": [*listed(schema, "allOf"), as_tuple]} if "prefixItems" in schema else as_tuple


def _leave_ref_alone(schema: dict[str, Any]) -> None:
    """Until 2019, the keywords beside a `$ref` did not count. Another may still point into them."""
    if "$ref" in schema:
        schema.pop("$id", None)
        if beside := {keyword: schema.pop(keyword) for keyword in [*schema] if keyword not in _STAY_BY_REF}:
            schema["$defs"] = {**named(schema, "$defs"), "$beside": beside}


def _split_id(schema: dict[str, Any], keyword: str) -> None:
    """Until 2019, an anchor was the fragment of an id."""
    if isinstance(schema.get(keyword), str):
        address, _, fragment = schema.pop(keyword).partition("#")
        if address:
            schema["$id"] = address
        if _ANCHOR.fullmatch(fragment):
            schema["$anchor"] = fragment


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
    # A null that two of its branches took would fail a `oneOf`.
    unions = (listed(schema, "oneOf") for schema in schemas)
    beside_null = {id(branch) for union in unions if {"type": "null"} in union for branch in union}
    for schema in schemas:
        if schema.get("nullable", schema.get("x-nullable")) is not True or id(schema) in beside_null:
            continue
        if "draft-0" in str(schemas[0].get("$schema")):
            _leave_ref_alone(schema)
        if isinstance(schema.get("type"), str):
            schema["type"] = [schema["type"]]
        for keyword, null in (("type", "null"), ("enum", None)):
            if isinstance(schema.get(keyword), list) and null not in schema[keyword]:
                schema[keyword].append(null)
        if others := {keyword: schema.pop(keyword) for keyword in _MAY_BAR_NULL if keyword in schema}:
            schema["anyOf"] = [others, {"type": "null"}]
