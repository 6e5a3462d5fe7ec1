"""The request of OpenAI's `/v1/responses`, as a chat. Nothing is stored: each has its whole history."""

from collections.abc import Iterable, Iterator
from typing import Annotated, Literal, NamedTuple

from pydantic import Field

from relay.front.body.bodies import (
    CUSTOM_INPUT,
    MAX_TOOLS,
    Conversation,
    Function,
    JsonObject,
    LogprobCount,
    ModelBody,
    ReasoningOptions,
    SamplingBody,
    StreamOptions,
    TokenLimit,
)
from relay.front.body.content import flatten
from relay.front.body.fields import Body, edit_is_due
from relay.front.dialects.built_in_tools import OPENAIS, HostedTool, by_name, check_hosted
from relay.front.dialects.chat import ChatBody, parse_chat, with_checks
from relay.front.dialects.response_items import (
    AnyTool,
    BuiltInTool,
    CallItem,
    CallOutputItem,
    CustomTool,
    FunctionTool,
    Item,
    MessageItem,
    ReasoningItem,
    SettingsItem,
    TextOptions,
    ToolNamespace,
    ToolReference,
    ToolsItem,
)
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.replies import encode
from relay.front.request.parsed_request import DirectReply, ParsedRequest, ToolAlias
from relay.gateway.errors import bad_field

_LOGPROBS = "message.output_text.logprobs"


class ChosenTools(Body):
    type: Literal["allowed_tools"]
    mode: Literal["auto", "required"] = "auto"
    tools: list[ToolReference]


class CacheOptions(Body):
    place = "cache"
    prewarm: bool = False


class Compaction(Body):
    type: str
    compact_threshold: int | None = None


class InputTokensBody(ModelBody):
    place = "responses"
    input: str | Annotated[list[Item], Field(fail_fast=True)] = []
    instructions: str | None = None
    tools: Annotated[list[AnyTool], Field(max_length=MAX_TOOLS, fail_fast=True)] = []
    tool_choice: Annotated[
        Literal["none", "auto", "required"] | ChosenTools | ToolReference, Field(union_mode="left_to_right")
    ] = "auto"
    parallel_tool_calls: bool = True
    text: TextOptions = TextOptions()
    reasoning: ReasoningOptions = ReasoningOptions()
    truncation: Literal["disabled", "auto"] = "disabled"
    chat_template_kwargs: JsonObject = {}

    @property
    def items(self) -> list[Item]:
        if isinstance(self.input, str):
            return [MessageItem(type="message", role="user", content=self.input)]
        return self.input

    @property
    def updates(self) -> list[SettingsItem]:
        """The latest first. They take the place of the request's own settings."""
        return [item for item in reversed(self.items) if isinstance(item, SettingsItem)]


class ResponsesBody(InputTokensBody, SamplingBody):
    max_output_tokens: TokenLimit | None = None
    include: list[str] = []
    top_logprobs: LogprobCount = 0
    context_management: list[Compaction] = []
    metadata: JsonObject = {}
    stream_options: StreamOptions = StreamOptions()
    prompt_cache_options: CacheOptions = CacheOptions()


class _Offered(NamedTuple):
    tool: FunctionTool | CustomTool | BuiltInTool
    namespace: str | None = None

    @property
    def name(self) -> str:
        """The one that the model knows."""
        return _flat(self.tool.name, self.namespace)

    def is_meant_by(self, reference: ToolReference) -> bool:
        if reference.type == "namespace":
            return self.namespace == reference.name
        return self.name == _name_in(reference)


