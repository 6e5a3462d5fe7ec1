"""Where speculation is below 0.95 of off, in virtual time."""

import pytest

from relay.testbed.bench.figures import FIRST_TOKEN_FACTOR
from tests.known_issues.marks import known_issue
from tests.simulator.floor import FLOOR, draw, on_over_off
from tests.simulator.test_floor_at_random import KNOWN_MISS
from tests.simulator.thin_links import first_tokens

pytestmark = pytest.mark.long


@known_issue("F4")
def test_short_answers_keep_up_beside_predicted_ones_on_a_very_thin_link():
    assert min(on_over_off(draw(KNOWN_MISS))) >= FLOOR


@known_issue("F4")
@pytest.mark.parametrize("seed", [110, 126])
def test_fresh_draws_with_a_stream_that_is_never_guessed_keep_up(seed):
    assert min(on_over_off(draw(seed))) >= FLOOR


@known_issue("F9")
def test_first_tokens_on_a_thin_link_keep_their_bound_in_every_pair():
    offs_s = [first_tokens("off", seed) for seed in range(4)]
    ons_s = [first_tokens("adaptive", seed) for seed in range(2)]

    assert max(ons_s) <= FIRST_TOKEN_FACTOR * min(offs_s), (ons_s, offs_s)
