"""What a grammar keeps of the schema of a tool that is not strict. The finished call's check sees the rest.

What must always hold: leaving something out forbids no valid call, and depends on no clock, since every
gateway must make the same grammar of a request.
"""

from typing import Any

from llguidance import LLMatcher

from relay.grammar.calls.parameters import NOTES, Schema
from relay.grammar.lark.grammars import json_grammar, json_rule
from relay.grammar.lark.schema_numbers import copy_of, subschemas
from relay.grammar.lark.schema_rules import Spellings

MAX_TRIES = 48  # Compilations, in the search for what cannot be enforced. Each such keyword takes about ten.
# These give a schema its shape, and are what a `$ref` points through.
_ALWAYS_KEPT = {"type", "properties", "required", "additionalProperties", "items", "prefixItems"}
_ALWAYS_KEPT |= {"$defs", "definitions", "x-tool", *NOTES}

_Place = tuple[int, str]  # A keyword, in the subschema of that number.


def without_notes(schema: Schema) -> dict[str, Any]:
    for holder in subschemas(copy := copy_of(schema)):
        for keyword in NOTES - {"$schema", "$id"}:
            holder.pop(keyword, None)
    return copy


def without_misread_keywords(schema: Schema) -> dict[str, Any]:
    """Even when lenient, llguidance refuses a regex that it cannot read, such as a lookahead."""
    for holder in subschemas(copy := copy_of(schema)):
        if isinstance(pattern := holder.get("pattern"), str) and not _is_readable(pattern):
            del holder["pattern"]
        if "properties" in holder and isinstance(holder.get("minProperties"), int):
            del holder["minProperties"]  # It counts no optional property, so it would have others invented.
        if isinstance(keyed := holder.get("patternProperties"), dict) and not all(map(_is_readable, keyed)):
            _leave_out(holder, "patternProperties")
    return copy


def compiles(schema: Schema) -> bool:
    return not LLMatcher.validate_grammar(
        f"start: {json_rule(schema, lenient=True, spellings=Spellings.USUAL)}"
    )


def enforceable_part(schema: dict[str, Any]) -> dict[str, Any]:
    """For a schema that does not compile. Its keywords are put back in halves, wherever it then does."""
    holders = enumerate(subschemas(schema))
    places = [(at, keyword) for at, holder in holders for keyword in holder if keyword not in _ALWAYS_KEPT]
    left_out, untried = set(places), [places]
    for _ in range(MAX_TRIES):
        if not untried:
            break
        if compiles(_without(schema, left_out.difference(some := untried.pop()))):
            left_out.difference_update(some)
        elif half := len(some) // 2:
            untried += [some[half:], some[:half]]
    return _without(schema, left_out)


def _without(schema: Schema, places: set[_Place]) -> dict[str, Any]:
    holders = [*subschemas(copy := copy_of(schema))]
    for at, keyword in places:
        _leave_out(holders[at], keyword)
    return copy


def _leave_out(holder: dict[str, Any], keyword: str) -> None:
    del holder[keyword]
    if keyword == "patternProperties":
        holder.pop("additionalProperties", None)  # It would forbid the keys that those patterns allowed.


def _is_readable(pattern: str) -> bool:
    return not LLMatcher.validate_grammar(json_grammar({"type": "string", "pattern": pattern}))
