"""Whether a call or a document that the model finished may be reported. Each function says what is wrong.

A grammar guides the model towards valid calls. These checks do not rely on it: they read what the client
would get. Nothing is ever repaired, since a repaired call is one that the model did not make.
"""

import json
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import product, takewhile
from typing import Any, NoReturn

import jsonschema_rs
import msgspec

from relay.gateway.api.tools.older_schemas import modernise
from relay.gateway.api.tools.parts import Call
from relay.gateway.api.tools.syntax import Syntax
from relay.gateway.errors import bad_field
from relay.grammar.calls.formats import MARKS
from relay.grammar.calls.parameters import NOTES
from relay.grammar.forms import schema_text
from relay.grammar.schema.keywords import Part
from relay.grammar.schema.references import subschemas

MAX_FLAW_CHARS = 300
# For a schema that names no draft in which it is valid: each draft, and what it lacks of the one before.
_DRAFTS = {
    "https://json-schema.org/draft/2020-12/schema": set(),
    "https://json-schema.org/draft/2019-09/schema": {"prefixItems", "$dynamicRef"},
    "http://json-schema.org/draft-07/schema#": {
        *("dependentRequired", "dependentSchemas", "unevaluatedItems", "unevaluatedProperties"),
        *("minContains", "maxContains"),
    },
    "http://json-schema.org/draft-04/schema#": {"const", "contains", "propertyNames", "if"},
}

# Runs `flaw_under_schema` away from the event loop: a hostile schema can make it take any time.
SchemaCheck = Callable[[bytes], Awaitable[str | None]]


def flaw_in_form(call: Call, syntax: Syntax) -> str | None:
    assert syntax.calls is not None
    if call.name in syntax.barred or (syntax.must_call and call.name not in syntax.tools):
        return "names a tool that it may not call"
    try:
        arguments = msgspec.json.decode(call.arguments, type=dict[str, Any])
        json.loads(call.arguments, object_pairs_hook=refuse_repeats)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        return f"has arguments that are not a JSON object ({error})"
    tags = MARKS[syntax.calls].parameter
    if tags and any(tags[0] in value for value in arguments.values() if isinstance(value, str)):
        return "has a parameter that runs on into the next"
    return None


def schema_question(document: str, schema: bytes, *, may_be_cut: bool = False) -> bytes:
    """A document that `may_be_cut` is held to the schema only if it is whole."""
    return b"[%b,%b]" % (schema, msgspec.json.encode((document, may_be_cut)))


def flaw_under_schema(question: bytes) -> str | None:
    schema, (document, may_be_cut) = json.loads(question)
    try:
        _validator(schema).validate(json.loads(document))
    except (ValueError, RecursionError) as error:
        if not (may_be_cut and isinstance(error, json.JSONDecodeError)):
            return f"breaks its schema ({str(error).splitlines()[0][:MAX_FLAW_CHARS]})"
    return None


def held_schema(schema: Part, field: str, whose: str) -> bytes:
    """As a grammar and the final check take it: in JSON, without its notes. Raises ApiError.

    What a grammar cannot follow is left to that check, so a schema that cannot be checked is refused.
    """
    parts = _all_in(bare := json.loads(schema_text(schema)))
    for part, keyword in product(parts, NOTES):
        part.pop(keyword, None)
    try:
        _validator_as_named(bare)
    except (ValueError, jsonschema_rs.ReferencingError):
        modernise(parts)
        if flaw := flaw_in_schema(bare):
            raise bad_field(field, f"{whose} is invalid: {flaw}") from None
    return schema_text(bare)


def _all_in(schema: Part) -> list[Any]:
    """It and its subschemas, each before its own."""
    found = [schema]
    for each in found:
        found += (inner for inner in subschemas(each) if isinstance(inner, dict))
    return found


def flaw_in_schema(schema: Part) -> str | None:
    try:
        _validator(schema)
    except (ValueError, jsonschema_rs.ReferencingError) as error:
        return str(error).splitlines()[0][:MAX_FLAW_CHARS]
    return None


def _validator(schema: Part) -> jsonschema_rs.Validator:
    """Schemas seldom name their draft, or misspell it. No draft is tried that would pass over a keyword.

    Pydantic 1 writes tuples as they were until 2019.
    """
    with suppress(ValueError, jsonschema_rs.ReferencingError):
        return _validator_as_named(schema)
    keywords = {keyword for part in _all_in(schema) for keyword in part}
    for draft in takewhile(lambda each: keywords.isdisjoint(_DRAFTS[each]), _DRAFTS):
        with suppress(ValueError):
            return _validator_as_named({**schema, "$schema": draft})
    return _validator_as_named(schema)  # For its complaint.


def _validator_as_named(schema: Part) -> jsonschema_rs.Validator:
    return jsonschema_rs.validator_for(dict(schema), validate_formats=False, retriever=_fetch_nothing)


def _fetch_nothing(address: str) -> NoReturn:
    """By default a `$ref` would be fetched from any URL or file."""
    raise ValueError(f"{address} is outside the schema")


def refuse_repeats(members: list[tuple[str, object]]) -> None:
    """Clients differ in which of the values they would take."""
    if len(dict(members)) < len(members):
        raise ValueError("a key comes twice")
