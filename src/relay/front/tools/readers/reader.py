"""What the readers of all formats share."""

from abc import ABC, abstractmethod

from relay.front.tools.parts import Parts, require
from relay.front.tools.scanner import Scanner, Step, Trimmed
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import MARKS, NOT_PROSE, SEPARATORS, CallFormat, lines_of


class Reader(ABC):
    def __init__(self, syntax: Syntax, scanner: Scanner, parts: Parts) -> None:
        self._syntax, self._scanner, self._parts = syntax, scanner, parts
        self._marks = MARKS[syntax.calls or CallFormat.HARMONY]  # Only its messages are read without tools.

    @abstractmethod
    def read(self) -> Step[None]:
        """All the rest of the output: text and calls."""

    def _rest_as_text(self) -> Step[None]:
        yield from self._scanner.until((), self._parts.text)

    def _pass_over(self, *marks: str) -> Step[None]:
        for line in lines_of(*marks):
            if (yield from self._scanner.accept_even_if_cut(line)) and self._scanner.has_token(line):
                self._parts.is_closed_by_token = True

    def _has_neighbour(self, *openings: str) -> Step[bool]:
        """Whether another call follows inside the same tag. If so, takes what parts them."""
        scanner = self._scanner
        taken = yield from scanner.spaces()
        taken += ((yield from scanner.accept(*SEPARATORS)) or "") + (yield from scanner.spaces())
        opening = yield from scanner.accept(*openings)
        scanner.put_back(opening or taken)
        return bool(opening)

    def _json_arguments(self, name: str) -> Step[None]:
        self._parts.begin_call(name)
        is_object = (yield from self._scanner.peek()) == "{"
        require(is_object and (yield from self._scanner.json_value(self._parts.arguments)))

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
            require(not following or ("\n" in taken and following not in NOT_PROSE))
        scanner.put_back(taken + (mark or ""))
        self._parts.close_call()


class MarkedReader(Reader):
    """For the formats in which each call has an opening mark, and text may come between calls."""

    def read(self) -> Step[None]:
        """A call may begin at any line of its opening: Qwen3-Coder often leaves out the outer tag."""
        marks, parts = self._marks, self._parts
        opening, text = marks.opening, Trimmed(parts.text)
        while mark := (yield from self._next_opening(text)):
            if (unused := (yield from self._after_opening(opening[opening.index(mark) + 1 :]))) is not None:
                text.flush()
                parts.text(mark + unused)
                continue
            text = Trimmed(parts.text)
            yield from self._pass_over(marks.end_call, marks.end)
            yield from self._scanner.spaces()
        text.flush()

    def _next_opening(self, text: Trimmed) -> Step[str | None]:
        """Passes on the text before it, with any call that is only quoted."""
        scanner, opening, around = self._scanner, self._marks.opening, self._marks.quoted_whole or ()
        closing = filter(scanner.has_token, lines_of(self._marks.end_call, self._marks.end))
        marks, is_in_quote = [*opening, *closing], False
        while mark := (yield from scanner.until(marks, text, or_quoted=around)):
            if scanner.is_quote(mark):
                is_in_quote = mark in opening
            elif mark not in opening:
                self._parts.is_closed_by_token = False  # The first such token may have been inside a value.
            elif scanner.has_token(mark) or not is_in_quote:
                break
            for char in mark:
                text(char)
        return mark

    def _after_opening(self, lines: list[str]) -> Step[str | None]:
        taken = ""
        for line in lines:
            taken += yield from self._scanner.spaces()
            if not (yield from self._scanner.accept(line)):
                return taken
            taken += line
        unused = yield from self._calls()
        return None if unused is None else taken + unused

    @abstractmethod
    def _calls(self) -> Step[str | None]:
        """Those inside one tag, up to its closing mark. If there is none, returns the text that it took."""
