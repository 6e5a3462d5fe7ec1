"""Spares that could be a twin serve as one, and every stage keeps a partner."""

import pytest

from relay.control.planner.footprint import End, Footprint
from tests.control.planning import Cluster

HEAVY_DRAFTING = Footprint(layer_bytes=(0,) * 8, first=End(work_in_layers=2))


def settle(cluster: Cluster) -> list[int]:
    """Returns the rings."""
    for _ in range(5):
        whole = [ring for ring in cluster.plans if cluster.members.keys() >= set(cluster.workers(ring))]
        cluster.see(answering=whole)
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
