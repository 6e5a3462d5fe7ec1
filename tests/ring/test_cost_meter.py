from collections.abc import Callable
from random import Random

import pytest
from pytest import approx

from relay.ring.messages import Cost
from relay.ring.meters.cost_meter import CostMeter
from relay.ring.meters.link_meter import LinkMeter


def test_a_wrong_prior_is_unlearned_and_the_slope_outlasts_a_steady_load():
    truth, meter = Cost(0.005, 120e-6), CostMeter(Cost(0.005, 10e-6))
    for rows in [1, 8, 40, 200] * 20 + [150] * 5000:
        meter.observe(rows, truth.of(rows))
    assert meter.cost.of(150) == approx(truth.of(150), rel=0.02)
    assert meter.cost.row_s == approx(truth.row_s, rel=0.3)


def test_a_pause_of_the_process_is_not_taken_for_a_cost():
    meter = CostMeter(Cost(0.005, 40e-6))
    for seconds in [0.009] * 20 + [10.0]:
        meter.observe(100, seconds)
    assert meter.cost.of(100) < 0.02


def test_a_links_bandwidth_shows_through_jitter_and_another_clock():
    rng, meter, row_s = Random(1), LinkMeter(), 128e-6
    free_s = arrived_s = 0.0
    for step in range(2000):
        rows, sent_s = rng.choice([0, 5, 30, 100]), step * 0.01
        free_s = max(free_s, sent_s) + rows * row_s
        arrived_s = max(arrived_s, free_s + 0.05 + rng.uniform(0, 0.01))
        meter.observe(rows, sent_s, arrived_s + 1234)
    assert meter.row_s == approx(row_s, rel=0.25)


@pytest.mark.parametrize(("row_s", "jitter_s"), [(800e-6, 0), (0, 0.01)])
def test_a_row_or_two_show_a_thin_link_but_jitter_does_not(row_s: float, jitter_s: float):
    rng, meter = Random(1), LinkMeter()
    for step in range(500):
        rows, sent_s = rng.choice([0, 1, 2]), step * 0.02
        meter.observe(rows, sent_s, sent_s + 0.05 + rows * row_s + rng.uniform(0, jitter_s))
    assert meter.row_s == approx(row_s, rel=0.4, abs=30e-6)


def test_a_few_short_prompts_show_a_thin_link() -> None:
    meter = LinkMeter()
    for step, rows in enumerate([0] * 8 + [8, 1] * 12):
        meter.observe(rows, step * 0.03, step * 0.03 + 0.06 + rows * 0.001)
    assert meter.row_s > 0.0005


def test_a_first_long_prompt_that_an_earlier_link_has_paced_is_not_taken_for_a_longer_route() -> None:
    meter = LinkMeter()
    for step, rows in enumerate([0] * 2 + [100] * 12):
        meter.observe(rows, step * 0.1, step * 0.1 + 0.005 + rows * 0.001)
    assert meter.row_s == approx(0.001, rel=0.15)


def test_a_link_that_was_slow_after_an_overflow_is_soon_filled_again() -> None:
    meter, row_s, step_s, sent_s = LinkMeter(), 100e-6, 0.025, 0.0
    for rows in [0] * 10 + [400] * 10:
        meter.observe(rows, sent_s := sent_s + 0.1, sent_s + 0.05 + rows * 1.8 * row_s)
    for _ in range(80):
        rows = int(step_s / meter.row_s)
        meter.observe(rows, sent_s := sent_s + step_s, sent_s + 0.05 + rows * row_s)
    assert meter.row_s == approx(row_s, rel=0.15)


def test_a_slow_start_is_forgotten_though_no_large_batch_follows():
    meter = LinkMeter()
    batches = [(0, 0.0), *[(500, 0.1)] * 10, *[(35, 0.0002)] * 200]
    for step, (rows, held_s) in enumerate(batches):
        meter.observe(rows, step * 0.1, step * 0.1 + 0.05 + held_s)
    assert meter.row_s < 20e-6


def batches_over(
    meter: LinkMeter, delay_s: Callable[[float], float], row_s: Callable[[float], float]
) -> float:
    """Ten seconds of a full ring, with jitter. Returns the longest queue that the meter saw after five."""
    rng, free_s, arrived_s, longest_s = Random(2), 0.0, 0.0, 0.0
    for step in range(666):
        rows, sent_s = rng.randrange(150, 250), step * 0.015
        free_s = max(free_s, sent_s) + rows * row_s(sent_s)
        arrived_s = max(arrived_s, free_s + delay_s(sent_s) + rng.uniform(0, 0.005))
        meter.observe(rows, sent_s, arrived_s)
        longest_s = max(longest_s, meter.queue_s) if sent_s > 5 else 0
    return longest_s


@pytest.mark.parametrize("added_s", [0.03, 0.1, 0.3])
def test_a_longer_route_is_never_taken_for_a_queue_or_a_slower_link(added_s: float):
    meter = LinkMeter()

    assert batches_over(meter, lambda at_s: 0.05 + added_s * (at_s > 5), lambda _: 4e-6) < 0.012
    assert meter.row_s < 20e-6


def test_a_route_that_lengthens_little_by_little_is_soon_learned_too():
    meter = LinkMeter()

    assert batches_over(meter, lambda at_s: 0.05 + 0.1 * min(max(at_s - 1, 0), 1), lambda _: 4e-6) < 0.012
    assert meter.row_s < 20e-6


@pytest.mark.parametrize("row_s", [100e-6, 1000e-6])
def test_a_link_that_becomes_thin_shows_its_queue_and_its_cost(row_s: float):
    meter = LinkMeter()

    assert batches_over(meter, lambda _: 0.05, lambda at_s: row_s if at_s > 5 else 4e-6) > 0.5
    assert meter.row_s > 0.6 * row_s
