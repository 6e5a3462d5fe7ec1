"""Text that is free, in which a call or the end of a thought is watched for."""

from collections.abc import Sequence

from relay.grammar.calls.pieces import NOTHING, decision_in, either
from relay.grammar.states import State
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
    """Any text up to the `end`, whose first byte comes only once in it.

    If the reply is forced, the output may stop inside the thought only after `calls` that would do for it.
    """

    __slots__ = ("_calls", "_end", "_matched", "_since_opening", "_then")

    takes_any_text = True

    def __init__(
        self,
        end: bytes,
        then: State,
        calls: State | None,
        matched: int = 0,
        since_opening: State | None = None,
    ) -> None:
        self._end, self._then, self._calls = end, then, calls
        self._matched, self._since_opening = matched, since_opening

    @property
    def may_end(self) -> bool:
        return self._calls is None or (self._since_opening is not None and self._since_opening.may_end)

    def step(self, byte: int, canonical: bool) -> State | None:
        matched = self._matched + 1 if byte == self._end[self._matched] else int(byte == self._end[0])
        if matched == len(self._end):
            return self._then
        since = self._since_opening and self._since_opening.step(byte, False)
        if since is None and self._calls and byte in b"<[":
            since = self._calls.step(byte, False)
        if matched == self._matched and since is self._since_opening:
            return self
        return Thought(self._end, self._then, self._calls, matched, since)
