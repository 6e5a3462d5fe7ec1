"""Promise 5 on rings and traffic drawn at random. `python -m tests.simulator.floor` tries fresh draws."""

import pytest

from tests.simulator.floor import FLOOR, draw, on_over_off

pytestmark = pytest.mark.long

# The single ones were found by fresh draws.
SEEDS = [*range(28, 58), 110, 126, 9016, 9042, 9070, 9136, 9192, 10125, 12057]


@pytest.mark.parametrize("seed", SEEDS)
def test_the_median_the_slowest_and_the_total_keep_up_with_off(seed):
    assert min(ratios := on_over_off(draw(seed))) >= FLOOR, (ratios, draw(seed))
