"""What llguidance's helpers still cost a stream under a Lark grammar or a regex."""

from contextlib import suppress

from relay.grammar.lark.turns import HelperTurns
from relay.grammar.states import GrammarError
from tests.known_issues.marks import known_issue
from tests.ring.grammars import Mortal, Stream, in_lark, reached, rows
from tests.support.toy import lark_json


@known_issue("H23")
def test_a_grammar_that_is_catching_up_ends_no_more_than_two_helpers():
    constraints = Mortal({4, 8, 13})  # Each of these questions covers the same token.

    with suppress(GrammarError):
        reached(in_lark(constraints, "a", lark_json({"type": "object"})), rows(100))

    assert constraints.questions < 13


@known_issue("H31")
def test_a_turn_comes_within_a_minute_however_many_streams_wait():
    turns, waiting = HelperTurns[Stream](), [Stream() for _ in range(300)]

    for now_s in range(60):
        for stream in [each for each in waiting if turns.is_due(each, now_s)][:4]:  # There is time for these.
            turns.start(stream)
            turns.serve(stream, 0)
            waiting.remove(stream)

    assert not waiting
