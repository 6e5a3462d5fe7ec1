"""A ring forms and heals whenever the machines can hold it, and no sound stage is given up for a worse."""

from itertools import combinations, pairwise, permutations

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.cluster.plan import View
from relay.control.planner.footprint import End, Footprint
from relay.control.planner.sizing import can_hold, fitting_order, split
from relay.coordinator.diagnosis import diagnose
from relay.placement.timing import Timing
from relay.worker.assignment import Assignments
from tests.control.planning import FIRST, SITES, Cluster, tight_fit

GB = 10**9
EVEN = Footprint((GB,) * 8, layer_slot_bytes=(1000,) * 8)
MEMORIES = st.lists(st.integers(1, 9), min_size=1, max_size=5)


def with_pages(pages: int) -> int:
    """The memory for two of the even layers, and so many pages."""
    return 2 * GB + pages * 16 * 2000


def settle(cluster: Cluster) -> None:
    for _ in range(12):
        cluster.decide(after_s=6)


def is_whole(cluster: Cluster) -> bool:
    members = {member.peer: member for member in cluster.members.values()}
    return any(
        plan.stages
        and all(
            spec.worker in members and can_hold(members[spec.worker], spec.layers, cluster.planner.settings)
            for spec in plan.stages
        )
        for plan in cluster.plans.values()
    )


def could_be_whole(cluster: Cluster) -> bool:
    """By trying every choice of workers, in every order, with every split. A first ring is never short."""
    wanted = cluster.planner.settings
    workers = [member for member in cluster.members.values() if member.role == "worker"]
    return any(
        all(
            can_hold(worker, range(*edges), wanted)
            for worker, edges in zip(order, pairwise((0, *cuts, wanted.layers)), strict=True)
        )
        for stages in range(1 if cluster.rings else wanted.stages, wanted.stages + 1)
        for order in permutations(workers, stages)
        for cuts in combinations(range(1, wanted.layers), stages - 1)
    )


