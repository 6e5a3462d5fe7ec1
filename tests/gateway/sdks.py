"""What the official SDKs make of a scripted output, in each dialect, streamed and whole."""

import json
from collections.abc import Iterator
from typing import NamedTuple

import anthropic
import openai
from openai.lib.streaming.chat import ChatCompletionStreamState

from tests.gateway.conversations import HELLO, parse
from tests.gateway.scripted import ScriptedGateway

SCHEMA = {"type": "object", "properties": {"cmd": {"type": "string"}, "env": {"type": "object"}, "n": {}}}
MOST_TOKENS = 999
THINKING = {"chat_template_kwargs": {"enable_thinking": True}}
TOLD = None  # In place of an `Answer`: the SDK raised, or the reply is marked as incomplete.


class Answer(NamedTuple):
    calls: list[tuple[str, dict]]
    text: str  # With any reasoning.


def chat(gateway: ScriptedGateway, stream: bool, limit: int) -> Answer | None:
    tools = [{"type": "function", "function": {"name": "sh", "parameters": SCHEMA}}]
    reply = gateway.gpt.chat.completions.create(
        model=gateway.model.name,
        messages=HELLO,
        tools=tools,
        max_tokens=limit,
        stream=stream,
        extra_body=THINKING,
    )
    if stream:
        state = ChatCompletionStreamState()
        for chunk in reply:
            state.handle_chunk(chunk)
        reply = state.current_completion_snapshot
    (choice,) = reply.choices
    if choice.finish_reason == "length":
        return TOLD
    said = choice.message
    calls = [(each.function.name, json.loads(each.function.arguments)) for each in said.tool_calls or ()]
    return Answer(calls, (said.content or "") + (getattr(said, "reasoning", None) or ""))


def responses(gateway: ScriptedGateway, stream: bool, limit: int) -> Answer | None:
    tools = [{"type": "function", "name": "sh", "parameters": SCHEMA}]
    reply = gateway.gpt.responses.create(
        input="hi", tools=tools, max_output_tokens=limit, stream=stream, extra_body=THINKING
    )
    if stream:
        reply = list(reply)[-1].response
    if reply.status == "incomplete":
        return TOLD
    calls = [(each.name, json.loads(each.arguments)) for each in reply.output if each.type == "function_call"]
    return Answer(
        calls, "".join(each.content[0].text for each in reply.output if each.type != "function_call")
    )


def messages(gateway: ScriptedGateway, stream: bool, limit: int) -> Answer | None:
    ask = {
        "model": gateway.model.name,
        "messages": HELLO,
        "max_tokens": limit,
        "thinking": {"type": "adaptive"},
    }
    ask["tools"] = [{"name": "sh", "input_schema": SCHEMA}]
    if stream:
        try:
            with gateway.claude.messages.stream(**ask) as events:
                reply = events.get_final_message()
        except ValueError as error:  # It parses arguments as they come, and so may object before we do.
            assert "Unable to parse tool parameter JSON" in str(error)
            return TOLD
    else:
        reply = gateway.claude.messages.create(**ask)
    if reply.stop_reason == "max_tokens":
        return TOLD
    calls = [(each.name, each.input) for each in reply.content if each.type == "tool_use"]
    return Answer(calls, "".join(getattr(each, each.type, "") for each in reply.content))


def answers(gateway: ScriptedGateway, limit: int = MOST_TOKENS) -> Iterator[Answer | None]:
    """In each dialect, streamed and whole."""
    for ask in (chat, responses, messages):
        for stream in (False, True):
            try:
                yield ask(gateway, stream, limit)
            except (openai.APIError, anthropic.APIError) as error:
                assert error.body.get("error", error.body)["code"] == "invalid_tool_call"
                yield TOLD


def lead_in(gateway: ScriptedGateway) -> str:
    return "</think>" * (
        parse(gateway.model, tools=[{"function": {"name": "sh"}}], **THINKING).syntax.reasoning == "open"
    )
