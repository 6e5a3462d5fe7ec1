"""Splits a model's output into reasoning, text and tool calls, as it streams.

What must always hold: the parts are a function of the text, of where tags' own tokens lie in it, and of how
it ended, however it is cut. What looks like the start of a call but never names a tool is passed on as text,
so that nothing is lost. A call that is not whole ends the output.
"""

from collections.abc import Callable, Collection
from contextlib import suppress

from msgspec.structs import replace

from relay.front.tools.parts import Call, Delta, NotWhole, OneCallTooMany, Parts, require
from relay.front.tools.readers.harmony import HarmonyReader
from relay.front.tools.readers.named import NamedReader
from relay.front.tools.readers.objects import BareReader, ListReader, TaggedReader
from relay.front.tools.readers.reader import Reader
from relay.front.tools.readers.tags import TagsReader
from relay.front.tools.scanner import Scanner, Sink, Step, Trimmed
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import HEADER_MARKS, MARKS, THOUGHTS, CallFormat


class OutputParser:
    def __init__(self, syntax: Syntax, tags: Collection[str] = ()) -> None:
        """`tags` are those that have a token."""
        self.is_done = False  # It wants no more text.
        self.parts = Parts(syntax)
        self._syntax = syntax
        self._scanner = Scanner(tags)
        self._parse = self._output()
        next(self._parse)

    def note_tag(self, start: int) -> None:
        """The token of a tag begins at this character of the whole text, which has yet to be fed."""
        self._scanner.tag_starts.add(start)

    def feed(self, text: str, *, is_last: bool = False, is_end_of_turn: bool = False) -> list[Delta]:
        """The last text is the `end_of_turn` if the model ended it, and no stop or limit of the request's."""
        for char in text:
            self._send(char)
        self.parts.is_end_of_turn = is_end_of_turn
        while is_last and not self.is_done:
            self._send("")
        return self.parts.take_deltas()

    def _send(self, char: str) -> None:
        try:
            self._parse.send(char)
        except (StopIteration, NotWhole, OneCallTooMany):
            self.is_done = True

    def _output(self) -> Step[None]:
        syntax = self._syntax
        if syntax.reasoning == "harmony":
            yield from HarmonyReader(syntax, self._scanner, self.parts, self._thought).read()
        else:
            yield from self._reasoning()
            if syntax.calls is None or (yield from self._is_answer(syntax.calls)):
                yield from self._plain_text()
            else:
                yield from _reader(syntax, self._scanner, self.parts, self._thought).read()
        self.parts.end()

    def _is_answer(self, form: CallFormat) -> Step[bool]:
        """Where a grammar allows calls or an answer, the opening tells which. An answer may quote a call."""
        if not self._syntax.calls_or_answer or not (opening := MARKS[form].opening):
            return False
        spaces = yield from self._scanner.spaces()
        mark = yield from self._scanner.accept(*opening)
        self._scanner.put_back(spaces + (mark or ""))
        return not mark

    def _reasoning(self) -> Step[None]:
        scanner, thought = self._scanner, THOUGHTS.get(self._syntax.reasoning)
        if not thought:
            return
        if not (begin := thought.begin) or (yield from scanner.accept_after_spaces(begin, or_quoted=[begin])):
            yield from self._thought(thought.end, thought.is_spelled or scanner.is_quote(begin))
            if (forced := self._syntax.after_thought) is not None:
                yield from scanner.accept(*filter(None, [forced]))
            elif (spaces := (yield from scanner.spaces())) != " ":
                scanner.put_back(spaces.rpartition("\n")[2])  # The first line's indentation.

    def _thought(self, end: str, is_spelled: bool = False) -> Step[None]:
        """A call inside it is only considered, unless the model ends its turn with that."""
        scanner, form, sink = self._scanner, self._syntax.calls, Trimmed(self.parts.reasoning)
        openings = HEADER_MARKS if form is CallFormat.HARMONY else MARKS[form].opening if form else ()
        self.parts.is_reasoning = True
        yield from scanner.spaces()
        or_quoted = [end] * is_spelled + [*openings[:1]] * bool(form and MARKS[form].quoted_whole)
        if (mark := (yield from scanner.until([end, *openings], sink, or_quoted))) in openings:
            scanner.put_back(mark or "")
            rest = _CallsInThought(self._syntax, scanner.from_here(), sink)
            if (yield from scanner.until([end], rest.take, or_quoted)) or not self.parts.is_end_of_turn:
                rest.release()
            else:
                self._make(rest.last_calls())
        self.parts.end_thought()

    def _make(self, calls: list[Call] | None) -> None:
        if calls is None:
            self.parts.calls += 1  # It is unfinished, and all of its text has been sent as reasoning.
            raise NotWhole
        for call in calls:
            self.parts.begin_call(call.name)
            self.parts.arguments(call.arguments)
            self.parts.close_call()

    def _plain_text(self) -> Step[None]:
        text, min_indent = self.parts.text, self._syntax.min_indent
        while (yield from self._scanner.until("\n" if min_indent else "", text)):
            spaces = "\n" + (yield from self._scanner.spaces())
            if len(spaces.rpartition("\n")[2]) < min_indent and (yield from self._scanner.peek()):
                return
            text(spaces)


class _CallsInThought(Parts):
    """Reads the rest of a thought as if it were a reply. It holds back the calls since the last prose."""

    def __init__(self, syntax: Syntax, scanner: Scanner, sink: Sink) -> None:
        super().__init__(syntax := replace(syntax, one_call=False))
        self._sink, self._scanner = sink, scanner
        self._chars: list[str] = []  # Those that are held back.
        self._considered = 0  # How many calls have prose after them.
        self._is_faulty = False
        self._parse = _reader(syntax, self._scanner, self, self._inner_thought).read()
        next(self._parse)

    def take(self, char: str) -> None:
        self._chars.append(char)
        try:
            self._parse.send(char)
        except (StopIteration, NotWhole):
            self._is_faulty = True
            self.release()
        self.take_deltas()

    def text(self, text: str) -> None:
        super().text(text)
        if text.strip():
            self._considered = self.calls
            self.release(len(self._chars) - self._scanner.unread_chars)

    def release(self, chars: int | None = None) -> None:
        for char in self._chars[:chars]:
            self._sink(char)
        del self._chars[:chars]

    def last_calls(self) -> list[Call] | None:
        """At the end of the turn. None if any call is faulty, as the last may then be inside its value."""
        self.is_end_of_turn, calls = True, None
        with suppress(NotWhole):
            require(not self._is_faulty)
            with suppress(StopIteration):
                while True:
                    self._parse.send("")
            self.end()
            calls = self.finished[self._considered :]
        if not calls:
            self.release()
        return calls

    def _inner_thought(self, end: str) -> Step[None]:
        yield from self._scanner.until([end], self.text)


def _reader(syntax: Syntax, scanner: Scanner, parts: Parts, thought: Callable[[str], Step[None]]) -> Reader:
    assert syntax.calls
    if syntax.calls is CallFormat.HARMONY:
        return HarmonyReader(syntax, scanner, parts, thought)
    by_name = TagsReader if MARKS[syntax.calls].parameter else NamedReader
    return _READERS.get(syntax.calls, by_name)(syntax, scanner, parts)


_READERS: dict[CallFormat, type[Reader]] = {
    CallFormat.TAGGED_JSON: TaggedReader,
    CallFormat.MISTRAL_LIST: ListReader,
    CallFormat.BARE_JSON: BareReader,
}
