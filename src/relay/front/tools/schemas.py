"""From a client's schema to the one that guides the model, and from that to the validator of its answer.

What must always hold: the validator reads each keyword that the guide follows just as the guide does.
"""

import json
from collections.abc import Iterable
from contextlib import suppress
from functools import cache, partial
from itertools import product
from typing import Any, NoReturn

import jsonschema_rs

from relay.front.tools.older_schemas import allow_nulls, leave_named_draft, modernise
from relay.front.tools.schema_edits import editing
from relay.gateway.errors import bad_field
from relay.grammar.calls.parameters import NOTES
from relay.grammar.forms import schema_text
from relay.grammar.schema.document import as_arguments
from relay.grammar.schema.formats import FORMATS, LONGEST
from relay.grammar.schema.keywords import UNLIMITED, Part, named
from relay.grammar.schema.pattern_syntax import for_validator
from relay.grammar.schema.references import References
from relay.grammar.states import GrammarError

MAX_FLAW_CHARS = 300
MAX_BACKTRACKS = 2**40  # So that the helper's clock ends a long search, which is then no verdict.

_INVALID = (ValueError, jsonschema_rs.ReferencingError)
# Each draft, and what it lacks of the one before.
_DRAFTS = {
    "https://json-schema.org/draft/2020-12/schema": set(),
    "https://json-schema.org/draft/2019-09/schema": {"prefixItems", "$dynamicRef"},
    "http://json-schema.org/draft-07/schema#": {
        *("dependentRequired", "dependentSchemas", "unevaluatedItems", "unevaluatedProperties"),
        *("minContains", "maxContains"),
    },
    "http://json-schema.org/draft-06/schema#": {"if"},
    "http://json-schema.org/draft-04/schema#": {"const", "contains", "propertyNames"},
}


def held_schema(schema: Part, field: str, whose: str) -> bytes:
    """As a grammar and the final check take it: in JSON, without its notes. Raises ApiError.

    What a grammar cannot follow is left to that check, so a schema that cannot be checked is refused.
    """
    bare = _copy(schema)
    try:
        with editing(bare) as parts:
            for part, keyword in product(parts, NOTES):
                part.pop(keyword, None)
            too_old = _DRAFTS.keys() - _drafts_for(parts)
            if any(each.split("/")[-2] in str(bare.get("$schema")) for each in too_old):
                leave_named_draft(parts)
            allow_nulls(parts)
        if flaw_in_schema(bare, as_named=True):
            with editing(bare) as parts:
                modernise(parts)
            Validator(bare)
    except _INVALID as error:
        raise bad_field(field, f"{whose} is invalid: {first_line(error)}") from None
    return schema_text(bare)


def with_nulls(schema: Part) -> Part:
    """For a tool that is only offered, whose schema need not be valid."""
    if b'nullable"' in (text := schema_text(schema)):
        with suppress(GrammarError), editing(schema := json.loads(text)) as parts:
            allow_nulls(parts)
    return schema


def of_arguments(held: bytes) -> bytes:
    """A list of a tool's `held_schema`, and of what the guide adds to it: that it has no other parameters."""
    root = json.loads(held)
    return b"[%b,%b]" % (held, schema_text(as_arguments(root, References(root))))


def flaw_in_schema(schema: Part, *, as_named: bool = False) -> str | None:
    try:
        Validator(schema, as_named=as_named)
    except _INVALID as error:
        return first_line(error)
    return None


def first_line(error: object) -> str:
    return str(error).splitlines()[0][:MAX_FLAW_CHARS]


class Validator:
    """Schemas seldom name their draft, or misspell it. So others are tried, unless it is `as_named`.

    Pydantic 1 writes tuples as they were until 2019.
    """

    def __init__(self, schema: Part, *, as_named: bool = False, longest: int = UNLIMITED) -> None:
        self._longest = longest  # Of the strings that it will check.
        self._sources: dict[str, str] = {}  # Of the patterns, by the validator's spelling.
        with editing(root := _copy(schema)) as parts:
            for part in parts:
                self._respell(part)
        try:
            self._validator = _compiled(root)
        except _INVALID:
            for draft in () if as_named else _drafts_for(parts):
                with suppress(*_INVALID):
                    self._validator = _compiled(root | {"$schema": draft})
                    return
            raise

    def flaw_in(self, value: object) -> str | None:
        try:
            self._validator.validate(value)
        except jsonschema_rs.ValidationError as error:
            pattern = getattr(error.kind, "pattern", "")
            before, found, after = error.message.rpartition(f'"{pattern}"')
            is_respelled = found and pattern in self._sources
            return first_line(f'{before}"{self._sources[pattern]}"{after}' if is_respelled else error)
        return None

    def _respell(self, part: dict[str, Any]) -> None:
        if isinstance(name := part.get("format"), str) and name not in FORMATS:
            del part["format"]
        if isinstance(source := part.get("pattern"), str):
            part["pattern"] = for_validator(source, self._longest)
            self._sources[part["pattern"]] = source
        if by_source := named(part, "patternProperties"):
            by_spelling = part["patternProperties"] = {}
            for source, schema in by_source.items():
                other = by_spelling.get(spelled := for_validator(source, self._longest))
                by_spelling[spelled] = schema if other is None else {"allOf": [other, schema]}


def _copy(schema: Part) -> dict[str, Any]:
    return dict(json.loads(schema_text(schema)))


def _drafts_for(parts: Iterable[Part]) -> list[str]:
    """Those that would pass over no keyword, the newest first."""
    keywords, drafts = {keyword for part in parts for keyword in part}, []
    for draft, lacking in _DRAFTS.items():
        if keywords & lacking:
            break
        drafts.append(draft)
    return drafts


def _compiled(schema: dict[str, Any]) -> jsonschema_rs.Validator:
    return jsonschema_rs.validator_for(
        schema,
        formats={name: partial(_has_format, name) for name in FORMATS},
        validate_formats=True,
        pattern_options=jsonschema_rs.FancyRegexOptions(backtrack_limit=MAX_BACKTRACKS),
        retriever=_fetch_nothing,
    )


def _has_format(name: str, text: str) -> bool:
    return len(text) <= LONGEST.get(name, len(text)) and _format(name).is_valid(text)


@cache
def _format(name: str) -> jsonschema_rs.Validator:
    return jsonschema_rs.validator_for({"pattern": for_validator(FORMATS[name])})


def _fetch_nothing(address: str) -> NoReturn:
    """By default a `$ref` would be fetched from any URL or file."""
    raise ValueError(f"{address} is outside the schema")
