"""One more message costs a conversation no more of its cached prefix than its template takes by itself."""

import json
from functools import cache
from itertools import product
from os.path import commonprefix

import pytest

from relay.front.prompt.chat_template import ChatTemplate
from relay.front.prompt.rewording import fit, in_own_style
from relay.front.routes import ROUTES
from relay.model.checkpoint import open_checkpoint
from tests.gateway.conversations import HELLO
from tests.gateway.families import FOLDER, FORMATS, TOOLS, model_of
from tests.gateway.templates import CARELESS, LLAMA, QWEN, QWEN_CODER

SOURCES = {name: (FOLDER / f"{name}.jinja").read_text() for name in FORMATS} | CARELESS
SOURCES |= {
    "qwen": QWEN,
    "qwen-coder": QWEN_CODER,
    "llama": LLAMA,
    "toy": open_checkpoint().chat_templates["default"],
}
EVERY = pytest.mark.parametrize("name", SOURCES)
# What may come next: System, User, Assistant, or with its results a Call, one With text, or two in Parallel.
STEPS = "SUACWP"
ENDS_A_TURN = {"U": "user", "A": "assistant"}  # As does a note after a reply, where no turn is open.
HISTORIES = [
    lead + "".join(rest) for lead in ("U", "SU") for n in range(3) for rest in product(STEPS, repeat=n)
]


@cache
def template_of(name: str) -> ChatTemplate:
    return ChatTemplate(SOURCES[name], {"bos_token": "<s>", "eos_token": "</s>"})


def turns_of(shape: str) -> list[dict]:
    turns = []
    for at, step in enumerate(shape):
        turn = {"role": {"S": "system", "U": "user"}.get(step, "assistant"), "content": f"said{at}"}
        turn |= {"reasoning_content": f"thought{at}"} if step not in "SU" else {}
        ids = [f"call{at}{number}" for number in range({"C": 1, "W": 1, "P": 2}.get(step, 0))]
        calls = [{"id": each, "type": "function", "function": {"name": "f", "arguments": {}}} for each in ids]
        turns.append(
            turn | ({"tool_calls": calls} if ids else {}) | ({"content": ""} if step in "CP" else {})
        )
        turns += [{"role": "tool", "tool_call_id": each, "content": f"said{at}"} for each in ids]
    return turns


def worded(name: str, shape: str):
    template, variables = template_of(name), {"add_generation_prompt": True}
    turns = in_own_style(turns_of(shape), template)
    wording = fit(template, turns, TOOLS, variables)
    return wording, wording.prompt(turns, TOOLS, variables)


def left_to_the_template(name: str, shape: str, role: str) -> str:
    """The prompt if the template itself is given one more message, after the turns that it has had."""
    template = template_of(name)
    turns, tools = worded(name, shape)[0].applied(in_own_style(turns_of(shape), template), TOOLS)
    turns.append({"role": role, "content": "more"})
    return template.render(turns, True, add_generation_prompt=True, tools=tools or None)


@pytest.mark.long
@EVERY
def test_a_conversation_has_one_wording_however_it_grows(name):
    for shape, step in product(HISTORIES, STEPS):
        assert worded(name, shape + step)[0] == worded(name, shape)[0], (shape, step)


@pytest.mark.long
@EVERY
def test_a_message_keeps_all_that_is_before_it_unless_the_template_rewrites_that(name):
    """Templates move tools to the user's last turn, and drop the thoughts of a turn once it has ended."""
    for shape, step in product(HISTORIES, STEPS):
        before, after = worded(name, shape)[1], worded(name, shape + step)[1]
        said = f"said{len(shape) - 1}"
        kept = before[: before.rindex(said) + len(said)]
        if role := ENDS_A_TURN.get("U" if step == "S" and shape[-1] == "A" else step):
            kept = commonprefix([kept, left_to_the_template(name, shape, role)])  # noqa: RUF071
        assert after.startswith(kept), (shape, step)


def test_a_note_that_claude_code_puts_beside_a_result_keeps_the_turns_thoughts():
    model, thought = model_of("MiniMax-M2"), {"type": "thinking", "thinking": "I want it."}
    call = {"type": "tool_use", "id": "a", "name": "f", "input": {}}
    note = {"type": "text", "text": "<system-reminder>The date has changed.</system-reminder>"}
    result = {"type": "tool_result", "tool_use_id": "a", "content": "Done."}
    history = [
        *HELLO,
        {"role": "assistant", "content": [thought, call]},
        {"role": "user", "content": [result, note]},
    ]

    request = ROUTES["/v1/messages"].prepare(
        json.dumps({"messages": history, "max_tokens": 1}).encode(), model, None
    )

    text = model.decode(request.prompts[0].job.prompt)
    assert "I want it." in text and f"Done.\n\n{note['text']}</response>" in text
