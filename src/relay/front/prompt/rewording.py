"""Rewords a conversation that a chat template was not written for, as little as will do.

Agents send tools, late system messages, and two user messages in a row. A template may refuse those, or drop
them without a word. What must always hold: nothing is left out of a prompt, and a new message does not change
how the earlier ones are worded, or their cache would be lost. So the fixes that a template needs are learned
from the template, by `_PROBES`, and not from the conversation. Each fix leaves other turns as they are.
"""

import json
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from copy import deepcopy
from enum import Flag, auto
from functools import lru_cache
from itertools import count, groupby
from typing import Literal, NamedTuple, cast

from relay.front.body.bodies import JsonObject
from relay.front.prompt.authorship import joined, own, shadow_of
from relay.front.prompt.chat_template import ChatTemplate, Turn, last_reply
from relay.front.prompt.schema_marks import partly_shown, with_schema_described
from relay.front.prompt.tool_results import beside_their_calls, in_order_of_calls
from relay.gateway.errors import ApiError, bad_field
from relay.grammar.calls.formats import CALL, END_CALL, END_THINK, MARKS, THINK, CallFormat, Marks

REMINDER, END_REMINDER = "<system-reminder>", "</system-reminder>"  # As Claude Code marks its notes.

_MARK = "Relay{}Mark"  # Letters and digits, which no template escapes or trims.
_NAME_MARK = _MARK.format("Name")
_BEFORE_TOOLS = "You can call these tools:\n<tools>\n"
_AFTER_TOOLS = "\n</tools>\n\nTo call one, reply with:\n"
# Without this, a small model answers each result with the same call again.
_AFTER_EXAMPLE = "\n\nOnce you have the results that you need, answer in plain words."
_BEFORE_RESULT = "The tool returned: "  # A model that knows no tools would copy a tag, and invent a result.
_EMPTY_THOUGHT = f"{THINK}\n\n{END_THINK}\n"

ToolStyle = Literal["as given", "filled in", "described", "in plain words"]  # The last: past calls too.
_TOOL_STYLES: tuple[ToolStyle, ...] = ("as given", "filled in", "described", "in plain words")


class Fix(Flag):
    NONE = 0
    SYSTEM_TO_FIRST_USER = auto()
    SYSTEM_TO_LAST_USER = auto()  # Where Mistral Nemo's template has it, until a reply follows.
    NOTES_APPENDED = auto()  # A later system message goes at the end of the turn before it.
    NEIGHBOURS_MERGED = auto()
    CALLS_IN_TEXT = auto()  # SmolLM3's template asks for tagged JSON, but shows only a reply's text.
    TEXT_BEFORE_CALLS = auto()  # In a turn of its own.
    ONE_CALL_A_TURN = auto()
    ANY_ORDER = auto()  # The template's demand that turns alternate is waived.
    STRAYS_TO_USER = auto()


# A template needs a fix if it shows these conversations whole only with it, given the fixes above it.
# A letter is a message: System, User, Assistant, a Call, two in Parallel, one With text, or a Tool's result.
_PROBES = {
    Fix.SYSTEM_TO_FIRST_USER: ("SU",),
    Fix.SYSTEM_TO_LAST_USER: ("SUA",),
    Fix.NEIGHBOURS_MERGED: ("SUU", "SUAAU"),
    Fix.CALLS_IN_TEXT: ("SUCT",),
    Fix.NOTES_APPENDED: ("SSU", "SUS", "SUASU", "SUCTS"),
    Fix.TEXT_BEFORE_CALLS: ("SUWT", "SUWTAU"),
    Fix.ONE_CALL_A_TURN: ("SUPTT",),
    Fix.ANY_ORDER: ("SAU", "SUCTU", "SUWTAU"),
}
_PROBE_TOOL = {"name": "f", "description": "Does it.", "parameters": {"type": "object", "properties": {}}}

