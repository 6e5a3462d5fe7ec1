"""The types that a tool's schema gives its parameters, for the formats that do not show them."""

import re
from collections.abc import Collection, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

import jsonschema_rs

from relay.grammar.schema.keywords import KINDS, SCALARS, Part, Parts, listed, named, types_of
from relay.grammar.schema.pattern_syntax import for_validator
from relay.grammar.schema.references import References
from relay.grammar.schema.unfolding import alternatives_in
from relay.grammar.states import GrammarError

# Names are matched on the event loop, so only by an engine that takes linear time, and within these limits.
MAX_PATTERNS, MAX_PATTERN_CHARS, MAX_REGEX_BYTES = 16, 256, 2**16
_SLOW_TO_COMPILE = re.compile(r"\(\?(?!:)|\\[pP]|\\[ux]\{?0*[dD][89abAB]")  # Flags, properties, surrogates.
_REPETITION = re.compile(r"\\.|\[(?:\\.|[^\]\\])*+\]|\{([0-9]+),([0-9]+)\}")  # Not in an escape or a class.
# These stand for parameters that have no name in a schema. No written name has a `<`.
_ANY_OTHER, _MATCHING = "<other>", "<matching>"
NOTES = frozenset({"title", "description", "default", "examples", "deprecated", "$comment"})
# A schema with only the keywords of one type forbids no other type, but is not meant for one.
_KEYWORDS_OF = {
    "string": {"minLength", "maxLength", "pattern"},
    "array": {"items", "prefixItems", "minItems", "maxItems", "uniqueItems"},
    "object": {"properties", "required", "additionalProperties", "patternProperties"},
}
_ONLY_STRUCTURE = {"$ref", "allOf", "anyOf", "oneOf", "$schema", "$id", "$anchor", "$defs", *NOTES}
_PARAMETER_BYTES, _STRING_BYTES = 512, 96


class Parameter(NamedTuple):
    """How to read a value that is written bare. XML does not show whether 12 is a string."""

    types: frozenset[str]  # Empty if its schema does not say.
    strings: frozenset[str] = frozenset()  # Those that its schema lists, if it may have another type too.
    is_required: bool = False

    @property
    def may_be_string(self) -> bool:
        return "string" in self.types or not self.types

    @property
    def size_bytes(self) -> int:
        """Roughly, in memory."""
        return _PARAMETER_BYTES + sum(_STRING_BYTES + len(each) for each in (*self.types, *self.strings))


_AS_WRITTEN = Parameter(frozenset({"string"}))


def parameter_types(schema: Part) -> dict[str, Parameter]:
    try:
        unfold = alternatives_in(References(schema))
    except GrammarError:  # A tool that is only offered may have a broken `$ref`.
        unfold = alternatives_in(References({}))
    found: dict[str, Parameter] = {}
    read: set[tuple[object, ...]] = set()
    alternatives = unfold([schema])
    required = {
        name for parts in alternatives for part in parts for name in map(str, listed(part, "required"))
    }
    for parts in alternatives:
        for name, schemas in _members(parts).items():
            if (key := (name, *map(id, schemas))) not in read:
                read.add(key)
                new, old = _parameter(unfold(schemas)), found.get(name, Parameter(frozenset()))
                found[name] = Parameter(old.types | new.types, old.strings | new.strings, name in required)
    return {
        name: each._replace(strings=frozenset()) if each.types == {"string"} else each
        for name, each in found.items()
    }


def _members(parts: Parts) -> dict[str, list[object]]:
    found: dict[str, list[object]] = {}
    for part in parts:
        keyed = {_MATCHING + pattern: each for pattern, each in named(part, "patternProperties").items()}
        others = {_ANY_OTHER: each} if (each := named(part, "additionalProperties")) else {}
        for name, schema in {**named(part, "properties"), **keyed, **others}.items():
            found.setdefault(name, []).append(schema)
    return found


def _parameter(alternatives: Sequence[Parts]) -> Parameter:
    types = [*map(_types, alternatives)]
    lists = (part[SCALARS].get("string", ()) for parts in alternatives for part in parts if SCALARS in part)
    named_types = frozenset() if None in types else frozenset().union(*filter(None, types))
    return Parameter(named_types, frozenset().union(*lists))


def _types(parts: Parts) -> frozenset[str] | None:
    """None if they do not say."""
    if given := [{*types} for part in parts if (types := types_of(part)) is not KINDS]:
        wider = (each | {"integer"} if "number" in each else each for each in given)
        return frozenset[str]().union(*given).intersection(*wider)
    said = {keyword for part in parts for keyword in part} - _ONLY_STRUCTURE
    return frozenset(kind for kind, own in _KEYWORDS_OF.items() if said and said <= own) or None


def has_enough(names: Collection[str], declared: Mapping[str, Parameter]) -> bool:
    """Whether a tool's schema shows a list of these to be whole. If it requires none, that takes them all."""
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
        return jsonschema_rs.validator_for({"pattern": for_validator(pattern)}, pattern_options=limits)
    except ValueError:
        return None
