"""Speculation that falls under 0.95 of off, or that starves a stream, in virtual time."""

from random import Random

import pytest

from experiments.traced.record import Trace
from experiments.traced.ring import Ring
from experiments.traced.sweep import shipped_shares
from experiments.traced.synthetic import coin_flips
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import load_profile
from relay.testbed.traffic.workload import Request
from tests.known_issues.marks import known_issue
from tests.simulator.floor import FLOOR, draw, on_over_off, one_pair
from tests.simulator.siblings import hard_on_over_off

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("F300")
def test_short_answers_keep_up_with_off_on_every_ring_and_in_every_pair():
    """Any change may spare one of these, so they count together."""
    assert min(on_over_off(draw(12064))) >= FLOOR
    assert all(min(one_pair(draw(10073), arrivals)) >= FLOOR for arrivals in range(40))


@known_issue("F2123")
def test_a_hard_answer_that_ends_long_before_its_max_tokens_keeps_up_with_off():
    assert hard_on_over_off(20) >= FLOOR


def traces(kind: str, seeds: range, prompt_tokens: int, hit_rate: float) -> list[Trace]:
    """They come over 20 s, as those of `starve` do."""
    requests = (
        Request(f"starve-{n}-{kind}", Random(n).uniform(0, 20), str(n), "", 500, 0.7, 1, n) for n in seeds
    )
    return coin_flips([Trace(each, [0] * prompt_tokens, [0] * 500, None) for each in requests], hit_rate)


@known_issue("F301")
def test_streams_that_accept_well_keep_most_of_their_speed_beside_others_on_a_busy_ring():
    easy, hot = traces("easy", range(130), 570, 0.99), traces("hot", range(130, 300), 370, 0.45)

    alone, together = (
        Ring(each, load_profile("busy"), SpeculationConfig(), shipped_shares()).run().figures()
        for each in (easy, easy + hot)
    )

    assert together["easy"] >= 0.8 * alone["median"]  # On `harbourline` they keep 0.86.