# What is added, in turn, for a conversation that fails where the probes did not.
_EVERY_LATER_FIX = ~(Fix.SYSTEM_TO_FIRST_USER | Fix.SYSTEM_TO_LAST_USER | Fix.CALLS_IN_TEXT)
_LAST_RESORTS = (
    Fix.NONE,
    Fix.STRAYS_TO_USER,
    Fix.TEXT_BEFORE_CALLS | Fix.ONE_CALL_A_TURN | Fix.ANY_ORDER,
    _EVERY_LATER_FIX,
    _EVERY_LATER_FIX | Fix.SYSTEM_TO_FIRST_USER,
)


class Wording(NamedTuple):
    template: ChatTemplate
    tool_style: ToolStyle
    fixes: Fix
    partly_shown: frozenset[int] = frozenset()  # These tools get their schemas in their descriptions too.
    hides_names: bool = False  # Of the messages' authors.
    has_empty_thoughts: bool = False  # The template writes them, as SmolLM3's does under /no_think.

    @property
    def call_format(self) -> CallFormat:
        """The one that the prompt asks for. In Harmony any other is inside a message, where none is read."""
        own_format = self.template.call_format
        keeps_own = self.tool_style != "in plain words" or own_format is CallFormat.HARMONY
        return own_format if own_format and keeps_own else CallFormat.TAGGED_JSON

    def applied(self, turns: list[Turn], tools: list[JsonObject]) -> tuple[list[Turn], list[JsonObject]]:
        """What the template is given."""
        tools = [with_schema_described(t) if at in self.partly_shown else t for at, t in enumerate(tools)]
        turns = list(beside_their_calls(turns))
        if Fix.ONE_CALL_A_TURN not in self.fixes:
            turns = list(in_order_of_calls(turns))
        if Fix.NOTES_APPENDED in self.fixes:
            turns = _with_notes_appended(turns)
        if Fix.STRAYS_TO_USER in self.fixes:
            turns = list(_without_strays(turns)) or turns
        if self.tool_style == "in plain words":
            turns = _calls_in_turns_of_text(turns)
        elif Fix.CALLS_IN_TEXT in self.fixes and self.call_format is CallFormat.TAGGED_JSON:
            needs_thoughts = self.template.reasoning == "possible" and not self.has_empty_thoughts
            turns = _calls_in_turns_of_text([*map(_with_empty_thought, turns)] if needs_thoughts else turns)
        if self.tool_style in ("described", "in plain words") or not self.template.shows_tools:
            turns, tools = _with_tools_described(turns, tools, MARKS[self.call_format]), []
        elif self.tool_style == "filled in":
            tools = [tool | {"function": _filled_in(tool["function"])} for tool in tools]
        for fix, reword in _ON_TURNS.items():
            turns = list(reword(turns)) if fix in self.fixes else turns
        if self.template.call_format is CallFormat.DEEPSEEK_R1:  # It shows a call only beside no content.
            turns = [each | {"content": each["content"] or None} if _calls(each) else each for each in turns]
        return turns, tools

    def prompt(self, turns: list[Turn], tools: list[JsonObject], variables: JsonObject) -> str:
        turns, tools = self.applied(turns, tools)
        offered = {"tools": tools} if tools else {}
        return self.template.render(turns, Fix.ANY_ORDER in self.fixes, **variables, **offered)


class _Arguments(JsonObject):
    """Most templates take a call's arguments for an object. DeepSeek's add them to a string."""

    def __radd__(self, text: str) -> str:
        return joined([text, json.dumps(self, ensure_ascii=False)])


def in_own_style(turns: list[Turn], template: ChatTemplate) -> list[Turn]:
    """Past calls and thoughts as the template's family has them, in every wording."""
    if template.numbers_calls_by_turn:  # Its ids would no longer show which turn a result is for.
        turns = list(beside_their_calls(turns))
    if template.call_format:
        call_id = MARKS[template.call_format].call_id
        turns = list(_with_own_calls(turns, call_id, template.numbers_calls_by_turn))
    return list(_with_harmonys_thoughts(turns)) if template.call_format is CallFormat.HARMONY else turns


