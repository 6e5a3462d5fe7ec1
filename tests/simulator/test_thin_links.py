"""Promise 5 for first tokens, when prompts overfill a thin link."""

import pytest

from relay.testbed.bench.figures import FIRST_TOKEN_FACTOR
from tests.simulator.thin_links import first_tokens

pytestmark = pytest.mark.long


def test_first_tokens_on_a_thin_link_keep_their_bound_in_every_pair():
    offs_s = [first_tokens("off", seed) for seed in range(4)]
    ons_s = [first_tokens("adaptive", seed) for seed in range(2)]

    assert max(ons_s) <= FIRST_TOKEN_FACTOR * min(offs_s), (ons_s, offs_s)
