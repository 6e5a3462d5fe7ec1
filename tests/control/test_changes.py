"""A change of pools ends with every model served, whoever dies meanwhile, and cuts no stream."""

import dataclasses
from functools import reduce
from itertools import permutations
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from relay.agent.pools.following import Follower
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.duties import DutyTable
from relay.cluster.joining.messages import ClusterUpdate
from relay.cluster.roster import Roster
from relay.control.changes.staffing import Loss, staff
from relay.control.changes.steps import Steps
from tests.control.pool_world import FIRST, TICK_S, World, needs

SEEDS = [0, *(pytest.param(each, marks=[pytest.mark.long, pytest.mark.untimed]) for each in range(1, 200))]
REPLACEMENT, ADDITION = Pool(Phase.STARTING, 2, "b", ("main",)), Pool(Phase.STARTING, 2, "b", ("more",), 2)


@pytest.mark.parametrize(
    ("memories_gb", "served", "pool", "wanted", "recruits", "loss"),
    [
        ([2] * 4, needs(2, rings=1), REPLACEMENT, needs(2), ["w-2", "w-3"], Loss.SPARES),
        ([2] * 4, needs(2), REPLACEMENT, needs(2), ["w-2", "w-3"], Loss.RING),
        ([2] * 4, needs(2, standby=True), REPLACEMENT, needs(2), ["w-2", "w-3"], Loss.RING),
        ([2] * 3, needs(2), REPLACEMENT, needs(2), ["w-0", "w-2"], Loss.SERVICE),
        ([9, 2, 2], needs(1, rings=1), REPLACEMENT, needs(1, 8), ["w-0"], Loss.SERVICE),
        ([9, 2, 9], needs(1, rings=1), REPLACEMENT, needs(1, 8), ["w-2"], Loss.SPARES),
        ([2] * 4, needs(2), ADDITION, needs(1), ["w-2"], Loss.RING),
    ],
)
def test_a_pool_takes_the_machines_that_are_missed_least(memories_gb, served, pool, wanted, recruits, loss):
    world = World(0, memories_gb, served)
    world.planning["b"], world.gateways["g-0"].specs = wanted, {"a", "b"}

    found = staff(pool.id, pool, [], world.sight_of("g-0"), Loss.SERVICE)

    assert (sorted(found.recruits), found.loss, found.lack) == (recruits, loss, None)


@pytest.mark.parametrize(
    ("served", "pool", "wanted", "lack"),
    [
        (needs(2), REPLACEMENT, needs(5), "it needs 5 machines, and can have 4"),
        (needs(2), REPLACEMENT, needs(2, 6), "2.0 GB more"),
        (needs(2), ADDITION, needs(3), "it needs 3 machines, and can have 2"),
        (needs(2, rings=2), ADDITION, needs(1), "it needs a machine, and can have none"),
        (needs(2, standby=True), ADDITION, needs(1), "can have none"),
    ],
)
def test_a_pool_that_cannot_have_a_ring_says_why(served, pool, wanted, lack):
    world = World(0, [2] * 4, served)
    world.planning["b"], world.gateways["g-0"].specs = wanted, {"a", "b"}

    found = staff(pool.id, pool, [], world.sight_of("g-0"), Loss.SERVICE)

    assert lack in found.lack and not found.recruits


def test_of_two_models_that_are_given_one_name_at_once_only_the_first_is_served():
    world = World(0, [2] * 4, needs(1, rings=1))
    world.gateways["g-1"].deaf_until_s = 2
    first = world.ask("g-0", "b", needs(1), "more")
    world.run_for(TICK_S)
    second = world.ask("g-1", "c", needs(1), "more")

    world.run_for(120)

    assert list(world.catalog.live) == [FIRST.id, first] and "name" in world.catalog.pools[second].failure


def test_a_replacement_does_not_bring_back_a_model_that_another_gateway_has_just_removed():
    world = World(0, [2] * 4, needs(1, rings=1))
    world.ask("g-0", "b", needs(1), "more")
    world.run_for(120)

    world.remove("g-0", "more")
    world.ask("g-1", "c", needs(1), "more")
    world.run_for(120)

    assert world.served() == {"main": "a"}