def fit(template: ChatTemplate, turns: list[Turn], tools: list[JsonObject], variables: JsonObject) -> Wording:
    """The first wording that the template accepts, and of which it leaves nothing out."""
    turns, marked_tools, marks = _with_marks(turns, tools)
    named = {at for at, turn in enumerate(turns) if "name" in turn and turn["role"] != "tool"}
    turns = [turn | {"name": _NAME_MARK} if at in named else turn for at, turn in enumerate(turns)]
    refusal = bad_field("messages", "the model's chat template leaves out some of them, or a tool")
    for style in _TOOL_STYLES if template.call_format else _TOOL_STYLES[-1:]:
        needed = _needed_fixes(template, style, has_tools=bool(tools))
        for fixes in dict.fromkeys(needed | more for more in _LAST_RESORTS):
            wording = Wording(template, style, fixes)
            try:
                if marks <= _marks_in(text := wording.prompt(turns, marked_tools, variables)):
                    return wording._replace(
                        partly_shown=_partly_shown(wording, tools, variables),
                        hides_names=text.count(_NAME_MARK) < len(named),
                        has_empty_thoughts=2 * _EMPTY_THOUGHT in shadow_of(text),
                    )
            except ApiError as error:
                refusal = error
    raise refusal


def _partly_shown(wording: Wording, tools: list[JsonObject], variables: JsonObject) -> frozenset[int]:
    """It goes by a probe, so that no message changes the answer."""
    if not tools or wording.tool_style in ("described", "in plain words"):
        return frozenset()
    return partly_shown(tools, lambda marked: wording.prompt(_probe("SU"), marked, variables))


@lru_cache(maxsize=64)
def _needed_fixes(template: ChatTemplate, style: ToolStyle, *, has_tools: bool) -> Fix:
    fixes = Fix.NONE
    for fix, shapes in _PROBES.items():
        without, fixed = Wording(template, style, fixes), Wording(template, style, fixes | fix)
        if any(not _shows(without, each, has_tools) and _shows(fixed, each, has_tools) for each in shapes):
            fixes |= fix
    return fixes


def _shows(wording: Wording, shape: str, has_tools: bool) -> bool:
    """Whether nothing of it is left out, and a system message at its end moves nothing before it."""
    offered = [{"type": "function", "function": _PROBE_TOOL}] * has_tools
    turns, tools, marks = _with_marks(in_own_style(_probe(shape), wording.template), offered)
    variables = {"add_generation_prompt": True}
    with suppress(ApiError):
        text = wording.prompt(turns, tools, variables)
        if shape.endswith("S"):
            before, last, _ = wording.prompt(turns[:-1], tools, variables).partition(turns[-2]["content"])
            if not text.startswith(before + last):
                return False
        return marks <= _marks_in(text)
    return False


def _probe(shape: str) -> list[Turn]:
    roles, numbers = {"S": "system", "U": "user", "T": "tool"}, count()
    turns: list[Turn] = []
    unanswered: list[str] = []
    for letter in shape:
        turn: Turn = {"role": roles.get(letter, "assistant"), "content": "" if letter in "CP" else letter}
        if letter in "CWP":
            unanswered = [f"call{next(numbers):05}" for _ in range(1 + (letter == "P"))]
            call = {"name": _PROBE_TOOL["name"], "arguments": {}}
            calls = [{"id": each, "type": "function", "function": dict(call)} for each in unanswered]
            turn |= {"tool_calls": calls, "reasoning_content": "Hm."}
        turns.append(turn | ({"tool_call_id": unanswered.pop(0)} if letter == "T" else {}))
    return turns


def _with_marks(turns: list[Turn], tools: list[JsonObject]) -> tuple[list[Turn], list[JsonObject], set[str]]:
    """With a mark on every message, call and tool, by which to tell what a template drops."""
    marks = map(_MARK.format, numbers := count())
    turns, tools = [_marked_turn(turn, marks) for turn in turns], [_marked(tool, marks) for tool in tools]
    return turns, tools, set(map(_MARK.format, range(next(numbers))))


def _marks_in(text: str) -> set[str]:
    return set(re.findall(_MARK.format(r"\d+"), text))


def _marked_turn(turn: Turn, marks: Iterator[str]) -> Turn:
    """The mark goes last, because templates cut past reasoning off the front of a reply."""
    calls = (
        {"tool_calls": [_marked(call, marks) for call in turn["tool_calls"]]} if "tool_calls" in turn else {}
    )
    return turn | calls | {key: turn[key] + next(marks) for key in ("content", "thinking") if turn.get(key)}


