"""F12: a good sibling gains when many streams come at once. In virtual time, at SmolLM2-1.7B's costs."""

import pytest

from experiments.siblings.virtual import Machine, speeds_of
from experiments.traced.record import Trace
from experiments.traced.synthetic import coin_flips
from relay.testbed.traffic.workload import Request

pytestmark = [pytest.mark.long, pytest.mark.untimed]

STREAMS, PROMPT_TOKENS, TOKENS = 32, 45, 120


def slowest_on_over_off(sibling: str, hit_rate: float) -> float:
    requests = (Request(str(seed), 0, str(seed), "", TOKENS, 0.7, 1, seed) for seed in range(STREAMS))
    traces = coin_flips([Trace(each, [0] * PROMPT_TOKENS, [0] * TOKENS, None) for each in requests], hit_rate)
    on, off = (speeds_of(traces, STREAMS, sibling, Machine(), mode) for mode in ("adaptive", "off"))
    return on.min() / off.min()


@pytest.mark.parametrize(("sibling", "hit_rate", "least"), [("135M", 0.69, 1.25), ("360M", 0.8, 1.2)])
def test_a_good_sibling_is_not_rested_for_the_cost_of_its_start(sibling, hit_rate, least):
    assert slowest_on_over_off(sibling, hit_rate) >= least


@pytest.mark.parametrize("hit_rate", [0.05, 0.3, 0.5])
@pytest.mark.parametrize("sibling", ["135M", "360M"])
def test_a_poor_one_keeps_up_with_off(sibling, hit_rate):
    assert slowest_on_over_off(sibling, hit_rate) >= 0.95
