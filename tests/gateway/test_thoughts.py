"""A thought is never taken for the answer, whether or not the request asked for one."""

import pytest

from relay.front.dialects.messages import MessagesBody, parse_message
from tests.gateway.conversations import HELLO, STRICT, allows, parse
from tests.gateway.families import TOOLS, blocks_of, model_of

KIMI, MINISTRAL = "Kimi-K2-Thinking", "mistralai-Ministral-3-14B-Reasoning-2512"
CALL = "<|tool_call_begin|>functions.f:0<|tool_call_argument_begin|>{}<|tool_call_end|>"
ALWAYS_THINK = pytest.mark.parametrize(
    ("name", "begin", "thought", "end"),
    [(KIMI, "<think>", f"Not {CALL}", "</think>"), (MINISTRAL, "[THINK]", "Not [TOOL_CALLS]f{}", "[/THINK]")],
    ids=["kimi", "ministral"],
)


@ALWAYS_THINK
def test_a_model_that_thinks_unasked_has_its_thought_kept_apart(name, begin, thought, end):
    model, tools = model_of(name), [{"name": "f", "input_schema": {"type": "object"}}]
    requests = [
        parse_message(MessagesBody.of({"messages": HELLO, "tools": tools, "max_tokens": 9}), model, None),
        parse(model, tools=TOOLS, reasoning_effort="none"),
        parse(model, chat_template_kwargs={"enable_thinking": False}),
    ]

    for request in requests:
        assert blocks_of(request.syntax, f"{begin}{thought}{end}No.") == [
            ("reasoning", thought),
            ("text", "No."),
        ]


@ALWAYS_THINK
def test_a_strict_tool_leaves_an_unasked_thought_free(name, begin, thought, end):
    request = parse(model_of(name), tools=STRICT, reasoning_effort="none")

    assert allows(model_of(name), request.prompts[0].job.sampling.grammar, f"{begin}{thought}{end}No.")


@ALWAYS_THINK
def test_a_continued_message_may_be_inside_its_thought_or_before_it(name, begin, thought, end):
    def read(so_far: str, rest: str) -> list[tuple[str, str]]:
        messages = [*HELLO, {"role": "assistant", "content": so_far}]
        request = parse(model_of(name), messages=messages, tools=TOOLS, continue_final_message=True)
        return blocks_of(request.syntax, rest)

    assert read(f"{begin}Hm. ", f"{thought}{end}No.") == [("reasoning", thought), ("text", "No.")]
    assert read("", f"{begin}{thought}{end}No.") == [("reasoning", thought), ("text", "No.")]
    assert read(f"{begin}Hm.{end}It is", " not.") == [("text", " not.")]
