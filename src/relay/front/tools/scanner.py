"""Lets a parser of a stream be written as if it had the whole text.

A parser is a generator that is sent one character at a time. So it cannot tell how the text was cut into
chunks, and its result does not depend on that. At the end of the text it is sent "", again and again.

A mark with a tag in it is found only where the tag's own token wrote it: see `relay.grammar.quotes`.
"""

import re
from collections.abc import Callable, Collection, Generator, Sequence
from typing import TypeVar

MAX_SPACES = 256  # In one run. Spaces that are put back are all read again at once, on the event loop.

_Result = TypeVar("_Result")
Step = Generator[None, str, _Result]
Sink = Callable[[str], object]


class Scanner:
    def __init__(self, tags: Collection[str] = ()) -> None:
        """`tags` are those that have a token."""
        self.tag_starts: set[int] = set()  # Where in the text such tokens begin.
        self._tags, self._received = tags, 0
        self._put_back: list[str] = []

    def from_here(self) -> "Scanner":
        """Another, which is to be sent the rest of the same text."""
        other = Scanner(self._tags)
        other.tag_starts, other._received = self.tag_starts, self.place
        return other

    @property
    def unread_chars(self) -> int:
        return len(self._put_back)

    @property
    def place(self) -> int:
        """Of the next character, in the whole text."""
        return self._received - self.unread_chars

    def next(self) -> Step[str]:
        if self._put_back:
            return self._put_back.pop()
        char = yield
        self._received += len(char)
        return char

    def has_token(self, mark: str) -> bool:
        return any(tag in mark for tag in self._tags)

    def is_quote(self, mark: str) -> bool:
        """Whether the mark, which has just been taken, has a tag that other tokens than its own spelled."""
        start = self.place - len(mark)
        return any(tag in mark and start + mark.index(tag) not in self.tag_starts for tag in self._tags)

    def count(self, tag: str, text: str, start: int) -> int:
        """How often the text, which begins at this place, has the tag. Quotes do not count."""
        places = (start + found.start() for found in re.finditer(re.escape(tag), text))
        return sum(tag not in self._tags or place in self.tag_starts for place in places)

    def put_back(self, text: str) -> None:
        """It must be what was taken last."""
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

    def accept(self, *marks: str, or_quoted: Collection[str] = ()) -> Step[str | None]:
        """Take one of these if it comes next, and otherwise nothing. A quote will do for `or_quoted`."""
        seen = ""
        while any(mark.startswith(seen) for mark in marks) and (char := (yield from self.next())):
            seen += char
            if seen in marks and (seen in or_quoted or not self.is_quote(seen)):
                return seen
        self.put_back(seen)
        return None

    def accept_after_spaces(self, *marks: str, or_quoted: Collection[str] = ()) -> Step[str | None]:
        spaces = yield from self.spaces()
        if (mark := (yield from self.accept(*marks, or_quoted=or_quoted))) is None:
            self.put_back(spaces)
        return mark

    def accept_even_if_cut(self, mark: str) -> Step[bool]:
        """Take it after any spaces, or as much as comes before the text ends. True if it was whole."""
        spaces, seen = (yield from self.spaces()), ""
        while seen != mark and mark.startswith(seen) and (char := (yield from self.next())):
            seen += char
        if not (seen and mark.startswith(seen)) or self.is_quote(seen):
            self.put_back(spaces + seen)
            return False
        return seen == mark

    def until(self, marks: Sequence[str], sink: Sink, or_quoted: Collection[str] = ()) -> Step[str | None]:
        """Pass on all before the first of these marks, and take that. None means that the text ended."""
        firsts = {mark[0] for mark in marks}
        while char := (yield from self.next()):
            if char in firsts:
                self.put_back(char)
                if mark := (yield from self.accept(*marks, or_quoted=or_quoted)):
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
