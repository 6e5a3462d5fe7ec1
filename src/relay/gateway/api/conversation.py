"""From messages and tools to a prompt, by way of the model's chat template.

Agents send conversations that many templates were not written for: tools, several system messages, two user
messages in a row. Those are reworded, as little as will do, and never dropped. A template may drop them
without a word, so each wording is first tried with a mark on every message, call and tool.
"""

import json
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from copy import deepcopy
from itertools import count, groupby, pairwise, product
from typing import Literal, NamedTuple, cast

import pydantic_core

from relay.gateway.api.authorship import joined, own
from relay.gateway.api.bodies import Conversation, Function, JsonObject, Message, ToolCall, flatten
from relay.gateway.api.chat_template import ChatTemplate, Turn, last_reply
from relay.gateway.api.served_model import ServedModel
from relay.gateway.api.tools.checks import refuse_repeats
from relay.gateway.api.tools.schemas import properties
from relay.gateway.api.tools.syntax import (
    CALL,
    END_CALL,
    END_THINK,
    MARKS,
    OPENED,
    THINK,
    THOUGHTS,
    CallFormat,
    Marks,
    Reasoning,
)
from relay.gateway.errors import ApiError, bad_field

_CUT_HERE = "\ufdd2\ufdd2 "  # Noncharacters, and a space to show whether the template trims messages.
_MARK = "Relay{}Mark"  # Letters and digits, which no template escapes or trims.
_HIDDEN = "\ufdd3"  # Inside a tag, so that a template does not find it.
_STRING, _CONTROL = re.compile(r'"(?:[^"\\]|\\.)*+(?:"|\\?\Z)', re.DOTALL), re.compile(r"[\x00-\x1f]")
_NOT_FOR_CLIENTS = {"messages", "tools", "add_generation_prompt"}
_BEFORE_TOOLS = "You can call these tools:\n<tools>\n"
_AFTER_TOOLS = "\n</tools>\n\nTo call one, reply with:\n"


class Rendered(NamedTuple):
    tokens: list[int]
    reasoning: Reasoning  # What the model may do. Some think whatever they are asked.
    before_forced: Reasoning  # What a grammar that forces a reply leaves room for.
    call_format: CallFormat


class _Arguments(JsonObject):
    """Most templates take a call's arguments for an object. DeepSeek's add them to a string."""

    def __radd__(self, text: str) -> str:
        return joined([text, json.dumps(self, ensure_ascii=False)])


class _Wording(NamedTuple):
    tools: Literal["as given", "filled in", "described", "in plain words"]  # The last: past calls too.
    system_turns: int | None  # How many may lead, with neighbours merged. None leaves the turns as they are.
    calls_apart: bool  # Each call gets a turn with nothing else in it.
    in_any_order: bool  # Turns need not alternate, nor a result follow its call.


# In order of preference.
_WORDINGS = [
    *map(_Wording._make, product(("as given", "filled in"), (None, 1, 0), (False, True), [False])),
    *map(_Wording._make, product(("as given", "filled in", "described"), (1, 0), (False, True), [True])),
    *(_Wording("in plain words", system_turns, False, False) for system_turns in (None, 1, 0)),
]


def render(chat: Conversation, model: ServedModel) -> Rendered:
    template = model.chat_template
    if template is None:
        problem = (
            f"'{model.name}' has no chat template; use /v1/completions, or serve it with --chat-template"
        )
        raise bad_field("messages", problem)
    turns = [_turn(message) for message in chat.messages]
    tools = [_described(tool.function) for tool in chat.tools]
    if template.call_format:
        turns = list(
            _in_own_style(turns, MARKS[template.call_format].call_id, template.numbers_calls_by_turn)
        )
    variables = _variables(chat)
    if template.call_format is CallFormat.HARMONY:
        turns = list(_with_harmonys_thoughts(turns))
        variables |= {"reasoning_effort": "low"} if variables.get("reasoning_effort") == "none" else {}
    if chat.continue_final_message:
        turns[-1]["content"] += _CUT_HERE
    hidden = [turn for turn in turns if turn["role"] == "assistant" and _hide_mentions_of_thoughts(turn)]
    wording = _fit(template, turns, tools, variables)
    text = _worded(wording, template, turns, tools, variables)
    text = _unhidden(text) if hidden else text
    if chat.continue_final_message:
        text = _cut(text)
    tokens = model.encode(model.escaped(text), add_special_tokens=chat.add_special_tokens)
    reply = flatten(chat.messages[-1].content) if chat.continue_final_message else None
    reasoning = _reasoning(text, reply, template.reasoning)
    is_spared = reasoning in OPENED and not variables.get("enable_thinking", True)
    return Rendered(tokens, reasoning, "none" if is_spared else reasoning, _call_format(wording, template))


