"""After a string's closing quote, which the model may have meant as a part of it, as in `"echo "hi""`.

Text that JSON refuses there is on trial. The output is at a dead end if the quote opens a word, if its line
has another, or if a later one closes the string and the rest of its line is valid. Else half a command would
pass for a whole one.
"""

import re

from relay.grammar.schema.characters import QUOTE
from relay.grammar.states import END, SPOILED, State, read
from relay.grammar.work import spend

MAX_WATCHED_BYTES = 128

# What shows that the quote did end its string, whether or not the schema allows it there.
_STRING = rb'"(?:[^"\\]|\\.)*"'
_NEXT_MEMBER = re.compile(rb' *(?:\}[^"]|, *(?:\}|%b *:))' % _STRING)
_NEXT_ITEM = re.compile(rb' *(?:\][^"]|\}|, *(?:[\]\[{]|(?:%b|[-+.\w]+) *[,\]]))' % _STRING)
_NEXT_LINE = re.compile(rb' *, *[\0-\x1f]|[^"]*\n\s*(?:[\]}]|%b *:)' % _STRING)


class AfterQuote(State):
    """Reads as the state after the string does, until the text shows that the string did end."""

    __slots__ = ("_after", "_is_item", "_state", "_text", "is_settled", "must_be_decided", "takes_any_text")

    def __init__(self, after: State, is_item: bool, state: State | None = None, text: bytes = b"") -> None:
        """`state` has read the `text` that has followed the quote."""
        self._after, self._is_item, self._text = after, is_item, text
        self._state = state = state or after
        self.is_settled, self.must_be_decided = state.is_settled, state.must_be_decided
        self.takes_any_text = state.takes_any_text

    @property
    def may_end(self) -> bool:
        return self._state.may_end

    @property
    def is_stray(self) -> bool:
        return isinstance(self._state, _Stray)

    def step(self, byte: int, usual: bool) -> State | None:
        state, text = self._state.step(byte, usual), self._text + bytes([byte])
        if (_NEXT_ITEM if self._is_item else _NEXT_MEMBER).match(text) or _NEXT_LINE.match(text):
            return None if self.is_stray else state
        if not byte or len(text) > MAX_WATCHED_BYTES or state is END or isinstance(state, AfterQuote):
            return state
        if state is None and not (usual or self.is_stray or self.finished(byte) is SPOILED):
            state = read(_Stray(self._after), text)
        return state and AfterQuote(self._after, self._is_item, state, text)

    def ahead(self) -> bytes:
        return self._state.ahead()

    def choices(self) -> bytes:
        return self._state.choices()

    def finished(self, byte: int) -> State | None:
        return SPOILED if not self._text and bytes([byte]).isalnum() else self._state.finished(byte)

    def stopped(self) -> State:
        return self._state.stopped()


class _Stray(State):
    """Each of the `readings` takes one of its quotes for the end of the string.

    It has a flag, which is set once it has gone on to a closing bracket, or past another key.
    """

    __slots__ = ("_after", "_has_second_quote", "_is_first_line", "_readings", "must_be_decided")

    is_settled = False

    def __init__(
        self,
        after: State,
        readings: tuple[tuple[State, bool], ...] = (),
        is_first_line: bool = True,
        has_second_quote: bool = False,
    ) -> None:
        self._after, self._readings, self._has_second_quote = after, readings, has_second_quote
        self._is_first_line = self.must_be_decided = is_first_line

    def step(self, byte: int, usual: bool) -> State | None:
        if usual or not byte or self.finished(byte):
            return None
        spend(len(self._readings))
        readings = tuple(
            (after, has_gone_on or byte in b":]}")
            for state, has_gone_on in self._readings
            if (after := state.step(byte, False)) and not (after.must_be_decided or _is_stray(after))
        )
        is_quote, is_first_line = byte == QUOTE, self._is_first_line and byte >= 0x20
        readings += ((self._after, False),) * is_quote
        has_second_quote = self._has_second_quote or (is_quote and is_first_line)
        return _Stray(self._after, readings, is_first_line, has_second_quote)

    def finished(self, byte: int) -> State | None:
        is_cut = self._has_second_quote or any(has_gone_on for _, has_gone_on in self._readings)
        return SPOILED if byte < 0x20 and is_cut else None


def _is_stray(state: State) -> bool:
    return isinstance(state, _Stray) or (isinstance(state, AfterQuote) and state.is_stray)
