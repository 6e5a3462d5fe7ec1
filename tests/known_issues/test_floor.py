"""Where speculation is slower than promised, in virtual time."""

import pytest

from relay.testbed.bench.figures import FIRST_TOKEN_FACTOR
from tests.known_issues.marks import known_issue
from tests.simulator.thin_links import first_tokens

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("F9")
def test_first_tokens_behind_a_long_backlog_keep_their_bound_in_every_pair():
    offs_s, ons_s = (
        [first_tokens(mode, seed, streams=160) for seed in range(5)] for mode in ("off", "adaptive")
    )

    assert max(ons_s) <= FIRST_TOKEN_FACTOR * min(offs_s), (ons_s, offs_s)
