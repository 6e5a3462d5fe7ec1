"""Whether a call or a document that the model finished may be reported. Each function says what is wrong.

A grammar guides the model towards valid calls. These checks do not rely on it: they read what the client
would get. Nothing is ever repaired, since a repaired call is one that the model did not make.
"""

import json
from collections.abc import Awaitable, Callable, Collection
from typing import Any

import msgspec

from relay.front.tools.parts import Call
from relay.front.tools.schemas import Validator, first_line
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import MARKS

_MAY_NOT_CALL = "names a tool that it may not call"

# Runs `flaw_under_schema` away from the event loop: a hostile schema can make it take any time.
SchemaCheck = Callable[[bytes], Awaitable[str | None]]


def flaw_in_name(name: str, syntax: Syntax) -> str | None:
    """Nothing of such a call is sent."""
    return _MAY_NOT_CALL if name in syntax.barred else None


def flaw_in_form(call: Call, syntax: Syntax, with_tokens: Collection[str] = ()) -> str | None:
    """`with_tokens` are the tags that have a token. Only the reader can tell those from their quotes."""
    assert syntax.calls is not None
    if syntax.must_call and call.name not in syntax.tools:
        return _MAY_NOT_CALL
    try:
        arguments = msgspec.json.decode(call.arguments, type=dict[str, Any])
        json.loads(call.arguments, object_pairs_hook=refuse_repeats)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        return f"has arguments that are not a JSON object ({error})"
    tags, texts = (
        MARKS[syntax.calls].parameter,
        (each for each in arguments.values() if isinstance(each, str)),
    )
    if not tags or tags[0] in with_tokens:
        return None
    if any(text.count(tags[0]) > text.count(tags[2].strip()) for text in texts):
        return "has a parameter that runs on into the next"
    return None


def schema_question(document: str, schema: bytes, *, may_be_cut: bool = False) -> bytes:
    """The schema may be a list of them. A document that `may_be_cut` is checked only if it is whole."""
    return b"[%b,%b]" % (schema, msgspec.json.encode((document, may_be_cut)))


def flaw_under_schema(question: bytes) -> str | None:
    schema, (document, may_be_cut) = json.loads(question)
    try:
        value, schemas = json.loads(document), schema if isinstance(schema, list) else [schema]
        flaws = (Validator(each, longest=len(document)).flaw_in(value) for each in schemas)
        flaw = next(filter(None, flaws), None)
    except (ValueError, RecursionError) as error:
        flaw = None if may_be_cut and isinstance(error, json.JSONDecodeError) else first_line(error)
    return None if flaw is None else f"breaks its schema ({flaw})"


def refuse_repeats(members: list[tuple[str, object]]) -> None:
    """Clients differ in which of the values they would take."""
    if len(dict(members)) < len(members):
        raise ValueError("a key comes twice")
