import numpy as np

from relay.backend.interface import Rows
from relay.ring.cache import Ran
from relay.ring.gauge import Gauge
from relay.ring.messages import Cost


def ran(computed: int, recalled: int) -> Ran:
    column = np.zeros(computed + recalled, np.int32)
    return Ran(np.zeros((len(column), 1), np.float32), Rows(column, column, column), column[:computed])


def row_s_when_tokens_cost_130_us(recalled: int) -> float:
    gauge = Gauge(Cost(0.005, 40e-6))
    for step, tokens in enumerate([4, 20, 60, 120] * 20):
        gauge.observe_step(ran(tokens, recalled), step, step, step + 0.005 + tokens * 130e-6)
    return gauge.cost.row_s


def test_dear_tokens_set_the_pace_of_a_stage_that_runs_nothing_else():
    assert row_s_when_tokens_cost_130_us(recalled=0) > 110e-6


def test_dear_tokens_do_not_set_the_pace_of_rows_that_are_only_recalled():
    """As at a slow head, while a replacement further on is prefilled."""
    assert row_s_when_tokens_cost_130_us(recalled=400) < 40e-6