def _call_format(wording: _Wording, template: ChatTemplate) -> CallFormat:
    """The one that the prompt asks for. In Harmony all else is inside a message, where no call is read."""
    keeps_own = wording.tools != "in plain words" or template.call_format is CallFormat.HARMONY
    return template.call_format if template.call_format and keeps_own else CallFormat.TAGGED_JSON


def _variables(chat: Conversation) -> JsonObject:
    if taken := chat.chat_template_kwargs.keys() & _NOT_FOR_CLIENTS:
        raise bad_field("chat_template_kwargs", f"'{min(taken)}' is a field of the request itself")
    if chat.continue_final_message and chat.add_generation_prompt:
        raise bad_field("continue_final_message", "cannot go with add_generation_prompt")
    prompts = chat.add_generation_prompt is not False and not chat.continue_final_message
    effort = chat.reasoning_effort
    thinking = {"reasoning_effort": effort, "enable_thinking": effort != "none"} if effort else {}
    variables: JsonObject = {"add_generation_prompt": prompts, **thinking, **chat.chat_template_kwargs}
    if "enable_thinking" in variables:
        variables.setdefault("thinking", variables["enable_thinking"])  # DeepSeek's name for it.
    return variables


def _turn(message: Message) -> Turn:
    thought = message.reasoning_content or message.reasoning
    extras = {
        "name": message.name,
        "tool_call_id": message.tool_call_id,
        "tool_calls": [_past_call(call) for call in message.tool_calls],
        "reasoning_content": thought,
    }
    role = "system" if message.role == "developer" else message.role
    return {"role": role, "content": flatten(message.content), **{k: v for k, v in extras.items() if v}}


def _results_in_order(turns: list[Turn]) -> Iterator[Turn]:
    """Clients match a result to its call by id. Most templates show no ids, so a model goes by the order."""
    places: dict[str, int] = {}
    for is_result, run in groupby(turns, lambda turn: turn["role"] == "tool"):
        together = list(run)
        if not is_result:
            ids = [call["id"] for turn in together for call in turn.get("tool_calls", ())]
            places = {each: at for at, each in enumerate(ids)} if len(set(ids)) == len(ids) else {}
        elif all(turn.get("tool_call_id") in places for turn in together):
            together.sort(key=lambda turn: places[turn["tool_call_id"]])
        yield from together


def _hide_mentions_of_thoughts(turn: Turn) -> bool:
    """Templates drop all of a past reply before its last `</think>`, though it may only speak of that tag.

    Only the first can end a thought: if none was sent apart, and the reply opens with one of the two tags.
    """
    before, tag, rest = turn["content"].partition(END_THINK)
    ends_thought = "reasoning_content" not in turn and turn["content"].lstrip().startswith((THINK, END_THINK))
    kept, rest = (before + tag, rest) if ends_thought else ("", turn["content"])
    turn["content"] = kept + rest.replace(END_THINK, END_THINK[0] + _HIDDEN + END_THINK[1:])
    return END_THINK in rest


def _unhidden(text: str) -> str:
    cuts = [found.start() + 1 for found in re.finditer(re.escape(f"<{_HIDDEN}{END_THINK[1:]}"), text)]
    return joined([text[start + 1 : stop] for start, stop in pairwise([-1, *cuts, len(text)])])


def _past_call(call: ToolCall) -> JsonObject:
    function = {"name": call.function.name, "arguments": arguments_of(call.function.arguments)}
    return {"id": call.id, "type": "function", "function": function}


def arguments_of(written: str | JsonObject) -> JsonObject:
    """Read whole, or else as written. A call that the model botched must not end the conversation."""
    if isinstance(written, dict):
        return written
    read = _read_leniently(written)
    read = _read_leniently(read) if isinstance(read, str) else read  # It was encoded twice.
    if isinstance(read, dict):
        return read
    return {"arguments": written} if written.strip() not in ("", "null", '""') else {}


def _read_leniently(text: str) -> object:
    """Its strings may have raw newlines and tabs. None if any of it would be lost."""
    escaped = _STRING.sub(lambda found: _CONTROL.sub(lambda char: json.dumps(char[0])[1:-1], found[0]), text)
    with suppress(ValueError):
        read = pydantic_core.from_json(escaped, allow_inf_nan=False)
        json.loads(escaped, object_pairs_hook=refuse_repeats)
        return read
    return None


def _described(tool: Function) -> JsonObject:
    given = tool.model_dump(include={"name", "description", "parameters"}, exclude_unset=True)
    return {"type": "function", "function": given}


