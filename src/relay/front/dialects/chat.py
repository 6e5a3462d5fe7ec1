"""OpenAI's `/v1/chat/completions`, with vLLM's fields. Responses and Messages are turned into this."""

import hashlib
from collections.abc import Mapping, Sequence
from itertools import groupby
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace
from pydantic import Field

from relay.front.body.bodies import (
    CUSTOM_INPUT,
    CUSTOM_PARAMETERS,
    Conversation,
    Function,
    GenerationBody,
    JsonObject,
    LogprobCount,
    Thinking,
    TokenLimit,
)
from relay.front.body.fields import Body, LenientBody
from relay.front.dialects.chunks import ChunkedReply
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.blocks import Block
from relay.front.reply.choice import Choice, Piece
from relay.front.reply.replies import Json, encode
from relay.front.request.parsed_request import ParsedRequest, ToolAlias
from relay.front.request.parsing import DialectFields, parse_generation
from relay.front.request.tool_use import ToolUse, constraint_of_chat, syntax_of_chat
from relay.front.tools.parts import Delta
from relay.gateway.errors import bad_field

_OPENING = "{"  # Of a call's arguments.


class ToolReference(LenientBody):
    """Some clients repeat the whole tool."""

    name: str


class NamedFunction(Body):
    type: Literal["function"]
    function: ToolReference

    @property
    def name(self) -> str:
        return self.function.name


class NamedCustomTool(Body):
    type: Literal["custom"]
    custom: ToolReference

    @property
    def name(self) -> str:
        return self.custom.name


NamedTool = NamedFunction | NamedCustomTool


class ToolSubset(Body):
    mode: Literal["auto", "required"]
    tools: list[Annotated[NamedTool, Field(discriminator="type")]]


class AllowedTools(Body):
    type: Literal["allowed_tools"]
    allowed_tools: ToolSubset


class ChatBody(Conversation, GenerationBody):
    max_completion_tokens: TokenLimit | None = None
    logprobs: bool = False
    top_logprobs: LogprobCount = 0
    tool_choice: (
        Literal["none", "auto", "required"] | Annotated[NamedTool | AllowedTools, Field(discriminator="type")]
    ) = "auto"
    parallel_tool_calls: bool = True
    include_reasoning: bool = True
    function_call: Literal["none", "auto"] | ToolReference | None = None  # The older form of `tool_choice`.

    @property
    def has_older_form(self) -> bool:
        """It offers `functions`, so its reply has a `function_call`."""
        return bool(self.functions) and not self.tools

    @property
    def choice(self) -> str | NamedTool | AllowedTools:
        if isinstance(self.function_call, ToolReference):
            return NamedFunction(type="function", function=self.function_call)
        return self.function_call if self.function_call and self.functions else self.tool_choice


