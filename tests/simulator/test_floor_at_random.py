"""Promise 5 on rings and traffic drawn at random. `python -m tests.simulator.floor` tries fresh draws."""

import pytest

from tests.simulator.floor import FLOOR, draw, on_over_off

pytestmark = pytest.mark.long

KNOWN_MISS = 48  # In tests/known_issues.
SEEDS = [seed for seed in range(28, 58) if seed != KNOWN_MISS]


@pytest.mark.parametrize("seed", SEEDS)
def test_the_median_the_slowest_and_the_total_keep_up_with_off(seed):
    assert min(ratios := on_over_off(draw(seed))) >= FLOOR, (ratios, draw(seed))