@pytest.mark.long
@pytest.mark.untimed
@settings(max_examples=400)
@given(
    layers=st.lists(st.integers(1, 3), min_size=6, max_size=6),
    ends=st.tuples(st.integers(0, 2), st.integers(0, 3)),
    stages=st.integers(2, 3),
    rings=st.sampled_from([None, 1, 2]),
    standby=st.booleans(),
    arrivals=st.lists(MEMORIES, min_size=3, max_size=3),
    stayers=st.lists(st.sets(st.integers(0, 5), max_size=2), min_size=3, max_size=3),
)
def test_there_is_a_ring_whenever_the_machines_can_hold_one(
    layers, ends, stages, rings, standby, arrivals, stayers
):
    footprint = Footprint(
        tuple(GB * each for each in layers), first=End(GB * ends[0]), last=End(GB * ends[1])
    )
    cluster = Cluster(layers=6, footprint=footprint, stages=stages, rings=rings, standby=standby)

    for turn, (memories, kept) in enumerate(zip(arrivals, stayers, strict=True)):
        for index, name in enumerate(sorted(cluster.members.keys() - {"syd-gateway"})):
            if index not in kept:
                del cluster.members[name]
        for index, memory in enumerate(memories):
            cluster.join(f"{SITES[index % 4]}{turn}{index}", memory_bytes=memory * GB + GB // 2)
        settle(cluster)

        assert is_whole(cluster) == could_be_whole(cluster)
        assert cluster.decide(after_s=6) == []


def test_a_small_machine_is_not_given_the_one_that_a_large_stage_needs():
    cluster = Cluster(footprint=EVEN, stages=2)
    cluster.join("syd0", memory_bytes=with_pages(1000))
    cluster.join("mel0", memory_bytes=7 * GB)
    settle(cluster)

    cluster.join("syd0", memory_bytes=with_pages(999))
    cluster.join("mel0", memory_bytes=7 * GB)
    cluster.decide()

    assert is_whole(cluster) and cluster.layers() == [2, 6]


def test_a_twin_forms_of_unequal_spares_in_other_cities():
    cluster = Cluster(footprint=EVEN, stages=2, standby=True)
    cluster.join("syd0", memory_bytes=with_pages(1000))
    cluster.join("mel0", memory_bytes=7 * GB)
    settle(cluster)

    cluster.join("bri0", memory_bytes=7 * GB)
    cluster.join("per0", memory_bytes=with_pages(1000))
    settle(cluster)

    assert cluster.twins() == ["per0", "bri0"]


def test_a_machine_that_keeps_restarting_does_not_put_off_the_first_ring():
    cluster = Cluster()
    cluster.join("syd0", "syd1", "mel0", "per0")
    for _ in range(8):
        cluster.join("mel1")
        cluster.decide(after_s=5)

    assert cluster.rings == 1


def test_a_model_that_fits_only_in_another_order_is_not_said_not_to_fit():
    cluster = Cluster(footprint=Footprint((GB,) * 8, last=End(8 * GB)), stages=2)
    cluster.join("syd0", memory_bytes=10 * GB)
    cluster.join("mel0", memory_bytes=7 * GB + GB // 2)

    assert not diagnose(View(cluster.members), cluster.planner.settings).is_final


def away_from_perth(**spare) -> Cluster:
    """Perth's stage is in Melbourne, with room for twice the context, and Perth has a spare again."""
    cluster = Cluster(footprint=EVEN, context_pages=4096)
    cluster.join(*FIRST, "mel1", memory_bytes=with_pages(8192))
    cluster.decide()
    del cluster.members["per0"]
    settle(cluster)
    cluster.join("per1", **{"memory_bytes": with_pages(8192)} | spare)
    idle(cluster)
    return cluster


def idle(cluster: Cluster) -> None:
    for _ in range(20):
        cluster.see(idle=[0])
        cluster.decide(after_s=6)


@pytest.mark.parametrize("spare", [{"loading": True}, {"first_layer": 0}])
def test_a_stage_goes_home_only_once_the_spare_there_has_loaded_its_layers(spare):
    cluster = away_from_perth(**spare)
    assert cluster.workers()[2] == "mel1"

    assignments = Assignments(cluster.members["per1"], lambda _: EVEN, Timing())
    assignments.learn(cluster.plans[0], 0)
    assert assignments.shard_to_hold(None).layers == range(4, 6)

    cluster.say("per1", loading=False, first_layer=4)
    idle(cluster)
    assert cluster.workers()[2] == "per1"


@pytest.mark.parametrize(("pages", "holder"), [(600, "mel1"), (4096, "mel1"), (8190, "per1")])
def test_a_stage_does_not_go_home_to_a_smaller_machine(pages, holder):
    assert away_from_perth(memory_bytes=with_pages(pages)).workers()[2] == holder


@pytest.mark.parametrize("spare", [{"loading": True}, {"memory_bytes": with_pages(600)}])
def test_a_straggler_is_not_replaced_by_a_machine_that_is_loading_or_smaller(spare):
    cluster = Cluster(1, footprint=EVEN)
    cluster.join("mel1", **spare)
    cluster.see(answering=[0], stragglers=["mel0"])
    settle(cluster)

    assert cluster.workers() == FIRST


def test_a_draining_worker_serves_on_until_its_successor_has_loaded():
    cluster = Cluster(1)
    cluster.join("syd1", first_layer=0)
    cluster.say("mel0", draining=True)
    settle(cluster)
    assert (cluster.workers(), cluster.plans[0].draining) == (FIRST, False)
    assert cluster.plans[0].stages[1].successor.name == "syd1"

    cluster.say("syd1", first_layer=2)
    cluster.decide()
    assert cluster.workers()[1] == "syd1"


def test_a_context_that_shrank_in_repairs_comes_back_with_the_large_machines():
    cluster = Cluster(footprint=EVEN, context_pages=4096)
    cluster.join(*FIRST, memory_bytes=with_pages(8192))
    cluster.join("mel1", "per1", memory_bytes=with_pages(600))
    cluster.decide()
    del cluster.members["mel0"], cluster.members["per0"]
    settle(cluster)
    assert cluster.plans[0].capacity_pages == 600

    cluster.join("mel0", "bri1", memory_bytes=with_pages(8192))
    idle(cluster)

    assert cluster.plans[0].capacity_pages == 8192
    assert cluster.decide(after_s=6) == []


def test_a_repair_prefers_a_spare_that_is_ready_to_a_nearer_one_that_is_loading():
    cluster = Cluster(1)
    cluster.join("mel1", loading=True)
    cluster.join("bri1", first_layer=2)
    cluster.accuse(1)
    cluster.decide()

    assert cluster.workers()[1] == "bri1"


def test_a_machine_that_dies_as_it_loads_does_not_keep_its_stage_from_a_sound_spare():
    cluster = Cluster(1)
    cluster.join("bri1", first_layer=2)
    for _ in range(2):
        cluster.join("mel0", loading=True)
        cluster.decide(after_s=6)
        cluster.decide(after_s=6)

    assert cluster.workers()[1] == "bri1"


def test_a_named_city_that_comes_after_the_ring_has_formed_gets_its_stage():
    cluster = Cluster()
    cluster.join("syd0", "syd1", "mel0", "bri0")
    settle(cluster)
    cluster.join("per0")
    idle(cluster)

    assert cluster.workers() == FIRST


def test_a_named_city_gets_a_stage_again_after_the_layers_were_split_again_without_it():
    cluster = Cluster(footprint=EVEN, context_pages=4096)
    cluster.join(*FIRST, memory_bytes=5 * GB)
    cluster.join("mel1", memory_bytes=GB + GB // 2)
    cluster.decide()
    del cluster.members["per0"]
    settle(cluster)
    assert cluster.workers()[2] == "mel1"

    cluster.join("per0", memory_bytes=5 * GB)
    idle(cluster)

    assert cluster.workers() == FIRST


def test_a_straggler_is_replaced_by_a_smaller_machine_that_holds_all_of_its_rings_cache():
    cluster = Cluster(footprint=EVEN, context_pages=8192)
    cluster.join("syd0", "per0", "bri0", memory_bytes=with_pages(4096))
    cluster.join("mel0", memory_bytes=with_pages(6000))
    cluster.decide()
    cluster.join("mel1", memory_bytes=with_pages(5000))
    cluster.see(answering=[0], stragglers=["mel0"])
    cluster.decide()
    idle(cluster)

    assert (cluster.workers()[1], cluster.plans[0].capacity_pages) == ("mel1", 4096)


WITH_GRAMMARS = EVEN._replace(grammar_bytes=(GB, GB))


def test_a_repair_prefers_a_spare_with_memory_for_grammars_to_a_nearer_one_with_a_larger_cache():
    cluster = Cluster(1, footprint=WITH_GRAMMARS)
    cluster.join("bri1", memory_bytes=with_pages(9000))
    cluster.join("mel1", memory_bytes=with_pages(1000) + GB)
    cluster.accuse(3)
    cluster.decide()

    assert cluster.workers()[3] == "mel1"


def test_a_straggler_is_not_replaced_by_a_machine_with_no_memory_for_grammars():
    cluster = Cluster(1, footprint=WITH_GRAMMARS, capacity_pages=8192)
    cluster.join("bri1", memory_bytes=with_pages(9000), first_layer=6)
    cluster.see(answering=[0], stragglers=[FIRST[3]])
    settle(cluster)

    assert cluster.workers() == FIRST


@pytest.mark.parametrize("spare_share", [0, 0.01, 0.03, 0.06])
def test_twelve_unlike_machines_that_only_just_hold_the_model_form_a_ring(spare_share: float) -> None:
    assert all(fitting_order(*tight_fit(12, spare_share, seed)) for seed in range(8))


@pytest.mark.parametrize(("stages", "spare_share"), [(16, 0.03), (24, 0.01), (24, 0.03), (32, 0.06)])
def test_dozens_of_unlike_machines_that_only_just_hold_the_model_form_a_ring(stages, spare_share) -> None:
    workers, wanted = tight_fit(stages, spare_share, seed=0)

    order = fitting_order(workers, wanted)

    assert order and len({each.peer for each in order}) == stages and split(order, wanted)
