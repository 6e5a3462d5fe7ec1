"""The little that the gateway itself must understand of a tool's JSON schema. None of it is trusted."""

from collections.abc import Mapping
from typing import Any

Schema = Mapping[str, Any]

MAX_DEPTH = 8
_TYPE_OF = {str: "string", bool: "boolean", int: "integer", float: "number", type(None): "null"}


def properties(schema: Schema) -> dict[str, Schema]:
    """The schema's properties, with their `$ref`s resolved."""
    declared = schema.get("properties")
    return (
        {name: _resolved(each, schema) for name, each in declared.items()}
        if isinstance(declared, dict)
        else {}
    )


def parameter_types(schema: Schema) -> dict[str, frozenset[str]]:
    return {name: types_of(each, schema) for name, each in properties(schema).items()}


def types_of(schema: Schema, root: Schema, depth: int = 0) -> frozenset[str]:
    """The JSON types that the schema allows. An empty set means that it does not say."""
    if declared := schema.get("type"):
        return frozenset(map(str, declared if isinstance(declared, list) else [declared]))
    if values := constants(schema):
        return frozenset(_TYPE_OF.get(type(value), "object") for value in values)
    options = schema.get("anyOf") or schema.get("oneOf") or schema.get("allOf")
    if not isinstance(options, list) or depth == MAX_DEPTH:
        return frozenset()
    return frozenset().union(*(types_of(_resolved(each, root), root, depth + 1) for each in options))


def constants(schema: Schema) -> list[object]:
    """The only values that it allows, if it lists them."""
    values = [schema["const"]] if "const" in schema else schema.get("enum")
    return values if isinstance(values, list) else []


def _resolved(schema: object, root: Schema) -> Schema:
    if not isinstance(schema, dict):
        return {}
    if not isinstance(reference := schema.get("$ref"), str):
        return schema
    target: object = root
    for step in reference.split("/")[1:]:
        target = target.get(step) if isinstance(target, dict) else None
    return target if isinstance(target, dict) else schema
