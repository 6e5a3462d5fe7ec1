"""F12: a good sibling gains when many streams come at once. In virtual time, at SmolLM2-1.7B's costs."""

import pytest

from experiments.siblings.virtual import Machine
from tests.simulator.siblings import (
    SLOWER,
    TOKENS,
    hard_on_over_off,
    slowest_on_over_off,
    sustained_on_over_off,
)

pytestmark = [pytest.mark.long, pytest.mark.untimed]

SLOW = Machine(fetch_s=0.0021, row_s=0.00025, pass_fixed=1.4, pass_row=1.4)


@pytest.mark.parametrize(
    ("sibling", "hit_rate", "least", "machine"),
    [
        ("135M", 0.69, 1.25, Machine()),
        ("135M", 0.69, 1.25, SLOWER),
        ("360M", 0.8, 1.2, Machine()),
        ("360M", 0.88, 1.2, SLOWER),
    ],
)
def test_a_good_sibling_is_not_rested_for_the_cost_of_its_start(sibling, hit_rate, least, machine):
    assert slowest_on_over_off(sibling, hit_rate, machine) >= least


@pytest.mark.parametrize("hit_rate", [0.05, 0.3, 0.5])
@pytest.mark.parametrize("sibling", ["135M", "360M"])
def test_a_poor_one_keeps_up_with_off(sibling, hit_rate):
    assert slowest_on_over_off(sibling, hit_rate, Machine()) >= 0.95


@pytest.mark.parametrize("hit_rate", [0.74, 0.8])
def test_a_large_one_keeps_up_with_off_on_a_machine_too_slow_for_it(hit_rate):
    assert slowest_on_over_off("360M", hit_rate, SLOW) >= 0.95


@pytest.mark.parametrize(
    ("hit_rate", "machine", "streams"),
    [(0.6, SLOW, 32), (0.6, Machine(), 48), (0.6, SLOWER, 48), (0.75, Machine(), 64)],
)
def test_a_nearly_full_ring_does_not_stay_slow_once_speculation_rests(hit_rate, machine, streams):
    assert slowest_on_over_off("360M", hit_rate, machine, streams) >= 0.95


@pytest.mark.parametrize("streams", [120, 128, 136])
def test_a_full_ring_with_a_good_sibling_keeps_up_with_off(streams):
    assert slowest_on_over_off("135M", 0.85, SLOWER, streams) >= 0.95


def test_under_a_sustained_load_the_guards_let_a_good_sibling_gain_and_the_slowest_keep_up():
    ratios = sustained_on_over_off(150, "zen5", hit_rates=(0.6, 0.7, 0.8, 0.9))

    assert ratios["median"] >= 1.1 and min(ratios.values()) >= 0.95


def test_a_stream_that_gets_no_drafts_loses_its_loan_and_keeps_up_with_off():
    assert hard_on_over_off(TOKENS) >= 0.95


@pytest.mark.parametrize("claim", [0, 0.8])
def test_a_hard_answer_keeps_up_with_off_though_it_ends_halfway(claim):
    assert hard_on_over_off(TOKENS // 2, claim) >= 0.95


def test_hard_streams_keep_up_with_off_on_a_ring_whose_layers_have_made_way_for_a_sibling():
    assert sustained_on_over_off(64, "avx2", hit_rates=(0.2, 0.8, 0.8, 0.8))["slowest"] >= 0.95