def test_a_change_that_has_stopped_the_service_does_not_await_machines_that_would_be_too_few():
    world = World(0, [2] * 2, needs(2))
    world.workers["w-1"].version = 10**9, 0  # It stays where it is, as one does that cannot fetch the files.
    pool = world.ask("g-0", "b", needs(2), may_interrupt=True)
    while not world.catalog.assignments:
        world.run_for(TICK_S)

    world.kill_worker("w-0", for_s=190)
    world.run_for(210)

    assert world.served() == {"main": "a"} and "worker.log" in world.catalog.pools[pool].failure


def test_a_change_whose_files_no_gateway_can_send_is_given_up():
    world = World(0, [2] * 4, needs(2))
    pool = world.ask("g-0", "b", needs(2))
    sight = dataclasses.replace(world.sight_of("g-0"), unsound={"b": "model.gguf is corrupted"})

    ended = Steps().decide(sight, 0)[pool].change.pools[pool]

    assert (ended.phase, ended.failure) == (Phase.CANCELLED, "model.gguf is corrupted")


@pytest.mark.parametrize("spec", "cdef")  # Ties would fall by the pools' ids.
def test_a_step_that_a_paused_gateway_records_late_takes_no_machine_from_a_later_change(spec):
    catalog = Catalog({FIRST.id: FIRST, REPLACEMENT.id: REPLACEMENT})
    late, later = catalog.post(["w-0"], REPLACEMENT.id), Pool(Phase.STARTING, 9, spec, ("main",))
    catalog = catalog.merge(Catalog({later.id: later}))

    catalog = catalog.merge(catalog.post(["w-0"], later.id)).merge(late)

    assert catalog.pool_of("w-0") == later.id


def test_a_pool_that_one_gateway_opened_and_another_gave_up_is_served():
    start = Catalog({FIRST.id: FIRST, REPLACEMENT.id: REPLACEMENT})
    steps = [
        start.advance([REPLACEMENT.id], Phase.OPEN),
        start.advance([FIRST.id], Phase.CLOSED),
        start.advance([REPLACEMENT.id], Phase.ABANDONED, "it was slow"),
        start.post(["w-0"], REPLACEMENT.id),
    ]
    for order in permutations(steps):
        merged = reduce(Catalog.merge, order, start)
        assert merged.names_of(REPLACEMENT.id) == ("main",)
        assert merged.pool_of("w-0") == merged.pool_of("w-1") == REPLACEMENT.id


def test_a_switch_that_spreads_late_does_not_undo_a_cancellation():
    start = Catalog({FIRST.id: FIRST, REPLACEMENT.id: REPLACEMENT})
    cancelled = start.merge(start.advance([REPLACEMENT.id], Phase.CANCELLED))
    assert list(cancelled.merge(start.advance([REPLACEMENT.id], Phase.SWITCHING)).current) == [FIRST.id]


def test_of_two_models_that_were_given_one_name_at_once_only_the_earlier_answers():
    early, late = (replace(ADDITION, phase=Phase.OPEN, stamp=stamp, lineage=stamp) for stamp in (2, 3))
    catalog = Catalog({each.id: each for each in (FIRST, late, early)})
    assert (catalog.names_of(early.id), catalog.names_of(late.id)) == (("more",), ())


@pytest.mark.parametrize("workers", [2, 4])
def test_a_model_that_kills_its_workers_is_given_up_and_the_last_is_served(workers):
    world = World(0, [2] * workers, needs(2))
    world.crashing.add("b")

    pool = world.ask("g-0", "b", needs(2), may_interrupt=True)
    world.run_for(200)

    assert world.served() == {"main": "a"} and "keeps stopping" in world.catalog.pools[pool].failure
    assert (world.refused > 0) == (workers == 2)


