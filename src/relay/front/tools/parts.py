"""The parts of an output, as its reader finds them: reasoning, text and tool calls.

What must always hold: a call has its `end` only if it is whole.

- A value may hold the very marks that close its call. Only the rest of that value shows this, so a call's
  `end`, and the text after it, wait for the next call or the end of the output.
- A *slip* is a call that can be read in only one way, though it is not written as its format has it. It
  counts only if nothing but calls comes between it and the model's own end of turn.
"""

from itertools import groupby
from typing import Literal, NamedTuple

from relay.front.tools.rest_of_value import is_rest_of_call
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import MARKS, CallFormat

# A call is `call` with the tool's name, then `arguments` that join into JSON, then `end` if it was finished.
Kind = Literal["reasoning", "text", "call", "arguments", "end"]


class Delta(NamedTuple):
    kind: Kind
    text: str = ""
    call: int = 0  # Which of the output's calls it is part of.


class Call(NamedTuple):
    name: str
    arguments: str


class NotWhole(Exception):
    """The open call was cut off, or is not written as its format has it."""


class OneCallTooMany(Exception):
    """The output was to end with its first call."""


def require(is_as_expected: object) -> None:
    if not is_as_expected:
        raise NotWhole


class Parts:
    def __init__(self, syntax: Syntax) -> None:
        self.is_reasoning = False
        self.is_end_of_turn = False  # The text has ended, and the model ended it.
        self.is_closed_by_token = False  # The last call is, and no such token has come since.
        self.calls = 0  # How many have begun.
        self.finished: list[Call] = []
        self._syntax = syntax
        self._deltas: list[Delta] = []
        self._open_call: list[str] = []  # Its name, and then the pieces of its arguments.
        self._after_call: list[str] | None = None  # The text since it was closed, if it has been.
        self._last_char = " "  # Of the text that has been passed on.
        self._is_parted = False  # From that, by a call or a message's end.
        self._has_thought = self._follows_thought = False
        self._has_slipped = False
        self._held: list[Delta] = []  # All since the first slip.
        self._held_calls: list[Call] = []

    def take_deltas(self) -> list[Delta]:
        deltas, self._deltas = self._deltas, []
        return joined(deltas)

    def reasoning(self, text: str) -> None:
        if text:
            self._add(Delta("reasoning", "\n" * self._follows_thought + text))
            self._has_thought, self._follows_thought = True, False

    def end_thought(self) -> None:
        """Clients join all the reasoning, so any more begins on a new line."""
        self.is_reasoning, self._follows_thought = False, self._has_thought

    def text(self, text: str) -> None:
        require(not (self._has_slipped and text.strip()))
        if self._after_call is not None:
            self._after_call.append(text)
        else:
            self._pass_on(text)

    def _pass_on(self, text: str) -> None:
        if text:
            # Clients join all the text, and the white space around a call has been dropped.
            would_touch = self._is_parted and not (self._last_char.isspace() or text[0].isspace())
            self._add(Delta("text", "\n" * would_touch + text))
            self._last_char, self._is_parted = text[-1], False

    def end_message(self) -> None:
        self._is_parted = True

    def begin_call(self, name: str) -> None:
        assert name, "a call has a name"
        self._end_closed_call()
        if self.calls and self._syntax.one_call and not self._has_slipped:
            raise OneCallTooMany
        self.calls, self._open_call = self.calls + 1, [name]
        self._add(Delta("call", name, self.calls - 1))

    def arguments(self, text: str) -> None:
        self._open_call.append(text)
        if text:
            self._add(Delta("arguments", text, self.calls - 1))

    def close_call(self) -> None:
        self._after_call, self._is_parted, self.is_closed_by_token = [], True, False

    def slip(self) -> None:
        """The call that was read last, or the way to the next, is a slip."""
        self._has_slipped = True

    def end(self) -> None:
        """The reader has reached the end of the text."""
        self.is_closed_by_token &= self.is_end_of_turn  # A limit may have cut off another such token.
        self._end_closed_call()
        if not self._has_slipped:
            return
        require(self.is_end_of_turn)
        self.calls = 1 if self._syntax.one_call else self.calls
        self._deltas += [delta for delta in self._held if delta.call < self.calls]
        self.finished = [*self.finished, *self._held_calls][: self.calls]

    def _add(self, delta: Delta) -> None:
        (self._held if self._has_slipped else self._deltas).append(delta)

    def _end_closed_call(self) -> None:
        if self._after_call is None:
            return
        assert self._syntax.calls
        text, self._after_call = "".join(self._after_call), None
        marks = MARKS[self._syntax.calls]
        quotes_another = self.is_closed_by_token and marks.opening[0] in text
        require(quotes_another or not is_rest_of_call(text, marks))
        call = Call(self._open_call[0], "".join(self._open_call[1:]))
        (self._held_calls if self._has_slipped else self.finished).append(call)
        self._add(Delta("end", "", self.calls - 1))
        ends_output = self._syntax.calls is CallFormat.HARMONY
        if not (ends_output or self._has_slipped):
            self._pass_on(text)


def joined(deltas: list[Delta]) -> list[Delta]:
    """With neighbours of one kind as one."""
    if len(deltas) < 2:
        return deltas
    runs = groupby(deltas, lambda delta: (delta.kind, delta.call))
    return [Delta(kind, "".join(delta.text for delta in run), call) for (kind, call), run in runs]
