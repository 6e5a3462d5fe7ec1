"""From messages and tools to a prompt, by way of the model's chat template. See also `rewording`."""

import json
import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import accumulate, pairwise, takewhile
from typing import NamedTuple

import pydantic_core

from relay.front.body.bodies import Conversation, Function, JsonObject, Message, Thinking, ToolCall
from relay.front.prompt.authorship import joined, plain
from relay.front.prompt.calls_as_text import with_calls_read
from relay.front.prompt.chat_template import ChatTemplate, Turn
from relay.front.prompt.rewording import fit, in_own_style
from relay.front.prompt.served_model import ServedModel
from relay.front.tools.checks import refuse_repeats
from relay.gateway.errors import bad_field
from relay.grammar.calls.formats import END_THINK, MARKS, OPENED, THINK, THOUGHTS, CallFormat, Reasoning

_CUT_HERE = "\ufdd2\ufdd2 "  # Noncharacters, and a space to show whether the template trims messages.
_HIDDEN = "\ufdd3"  # Inside a tag, so that a template does not find it.
_CHANNEL = "<|channel|>"
_STRING, _CONTROL = re.compile(r'"(?:[^"\\]|\\.)*+(?:"|\\?\Z)', re.DOTALL), re.compile(r"[\x00-\x1f]")
_NOT_FOR_CLIENTS = {"messages", "tools", "add_generation_prompt"}


class Rendered(NamedTuple):
    tokens: list[int]
    reasoning: Reasoning  # What the model may do. Some think whatever they are asked.
    before_forced: Reasoning  # What a grammar that forces a reply leaves room for.
    call_format: CallFormat
    opening: int = 0  # See `Job`.
    hides_names: bool = False  # A message has its author's name, and the template has no place for that.


def render(chat: Conversation, model: ServedModel, tenant: str | None = None) -> Rendered:
    template = model.tools_template if chat.offered else model.chat_template
    if template is None:
        problem = (
            f"'{model.name}' has no chat template; use /v1/completions, or serve it with --chat-template"
        )
        raise bad_field("messages", problem)
    turns = in_own_style([*map(_turn, _messages(chat, template, model))], template)
    tools = [*map(_described, chat.offered)]
    variables = _variables(chat)
    if template.call_format is CallFormat.HARMONY and variables.get("reasoning_effort") == "none":
        variables["reasoning_effort"] = "low"
    if chat.continue_final_message:
        turns[-1]["content"] += _CUT_HERE
    hidden = [turn for turn in turns if turn["role"] == "assistant" and _hide_mentions_of_marks(turn)]
    wording = fit(template, turns, tools, variables)
    text = wording.prompt(turns, tools, variables)
    text = _unhidden(text) if hidden else text
    if chat.continue_final_message:
        text = _cut(text)
    tokens = model.encode(model.escaped(text), add_special_tokens=chat.add_special_tokens, tenant=tenant)
    reply = chat.messages[-1].text if chat.continue_final_message else None
    reasoning = _reasoning(text, reply, template.reasoning)
    is_spared = reasoning in OPENED and not variables.get("enable_thinking", True)
    opening = _opening_tokens(chat.messages, text, tokens, model)
    before_forced: Reasoning = "none" if is_spared else reasoning
    return Rendered(tokens, reasoning, before_forced, wording.call_format, opening, wording.hides_names)


def _messages(chat: Conversation, template: ChatTemplate, model: ServedModel) -> Iterable[Message]:
    """Where a call's tag has no token, text that spells it is as good as a call."""
    form = template.call_format or CallFormat.TAGGED_JSON
    if chat.offered and any(tag in model.tags.values() for tag in MARKS[form].opening[:1]):
        return with_calls_read(chat.messages, chat.offered, form, template.reasoning)
    return chat.messages


