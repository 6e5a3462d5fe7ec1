"""After a string's closing quote, which the model may have meant as a part of it, as in `"echo "hi""`.

Text that JSON refuses there is on trial to the end of its line. If it closes the string once more, and the
rest of the line is valid, the output is at a dead end. Else half a command would pass for a whole one.
"""

from relay.grammar.schema.characters import QUOTE
from relay.grammar.states import SPOILED, State
from relay.grammar.work import spend


class AfterQuote(State):
    """Reads as the state after the string does, for as long as that takes the text."""

    __slots__ = ("_after",)

    def __init__(self, after: State) -> None:
        self._after = after

    def step(self, byte: int, usual: bool) -> State | None:
        if after := self._after.step(byte, usual):
            return AfterQuote(after) if byte == ord(" ") else after
        return None if usual or byte in b",:]}" else _RestOfLine(self._after, ()).step(byte, False)

    def ahead(self) -> bytes:
        return self._after.ahead()

    def choices(self) -> bytes:
        return self._after.choices()

    def finished(self, byte: int) -> State | None:
        return self._after.finished(byte)


class _RestOfLine(State):
    """Each of the `readings` takes one of its quotes for the end of the string.

    It has a flag, which is set once it has gone on to a closing bracket, or past another key.
    """

    __slots__ = ("_after", "_readings")

    is_settled, must_be_decided = False, True

    def __init__(self, after: State, readings: tuple[tuple[State, bool], ...]) -> None:
        self._after, self._readings = after, readings

    def step(self, byte: int, usual: bool) -> State | None:
        if usual or self.finished(byte):
            return None
        spend(len(self._readings))
        readings = tuple(
            (after, has_gone_on or byte in b":]}")
            for state, has_gone_on in self._readings
            if (after := state.step(byte, False)) and not after.must_be_decided
        )
        if byte < 0x20 and not readings:
            return None
        return _RestOfLine(self._after, readings + ((self._after, False),) * (byte == QUOTE))

    def finished(self, byte: int) -> State | None:
        return SPOILED if byte < 0x20 and any(has_gone_on for _, has_gone_on in self._readings) else None
