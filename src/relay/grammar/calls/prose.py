"""Text that is free, in which a call or the end of a thought is watched for."""

from collections.abc import Callable, Sequence

from relay.grammar.calls import formats
from relay.grammar.calls.pieces import NOTHING, Quoted, decision_in, either
from relay.grammar.quotes import is_quote
from relay.grammar.states import Literal, State
from relay.grammar.work import spend


class Prose(State):
    """Refuses nothing. An `opening` is tried at each byte, and takes over once it is `Decided`.

    While one has a rare spelling, the text is tentative.
    """

    __slots__ = ("_begun", "_opening", "is_settled")

    takes_any_text = True

    def __init__(self, opening: State = NOTHING, begun: Sequence[State] = ()) -> None:
        self._opening, self._begun = opening, begun
        self.is_settled = all(each.is_settled for each in begun)

    @property
    def may_end(self) -> bool:
        return True

    def step(self, byte: int, canonical: bool) -> State | None:
        new = self._opening.step(byte, False)
        if new is None and not self._begun:
            return self
        spend(len(self._begun))
        begun = [*filter(None, [*(each.step(byte, False) for each in self._begun), new])]
        if decided := decision_in(begun):
            return None if decided.state is NOTHING else decided.state
        return Prose(self._opening, begun)

    def finished(self, byte: int) -> State | None:
        return either(*self._begun).finished(byte)

    def stopped(self) -> State:
        """Only a call is ever refused here, so what replaces it goes on with the call."""
        return either(*self._begun) if self._begun and self.is_settled else self


class Thought(State):
    """Any text up to the `end`, whose first byte comes only once in it. A quote ends it if `is_spelled`.

    If the reply is forced, the output may stop inside the thought only after `calls` that would do for it.
    """

    __slots__ = ("_calls", "_end", "_matched", "_since_opening", "_then", "is_spelled")

    takes_any_text = True

    def __init__(
        self,
        end: bytes,
        then: State,
        calls: State | None,
        is_spelled: bool,
        matched: int = 0,
        since_opening: State | None = None,
    ) -> None:
        self._end, self._then, self._calls, self.is_spelled = end, then, calls, is_spelled
        self._matched, self._since_opening = matched, since_opening

    @property
    def may_end(self) -> bool:
        return self._calls is None or (self._since_opening is not None and self._since_opening.may_end)

    def step(self, byte: int, canonical: bool) -> State | None:
        matched = self._matched + 1 if byte == self._end[self._matched] else int(byte == self._end[0])
        if not self.is_spelled and is_quote(byte, self._end):
            matched = 0
        if matched == len(self._end):
            return self._then
        since = self._since_opening and self._since_opening.step(byte, False)
        if since is None and self._calls and byte in b"<[":
            since = self._calls.step(byte, False)
        if matched == self._matched and since is self._since_opening:
            return self
        return Thought(self._end, self._then, self._calls, self.is_spelled, matched, since)


def whole_thought(
    marks: formats.Thought,
    then: State,
    calls: State | None = None,
    once_open: Callable[[State], State] = lambda state: state,
) -> State:
    """From its opening tag, unless the prompt has that."""
    thought = Thought(marks.end.encode(), then, calls, marks.is_spelled)
    if not marks.begin:
        return thought
    opened = Literal(marks.begin.encode(), once_open(thought))
    if marks.answer:  # Its opening is a header of several tags, which no model spells out.
        return opened
    return either(opened, Quoted(marks.begin, once_open(Thought(marks.end.encode(), then, calls, True))))