def _marked(tool_or_call: JsonObject, marks: Iterator[str]) -> JsonObject:
    function = tool_or_call["function"]
    marked = {key: function[key] + next(marks) for key in ("name", "description") if key in function}
    return tool_or_call | {"function": function | marked}


def _with_own_calls(turns: list[Turn], pattern: str, is_numbered_by_turn: bool) -> Iterator[Turn]:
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


def _calls(turn: Turn) -> list[JsonObject]:
    return cast(list[JsonObject], turn.get("tool_calls", []))


def _with_notes_appended(turns: list[Turn]) -> list[Turn]:
    """As a user's turn, a note would end the assistant's, and templates then drop its thoughts.

    A note that follows the assistant's own words waits for the next turn, or else is the user's.
    """
    kept: list[Turn] = []
    notes: list[str] = []
    for turn in turns:
        if turn["role"] == "system" and kept:
            notes.append(turn["content"])
        elif notes and turn["role"] == "user":
            kept.append(turn | {"content": _paragraphs(*notes, turn["content"])})
            notes = []
        elif notes and turn["role"] == "assistant":
            kept += [{"role": "user", "content": _paragraphs(*notes)}, turn]
            notes = []
        else:
            kept.append(turn)
        if notes and (last := kept[-1])["role"] != "assistant":
            said = map(_as_reminder, notes) if last["role"] == "tool" else notes
            kept[-1], notes = last | {"content": _paragraphs(last["content"], *said)}, []
    return [*kept, {"role": "user", "content": _paragraphs(*notes)}] if notes else kept


def _as_reminder(note: str) -> str:
    """So that it does not pass for a part of the tool's output."""
    return note if note.lstrip().startswith(REMINDER) or not note else f"{REMINDER}\n{note}\n{END_REMINDER}"


def _paragraphs(*texts: str) -> str:
    return joined(filter(None, texts), "\n\n")


def _system_to_first_user(turns: list[Turn]) -> list[Turn]:
    if turns[0]["role"] != "system":
        return turns
    if len(turns) == 1 or turns[1]["role"] != "user":
        return [turns[0] | {"role": "user"}, *turns[1:]]
    return _system_to_user_at(1, turns)


def _system_to_last_user(turns: list[Turn]) -> list[Turn]:
    users = [at for at, turn in enumerate(turns) if turn["role"] == "user"]
    if users and turns[0]["role"] == "system":
        return _system_to_user_at(users[-1], turns)
    return _system_to_first_user(turns)


def _system_to_user_at(at: int, turns: list[Turn]) -> list[Turn]:
    both = turns[at] | {"content": _paragraphs(turns[0]["content"], turns[at]["content"])}
    return [*turns[1:at], both, *turns[at + 1 :]]


def _with_neighbours_merged(turns: list[Turn]) -> Iterator[Turn]:
    """Calls and results stay as they are."""
    for (role, has_calls), run in groupby(turns, lambda turn: (turn["role"], bool(_calls(turn)))):
        together = list(run)
        if role == "tool" or has_calls:
            yield from together
        else:
            yield together[-1] | {"content": _paragraphs(*(turn["content"] for turn in together))}


def _with_text_before_calls(turns: list[Turn]) -> Iterator[Turn]:
    for turn in turns:
        if turn["content"] and _calls(turn):
            yield from (_without_calls(turn), _only(_calls(turn)))
        else:
            yield turn


def _with_one_call_a_turn(turns: list[Turn]) -> Iterator[Turn]:
    """Each goes before its result. The first has the text and the thought."""
    unanswered: list[JsonObject] = []
    said: Turn = {}
    for turn in turns:
        if turn["role"] != "tool":
            due, unanswered = unanswered, []
        else:
            ids = [call["id"] for call in unanswered]
            at = ids.index(turn["tool_call_id"]) if turn.get("tool_call_id") in ids else 0
            due = [unanswered.pop(at)] if unanswered else []
        for call in due:
            yield _only([call]) | said
            said = {}
        if _calls(turn):
            unanswered, said = list(_calls(turn)), _without_calls(turn)
        else:
            yield turn
    yield from (_only([call]) | ({} if at else said) for at, call in enumerate(unanswered))


