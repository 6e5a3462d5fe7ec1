"""Lets a document have the spellings that llguidance forbids it, or 5e-05 would be stopped at 5.

No schema can say this to llguidance. So the objects and arrays on the way to such a value are written out in
Lark, and all beside that way is left to it. What must always hold: the rules allow each valid document that
the schema's own grammar does, and those spellings, and nothing else.
"""

import json
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from enum import IntEnum
from itertools import islice
from typing import Any
from urllib.parse import unquote

from llguidance import LLMatcher

from relay.grammar.lark import number_spellings, string_spellings
from relay.grammar.lark.schema_numbers import copy_of, subschemas, without_rounded_keywords

MAX_RULES_BYTES = 32 * 2**10  # A quarter of a grammar.
MAX_SPELLED = 200  # Subschemas. With more, all their spellings would take too long to compile.
MAX_UNORDERED = 64  # Keys of one object. Each takes a bit of a rule's parameter.

Schema = Mapping[str, Any]

_BOUNDS = {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}
_OF_OBJECTS, _OF_ARRAYS = (
    {"properties", "required", "additionalProperties"},
    {"prefixItems", "items", "minItems", "maxItems"},
)
_OF_STRINGS = {"minLength", "maxLength", "pattern", "format"}
_OF_ONE_TYPE = {"type", *_BOUNDS, *_OF_OBJECTS, *_OF_ARRAYS, *_OF_STRINGS}
# All that llguidance may enforce. It passes over the rest, or refuses the schema.
_KEYWORDS = {*_OF_ONE_TYPE, "$ref", "allOf", "anyOf", "oneOf", "const", "enum", "multipleOf"}
_KEYWORDS |= {"additionalItems", "patternProperties", "minProperties", "maxProperties"}
_NOTES = ("title", "description", "default", "examples")


class Spellings(IntEnum):
    """Each allows more than the last, and takes a longer grammar."""

    USUAL = 0  # llguidance's own.
    NUMBERS = 1
    ALL = 2  # Also escapes in strings, and an open object's optional key after its turn.


class _CannotSplit(Exception):
    """The schema is too large for it, or a part would lose the target of its `$ref`."""


def with_spellings(schema: Schema, most: Spellings, left_to_llguidance: Callable[[Schema], str]) -> str:
    """The body of a Lark rule, with as many spellings as there is room for."""
    whole = left_to_llguidance(schema)
    if any(True for _ in islice(subschemas(schema), MAX_SPELLED, None)):
        most = min(most, Spellings.NUMBERS)
    for spellings in (each for each in (Spellings.ALL, Spellings.NUMBERS) if each <= most):
        with suppress(_CannotSplit, RecursionError):
            if any(_lacks(each, spellings) for each in subschemas(schema)) and _compiles(whole):
                rules = _Rules(schema, spellings, left_to_llguidance).nested()
                if _compiles(rules):  # Alone, a part that nothing can meet is refused.
                    return rules
    return whole


def each_once(members: list[tuple[str, bool]], rest: str) -> tuple[str, str]:
    """The options of a rule whose parameter has a bit for each member written, and when the list may end.

    Each member comes with whether it is required. Until those are written, all keep their order. One may come
    late only where any other key may, or a model that means another would be driven to it and invent a value.
    """
    written = [f"bit_set({bit})" for bit, (_, is_required) in enumerate(members) if is_required]
    options, is_due, is_ready = [], "true", written[-1] if written else "true"
    for bit, (member, is_required) in enumerate(members):
        in_turn = f"and(is_zeros([{bit}:{len(members)}]), {is_due})"
        options.append(
            f"{member} {rest}::set_bit({bit}) %if or({in_turn}, and(bit_clear({bit}), {is_ready}))"
        )
        is_due = f"bit_set({bit})" if is_required else is_due
    return " | ".join(options), is_ready


