"""A helper that stays full, however many streams leave it, is replaced."""

from collections.abc import Sequence
from weakref import WeakSet

from relay.grammar.constraint import Clocks, Constraints
from relay.grammar.interface import GrammarState
from relay.grammar.lark.pool import Bill, StateLost
from relay.grammar.lark.turns import TURN_WAIT_S, HelperTurns
from tests.ring.grammars import Stream, in_lark
from tests.support.toy import TOY


class OneLargeLexer:
    """A helper whose one grammar's lexer fills four fifths of it, and goes only with its last state."""

    def __init__(self) -> None:
        self.states, self.has_grown = WeakSet[State](), False

    @property
    def is_full(self) -> bool:
        return self.has_grown and bool(self.states)

    def start(self, tenant: str, grammar: str) -> GrammarState:
        self.has_grown = self.is_full
        return State(self)

    def replace(self, helper: int) -> None:
        self.states.clear()

    def take_bill(self) -> Bill:
        return Bill({}, 0)


class State(GrammarState):
    mask, forced = b"\xff", ()

    def __init__(self, pool: OneLargeLexer) -> None:
        self._pool, self.fullness = pool, 0.8 * pool.has_grown
        pool.states.add(self)

    def after(self, tokens: Sequence[int]) -> GrammarState:
        if self not in self._pool.states:
            raise StateLost
        return State(self._pool)

    def allows(self, token: int) -> bool:
        return True


def test_streams_that_share_one_large_lexer_go_on_side_by_side():
    pool, now_s = OneLargeLexer(), 0.0
    constraints = Constraints(TOY, Clocks(lambda: now_s, lambda: 0), pool)
    texts = {in_lark(constraints, "a", "one grammar"): [] for _ in range(10)}

    for step in range(600):
        now_s, pool.has_grown = step / 10, pool.has_grown or step == 5
        for stream, text in texts.items():
            text += [1] * bool(stream.at(text))

    assert sum(map(len, texts.values())) > 600 * len(texts) / 2


def test_a_helper_is_replaced_once_half_of_its_streams_have_left_and_none_is_catching_up():
    turns, streams, behind = HelperTurns[Stream](), [Stream() for _ in range(4)], Stream()
    for stream in streams:
        turns.serve(stream, 0)

    turns.end(streams[0])
    assert not turns.should_replace(0, 0)
    turns.end(streams[1])
    assert turns.should_replace(0, 0)
    turns.note_work(behind, 0)
    assert not turns.should_replace(0, 1)
    assert turns.should_replace(0, TURN_WAIT_S)  # It has stopped asking.
