"""JSON is followed in the stage's own process, so neither a helper's fate nor its memory holds it up."""

import itertools

import pytest

from relay.grammar.constraint import Clocks, Constraint, Constraints
from relay.grammar.forms import json_form
from relay.grammar.lark.pool import GrammarPool
from relay.grammar.spec import Grammar
from relay.testbed.traffic.schemas import draw_schema
from tests.ring.grammars import parents, rows
from tests.support.toy import TOY


@pytest.fixture
def constraints():
    """Those of a worker whose layers leave no memory for helpers."""
    constraints = Constraints(TOY, Clocks(lambda: 0, lambda: 0), pool := GrammarPool(TOY))
    constraints.prepare(range(TOY.config.layers), room_bytes=0)
    yield constraints
    pool.close()


def test_a_long_answer_catches_up_at_once_and_ends_no_helper(constraints):
    others = parents()
    stream = Constraint(constraints, "a", Grammar(json_form({"type": "object"})), 0)

    assert stream.at(rows(4000)[:40_000])
    assert parents() == others


def test_catching_up_stops_when_its_tenant_is_in_debt_however_costly_each_token_is():
    readings = itertools.count()
    slow = Constraints(TOY, Clocks(lambda: 0, lambda: next(readings) * 0.01))  # Every step takes 10 ms.
    stream = Constraint(slow, "a", Grammar(json_form({"type": "object"})), 0)

    assert stream.at(rows(100)) is None
    assert 0 < stream.reached[1] < 10


def test_no_stream_waits_for_a_turn_however_many_schemas_there_are(constraints):
    streams = [Constraint(constraints, str(n % 8), Grammar(json_form(draw_schema(n))), 0) for n in range(300)]

    assert all(stream.at([]) for stream in streams)
