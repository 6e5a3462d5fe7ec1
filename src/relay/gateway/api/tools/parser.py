"""Splits a model's output into reasoning, text and tool calls, as it streams.

What must always hold: the parts are a function of the text, however it is cut. What looks like the start of
a call but never names a tool is passed on as text, so that nothing is lost. A call has its `end` only
if the model closed it as its format does, with nothing left over. Any other call ends the output.

A value may hold the very marks that close its call. Only the rest of that value shows this, so a call's
`end`, and the text after it, wait for the next call or the end of the output.
"""

import json
import re
from functools import partial
from itertools import accumulate, groupby
from typing import Literal, NamedTuple

import msgspec

from relay.gateway.api.tools.scanner import Scanner, Step, Trimmed
from relay.gateway.api.tools.schemas import Parameter, parameter_named
from relay.gateway.api.tools.syntax import (
    AFTER_BARE_NAME,
    BARE_NAME,
    BEFORE_BARE_NAME,
    END_MESSAGE,
    MARKS,
    MESSAGE,
    PYTHON_TAG,
    PYTHON_WORDS,
    START_OVER,
    THOUGHTS,
    CallFormat,
    Marks,
    Syntax,
)

# A call is `call` with the tool's name, then `arguments` that join into JSON, then `end` if it was finished.
Kind = Literal["reasoning", "text", "call", "arguments", "end"]

_JSON_TYPES = {dict: "object", list: "array", bool: "boolean", int: "integer", float: "number"}
_NOT_JSON = object()
_RECIPIENT = re.compile(r"to=(functions\.)?([^\s<]+)")
_UNMARKED_ANSWER = re.compile(r"<\|channel\|>final\s+([^\s<].*)", re.DOTALL)
_TOOL_NAME = re.compile(r"[\w.:/-]+")
_CALL_NUMBER = re.compile(r":\d*$")  # A tool's name may have colons of its own.
_BARE_CALL = re.compile(BEFORE_BARE_NAME + BARE_NAME + AFTER_BARE_NAME)
_ESCAPE = re.compile(r"\\.")
_END_OF_STRING = re.compile(r'"\s*[,:}\]]')
_MEMBERS = {"name", "arguments", "id", "type"}  # Of a call in JSON. Any other may be a misplaced argument.
_HARMONY_OPENINGS = ("<|start|>", "<|channel|>", "to=")
_HARMONY_ENDS = ("<|call|>", "<|return|>", END_MESSAGE)
_STRING = r'"(?:[^"\\]|\\.)*+"'
_FLAT_OBJECT = re.compile(rf'{{\s*+{_STRING}\s*+:(?:{_STRING}|[^{{}}"\\])*+}}')
# The brace that ends a call's arguments has the last quote of a value before it, so it is none of these.
_PAIR_WITHOUT_QUOTES = re.compile(r'{[^{}"]*+}')
_MAX_NESTING = 8  # Of the JSON that prose after a call is known to quote.
# The brace after an object's last value, and what `_end_json_call` takes in place of a closing mark.
_UNMARKED_END = re.compile(r'(?:["\d\]}]|true|false|null)\s*+}(?:\s*+(?:\Z|<)|[^\S\n]*+\n\s*+[^\W\d_])')


class Delta(NamedTuple):
    kind: Kind
    text: str = ""
    call: int = 0  # Which of the output's calls it is part of.


class Call(NamedTuple):
    name: str
    arguments: str


class _NotWhole(Exception):
    """The open call was cut off, or is not written as its format has it."""


class _OneCallTooMany(Exception):
    """The output was to end with its first call."""


