"""Anthropic's `/v1/messages` and its `count_tokens`, as a chat."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import Annotated, Literal

import msgspec
from pydantic import Field

from relay.gateway.api.blocks import Block
from relay.gateway.api.bodies import (
    MAX_NAME_CHARS,
    MAX_TOOLS,
    Body,
    Content,
    Conversation,
    JsonObject,
    LenientBody,
    ModelBody,
    PastBody,
    SamplingBody,
    Stops,
    TextPart,
    TokenLimit,
    ToolName,
    flatten,
)
from relay.gateway.api.conversation import render
from relay.gateway.api.dialects.block_events import BlockReply
from relay.gateway.api.dialects.chat import ChatBody, parse_chat
from relay.gateway.api.parsed_request import DirectReply, ParsedRequest
from relay.gateway.api.replies import Json, encode
from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import ApiError

# Claude Code's first system block is for Anthropic's accounts. It varies, so no prompt would stay cached.
_BILLING_NOTE = "x-anthropic-billing-header:"
_SIGNATURE = "relay"  # Clients keep only thinking that has one. We never check it.


class ThinkingPart(PastBody):
    type: Literal["thinking", "redacted_thinking"]
    thinking: str = ""


class ToolUsePart(PastBody):
    type: Literal["tool_use"]
    id: str
    name: str
    input: JsonObject


class FoundToolPart(PastBody):
    type: Literal["tool_reference"]
    tool_name: str

    @property
    def text(self) -> str:
        return f"You can call {self.tool_name}."


class ToolResultPart(PastBody):
    type: Literal["tool_result"]
    tool_use_id: str
    content: str | list[Annotated[TextPart | FoundToolPart, Field(discriminator="type")]] = ""
    is_error: bool = False


Part = Annotated[TextPart | ThinkingPart | ToolUsePart | ToolResultPart, Field(discriminator="type")]


class MessageParam(PastBody):
    role: Literal["user", "assistant", "system"]
    content: str | Annotated[list[Part], Field(fail_fast=True)]


class ClientTool(Body):
    type: Literal["custom"] = "custom"  # The others are run by Anthropic's servers.
    name: ToolName
    description: str = ""
    input_schema: JsonObject
    input_examples: list[JsonObject] = []
    strict: bool = False
    defer_loading: bool = False  # The model is shown it from the start all the same.
    eager_input_streaming: bool = True


class ToolUseChoice(Body):
    type: Literal["auto", "any", "tool", "none"]
    name: str = ""
    disable_parallel_tool_use: bool = False


class Thinking(Body):
    type: Literal["enabled", "adaptive", "disabled"]
    budget_tokens: int | None = None
    display: str | None = None


class OutputSchema(Body):
    type: Literal["json_schema"]
    definition: JsonObject = Field(alias="schema")


class OutputConfig(Body):
    effort: str | None = None
    format: OutputSchema | None = None


class KeepThinking(Body):
    """The one edit to the context that changes nothing."""

    type: Annotated[str, Field(pattern="^clear_thinking_")]
    keep: Literal["all"]


class ContextEdits(Body):
    edits: list[KeepThinking] = []


class CountTokensBody(ModelBody):
    messages: Annotated[list[MessageParam], Field(min_length=1, fail_fast=True)]
    system: Content = ""
    tools: Annotated[list[ClientTool], Field(max_length=MAX_TOOLS, fail_fast=True)] = []
    tool_choice: ToolUseChoice = ToolUseChoice(type="auto")
    thinking: Thinking = Thinking(type="disabled")
    output_config: OutputConfig = OutputConfig()
    output_format: OutputSchema | None = None  # Its older place.
    context_management: ContextEdits = ContextEdits()
    chat_template_kwargs: JsonObject = {}


class Metadata(LenientBody):
    user_id: str = ""


class MessagesBody(CountTokensBody, SamplingBody):
    max_tokens: TokenLimit
    stop_sequences: Stops = []
    metadata: Metadata = Metadata()


def count_tokens(body: CountTokensBody, model: ServedModel, _tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    return DirectReply(
        encode({"input_tokens": len(render(Conversation.of(_conversation(body)), model).tokens)})
    )


def parse_message(body: MessagesBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    form, choice = body.output_config.format or body.output_format, body.tool_choice
    named = {"type": "function", "function": {"name": choice.name}}
    fields = {
        "user": body.user or body.metadata.user_id[:MAX_NAME_CHARS],
        "max_tokens": body.max_tokens,
        "stop": body.stop_sequences,
        "tool_choice": {"any": "required", "tool": named}.get(choice.type, choice.type),
        "parallel_tool_calls": not choice.disable_parallel_tool_use,
        "response_format": form and {"type": "json_schema", "json_schema": {"schema": form.definition}},
    }
    request = parse_chat(ChatBody.of(body.given(SamplingBody) | _conversation(body) | fields), model, tenant)
    thinks = request.syntax and request.syntax.reasoning != "none"
    return request.with_options(
        ignored=("thinking.budget_tokens",) if thinks and body.thinking.budget_tokens else ()
    )


def _without_billing_note(part: TextPart) -> TextPart | None:
    if not part.text.startswith(_BILLING_NOTE):
        return part
    rest = part.text.partition("\n")[2]
    return part.model_copy(update={"text": rest}) if rest.strip() else None


def _conversation(body: CountTokensBody) -> JsonObject:
    system = body.system
    if not isinstance(system, str):
        system = flatten([part for part in map(_without_billing_note, system) if part])
    turns = [{"role": "system", "content": system}] if system else []
    # As at Anthropic, neighbours of one role are one turn, and a final one of the assistant's is continued.
    for role, messages in groupby(body.messages, lambda message: message.role):
        turns += _turns(role, [part for message in messages for part in _parts(message)])
    is_prefilled = turns[-1]["role"] == "assistant" and not turns[-1]["tool_calls"]
    thinking = {"enable_thinking": body.thinking.type != "disabled"}
    return {
        "messages": turns,
        "tools": [_tool(tool) for tool in body.tools],
        "continue_final_message": is_prefilled,
        "reasoning_effort": body.output_config.effort,
        "chat_template_kwargs": thinking | body.chat_template_kwargs,
    }


def _parts(message: MessageParam) -> list[Part]:
    return (
        [TextPart(type="text", text=message.content)] if isinstance(message.content, str) else message.content
    )


def _turns(role: str, parts: list[Part]) -> Iterator[JsonObject]:
    results = [part for part in parts if isinstance(part, ToolResultPart)]
    for result in results:
        content = result.content
        text = content if isinstance(content, str) else "\n".join(part.text for part in content)
        yield {
            "role": "tool",
            "tool_call_id": result.tool_use_id,
            "content": "Error: " * result.is_error + text,
        }
    if len(results) < len(parts) or not parts:
        yield {
            "role": role,
            "content": flatten([part for part in parts if isinstance(part, TextPart)]),
            "reasoning_content": "".join(part.thinking for part in parts if isinstance(part, ThinkingPart)),
            "tool_calls": [
                {"id": part.id, "function": {"name": part.name, "arguments": part.input}}
                for part in parts
                if isinstance(part, ToolUsePart)
            ],
        }


def _tool(tool: ClientTool) -> JsonObject:
    examples = "".join(f"\nExample input: {encode(each).decode()}" for each in tool.input_examples)
    function = {"name": tool.name, "description": tool.description + examples or None, "strict": tool.strict}
    return {"function": function | {"parameters": tool.input_schema}}


class MessageReply(BlockReply):
    id_prefix = "msg_"
    call_prefix = "toolu_"

    def first_events(self) -> bytes:
        return self._encode([{"type": "message_start", "message": self._message([], stop_reason=None)}])

    def last_events(self) -> bytes:
        stop = {"stop_reason": self._stop_reason(), "stop_sequence": self._choice.output.stop_string}
        delta = {"type": "message_delta", "delta": stop, "usage": self._usage()}
        return self._encode([delta, {"type": "message_stop"}])

    def error_events(self, error: ApiError, committed: Json) -> bytes:
        return self._encode([self.error_body(error, committed)])

    def error_body(self, error: ApiError, committed: Json) -> Json:
        return error.anthropic_body(committed)

    def whole(self) -> Iterable[bytes]:
        content = [self._block(block) for block in self.blocks.all if not block.is_cut_call]
        return [encode(self._message(content, self._stop_reason()))]

    def _keep_alive(self) -> Json:
        return {"type": "ping"}

    def _opened(self, block: Block) -> Iterator[Json]:
        empty = self._block(block) | ({"signature": ""} if block.kind == "reasoning" else {})
        yield {"type": "content_block_start", "index": block.index, "content_block": empty}

    def _grown(self, block: Block, text: str) -> Iterator[Json]:
        kind, field = _DELTAS[block.kind]
        yield {"type": "content_block_delta", "index": block.index, "delta": {"type": kind, field: text}}

    def _closed(self, block: Block) -> Iterator[Json]:
        if block.is_cut_call:  # Clients run a call when its block stops.
            return
        if block.kind == "reasoning":
            delta = {"type": "signature_delta", "signature": _SIGNATURE}
            yield {"type": "content_block_delta", "index": block.index, "delta": delta}
        yield {"type": "content_block_stop", "index": block.index}

    def _block(self, block: Block) -> Json:
        if block.kind == "text":
            return {"type": "text", "text": block.content}
        if block.kind == "reasoning":
            return {"type": "thinking", "thinking": block.content, "signature": _SIGNATURE}
        call_id = self.call_prefix + self._choice.call_id(block.call)
        arguments = msgspec.Raw(block.content if block.is_finished else "{}")
        return {"type": "tool_use", "id": call_id, "name": block.name, "input": arguments}

    def _message(self, content: list[Json], stop_reason: str | None) -> Json:
        return {
            "id": self.id,
            "type": "message",
            "role": "assistant",
            "model": self._model.name,
            "content": content,
            "stop_reason": stop_reason,
            "stop_sequence": self._choice.output.stop_string if stop_reason else None,
            "usage": self._usage(),
            "seed": self._choice.seed,
            "system_fingerprint": self._model.system_fingerprint,
        }

    def _stop_reason(self) -> str:
        if self._choice.finish_reason == "length":
            return "max_tokens"
        if self._choice.output.stop_string is not None:
            return "stop_sequence"
        return "tool_use" if self._choice.calls else "end_turn"

    def _usage(self) -> Json:
        return {
            "input_tokens": self._request.prompt_tokens - self._cached_tokens,  # Anthropic counts them apart.
            "cache_read_input_tokens": self._cached_tokens,
            "cache_creation_input_tokens": 0,
            "output_tokens": self._output_tokens,
        }


_DELTAS = {
    "text": ("text_delta", "text"),
    "reasoning": ("thinking_delta", "thinking"),
    "call": ("input_json_delta", "partial_json"),
}
