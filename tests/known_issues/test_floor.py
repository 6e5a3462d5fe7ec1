"""Where speculation is below 0.95 of off, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.floor import FLOOR, draw, on_over_off
from tests.simulator.test_floor_at_random import KNOWN_MISS

pytestmark = pytest.mark.long


@known_issue("F4")
def test_short_answers_keep_up_beside_predicted_ones_on_a_very_thin_link():
    assert min(on_over_off(draw(KNOWN_MISS))) >= FLOOR
