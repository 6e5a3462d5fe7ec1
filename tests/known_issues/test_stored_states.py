"""A recurrent layer's state is saved only every so many tokens."""

import pytest

from relay.backend.interface import PAGE_SLOTS
from tests.known_issues.marks import known_issue
from tests.simulator.stored_pages import TEXTS, rows_after_a_power_cut

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T450")
def test_a_hybrids_next_turn_computes_under_two_pages_wherever_its_text_ended():
    assert rows_after_a_power_cut("hybrid", 0.95, 800).appended < 2 * PAGE_SLOTS * TEXTS
