"""Every field and type of block that OpenAI's and Anthropic's request types allow, one at a time."""

import json
import re
import types
import typing
from collections.abc import Iterator
from functools import cache

import pytest
import typing_extensions as extensions
from anthropic.types import message_create_params as messages
from anthropic.types.beta import message_count_tokens_params as beta_count
from anthropic.types.beta import message_create_params as beta_messages
from openai.types import completion_create_params as completions
from openai.types.chat import completion_create_params as chat
from openai.types.responses import input_token_count_params as input_tokens
from openai.types.responses import response_create_params as responses

from relay.front.prompt.served_model import ServedModel
from relay.front.routes import ROUTES
from relay.gateway.errors import ApiError
from tests.gateway.conversations import CHECKPOINT, HELLO

# Values for the fields of which the type alone does not make a valid one.
VALUES = {"model": "toy", "name": "f", "n": 1, "max_tokens": 2, "suffix": "", "logit_bias": {"5": 1}}
VALUES |= {name: {"type": "object"} for name in ("schema", "parameters", "input_schema")}
VALUES |= {"allowed_tools": {"mode": "required", "tools": [{"type": "function", "function": {"name": "f"}}]}}
VALUES |= {"compact_threshold": 1000, "value": 1000}
PLAIN = {str: "f", int: 1, float: 0.5, bool: True}
CHAT = {"messages": HELLO, "logprobs": True, "tools": [{"function": {"name": "f"}}]}
RESPONSES = {"input": HELLO, "tools": [{"type": "function", "name": "f"}]}
RESPONSES["tools"] += [{"type": "shell"}, {"type": "apply_patch"}]
MESSAGES = {"messages": HELLO, "tools": [{"name": "f", "input_schema": {}}]}

# What a text model on a server that stores and runs nothing cannot honour, by the path to it.
OPENAI_HOSTS = "file_search|computer|mcp|code_interpreter|clock|programmatic|image_generation|video_read"
OPENAI_REFUSED = [
    r"audio|modalities|moderation|web_search_options",
    r"previous_response_id|conversation|prompt\b|background$|input<item_reference>",
    rf"tools<({OPENAI_HOSTS})|tools<shell>\.environment<container",
    rf"tool_choice<({OPENAI_HOSTS}|web_search)",
]
ANTHROPIC_REFUSED = [
    r"container|thread|compaction|mcp_servers",
    r"tools<(code_execution|browser|computer|web_fetch|advisor|mcp_toolset|wait)",
]
CASES = {
    "completions": (completions.CompletionCreateParamsStreaming, "/v1/completions", {"prompt": "a"}, []),
    "chat": (chat.CompletionCreateParamsStreaming, "/v1/chat/completions", CHAT, OPENAI_REFUSED),
    "responses": (responses.ResponseCreateParamsStreaming, "/v1/responses", RESPONSES, OPENAI_REFUSED),
    "input": (input_tokens.InputTokenCountParams, "/v1/responses/input_tokens", RESPONSES, OPENAI_REFUSED),
    **{
        name: (kind, "/v1/messages", MESSAGES | {"max_tokens": 2}, ANTHROPIC_REFUSED)
        for name, kind in (
            ("messages", messages.MessageCreateParamsStreaming),
            ("beta", beta_messages.MessageCreateParamsStreaming),
        )
    },
    "count": (beta_count.MessageCountTokensParams, "/v1/messages/count_tokens", MESSAGES, ANTHROPIC_REFUSED),
}


@cache
def fields_of(kind: type) -> dict[str, object]:
    return extensions.get_type_hints(kind, include_extras=True)


def examples(kind: object, name: str, seen: set) -> Iterator[tuple[str, object]]:
    """The least value of this type, and then one for each field and choice in it, each with its path."""
    origin, arguments = typing.get_origin(kind), typing.get_args(kind)
    if origin in (extensions.Required, extensions.NotRequired, typing.Annotated):
        yield from examples(arguments[0], name, seen)
    elif origin in (typing.Literal, extensions.Literal) and name != "model":
        yield from ((f"={each}", each) for each in arguments)
    elif name in VALUES:
        yield "", VALUES[name]
    elif origin in (typing.Union, types.UnionType):
        for member in arguments:
            yield from () if member is type(None) else examples(member, name, seen)
    elif extensions.is_typeddict(kind):
        yield from objects(kind, name, seen)
    elif origin is dict or kind is object:  # It may be a reference to a tool.
        yield "", {"type": "function", "name": "f"}
    elif origin is not None:
        yield from ((path, [each]) for path, each in examples(arguments[0], name, seen))
    elif kind in PLAIN:
        yield "", PLAIN[kind]


def objects(kind: type, name: str, seen: set) -> Iterator[tuple[str, object]]:
    fields = fields_of(kind)
    required = [each for each in fields if typing.get_origin(fields[each]) is extensions.Required]
    least = {each: next(examples(fields[each], each, set()))[1] for each in required}
    least |= {"content": "f"} if least.get("role") == "system" and "content" not in least else {}
    tag = next(examples(fields["type"], "type", set()))[1] if "type" in fields else None
    label = f"<{tag}>" if tag else ""
    yield label, least
    if (kind, name) not in seen:
        seen.add((kind, name))
        for field, inner in fields.items():
            for path, value in examples(inner, field, seen):
                yield f"{label}.{field}{path}", least | {field: value}


@pytest.mark.long
@pytest.mark.parametrize(("kind", "route", "base", "refused"), CASES.values(), ids=CASES)
def test_all_that_an_sdk_can_send_is_served_or_else_is_beyond_a_text_model(kind, route, base, refused):
    model, problems, seen, count = ServedModel(CHECKPOINT), {}, set(), 0
    for field, inner in fields_of(kind).items():
        for path, value in examples(inner, field, seen):
            is_added = isinstance(value, list) and isinstance(base.get(field), list)
            body = base | {field: base[field] + value if is_added else value}
            if field == "tools" and is_added:  # Two tools may not share a name.
                body["tools"] = [t | {"name": "g"} if "name" in t else t for t in base["tools"]] + value
            body |= {"functions": [{"name": "f"}]} if field == "function_call" else {}
            count += 1
            try:
                ROUTES[route].prepare(json.dumps(body).encode(), model, None)
            except ApiError as error:
                if error.status != 400 or not any(re.match(each, field + path) for each in refused):
                    problems[field + path] = str(error)

    assert count > len(fields_of(kind))
    assert problems == {}
