"""Promise 5 for the slowest 1%: a stream that gains nothing does not pay for the drafts of others."""

import pytest

from tests.simulator.bystanders import ACCELERATORS, LAN, PROCESSORS, SATURATED, speeds

pytestmark = pytest.mark.long


@pytest.mark.parametrize("kind", ["asks for none", "never guessed"])
@pytest.mark.parametrize(
    ("profile", "others", "tokens"),
    [
        (PROCESSORS, 7, 64),
        (PROCESSORS, 23, 64),
        (ACCELERATORS, 40, 64),
        (SATURATED, 12, 8),
        (SATURATED, 12, 16),
        (LAN, 7, 200),
    ],
)
def test_a_stream_that_gains_nothing_keeps_up_with_off(profile, others, tokens, kind):
    on, off = (speeds(mode, profile, others, kind, tokens) for mode in ("adaptive", "off"))

    assert on[0] >= 0.95 * off[0] and on[1] >= 0.95 * off[1]


@pytest.mark.parametrize(("profile", "others"), [(PROCESSORS, 23), (SATURATED, 40)])
def test_right_drafts_hold_it_up_too(profile, others):
    on, off = (speeds(mode, profile, others, "never guessed", 64, 0.95) for mode in ("adaptive", "off"))

    assert on[0] >= 0.95 * off[0]


@pytest.mark.parametrize(("profile", "kind"), [(PROCESSORS, "easy"), (ACCELERATORS, "asks for none")])
def test_others_gain_all_that_the_floor_allows(profile, kind):
    on, off = (speeds(mode, profile, 7, kind, 64) for mode in ("adaptive", "off"))

    assert on[1] >= 1.8 * off[1]
