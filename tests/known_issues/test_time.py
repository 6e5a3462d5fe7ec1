"""Promises of time that are missed, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.twins import twins_gap_s

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T3")
def test_twins_keep_every_gap_of_300_streams_within_a_second_on_slower_machines():
    assert twins_gap_s(row_us=520) <= 1
