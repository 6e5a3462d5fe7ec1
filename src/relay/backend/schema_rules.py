"""Lets a number have the spellings that llguidance forbids it, or 5e-05 would be stopped at 5.

No schema can say this to llguidance. So the objects and arrays on the way to such a number are written out
in Lark, as it would write them, and all beside that way is left to it. What must always hold: the rules allow
what the schema's own grammar does, and those numbers, and nothing else.
"""

import json
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import Any
from urllib.parse import unquote

from llguidance import LLMatcher

from relay.backend import number_spellings
from relay.backend.schema_numbers import copy_of, subschemas

MAX_RULES_BYTES = 32 * 2**10  # A quarter of a grammar.

Schema = Mapping[str, Any]

_BOUNDS = {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}
_OF_OBJECTS, _OF_ARRAYS = (
    {"properties", "required", "additionalProperties"},
    {"items", "minItems", "maxItems"},
)
_OF_STRINGS = {"minLength", "maxLength", "pattern", "format"}
_OF_ONE_TYPE = {"type", *_BOUNDS, *_OF_OBJECTS, *_OF_ARRAYS, *_OF_STRINGS}
# All that llguidance may enforce. It passes over the rest, or refuses the schema.
_KEYWORDS = {*_OF_ONE_TYPE, "$ref", "allOf", "anyOf", "oneOf", "const", "enum", "multipleOf", "prefixItems"}
_KEYWORDS |= {"additionalItems", "patternProperties", "minProperties", "maxProperties"}
_NOTES = ("title", "description", "default", "examples")
_ESCAPE = r'\\(["\\\/bfnrt]|u([0-9a-cefA-CEF]H|[dD][0-7]|[dD][89abAB]HH\\u[dD][c-fC-F])HH)'
_STRING = rf'/"([^"\\\x00-\x1f]|{_ESCAPE.replace("H", "[0-9a-fA-F]")})*"/'


class _CannotSplit(Exception):
    """The schema is too large for it, or a part would lose the target of its `$ref`."""


def with_all_spellings(schema: Schema, left_to_llguidance: Callable[[Schema], str]) -> str:
    """The body of a Lark rule."""
    whole = left_to_llguidance(schema)
    with suppress(_CannotSplit, RecursionError):
        if any(map(_lacking, subschemas(schema))) and _compiles(whole):
            rules = _Rules(schema, left_to_llguidance).nested()
            return rules if _compiles(rules) else whole  # Alone, a part that nothing can meet is refused.
    return whole


