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
from relay.gateway.api.conversation import Rendered, render
from relay.gateway.api.dialects.chunks import ChunkedReply
from relay.gateway.api.parsed_request import ParsedRequest
from relay.gateway.api.parsing import DialectFields, parse_generation
from relay.gateway.api.replies import Json, encode
from relay.gateway.api.served_model import ServedModel
from relay.gateway.api.structured_output import OutputConstraint, constraint_of
from relay.gateway.api.tools import checks, grammars, schemas
from relay.gateway.api.tools.syntax import MARKS, THOUGHTS, Syntax, around_thought
from relay.gateway.errors import bad_field

MAX_TOOLS_BYTES = 8 * 2**20  # As the parser keeps them. A `$ref` can repeat a long list any number of times.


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
    tools, rendered = _callable(body), render(body, model)
    dialect = DialectFields(
        [rendered.tokens],
        "messages",
        max_tokens=body.max_completion_tokens or body.max_tokens,
        logprobs=body.top_logprobs if body.logprobs else None,
        constraint=_constraint(body, tools, rendered),
        cuts_to_fit=True,
    )
    request = parse_generation(body, dialect, model, tenant)
    last = body.messages[-1]
    echo = flatten(last.content) if body.echo and last.role == "assistant" else ""
    return replace(
        request.with_options(include_reasoning=body.include_reasoning),
        prompts=(replace(request.prompts[0], echo=echo),),
        syntax=_syntax(body, tools, rendered, dialect.constraint),
        call_salt=hashlib.sha256(encode(rendered.tokens)).digest(),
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


def _is_restricted(body: ChatBody, tools: Sequence[Function]) -> bool:
    return any(tool.strict for tool in tools) or _bars_some(body, tools)


def _bars_some(body: ChatBody, tools: Sequence[Function]) -> bool:
    return 0 < len(tools) < len({tool.function.name for tool in body.tools})


def _constraint(body: ChatBody, tools: Sequence[Function], rendered: Rendered) -> OutputConstraint | None:
    form, answer = rendered.call_format, constraint_of(body)
    reasoning = rendered.before_forced if answer or _must_call(body) else rendered.reasoning
    answer = answer and answer._replace(grammar=grammars.as_answer(answer.grammar, rendered.reasoning))
    if tools and (answer or _must_call(body)):
        one = not body.parallel_tool_calls or isinstance(body.tool_choice, NamedTool)
        instead = answer.grammar if answer and not _must_call(body) else None
        grammar = grammars.forced_calls(form, tools, one=one, instead=instead)
        answer = (answer if answer and instead else OutputConstraint("tools", ""))._replace(grammar=grammar)
    elif _is_restricted(body, tools):
        answer = OutputConstraint(
            "tools", grammars.optional_calls(form, tools, bars_others=_bars_some(body, tools))
        )
    if answer and body.continue_final_message and flatten(body.messages[-1].content):
        raise bad_field("continue_final_message", f"cannot go with the constraint in {answer.field}")
    return answer and answer._replace(grammar=grammars.after_reasoning(answer.grammar, reasoning, form))


def _syntax(
    body: ChatBody, tools: Sequence[Function], rendered: Rendered, constraint: OutputConstraint | None
) -> Syntax | None:
    if not tools and rendered.reasoning == "none":
        return None
    is_xml = MARKS[rendered.call_format].parameter
    types = {tool.name: schemas.parameter_types(tool.parameters) if is_xml else {} for tool in tools}
    tools_bytes = sum(len(name) + each.size_bytes for tool in types.values() for name, each in tool.items())
    if tools_bytes > MAX_TOOLS_BYTES:
        raise bad_field("tools", "their schemas unfold into too many parameters and values")
    form = rendered.call_format if tools else None
    must_call, thought = _must_call(body), THOUGHTS.get(rendered.reasoning)
    is_answer_forced = constraint is not None and constraint.field != "tools"
    return Syntax(
        rendered.reasoning,
        form,
        types,
        only_known_tools=must_call or _is_restricted(body, tools),
        may_start_over=_bars_some(body, tools) and not (must_call or is_answer_forced),
        must_call=must_call,
        calls_or_answer=bool(constraint and constraint.is_json),  # A client's own grammar may write calls.
        answer_is_any_object=bool(constraint and constraint.is_any_object),
        schemas={tool.name: encode(tool.parameters) for tool in tools if _is_checked(tool, must_call)},
        one_call=not body.parallel_tool_calls,
        after_thought=around_thought(thought, rendered.call_format)[1]
        if thought and is_answer_forced
        else None,
        tools_bytes=tools_bytes,
    )


def _is_checked(tool: Function, must_call: bool) -> bool:
    """Whether its calls are held to its schema. Only a strict tool is refused for one that is invalid."""
    if not (tool.strict or must_call):
        return False
    if (flaw := checks.flaw_in_schema(tool.parameters)) and tool.strict:
        raise bad_field("tools", f"the schema of '{tool.name}' is invalid: {flaw}")
    return flaw is None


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
