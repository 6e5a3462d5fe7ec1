"""What the planner decides, told as stories of a cluster whose every decision is committed at once."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.control.planner.footprint import End, Footprint
from relay.control.planner.forming import SETTLE_S
from relay.placement.monitor import Observation
from relay.store.copies import Backup
from tests.control.planning import FIRST, SITES, Cluster

SECOND = ["syd1", "mel1", "per1", "bri1"]


def test_a_ring_forms_the_moment_each_city_has_a_worker():
    cluster = Cluster()
    cluster.join("syd0", "syd1", "mel0", "per0")
    assert cluster.decide() == cluster.decide(after_s=5) == []
    cluster.join("bri0")
    cluster.decide()
    assert (cluster.workers(), cluster.layers()) == (FIRST, [2, 2, 2, 2])
    assert cluster.decide(after_s=100) == []


def test_a_stage_that_falls_silent_while_it_loads_is_given_a_few_seconds():
    cluster = Cluster(2)
    cluster.say(name := cluster.workers()[2], loading=True)
    cluster.accuse(2)
    assert cluster.decide() == cluster.decide(after_s=3) == []
    cluster.decide(after_s=3)
    assert name not in cluster.workers()


def test_a_city_that_never_comes_is_done_without():
    cluster = Cluster()
    cluster.join("syd0", "syd1", "mel0", "per0")
    cluster.decide()
    cluster.decide(after_s=10)
    assert cluster.workers() == ["syd0", "syd1", "mel0", "per0"]


def test_measurements_are_awaited_only_briefly():
    cluster = Cluster(sites=())
    cluster.join(*FIRST, round_trips_ms={})
    assert cluster.decide() == []
    cluster.decide(after_s=2)
    assert cluster.workers() == ["syd0", "bri0", "per0", "mel0"]


def test_a_clearly_longer_order_is_not_kept_and_the_first_stage_is_with_the_gateway():
    assert Cluster(1, sites=("mel", "bri", "per")).workers() == FIRST
    assert Cluster(1, sites=("syd", "bri", "per")).workers() == ["syd0", "bri0", "per0", "mel0"]


def test_an_order_that_names_every_city_is_kept():
    assert Cluster(1, sites=("mel", "bri", "per", "syd")).workers() == ["mel0", "bri0", "per0", "syd0"]


def test_only_a_clear_difference_in_speed_moves_layers():
    def layers(slowness: float) -> list[int]:
        cluster = Cluster(layers=30)
        cluster.join(*FIRST, rated_layer_s=0.01)
        cluster.say("syd0", rated_layer_s=0.01 * slowness)
        cluster.decide()
        return cluster.layers()

    assert layers(1.25) == [8, 8, 7, 7]
    assert layers(3) == [3, 9, 9, 9]


def test_memory_limits_layers_and_capacity():
    cluster = Cluster(footprint=Footprint((10**9,) * 8, layer_slot_bytes=(1000,) * 8))
    cluster.join(*FIRST, memory_bytes=10**10)
    cluster.say("syd0", memory_bytes=10**9 + 16 * 10**6)
    cluster.decide()
    assert (cluster.layers(), cluster.plans[0].capacity_pages) == ([1, 3, 2, 2], 1000)


def test_capacity_leaves_room_for_the_drafters_memory():
    cluster = Cluster(footprint=Footprint((0,) * 8, layer_slot_bytes=(1000,) * 8, first=End(slot_bytes=500)))
    cluster.join(*FIRST, memory_bytes=16 * 2500 * 1000)
    cluster.decide()
    assert cluster.plans[0].capacity_pages == 1000


def test_a_worker_with_other_weights_is_never_assigned():
    cluster = Cluster(1)
    cluster.join("mel1", fingerprint="theirs")
    cluster.accuse(1)
    assert cluster.decide() == []


def test_rings_are_added_while_each_city_keeps_a_spare():
    assert [Cluster(each, rings=None).rings for each in (1, 2, 3, 4)] == [1, 1, 2, 3]
    assert [Cluster(each, rings=None, standby=True).rings for each in (4, 5)] == [2, 4]


def test_a_surplus_ring_drains_and_then_dissolves():
    cluster = Cluster(2, rings=2)
    generation = cluster.plans[1].generation
    cluster.planner = Cluster(rings=1).planner
    (plan,) = cluster.decide()
    assert (plan.ring, plan.draining, plan.generation) == (1, True, generation)
    cluster.decide(after_s=60)
    assert cluster.workers(1) == []


def test_a_suspect_is_replaced_from_its_own_city_and_then_from_the_nearest():
    cluster = Cluster(2)
    before = cluster.plans[0]
    cluster.accuse(1)
    (after,) = cluster.decide()
    assert cluster.workers() == ["syd0", "mel1", "per0", "bri0"]
    assert after.generation > before.generation
    assert cluster.decide() == []  # The suspicion was of the generation before.
    cluster.accuse(1)
    cluster.decide(after_s=1)
    assert cluster.workers() == ["syd0", "syd1", "per0", "bri0"]


def test_a_partner_with_the_pages_is_not_passed_over_for_a_link_that_has_healed():
    cluster = Cluster(2)
    cluster.accuse(1)
    cluster.decide(), cluster.decide(), cluster.decide(after_s=17)
    backup = Backup(partner=cluster.members["mel0"].peer.incarnation, pages=9, copied=9)
    cluster.seen = Observation(backups={cluster.members["mel1"].peer: backup})

    cluster.accuse(1)
    cluster.decide()

    assert cluster.workers() == FIRST


def test_a_worker_outside_the_ring_cannot_accuse():
    cluster = Cluster(2)
    cluster.accuse(1, by="per1")
    assert cluster.decide() == []


def test_a_ring_that_answers_is_left_alone_whatever_etcd_says_of_it():
    cluster = Cluster(2)
    cluster.see(answering=[0])
    cluster.accuse(1)
    assert cluster.decide() == cluster.decide(after_s=100) == []


def test_nobody_is_blamed_during_an_outage_or_for_as_long_again():
    cluster = Cluster(2)
    cluster.accuse(1)
    cluster.see(unheard=[name for name in cluster.members if not name.startswith("syd")])
    assert cluster.decide() == cluster.decide(after_s=3) == []
    cluster.see()
    assert cluster.decide(after_s=4) == []
    cluster.decide(after_s=1)
    assert cluster.workers()[1] == "mel1"


def test_a_stage_that_hears_nothing_is_not_believed_about_its_neighbours():
    cluster = Cluster(2)
    cluster.seen = Observation(deaf={cluster.members["per0"].peer})
    cluster.accuse(1)
    assert cluster.decide() == []


def test_gateways_must_agree():
    cluster = Cluster(2)
    cluster.join("mel-gateway", role="gateway")
    cluster.accuse(0, by="syd-gateway")
    assert cluster.decide() == []
    cluster.accuse(0, by="mel-gateway")
    cluster.decide()
    assert cluster.workers()[0] == "syd1"


def test_a_stage_that_also_accuses_a_live_replacement_is_itself_blamed():
    cluster = Cluster(2)
    cluster.accuse(1)
    cluster.decide()
    cluster.say("mel1", version_seen=cluster.plans[0].version)
    cluster.accuse(1)
    cluster.decide(after_s=1)
    assert cluster.workers() == ["syd0", "mel1", "per1", "bri0"]


def test_a_stage_whose_last_report_was_of_a_real_death_is_not_taken_for_deaf():
    cluster = Cluster(2)
    cluster.see(unheard=["bri0"])
    cluster.accuse(3)
    cluster.decide()
    cluster.say("bri1", version_seen=cluster.plans[0].version)

    cluster.accuse(3)
    cluster.decide(after_s=1)

    assert cluster.workers()[0] == "syd0"


def test_with_nobody_else_left_an_earlier_suspect_is_tried_again():
    cluster = Cluster(1)
    cluster.join("mel1")
    for replacement in ("mel1", "mel0"):
        cluster.accuse(1)
        cluster.decide(after_s=1)
        assert cluster.workers()[1] == replacement


def test_a_machine_that_keeps_restarting_holds_up_no_repair_for_long():
    cluster = Cluster(1)
    cluster.join("per1")
    cluster.decide()
    del cluster.members["per0"]
    cluster.accuse(2)
    for _ in range(7):
        cluster.join("mel0")
        cluster.decide(after_s=1)
    assert cluster.workers()[2] == "per1"


def test_a_restarted_worker_takes_its_own_stage_in_a_new_generation():
    cluster = Cluster(1)
    cluster.join("per0")
    (plan,) = cluster.decide()
    assert (plan.stages[2].worker, plan.generation) == (cluster.members["per0"].peer, plan.version)


@pytest.mark.parametrize("latest", range(3))
def test_a_citys_machines_that_restart_together_keep_their_stages_whichever_is_heard_last(latest):
    cluster = Cluster(sites=(), stages=3)
    cluster.join("syd0", "syd1", "syd2")
    cluster.decide()
    cluster.decide(after_s=SETTLE_S)
    before = cluster.workers()

    cluster.join(*before, loading=True)
    cluster.seen = Observation(unmet={cluster.members[before[latest]].peer})
    cluster.decide()
    cluster.decide(after_s=cluster.planner.settings.timing.lease_s)

    assert [spec.worker for spec in cluster.plans[0].stages] == [cluster.members[n].peer for n in before]


def test_leases_that_lapse_and_return_change_nothing():
    cluster = Cluster(3, standby=True)
    lapsed = {name: cluster.members.pop(name) for name in ("syd0", "mel0", "per1")}
    assert cluster.decide() == cluster.decide(after_s=4) == []
    cluster.members |= lapsed
    assert cluster.decide(after_s=4) == []

    del cluster.members["mel0"]
    cluster.decide()
    cluster.decide(after_s=5)
    assert cluster.workers()[1] == "mel2"


def test_a_draining_worker_drains_its_ring_until_it_can_be_replaced():
    cluster = Cluster(1)
    generation = cluster.plans[0].generation
    cluster.say("per0", draining=True)
    (plan,) = cluster.decide()
    assert (plan.draining, plan.generation) == (True, generation)
    cluster.join("bri1")
    (plan,) = cluster.decide()
    assert (plan.draining, cluster.workers()[2]) == (False, "bri1")


def test_a_twin_forms_as_soon_as_each_city_has_a_second_worker():
    cluster = Cluster(1, standby=True)
    generation = cluster.plans[0].generation
    cluster.join(*SECOND)
    cluster.decide()
    assert (cluster.twins(0), cluster.twins(1), cluster.workers(1)) == (SECOND, FIRST, SECOND)
    assert cluster.plans[0].generation == generation


def test_a_ring_with_a_twin_is_repaired_only_if_the_suspicion_stands():
    cluster = Cluster(3, standby=True)
    twins_generation = cluster.plans[1].generation
    cluster.see(answering=[1])
    for _ in range(2):
        cluster.accuse(2)
        assert cluster.decide(after_s=0.25) == cluster.decide(after_s=2.25) == []
        cluster.say("bri0", suspicions=())
        assert cluster.decide() == []
    cluster.accuse(2)
    cluster.decide()
    cluster.decide(after_s=2.5)
    assert cluster.workers()[2] == cluster.twins(1)[2] == "per2"
    assert cluster.plans[1].generation == twins_generation


def test_twins_take_turns_to_drain_and_are_reassigned_only_once_their_streams_have_left():
    cluster = Cluster(3, standby=True)
    cluster.see(answering=[0, 1])
    cluster.say("mel0", draining=True)
    cluster.say("per1", draining=True)
    for ring, stage, successor in [(0, 1, "mel2"), (1, 2, "per2")]:
        cluster.decide()
        cluster.see(answering=[0, 1])
        assert cluster.decide(after_s=5) == []
        assert [plan.ring for plan in cluster.plans.values() if plan.draining] == [ring]
        cluster.see(answering=[0, 1], idle=[ring])
        cluster.decide()
        assert (cluster.workers(ring)[stage], cluster.plans[ring].draining) == (successor, False)
        cluster.see(answering=[0, 1])


def test_a_lost_city_is_rebuilt_at_once_and_its_dead_spare_is_not_tried():
    cluster = Cluster(3, standby=True)
    cluster.lose_perth()
    cluster.decide()
    assert [cluster.workers(ring)[2] for ring in (0, 1)] == ["mel2", "bri2"]


def test_with_no_spares_twins_that_have_lost_a_city_become_one_ring_at_once():
    cluster = Cluster(2, standby=True)
    cluster.lose_perth()
    cluster.decide()
    assert (cluster.workers(0), cluster.workers(1)) == (["syd0", "mel0", "mel1", "bri0"], [])


def test_a_stage_with_no_twin_goes_home_once_its_successor_is_filled_and_not_before():
    cluster = Cluster(2)
    cluster.lose_perth()
    cluster.decide()
    cluster.join("per0", "per1")
    cluster.see(answering=[0])
    cluster.fills_at_once, generation = False, cluster.plans[0].generation
    for after_s in (0, 100, 100):
        cluster.decide(after_s)
    assert (cluster.plans[0].generation, cluster.plans[0].stages[2].successor.name) == (generation, "per0")
    cluster.fills_at_once = True
    cluster.decide()
    assert cluster.workers() == FIRST and cluster.plans[0].stages[2].replaced.why == "home"


def test_a_stage_does_not_go_home_while_streams_are_still_on_its_ring():
    cluster = Cluster(3, standby=True)
    cluster.lose_perth()
    cluster.decide()
    cluster.join("per0", "per1")
    cluster.see(answering=[0, 1])
    for _ in range(5):
        cluster.decide(after_s=60)
    assert (cluster.plans[0].draining, cluster.workers()[2]) == (True, "mel2")
    cluster.see(answering=[1], idle=[0])
    cluster.decide()
    assert cluster.workers()[2] == "per0"


def test_the_dead_of_a_lost_city_are_not_passed_from_ring_to_ring():
    cluster = Cluster(7, rings=6)
    cluster.lose_perth()
    changed = cluster.decide() + cluster.decide(after_s=1)
    mended = [plan for plan in changed if plan.generation == plan.version]  # Others only lose their spares.
    assert sorted(plan.stages[2].worker.name for plan in mended) == ["bri6", "mel6", "syd6"]
    assert cluster.decide(after_s=1) == []


def test_the_stages_of_a_city_that_only_the_gateway_hears_are_not_passed_from_ring_to_ring():
    cluster = Cluster(7, rings=6)
    for ring in range(6):
        cluster.accuse(2, ring)
    mended = cluster.decide() + cluster.decide(after_s=1)
    assigned = [plan.stages[2].worker.name for plan in mended]
    assert sorted(assigned) == [
        "bri6",
        "mel6",
        "per6",
        "syd6",
    ]  # The spares, of which one is yet to be tried.
    assert cluster.decide(after_s=1) == []


@pytest.mark.parametrize("lose", [Cluster.lose_perth, Cluster.accuse_perth])
def test_the_last_broken_ring_is_not_repaired_with_a_lost_citys_dead_workers(lose):
    cluster = Cluster(5, rings=5)
    lose(cluster)
    cluster.decide()
    cluster.decide(after_s=3)
    assert (cluster.rings, cluster.workers(3)[2]) == (4, "per3")
    assert cluster.decide() == []


@pytest.mark.parametrize("lose", [Cluster.lose_perth, Cluster.accuse_perth])
def test_broken_rings_are_merged_into_fewer_whole_ones(lose):
    cluster = Cluster(4, rings=4)
    lose(cluster)
    assert cluster.decide() == []
    cluster.decide(after_s=3)
    assigned = [name for ring in range(4) for name in cluster.workers(ring)]
    assert cluster.rings == 3
    assert len(set(assigned)) == 12
    assert not any(name.startswith("per") for name in assigned)


def test_versions_rise_above_any_that_a_member_has_seen():
    cluster = Cluster()
    cluster.join(*FIRST, version_seen=41)
    assert [plan.version for plan in cluster.decide()] == [42]


EVENTS = st.tuples(st.sampled_from(["join", "go", "drain", "accuse", "wait"]), st.integers(0, 19))


@settings(deadline=None)
@given(st.lists(EVENTS, max_size=40), st.sampled_from([None, 1, 3]), st.booleans(), st.integers(1, 4))
def test_whatever_happens_a_worker_is_in_one_place_and_decisions_settle(events, rings, standby, stages):
    cluster = Cluster(3, rings=rings, standby=standby, stages=stages)
    for event, number in events:
        name = f"{SITES[number % 4]}{number // 4}"
        if event == "join":
            cluster.join(name)
        elif event == "go":
            cluster.members.pop(name, None)
        elif event == "drain" and name in cluster.members:
            cluster.say(name, draining=True)
        elif event == "accuse" and cluster.workers(
            ring := sorted(cluster.plans)[number % len(cluster.plans)]
        ):
            cluster.accuse(number % stages, ring)
        cluster.decide(after_s=number if event == "wait" else 0)

        specs = [spec for plan in cluster.plans.values() for spec in plan.stages]
        places = Counter(spec.worker for spec in specs)
        assert set(places.values()) <= {1}
        assert {(s.worker, s.twin) for s in specs if s.twin} == {(s.twin, s.worker) for s in specs if s.twin}
        assert len({plan.version for plan in cluster.plans.values()}) == len(cluster.plans)
    assert not all(cluster.decide() for _ in range(3))


@pytest.mark.parametrize(
    ("work", "each_city", "counts"), [(5, 3, [1, 8, 8, 8, 7]), (5, 2, [8] * 4), (2, 3, [8] * 4)]
)
def test_heavy_drafting_gets_a_machine_of_its_own_unless_that_is_its_citys_last_spare(
    work, each_city, counts
):
    footprint = Footprint(layer_bytes=(0,) * 32, first=End(work_in_layers=work))

    cluster = Cluster(each_city, layers=32, footprint=footprint)

    cluster.decide(after_s=SETTLE_S)

    stages = cluster.plans[0].stages

    assert [len(spec.layers) for spec in stages] == counts
    assert [spec.worker.site for spec in stages][-4:] == list(SITES) and stages[0].worker.site == "syd"


@pytest.mark.parametrize("rings", [None, 1])
@pytest.mark.parametrize("stage", range(5))
def test_a_ring_does_without_its_drafting_machine_when_no_spare_is_left(stage, rings):
    footprint = Footprint(layer_bytes=(0,) * 32, first=End(work_in_layers=5))
    cluster = Cluster(layers=32, footprint=footprint, rings=rings)
    cluster.join(*FIRST)
    cluster.decide()
    cluster.join("syd1", "syd2")  # A moment after every city has a worker.
    cluster.decide(after_s=SETTLE_S / 2)
    cluster.decide(after_s=SETTLE_S)
    (spare,) = {"syd0", "syd1", "syd2"} - set(cluster.workers())
    del cluster.members[spare], cluster.members[cluster.workers()[stage]]

    for _ in range(4):
        cluster.decide(after_s=15)

    (ring,) = (ring for ring, plan in cluster.plans.items() if plan.stages)
    assert len(cluster.workers(ring)) == 4 and set(cluster.workers(ring)) <= set(cluster.members)


def test_a_version_that_a_lying_stage_brought_about_is_believed_by_a_later_gateway():
    first, later = Cluster(version_horizon=2**50), Cluster(version_horizon=2**50 + 10**6)
    first.join(*FIRST)
    first.say("per0", version_seen=2**50)
    first.say("bri0", version_seen=2**53)
    (plan,) = first.decide()

    later.join(*FIRST, version_seen=plan.version)

    assert [each.version for each in later.decide()] == [2**50 + 2]


def test_while_many_rings_are_silent_only_what_cannot_wait_is_changed():
    cluster = Cluster(each_city=10, rings=8)
    cluster.see(answering=range(4), stragglers=["mel0"])
    assert cluster.decide(after_s=5) == cluster.decide(after_s=5) == []

    lost = cluster.workers(7)[2]
    cluster.accuse(2, ring=7)
    assert [plan.ring for plan in cluster.decide(after_s=1)] == [7]
    assert lost not in cluster.workers(7)

    cluster.see(answering=range(8), stragglers=["mel0"])
    cluster.decide(after_s=3)
    assert "mel0" not in cluster.workers()
    assert any(spec.spare for spec in cluster.plans[0].stages)


def test_no_new_spare_is_named_until_many_workers_have_stopped_joining():
    cluster = Cluster(each_city=10)
    assert not any(spec.spare for spec in cluster.plans[0].stages)

    for number in range(10, 14):
        cluster.join(f"syd{number}")
        assert cluster.decide(after_s=1) == []

    assert len(cluster.decide(after_s=2)) == 1
    assert all(spec.spare for spec in cluster.plans[0].stages)
