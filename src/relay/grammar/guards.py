"""Where Relay may replace a refused token, unless the request says `steer`. Only its position decides.

- In a tool call: before the first value, and after the closing bracket.
- In an answer: outside its strings and numbers, or in a listed label. Whether an array goes on is left to
  the model, unless the schema leaves no choice.

Anywhere else a refusal is a dead end. So is one after a value that may not have ended: see `lookahead`.
A guard wraps a state, and takes every valid text that the state does.
"""

from relay.grammar.lookahead import END_OF_TURN, Lookahead, Phase, Within
from relay.grammar.schema.scalars import InNumber
from relay.grammar.schema.structure import CLOSE_ARRAY, COLON, BeforeValue, array_at, begins_odd_number
from relay.grammar.states import DEAD_END, State

# So much of the key that is due shows that the value before it has ended. A model that is being driven
# through a key which it does not know may never reach the colon.
TELLING_KEY_BYTES = len('"key')


class _Guard(State):
    __slots__ = ("_state", "is_settled", "must_be_decided", "takes_any_text")

    def __init__(self, state: State) -> None:
        self._state, self.is_settled = state, state.is_settled
        self.must_be_decided, self.takes_any_text = state.must_be_decided, state.takes_any_text

    @property
    def may_end(self) -> bool:
        return self._state.may_end

    def ahead(self) -> bytes:
        return self._state.ahead()

    def choices(self) -> bytes:
        return self._state.choices()

    def finished(self, byte: int) -> State | None:
        return self._state.finished(byte)

    def stopped(self) -> State:
        return self._state.stopped()


class BeforeFirstValue(_Guard):
    """A call's arguments in JSON, up to their first colon."""

    __slots__ = ("_then",)

    def __init__(self, state: State, then: State) -> None:
        """`then` follows the arguments."""
        super().__init__(state)
        self._then = then

    def step(self, byte: int, canonical: bool) -> State | None:
        after = self._state.step(byte, canonical)
        if after is None or after is self._then:
            return after
        if byte == COLON and isinstance(after, BeforeValue):
            return InCall(after, is_first=True)
        return BeforeFirstValue(after, self._then)

    def stopped(self) -> State:
        return self


class InCall(_Guard):
    """From a call's first value to where the output could end.

    Nothing is taken back, so nothing is tentative. No canonical text leads past the first place, so no
    replacement reaches in. From later ones it gives drafts.
    """

    __slots__ = ("_is_first",)

    def __init__(self, state: State, *, is_first: bool = False) -> None:
        super().__init__(state)
        self.is_settled, self._is_first = True, is_first

    def step(self, byte: int, canonical: bool) -> State | None:
        if canonical and self._is_first:
            return None
        after = self._state.step(byte, canonical)
        if after is None or after.must_be_decided:
            return None
        if after.may_end:
            return _AfterValue(after, Lookahead(Phase.AFTER_BRACKET, Within.UNKNOWN))
        if after is self._state and not self._is_first:
            return self
        return InCall(after._state if isinstance(after, InCall) else after)

    def finished(self, byte: int) -> State:
        return DEAD_END

    def stopped(self) -> State:
        return DEAD_END


class InAnswer(_Guard):
    """Anywhere in a document under a schema."""

    __slots__ = ()

    def __init__(self, state: State) -> None:
        super().__init__(state)
        self.must_be_decided = state.is_in_value

    def step(self, byte: int, canonical: bool) -> State | None:
        state = self._state
        if canonical and _is_left_to_model(state, byte):
            return None
        if isinstance(state, InNumber) and (closed := state.ended_by(byte)):
            return _after_value(closed, Phase.AFTER_NUMBER).step(byte, canonical)
        if (after := state.step(byte, canonical)) is None:
            return None
        if after is state:
            return self
        has_closed_string = state.is_in_value and byte == ord('"') and not after.is_in_value
        return _after_value(after, Phase.AFTER_STRING) if has_closed_string else InAnswer(after)

    def finished(self, byte: int) -> State | None:
        state = self._state
        if isinstance(state, InNumber) and (closed := state.ended_by(byte)):
            return _after_value(closed, Phase.AFTER_NUMBER).finished(byte) or InAnswer(closed)
        if rest := state.finished(byte):
            return InAnswer(rest)
        return DEAD_END if state.is_in_value or begins_odd_number(state, byte) else None

    def stopped(self) -> State:
        return DEAD_END if self._state.is_in_value else self


def _is_left_to_model(state: State, byte: int) -> bool:
    """All of a string after its opening quote. So are the marks of an array that could both end and go on,
    where a bracket would drop items, and a comma invent one."""
    if state.is_in_value:
        return not isinstance(state, InNumber)
    if byte not in b",]" or (items := array_at(state)) is None:
        return False
    return bool(items.closed() and items.slot()) and (byte == CLOSE_ARRAY or items.length > 0)


def _after_value(state: State, phase: Phase) -> State:
    within = Within.NOTHING if state.may_end else Within.OBJECT if array_at(state) is None else Within.ARRAY
    return _AfterValue(InAnswer(state), Lookahead(phase, within))


class _AfterValue(_Guard):
    """Reads as its state does, until the text shows that the value before it has ended."""

    __slots__ = ("_key_bytes", "_lookahead")

    def __init__(self, state: State, lookahead: Lookahead, key_bytes: int = 0) -> None:
        """`key_bytes` of the key that is due have come, counting its opening quote."""
        super().__init__(state)
        self._lookahead, self._key_bytes = lookahead, key_bytes

    def step(self, byte: int, canonical: bool) -> State | None:
        after, lookahead = self._state.step(byte, canonical), self._lookahead.after(byte)
        if lookahead.is_decided or byte in END_OF_TURN or isinstance(after, _AfterValue):
            return after
        if after is not None:
            key_bytes = self._key_bytes + 1 if lookahead.is_in_key and after.is_settled else 0
            return after if key_bytes == TELLING_KEY_BYTES else _AfterValue(after, lookahead, key_bytes)
        if canonical or self._state.finished(byte) is DEAD_END:
            return None
        return _Refused(lookahead)

    def finished(self, byte: int) -> State | None:
        """If the turn ends after text that is valid so far, none of a value can have been left out."""
        is_in_doubt = byte not in END_OF_TURN and self._lookahead.after(byte).phase is Phase.IN_DOUBT
        return DEAD_END if is_in_doubt and not self._state.step(byte, False) else self._state.finished(byte)


class _Refused(State):
    """Text after a value that can never be valid.

    It is tentative only to show whether the value has ended.
    """

    __slots__ = ("_lookahead", "must_be_decided")

    is_settled = False

    def __init__(self, lookahead: Lookahead) -> None:
        self._lookahead, self.must_be_decided = lookahead, not lookahead.is_in_item

    def step(self, byte: int, canonical: bool) -> State | None:
        lookahead = self._lookahead.after(byte)
        return None if canonical or lookahead.is_decided else _Refused(lookahead)

    def finished(self, byte: int) -> State | None:
        return DEAD_END if self._lookahead.after(byte).phase is Phase.IN_DOUBT else None