class OutputParser:
    def __init__(self, syntax: Syntax) -> None:
        self.is_done = False  # It wants no more text.
        self.is_reasoning = False
        self.calls = 0  # How many it has begun.
        self.finished: list[Call] = []
        self._open_call: list[str] = []  # Its name, and then the pieces of its arguments.
        self._after_call: list[str] | None = None  # The text since it was closed, if it has been.
        self._last_char = " "  # Of the text that has been passed on.
        self._is_parted = False  # From that, by a call or a message's end.
        self._syntax = syntax
        self._scanner = Scanner()
        self._deltas: list[Delta] = []
        self._parse = self._output()
        next(self._parse)

    def feed(self, text: str, *, is_last: bool = False) -> list[Delta]:
        for char in text:
            self._send(char)
        while is_last and not self.is_done:
            self._send("")
        deltas, self._deltas = self._deltas, []
        return joined(deltas)

    def _send(self, char: str) -> None:
        try:
            self._parse.send(char)
        except (StopIteration, _NotWhole, _OneCallTooMany):
            self.is_done = True

    def _emit(self, kind: Kind, text: str = "") -> None:
        assert text or kind != "call", "a call has a name"
        if kind == "call":
            self._end_closed_call()
            if self.calls and self._syntax.one_call:
                raise _OneCallTooMany
            self.calls, self._open_call = self.calls + 1, [text]
        elif kind == "arguments":
            self._open_call.append(text)
        if self._after_call is not None:
            self._after_call.append(text)
        elif kind == "text" and text:
            # Clients join all the text, and the white space around a call has been dropped.
            would_touch = self._is_parted and not (self._last_char.isspace() or text[0].isspace())
            self._deltas.append(Delta(kind, "\n" * would_touch + text))
            self._last_char, self._is_parted = text[-1], False
        elif text or kind == "end":
            self._deltas.append(Delta(kind, text, 0 if kind == "reasoning" else self.calls - 1))

    def _close_call(self) -> None:
        self._after_call, self._is_parted = [], True

    def _end_closed_call(self) -> None:
        if self._after_call is None:
            return
        assert self._syntax.calls
        text, self._after_call = "".join(self._after_call), None
        _require(not _is_rest_of_call(text, MARKS[self._syntax.calls]))
        self.finished.append(Call(self._open_call[0], "".join(self._open_call[1:])))
        self._emit("end")
        if not self._syntax.one_call and self._syntax.calls is not CallFormat.HARMONY:
            self._emit("text", text)  # Otherwise the call was to end the output.

    def _output(self) -> Step[None]:
        yield from (self._harmony() if self._syntax.reasoning == "harmony" else self._reasoning())
        if self._syntax.calls is None or (yield from self._is_answer(MARKS[self._syntax.calls])):
            yield from self._plain_text()
        elif not self.calls:
            marks = MARKS[self._syntax.calls]
            yield from (self._tagged_calls(marks) if marks.call else self._bare_calls(marks))
        self._end_closed_call()

    def _is_answer(self, marks: Marks) -> Step[bool]:
        """Where a grammar allows calls or an answer, the opening tells which. An answer may quote a call."""
        if not self._syntax.calls_or_answer or not (opening := _lines(marks.begin, marks.call)):
            return False
        spaces = yield from self._scanner.spaces()
        mark = yield from self._scanner.accept(opening[0])
        self._scanner.put_back(spaces + (mark or ""))
        return not mark

    def _reasoning(self) -> Step[None]:
        scanner, thought = self._scanner, THOUGHTS.get(self._syntax.reasoning)
        if thought and (not thought.begin or (yield from scanner.accept_after_spaces(thought.begin))):
            yield from self._thought(thought.end)
            if (forced := self._syntax.after_thought) is not None:
                yield from scanner.accept(*filter(None, [forced]))
            elif (spaces := (yield from scanner.spaces())) != " ":
                scanner.put_back(spaces.rpartition("\n")[2])  # The first line's indentation.

    def _thought(self, end: str) -> Step[None]:
        self.is_reasoning = True
        yield from self._scanner.spaces()
        yield from self._scanner.until([end], Trimmed(partial(self._emit, "reasoning")))
        self.is_reasoning = False

    def _harmony(self) -> Step[None]:
        """Messages, until one is a call or something has no header."""
        scanner = self._scanner
        while opening := (yield from scanner.accept_after_spaces(*_HARMONY_OPENINGS)):
            rest, mark = yield from scanner.text_until([MESSAGE])
            header = opening + rest
            named = yield from self._recipient(header)
            if not mark and (answer := _UNMARKED_ANSWER.search(header)):
                self._emit("text", answer[1])
            elif named and self._syntax.calls:
                yield from scanner.spaces()
                yield from self._json_arguments(named)
                yield from self._end_json_call(*_HARMONY_ENDS)
                yield from self._plain_text()
            elif "to=" in header or "analysis" in header:  # Nobody would answer a call to anything else.
                yield from self._thought(END_MESSAGE)
                yield from scanner.spaces()
            else:
                yield from self._harmony_text()

    def _recipient(self, header: str) -> Step[str | None]:
        """Harmony has a `python` of its own, which takes bare code. Only JSON is for a tool of that name."""
        for prefix, name in _RECIPIENT.findall(header):
            if not prefix and name == "python":
                yield from self._scanner.spaces()
                if (yield from self._scanner.peek()) != "{":
                    continue
            if prefix or name in self._syntax.tools:
                return str(name)
        return None

    def _harmony_text(self) -> Step[None]:
        """A message has ended only if another follows, or nothing. Otherwise it has quoted the mark."""
        scanner = self._scanner
        while (yield from scanner.until([END_MESSAGE], partial(self._emit, "text"))):
            spaces = yield from scanner.spaces()
            opening = yield from scanner.accept(*_HARMONY_OPENINGS)
            is_over = opening or not (yield from scanner.peek())
            scanner.put_back(spaces + (opening or ""))
            if is_over:
                self._is_parted = True
                return
            self._emit("text", END_MESSAGE)

    def _plain_text(self) -> Step[None]:
        text, min_indent = partial(self._emit, "text"), self._syntax.min_indent
        while (yield from self._scanner.until("\n" if min_indent else "", text)):
            spaces = "\n" + (yield from self._scanner.spaces())
            if len(spaces.rpartition("\n")[2]) < min_indent and (yield from self._scanner.peek()):
                return
            text(spaces)

    def _tagged_calls(self, marks: Marks) -> Step[None]:
        """A call may begin at any line of its opening: Qwen3-Coder often leaves out the outer tag."""
        opening, text = _lines(marks.begin, marks.call), Trimmed(partial(self._emit, "text"))
        while mark := (yield from self._scanner.until(opening, text)):
            if (unused := (yield from self._call(marks, opening[opening.index(mark) + 1 :]))) is not None:
                text.flush()
                self._emit("text", mark + unused)
                continue
            text = Trimmed(partial(self._emit, "text"))
            yield from self._pass_over(marks.end_call, marks.end)
            yield from self._scanner.spaces()
        text.flush()

    def _bare_calls(self, marks: Marks) -> Step[None]:
        scanner, opening = self._scanner, marks.begin.removesuffix("[")
        if not opening:
            yield from scanner.accept(PYTHON_TAG)
        elif (yield from scanner.until([opening], partial(self._emit, "text"))):
            opening += (yield from scanner.spaces()) + ((yield from scanner.accept("[")) or "")
        else:
            return
        separator = (marks.between or ";").strip()
        unused = yield from self._json_call()
        is_barred = self._syntax.may_start_over and not opening and _BARE_CALL.match(unused or "")
        if is_barred and (yield from scanner.accept(START_OVER)):
            unused = yield from self._json_call()
        while unused is None:
            yield from self._end_json_call("{", *_lines(marks.end), separator=separator)
            yield from self._pass_over(separator, marks.end)
            yield from self._scanner.spaces()
            unused = yield from self._json_call()
        self._emit("text", unused if self.calls else opening + unused)
        yield from self._plain_text()

    def _pass_over(self, *marks: str) -> Step[None]:
        for line in _lines(*marks):
            yield from self._scanner.accept_even_if_cut(line)

    def _call(self, marks: Marks, opening: list[str]) -> Step[str | None]:
        """From the rest of its opening. If it turns out to be no call, returns the text that it took."""
        scanner, taken = self._scanner, ""
        for line in opening:
            taken += yield from scanner.spaces()
            if not (yield from scanner.accept(line)):
                return taken
            taken += line
        if marks.named is None:
            unused = yield from self._json_call()
        else:
            unused = yield from self._named_call(marks, marks.named)
        if unused is None and not marks.parameter:
            yield from self._end_json_call(*_lines(marks.end_call, marks.end, marks.call))
        return None if unused is None else taken + unused

    def _named_call(self, marks: Marks, named: str) -> Step[str | None]:
        """If it turns out to be no call, returns the text that it took."""
        scanner, is_numbered = self._scanner, named.startswith(":#")
        name, closing = yield from scanner.text_until("\n<[{" + ("" if is_numbered else named[:1]))
        scanner.put_back(closing)
        tool = name.strip().removeprefix(marks.namespace)
        tool = _CALL_NUMBER.sub("", tool) if is_numbered else tool
        if not closing or not _TOOL_NAME.fullmatch(tool):
            return name
        if marks.parameter:
            between = (yield from scanner.accept(*_lines(named))) or ""
            between += yield from scanner.spaces()
            if tool not in self._syntax.tools and (yield from scanner.peek()) not in ("<", ""):
                return name + between  # It is prose about a tag.
            yield from self._parameters(tool, marks)
            return None
        # This may hold the model's own id for the call, but nothing of its arguments, or of the next call.
        between, mark = yield from scanner.text_until(["{", '"', *_lines(marks.call)])
        scanner.put_back(mark)
        if mark != "{" and tool not in self._syntax.tools:
            return name + between
        yield from self._json_arguments(tool)
        return None

    def _json_call(self) -> Step[str | None]:
        """If it turns out to be no call, returns the text that it took."""
        scanner, separator = self._scanner, "{"
        taken = [(yield from scanner.spaces())]
        members: dict[str, str] = {}
        # Such an answer may begin as a call does, so only its end tells them apart.
        may_be_answer = self._syntax.calls_or_answer and self._syntax.calls is CallFormat.BARE_JSON
        while (yield from scanner.accept(separator)):
            taken.append(separator)
            if (key := (yield from self._key(taken))) is None or key in members:
                return self._no_call(members, taken)
            name = self._tool_named(members.get("name"))
            if key == "arguments" and name and not may_be_answer and (yield from scanner.peek()) == "{":
                yield from self._json_arguments(name)
                yield from self._rest_of_object([*members, key])
                return None
            members[key], separator = (yield from self._json_text(taken)), ","
        name = self._tool_named(members.get("name"))
        if (
            not name
            or not self._is_call(name, members, "".join(taken))
            or not (yield from scanner.accept("}"))
        ):
            return self._no_call(members, taken)
        # The arguments came before the name, or as a string of JSON, or not at all.
        arguments = _decoded(written := members.get("arguments", "{}"))
        self._emit("call", name)
        self._emit("arguments", (arguments or "{}") if isinstance(arguments, str | None) else written)
        return None

    def _is_call(self, name: str, members: dict[str, str], text: str) -> bool:
        """Without tags a name is not enough, and beside a schema only what the grammar has for a call is."""
        if self._syntax.calls is not CallFormat.BARE_JSON:
            return members.keys() <= _MEMBERS
        if self._syntax.answer_is_any_object:  # Its grammar lets the model spell a call as it likes.
            others = {
                key: _decoded(each) for key, each in members.items() if key not in ("name", "arguments")
            }
            return members.get("arguments", "").startswith("{") and others in ({}, {"type": "function"})
        if self._syntax.calls_or_answer:
            return len(members) == 2 and text.startswith(f'{{"name": "{_escaped(name)}", "parameters": {{')
        return "arguments" in members and members.keys() <= _MEMBERS

    def _no_call(self, members: dict[str, str], taken: list[str]) -> str:
        """A faulty object is text, unless both a tag and a name say that it was to be a call."""
        if self._syntax.calls is not CallFormat.BARE_JSON and (name := self._tool_named(members.get("name"))):
            self._emit("call", name)
            raise _NotWhole
        return "".join(taken)

    def _key(self, taken: list[str]) -> Step[str | None]:
        """Takes a member as far as its value."""
        taken.append((yield from self._scanner.spaces()))
        key = _decoded((yield from self._json_text(taken)))
        if not isinstance(key, str) or not (yield from self._scanner.accept(":")):
            return None
        taken += [":", (yield from self._scanner.spaces())]
        return "arguments" if key == "parameters" else key

    def _json_text(self, taken: list[str]) -> Step[str]:
        chars: list[str] = []
        yield from self._scanner.json_value(chars.append)
        taken += [*chars, (yield from self._scanner.spaces())]
        return "".join(chars)

    def _tool_named(self, written: str | None) -> str | None:
        """Without tags, only a known name tells a call from a reply that happens to be JSON."""
        name = _decoded(written or "")
        is_tagged = self._syntax.calls is not CallFormat.BARE_JSON
        return name if name and isinstance(name, str) and (is_tagged or name in self._syntax.tools) else None

    def _json_arguments(self, name: str) -> Step[None]:
        self._emit("call", name)
        is_object = (yield from self._scanner.peek()) == "{"
        _require(is_object and (yield from self._scanner.json_value(partial(self._emit, "arguments"))))

    def _rest_of_object(self, keys: list[str | None]) -> Step[None]:
        while (yield from self._scanner.accept_after_spaces(",")):
            keys.append((yield from self._key([])))
            _require(_decoded((yield from self._json_text([]))) is not _NOT_JSON)
        _require(set(keys) <= _MEMBERS and len(set(keys)) == len(keys))
        _require((yield from self._scanner.accept_after_spaces("}")))

    def _end_json_call(self, *marks: str, separator: str = "") -> Step[None]:
        """One of `marks` must follow, perhaps after the separator; or nothing; or a line of prose.

        A stray quote or brace closes JSON too early. Only what is left over shows that.
        """
        scanner = self._scanner
        taken = yield from scanner.spaces()
        if separator and (yield from scanner.accept(separator)):
            taken += separator + (yield from scanner.spaces())
        if not (mark := (yield from scanner.accept(*marks))):
            following = yield from scanner.peek()
            _require(not following or ("\n" in taken and following.isalpha()))
        scanner.put_back(taken + (mark or ""))
        self._close_call()

    def _parameters(self, tool: str, marks: Marks) -> Step[None]:
        assert marks.parameter
        self._emit("call", tool)
        scanner, arguments, separator = self._scanner, partial(self._emit, "arguments"), ""
        (before, between, *_), declared = marks.parameter, self._syntax.tools.get(tool, {})
        arguments("{")
        while (yield from scanner.accept_after_spaces(before)):
            name = yield from self._parameter_name(between)
            arguments(f'{separator}"{_escaped(name)}": ')
            yield from self._value(parameter_named(name, declared), marks)
            separator = ", "
        _require(closing := (yield from scanner.accept_after_spaces(*_lines(marks.end_call))))
        scanner.put_back(closing or "")
        arguments("}")
        self._close_call()

    def _parameter_name(self, between: str) -> Step[str]:
        tags = _lines(between.replace("><", ">\n<"))
        name, mark = yield from self._scanner.text_until(f"\n<{tags[0][0]}")
        self._scanner.put_back(mark)
        for tag in tags:
            _require((yield from self._scanner.accept_after_spaces(tag)))
        if between.endswith("\n"):
            yield from self._scanner.accept("\n")
        return name.strip()

    def _value(self, parameter: Parameter, marks: Marks) -> Step[None]:
        """A string is passed on as it comes, since it may be a whole file."""
        assert marks.parameter
        after = marks.parameter[2]
        arguments, ends = partial(self._emit, "arguments"), [after, after.strip()]
        if parameter.types == {"string"}:
            arguments('"')
            _require((yield from self._scanner.until(ends, lambda char: arguments(_escaped(char)))))
            arguments('"')
        else:
            written, end = yield from self._scanner.text_until(ends)
            _require(end)
            arguments(_typed(written, parameter, marks))


