"""OpenAI's `/v1/chat/completions`, with vLLM's fields. Responses and Messages are turned into this."""

import hashlib
from collections.abc import Mapping, Sequence
from typing import Annotated, Literal

from msgspec.structs import replace
from pydantic import Field

from relay.gateway.api.bodies import (
    Body,
    Conversation,
    Function,
    GenerationBody,
    LogprobCount,
    TokenLimit,
    flatten,
)
from relay.gateway.api.choice import Choice, Piece
from relay.gateway.api.conversation import render
from relay.gateway.api.dialects.chunks import ChunkedReply
from relay.gateway.api.parsed_request import ParsedRequest
from relay.gateway.api.parsing import DialectFields, parse_generation
from relay.gateway.api.replies import Json, encode
from relay.gateway.api.served_model import ServedModel
from relay.gateway.api.tool_use import ToolUse, constraint_of_chat, syntax_of_chat
from relay.gateway.errors import bad_field


class ToolReference(Body):
    name: str


class NamedTool(Body):
    type: Literal["function"]
    function: ToolReference


class ToolSubset(Body):
    mode: Literal["auto", "required"]
    tools: list[NamedTool]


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


def parse_chat(body: ChatBody, model: ServedModel, tenant: str | None) -> ParsedRequest:
    if body.top_logprobs and not body.logprobs:
        raise bad_field("top_logprobs", "needs logprobs to be true")
    model.check_name(body.model)
    use, rendered = _tool_use(body), render(body, model)
    constraint = constraint_of_chat(body, use, rendered)
    if constraint and body.continue_final_message and flatten(body.messages[-1].content):
        raise bad_field("continue_final_message", f"cannot go with the constraint in {constraint.field}")
    dialect = DialectFields(
        [rendered.tokens],
        "messages",
        max_tokens=body.max_completion_tokens or body.max_tokens,
        logprobs=body.top_logprobs if body.logprobs else None,
        constraint=constraint,
        cuts_to_fit=True,
    )
    request = parse_generation(body, dialect, model, tenant)
    last = body.messages[-1]
    echo = flatten(last.content) if body.echo and last.role == "assistant" else ""
    return replace(
        request.with_options(include_reasoning=body.include_reasoning),
        prompts=(replace(request.prompts[0], echo=echo),),
        syntax=syntax_of_chat(use, rendered, constraint),
        call_salt=hashlib.sha256(encode(rendered.tokens)).digest(),
    )


def _tool_use(body: ChatBody) -> ToolUse:
    tools = _callable(body)
    return ToolUse(
        tools,
        barred=frozenset(tool.function.name for tool in body.tools) - {tool.name for tool in tools},
        must_call=_must_call(body),
        is_parallel=body.parallel_tool_calls,
        is_named=isinstance(body.tool_choice, NamedTool),
    )


def _callable(body: ChatBody) -> list[Function]:
    """The tools that `tool_choice` lets the model call. It sees them all, so its prompt stays cached."""
    tools = {tool.function.name: tool.function for tool in body.tools}
    match body.tool_choice:
        case NamedTool(function=named):
            names = [named.name]
        case AllowedTools(allowed_tools=subset):
            names = [tool.function.name for tool in subset.tools]
        case mode:
            names = [] if mode == "none" else [*tools]
    if unknown := set(names) - tools.keys():
        raise bad_field("tool_choice", f"'{min(unknown)}' is not among the tools")
    if _must_call(body) and not names:
        raise bad_field("tool_choice", "asks for a call, but there is no tool")
    return [tools[name] for name in dict.fromkeys(names)]


def _must_call(body: ChatBody) -> bool:
    if isinstance(body.tool_choice, AllowedTools):
        return body.tool_choice.allowed_tools.mode == "required"
    return body.tool_choice not in ("none", "auto")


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

    def _delta(self, choice: Choice, piece: Piece) -> Json:
        # Clients join the deltas, so a role is sent only once.
        said: Json = {} if choice.index in self._begun else {"role": "assistant"}
        calls: dict[int, Json] = {}
        said |= self._reasoning("".join(delta.text for delta in piece.deltas if delta.kind == "reasoning"))
        for kind, text, call in piece.deltas:
            if kind == "call":
                calls[call] = {"index": call, **_call(choice, call, text, "")}
            elif kind == "arguments":
                calls.setdefault(call, {"index": call, "function": {}})["function"]["arguments"] = text
        if calls:
            said["tool_calls"] = [*calls.values()]
        if (text := piece.text) or not (calls or "reasoning" in said):
            said["content"] = text
        return {"delta": said}

    def _message(self, choice: Choice) -> Json:
        blocks = self._kept[choice.index]
        said: Json = {"role": "assistant", "content": blocks.joined("text"), "refusal": None}
        if calls := [_call(choice, block.call, block.name, block.content) for block in blocks.of("call")]:
            said |= {"content": said["content"] or None, "tool_calls": calls}
        unused = dict.fromkeys(("annotations", "audio", "function_call", "reasoning", "reasoning_content"))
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
        return {"content": content}

    def _entry(self, token: int, logprob: float) -> Json:
        return {
            "token": self._label(token),
            "logprob": logprob,
            "bytes": list(self._model.token_bytes[token]),
        }


def _call(choice: Choice, call: int, name: str, arguments: str) -> Json:
    function = {"name": name, "arguments": arguments}
    return {"id": f"call_{choice.call_id(call)}", "type": "function", "function": function}
