"""Anthropic's `/v1/messages` and its `count_tokens`, as a chat."""

import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import groupby
from typing import Annotated, Literal, Self

import msgspec
from pydantic import Field, model_validator

from relay.front.body.bodies import (
    MAX_TOOLS,
    Conversation,
    JsonObject,
    ModelBody,
    SamplingBody,
    Stops,
    Thinking,
    ToolBody,
    ToolName,
    typed,
)
from relay.front.body.content import (
    Content,
    TextPart,
    ThinkingPart,
    flatten,
    others_as_text,
    text_part,
    thought_in,
)
from relay.front.body.fields import Body, LenientBody, PastBody
from relay.front.dialects.block_events import BlockReply
from relay.front.dialects.built_in_tools import (
    ANTHROPICS,
    HostedTool,
    by_name,
    check_hosted,
    others_as_hosted,
)
from relay.front.dialects.chat import ChatBody, parse_chat
from relay.front.dialects.context_edits import ContextEdits
from relay.front.prompt.conversation import render
from relay.front.prompt.rewording import END_REMINDER, REMINDER
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.blocks import Block
from relay.front.reply.replies import Json, encode
from relay.front.request.parsed_request import DirectReply, ParsedRequest
from relay.gateway.errors import ApiError, bad_field
from relay.gateway.request_limits import MAX_NAME_CHARS

# Claude Code's first system block is for Anthropic's accounts. It varies, so no prompt would stay cached.
_BILLING_NOTE = "x-anthropic-billing-header:"
_SIGNATURE = "relay"  # Clients keep only thinking that has one. We never check it.
# Its `user_id` is a JSON object, or was a chain of names. Both name the session too, which is no tenant.
_BEFORE_SESSION = re.compile(r"user_[0-9a-f]+_account_[0-9a-f-]*(?=_session_)")


class AnyClientTool(ToolBody):
    name: ToolName
    input_examples: list[JsonObject] = []
    strict: bool = False


class ClientTool(AnyClientTool):
    type: Literal["custom"]
    description: str = ""
    input_schema: JsonObject


class BuiltInTool(AnyClientTool):
    type: Literal[
        "bash_20241022",
        "bash_20250124",
        "memory_20250818",
        "text_editor_20241022",
        "text_editor_20250124",
        "text_editor_20250429",
        "text_editor_20250728",
    ]

    @property
    def description(self) -> str:
        return ANTHROPICS[self.type.rpartition("_")[0]].description

    @property
    def input_schema(self) -> JsonObject:
        return ANTHROPICS[self.type.rpartition("_")[0]].parameters


AnyTool = Annotated[
    ClientTool | BuiltInTool | HostedTool,
    Field(discriminator="type"),
    others_as_hosted(ClientTool, BuiltInTool),
    typed("custom"),
]


class ToolUsePart(PastBody):
    type: Literal["tool_use"]
    id: str
    name: str
    input: JsonObject | str


class ToolResultPart(PastBody):
    substance = ("content",)
    type: Literal["tool_result"]
    tool_use_id: str
    content: Content = ""
    is_error: bool = False


class ChangedTool(PastBody):
    type: str
    name: str = ""
    definition: AnyTool | None = None


class ToolChangePart(PastBody):
    type: Literal["tool_addition", "tool_removal"]
    tool: ChangedTool


Part = Annotated[
    TextPart | ThinkingPart | ToolUsePart | ToolResultPart | ToolChangePart,
    Field(discriminator="type"),
    others_as_text(
        "thinking", "redacted_thinking", "tool_use", "tool_result", "tool_addition", "tool_removal"
    ),
]


class TurnConfig(PastBody):
    effort: str | None = None


class MessageParam(PastBody):
    role: Literal["user", "assistant", "system"]
    content: str | Annotated[list[Part], Field(fail_fast=True)] = []
    clear_at: Literal["never", "next_user_message"] = "never"
    output_config: TurnConfig = TurnConfig()

    @model_validator(mode="after")
    def _has_content(self) -> Self:
        if not {"content", "output_config"} & self.model_fields_set:
            raise ValueError("a message needs content")
        return self

    @property
    def parts(self) -> list[Part]:
        if isinstance(self.content, str):
            return [text_part(self.content)]
        if self.role == "assistant":
            return self.content
        # Templates show only the assistant's thoughts, so anyone else's are text.
        return [text_part(thought_in([p]) or "") if isinstance(p, ThinkingPart) else p for p in self.content]


