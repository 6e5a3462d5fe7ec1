"""The request of OpenAI's `/v1/responses`, as a chat. Nothing is stored: each has its whole history."""

from collections.abc import Iterator, Sequence
from typing import Annotated, Literal

from msgspec.structs import replace
from pydantic import BeforeValidator, Field

from relay.gateway.api.bodies import (
    MAX_TOOLS,
    Body,
    Conversation,
    Function,
    JsonObject,
    LenientBody,
    ModelBody,
    Name,
    NamedSchema,
    PastBody,
    SamplingBody,
    StreamOptions,
    TokenLimit,
    ToolName,
)
from relay.gateway.api.conversation import render
from relay.gateway.api.dialects.chat import ChatBody, parse_chat
from relay.gateway.api.parsed_request import DirectReply, ParsedRequest, ToolAlias
from relay.gateway.api.replies import encode
from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import bad_field

CUSTOM_INPUT = "input"  # A custom tool is shown to the model as a function with this one parameter.
_CUSTOM_PARAMETERS = {
    "type": "object",
    "properties": {CUSTOM_INPUT: {"type": "string"}},
    "required": [CUSTOM_INPUT],
}


class ItemText(PastBody):
    type: Literal["input_text", "output_text", "reasoning_text", "summary_text", "text"]
    text: str


Texts = str | Annotated[list[Annotated[ItemText, Field(discriminator="type")]], Field(fail_fast=True)]


class MessageItem(PastBody):
    type: Literal["message"]
    role: Literal["system", "developer", "user", "assistant"]
    content: Texts


class ReasoningItem(PastBody):
    type: Literal["reasoning"]
    content: Texts = ""
    summary: Texts = ""


class CallItem(PastBody):
    type: Literal["function_call", "custom_tool_call"]
    call_id: str
    name: str
    namespace: str | None = None
    arguments: str = "{}"
    input: str | None = None  # Of a custom tool.


class CallOutputItem(PastBody):
    type: Literal["function_call_output", "custom_tool_call_output"]
    call_id: str
    output: Texts


def _typed(item: object) -> object:
    return {**item, "type": item.get("type") or "message"} if isinstance(item, dict) else item


Item = Annotated[
    MessageItem | ReasoningItem | CallItem | CallOutputItem,
    Field(discriminator="type"),
    BeforeValidator(_typed),
]


class FunctionTool(Function):
    type: Literal["function"]
    defer_loading: bool = False  # The model is shown it from the start all the same.


class CustomTool(Body):
    type: Literal["custom"]
    name: ToolName
    description: str = ""
    format: JsonObject = {"type": "text"}


class ToolNamespace(Body):
    type: Literal["namespace"]
    name: ToolName
    description: str = ""
    tools: list[Annotated[FunctionTool | CustomTool, Field(discriminator="type")]]


class WebSearch(LenientBody):
    """Codex offers this beside its own tools, unasked. Any other that OpenAI would run is refused."""

    type: Literal["web_search"]


AnyTool = Annotated[FunctionTool | CustomTool | ToolNamespace | WebSearch, Field(discriminator="type")]


class ChosenTool(Body):
    type: Literal["function", "custom"]
    name: str


class ChosenTools(Body):
    type: Literal["allowed_tools"]
    mode: Literal["auto", "required"] = "auto"
    tools: list[ChosenTool]


class TextFormat(NamedSchema):
    type: Literal["text", "json_object", "json_schema"]


class TextOptions(Body):
    format: TextFormat = TextFormat.of({"type": "text"})


class ReasoningOptions(Body):
    effort: Name | None = None
    summary: Name | None = None  # The reasoning is returned in full.


class InputTokensBody(ModelBody):
    input: str | Annotated[list[Item], Field(fail_fast=True)] = []
    instructions: str | None = None
    previous_response_id: str | None = None
    tools: Annotated[list[AnyTool], Field(max_length=MAX_TOOLS, fail_fast=True)] = []
    tool_choice: (
        Literal["none", "auto", "required"] | Annotated[ChosenTool | ChosenTools, Field(discriminator="type")]
    ) = "auto"
    parallel_tool_calls: bool = True
    text: TextOptions = TextOptions()
    reasoning: ReasoningOptions = ReasoningOptions()
    truncation: Literal["disabled", "auto"] = "disabled"  # Either way, an input that does not fit is refused.
    chat_template_kwargs: JsonObject = {}


class ResponsesBody(InputTokensBody, SamplingBody):
    max_output_tokens: TokenLimit | None = None
    include: list[str] = []
    metadata: JsonObject = {}
    stream_options: StreamOptions = StreamOptions()


