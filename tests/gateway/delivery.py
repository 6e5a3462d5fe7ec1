"""What a client gets of a call that a model means to write: through the guide, the parser and the check."""

import json

from relay.grammar.calls.formats import CallFormat
from relay.grammar.states import DeadEnd
from tests.gateway.calls import BARE, NUMBER, tool, written
from tests.gateway.conversations import HELLO, parse
from tests.gateway.driving import driven
from tests.gateway.scripted import ScriptedGateway

FAILS = "an explicit error"
_CHOICES = {"required": "required", "named": {"type": "function", "function": {"name": "f"}}}


def call_of(form: CallFormat, arguments: dict) -> str:
    text = written(form, [("f", arguments)])
    return text.replace('"arguments"', '"parameters"') if form is BARE else text


def delivered(gateway: ScriptedGateway, meant: str, schema: dict, choice: str, **more) -> list[dict] | str:
    """The arguments of each call of `f`, whose parameter `p` has this schema. `q` is an optional integer."""
    tools = [tool("f", choice == "strict", properties={"p": schema, "q": NUMBER}, required=["p"])]
    fields = {"tools": tools, "tool_choice": _CHOICES.get(choice, "auto"), "truncate_prompt_tokens": 9}
    fields |= more
    request = parse(gateway.model, **fields)
    text = "</think>\n\n" * (request.syntax.reasoning == "open") + meant
    grammar = request.prompts[0].job.sampling.grammar
    try:
        gateway.says(driven(gateway.model, grammar, text) if grammar else text)
    except DeadEnd:
        return FAILS
    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **fields}).json()
    if "error" in reply:
        assert reply["error"]["code"] == "invalid_tool_call", reply
        return FAILS
    calls = reply["choices"][0]["message"].get("tool_calls", [])
    return [json.loads(call["function"]["arguments"]) for call in calls]