def test_a_pool_that_loses_its_machines_does_not_take_the_last_ring():
    world = World(0, [2] * 4, needs(2))
    pool = world.ask("g-0", "b", needs(2), may_interrupt=True)
    while not world.catalog.assignments:
        world.run_for(TICK_S)

    world.kill_worker(min(world.catalog.assignments))
    world.run_for(200)

    assert world.catalog.pools[pool].phase is Phase.ABANDONED
    assert (world.served(), world.refused) == ({"main": "a"}, 0)


def test_a_model_whose_only_machine_is_lost_takes_a_spare_of_another():
    world = World(0, [2] * 4, needs(2, rings=1))
    world.ask("g-0", "b", needs(1), "more")
    world.run_for(40)

    world.kill_worker(min(world.catalog.assignments))
    world.run_for(30)

    assert world.served() == {"main": "a", "more": "b"}


def test_and_a_second_spare_if_the_first_cannot_come():
    world = World(0, [2] * 5, needs(2, rings=1))
    world.ask("g-0", "b", needs(1), "more")
    world.run_for(40)
    world.kill_worker(lost := min(world.catalog.assignments))
    while not (assigned := world.catalog.assignments.keys() - {lost}):
        world.run_for(TICK_S)

    world.workers[min(assigned)].version = 10**9, 0  # It stays where it is.
    world.run_for(35)

    assert world.served() == {"main": "a", "more": "b"}


@pytest.mark.parametrize("rings", [1, None])
def test_a_long_stream_keeps_only_its_own_ring_and_gets_a_spare_back_if_it_must(rings):
    world = World(0, [2] * 7, needs(2, rings=rings))
    world.gateways["g-0"].streams.append((FIRST.id, 1000))

    pool = world.ask("g-0", "b", needs(2, rings=1))
    world.run_for(50)
    assert sum(each.pool == pool for each in world.workers.values()) == 5

    world.kill_worker(world.rings[FIRST.id][0][0].name)
    world.run_for(30)
    assert world.rings[FIRST.id] and (world.refused, world.cut) == (0, 0)


def test_a_replacement_begins_with_its_rings_if_there_are_spares_for_them() -> None:
    world = World(0, [2] * 8, needs(2, rings=2))
    pool = world.ask("g-0", "b", needs(2, rings=2))

    while pool not in world.catalog.current:
        world.run_for(TICK_S)

    assert len(world.sight_of("g-0").assigned_to(pool)) >= 4 and len(world.rings[pool]) == 2


def test_but_does_not_wait_for_ever_for_one_of_them():
    world = World(0, [2] * 8, needs(2, rings=2))
    world.workers["w-7"].can_fetch = False

    world.ask("g-0", "b", needs(2, rings=2))
    world.run_for(160)

    assert (world.served(), world.refused) == ({"main": "b"}, 0)


def test_it_leaves_the_last_model_those_spares_that_its_load_does_not_need():
    world = World(0, [2] * 6, needs(2, rings=1))
    world.loading.add("b")

    pool = world.ask("g-0", "b", needs(2, rings=2))
    world.run_for(60)

    assert len(world.sight_of("g-0").assigned_to(pool)) == 2


def test_the_only_ring_serves_on_while_one_of_its_machines_cannot_fetch_the_next_model():
    world = World(0, [2] * 2, needs(2))
    world.workers["w-1"].can_fetch = False

    pool = world.ask("g-0", "b", needs(2), may_interrupt=True)
    world.run_for(450)

    assert world.refused == 0 and "w-1 could not fetch" in world.catalog.pools[pool].failure


def test_a_spare_that_cannot_fetch_it_is_passed_over():
    world = World(0, [2] * 3, needs(2))
    world.workers["w-2"].can_fetch = False

    world.ask("g-0", "b", needs(2), may_interrupt=True)
    world.run_for(60)

    assert world.served() == {"main": "b"}


def test_a_machine_that_has_fetched_it_and_stays_stops_the_only_ring_for_three_minutes_at_most():
    world = World(0, [2] * 2, needs(2))
    world.workers["w-1"].version = 10**9, 0  # It stays where it is.
    world.ask("g-0", "b", needs(2), may_interrupt=True)

    world.run_for(210)

    assert world.served() == {"main": "a"}


