"""The little that the gateway itself must understand of a tool's JSON schema. None of it is trusted."""

import re
from collections.abc import Collection, Mapping
from functools import lru_cache
from itertools import islice, product
from typing import Any, NamedTuple
from urllib.parse import unquote

import jsonschema_rs

Schema = Mapping[str, Any]

MAX_DEPTH = 8
MAX_VARIANTS = 64
# Names are matched on the event loop, so only by an engine that takes linear time, and within these limits.
MAX_PATTERNS, MAX_PATTERN_CHARS, MAX_REGEX_BYTES = 16, 256, 2**16
_SLOW_TO_COMPILE = re.compile(r"\(\?(?!:)|\\[pP]")  # Flags, and Unicode's classes: up to 150 ms.
_REPETITION = re.compile(r"\\.|\[(?:\\.|[^\]\\])*+\]|\{([0-9]+),([0-9]+)\}")  # Not in an escape or a class.
# These stand for parameters that have no name in a schema. No written name has a `<`.
_ANY_OTHER, _MATCHING = "<other>", "<matching>"
NOTES = frozenset({"title", "description", "default", "examples", "deprecated", "$comment", "$schema", "$id"})
_TYPE_OF = {
    str: "string",
    bool: "boolean",
    int: "integer",
    float: "number",
    type(None): "null",
    list: "array",
}
# A schema with only the keywords of one type forbids no other type, but is not meant for one.
_KEYWORDS_OF = {
    "string": {"minLength", "maxLength", "pattern"},
    "array": {"items", "prefixItems", "minItems", "maxItems", "uniqueItems"},
    "object": {"properties", "required", "additionalProperties", "patternProperties"},
}
_COMBINING = ("allOf", "anyOf", "oneOf")
_PARAMETER_BYTES, _STRING_BYTES = 512, 96


class Parameter(NamedTuple):
    """How to read a value that is written bare. XML does not show whether 12 is a string."""

    types: frozenset[str]
    strings: frozenset[str] = frozenset()  # Those that its schema lists, if it may have another type too.
    is_required: bool = False

    @property
    def size_bytes(self) -> int:
        """Roughly, in memory."""
        return _PARAMETER_BYTES + sum(_STRING_BYTES + len(each) for each in (*self.types, *self.strings))


_AS_WRITTEN = Parameter(frozenset({"string"}))


class Variant(NamedTuple):
    """One of the shapes that a schema allows a call's arguments."""

    properties: dict[str, Schema]
    required: frozenset[str]
    others: frozenset[str]  # The keywords that say more than this.


def variants(schema: Schema, root: Schema, depth: int = 0) -> list[Variant]:
    """Follows `$ref`, `allOf`, `anyOf` and `oneOf`. What it cannot follow is among `others`."""
    required = frozenset(map(str, _listed(schema, "required")))
    target = _target(schema, root)
    followed = (*_COMBINING, *(() if target is None else ["$ref"])) if depth < MAX_DEPTH else ()
    others = frozenset(schema.keys() - {"properties", "required", *followed})
    found = [Variant(properties(schema, root), required, others)]
    if not followed:
        return found
    # Each of these must hold, by any one of its options.
    parts = [[each] for each in _listed(schema, "allOf")]
    parts += [options for key in ("anyOf", "oneOf") if (options := _listed(schema, key))]
    parts += [[target]] if target is not None else []
    for options in parts:
        shapes = [v for each in options if isinstance(each, dict) for v in variants(each, root, depth + 1)]
        found = [_both_variants(*pair) for pair in islice(product(found, shapes), MAX_VARIANTS + 1)] or found
    return found


def properties(schema: Schema, root: Schema | None = None) -> dict[str, Schema]:
    """The schema's properties, with their `$ref`s resolved."""
    declared = schema.get("properties")
    return (
        {name: _resolved(each, root or schema) for name, each in declared.items()}
        if isinstance(declared, dict)
        else {}
    )


def parameter_types(schema: Schema) -> dict[str, Parameter]:
    found: dict[str, Parameter] = {}
    named = [pair for variant in variants(schema, schema) for pair in variant.properties.items()]
    for name, each in (*named, *_for_other_names(schema)):
        types, strings, _ = found.get(name, Parameter(frozenset()))
        listed = {value for value in constants(each) if isinstance(value, str)}
        found[name] = Parameter(types | types_of(each, schema), strings | listed)
    required = {name for variant in variants(schema, schema) for name in variant.required}
    return {
        name: Parameter(types, frozenset() if types == {"string"} else strings, name in required)
        for name, (types, strings, _) in found.items()
    }


def has_enough(names: Collection[str], declared: Mapping[str, Parameter]) -> bool:
    """Whether a tool's schema shows a list with these to be whole. One that requires nothing shows it only
    of a list that has everything."""
    due = {name for name, each in declared.items() if each.is_required} or declared.keys()
    return bool(due) and due <= set(names)


