"""With no partner, a first token can pass its bound of 27 s."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.floods import (
    longest_first_token_s,
    spare_takes_over,
)

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T32")
def test_first_tokens_are_in_time_when_a_spare_with_no_pages_takes_over_a_flood_of_three_gateways():
    streams, bound_s = spare_takes_over(has_pages=False, gateways=3)

    assert longest_first_token_s(streams) < max(27, bound_s)
