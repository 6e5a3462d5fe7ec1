"""gpt-oss's messages. Each has a header, which says whether it is a thought, an answer or a call."""

import re
from collections.abc import Callable

from relay.front.tools.parts import Parts
from relay.front.tools.readers.reader import Reader
from relay.front.tools.scanner import Scanner, Step
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import END_MESSAGE, HEADER_MARKS, MESSAGE

_RECIPIENT = re.compile(r"to=(functions\.)?([^\s<]+)")
_UNMARKED_ANSWER = re.compile(r"<\|channel\|>final\s+([^\s<].*)", re.DOTALL)
_HEADER = re.compile(
    r"^(<\|start\|>(assistant|user|system|developer)?)?\s*(<\|channel\|>(final|commentary|analysis)?)?\s*"
)
_FINAL = "<|channel|>final"
_OPENINGS = (*HEADER_MARKS, "to=")
_ENDS = ("<|call|>", "<|return|>", END_MESSAGE)


class HarmonyReader(Reader):
    def __init__(
        self, syntax: Syntax, scanner: Scanner, parts: Parts, thought: Callable[[str], Step[None]]
    ) -> None:
        """`thought` reads one, as far as the mark that it is given."""
        super().__init__(syntax, scanner, parts)
        self._thought = thought

    def read(self) -> Step[None]:
        """Messages, until one is a call or something has no header."""
        scanner = self._scanner
        while opening := (yield from scanner.accept_after_spaces(*_OPENINGS)):
            rest, mark = yield from scanner.text_until([MESSAGE])
            header = opening + rest
            named = yield from self._recipient(header)
            if not mark and (answer := _UNMARKED_ANSWER.search(header)):
                self._parts.text(answer[1])
            elif not (mark or named) and self._parts.is_end_of_turn:
                is_thought = "<|channel|>analysis" in header
                (self._parts.reasoning if is_thought else self._parts.text)(_HEADER.sub("", header))
            elif named and self._syntax.calls:
                yield from scanner.spaces()
                yield from self._json_arguments(named)
                yield from self._end_json_call(*_ENDS)
                break
            elif "to=" in header or ("analysis" in header and _FINAL not in header):
                # Nobody would answer a call to anything else.
                yield from self._thought(END_MESSAGE)
                yield from scanner.spaces()
            else:
                yield from self._message()
        yield from self._rest_as_text()

    def _recipient(self, header: str) -> Step[str | None]:
        """Harmony has a `python` of its own, which takes bare code. JSON for any other name is a call."""
        found = _RECIPIENT.findall(header)
        for prefix, name in found:
            if prefix or (name in self._syntax.tools and name != "python"):
                return str(name)
        no_tools = {"assistant", "user", "all", "python"}.difference(self._syntax.tools)
        if others := [name for _, name in found if name not in no_tools]:
            yield from self._scanner.spaces()
            if (yield from self._scanner.peek()) == "{":
                return str(others[0])
        return None

    def _message(self) -> Step[None]:
        """A message has ended only if another follows, or nothing. Otherwise it has quoted the mark."""
        scanner = self._scanner
        while (yield from scanner.until([END_MESSAGE], self._parts.text)):
            spaces = yield from scanner.spaces()
            opening = yield from scanner.accept(*_OPENINGS)
            is_over = opening or not (yield from scanner.peek())
            scanner.put_back(spaces + (opening or ""))
            if is_over:
                self._parts.end_message()
                return
            self._parts.text(END_MESSAGE)
