"""Tool calls as each format writes them, and gateways that serve those formats."""

import json
from functools import cache

import pytest

from relay.front.prompt.served_model import ServedModel
from relay.front.tools.parser import OutputParser
from relay.front.tools.parts import Call
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import MARKS, CallFormat
from tests.gateway.conversations import CHECKPOINT, allows, parse
from tests.gateway.families import FOLDER, FORMATS
from tests.gateway.scripted import ScriptedGateway
from tests.gateway.templates import LLAMA, QWEN, QWEN_CODER

TAGGED, XML, BARE, *_ = CallFormat
TEMPLATES = {form: (FOLDER / f"{name}.jinja").read_text() for name, form in FORMATS.items()}
TEMPLATES |= {TAGGED: QWEN, XML: QWEN_CODER, BARE: LLAMA}
CALLS = [("sh", {"cmd": "rm a/b", "env": {"x": 1}, "n": 25}), ("sh", {"cmd": "pwd"})]


@pytest.fixture(scope="module")
def gateway_for(tmp_path_factory):
    @cache
    def gateway(form: CallFormat) -> ScriptedGateway:
        (file := tmp_path_factory.mktemp("template") / "template").write_text(TEMPLATES[form])
        return ScriptedGateway(ServedModel(CHECKPOINT, template=file))

    return gateway


def written(form: CallFormat, calls: list[tuple[str, dict]]) -> str:
    marks = MARKS[form]

    def call(name: str, arguments: dict) -> str:
        if marks.named is None:
            return json.dumps({"name": name, "arguments": arguments})
        head = marks.namespace + name + marks.named.replace("#", "0")
        if not marks.parameter:
            return head + json.dumps(arguments)
        before, between, after, then = marks.parameter
        values = (
            (key, each if isinstance(each, str) else json.dumps(each)) for key, each in arguments.items()
        )
        return head + "".join(before + key + between + value + after + then for key, value in values)

    whole = (marks.call + call(*each) + marks.end_call for each in calls)
    return marks.begin + ("; " if marks.between is None else marks.between).join(whole) + marks.end


def _slips() -> dict[str, tuple[CallFormat, str, list]]:
    """Each with its format, and the calls that it stands for."""
    first, second = (json.dumps({"name": name, "arguments": arguments}) for name, arguments in CALLS)
    found = {
        "lines": (TAGGED, f"<tool_call>\n{first}\n{second}\n</tool_call>", CALLS),
        "commas": (TAGGED, f"<tool_call>{first}, {second}</tool_call>", CALLS),
        "list": (TAGGED, f"<tool_call>[{first},\n{second}]</tool_call>", CALLS),
        "list-of-one": (TAGGED, f"<tool_call>[{first}]</tool_call>", CALLS[:1]),
        "lists": (TAGGED, f"<tool_call>[{first}], [{second}]</tool_call>", CALLS),
        "list-with-no-closing-tag": (TAGGED, f"<tool_call>[{first}, {second}]", CALLS),
        "llama-commas": (BARE, f"{first}, {second}", CALLS),
        "mistral-lists": (CallFormat.MISTRAL_LIST, f"[TOOL_CALLS][{first}][TOOL_CALLS][{second}]", CALLS),
    }
    for form, marks in MARKS.items():
        if marks.named is None or form is CallFormat.HARMONY:
            continue
        joint, whole = marks.end_call + marks.between + marks.call, written(form, CALLS)
        if marks.after_name:
            found[f"{form}-one-tag"] = form, "\n".join(whole.rsplit(joint, 1)), CALLS
        if marks.parameter:
            found[f"{form}-first-unclosed"] = form, whole.replace(joint, marks.call), CALLS
            unclosed = written(form, CALLS[:1]).removesuffix(marks.end_call + marks.end)
            found[f"{form}-last-unclosed"] = form, unclosed, CALLS[:1]
    return found


SLIPS = _slips()


def finished(syntax: Syntax, text: str) -> list[Call]:
    (parser := OutputParser(syntax)).feed(text, is_last=True)
    return parser.parts.finished


TEXT, NUMBER = {"type": "string"}, {"type": "integer"}
WITH_TAGS = [form for form, marks in MARKS.items() if marks.parameter]


def tool(name: str = "f", strict: bool = False, **parameters) -> dict:
    schema = {"type": "object", **parameters}
    return {"type": "function", "function": {"name": name, "strict": strict, "parameters": schema}}


def may_write(model: ServedModel, text: str, **fields) -> bool:
    """After an empty thought, if the template has opened one."""
    request = parse(model, reasoning_effort="none", **fields)
    thought = "</think>\n\n" * bool(request.syntax and request.syntax.reasoning == "open")
    return allows(model, request.prompts[0].job.sampling.grammar, thought + text)


def is_unguided(model: ServedModel, **fields) -> bool:
    return parse(model, **fields).prompts[0].job.sampling.grammar is None