def _in_own_style(turns: list[Turn], pattern: str, is_numbered_by_turn: bool) -> Iterator[Turn]:
    """As some templates need past calls: with ids of their own kind, and arguments that can be text."""
    numbers = count()
    ids: dict[str, list[str]] = {}  # If a turn's calls share an id, their results take them in order.
    for turn in turns:
        calls = turn.get("tool_calls", ())
        ids |= {call["id"]: [] for call in calls}
        for at, call in enumerate(calls):
            call["function"]["arguments"] = _Arguments(call["function"]["arguments"])
            own = pattern.format(
                name=call["function"]["name"], index=at if is_numbered_by_turn else next(numbers)
            )
            ids[call["id"]].append(own or call["id"])
            call["id"] = own or call["id"]
        if "tool_call_id" in turn and (unanswered := ids.get(turn["tool_call_id"])):
            turn["tool_call_id"] = unanswered.pop(0) if len(unanswered) > 1 else unanswered[0]
        yield turn


def _with_harmonys_thoughts(turns: list[Turn]) -> Iterator[Turn]:
    """Its template shows them only after the last reply, and there has room for a thought or for text."""
    replied_at = last_reply(turns)
    for at, turn in enumerate(turns):
        said = "\n\n".join(filter(None, (turn.get("reasoning_content"), turn["content"])))
        yield turn | {"thinking": said, "content": ""} if at > replied_at and "tool_calls" in turn else turn


def _calls_in_turns_of_text(turns: list[Turn]) -> list[Turn]:
    """For a template that knows no tools: tagged JSON, spelled out in ordinary messages."""
    plain: list[Turn] = []
    for is_result, run in groupby(turns, lambda turn: turn["role"] == "tool"):
        if is_result:
            plain.append(_from_the_user(run))
        else:
            plain += map(_calls_in_plain_words, run)
    return plain


def _from_the_user(results: Iterable[Turn]) -> Turn:
    quoted = (_between("<tool_response>", turn["content"], "</tool_response>") for turn in results)
    return {"role": "user", "content": joined(quoted, "\n")}


def _without_strays(turns: list[Turn]) -> Iterator[Turn]:
    """A result that does not follow its call comes from the user. A reply that says nothing is left out."""
    ids: set[str] = set()
    for turn in turns:
        if turn["role"] == "tool" and turn.get("tool_call_id") in ids:
            yield turn
        elif turn["role"] != "assistant" or turn["content"] or "tool_calls" in turn:
            ids = ids | {call["id"] for call in turn["tool_calls"]} if "tool_calls" in turn else set()
            yield _from_the_user([turn]) if turn["role"] == "tool" else turn


def _with_tools_described(turns: list[Turn], tools: Sequence[JsonObject], marks: Marks) -> list[Turn]:
    if not tools:
        return turns
    name, arguments = "<the tool's name>", "<a JSON object>"
    if marks.parameter:
        arguments = "{}<a parameter's name>{}<its value>{}{}".format(*marks.parameter)
    call = (
        f'{{"name": {name}, "arguments": {arguments}}}'
        if marks.named is None
        else name + marks.named + arguments
    )
    listed = "\n".join(json.dumps(tool, ensure_ascii=False) for tool in tools)
    example = marks.begin + marks.call + call + marks.end_call + marks.end
    prompt = joined([own(_BEFORE_TOOLS), listed, own(_AFTER_TOOLS + example)])
    if turns[0]["role"] == "system":
        prompt, turns = joined([turns[0]["content"], prompt], "\n\n"), turns[1:]
    return [{"role": "system", "content": prompt}, *turns]


def _calls_in_plain_words(turn: Turn) -> Turn:
    calls = (json.dumps(call["function"], ensure_ascii=False) for call in turn.get("tool_calls", ()))
    parts = [turn.get("thinking"), turn["content"], *(_between(CALL, call, END_CALL) for call in calls)]
    return _without_calls(turn) | {"content": joined(filter(None, parts), "\n")}


def _between(opening: str, text: str, closing: str) -> str:
    return joined([own(opening), text, own(closing)], "\n")


def _without_calls(turn: Turn) -> Turn:
    return {field: value for field, value in turn.items() if field != "tool_calls"}


def _one_call_a_turn(turns: list[Turn]) -> Iterator[Turn]:
    """Llama 3's templates refuse parallel calls, and drop text beside one. Each goes before its result."""
    unanswered: list[Turn] = []
    for turn in turns:
        if turn["role"] != "tool":
            yield from unanswered
            unanswered = []
        elif unanswered:
            ids = [each["tool_calls"][0]["id"] for each in unanswered]
            yield unanswered.pop(ids.index(turn["tool_call_id"]) if turn.get("tool_call_id") in ids else 0)
        for at, call in enumerate(turn.get("tool_calls", ())):
            thought = {"thinking": turn["thinking"]} if "thinking" in turn and not at else {}
            unanswered.append({"role": "assistant", "content": "", "tool_calls": [call], **thought})
        if turn["content"] or "tool_calls" not in turn:
            yield _without_calls(turn)
    yield from unanswered