def parameter_named(name: str, declared: Mapping[str, Parameter]) -> Parameter:
    """How to read it, given its tool's `parameter_types`. If its type is in doubt, it stays a string."""
    own = declared.get(name)
    if own and own.types:
        return own
    patterns = [key for key in declared if key.startswith(_MATCHING)]
    matches = {key: _matches(key.removeprefix(_MATCHING), name) for key in patterns[:MAX_PATTERNS]}
    if certain := [declared[key] for key, is_match in matches.items() if is_match and declared[key].types]:
        return min(certain, key=lambda each: len(each.types))  # It must keep them all.
    possible = {declared[key] for key in patterns if matches.get(key) is not False}
    if not any(matches.values()):
        possible.add(own or declared.get(_ANY_OTHER, _AS_WRITTEN))
    return possible.pop() if len(possible) == 1 else _AS_WRITTEN


def _matches(pattern: str, name: str) -> bool | None:
    """None if that cannot be told."""
    if max(len(pattern), len(name)) > MAX_PATTERN_CHARS:
        return None

    def unbounded(found: re.Match[str]) -> str:
        """A bound is compiled to so many copies. One that the name is too short to pass can go."""
        return f"{{{found[1]},}}" if found[2] and int(found[2]) >= len(name) else found[0]

    matcher = _matcher(_REPETITION.sub(unbounded, pattern))
    return matcher.is_valid(name) if matcher else None


@lru_cache(maxsize=4 * MAX_PATTERNS)
def _matcher(pattern: str) -> jsonschema_rs.Validator | None:
    if _SLOW_TO_COMPILE.search(pattern):
        return None
    limits = jsonschema_rs.RegexOptions(size_limit=MAX_REGEX_BYTES, dfa_size_limit=MAX_REGEX_BYTES)
    try:
        return jsonschema_rs.validator_for({"pattern": pattern}, pattern_options=limits)
    except ValueError:
        return None


def _for_other_names(schema: Schema) -> list[tuple[str, Schema]]:
    top = _resolved(schema, schema)
    keyed = patterns.items() if isinstance(patterns := top.get("patternProperties"), dict) else ()
    others = _resolved(top.get("additionalProperties"), schema)
    found = [(_MATCHING + pattern, _resolved(each, schema)) for pattern, each in keyed]
    return [*found, (_ANY_OTHER, others)] if others else found


def types_of(schema: Schema, root: Schema, depth: int = 0) -> frozenset[str]:
    """The JSON types that the schema allows. An empty set means that it does not say."""
    if declared := schema.get("type"):
        return frozenset(map(str, declared if isinstance(declared, list) else [declared]))
    if values := constants(schema):
        return frozenset(_TYPE_OF.get(type(value), "object") for value in values)
    said = schema.keys() - NOTES
    if not depth and said and (meant := [kind for kind, own in _KEYWORDS_OF.items() if said <= own]):
        return frozenset(meant)
    options = schema.get("anyOf") or schema.get("oneOf") or schema.get("allOf")
    if not isinstance(options, list) or depth == MAX_DEPTH or takes_anything(schema, root):
        return frozenset()
    typed = [types for each in options if (types := types_of(_resolved(each, root), root, depth + 1))]
    named: frozenset[str] = frozenset().union(*typed)
    if options is not schema.get("allOf"):
        return named
    return named.intersection(*(each | {"integer"} if "number" in each else each for each in typed))


def takes_anything(schema: Schema, root: Schema) -> bool:
    """As Pydantic's `Any` does, also if it is optional."""

    def said(each: Schema) -> set[str]:
        return {key for key in each.keys() - NOTES - {"format", "nullable"} if not key.startswith("x-")}

    options = _listed(schema, "anyOf") if said(schema) == {"anyOf"} else [schema]
    return any(not said(_resolved(each, root)) for each in options)


def constants(schema: Schema) -> list[object]:
    """The only values that it allows, if it lists them."""
    values = [schema["const"]] if "const" in schema else schema.get("enum")
    return values if isinstance(values, list) else []


def _listed(schema: Schema, keyword: str) -> list[object]:
    return values if isinstance(values := schema.get(keyword), list) else []


def _both_variants(first: Variant, second: Variant) -> Variant:
    joint = {name: _both(first.properties.get(name, {}), each) for name, each in second.properties.items()}
    return Variant(first.properties | joint, first.required | second.required, first.others | second.others)


def _both(first: Schema, second: Schema) -> Schema:
    clashes = any(first[key] != second[key] for key in first.keys() & second.keys() - NOTES)
    return {"allOf": [first, second]} if clashes else {**first, **second}


def _resolved(schema: object, root: Schema, depth: int = 0) -> Schema:
    if not isinstance(schema, dict):
        return {}
    if depth == MAX_DEPTH or (target := _target(schema, root)) is None:
        return schema
    neighbours = {key: value for key, value in schema.items() if key != "$ref"}
    return _both(_resolved(target, root, depth + 1), neighbours)


def _target(schema: Schema, root: Schema) -> Schema | None:
    if not isinstance(reference := schema.get("$ref"), str) or not reference.startswith("#"):
        return None
    target: object = root
    for step in reference.split("/")[1:]:
        if isinstance(target, list):
            target = {str(at): each for at, each in enumerate(target)}
        key = unquote(step).replace("~1", "/").replace("~0", "~")
        target = target.get(key) if isinstance(target, dict) else None
    return target if isinstance(target, dict) else None
