"""Puts what older drafts and JavaScript's patterns say into words that the validator knows.

What must always hold: the schema means what its writer meant. Nothing is dropped.
"""

import re
from typing import Any

import jsonschema_rs

from relay.grammar.schema.keywords import is_number, listed, named

_IN_PATTERN = re.compile(r"\\[pPu]\{\w+\}|\\.|\{\d+(?:,\d*)?\}|(\[(?:\\.|[^\]\\])*+\])|([{}])", re.DOTALL)
_IN_CLASS = re.compile(r"(\\[dwsDWS])-|\\.|(-(?=\\[dwsDWS])|[\[&~])", re.DOTALL)
_EMPTY_CLASSES = {"[^]": r"[\s\S]", "[]": r"[^\s\S]"}


def modernise(schemas: list[dict[str, Any]]) -> None:
    """In place. They are all of one document's, the root first."""
    for schema in schemas:
        _list_required(schema)
        _respell_patterns(schema)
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


def _give_bounds_as_numbers(schema: dict[str, Any]) -> None:
    """In draft 4 and OpenAPI 3.0, `exclusiveMinimum` is a flag."""
    for bound, flag in (("minimum", "exclusiveMinimum"), ("maximum", "exclusiveMaximum")):
        if isinstance(schema.get(flag), bool) and schema.pop(flag) and is_number(schema.get(bound)):
            schema[flag] = schema.pop(bound)


def _respell_patterns(schema: dict[str, Any]) -> None:
    if isinstance(schema.get("pattern"), str):
        schema["pattern"] = _respelled(schema["pattern"])
    by_pattern = named(schema, "patternProperties")
    if len(respelled := {_respelled(key): each for key, each in by_pattern.items()}) == len(by_pattern) > 0:
        schema["patternProperties"] = respelled


def _respelled(pattern: str) -> str:
    r"""JavaScript reads a mark as itself where it can mean nothing else, as in `[\w-.]` or `^{a}$`."""
    try:
        jsonschema_rs.validator_for({"pattern": pattern})
    except ValueError:
        return _IN_PATTERN.sub(_escaped, pattern)
    return pattern


def _escaped(found: re.Match[str]) -> str:
    members, brace = found.groups()
    if members:
        return _EMPTY_CLASSES.get(members) or "[" + _IN_CLASS.sub(_escaped_in_class, members[1:])
    return f"\\{brace}" if brace else found[0]


def _escaped_in_class(found: re.Match[str]) -> str:
    before_hyphen, mark = found.groups()
    return f"{before_hyphen}\\-" if before_hyphen else f"\\{mark}" if mark else found[0]