class ToolUseChoice(Body):
    type: Literal["auto", "any", "tool", "none"]
    name: str = ""
    disable_parallel_tool_use: bool = False


class OutputSchema(Body):
    type: Literal["json_schema"]
    definition: JsonObject = Field(alias="schema")


class OutputConfig(Body):
    place = "output_config"
    effort: str | None = None
    format: OutputSchema | None = None


class CountTokensBody(ModelBody):
    messages: Annotated[list[MessageParam], Field(min_length=1, fail_fast=True)]
    system: Content = ""
    tools: Annotated[list[AnyTool], Field(max_length=MAX_TOOLS, fail_fast=True)] = []
    tool_choice: ToolUseChoice = ToolUseChoice(type="auto")
    thinking: Thinking = Thinking(type="disabled")
    output_config: OutputConfig = OutputConfig()
    output_format: OutputSchema | None = None  # Its older place.
    context_management: ContextEdits = ContextEdits()
    chat_template_kwargs: JsonObject = {}


class _ClaudeCodesUser(msgspec.Struct):
    device_id: str
    account_uuid: str
    session_id: str


class Metadata(LenientBody):
    user_id: str = ""

    @property
    def user(self) -> str:
        with suppress(msgspec.DecodeError):
            named = msgspec.json.decode(self.user_id, type=_ClaudeCodesUser)
            return f"user_{named.device_id}_account_{named.account_uuid}"
        return found[0] if (found := _BEFORE_SESSION.match(self.user_id)) else self.user_id


class MessagesBody(CountTokensBody, SamplingBody):
    max_tokens: Annotated[int, Field(ge=0)]  # With 0, it only fills the cache.
    stop_sequences: Stops = []
    metadata: Metadata = Metadata()


