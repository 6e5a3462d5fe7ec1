"""Whether a call or a document that the model finished may be reported. Each function says what is wrong.

A grammar guides the model towards valid calls. These checks do not rely on it: they read what the client
would get. Nothing is ever repaired, since a repaired call is one that the model did not make.
"""

import json
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, NoReturn

import jsonschema_rs
import msgspec

from relay.gateway.api.tools.parts import Call
from relay.gateway.api.tools.syntax import Syntax
from relay.gateway.errors import bad_field
from relay.grammar.calls.formats import MARKS
from relay.grammar.calls.parameters import NOTES
from relay.grammar.forms import schema_text
from relay.grammar.schema.keywords import Part
from relay.grammar.schema.references import subschemas

MAX_FLAW_CHARS = 300
_DRAFTS = (
    "https://json-schema.org/draft/2020-12/schema",
    "http://json-schema.org/draft-07/schema#",
    "http://json-schema.org/draft-04/schema#",
)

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


def schema_question(document: str, schema: bytes) -> bytes:
    return b"[%b,%b]" % (schema, msgspec.json.encode(document))


def flaw_under_schema(question: bytes) -> str | None:
    schema, document = json.loads(question)
    try:
        _validator(schema).validate(json.loads(document))
    except (ValueError, RecursionError) as error:
        return f"breaks its schema ({str(error).splitlines()[0][:MAX_FLAW_CHARS]})"
    return None


def held_schema(schema: Part, field: str, whose: str) -> bytes:
    """As a grammar and the final check take it: in JSON, without its notes. Raises ApiError.

    What a grammar cannot follow is left to that check, so a schema that cannot be checked is refused.
    """
    unread = [bare := json.loads(schema_text(schema))]
    for each in unread:
        if isinstance(each, dict):
            for keyword in NOTES:
                each.pop(keyword, None)
            unread += subschemas(each)
    if flaw := flaw_in_schema(bare):
        raise bad_field(field, f"{whose} is invalid: {flaw}")
    return schema_text(bare)


def flaw_in_schema(schema: Part) -> str | None:
    try:
        _validator(schema)
    except (ValueError, jsonschema_rs.ReferencingError) as error:
        return str(error).splitlines()[0][:MAX_FLAW_CHARS]
    return None


def _validator(schema: Part) -> jsonschema_rs.Validator:
    """Schemas seldom name their draft, or misspell it.

    Pydantic 1 writes tuples as draft 7 does, and OpenAPI writes bounds as draft 4 does.
    """
    with suppress(ValueError, jsonschema_rs.ReferencingError):
        return _validator_as_named(schema)
    for draft in _DRAFTS:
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
