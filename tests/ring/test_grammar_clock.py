"""Work that the count underrates ends its own stream, and does not stop the stage (P96, P97)."""

import time
from contextlib import closing

import pytest

from relay.grammar.constraint import Clocks, Constraint, Constraints
from relay.grammar.forms import json_form
from relay.grammar.lark.pool import GrammarPool
from relay.grammar.spec import Grammar
from relay.grammar.states import TooCostly
from relay.grammar.work import attempt, spend
from tests.support.toy import TOY

pytestmark = [pytest.mark.long, pytest.mark.untimed]

STAGE_IS_REPLACED_S = 10


def underrated() -> None:
    until_s = time.thread_time() + STAGE_IS_REPLACED_S
    while time.thread_time() < until_s:
        spend(0)


def test_it_is_cut_short_and_not_passed_over_which_could_change_a_token() -> None:
    with closing(GrammarPool(TOY)) as pool:
        constraints = Constraints(TOY, Clocks(lambda: 0, lambda: 0), pool)
        costly, other = (Constraint(constraints, each, Grammar(json_form({})), 0) for each in "ab")

        with pytest.raises(TooCostly):
            constraints.reach(costly, lambda: attempt(1, underrated, None))

        assert other.at([])