@pytest.mark.parametrize("is_slow", [False, True], ids=["it loads at once", "it loads for long"])
@pytest.mark.parametrize("after_s", [0, 5, 30])
def test_a_model_that_loses_a_stage_while_a_change_has_its_spares_is_served_before_requests_time_out(
    after_s, is_slow
):
    world = World(0, [2] * 4, needs(2, rings=1))
    world.loading |= {"b"} if is_slow else set()
    world.ask("g-0", "b", needs(2))
    while not world.catalog.assignments:
        world.run_for(TICK_S)
    world.run_for(after_s)

    world.kill_worker(world.rings[FIRST.id][0][0].name, for_s=100)
    world.run_for(45)
    assert world.served() == {"main": "a" if is_slow else "b"}

    refused = world.refused
    world.loading.clear()
    world.run_for(120)
    assert (world.served(), world.refused) == ({"main": "b"}, refused)


@pytest.mark.parametrize(
    ("wanted", "do_follow"),
    [
        (needs(1, capacity_pages=64, context_pages=32), True),
        (needs(1, capacity_pages=32, context_pages=32), True),
        (needs(1, capacity_pages=16, context_pages=32), False),
    ],
)
def test_streams_follow_the_only_ring_to_new_settings_only_if_its_cache_holds_any_of_them(wanted, do_follow):
    world = World(0, [2], needs(1, capacity_pages=64, context_pages=32), gateways=1)
    for spec, planning in ("same tokens", world.planning["a"]), ("same tokens too", wanted):
        world.run_for(60)
        pool = world.ask("g-0", spec, planning, may_interrupt=True)
    while pool not in world.catalog.current:
        world.run_for(TICK_S)

    assert world.catalog.takes_over_streams(pool) == do_follow


@pytest.mark.parametrize("are_computed", [False, True])
def test_the_only_ring_stays_whole_while_it_has_a_stream_to_compute(are_computed):
    """Once its workers drain, it takes no stream that is resumed, or that has lost its coordinator."""
    world = World(0, [2] * 2, needs(2))
    world.gateways["g-0"].streams.append((FIRST.id, 200))
    world.are_streams_computed = are_computed

    world.ask("g-0", "b", needs(2), may_interrupt=True)
    world.run_for(190)
    assert bool(world.catalog.assignments) == are_computed

    world.run_for(40)
    assert world.served() == {"main": "b"}


@pytest.mark.parametrize("victim", ["coordinator", "worker"])
def test_the_only_ring_stays_for_a_stream_that_has_just_lost_a_process(victim):
    world = World(0, [2] * 2, needs(2), gateways=1)
    (gateway := world.gateways["g-0"]).streams.append((FIRST.id, 200))
    world.ask("g-0", "b", needs(2), may_interrupt=True)
    world.run_for(60)

    if victim == "worker":
        world.kill_worker("w-0", 0)
        world.loading.add(FIRST.spec)
        world.run_for(10)
        world.loading.clear()
    else:
        streams, gateway.streams, gateway.coordinator = gateway.streams, [], None
        world.run_for(8)
        gateway.coordinator, gateway.is_coordinator_new = 1, True
        world.run_for(1)
        gateway.is_coordinator_new = False
        world.run_for(2)  # Until its front has found it.
        gateway.streams = streams
    world.run_for(100)

    assert not world.catalog.assignments
    world.run_for(70)
    assert world.served() == {"main": "b"}


def test_the_only_ring_stays_for_a_stream_that_leaves_it_and_comes_back():
    """As one does that is placed again. For a moment it is not on the ring."""
    world = World(0, [2] * 2, needs(2))
    world.gateways["g-0"].streams.append((FIRST.id, 200))
    world.ask("g-0", "b", needs(2), may_interrupt=True)

    for _ in range(3):
        world.are_streams_computed = False
        world.run_for(55)
        world.are_streams_computed = True
        world.run_for(2)

    assert not world.catalog.assignments
    world.run_for(70)
    assert world.served() == {"main": "b"}