def _fit(
    template: ChatTemplate, turns: list[Turn], tools: list[JsonObject], variables: JsonObject
) -> _Wording:
    """The first wording that the template accepts, and of which it leaves nothing out."""
    marks = map(_MARK.format, numbers := count())
    turns, tools = [_marked_turn(turn, marks) for turn in turns], [_marked(tool, marks) for tool in tools]
    wanted = set(map(_MARK.format, range(next(numbers))))
    refusal = bad_field("messages", "the model's chat template leaves out some of them, or a tool")
    for wording in _WORDINGS:
        if template.call_format or wording.tools == "in plain words":
            try:
                text = _worded(wording, template, turns, tools, variables)
            except ApiError as error:
                refusal = error
                continue
            if wanted <= set(re.findall(_MARK.format(r"\d+"), text)):
                return wording
    raise refusal


def _marked_turn(turn: Turn, marks: Iterator[str]) -> Turn:
    """The mark goes last, because templates cut past reasoning off the front of a reply."""
    calls = (
        {"tool_calls": [_marked(call, marks) for call in turn["tool_calls"]]} if "tool_calls" in turn else {}
    )
    return turn | calls | {key: turn[key] + next(marks) for key in ("content", "thinking") if turn.get(key)}


def _marked(tool_or_call: JsonObject, marks: Iterator[str]) -> JsonObject:
    function = tool_or_call["function"]
    return tool_or_call | {"function": function | {"name": function["name"] + next(marks)}}


def _worded(
    wording: _Wording,
    template: ChatTemplate,
    turns: list[Turn],
    tools: list[JsonObject],
    variables: JsonObject,
) -> str:
    if not wording.calls_apart:
        turns = list(_results_in_order(turns))
    if wording.in_any_order:
        turns = list(_without_strays(turns)) or turns
    if wording.tools == "in plain words":
        turns = _calls_in_turns_of_text(turns)
    if wording.tools in ("described", "in plain words") or not template.shows_tools:  # As DeepSeek's do not.
        turns, tools = _with_tools_described(turns, tools, MARKS[_call_format(wording, template)]), []
    elif wording.tools == "filled in":
        tools = [tool | {"function": _filled_in(tool["function"])} for tool in tools]
    if wording.system_turns is not None:
        turns = _alternating(turns, wording.system_turns)
    if wording.calls_apart:
        turns = list(_one_call_a_turn(turns))
    if template.call_format is CallFormat.DEEPSEEK_R1:  # It shows a call only if there is no content at all.
        turns = [
            turn | {"content": turn["content"] or None} if "tool_calls" in turn else turn for turn in turns
        ]
    return template.render(turns, wording.in_any_order, **variables, **({"tools": tools} if tools else {}))


def _filled_in(function: JsonObject) -> JsonObject:
    """With the fields that a client may leave out, but that Hermes' templates need."""
    parameters = deepcopy({"type": "object", "properties": {}, **function.get("parameters", {})})
    for schema in properties(parameters).values():  # gpt-oss's adds these defaults to a string.
        if schema.keys() & {"enum", "oneOf"} and not isinstance(schema.get("default", ""), str):
            cast(JsonObject, schema)["default"] = json.dumps(schema["default"])
    return function | {"description": function.get("description", ""), "parameters": parameters}


def _alternating(turns: list[Turn], system_turns: int) -> list[Turn]:
    """Neighbours of one role become one turn. A system message that has no place becomes the user's."""
    merged: list[Turn] = []
    for turn in turns:
        is_leading = not merged or (len(merged) == 1 and merged[0]["role"] == "system")
        role = "user" if turn["role"] == "system" and not (system_turns and is_leading) else turn["role"]
        if merged and merged[-1]["role"] == role != "tool" and "tool_calls" not in merged[-1]:
            turn = {**turn, "content": joined([merged.pop()["content"], turn["content"]], "\n\n")}
        merged.append({**turn, "role": role})
    return merged


def _cut(text: str) -> str:
    kept, found, rest = text.rpartition(_CUT_HERE.strip())
    if not found:
        raise bad_field("continue_final_message", "the chat template leaves the final message out")
    return text[: len(kept if rest.startswith(" ") else kept.rstrip())]  # A slice keeps its authors.


def _reasoning(prompt: str, reply: str | None, usual: Reasoning) -> Reasoning:
    """Only the prompt decides, since the model sees nothing else. `reply` is what it continues."""
    if prompt.rstrip().endswith(THINK):
        return "open"
    if reply is None:
        return "none" if prompt.rstrip().endswith(END_THINK) else usual
    if usual not in OPENED:
        return "none"
    if reply.lstrip().startswith(THOUGHTS[usual].begin) and THOUGHTS[usual].end not in reply:
        return OPENED[usual]
    return "none" if reply.strip() else usual
