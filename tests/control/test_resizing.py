"""When a ring with no spare is split again, when it changes its order, and what its operator is told."""

import dataclasses

import pytest

from relay.cluster.plan import Forwarded, View
from relay.control.planner.footprint import Footprint
from relay.coordinator.diagnosis import diagnose
from relay.coordinator.monitoring.machine_notices import machine_notices
from relay.ring.messages import Cost
from relay.store.copies import Backup
from tests.control.planning import FIRST, Cluster

GB = 10**9


def view_of(cluster: Cluster) -> View:
    return View(cluster.members, cluster.plans)


def notices(cluster: Cluster) -> str:
    return " ".join(machine_notices(view_of(cluster), cluster.planner.settings))


@pytest.mark.parametrize(
    ("pages", "wait_s"), [(100, 10), (5_000, 10), (6_000, 3), (15_000, 3), (100_000, 10)]
)
def test_a_ring_waits_less_for_a_lost_machine_only_where_that_keeps_the_gap_within_its_bound(pages, wait_s):
    cluster = Cluster()
    cluster.join(*FIRST, layer_cost=Cost(0, 20e-6))
    cluster.decide()
    cluster.lose_perth()
    cluster.seen = dataclasses.replace(cluster.seen, backups={cluster.members["syd0"].peer: Backup(pages)})

    while len(cluster.workers()) == 4:
        cluster.decide(after_s=1)

    assert cluster.now_s - 1 == wait_s and cluster.workers() == ["syd0", "mel0", "bri0"]


def run(cluster: Cluster, for_s: int, *, is_idle: bool = False, cuts: dict[str, int] | None = None) -> int:
    """A hop between the two cities of a cut is forwarded. Returns how many times the ring was split."""
    generations = {cluster.plans[0].generation}
    for _ in range(0, for_s, 5):
        plan, names = cluster.plans[0], cluster.workers()
        cluster.see(**{"idle" if is_idle else "answering": [0]})
        for name, following in zip(names, [*names[1:], names[0]], strict=True):
            found = (ms for cut, ms in (cuts or {}).items() if name[:3] in cut and following[:3] in cut)
            peer = cluster.members[following].peer
            cluster.say(name, forwarded=tuple(Forwarded(peer, "another", ms) for ms in found))
        for spec in plan.next_stages:
            cluster.say(spec.worker.name, next_layers=(spec.first_layer, spec.stop_layer))
        cluster.decide(after_s=5)
        generations.add(cluster.plans[0].generation)
    return len(generations) - 1


def in_any_order() -> Cluster:
    cluster = Cluster(1, sites=())
    cluster.decide(after_s=5)
    assert cluster.workers() == ["syd0", "bri0", "per0", "mel0"]
    return cluster


def test_a_ring_moves_off_a_hop_that_stays_forwarded_and_goes_back_only_when_idle():
    cluster, cuts = in_any_order(), {"syd mel": 180}
    before = cluster.workers()

    assert run(cluster, 55, cuts=cuts) == 0
    assert run(cluster, 600, cuts=cuts) == 1 and cluster.workers().index("mel0") == 2
    assert run(cluster, 600, is_idle=True) == run(cluster, 3600) == 0
    assert run(cluster, 20, is_idle=True) == 1 and cluster.workers() in (before, FIRST)


@pytest.mark.parametrize(
    ("cuts", "splits"), [({"mel per": 160}, 0), ({"syd mel": 180, "mel bri": 400, "mel per": 300}, 2)]
)
def test_a_ring_stays_where_no_order_is_clearly_shorter(cuts, splits):
    cluster = in_any_order()

    assert run(cluster, 300, cuts=cuts) <= splits
    assert run(cluster, 3000, cuts=cuts) == 0


def test_sites_fix_the_order():
    assert run(Cluster(1), 300, cuts={"syd mel": 180}) == 0


def test_the_status_names_a_missing_machine_a_full_disk_and_a_useless_spare():
    cluster = Cluster(footprint=Footprint((GB,) * 8))
    cluster.join(*FIRST, memory_bytes=4 * GB)
    cluster.decide()
    assert not notices(cluster)

    del cluster.members["per0"]
    assert "has lost per0" in diagnose(view_of(cluster), cluster.planner.settings).told(to_operator=True)
    cluster.join("per1", memory_bytes=GB // 2)
    cluster.say("mel0", has_full_disk=True)
    for _ in range(4):
        cluster.decide(after_s=6)

    assert "Ring 0 has 3 of its 4 stages, without per0" in notices(cluster)
    assert "The disk of mel0 is full" in notices(cluster) and "per1 is no spare" in notices(cluster)
    cluster.join("per0", memory_bytes=4 * GB)
    cluster.decide()
    assert "is to be split among syd0, mel0, per0, bri0. It waits for the layers of" in notices(cluster)