class _Rules:
    def __init__(
        self, schema: Schema, spellings: Spellings, left_to_llguidance: Callable[[Schema], str]
    ) -> None:
        self._spellings = spellings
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
        if not any(_lacks(each, self._spellings) for each in self._reached(schema)):
            return self._whole(schema)
        if keywords == {"$ref"}:
            return self._referred(schema["$ref"])
        if keywords in ({"anyOf"}, {"oneOf"}) or (keywords == {"allOf"} and len(schema["allOf"]) == 1):
            return self._named(" | ".join(map(self._value, schema[keywords.pop()])))
        if keywords <= _OF_ONE_TYPE and isinstance(types, list):
            kinds = (each for each in types if each != "integer" or "number" not in types)
            return self._named(" | ".join(self._value(schema | {"type": each}) for each in kinds))
        if lacking := _lacking(schema, self._spellings):
            terminal = self._named(lacking, "VALUE")
            is_alone = self._spellings is Spellings.ALL and _is_whole(schema)
            return terminal if is_alone else self._named(f"{self._whole(schema)} | {terminal}")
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
        keys, other = {name: self._key(name) for name in named}, ""
        if others is not False:
            # In just this form, llguidance need not try each token of the vocabulary in such a key.
            key = string_spellings.ANY + (f" & ~({' | '.join(keys.values())})" if keys else "")
            other = f'{self._named(key, "KEY")} ": " {self._value(others)}'
        members = [(f'{keys[name]} ": " {self._value(named[name])}', name in required) for name in named]
        if self._spellings is Spellings.ALL and _has_late_keys(schema):
            return self._in_any_order(members, other)
        return self._in_order(members, other)

    def _key(self, name: str) -> str:
        if self._spellings is Spellings.ALL and string_spellings.has_escapes(name):
            return self._named(string_spellings.of_text(name), "KEY")
        return _literal(_literal(name))

    def _in_order(self, members: list[tuple[str, bool]], other: str) -> str:
        first = later = '""'  # The members from here on, if none came before, and if one did.
        if other:
            later = self._named(f'(", " {other})*')
            first = self._named(f"({other} {later})?")
        for member, is_required in reversed(members):
            first = self._named(f"{member} {later}" + f" | {first}" * (not is_required))
            later = self._named(f'(", " {member}){"?" * (not is_required)} {later}')
        return self._named(f'"{{" {first} "}}"')

    def _in_any_order(self, members: list[tuple[str, bool]], other: str) -> str:
        member, rest = f"member_{len(self._lines)}", f"rest_{len(self._lines)}"
        options, is_ready = each_once(members, rest)
        self._define(f"{member}::_", options)
        has_more, others = f"not(is_ones([0:{len(members)}]))", self._named(f'(", " {other})+')
        ends = [
            f'", " {member}::_ %if {has_more}',
            f'"}}" %if {is_ready}',
            f'{others} ", " {member}::_ %if and({has_more}, {is_ready})',
            f'{others} "}}" %if {is_ready}',
        ]
        self._define(f"{rest}::_", " | ".join(ends))
        starts = [f"{member}::0"]
        if not any(is_required for _, is_required in members):
            starts += ['"}"', f"{other} {rest}::0"]
        return self._named(" | ".join(f'"{{" {each}' for each in starts))

    def _array(self, schema: Schema) -> str:
        item, least, most = schema.get("items", True), schema.get("minItems", 0), schema.get("maxItems")
        prefix = (schema.get("prefixItems") or [item])[:most]
        most = len(prefix) if item is False else most
        if most is not None and most < max(least, 1):
            return self._whole(schema)
        counts = f"{max(least - len(prefix), 0)},{'' if most is None else most - len(prefix)}"
        rest = '""' if most == len(prefix) else f'(", " {self._value(item)}){{{counts}}}'
        for at in reversed(range(len(prefix))):
            comma = '", "' if at else ""
            rest = self._named(f"({comma} {self._value(prefix[at])} {rest}){'?' * (at >= least)}")
        return self._named(f'"[" {rest} "]"')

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


def _lacks(schema: Schema, spellings: Spellings) -> bool:
    has_keys = spellings is Spellings.ALL and isinstance(schema.get("properties"), dict)
    if has_keys and (_has_late_keys(schema) or any(map(string_spellings.has_escapes, schema["properties"]))):
        return True
    return bool(_lacking(schema, spellings))


def _has_late_keys(schema: Schema) -> bool:
    """Whether it has an optional key, and takes others. If that key came late, it would be renamed."""
    names, required = [*schema.get("properties", {})], schema.get("required", [])
    if not isinstance(required, list) or len({*names, *map(str, required)}) > MAX_UNORDERED:
        return False
    return schema.get("additionalProperties") is not False and any(name not in required for name in names)


def _lacking(schema: Schema, spellings: Spellings) -> str:
    """The body of a terminal, or ""."""
    types, keywords = schema.get("type"), schema.keys() & _KEYWORDS
    is_number, is_string = (
        types in (None, kind) or (isinstance(types, list) and kind in types) for kind in ("number", "string")
    )
    is_string &= spellings is Spellings.ALL
    if keywords <= {"type", "enum"} and isinstance(values := schema.get("enum"), list):
        found = is_number and number_spellings.of_list(values), is_string and string_spellings.of_list(values)
        return " | ".join(each for each in found if each)
    if is_string and keywords - {"type"} == {"const"}:
        return string_spellings.of_list([schema["const"]])
    if is_number and keywords <= _OF_ONE_TYPE and keywords & _BOUNDS:
        return number_spellings.of_range(schema, in_doubles=spellings is Spellings.ALL)
    if is_string and types and keywords <= _OF_ONE_TYPE - _OF_STRINGS:
        return string_spellings.ANY
    return ""


def _is_whole(schema: Schema) -> bool:
    """Whether what is `_lacking` stands alone, without llguidance's own.

    A second regex for a string would double the lexer. In an open range, llguidance allows digits that round
    to the bound. But a bound that it would itself round is left to it, and gets a 400.
    """
    if schema.get("type") == "string":
        return not schema.keys() & {"enum", "const"}
    is_open = any(schema.get(key) for key in ("exclusiveMinimum", "exclusiveMaximum"))
    return is_open and schema.get("type") == "number" and without_rounded_keywords(schema) == schema


def _compiles(body: str) -> bool:
    return not LLMatcher.validate_grammar(f"start: {body}")


def _literal(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
