"""Texts that a grammar in GBNF describes, and that are not allowed."""

from tests.gateway.conversations import allows
from tests.gateway.gbnf import SQL, grammar_of, model
from tests.known_issues.marks import known_issue


@known_issue("W29")
def test_a_word_may_touch_the_next_in_a_grammar_that_recurs():
    assert allows(model(), grammar_of(SQL), "SELECT aFROM b")
