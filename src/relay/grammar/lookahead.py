"""Whether the text after a string or a number shows that the value did end there.

The quote in `"echo "hi""` closes nothing, and nor does the comma in `1,000`. So a value counts as ended only
once the model has gone on as in JSON, under any schema: to the next key's colon, past the next item, or to
a closing bracket. A string could hold that bracket, so the rest of its line must then have no quote.
"""

from enum import Enum, auto
from string import ascii_letters, digits
from typing import NamedTuple

END_OF_TURN = b"\0"  # How a token with no text is read.

_SPACES = b" \t\r\n"
_IN_WORDS = (ascii_letters + digits + "+-.").encode()
_CONTROLS = bytes(range(0x20))


class Phase(Enum):
    AFTER_STRING = auto()
    AFTER_NUMBER = auto()
    AFTER_COMMA = auto()
    IN_STRING = auto()  # The next key or item.
    IN_ESCAPE = auto()
    IN_WORD = auto()  # An item with no quotes.
    AFTER_NEXT = auto()  # After that key or item.
    AFTER_BRACKET = auto()
    IN_PROSE = auto()
    ENDED = auto()  # The value did end.
    IN_DOUBT = auto()  # It may go on.


class Within(Enum):
    """What holds the value. After a closing bracket, that is not known."""

    OBJECT = auto()
    ARRAY = auto()
    UNKNOWN = auto()
    NOTHING = auto()


_ANYWHERE = frozenset(Within)
_ARRAYS, _OBJECTS = {Within.ARRAY, Within.UNKNOWN}, {Within.OBJECT, Within.UNKNOWN}
_ANY_BYTE = bytes(range(256))

# In each phase, the first row that has the byte and the container gives the next phase. With none, doubt.
_NEXT = {
    Phase.AFTER_NUMBER: (
        (b"\n", {Within.NOTHING}, Phase.ENDED),
        (_SPACES, _ANYWHERE, Phase.AFTER_NUMBER),
        (b",", _ANYWHERE, Phase.AFTER_COMMA),
        (b"]}", _ANYWHERE, Phase.ENDED),
    ),
    Phase.AFTER_STRING: (
        (b"\n", {Within.NOTHING}, Phase.ENDED),
        (_SPACES, _ANYWHERE, Phase.AFTER_STRING),
        (b",", _ANYWHERE, Phase.AFTER_COMMA),
        (b"]}", _ANYWHERE, Phase.AFTER_BRACKET),
    ),
    Phase.AFTER_COMMA: (
        (END_OF_TURN, {Within.UNKNOWN}, Phase.ENDED),
        (_SPACES, _ANYWHERE, Phase.AFTER_COMMA),
        (b'"', _ANYWHERE, Phase.IN_STRING),
        (b"}", _OBJECTS, Phase.AFTER_BRACKET),
        (b"[{", _ARRAYS, Phase.ENDED),
        (_IN_WORDS, _ARRAYS, Phase.IN_WORD),
    ),
    Phase.IN_STRING: (
        (b'"', _ANYWHERE, Phase.AFTER_NEXT),
        (b"\\", _ANYWHERE, Phase.IN_ESCAPE),
        (_CONTROLS, _ANYWHERE, Phase.IN_DOUBT),
        (_ANY_BYTE, _ANYWHERE, Phase.IN_STRING),
    ),
    Phase.IN_ESCAPE: ((b'"\\/bfnrtu', _ANYWHERE, Phase.IN_STRING),),
    Phase.IN_WORD: (
        (_IN_WORDS, _ANYWHERE, Phase.IN_WORD),
        (_SPACES, _ANYWHERE, Phase.AFTER_NEXT),
        (b",]", _ANYWHERE, Phase.ENDED),
    ),
    Phase.AFTER_NEXT: (
        (_SPACES, _ANYWHERE, Phase.AFTER_NEXT),
        (b":", _OBJECTS, Phase.ENDED),
        (b",]", _ARRAYS, Phase.ENDED),
    ),
    Phase.AFTER_BRACKET: (
        (b"\n" + END_OF_TURN, _ANYWHERE, Phase.ENDED),
        (_SPACES + b"]}", _ANYWHERE, Phase.AFTER_BRACKET),
        (b",", _ANYWHERE, Phase.AFTER_COMMA),
        (b'"', _ANYWHERE, Phase.IN_DOUBT),
        (_ANY_BYTE, _ANYWHERE, Phase.IN_PROSE),
    ),
    Phase.IN_PROSE: (
        (b"\n" + END_OF_TURN, _ANYWHERE, Phase.ENDED),
        (b'"', _ANYWHERE, Phase.IN_DOUBT),
        (_ANY_BYTE, _ANYWHERE, Phase.IN_PROSE),
    ),
}


class Lookahead(NamedTuple):
    phase: Phase
    within: Within

    @property
    def is_decided(self) -> bool:
        return self.phase not in _NEXT

    @property
    def is_in_item(self) -> bool:
        """An item may be long, and is no less an item for that."""
        return self.within is Within.ARRAY and self.phase in (Phase.IN_STRING, Phase.IN_ESCAPE)

    @property
    def is_in_key(self) -> bool:
        return self.within in _OBJECTS and self.phase is Phase.IN_STRING

    def after(self, byte: int) -> "Lookahead":
        for firsts, containers, phase in _NEXT[self.phase]:
            if byte in firsts and self.within in containers:
                return Lookahead(phase, Within.UNKNOWN if phase is Phase.AFTER_BRACKET else self.within)
        return Lookahead(Phase.IN_DOUBT, self.within)
