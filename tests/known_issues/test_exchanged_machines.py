"""The gap as twins exchange their slow machines, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.load import longest_gap_s
from tests.simulator.unequal_twins import SLOW_PAIRS, keep_asking, twins_with_slow

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T2230")
def test_twins_exchange_machines_with_a_gap_of_under_two_and_a_half_seconds():
    """Any change may spare one of these, so they count together."""
    for seed in range(3):
        for slow in SLOW_PAIRS:
            sim = twins_with_slow(slow, seed=seed)
            keep_asking(sim, streams=30, seconds=45)
            sim.finish()
            assert longest_gap_s(sim.streams) < 2.5