def _require(is_as_expected: object) -> None:
    if not is_as_expected:
        raise _NotWhole


def _is_rest_of_call(text: str, marks: Marks) -> bool:
    """Whether the call could as well end in this text, which would then begin inside one of its values."""
    if marks.parameter:
        return marks.parameter[0] in text or marks.parameter[2].strip() in text
    if not (end_of_string := _END_OF_STRING.search(text)):
        return False
    outside_strings = "".join(_ESCAPE.sub("", text).split('"')[1::2])
    lacks_its_marks = any(map(_closes_unopened, (text, outside_strings)))
    return lacks_its_marks or _has_end_of_call(text, end_of_string.start(), marks)


def _has_end_of_call(text: str, start: int, marks: Marks) -> bool:
    """It counts nothing that opens, since a faulty value's quotes and braces need not pair up."""
    has_braces = text.count("}", start) >= (2 if marks.named is None else 1)
    if not marks.end_call:
        return has_braces and not _quotes_one_object(text)
    closing = "|".join(map(re.escape, _lines(marks.end_call, marks.end)))
    if re.search(rf"}}\s*({closing})", text[start:]):
        return True
    for whole in (_PAIR_WITHOUT_QUOTES, _FLAT_OBJECT):  # In this order: the second takes quotes away.
        for _ in range(_MAX_NESTING):  # A call may lack its closing mark, but prose may quote whole objects.
            text = whole.sub("0", text)
    return has_braces and bool(_UNMARKED_END.search(text))


