"""Workers that all keep pausing make their streams slow, but end none. T2210 is about how slow."""

import pytest

from tests.simulator.load import longest_gap_s
from tests.simulator.starving import starved

pytestmark = pytest.mark.long


@pytest.mark.parametrize("seed", [1, 2])
def test_no_stream_is_held_back_as_a_suspect_for_rings_that_pause_by_themselves(seed):
    sim, streams = starved(3, seed)

    assert [each.failures for each in streams if each.failures] == []
    assert all(each.tokens == sim.unsplit(each.job) for each in streams)
    assert longest_gap_s(streams) < sim.stall_s