def test_requests_that_wait_for_a_pool_that_was_given_up_do_not_keep_its_machines():
    world = World(0, [2] * 2, needs(2))
    world.crashing.add("b")
    world.loading.add("b")
    pool = world.ask("g-0", "b", needs(2), may_interrupt=True)
    world.gateways["g-0"].streams.append((pool, 720))

    world.run_for(150)

    assert world.served() == {"main": "a"} and "keeps stopping" in world.catalog.pools[pool].failure


@pytest.mark.parametrize("end", [Phase.OPEN, Phase.ABANDONED])
def test_a_worker_keeps_the_last_models_files_until_the_change_has_ended(end):
    world = World(0, [2] * 2, needs(2))
    pool = world.ask("g-0", "b", needs(2), may_interrupt=True)
    while not (catalog := world.catalog).assignments:
        world.run_for(TICK_S)
    follower = Follower(Mock(), files := Mock(replicas={}, unannounced=set()), Mock(), Mock())

    for each, deletes in (catalog, False), (catalog.merge(catalog.advance([pool], end)), True):
        duties = DutyTable(Roster({"w-0": ""}, catalog=each)).of("w-0", {}, is_synced=True)
        follower.on_update(ClusterUpdate([], [], None, duties), 0)
        follower._delete_unwanted({duties.pools[0].spec})

        assert files.keep_only.called == deletes


def run_with_faults(world: World, seconds: float, *, kills_stages: bool) -> None:
    """Most faults come just as the catalog changes, so that each step meets some."""
    rng, version = world.rng, 0
    for _ in range(int(seconds / TICK_S)):
        world.run_for(TICK_S)
        if rng.random() > (0.7 if version != (version := world.catalog.version) else 0.01):
            continue
        name, catalog = rng.choice(list(world.gateways)), world.catalog
        serving = {peer.name for id in catalog.live for ring in world.rings[id] for peer in ring}
        is_sound = all(each.deaf_until_s <= world.now_s and not each.late for each in world.gateways.values())
        match rng.randrange(4):
            case 0 if is_sound:
                world.kill_gateway(name, rng.uniform(5, 60))
            case 1:
                world.gateways[name].deaf_until_s = world.now_s + rng.uniform(1, 30)
            case 2:
                world.gateways[name].pauses_next_for_s = rng.uniform(1, 90)
            case 3 if victims := [each for each in world.workers if kills_stages or each not in serving]:
                world.kill_worker(rng.choice(victims), rng.uniform(3, 100))


def assert_at_rest(world: World) -> None:
    catalog = world.catalog
    assert all(each.catalog == catalog for each in world.gateways.values())
    assert not (catalog.starting or catalog.retiring), world.said
    assert all(each.pool in catalog.current for each in world.workers.values())
    assert all(world.rings[id] for id in catalog.current), world.said


@pytest.mark.parametrize("seed", SEEDS)
def test_random_changes_and_faults_end_with_every_model_served_and_cut_no_stream(seed):
    world = World(seed, [2] * 7, needs(2, rings=[None, 1, 2][seed % 3]))
    rng, last = world.rng, FIRST.id
    for spec in "bcde":
        at = rng.choice(list(world.up) or list(world.gateways))
        has_more = any("more" in each.names for each in world.catalog.live.values())
        if rng.random() < 0.6:
            last = world.ask(at, spec, needs(rng.randint(1, 3)))
        elif has_more:
            world.remove(at, "more")
        else:
            world.ask(at, spec, needs(1), "more")
        run_with_faults(world, rng.choice([1, 10, 25, 80]), kills_stages=seed % 2 == 0)

    world.run_for(450)

    assert_at_rest(world)
    assert last in world.catalog.current or world.catalog.pools[last].failure
    assert "main" in world.served() and world.cut == 0


@pytest.mark.parametrize("seed", SEEDS)
def test_replacements_refuse_no_request_whatever_befalls_gateways_and_moving_machines(seed):
    world = World(seed, [2] * 7, needs(2, rings=[None, 1, 2][seed % 3]))
    for spec in "bcd":
        world.ask(world.rng.choice(list(world.up) or ["g-0"]), spec, needs(world.rng.randint(1, 3)))
        while world.catalog.needs_tending:
            run_with_faults(world, 30, kills_stages=False)
            assert world.now_s < 3600

    assert (world.refused, world.cut) == (0, 0)


