"""The cases of `known_issues/test_time.py` keep their bounds if either of their two causes is left out."""

import pytest

from tests.simulator.busy_machines import first_token_beside_floods_s, gap_at_other_fronts_s

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@pytest.mark.parametrize(("tenants", "paused_share"), [(30, 0), (0, 0.7)])
def test_a_first_token_comes_within_two_seconds(tenants, paused_share):
    assert first_token_beside_floods_s(tenants, paused_share) <= 2


@pytest.mark.parametrize(("loses_a_coordinator", "paused_share"), [(True, 0), (False, 0.7)])
def test_no_stream_of_a_surviving_front_waits_two_seconds(loses_a_coordinator, paused_share):
    assert gap_at_other_fronts_s(paused_share, loses_a_coordinator=loses_a_coordinator) <= 2