def parse_chat(body: ChatBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    if body.top_logprobs and not body.logprobs:
        raise bad_field("top_logprobs", "needs logprobs to be true")
    model.check_name(body.model)
    use, rendered = _tool_use(body), render(body, model, body.tenant(tenant))
    constraint = constraint_of_chat(body, use, rendered)
    if constraint and body.continue_final_message and body.messages[-1].text:
        raise bad_field("continue_final_message", f"cannot go with the constraint in {constraint.field}")
    dialect = DialectFields(
        [rendered.tokens],
        "messages",
        max_tokens=body.max_completion_tokens or body.max_tokens,
        logprobs=body.top_logprobs if body.logprobs else None,
        constraint=constraint,
        cuts_to_fit=True,
        opening=rendered.opening,
    )
    request = parse_generation(body, dialect, model, tenant)
    last = body.messages[-1]
    echo = last.text if body.echo and last.role == "assistant" else ""
    customs = [tool.function.name for tool in body.tools if tool.type == "custom"]
    request = replace(
        request.with_options(
            include_reasoning=body.include_reasoning and not body.reasoning.exclude,
            has_function_call=body.has_older_form,
            tool_aliases={name: ToolAlias(name, type="custom") for name in customs},
            announced_tools=frozenset(tool.name for tool in use.tools if _needs_a_value(tool)) - {*customs},
        ),
        prompts=(replace(request.prompts[0], echo=echo),),
        syntax=syntax_of_chat(use, rendered, constraint),
        call_salt=hashlib.sha256(encode(rendered.tokens)).digest(),
    )
    if rendered.reasoning != "none" and isinstance(body.thinking, Thinking) and body.thinking.budget_tokens:
        request = request.ignoring("thinking.budget_tokens")
    if rendered.hides_names:
        request = request.ignoring("messages.name")
    # Anything but that one string would be lost on the way to the client.
    return with_checks(request, dict.fromkeys(customs, CUSTOM_PARAMETERS | {"additionalProperties": False}))


def _needs_a_value(tool: Function) -> bool:
    """Whether its client would refuse to run it with none. Under `strict`, optional ones are listed too."""
    required = tool.parameters.get("required")
    return isinstance(required, list) and bool(required) and not tool.strict


def with_checks(request: ParsedRequest, schemas: Mapping[str, JsonObject]) -> ParsedRequest:
    """Holds these tools' calls to these schemas, since the reply is made from their arguments."""
    if not request.syntax:
        return request
    checked = request.syntax.schemas | {name: encode(schema) for name, schema in schemas.items()}
    return replace(request, syntax=replace(request.syntax, schemas=checked))


def _tool_use(body: ChatBody) -> ToolUse:
    tools = _callable(body)
    return ToolUse(
        tools,
        barred=frozenset(tool.name for tool in body.offered) - {tool.name for tool in tools},
        must_call=_must_call(body),
        is_parallel=body.parallel_tool_calls and not body.has_older_form,
        is_named=isinstance(body.choice, NamedTool),
    )


def _callable(body: ChatBody) -> list[Function]:
    """The tools that `tool_choice` lets the model call. It sees them all, so its prompt stays cached."""
    tools = {tool.name: tool for tool in body.offered}
    match body.choice:
        case NamedFunction() | NamedCustomTool() as named:
            names = [named.name]
        case AllowedTools(allowed_tools=subset):
            names = [tool.name for tool in subset.tools]
        case mode:
            names = [] if mode == "none" else [*tools]
    if unknown := set(names) - tools.keys():
        raise bad_field("tool_choice", f"'{min(unknown)}' is not among the tools")
    if _must_call(body) and not names:
        raise bad_field("tool_choice", "asks for a call, but there is no tool")
    return [tools[name] for name in dict.fromkeys(names)]


def _must_call(body: ChatBody) -> bool:
    if isinstance(body.choice, AllowedTools):
        return body.choice.allowed_tools.mode == "required"
    return body.choice not in ("none", "auto")


class ChatReply(ChunkedReply):
    prompt_is_shared = True
    id_prefix = "chatcmpl-"
    whole_object = "chat.completion"
    chunk_object = "chat.completion.chunk"

    def first_events(self) -> bytes:
        if self._request.resumed:  # A client joins a call's deltas by their index, so it needs no repeat.
            self._choices[0].lead.clear()
        # OpenAI's SDK files choices in the order of their first chunks.
        opened = self._choices if len(self._choices) > 1 else ()
        return b"".join(self.events(choice, Piece((), (), (), (), ())) for choice in opened)

    def events(self, choice: Choice, piece: Piece) -> bytes:
        """A chunk does not show the order of its parts, so each call has one to itself.

        But a client that resumes by `token_ids` must get them at once with all that they released.
        """
        if len(piece.deltas) < 2 or self._request.options.return_token_ids:
            return self._chunk(choice, piece)
        *runs, last = ([*run] for _, run in groupby(piece.deltas, _call_of))
        early = b"".join(self._chunk(choice, Piece((), run, (), (), ()), has_more=True) for run in runs)
        return early + self._chunk(choice, piece._replace(deltas=last))

    def _delta(self, choice: Choice, piece: Piece) -> Json:
        # Clients join the deltas, so a role is sent only once.
        said: Json = {} if choice.index in self._begun else {"role": "assistant"}
        said |= self._reasoning("".join(delta.text for delta in piece.deltas if delta.kind == "reasoning"))
        calls = self._grown_calls(choice, piece)
        said |= self._said_calls(calls)
        if (text := piece.text) or not (calls or "reasoning" in said):
            said["content"] = text
        return {"delta": said}

    def _grown_calls(self, choice: Choice, piece: Piece) -> list[Json]:
        calls: dict[int, Json] = {}
        deltas = [delta for delta in piece.deltas if delta.kind in ("call", "end")]
        blocks = {block.call: block for block in choice.committed_blocks.of("call")} if deltas else {}
        for kind, text, call in deltas:
            block = blocks[call]
            if block.name not in self._request.options.announced_tools:
                if kind == "end":
                    calls[call] = {"index": call, **self._whole_call(choice, block)}
            elif kind == "call":
                calls[call] = {"index": call, **_call(choice, call, text, _arguments(block))}
            elif kind == "end":
                rest = block.content.lstrip().removeprefix(_OPENING)
                calls.setdefault(call, {"index": call, "function": {"arguments": rest}})
        return [*calls.values()]

    def _streamed_arguments(self, call: Block) -> str | None:
        if not self._is_shown(call):
            return None
        return custom_input(call) if call.name in self._request.options.tool_aliases else _arguments(call)

    def _is_shown(self, call: Block) -> bool:
        return call.is_finished or call.name in self._request.options.announced_tools

    def _whole_call(self, choice: Choice, block: Block) -> Json:
        call = _call(choice, block.call, block.name, _arguments(block))
        if block.name not in self._request.options.tool_aliases:
            return call
        return {
            "id": call["id"],
            "type": "custom",
            "custom": {"name": block.name, "input": custom_input(block)},
        }

    def _said_calls(self, calls: list[Json]) -> Json:
        if not calls:
            return {}
        is_older = self._request.options.has_function_call
        return {"function_call": calls[0]["function"]} if is_older else {"tool_calls": calls}

    def _message(self, choice: Choice) -> Json:
        blocks = self._kept[choice.index]
        said: Json = {
            "role": "assistant",
            "content": blocks.joined("text"),
            "refusal": None,
            "annotations": [],
        }
        if calls := [self._whole_call(choice, block) for block in blocks.of("call") if self._is_shown(block)]:
            said |= {"content": said["content"] or None} | self._said_calls(calls)
        unused = dict.fromkeys(("audio", "function_call", "reasoning", "reasoning_content"))
        return {"message": unused | said | self._reasoning(blocks.joined("reasoning"))}

    def _reasoning(self, text: str) -> Json:
        """Under both of the names that clients look for."""
        is_wanted = text and self._request.options.include_reasoning
        return {"reasoning": text, "reasoning_content": text} if is_wanted else {}

    def _logprobs(self, choice: Choice, piece: Piece) -> Mapping[str, Sequence[object]]:
        content = [
            self._entry(token, logprobs.drawn)
            | {"top_logprobs": [self._entry(*rival) for rival in logprobs.likeliest]}
            for token, logprobs in zip(piece.tokens, piece.logprobs, strict=True)
            if logprobs
        ]
        return {"content": content, "refusal": []}

    def _entry(self, token: int, logprob: float) -> Json:
        return {
            "token": self._label(token),
            "logprob": logprob,
            "bytes": list(self._model.token_bytes[token]),
        }


def _call_of(delta: Delta) -> int | None:
    return None if delta.kind in ("text", "reasoning") else delta.call


def _arguments(call: Block) -> str:
    """Some clients repair a cut call and run it, so it has no values. Others read no text at all as `{}`."""
    return call.content.lstrip() if call.is_finished else _OPENING


def _call(choice: Choice, call: int, name: str, arguments: str) -> Json:
    function = {"name": name, "arguments": arguments}
    return {"id": f"call_{choice.call_id(call)}", "type": "function", "function": function}


def custom_input(call: Block) -> str:
    return str(msgspec.json.decode(call.content)[CUSTOM_INPUT]) if call.is_finished else ""