def _opening_tokens(messages: Sequence[Message], text: str, tokens: list[int], model: ServedModel) -> int:
    """About where the last message before the first reply ends. It need only be the same in every turn."""
    asked = [each.text for each in takewhile(lambda each: each.role != "assistant", messages)]
    stop = 0
    for said in filter(None, map(str.strip, asked)):
        if (start := text.find(said, stop)) < 0:  # The template has moved it, or escaped it.
            break
        stop = start + len(said)
    stop_bytes = len(plain(text)[:stop].encode())
    ends = accumulate(map(len, map(model.token_bytes.__getitem__, tokens)))
    return len(list(takewhile(stop_bytes.__ge__, ends)))


def _variables(chat: Conversation) -> JsonObject:
    if taken := chat.chat_template_kwargs.keys() & _NOT_FOR_CLIENTS:
        raise bad_field("chat_template_kwargs", f"'{min(taken)}' is a field of the request itself")
    if chat.continue_final_message and chat.add_generation_prompt:
        raise bad_field("continue_final_message", "cannot go with add_generation_prompt")
    if chat.continue_final_message and chat.messages[-1].calls:
        raise bad_field("continue_final_message", "the final message has tool calls, which would be left out")
    prompts = chat.add_generation_prompt is not False and not chat.continue_final_message
    asked = {"reasoning_effort": chat.effort or None, "enable_thinking": chat.thinks}
    asked["clear_thinking"] = chat.thinking.clear_thinking if isinstance(chat.thinking, Thinking) else None
    thinking = {name: value for name, value in asked.items() if value is not None}
    variables: JsonObject = {"add_generation_prompt": prompts, **thinking, **chat.chat_template_kwargs}
    if "enable_thinking" in variables:
        variables.setdefault("thinking", variables["enable_thinking"])  # DeepSeek's name for it.
    return variables


def _turn(message: Message) -> Turn:
    extras = {
        "name": message.name,
        "tool_call_id": message.answered_id,
        "tool_calls": [*map(_past_call, message.calls)],
        "reasoning_content": message.thought,
    }
    role = {"developer": "system", "function": "tool"}.get(message.role, message.role)
    return {"role": role, "content": message.text, **{k: v for k, v in extras.items() if v}}


def _hide_mentions_of_marks(turn: Turn) -> bool:
    """Templates drop all of a past reply before its last `</think>`, though it may only speak of that tag.

    Only the first can end a thought: if none was sent apart, and the reply opens with one of the two tags.
    And gpt-oss's refuses a reply or a thought that speaks of its channels.
    """
    said = dict(turn)
    before, tag, rest = turn["content"].partition(END_THINK)
    ends_thought = "reasoning_content" not in turn and turn["content"].lstrip().startswith((THINK, END_THINK))
    kept, rest = (before + tag, rest) if ends_thought else ("", turn["content"])
    turn["content"] = kept + _hidden(END_THINK, rest)
    turn |= {key: _hidden(_CHANNEL, turn[key]) for key in ("content", "thinking") if key in turn}
    return turn != said


def _hidden(mark: str, text: str) -> str:
    return text.replace(mark, mark[0] + _HIDDEN + mark[1:])


def _unhidden(text: str) -> str:
    hidden = "|".join(re.escape(_hidden(mark, mark)) for mark in (END_THINK, _CHANNEL))
    cuts = [found.start() + 1 for found in re.finditer(hidden, text)]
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


def _cut(text: str) -> str:
    kept, found, rest = text.rpartition(_CUT_HERE.strip())
    if not found:
        raise bad_field("continue_final_message", "the chat template leaves the final message out")
    return text[: len(kept if rest.startswith(" ") else kept.rstrip())]  # A slice keeps its authors.


def _reasoning(prompt: str, reply: str | None, usual: Reasoning) -> Reasoning:
    """Only the prompt decides, since the model sees nothing else. `reply` is what it continues."""
    if prompt.rstrip().endswith(THINK) and not (reply or "").rstrip().endswith(THINK):
        return "open"
    if reply is None:
        return "none" if prompt.rstrip().endswith(END_THINK) else usual
    if usual not in OPENED:
        return "continued" if reply.strip() == THINK else "none"
    if reply.lstrip().startswith(THOUGHTS[usual].begin) and THOUGHTS[usual].end not in reply:
        return OPENED[usual]
    return "none" if reply.strip() else usual