def _quotes_one_object(text: str) -> bool:
    """Whether all of its braces and quotes belong to one object of strict JSON, which has a member."""
    before, brace, rest = text.partition("{")
    inside, _, after = rest.rpartition("}")
    quoted = _decoded(brace + inside + "}")
    return isinstance(quoted, dict) and bool(quoted) and not set(before + after) & set('{}"')


def _closes_unopened(text: str) -> bool:
    return any(
        depth < 0 for depth in accumulate(1 if each == "{" else -1 for each in re.findall("[{}]", text))
    )


def joined(deltas: list[Delta]) -> list[Delta]:
    """With neighbours of one kind as one."""
    if len(deltas) < 2:
        return deltas
    runs = groupby(deltas, lambda delta: (delta.kind, delta.call))
    return [Delta(kind, "".join(delta.text for delta in run), call) for (kind, call), run in runs]


def _lines(*marks: str) -> list[str]:
    return [line.strip() for mark in marks for line in mark.split("\n") if line]


def _typed(written: str, parameter: Parameter, marks: Marks) -> str:
    """An XML parameter as JSON. It stays a string unless it reads as another type that it may have.

    If it may be a string, it is another type only where the template would have written that just so,
    or where it is an array or an object, and its schema names that type.
    """
    types, text = parameter.types, written.strip()
    may_be_string = "string" in types or not types
    if marks.has_python_words or not may_be_string:
        text = PYTHON_WORDS.get(text, text)
    is_padded = written != written.strip() and {"[": "array", "{": "object"}.get(text[:1]) not in types
    value = _NOT_JSON if may_be_string and is_padded else _decoded(text)
    found = "null" if value is None else _JSON_TYPES.get(type(value))
    fits = "string" not in types or found in types or (found == "integer" and "number" in types)
    is_string = not fits or value is _NOT_JSON or written in parameter.strings
    return f'"{_escaped(written)}"' if is_string else text


def _decoded(text: str) -> object:
    try:
        return msgspec.json.decode(text)
    except (msgspec.DecodeError, RecursionError):
        return _NOT_JSON


def _escaped(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)[1:-1]