def count_tokens(body: CountTokensBody, model: ServedModel, tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    return DirectReply(
        encode({"input_tokens": len(render(Conversation.of(_conversation(body)), model, tenant).tokens)})
    )


def parse_message(body: MessagesBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    form, choice = body.output_config.format or body.output_format, body.tool_choice
    named = {"type": "function", "function": {"name": choice.name}}
    user = (body.user or body.metadata.user) if tenant is None else ""
    if len(user) > MAX_NAME_CHARS:
        raise bad_field("metadata.user_id", f"a tenant's name may have {MAX_NAME_CHARS} characters at most")
    fields = {
        "user": user,
        "stop": body.stop_sequences,
        "tool_choice": {"any": "required", "tool": named}.get(choice.type, choice.type),
        "parallel_tool_calls": not choice.disable_parallel_tool_use,
        "response_format": form and {"type": "json_schema", "json_schema": {"schema": form.definition}},
    }
    chat = ChatBody.of(body.given(SamplingBody) | _conversation(body) | fields)
    request = parse_chat(chat.model_copy(update={"max_tokens": body.max_tokens}), model, tenant)
    body.context_management.check_none_is_due(
        request.prompt_tokens, sum(len(each.calls) for each in chat.messages)
    )
    return request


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
    for role, messages in groupby(_shown(body.messages), lambda message: message.role):
        turns += _turns(role, [part for message in messages for part in message.parts])
    efforts = [message.output_config.effort for message in reversed(body.messages)]
    effort = next(filter(None, efforts), body.output_config.effort)
    thinking = {"enable_thinking": body.thinking.type != "disabled"}
    return {
        "messages": body.context_management.applied(turns),
        "tools": [_tool(tool) for tool in _offered(body)],
        "continue_final_message": any(
            last["role"] == "assistant" and not last["tool_calls"] for last in turns[-1:]
        ),
        "reasoning_effort": effort,
        "thinking": body.thinking,
        "chat_template_kwargs": thinking | body.chat_template_kwargs,
    }


def _shown(messages: list[MessageParam]) -> Iterator[MessageParam]:
    """A system message may be only for its turn, or only change a setting."""
    last_user = max((at for at, message in enumerate(messages) if message.role == "user"), default=0)
    for at, message in enumerate(messages):
        is_cleared = message.clear_at == "next_user_message" and at < last_user
        if message.role != "system" or (flatten(message.parts) and not is_cleared):
            yield message


def _is_reminder(part: Part) -> bool:
    text = flatten([part]).strip()
    return text.startswith(REMINDER) and text.endswith(END_REMINDER)


def _turns(role: str, parts: list[Part]) -> Iterator[JsonObject]:
    results = [part for part in parts if isinstance(part, ToolResultPart)]
    others = [part for part in parts if not isinstance(part, ToolResultPart)]
    # Claude Code puts its notes beside results. As a user's turn, one would end the assistant's. Nor may it
    # be the system's, since any user can type its tags.
    notes = flatten(others) if results and all(map(_is_reminder, others)) else ""
    for result in results:
        said = "Error: " * result.is_error + flatten(result.content)
        said += f"\n\n{notes}" if notes and result is results[-1] else ""
        yield {"role": "tool", "tool_call_id": result.tool_use_id, "content": said}
    if not results or (others and not notes):
        yield {
            "role": role,
            "content": flatten(others),
            "reasoning_content": thought_in(others),
            "tool_calls": [
                {"id": part.id, "function": {"name": part.name, "arguments": part.input}}
                for part in others
                if isinstance(part, ToolUsePart)
            ],
        }


def _offered(body: CountTokensBody) -> list[ClientTool | BuiltInTool]:
    """The request's tools, as its messages have changed them."""
    check_hosted(body.tools)
    known = by_name((tool.name, tool) for tool in body.tools if not isinstance(tool, HostedTool))
    removed = set[str]()
    for part in (part for message in body.messages for part in message.parts):
        if isinstance(part, ToolChangePart) and not isinstance(tool := part.tool.definition, HostedTool):
            name = tool.name if tool else part.tool.name
            known |= {name: tool} if tool else {}
            (removed.add if part.type == "tool_removal" else removed.discard)(name)
    return [tool for name, tool in known.items() if name not in removed]


def _tool(tool: ClientTool | BuiltInTool) -> JsonObject:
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
        return self._encode([delta | self._steered(self._choice.steered), {"type": "message_stop"}])

    def error_events(self, error: ApiError, committed: Json) -> bytes:
        return self._encode([self.error_body(error, committed)])

    def error_body(self, error: ApiError, committed: Json) -> Json:
        return error.anthropic_body(committed)

    def whole(self) -> Iterable[bytes]:
        content = [self._block(block) for block in self._shown_blocks]
        return [encode(self._message(content, self._stop_reason()) | self._steered(self._choice.steered))]

    def _keep_alive(self) -> Json:
        return {"type": "ping"}

    def _opened(self, block: Block) -> Iterator[Json]:
        empty = self._block(block) | _EMPTY.get(block.kind, {})
        yield {"type": "content_block_start", "index": block.index, "content_block": empty}

    def _grown(self, block: Block, text: str) -> Iterator[Json]:
        kind, field = _DELTAS[block.kind]
        yield {"type": "content_block_delta", "index": block.index, "delta": {"type": kind, field: text}}

    def _closed(self, block: Block) -> Iterator[Json]:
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
            "system_fingerprint": self._fingerprint,
        }

    def _stop_reason(self) -> str:
        if self._choice.finish_reason == "length":
            return "max_tokens"
        if self._choice.output.stop_string is not None:
            return "stop_sequence"
        return "tool_use" if self._choice.calls else "end_turn"

    def _usage(self) -> Json:
        return {
            "input_tokens": self._input_tokens - self._cached_tokens,  # Anthropic counts them apart.
            "cache_read_input_tokens": self._cached_tokens,
            "cache_creation_input_tokens": 0,
            "output_tokens": self._output_tokens,
        }


_EMPTY: dict[str, Json] = {"reasoning": {"signature": ""}, "call": {"input": {}}}
_DELTAS = {
    "text": ("text_delta", "text"),
    "reasoning": ("thinking_delta", "thinking"),
    "call": ("input_json_delta", "partial_json"),
}
