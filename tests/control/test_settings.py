"""Live settings: the operator's latest choice holds, whether it was a command or a flag."""

import math
from functools import reduce

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relay.cluster.catalog import Catalog
from relay.cluster.roster import next_stamp
from relay.cluster.settings import DEFAULTS, Settings, choice_of
from relay.control.changes.config import read_settings
from relay.control.changes.precedence import live_change
from relay.errors import UserError
from relay.options import LiveOptions


def served(settings: Settings, **flags: float) -> Settings:
    return settings.merge(live_change(LiveOptions(**flags), Catalog(settings=settings)))


def chosen(settings: Settings, now_ms: int, **values: float) -> Settings:
    return settings.merge(choice_of(values, next_stamp(settings.last_stamp, now_ms / 1000)))


def test_a_reboot_undoes_no_command_and_a_changed_flag_only_its_own():
    settings = chosen(served(Settings(), stall_s=5, max_queue_s=6), 2, stall_s=7, max_queue_s=8)

    assert served(settings, stall_s=5, max_queue_s=6).chosen == settings.chosen
    assert served(settings, stall_s=5, max_queue_s=9).options == LiveOptions(stall_s=7, max_queue_s=9)
    assert served(settings, stall_s=5).options == LiveOptions(stall_s=7)


def test_a_choice_holds_though_the_clock_of_the_last_was_ahead():
    before = chosen(Settings(), 10**15, stall_s=1e6)
    after = chosen(before, 1, stall_s=2)
    assert after.options.stall_s == 2 and after.version > before.version


@given(
    st.lists(st.tuples(st.sampled_from(sorted(DEFAULTS)), st.integers(0, 3), st.integers(1, 3))), st.randoms()
)
def test_gateways_that_chose_apart_agree_in_whatever_order_they_meet(choices, chance):
    changes = [choice_of({name: value}, now_ms) for name, value, now_ms in choices]
    shuffled = chance.sample(changes * 2, 2 * len(changes))
    assert reduce(Settings.merge, changes, Settings()) == reduce(Settings.merge, shuffled, Settings())


def test_a_later_releases_setting_is_passed_on():
    merged = Settings().merge(choice_of({"novelty": 1}, 1))
    assert merged.options == LiveOptions() and "novelty" in merged.chosen


def test_no_number_makes_a_roster_that_cannot_be_read_again():
    settings = served(Settings(), stall_s=math.inf)
    assert msgspec.json.decode(msgspec.json.encode(settings), type=Settings).options.stall_s > 1e8
    with pytest.raises(UserError, match="stall-s must be a number"):
        served(settings, stall_s=math.nan)


def test_serve_takes_no_timeout_of_zero():
    with pytest.raises(UserError, match="stall-s must be more than 0"):
        served(Settings(), stall_s=0)


def test_a_setting_is_read_as_its_flag_is():
    given = {
        "--stall-s": " 2",
        "max_queue_s": "",
        "standby": "true",
        "rings": None,
        "sites": "a, b",
        "stages": 2,
    }
    assert read_settings(given) == {
        "stall_s": 2,
        "max_queue_s": 300,
        "standby": True,
        "rings": None,
        "sites": ("a", "b"),
        "stages": 2,
    }


@pytest.mark.parametrize(
    ("name", "value", "why"),
    [
        ("stall-s", "-1", "stall-s cannot be that"),
        ("stall-s", "0", "stall-s must be more than 0"),
        ("suspect-after-s", "0.0", "suspect-after-s must be more than 0"),
        ("stall-s", "10s", "stall-s cannot be that"),
        ("kv-disk-gb", "nan", "kv-disk-gb cannot be that"),
        ("stages", "1.5", "stages cannot be that"),
        ("sites", "a b", "cannot name a site"),
        ("max-model-len", "512", "relay model replace"),
        ("max-queue", "1", "there are .*max-queue-s"),
    ],
)
def test_a_bad_setting_is_refused_with_the_reason(name, value, why):
    with pytest.raises(UserError, match=why):
        read_settings({name: value})