def count_input_tokens(body: InputTokensBody, model: ServedModel, tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    count = len(render(Conversation.of(_conversation(body, _offered(body))), model, tenant).tokens)
    return DirectReply(encode({"object": "response.input_tokens", "input_tokens": count}))


def parse_response(body: ResponsesBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    form = next((update.text for update in body.updates if update.text), body.text).format
    schema = {"schema": form.definition, "strict": form.strict} if form.type == "json_schema" else None
    tools, is_scored = _offered(body), _LOGPROBS in body.include or body.top_logprobs > 0
    fields = {
        "logprobs": is_scored,
        "top_logprobs": body.top_logprobs,
        "tool_choice": _tool_choice(body.tool_choice, tools),
        "parallel_tool_calls": body.parallel_tool_calls,
        "response_format": {"type": form.type, "json_schema": schema},
    }
    chat = ChatBody.of(body.given(SamplingBody) | _conversation(body, tools) | fields)
    limit = 0 if body.prompt_cache_options.prewarm else body.max_output_tokens
    request = parse_chat(chat.model_copy(update={"max_tokens": limit}), model, tenant)
    request = request.with_options(scores_text=is_scored).ignoring(
        *["reasoning.exclude"] * body.reasoning.exclude
    )
    for edit in body.context_management:
        if request.prompt_tokens > (edit.compact_threshold or model.context):
            raise edit_is_due(edit.type)
    built_in = {each.name: _schema(each.tool) for each in tools if isinstance(each.tool, BuiltInTool)}
    aliases = {each.name: ToolAlias(each.tool.name, each.namespace, each.tool.type) for each in tools}
    return with_checks(request, built_in).with_options(echoed_fields=_echoed(body), tool_aliases=aliases)


def _conversation(body: InputTokensBody, tools: list[_Offered]) -> JsonObject:
    turns: list[JsonObject] = [{"role": "system", "content": body.instructions}] if body.instructions else []
    for item in body.items:
        _add_item(turns, item)
    if not turns:
        raise bad_field("input", "must not be empty")
    return {
        "messages": turns,
        "tools": [*map(_for_a_chat, tools)],
        "reasoning": next((update.reasoning for update in body.updates if update.reasoning), body.reasoning),
        "chat_template_kwargs": body.chat_template_kwargs,
    }


def _add_item(turns: list[JsonObject], item: Item) -> None:
    """The reasoning, text and calls of one reply are separate items, but one turn."""
    match item:
        case CallOutputItem():
            turns.append({"role": "tool", "tool_call_id": item.call_id, "content": flatten(item.output)})
        case ToolsItem(call_id=str()):
            found = ", ".join(each.name for each in _client_tools(item.tools)) or "no more tools"
            turns.append({"role": "tool", "tool_call_id": item.call_id, "content": f"You can call {found}."})
        case CallItem():
            arguments = item.arguments if item.input is None else {CUSTOM_INPUT: item.input}
            call = {"name": _flat(item.name, item.namespace), "arguments": arguments}
            _turn_of("assistant", turns).setdefault("tool_calls", []).append(
                {"id": item.call_id, "function": call}
            )
        case ReasoningItem():
            turn, thought = _turn_of("assistant", turns), flatten(item.content or item.summary)
            turn["reasoning_content"] = turn.get("reasoning_content", "") + thought
        case MessageItem(role="user"):
            turns.append({"role": "user", "content": flatten(item.content)})
        case MessageItem():
            turn = _turn_of("assistant" if item.role == "assistant" else "system", turns)
            turn["content"] = "\n\n".join(filter(None, [turn["content"], flatten(item.content)]))


def _turn_of(role: str, turns: list[JsonObject]) -> JsonObject:
    if not turns or turns[-1]["role"] != role:
        turns.append({"role": role, "content": ""})
    return turns[-1]


def _offered(body: InputTokensBody) -> list[_Offered]:
    """The request's tools, as its items have changed them."""
    check_hosted(body.tools)
    known = by_name((each.name, each) for each in _client_tools(body.tools))
    removed = set[str]()

    def add(tools: Iterable[AnyTool]) -> None:
        known.update(added := {each.name: each for each in _client_tools(tools)})
        removed.difference_update(added)

    def names(reference: ToolReference) -> set[str]:
        return {name for name, each in known.items() if each.is_meant_by(reference)}

    for item in body.items:
        if isinstance(item, ToolsItem):
            add(item.tools)
        elif isinstance(item, SettingsItem):
            changes = item.tools
            removed.update(() if changes.replace is None else known, *map(names, changes.remove))
            for entry in (*(changes.replace or ()), *changes.add):
                add([entry.definition] if entry.definition else [])
                removed.difference_update(names(entry.reference) if entry.reference else ())
    return [each for name, each in known.items() if name not in removed]


def _client_tools(tools: Iterable[AnyTool]) -> Iterator[_Offered]:
    for tool in tools:
        if isinstance(tool, ToolNamespace):
            yield from (_Offered(member, tool.name) for member in _described_members(tool))
        elif not isinstance(tool, HostedTool):
            yield _Offered(tool)


def _described_members(namespace: ToolNamespace) -> list[FunctionTool | CustomTool]:
    """A template knows only tools, so the first of them carries what is said of them all."""
    if not (namespace.description and namespace.tools):
        return namespace.tools
    first, *others = namespace.tools
    description = f"About every {namespace.name} tool: {namespace.description}\n\n{first.description or ''}"
    return [first.model_copy(update={"description": description.rstrip()}), *others]


def _flat(name: str, namespace: str | None) -> str:
    return f"{namespace}.{name}" if namespace else name


def _name_in(reference: ToolReference) -> str:
    return _flat(reference.name or reference.type, reference.namespace)


def _schema(tool: BuiltInTool) -> JsonObject:
    return tool.parameters or OPENAIS[tool.type].parameters


def _for_a_chat(offered: _Offered) -> JsonObject:
    tool, name = offered.tool, {"name": offered.name}
    if isinstance(tool, FunctionTool):
        return {"function": tool.model_dump(include={*Function.model_fields}, exclude_unset=True) | name}
    if isinstance(tool, CustomTool):
        return {"type": "custom", "custom": tool.model_dump(exclude={"type"}) | name}
    description = tool.description or OPENAIS[tool.type].description
    return {"function": name | {"description": description, "parameters": _schema(tool)}}


def _tool_choice(choice: str | ToolReference | ChosenTools, tools: list[_Offered]) -> str | JsonObject:
    def named(name: str) -> JsonObject:
        return {"type": "function", "function": {"name": name}}

    def meant(reference: ToolReference) -> list[str]:
        """One that is not offered is refused as a chat's is. A hosted one is passed over."""
        names = [each.name for each in tools if each.is_meant_by(reference)]
        return names or ([_name_in(reference)] if reference.name else [])

    if isinstance(choice, ChosenTools):
        allowed = [named(name) for reference in choice.tools for name in meant(reference)]
        return {"type": "allowed_tools", "allowed_tools": {"mode": choice.mode, "tools": allowed}}
    return choice if isinstance(choice, str) else named(_name_in(choice))


def _echoed(body: ResponsesBody) -> bytes:
    plain = {"instructions", "max_output_tokens", "metadata", "parallel_tool_calls", "truncation"}
    plain |= {"top_logprobs", "temperature", "top_p", "presence_penalty", "frequency_penalty"}
    offered = (tool for tool in body.tools if not isinstance(tool, HostedTool))
    return encode(
        {
            **body.model_dump(include=plain),
            **body.model_dump(include={"tool_choice"}, exclude_none=True),
            "reasoning": body.reasoning.model_dump(include={"effort", "summary"}),
            "text": {"format": body.text.format.model_dump(by_alias=True, exclude_unset=True)},
            "tools": [tool.model_dump(exclude_none=True) for tool in offered],
            "user": body.user or None,
            "store": False,
            "background": False,
            "service_tier": "default",
            **dict.fromkeys(
                ["max_tool_calls", "previous_response_id", "prompt_cache_key", "safety_identifier"]
            ),
        }
    )
