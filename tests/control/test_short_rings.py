"""Without `--sites`, rings are formed by their trips, are moved to shorter ones, and can be retired."""

import pytest

from relay.cluster.plan import View
from relay.control.planner.footprint import Footprint
from relay.control.planner.forming import why_no_new_ring
from tests.control.layouts import Layout, best_ms, mean_trip_ms, planned, settle
from tests.control.planning import FIRST, SITES, Cluster


def cities(cluster: Cluster) -> list[list[str]]:
    return sorted(sorted({spec.worker.site for spec in plan.stages}) for plan in cluster.plans.values())


def joined(*names: str, rings: int | None = None, **settings) -> Cluster:
    cluster = Cluster(sites=(), rings=rings, **settings)
    cluster.join(*names)
    settle(cluster)
    return cluster


def machines(site: str, count: int, start: int = 0) -> list[str]:
    return [f"{site}{number}" for number in range(start, start + count)]


def test_a_distant_machine_is_left_out():
    assert cities(joined("per0", *machines("syd", 8))) == [["syd"], ["syd"]]  # A ring and its twin.


def test_cities_that_can_hold_a_ring_take_turns():
    assert cities(joined(*machines("syd", 9), *machines("per", 4), rings=2)) == [["per"], ["syd"]]


def test_named_cities_are_kept_though_one_could_hold_the_ring():
    cluster = Cluster(5)
    assert settle(cluster) == 0 and cluster.workers() == FIRST


def test_machines_that_join_a_city_at_a_time_end_in_rings_inside_cities():
    cluster = joined()
    for number in range(4):
        for site in SITES:
            cluster.join(f"{site}{number}")
            settle(cluster)

    assert [len(each) for each in cities(cluster)] == [1, 1, 1]


def test_a_ring_moves_at_no_gain_to_make_way_for_another():
    cluster = Cluster(sites=("syd", "mel"), rings=2)
    cluster.join(*machines("syd", 5), *machines("mel", 5))
    settle(cluster)
    cluster.planner = Cluster(sites=(), rings=2).planner

    settle(cluster)

    assert cities(cluster) == [["mel"], ["syd"]]


def test_spares_that_a_ring_is_about_to_move_to_do_not_become_its_twin():
    cluster = joined()
    order = "bri0 mel0 per1 syd2 per2 bri3 syd3 bri1 mel3 syd0 bri2 per0 syd1 mel1 mel2 per3"
    for step in range(40):
        cluster.join(*order.split()[step : step + 1])
        for _ in range(8):
            cluster.see(answering=cluster.plans, idle=[p.ring for p in cluster.plans.values() if p.draining])
            cluster.decide(after_s=0.5)

    assert {len(each) for each in cities(cluster) if each} == {1}


def test_twins_move_together():
    cluster = joined(*(name for site in SITES for name in machines(site, 2)), rings=1, standby=True)
    cluster.join(*machines("mel", 6, start=2))

    settle(cluster)

    assert cities(cluster) == [["mel"], ["mel"]]


@pytest.mark.parametrize("worse", [{"memory_bytes": 10**9}, {"rated_layer_s": 0.02}])
def test_a_ring_does_not_move_to_smaller_or_slower_machines(worse):
    cluster = joined(rings=1, footprint=Footprint((10**8,) * 8, layer_slot_bytes=(1000,) * 8))
    usual = {"memory_bytes": 2 * 10**9, "rated_layer_s": 0.01}
    cluster.join(*FIRST, **usual)
    settle(cluster)

    cluster.join(*machines("syd", 4, start=1), **usual | worse)

    assert settle(cluster) == 0


@pytest.mark.parametrize("worse", [{"memory_bytes": 10**8}, {"rated_layer_s": 0.05}])
def test_a_city_whose_machines_are_too_small_or_slow_is_passed_over(worse):
    cluster = joined(rings=1, footprint=Footprint((10**8,) * 8, layer_slot_bytes=(1000,) * 8))
    usual = {"memory_bytes": 2 * 10**9, "rated_layer_s": 0.01}
    cluster.join(*machines("per", 5), **usual | worse)
    cluster.join("bri0", *machines("syd", 2), *machines("mel", 2), **usual)

    assert settle(cluster) == 1 and cities(cluster) == [["mel", "syd"]]


def test_a_machine_that_keeps_restarting_moves_no_ring():
    cluster = joined("syd0", "syd1", "syd2", "per0")
    generation = cluster.plans[0].generation
    for _ in range(20):
        cluster.join("syd3")
        cluster.decide(after_s=1)
        cluster.decide(after_s=3)

    assert cluster.plans[0].generation == generation


def test_a_ring_that_was_rebuilt_in_another_city_does_not_go_back_one_stage_at_a_time():
    cluster = joined(*machines("syd", 4), *machines("mel", 4))
    for name in machines("syd", 4):
        del cluster.members[name]
    cluster.see()
    cluster.decide(), cluster.decide(after_s=10)

    cluster.join("syd0")

    assert settle(cluster) == 0 and cities(cluster) == [["mel"]]


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("one_by_one", [False, True])
@pytest.mark.parametrize("fills_all", [False, True])
def test_drawn_layouts_settle_within_a_tenth_of_the_shortest_rings(one_by_one, fills_all):
    trips_ms = best = 0.0
    for layout in map(Layout.drawn, range(1000, 1100)):
        cluster, _ = planned(layout, one_by_one=one_by_one, fills_all=fills_all)
        trips_ms += mean_trip_ms(layout, cluster)
        best += best_ms(layout, cluster.rings)

    assert best - 1e-6 <= trips_ms <= 1.1 * best


def test_an_operator_is_told_that_a_ring_waits_for_a_spare():
    def told(count: int) -> str | None:
        cluster = joined(*machines("syd", count))
        return why_no_new_ring(View(cluster.members, cluster.plans), cluster.planner.settings)

    assert told(11) is told(13) is None and "waits for 1 more" in told(12)


def with_no_memory_to_spare(each_city: int, **settings) -> Cluster:
    cluster = Cluster(footprint=Footprint((10**9,) * 8), **settings)
    cluster.join(*(f"{site}{n}" for site in SITES for n in range(each_city)), memory_bytes=25 * 10**8)
    cluster.decide()
    return cluster


@pytest.mark.parametrize("gone", [4, 1])
def test_a_ring_is_retired_once_the_machines_that_it_waits_for_are_removed(gone):
    cluster = with_no_memory_to_spare(2, rings=2)
    names = cluster.workers(1)[:gone]
    for name in names:
        del cluster.members[name]
    cluster.see(answering=[0])
    cluster.decide(), cluster.decide(after_s=60), cluster.decide(after_s=60)
    assert cluster.rings == 2

    cluster.removed |= set(names)
    cluster.decide()

    assert cluster.workers(0) == FIRST and cluster.workers(1) == []


def test_the_last_ring_is_never_retired():
    cluster = with_no_memory_to_spare(1)
    cluster.removed.add(cluster.members.pop("per0").peer.name)
    cluster.decide(), cluster.decide(after_s=60), cluster.decide(after_s=60)

    assert cluster.workers() == FIRST