def _only(calls: list[JsonObject]) -> Turn:
    return {"role": "assistant", "content": "", "tool_calls": calls}


def _without_calls(turn: Turn) -> Turn:
    return {field: value for field, value in turn.items() if field != "tool_calls"}


def _without_strays(turns: list[Turn]) -> Iterator[Turn]:
    """A result that does not follow its call comes from the user. A reply that says nothing is left out."""
    ids: set[str] = set()
    for turn in turns:
        if turn["role"] == "tool" and turn.get("tool_call_id") in ids:
            yield turn
        elif turn["role"] != "assistant" or turn["content"] or "tool_calls" in turn:
            ids = ids | {call["id"] for call in turn["tool_calls"]} if "tool_calls" in turn else set()
            yield _from_the_user([turn]) if turn["role"] == "tool" else turn


def _calls_in_turns_of_text(turns: list[Turn]) -> list[Turn]:
    """For a template that shows no calls: tagged JSON, spelled out in ordinary messages."""
    plain: list[Turn] = []
    for is_result, run in groupby(turns, lambda turn: turn["role"] == "tool"):
        if is_result:
            results = (joined([own(_BEFORE_RESULT), turn["content"]]) for turn in run)
            plain.append({"role": "user", "content": joined(results, "\n")})
        else:
            plain += map(_calls_in_plain_words, run)
    return plain


def _from_the_user(results: Iterable[Turn]) -> Turn:
    quoted = (_between("<tool_response>", turn["content"], "</tool_response>") for turn in results)
    return {"role": "user", "content": joined(quoted, "\n")}


def _calls_in_plain_words(turn: Turn) -> Turn:
    calls = (json.dumps(call["function"], ensure_ascii=False) for call in turn.get("tool_calls", ()))
    parts = [turn.get("thinking"), turn["content"], *(_between(CALL, call, END_CALL) for call in calls)]
    return _without_calls(turn) | {"content": joined(filter(None, parts), "\n")}


def _with_empty_thought(turn: Turn) -> Turn:
    """After a call with no thought, SmolLM3 calls again. After its own, it answers inside the next one.

    The measurements are in journal/wording-a-result.md.
    """
    if not _calls(turn) or turn["content"].lstrip().startswith(THINK):
        return turn
    return turn | {"thinking": own(_EMPTY_THOUGHT.removesuffix("\n"))}


def _between(opening: str, text: str, closing: str) -> str:
    return joined([own(opening), text, own(closing)], "\n")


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
    prompt = joined([own(_BEFORE_TOOLS), listed, own(_AFTER_TOOLS + example + _AFTER_EXAMPLE)])
    if turns[0]["role"] == "system":
        prompt, turns = joined([turns[0]["content"], prompt], "\n\n"), turns[1:]
    return [{"role": "system", "content": prompt}, *turns]


def _filled_in(function: JsonObject) -> JsonObject:
    """With the fields that a client may leave out, but that Hermes' templates need."""
    parameters = deepcopy({"type": "object", "properties": {}, **function.get("parameters", {})})
    declared = parameters["properties"]
    for schema in declared.values() if isinstance(declared, dict) else ():
        is_a_choice = isinstance(schema, dict) and schema.keys() & {"enum", "oneOf"}
        if is_a_choice and not isinstance(schema.get("default", ""), str):  # gpt-oss's adds it to a string.
            schema["default"] = json.dumps(schema["default"])
    return function | {"description": function.get("description", ""), "parameters": parameters}


# In the order in which they apply, once the tools have their place.
_ON_TURNS: dict[Fix, Callable[[list[Turn]], Iterable[Turn]]] = {
    Fix.TEXT_BEFORE_CALLS: _with_text_before_calls,
    Fix.ONE_CALL_A_TURN: _with_one_call_a_turn,
    Fix.NEIGHBOURS_MERGED: _with_neighbours_merged,
    Fix.SYSTEM_TO_FIRST_USER: _system_to_first_user,
    Fix.SYSTEM_TO_LAST_USER: _system_to_last_user,
}
