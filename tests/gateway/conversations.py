"""Conversations with the toy model: their prompts, and what their grammars allow."""

import json
from types import SimpleNamespace

import pytest

from relay.front.dialects.chat import ChatBody, parse_chat
from relay.front.prompt.served_model import ServedModel
from relay.front.request.admission import AdmissionControl
from relay.front.routes import ROUTES
from relay.grammar import forms
from relay.grammar.spec import Grammar
from relay.grammar.states import read
from relay.model.checkpoint import open_checkpoint
from tests.gateway.scripted import ScriptedGateway

CHECKPOINT = open_checkpoint()
PARAMETERS = {
    "type": "object",
    "properties": {
        "path": {"type": "string", "maxLength": 12, "pattern": "^[a-z/]*$"},
        "mode": {"enum": ["read", "write"]},
        "lines": {"type": "array", "items": {"$ref": "#/$defs/line"}, "maxItems": 3},
        "force": {"type": "boolean"},
    },
    "required": ["path", "mode", "lines"],
    "$defs": {"line": {"type": "integer", "minimum": 1, "maximum": 99}},
}
OPEN = {"name": "open", "description": "Opens a file.", "parameters": PARAMETERS}
STRICT = [{"function": OPEN | {"strict": True}}]
HELLO = [{"role": "user", "content": "hi"}]


def called(call_id: str, arguments: object) -> dict:
    return {"id": call_id, "type": "function", "function": {"name": "open", "arguments": arguments}}


@pytest.fixture
def served(tmp_path):
    def serve(source: str) -> ServedModel:
        (tmp_path / "template").write_text(source)
        return ServedModel(CHECKPOINT, template=tmp_path / "template")

    return serve


def parse(model: ServedModel, **fields):
    return parse_chat(ChatBody.of({"messages": HELLO, **fields}), model, None)


def grammar_of(model: ServedModel, **fields) -> Grammar:
    return parse(model, **fields).prompts[0].job.sampling.grammar


def prompt(model: ServedModel, **fields) -> str:
    return model.decode(parse(model, **fields).prompts[0].job.prompt)


def allows(model: ServedModel, grammar: Grammar | str, text: str) -> bool:
    """Whether a model may write this by itself, and then end. The length of a trial is not bounded."""
    grammar = Grammar(lark=grammar) if isinstance(grammar, str) else grammar
    if grammar.form and (state := read(forms.start(grammar.form), text.encode())) and state.may_end:
        return True
    matcher = grammar.lark and model.grammars.matcher(grammar.lark)
    return bool(matcher and matcher.consume_tokens(model.encode(text)) and matcher.is_accepting())


def check_room_in_a_cache_of_64(gateway: ScriptedGateway, path: str, **body) -> None:
    request = ROUTES[path].prepare(json.dumps(body).encode(), gateway.model, None)
    AdmissionControl(SimpleNamespace(cache_slots=[64], regrown_slots=0), gateway.model.context).check_room(
        request
    )


EVERYWHERE = {"<|endoftext|>", "<|user|>", "<|system|>", "<tool_call>", "<tool_response>", "[INST]"}
ORDINARY = ["    ", "\n\n\n", "<table>", "zebu"]
ORDINARY += ["COVID-19", "C++", ".NET", "l'eau", "\u0939\u093f\u0902\u0926\u0940", "cafe\u0301"]
