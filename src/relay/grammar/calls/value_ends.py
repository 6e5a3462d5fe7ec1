"""After a closing tag that may be a part of its value, as in an XML file. Only what follows can tell.

What must always hold, unless the request says `steer`: no text is refused there that would have shown the
value to go on. Else a call would be driven to its end, and arrive with half a file.
"""

from bisect import bisect_left
from collections.abc import Iterable

from relay.grammar.calls.formats import Marks
from relay.grammar.calls.pieces import NOTHING, Alias
from relay.grammar.quotes import is_quote
from relay.grammar.states import DEAD_END, State


class ValueEnds:
    """One format's marks, as the parser reads them after a value."""

    def __init__(self, marks: Marks, tools: Iterable[str], *, steers: bool) -> None:
        assert marks.parameter
        self.steers = steers
        self.tag = marks.parameter[2].strip().encode()
        self.openings = tuple(each.encode() for each in (marks.parameter[0], *marks.opening))
        self.longest = max(map(len, (self.tag, *self.openings)))
        self._followers = sorted(each.encode() for each in (*marks.after_value, *marks.neighbours(tools)))

    def after_tag(self, closed: State | None, within: State) -> State:
        """Reads on as `closed` if a mark of the format comes next, and else as `within` the value."""
        return _BeforeMark(self, closed, within, ())

    def follower(self, beginning: bytes) -> bytes | None:
        at = bisect_left(self._followers, beginning)
        return next((each for each in self._followers[at : at + 1] if each.startswith(beginning)), None)


class _BeforeMark(Alias):
    def __init__(
        self, ends: ValueEnds, closed: State | None, within: State | None, begun: tuple[int, ...]
    ) -> None:
        self._ends, self._within, self._begun = ends, within, begun
        self.state = closed or NOTHING
        self.is_settled = self.state.is_settled

    def step(self, byte: int, canonical: bool) -> State | None:
        closed = self.state.step(byte, canonical)
        if canonical and closed is None:
            return None
        within = self._within and self._within.step(byte, False)
        begun = (*self._begun, byte) if self._begun or not bytes([byte]).isspace() else ()
        if (mark := self._ends.follower(bytes(begun))) is None:
            return within
        if mark != bytes(begun):
            return _BeforeMark(self._ends, closed, within, begun)
        if is_quote(begun[0], mark):
            return within
        return closed if self._ends.steers else _after_mark(self._ends, closed, mark)


def _after_mark(ends: ValueEnds, closed: State | None, latest: bytes) -> State | None:
    is_over = latest.endswith((ends.tag, *ends.openings))
    return closed if is_over else _AfterMark(ends, closed, latest[-ends.longest :])


class _AfterMark(Alias):
    """The value may hold that mark too. So text that is refused here is tentative, as far as the next tag.

    One that opens shows nothing wrong, and nor does the end of the turn. One that closes is the value's own.
    """

    def __init__(self, ends: ValueEnds, closed: State | None, latest: bytes) -> None:
        self._ends, self._latest, self.state = ends, latest, closed or NOTHING
        self.is_settled, self.takes_any_text = self.state.is_settled, self.state.takes_any_text
        self.must_be_decided = closed is None

    def step(self, byte: int, canonical: bool) -> State | None:
        closed = self.state.step(byte, canonical)
        return (
            None
            if canonical and not closed
            else _after_mark(self._ends, closed, self._latest + bytes([byte]))
        )

    def finished(self, byte: int) -> State | None:
        return (
            DEAD_END if (self._latest + bytes([byte])).endswith(self._ends.tag) else self.state.finished(byte)
        )