def sizes(world: World, name: str) -> list[int]:
    sight = world.sight_of("g-0")
    return [len(sight.assigned_to(id)) for id, pool in world.catalog.current.items() if name in pool.names]


@pytest.mark.parametrize(
    ("first", "added", "expected"),
    [
        (needs(2), needs(2), (8, 2)),
        (needs(2), needs(2, rings=3), (4, 6)),
        (needs(2), needs(2, standby=True), (6, 4)),
        (needs(2), needs(2, rings=9), (2, 8)),
        (needs(2, rings=3), needs(2, rings=3), (6, 4)),
    ],
)
def test_a_later_model_gets_the_rings_that_it_asks_for_but_none_that_another_did(first, added, expected):
    world = World(0, [2] * 10, first)
    world.ask("g-0", "b", added, "more")
    world.run_for(90)
    settled = world.catalog

    world.run_for(30)

    assert (*sizes(world, "main"), *sizes(world, "more")) == expected
    assert world.catalog == settled and world.cut == world.refused == 0


def in_cells(world: World, pool: Pool, machines: list[str], count: int) -> None:
    founded = Catalog({pool.id + (f".{number}" if number else ""): pool for number in range(count)})
    assignments = (world.catalog.post(machines[at::count], id) for at, id in enumerate(founded.pools))
    catalog = reduce(Catalog.merge, assignments, world.catalog.merge(founded))
    for gateway in world.gateways.values():
        gateway.catalog = gateway.ordered = catalog
        gateway.specs.add(pool.spec)
    for name in machines:
        world.workers[name].pool = world.workers[name].wanted = catalog.pool_of(name)
    world.run_for(15)


@pytest.mark.parametrize(("rings", "cells"), [(24, 1), (48, 2), (None, 4)])
def test_a_model_that_is_given_fewer_rings_keeps_only_the_cells_that_they_need(rings, cells):
    world = World(0, [2] * 12, needs(1), gateways=1)
    in_cells(world, FIRST, list(world.workers), 4)

    world.ask("g-0", "b", needs(1, rings=rings))
    world.run_for(90)

    assert len(sizes(world, "main")) == len(world.catalog.live) == cells
    assert min(sizes(world, "main")) >= 3 and world.cut == 0


def test_the_machines_of_a_removed_model_do_not_all_come_to_one_cell():
    world = World(0, [2] * 75, needs(1), gateways=1)
    world.planning["b"] = needs(1)
    in_cells(world, replace(ADDITION, phase=Phase.OPEN), list(world.workers)[1:], 3)

    world.remove("g-0", "more")
    world.run_for(45)

    assert len(sizes(world, "main")) == 3 and max(sizes(world, "main")) < 28
    assert max(each.member.peer.incarnation for each in world.workers.values()) == 1


def test_a_cell_that_is_founded_as_its_model_is_removed_does_not_keep_it_served():
    added = replace(ADDITION, phase=Phase.OPEN)
    catalog, cell = Catalog({FIRST.id: FIRST, added.id: added}), Catalog({f"{added.id}.1": added})

    for phase in (Phase.REMOVED, Phase.CLOSED):
        merged = catalog.merge(catalog.advance([added.id], phase)).merge(cell)
        assert list(merged.current) == [FIRST.id] and cell.pools.keys() <= merged.retiring.keys()


@pytest.mark.parametrize(("donors_stages", "recruits"), [(2, ["w-2"]), (1, [])])
def test_a_pool_whose_own_ring_has_shrunk_keeps_its_spares(donors_stages, recruits):
    world = World(0, [2] * 3, needs(2, rings=1))
    world.planning["b"], world.gateways["g-0"].specs = needs(1), {"a", "b"}
    del world.rings[FIRST.id][0][donors_stages:]

    assert staff(ADDITION.id, ADDITION, [], world.sight_of("g-0"), Loss.RING).recruits == recruits
