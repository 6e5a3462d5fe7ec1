"""A tool's name, and what may stand between it and the arguments."""

import re
from bisect import bisect_left
from collections.abc import Callable, Sequence
from os.path import commonprefix

from relay.grammar.calls.pieces import NOTHING, Alias, Decided, either
from relay.grammar.quotes import is_quote
from relay.grammar.states import State
from relay.grammar.work import spend

MAX_FILLER_BYTES = 56  # Less than a trial may have tokens, so that no trial is dropped for it.


class Name(State):
    """One of some sorted names, each longer than what is `written` and beginning with that."""

    __slots__ = ("_names", "_then", "_written")

    def __init__(self, names: Sequence[bytes], then: Callable[[bytes], State], written: bytes = b"") -> None:
        self._names, self._then, self._written = names, then, written

    def step(self, byte: int, canonical: bool) -> State | None:
        spend(2 + len(self._names) // 64)
        written = self._written + bytes([byte])
        start, stop = (bisect_left(self._names, each) for each in (written, written + b"\xff"))
        if start == stop:
            return None
        is_whole = self._names[start] == written
        longer = self._names[start + is_whole : stop]
        return either(
            _Named(self._then(written)) if is_whole else None,
            Name(longer, self._then, written) if longer else None,
        )

    def ahead(self) -> bytes:
        return (commonprefix([*self._names[:1], *self._names[-1:]]) or b"")[len(self._written) :]  # noqa: RUF071


class _Named(Alias):
    """A name that the model has finished is never lengthened into another tool's."""

    def __init__(self, state: State) -> None:
        self.state = state

    def finished(self, byte: int) -> State | None:
        return self.state if self.state.step(byte, False) else None


class Filler(State):
    """What the parser passes over after a name, such as the model's own id for the call.

    It is over at its `end`, or else at the brace that opens the arguments. Only `canonical` is settled.
    """

    __slots__ = ("_canonical", "_end", "_pattern", "_then", "_written", "is_settled")

    def __init__(
        self, pattern: re.Pattern[bytes], canonical: bytes, end: bytes, then: State, written: bytes = b""
    ) -> None:
        self._pattern, self._canonical, self._end, self._then, self._written = (
            pattern,
            canonical,
            end,
            then,
            written,
        )
        self.is_settled = canonical.startswith(written)

    def step(self, byte: int, canonical: bool) -> State | None:
        if not self._end and byte == ord("{"):
            return (
                None if canonical and self._written != self._canonical else self._then.step(byte, canonical)
            )
        if self._end and is_quote(byte, self.ahead() if self.is_settled else self._end):
            return None
        written = self._written + bytes([byte])
        if len(written) > MAX_FILLER_BYTES or not self._pattern.fullmatch(written):
            return None
        if self._end and written.endswith(self._end):
            return self._then
        return Filler(self._pattern, self._canonical, self._end, self._then, written)

    def ahead(self) -> bytes:
        return self._canonical[len(self._written) :] or b"{"


class Deciding(State):
    """Where a call's opening is whole, if one of the `firsts` follows. Without them, any byte will do."""

    __slots__ = ("_firsts", "_state")

    def __init__(self, state: State, firsts: bytes) -> None:
        self._state, self._firsts = state, firsts

    def step(self, byte: int, canonical: bool) -> State | None:
        if self._firsts and byte not in self._firsts:
            return None
        after = self._state.step(byte, canonical)
        return None if canonical and after is None else Decided(after or NOTHING)

    def ahead(self) -> bytes:
        return self._state.ahead()
