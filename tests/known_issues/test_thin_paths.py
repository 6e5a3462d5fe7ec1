"""Paths that are all thin."""

from relay.transport.paths.choice import OWN
from tests.known_issues.marks import known_issue
from tests.transport.ways import STEP_S, Sender


@known_issue("T1724")
def test_a_link_settles_where_every_way_is_thin() -> None:
    """Whichever way it takes, its own blocks queue there for seconds."""
    sender = Sender(near=0.16, far=0.24)
    idle_s = dict(sender.round_trips_s)
    for _ in range(round(60 / STEP_S)):
        sender.round_trips_s = idle_s | {sender.chooser.way: 3.0}
        sender.run(STEP_S, sender.round_trips_s[OWN])

    assert len(sender.moves) <= 2
