"""One call's arguments, through its grammar and its parser."""

import json

from relay.front.prompt.served_model import ServedModel
from relay.grammar.calls.formats import MARKS, CallFormat
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from tests.gateway.calls import tool
from tests.gateway.conversations import CHECKPOINT, allows, parse
from tests.gateway.families import blocks_of

MODEL = ServedModel(CHECKPOINT)
NULL, RATE = {"type": "null"}, {"type": "number", "exclusiveMinimum": 0, "maximum": 1}


def allowed(schema: dict, documents: list[str]) -> list[str]:
    grammar = Grammar(json_form(schema))
    return [each for each in documents if allows(MODEL, grammar, each)]


SUBSET = {"mode": "auto", "tools": [{"type": "function", "function": {"name": "f"}}]}
ONLY_F = {"tools": [tool("f"), tool("g")], "tool_choice": {"type": "allowed_tools", "allowed_tools": SUBSET}}


def call_with(form: CallFormat, value: object, is_ascii: bool) -> str:
    marks = MARKS[form]
    is_bare = isinstance(value, str) or (form is CallFormat.XML and not isinstance(value, list | dict))
    text = str(value) if is_bare else json.dumps(value, ensure_ascii=is_ascii)
    before, between, after, then = marks.parameter
    parameter = f"{before}p{between}{text}{after}{then}"
    return f"{marks.begin}{marks.call}f{marks.named}{parameter}{marks.end_call}{marks.end}"


def arguments_in(model: ServedModel, text: str, **fields) -> list[str]:
    syntax = parse(model, **fields).syntax
    found = blocks_of(syntax, "</think>" * (syntax.reasoning == "open") + text)
    return [json.dumps(json.loads(content)) for _, content in found]
