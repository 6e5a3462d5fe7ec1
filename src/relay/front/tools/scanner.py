"""Lets a parser of a stream be written as if it had the whole text.

A parser is a generator that is sent one character at a time. So it cannot tell how the text was cut into
chunks, and its result does not depend on that. At the end of the text it is sent "", again and again.
"""

from collections.abc import Callable, Generator, Sequence
from typing import TypeVar

MAX_SPACES = 256  # In one run. Spaces that are put back are all read again at once, on the event loop.

_Result = TypeVar("_Result")
Step = Generator[None, str, _Result]
Sink = Callable[[str], object]


class Scanner:
    def __init__(self) -> None:
        self._put_back: list[str] = []

    @property
    def unread_chars(self) -> int:
        return len(self._put_back)

    def next(self) -> Step[str]:
        return self._put_back.pop() if self._put_back else (yield)

    def put_back(self, text: str) -> None:
        self._put_back += reversed(text)

    def peek(self) -> Step[str]:
        char = yield from self.next()
        self.put_back(char)
        return char

    def spaces(self) -> Step[str]:
        taken: list[str] = []
        while (char := (yield from self.next())).isspace() and len(taken) < MAX_SPACES:
            taken.append(char)
        self.put_back(char)
        return "".join(taken)

    def accept(self, *marks: str) -> Step[str | None]:
        """Take one of these if it comes next, and otherwise nothing."""
        seen = ""
        while any(mark.startswith(seen) for mark in marks) and (char := (yield from self.next())):
            seen += char
            if seen in marks:
                return seen
        self.put_back(seen)
        return None

    def accept_after_spaces(self, *marks: str) -> Step[str | None]:
        spaces = yield from self.spaces()
        if (mark := (yield from self.accept(*marks))) is None:
            self.put_back(spaces)
        return mark

    def accept_even_if_cut(self, mark: str) -> Step[None]:
        """Take it after any spaces, or as much of it as comes before the text ends."""
        spaces, seen = (yield from self.spaces()), ""
        while seen != mark and mark.startswith(seen) and (char := (yield from self.next())):
            seen += char
        if not (seen and mark.startswith(seen)):
            self.put_back(spaces + seen)

    def until(self, marks: Sequence[str], sink: Sink) -> Step[str | None]:
        """Pass on all before the first of these marks, and take that. None means that the text ended."""
        firsts = {mark[0] for mark in marks}
        while char := (yield from self.next()):
            if char in firsts:
                self.put_back(char)
                if mark := (yield from self.accept(*marks)):
                    return mark
                char = yield from self.next()
            sink(char)
        return None

    def text_until(self, marks: Sequence[str]) -> Step[tuple[str, str]]:
        """Likewise, but returns the text too. The mark is empty if the text ended."""
        chars: list[str] = []
        mark = yield from self.until(marks, chars.append)
        return "".join(chars), mark or ""

    def json_value(self, sink: Sink) -> Step[bool]:
        """Pass on one JSON value, following only its strings and brackets. Returns whether it was whole."""
        depth = 0
        while char := (yield from self.next()):
            if char == "<" or (depth == 0 and char in ",}]"):  # A bare value has ended, or a tag has begun.
                self.put_back(char)
                return depth == 0
            sink(char)
            if char == '"' and not (yield from self._rest_of_string(sink)):
                return False
            depth += (char in "{[") - (char in "}]")
            if depth == 0 and char in '"}]':
                return True
        return False

    def _rest_of_string(self, sink: Sink) -> Step[bool]:
        is_escaped = False
        while char := (yield from self.next()):
            sink(char)
            if char == '"' and not is_escaped:
                return True
            is_escaped = char == "\\" and not is_escaped
        return False


class Trimmed:
    """A sink that holds white space back until something follows it."""

    def __init__(self, sink: Sink) -> None:
        self._sink = sink
        self._spaces: list[str] = []

    def __call__(self, char: str) -> None:
        if char.isspace():
            self._spaces.append(char)
        else:
            self.flush()
            self._sink(char)

    def flush(self) -> None:
        self._sink("".join(self._spaces))
        self._spaces.clear()
