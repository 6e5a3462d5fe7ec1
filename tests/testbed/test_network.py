"""Profiles, and the emulator's arithmetic, with no clock."""

from pathlib import Path

import pytest

from relay.errors import UserError
from relay.testbed.emulator.network import EmulatedHost, Network, Topology
from relay.testbed.profile import Profile, load_profile


def network(profile: Profile) -> Network:
    hosts = (
        EmulatedHost(f"{site}-{number}", site, None, None) for site in profile.sites for number in (1, 2)
    )
    return Network(Topology(profile, tuple(hosts)))


def test_harbourline_has_its_published_delays() -> None:
    profile = load_profile("harbourline")

    delays = [[profile.delay_ms(source, target) for target in profile.sites] for source in profile.sites]

    assert profile.sites == ("sydney", "melbourne", "perth", "brisbane")
    assert delays == [[0, 20, 60, 30], [20, 0, 50, 60], [60, 50, 0, 60], [30, 60, 60, 0]]


def test_a_users_file_may_name_its_own_sites(tmp_path: Path) -> None:
    path = tmp_path / "mine.toml"
    path.write_text('[nordic]\nsites = ["oslo", "turku"]\nhops_ms = [7, 9]\n[wide]\nhops_ms = [1,1,1,1,1]')

    assert load_profile(str(path)).delay_ms("turku", "oslo") == 9
    assert load_profile(f"{path}:wide").sites[3:] == ("brisbane", "site5")


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("hops_ms = [-1]", "hops_ms"),
        ("hops_ms = [1]\njiter_ms = 2", "jiter_ms"),
        ('hops_ms = [1, 2]\nsites = ["a", "a"]', "distinct"),
        ("hops_ms = [", "not a profile"),
    ],
)
def test_a_bad_profile_says_what_is_wrong(text: str, complaint: str, tmp_path: Path) -> None:
    (tmp_path / "bad.toml").write_text(text)
    with pytest.raises(UserError, match=complaint):
        load_profile(str(tmp_path / "bad.toml"))


def test_connections_between_two_cities_share_one_line_in_each_direction() -> None:
    lines = network(Profile(hops_ms=(20, 20), link_mbit_s=8))  # A thousand bytes a millisecond.

    assert lines.line("sydney-1", "melbourne-1").book(5000, now_s=1) == pytest.approx(1.025)
    assert lines.line("sydney-2", "melbourne-2").book(5000, now_s=1) == pytest.approx(1.030)
    assert lines.line("melbourne-1", "sydney-1").book(5000, now_s=1) == pytest.approx(1.025)


def test_an_idle_line_saves_up_no_bandwidth() -> None:
    line = network(Profile(hops_ms=(20, 20), link_mbit_s=8)).line("sydney-1", "melbourne-1")
    line.book(1000, now_s=1)

    assert line.book(5000, now_s=60) == pytest.approx(60.025)


def test_jitter_only_ever_adds_and_spans_its_range() -> None:
    line = network(load_profile("thin")).line("sydney-1", "melbourne-1")

    trips_ms = [1000 * (line.book(0, now_s) - now_s) for now_s in range(1000)]

    assert 20 <= min(trips_ms) < 21
    assert 29 < max(trips_ms) <= 30


def test_inside_a_city_nothing_waits() -> None:
    assert network(load_profile("thin")).line("sydney-1", "sydney-2").book(1 << 30, now_s=5) == 5


def test_cuts_cover_what_they_name_and_heal_one_by_one() -> None:
    lines = network(Profile(hops_ms=(1, 1)))

    def cuts() -> set[tuple[str, str]]:
        return {(a, b) for a in lines.hosts for b in lines.hosts if lines.is_cut(a, b)}

    lines.cut("sydney-1", "melbourne-1", one_way=True)
    assert cuts() == {("sydney-1", "melbourne-1")}
    lines.cut("sydney-2")
    assert len(cuts()) == 1 + 2 * 3
    lines.heal("sydney-2")
    assert cuts() == {("sydney-1", "melbourne-1")}
    lines.heal()
    assert cuts() == set()