def count_input_tokens(body: InputTokensBody, model: ServedModel, _tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    count = len(render(Conversation.of(_conversation(body)), model).tokens)
    return DirectReply(encode({"object": "response.input_tokens", "input_tokens": count}))


def parse_response(body: ResponsesBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    if "message.output_text.logprobs" in body.include:
        raise bad_field(
            "include", "only completions and chat have log-probabilities", "unsupported_parameter"
        )
    form = body.text.format
    schema = {"schema": form.definition} if form.type == "json_schema" else None
    fields = {
        "max_tokens": body.max_output_tokens,
        "tool_choice": _tool_choice(body.tool_choice),
        "parallel_tool_calls": body.parallel_tool_calls,
        "response_format": {"type": form.type, "json_schema": schema},
    }
    request = parse_chat(ChatBody.of(body.given(SamplingBody) | _conversation(body) | fields), model, tenant)
    tools = list(_client_tools(body.tools))
    aliases = {_flat(t.name, space): ToolAlias(t.name, space, t.type == "custom") for space, t in tools}
    ignored = {"tools.web_search" for tool in body.tools if isinstance(tool, WebSearch)}
    ignored |= {
        "tools.format" for _, t in tools if isinstance(t, CustomTool) and t.format.get("type") != "text"
    }
    if request.syntax:  # Anything but that one string would be lost on the way to the client.
        only_input = _CUSTOM_PARAMETERS | {"additionalProperties": False}
        customs = {name: encode(only_input) for name, alias in aliases.items() if alias.is_custom}
        request = replace(request, syntax=replace(request.syntax, schemas=request.syntax.schemas | customs))
    return request.with_options(
        echoed_fields=_echoed(body), tool_aliases=aliases, ignored=tuple(sorted(ignored))
    )


def _conversation(body: InputTokensBody) -> JsonObject:
    if body.previous_response_id is not None:
        problem = "Relay stores no responses; send the whole conversation as input"
        raise bad_field("previous_response_id", problem, "unsupported_parameter")
    turns: list[JsonObject] = [{"role": "system", "content": body.instructions}] if body.instructions else []
    if isinstance(body.input, str):
        turns.append({"role": "user", "content": body.input})
    else:
        for item in body.input:
            _add_item(turns, item)
    if not turns:
        raise bad_field("input", "must not be empty")
    return {
        "messages": turns,
        "tools": [{"function": _function(tool, space)} for space, tool in _client_tools(body.tools)],
        "reasoning_effort": body.reasoning.effort,
        "chat_template_kwargs": body.chat_template_kwargs,
    }


def _add_item(turns: list[JsonObject], item: Item) -> None:
    """The reasoning, text and calls of one reply are separate items, but one turn."""
    match item:
        case CallOutputItem():
            turns.append({"role": "tool", "tool_call_id": item.call_id, "content": _joined(item.output)})
        case CallItem():
            arguments = item.arguments if item.input is None else {CUSTOM_INPUT: item.input}
            call = {"name": _flat(item.name, item.namespace), "arguments": arguments}
            _turn_of("assistant", turns).setdefault("tool_calls", []).append(
                {"id": item.call_id, "function": call}
            )
        case ReasoningItem():
            turn, thought = _turn_of("assistant", turns), _joined(item.content or item.summary)
            turn["reasoning_content"] = turn.get("reasoning_content", "") + thought
        case MessageItem(role="user"):
            turns.append({"role": "user", "content": _joined(item.content)})
        case MessageItem():
            turn = _turn_of("assistant" if item.role == "assistant" else "system", turns)
            turn["content"] = "\n\n".join(filter(None, [turn["content"], _joined(item.content)]))


def _turn_of(role: str, turns: list[JsonObject]) -> JsonObject:
    if not turns or turns[-1]["role"] != role:
        turns.append({"role": role, "content": ""})
    return turns[-1]


def _joined(texts: Texts) -> str:
    return texts if isinstance(texts, str) else "\n".join(part.text for part in texts)


def _client_tools(tools: Sequence[AnyTool]) -> Iterator[tuple[str | None, FunctionTool | CustomTool]]:
    """Each with its namespace."""
    for tool in tools:
        if isinstance(tool, ToolNamespace):
            yield from ((tool.name, member) for member in _described_members(tool))
        elif not isinstance(tool, WebSearch):
            yield None, tool
        elif all(isinstance(each, WebSearch) for each in tools):
            raise bad_field("tools", "Relay does not support the type 'web_search'", "unsupported_parameter")


def _described_members(namespace: ToolNamespace) -> list[FunctionTool | CustomTool]:
    """A template knows only tools, so the first of them carries what is said of them all."""
    if not (namespace.description and namespace.tools):
        return namespace.tools
    first, *others = namespace.tools
    description = f"About every {namespace.name} tool: {namespace.description}\n\n{first.description or ''}"
    return [first.model_copy(update={"description": description.rstrip()}), *others]


def _flat(name: str, namespace: str | None) -> str:
    return f"{namespace}.{name}" if namespace else name


def _function(tool: FunctionTool | CustomTool, namespace: str | None) -> JsonObject:
    name = {"name": _flat(tool.name, namespace)}
    if isinstance(tool, FunctionTool):
        return tool.model_dump(include={*Function.model_fields}, exclude_unset=True) | name
    grammar = tool.format.get("definition")
    description = tool.description + (f"\nIts input follows this grammar:\n{grammar}" if grammar else "")
    return name | {"description": description, "parameters": _CUSTOM_PARAMETERS}


def _tool_choice(choice: str | ChosenTool | ChosenTools) -> str | JsonObject:
    if isinstance(choice, ChosenTools):
        allowed = {"mode": choice.mode, "tools": [_tool_choice(tool) for tool in choice.tools]}
        return {"type": "allowed_tools", "allowed_tools": allowed}
    return choice if isinstance(choice, str) else {"type": "function", "function": {"name": choice.name}}


def _echoed(body: ResponsesBody) -> bytes:
    plain = {"instructions", "max_output_tokens", "metadata", "parallel_tool_calls", "reasoning"}
    plain |= {"temperature", "tool_choice", "top_p", "truncation", "previous_response_id"}
    plain |= {"presence_penalty", "frequency_penalty"}
    offered = (tool for tool in body.tools if not isinstance(tool, WebSearch))
    return encode(
        {
            **body.model_dump(include=plain),
            "text": {"format": body.text.format.model_dump(by_alias=True, exclude_unset=True)},
            "tools": [tool.model_dump() for tool in offered],
            "user": body.user or None,
            "store": False,
            "background": False,
            "service_tier": "default",
            "top_logprobs": 0,
            **dict.fromkeys(["max_tool_calls", "prompt_cache_key", "safety_identifier"]),
        }
    )
