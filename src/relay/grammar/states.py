"""States that read constrained output, a byte at a time. None ever changes, so each draft can hold one.

A state knows two languages. The *valid* one has every spelling of every valid output, and a model may write
any of it by itself. The *canonical* one is a small part of that, and a model is driven only there. A state is
*settled* if canonical text can go on from it. One that is not may be a dead end, so its tokens are tentative.
"""

from collections.abc import Sequence

from relay.grammar.quotes import is_quote

RECOGNIZER_VERSION = 4  # Part of the fingerprint. Raise it with any change that can give other tokens.
MAX_AHEAD_BYTES = 96
EVERY_BYTE = bytes(range(256))


class GrammarError(ValueError):
    """A grammar is invalid, or cannot be followed. The message is for the client."""


class TooCostly(GrammarError):
    """One token took more work than any may."""


class DeadEnd(GrammarError):
    """No canonical text can follow."""


class State:
    __slots__ = ()

    is_settled: bool = True
    takes_any_text: bool = False  # Then special tokens pass too, as in a thought.
    must_be_decided: bool = False  # Then a trial that grows too long is a dead end, and is not dropped.
    is_in_value: bool = False  # Inside a JSON number, or a string that is neither a key nor a listed label.

    @property
    def may_end(self) -> bool:
        return False

    def step(self, byte: int, canonical: bool) -> "State | None":
        """None if the byte is refused.

        With `canonical`, it is also refused if no model should be driven to it. That only refuses more: a
        byte that passes leads to the same state either way.
        """
        raise NotImplementedError

    def ahead(self) -> bytes:
        """Bytes with which all canonical text goes on.

        They need not be all such bytes: see `canonical_ahead`.
        """
        return b""

    def choices(self) -> bytes:
        """Sorted bytes, among which are all that canonical text may go on with.

        Fewer make a refusal quicker.
        """
        return EVERY_BYTE

    def finished(self, byte: int) -> "State | None":
        """If the byte shows that a valid value ends here: a state that reads on from here without adding to
        that value. What replaces a refused token is read from it. `DEAD_END` if nothing may replace the
        byte, should it be refused."""
        return None

    def stopped(self) -> "State":
        """What a replacement is read from if the refused token finishes no value. A number stops early."""
        return self


class _End(State):
    __slots__ = ()

    @property
    def may_end(self) -> bool:
        return True

    def step(self, byte: int, canonical: bool) -> None:
        return None

    def choices(self) -> bytes:
        return b""


END: State = _End()


class _DeadEnd(State):
    is_settled = False

    def step(self, byte: int, canonical: bool) -> None:
        return None


# Any replacement would alter a value of the model's own, so the output is at a dead end.
DEAD_END: State = _DeadEnd()


class Literal(State):
    """Just this text, which is not empty. A tag in it must be the model's own token, if it has one."""

    __slots__ = ("_text", "_then")

    def __init__(self, text: bytes, then: State) -> None:
        assert text
        self._text, self._then = text, then

    def step(self, byte: int, canonical: bool) -> State | None:
        is_next = byte == self._text[0] and not is_quote(byte, self._text)
        return literal(self._text[1:], self._then) if is_next else None

    def ahead(self) -> bytes:
        return self._text

    def choices(self) -> bytes:
        return self._text[:1]


def literal(text: bytes, then: State) -> State:
    return Literal(text, then) if text else then


def read(state: State, text: Sequence[int], canonical: bool = False) -> State | None:
    """The state after the text. Canonical text passes only through settled states."""
    for byte in text:
        after = state.step(byte, canonical)
        if after is None or (canonical and not after.is_settled):
            return None
        state = after
    return state


def canonical_ahead(state: State) -> tuple[bytes, State]:
    """The text with which all canonical text goes on, up to the next choice, and the state after it."""
    text = b""
    while len(text) < MAX_AHEAD_BYTES and not state.may_end:
        piece = state.ahead()[:MAX_AHEAD_BYTES]
        if not piece or (after := read(state, piece, canonical=True)) is None:
            break
        text, state = text + piece, after
    return text, state
