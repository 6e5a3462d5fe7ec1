"""What the recognizer is to follow, in the form in which it travels to the ring.

A reply is an answer in JSON, or calls, or either, each perhaps after a thought. Schemas travel as JSON text,
so their numbers stay exact.
"""

import json
from collections.abc import Mapping
from typing import Any, Literal

import msgspec
from msgspec import Struct

from relay.grammar.calls.formats import MESSAGE, THOUGHTS, CallFormat, Reasoning, around_thought
from relay.grammar.calls.heads import Heads, Tool
from relay.grammar.calls.pieces import NOTHING, Decided, Gap, Rare, either, marked, rare
from relay.grammar.calls.prose import whole_thought
from relay.grammar.calls.replies import CallsForAnswer, ForcedCalls, OptionalCalls
from relay.grammar.guards import InAnswer
from relay.grammar.schema import Schema
from relay.grammar.states import GrammarError, State, literal

# Schemas travel without their descriptions, so this is a thousand usual tools.
MAX_FORM_BYTES = 512 * 2**10

# "optional" calls may come anywhere in free text. Those "for_answer" may replace a constrained answer.
CallsKind = Literal["forced", "optional", "for_answer"]


class Answer(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    schema: bytes
    is_strict: bool = False  # Its keys come in the schema's order.
    header: str = ""  # In Harmony, that of the message which holds it.


class Calls(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    kind: CallsKind
    tools: tuple[Tool, ...]
    is_single: bool = False


class Form(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    answer: Answer | None = None
    calls: Calls | None = None
    reasoning: Reasoning = "none"
    format: CallFormat = CallFormat.TAGGED_JSON
    steers: bool = False  # Relay may replace any token: see `guards`.


_decode = msgspec.msgpack.Decoder(Form).decode


def encode(form: Form) -> bytes:
    """The same form has the same bytes in any process."""
    return msgspec.msgpack.encode(form, order="deterministic")


def schema_text(schema: Mapping[str, Any]) -> bytes:
    return json.dumps(schema, ensure_ascii=False, separators=(",", ":")).encode(errors="surrogatepass")


def json_form(schema: Mapping[str, Any], *, strict: bool = False, steer: bool = False) -> bytes:
    return encode(Form(Answer(schema_text(schema), strict), steers=steer))


def start(encoded: bytes) -> State:
    """Raises GrammarError. A tool's schema is read only when that tool is called."""
    if len(encoded) > MAX_FORM_BYTES:
        raise GrammarError(f"without its descriptions, it is longer than {MAX_FORM_BYTES} bytes")
    try:
        form = _decode(encoded)
    except msgspec.DecodeError as error:
        raise GrammarError(f"it is no form of a reply: {error}") from None
    if form.calls and form.calls.kind == "optional":
        return _free_reply(form, form.calls)
    calls = _calls(form, form.calls) if form.calls else NOTHING
    reply = either(_answer(form.answer, form.steers) if form.answer else None, calls)
    if not (marks := THOUGHTS.get(form.reasoning)):
        return reply
    before, after = around_thought(marks, form.format)
    thought = whole_thought(marks, marked(after, reply), calls)
    if not marks.begin:
        return thought
    # No model is driven into a thought, or one that began with a space would have to think.
    if form.answer or (form.calls and form.calls.kind == "forced"):
        return either(Rare(Gap(thought), len(marks.begin)), reply)
    # The answer is llguidance's, which could follow no thought that opened in another way.
    return either(Rare(literal(before.encode(), thought), len(marks.begin)), reply)


def _answer(answer: Answer, steers: bool) -> State:
    document = Schema(answer.schema, keeps_order=answer.is_strict).start()
    if not steers:
        document = InAnswer(document)
    if not answer.header:
        return document
    typed = (rare(f"<|constrain|>{each}{MESSAGE}", document) for each in ("json", "JSON"))
    rest = either(literal(MESSAGE.encode(), document), *typed)
    return literal(answer.header.removesuffix(MESSAGE).encode(), rest)


def _calls(form: Form, calls: Calls) -> State:
    if calls.kind == "forced":
        heads = Heads(form.format, calls.tools, steers=form.steers)
        return ForcedCalls(form.format, heads, is_single=calls.is_single).start()
    is_exact = form.format is CallFormat.BARE_JSON and bool(form.answer)
    heads = Heads(form.format, calls.tools, steers=form.steers, is_exact=is_exact)
    return CallsForAnswer(form.format, heads, is_single=calls.is_single).start()


def _free_reply(form: Form, calls: Calls) -> State:
    reply = OptionalCalls(form.format, Heads(form.format, calls.tools, steers=form.steers))
    if not (marks := THOUGHTS.get(form.reasoning)):
        return reply.start()
    thought = whole_thought(marks, reply.start(), once_open=Decided)
    return reply.start(Gap(thought)) if marks.begin else thought
