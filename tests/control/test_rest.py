"""The planner decides seldom while nothing changes, and at once when something does."""

import pytest

from relay.cluster.plan import View
from relay.control.planner.rest import Rest
from tests.control.planning import Cluster


def decisions(rest: Rest, cluster: Cluster, ticks: range) -> int:
    view = View(dict(cluster.members), dict(cluster.plans))
    return sum(not rest.lasts(view, cluster.seen, tick / 10) for tick in ticks)


@pytest.mark.parametrize(
    "change",
    [
        lambda cluster: cluster.join("syd9"),
        lambda cluster: cluster.accuse(1),
        lambda cluster: cluster.see(idle=[0]),
        lambda cluster: cluster.see(answering=[0], unheard=["mel1"]),
        lambda cluster: cluster.see(answering=[0], stragglers=["mel0"]),
    ],
)
def test_a_sound_cluster_is_seldom_planned_until_something_changes(change):
    rest, cluster = Rest(), Cluster(2)
    cluster.see(answering=[0])
    assert decisions(rest, cluster, range(3000)) < 300

    change(cluster)

    assert decisions(rest, cluster, range(3000, 3005)) == 5


def test_a_ring_that_does_not_answer_is_planned_at_every_tick():
    assert decisions(Rest(), Cluster(2), range(100)) == 100
