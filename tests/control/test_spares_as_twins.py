"""Spares that could be a twin serve as one, and every stage keeps a partner."""

import pytest

from relay.control.planner.footprint import End, Footprint
from tests.control.planning import Cluster
from tests.known_issues.marks import known_issue

HEAVY_DRAFTING = Footprint(layer_bytes=(0,) * 8, first=End(work_in_layers=2))


def settle(cluster: Cluster, crowded=()) -> list[int]:
    """Returns the rings."""
    for _ in range(5):
        whole = [ring for ring in cluster.plans if cluster.members.keys() >= set(cluster.workers(ring))]
        cluster.see(answering=whole, crowded=crowded)
        cluster.decide(after_s=15)
    rings = [ring for ring, plan in cluster.plans.items() if plan.stages]
    assert cluster.decide(after_s=15) == []
    return rings


def unpartnered(cluster: Cluster) -> list[str]:
    return [spec.worker.name for plan in cluster.plans.values() for spec in plan.stages if not spec.partner]


@pytest.mark.parametrize("footprint", [Footprint(), HEAVY_DRAFTING])
@pytest.mark.parametrize(
    ("each_city", "rings", "are_twins"), [(2, 2, True), (3, 2, False), (4, 4, True), (6, 5, False)]
)
def test_spares_complete_the_last_pair_of_a_few_rings(footprint, each_city, rings, are_twins):
    cluster = Cluster(each_city, rings=None, footprint=footprint)

    assert len(settle(cluster)) == rings
    assert {plan.twin is not None for plan in cluster.plans.values()} == {are_twins}
    assert not are_twins or not unpartnered(cluster)


def test_rings_that_were_asked_for_keep_their_spares():
    cluster = Cluster(4, rings=3)

    assert settle(cluster) == [0, 1, 2] and not any(plan.twin for plan in cluster.plans.values())


def test_rings_that_could_not_stand_in_for_each_other_keep_their_spares():
    cluster = Cluster(4, rings=None)
    for name in cluster.members:
        cluster.say(name, rated_layer_s=0.05 if name == cluster.workers(1)[2] else 0.01)

    assert settle(cluster) == [0, 1, 2] and not unpartnered(cluster)


@pytest.mark.parametrize("ring", range(4))
def test_a_pair_parts_when_it_loses_a_machine_and_forms_again_when_that_returns(ring):
    cluster = Cluster(4, rings=None)
    settle(cluster)
    others = {each: plan.generation for each, plan in cluster.plans.items() if each != ring}
    del cluster.members[lost := cluster.workers(ring)[2]]

    assert settle(cluster) == list(others) and len(unpartnered(cluster)) == 1
    cluster.join(lost)
    assert settle(cluster) == [0, 1, 2, 3] and not unpartnered(cluster)
    assert others == {each: cluster.plans[each].generation for each in others}


@pytest.mark.parametrize("is_crowded", [False, True])
@pytest.mark.parametrize("stage", range(4))
def test_a_twins_survivors_serve_only_if_the_other_is_crowded(stage, is_crowded):
    cluster = Cluster(2, rings=None)
    settle(cluster)
    del cluster.members[cluster.workers(1)[stage]]

    assert settle(cluster, crowded=[0] * is_crowded) == [0, 1][: 1 + is_crowded]
    assert len(cluster.workers(1)) == 3 * is_crowded
    assert len(unpartnered(cluster)) == (7 if is_crowded else 1)


def test_spares_that_were_never_a_twin_stay_spares_beside_a_crowded_ring():
    cluster = Cluster(1, rings=None)
    cluster.join("syd1", "mel1", "bri1")

    assert settle(cluster, crowded=[0]) == [0]


@pytest.mark.parametrize(("newcomer", "gives_way"), [("per2", True), ("syd2", False)])
def test_a_stopgap_drains_only_for_a_machine_that_makes_a_twin(newcomer, gives_way):
    cluster = Cluster(2, rings=None)
    settle(cluster)
    del cluster.members[cluster.workers(1)[2]]
    settle(cluster, crowded=[0])
    cluster.join(newcomer)

    assert settle(cluster, crowded=[0]) == [0, 1]
    assert (len(cluster.workers(1)), cluster.plans[1].draining) == (3, gives_way)


def test_a_slower_machine_still_makes_a_twin():
    cluster = Cluster(2, rings=None)
    for name in cluster.members:
        cluster.say(name, rated_layer_s=0.02 if name == "per1" else 0.01)

    assert settle(cluster) == [0, 1] and not unpartnered(cluster)


@known_issue("T1920")
def test_machines_that_join_late_form_as_many_rings_as_if_they_had_come_together():
    cluster = Cluster(0, rings=None, footprint=HEAVY_DRAFTING)
    cluster.join("syd0", "syd1", "syd2", "syd3", "mel0", "per0", "bri0")
    settle(cluster)
    cluster.join(*(f"{site}{number}" for site in ("mel", "per", "bri") for number in (1, 2, 3)))

    assert len(settle(cluster)) == 4


def test_a_stopgap_that_is_split_again_still_gives_way_to_a_twin():
    cluster = Cluster(2, rings=None)
    settle(cluster)
    first, second = cluster.workers(1)[:2]
    del cluster.members[first]
    settle(cluster, crowded=[0])
    del cluster.members[second]
    for _ in range(5):
        cluster.see()  # The other ring is slow to answer, so it does not cover for this one.
        cluster.decide(after_s=15)
    assert len(cluster.workers(1)) == 2

    cluster.join(first, second)
    settle(cluster)

    assert cluster.plans[1].draining
