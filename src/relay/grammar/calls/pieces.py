"""The states that formats are put together from: white space, choices, and rare spellings."""

import math
import re
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from os.path import commonprefix

from relay.grammar.quotes import is_quote
from relay.grammar.schema.structure import MAX_SPACES
from relay.grammar.states import END, Literal, State
from relay.grammar.work import spend

SPACES = frozenset(b" \t\r\n")


class _Nothing(State):
    is_settled = False

    def step(self, byte: int, canonical: bool) -> None:
        return None


NOTHING: State = _Nothing()


class Alias(State):
    """Reads just as another state does."""

    state: State

    @property
    def may_end(self) -> bool:
        return self.state.may_end

    def step(self, byte: int, canonical: bool) -> State | None:
        return self.state.step(byte, canonical)

    def ahead(self) -> bytes:
        return self.state.ahead()

    def finished(self, byte: int) -> State | None:
        return self.state.finished(byte)

    def stopped(self) -> State:
        return self.state.stopped()


class Later(Alias):
    """A settled state that is made when it is reached, so that a format may loop."""

    def __init__(self, make: Callable[[], State]) -> None:
        self._make = make

    @cached_property
    def state(self) -> State:  # type: ignore[override]
        return self._make()


class Decided(Alias):
    """What came before can no longer be prose: it opened a call, or a thought."""

    def __init__(self, state: State) -> None:
        self.state, self.is_settled = state, state.is_settled


class Gap(State):
    """Any white space, or none. `canonical` is what remains of the canonical spelling."""

    __slots__ = ("_canonical", "_count", "_then", "is_settled")

    def __init__(self, then: State, canonical: bytes = b"", count: int = 0) -> None:
        self._then, self._canonical, self._count, self.is_settled = then, canonical, count, then.is_settled

    @property
    def may_end(self) -> bool:
        return self._then.may_end

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte not in SPACES:
            return None if canonical and self._canonical else self._then.step(byte, canonical)
        is_canonical = self._canonical[:1] == bytes([byte])
        if self._count == MAX_SPACES or (canonical and not is_canonical):
            return None
        return Gap(self._then, self._canonical[1:] if is_canonical else b"", self._count + 1)

    def ahead(self) -> bytes:
        return self._canonical or self._then.ahead()


BLANK_END: State = Gap(END)


class Rare(State):
    """A spelling that a model may choose, and is never driven to. It is tentative for so many bytes that are
    no white space, or until it is `Decided`."""

    __slots__ = ("_bytes", "_state")

    is_settled = False

    def __init__(self, state: State, for_bytes: float = math.inf) -> None:
        self._state, self._bytes = state, for_bytes

    @property
    def may_end(self) -> bool:
        return self._state.may_end

    def step(self, byte: int, canonical: bool) -> State | None:
        if canonical or (after := self._state.step(byte, False)) is None:
            return None
        left = self._bytes - (byte not in SPACES)
        return after if not left else decision_in([after]) or Rare(after, left)


def rare(mark: str, then: State) -> State:
    """After any white space."""
    return Rare(Gap(marked(mark, then)), len("".join(mark.split()).encode()))


class Quoted(State):
    """This tag, spelled in ordinary tokens though it has one of its own."""

    __slots__ = ("_tag", "_then")

    def __init__(self, tag: str, then: State) -> None:
        self._tag, self._then = tag.encode(), then

    def step(self, byte: int, canonical: bool) -> State | None:
        return Literal(self._tag[1:], self._then) if is_quote(byte, self._tag) else None


class Either(State):
    __slots__ = ("is_settled", "options", "takes_any_text")

    def __init__(self, options: Sequence[State]) -> None:
        self.options = options
        self.is_settled = any(each.is_settled for each in options)
        self.takes_any_text = any(each.takes_any_text for each in options)

    @property
    def may_end(self) -> bool:
        return any(each.may_end for each in self.options)

    def step(self, byte: int, canonical: bool) -> State | None:
        spend(len(self.options))
        if canonical and not any(_takes_as_canonical(each, byte) for each in self.options):
            return None
        return _one_of(each.step(byte, False) for each in self.options)

    def ahead(self) -> bytes:
        return commonprefix([each.ahead() for each in self.options if each.is_settled]) or b""  # noqa: RUF071

    def finished(self, byte: int) -> State | None:
        return _one_of(each.finished(byte) for each in self.options)

    def stopped(self) -> State:
        return either(*(each.stopped() for each in self.options))


def either(*options: State | None) -> State:
    return _one_of(options) or NOTHING


def options_of(states: Iterable[State | None]) -> list[State]:
    found: list[State] = []
    for state in states:
        if isinstance(state, Either):
            found += state.options
        elif state is not None and state is not NOTHING:
            found.append(state)
    return found


def decision_in(states: Iterable[State]) -> Decided | None:
    return next((each for each in options_of(states) if isinstance(each, Decided)), None)


def _one_of(states: Iterable[State | None]) -> State | None:
    options = options_of(states)
    return Either(options) if len(options) > 1 else options[0] if options else None


def _takes_as_canonical(state: State, byte: int) -> bool:
    return state.is_settled and (after := state.step(byte, True)) is not None and after.is_settled


def marked(marks: str, then: State) -> State:
    """Any white space may stand for their newlines, and between two of their tags."""
    for piece in reversed(re.findall(r"\n+|\0|[^\n\0]+", marks.replace("><", ">\0<"))):
        is_gap = piece[0] in "\n\0"
        then = Gap(then, piece.strip("\0").encode()) if is_gap else Literal(piece.encode(), then)
    return then
