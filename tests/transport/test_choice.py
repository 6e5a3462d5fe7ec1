"""Which way a link sends by, in virtual time."""

from relay.transport.paths.choice import FIRST_HOLD_S, OWN
from tests.transport.ways import CUT, STEP_S, Sender


def test_a_sound_link_probes_nothing() -> None:
    (sender := Sender(near=0.02)).run(30)

    assert sender.probes == 0


def test_a_cut_link_takes_the_quickest_way_before_its_peer_is_suspected() -> None:
    (sender := Sender(far=0.24, near=0.16)).run(1)
    sender.run(5, CUT)

    assert sender.ways == ["near"]
    assert sender.moves[0][0] + 0.08 < 1 + 0.8


def test_a_link_goes_back_once_its_own_path_has_been_sound_for_a_while() -> None:
    (sender := Sender(near=0.16)).run(5, CUT)
    sender.run(FIRST_HOLD_S + 5)

    assert sender.ways == ["near", OWN]
    assert sender.moves[1][0] > 5 + FIRST_HOLD_S


def test_a_flapping_link_moves_once() -> None:
    sender = Sender(near=0.16)
    for _ in range(10):
        sender.run(5, CUT)
        sender.run(5)

    assert sender.ways == ["near"]


def test_a_link_that_keeps_failing_is_shunned_for_longer_each_time() -> None:
    sender = Sender(near=0.16)
    for _ in range(8):
        sender.run(3, CUT)
        sender.run(30)

    assert sender.ways == ["near", OWN, "near", OWN, "near"]


def test_only_a_far_slower_path_is_left() -> None:
    (slower := Sender(near=0.3)).run(20, 0.4)
    (far_slower := Sender(near=0.16)).run(20, 0.4)

    assert (slower.ways, far_slower.ways) == ([], ["near"])


def test_an_earlier_cut_does_not_keep_a_link_on_a_far_slower_path() -> None:
    (sender := Sender(near=0.16)).run(3, CUT)
    sender.run(20)
    sender.run(5, 0.6)

    assert sender.ways == ["near", OWN, "near"]


def test_a_paused_peer_moves_nothing() -> None:
    sender = Sender(near=0.16)
    for pause_s in (0.3, 0.7, 1.1, 4):
        sender.run(2)
        sender.run(pause_s, is_paused=True)
    sender.run(5)

    assert sender.ways == []


def test_a_link_whose_peer_is_slow_by_every_way_is_seldom_probed_but_still_leaves_a_cut() -> None:
    (sender := Sender(near=0.6)).run(40, 0.5)
    assert sender.ways == []
    assert sender.probes <= 12

    sender.run(5, CUT)

    assert sender.ways == ["near"]


def test_a_trunk_straight_to_the_peer_is_preferred_to_a_forwarder() -> None:
    (sender := Sender(near=0.09, peer=0.1)).run(20, CUT)

    assert sender.ways == ["peer"]


def test_a_link_settles_where_every_way_is_thin() -> None:
    """Whichever way it takes, its own blocks queue there for seconds."""
    sender = Sender(near=0.16, far=0.24)
    idle_s = dict(sender.round_trips_s)
    for _ in range(round(60 / STEP_S)):
        sender.round_trips_s = idle_s | {sender.chooser.way: 3.0}
        sender.run(STEP_S, sender.round_trips_s[OWN])

    assert len(sender.moves) <= 2
    assert sender.chooser.way == OWN

    sender.round_trips_s = idle_s
    sender.run(4.5, CUT)  # What it had sent takes 3 s to come.

    assert sender.chooser.way == "near"


def test_a_thin_path_with_a_short_queue_is_left_only_by_a_link_that_it_holds_back() -> None:
    (sender := Sender(near=0.16)).is_thin = True
    sender.run(10, 0.26)
    assert sender.probes == 0

    sender.is_held_back = True
    sender.run(4, 0.26)
    assert sender.ways == ["near"]
