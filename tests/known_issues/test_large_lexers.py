"""Grammars on a small worker."""

from collections.abc import Sequence
from weakref import WeakSet

from relay.backend.constraint import Clocks, Constraint, Constraints
from relay.backend.grammar import GrammarState
from relay.backend.grammar_pool import Bill
from tests.known_issues.marks import known_issue
from tests.simulator.test_replay import TOY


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

    def take_bill(self) -> Bill:
        return Bill({}, 0)


class State(GrammarState):
    mask, forced = b"\xff", ()

    def __init__(self, pool: OneLargeLexer) -> None:
        self._pool, self.fullness = pool, 0.8 * pool.has_grown
        pool.states.add(self)

    def after(self, tokens: Sequence[int]) -> GrammarState:
        return State(self._pool)


@known_issue("H31")
def test_streams_that_share_one_large_lexer_go_on_side_by_side():
    pool, now_s = OneLargeLexer(), 0.0
    constraints = Constraints(TOY, Clocks(lambda: now_s, lambda: 0), pool)
    texts = {Constraint(constraints, "a", "one grammar", 0): [] for _ in range(10)}

    for step in range(600):
        now_s, pool.has_grown = step / 10, pool.has_grown or step == 5
        for stream, text in texts.items():
            text += [1] * bool(stream.at(text))

    assert sum(map(len, texts.values())) > 600 * len(texts) / 2