class _Rules:
    def __init__(self, schema: Schema, left_to_llguidance: Callable[[Schema], str]) -> None:
        self._root, self._left_to_llguidance = copy_of(schema), left_to_llguidance
        for each in subschemas(self._root):
            for note in _NOTES:
                each.pop(note, None)
            if each is not self._root and "$id" in each:
                raise _CannotSplit
        self._names: dict[str, str] = {}  # By body.
        self._references: dict[str, str] = {}
        self._lines: list[str] = []
        self._bytes = 0

    def nested(self) -> str:
        start = f"start: {self._value(self._root)}"
        return "\n".join(["%lark {", start, *self._lines, "}"])

    def _define(self, name: str, body: str) -> str:
        self._lines.append(f"{name}: {body}")
        self._bytes += len(body)
        if self._bytes > MAX_RULES_BYTES:
            raise _CannotSplit
        return name

    def _named(self, body: str, kind: str = "part") -> str:
        """A `kind` in capitals makes a terminal."""
        if body not in self._names:
            self._names[body] = self._define(f"{kind}_{len(self._names)}", body)
        return self._names[body]

    def _value(self, schema: Any) -> str:
        if not isinstance(schema, dict):
            return self._whole({} if schema is True else {"allOf": [schema]})
        keywords, types = schema.keys() & _KEYWORDS, schema.get("type")
        if not any(map(_lacking, self._reached(schema))):
            return self._whole(schema)
        if keywords == {"$ref"}:
            return self._referred(schema["$ref"])
        if keywords in ({"anyOf"}, {"oneOf"}) or (keywords == {"allOf"} and len(schema["allOf"]) == 1):
            return self._named(" | ".join(map(self._value, schema[keywords.pop()])))
        if numbers := _lacking(schema):
            return self._named(f"{self._whole(schema)} | {self._named(numbers, 'NUMBER')}")
        if keywords <= _OF_ONE_TYPE and isinstance(types, list):
            return self._named(" | ".join(self._value(schema | {"type": each}) for each in types))
        if keywords <= _OF_ONE_TYPE and types == "object":
            return self._object(schema)
        if keywords <= _OF_ONE_TYPE and types == "array" and not isinstance(schema.get("items"), list):
            return self._array(schema)
        return self._whole(schema)

    def _referred(self, reference: str) -> str:
        if reference not in self._references:
            name = self._references[reference] = f"target_{len(self._references)}"
            self._define(name, self._value(self._target(reference)))
        return self._references[reference]

    def _object(self, schema: Schema) -> str:
        required, others = schema.get("required", []), schema.get("additionalProperties", True)
        declared = schema.get("properties", {})
        named = {name: declared.get(name, others) for name in (*declared, *required)}
        keys = {name: _literal(_literal(name)) for name in named}
        first = later = '""'  # The members from here on, if none came before, and if one did.
        if others is not False:
            key = self._named(" & ".join([_STRING, *(f"~{each}" for each in keys.values())]), "KEY")
            member = f'{key} ": " {self._value(others)}'
            later = self._named(f'(", " {member})*')
            first = self._named(f"({member} {later})?")
        for name in reversed(named):
            member, is_optional = f'{keys[name]} ": " {self._value(named[name])}', name not in required
            first = self._named(f"{member} {later}" + f" | {first}" * is_optional)
            later = self._named(f'(", " {member}){"?" * is_optional} {later}')
        return self._named(f'"{{" {first} "}}"')

    def _array(self, schema: Schema) -> str:
        item, least, most = (
            self._value(schema.get("items", True)),
            schema.get("minItems", 0),
            schema.get("maxItems"),
        )
        if most == 0:
            return self._whole(schema)
        more = "" if most == 1 else f'(", " {item}){{{max(least - 1, 0)},{"" if most is None else most - 1}}}'
        return self._named(f'"[" ({item} {more}){"?" * (not least)} "]"')

    def _whole(self, schema: Schema) -> str:
        """With the definitions that it needs."""
        alone = {key: value for key, value in schema.items() if key in _KEYWORDS}
        for reference in (each["$ref"] for each in self._reached(schema) if "$ref" in each):
            place, name, *_ = *_steps(reference), "", ""
            if place in _KEYWORDS or not isinstance(self._root.get(place), dict) or not name:
                raise _CannotSplit
            alone.setdefault(place, {})[name] = self._root[place][name]
        return self._named(self._left_to_llguidance(alone))

    def _reached(self, schema: Schema) -> Iterator[Schema]:
        unread: list[object] = [{key: value for key, value in schema.items() if key in _KEYWORDS}]
        seen = set()
        while unread:
            for each in subschemas(unread.pop()):
                yield each
                if "$ref" in each and str(each["$ref"]) not in seen:
                    seen.add(str(each["$ref"]))
                    unread.append(self._target(each["$ref"]))

    def _target(self, reference: object) -> object:
        target: object = self._root
        for step in _steps(reference):
            if not isinstance(target, dict) or step not in target:
                raise _CannotSplit
            target = target[step]
        return target


def _steps(reference: object) -> list[str]:
    start, *steps = str(reference).split("/")
    if start != "#":
        raise _CannotSplit
    return [unquote(step).replace("~1", "/").replace("~0", "~") for step in steps]


def _lacking(schema: Schema) -> str:
    types = schema.get("type", "number")
    is_number = types == "number" or (isinstance(types, list) and "number" in types)
    keywords = schema.keys() & _KEYWORDS
    if is_number and keywords <= {"type", "enum"} and isinstance(schema.get("enum"), list):
        return number_spellings.of_list(schema["enum"])
    return number_spellings.of_range(schema) if is_number and keywords <= _OF_ONE_TYPE else ""


def _compiles(body: str) -> bool:
    return not LLMatcher.validate_grammar(f"start: {body}")


def _literal(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
