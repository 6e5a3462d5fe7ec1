"""A large model takes many seconds to load, so a failover must not wait for that."""

import pytest

from relay.backend.interface import Sampling
from relay.cluster.plan import Member, Peer, Plan, StageSpec
from relay.control.planner.footprint import Footprint
from relay.model.checkpoint import open_checkpoint
from relay.placement.timing import Timing
from relay.ring.messages import Cost, Job
from relay.speculation.config import SpeculationConfig
from relay.worker.assignment import Assignments, Shard
from relay.worker.stage_runner import StageRunner
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation


def runners(sim: Simulation) -> dict[str, StageRunner]:
    return {name: worker.runner for name, worker in sim.workers.items()}


def test_a_spare_has_loaded_its_citys_layers_before_it_is_needed():
    sim = Simulation()
    stream = sim.submit(range(1, 50), max_tokens=60)
    sim.run_until(lambda: len(stream.tokens) >= 20)
    before = {name: runner.loaded for name, runner in runners(sim).items()}

    sim.crash(sim.stage(2))
    sim.finish()

    assert stream.tokens == sim.unsplit(stream.job)
    assert all(runner.loaded is before[name] for name, runner in runners(sim).items())


def test_a_smaller_kv_cache_makes_no_stage_load_again():
    sim = Simulation()
    sim.run_until(lambda: sim.is_whole)
    runner, plan = runners(sim)[sim.stage(1)], sim.plans[0]
    before = runner.loaded

    runner.prepare(Shard(plan.stages[1].layers, plan.capacity_pages - 1))
    assert runner.loaded is before

    runner.prepare(Shard(plan.stages[1].layers, plan.capacity_pages + 1))
    assert runner.loaded is not before


def small_spares(name: str) -> int:
    return 2048 if int(name.split("-")[1]) >= 4 else 4096


def test_a_small_spare_loads_only_the_cache_that_it_can_afford_and_keeps_it_when_it_takes_over():
    sim = Simulation(capacity_pages=4096, pages_of=small_spares)
    sim.run_for(2)
    before = {name: runner.loaded for name, runner in runners(sim).items()}

    sim.crash(lost := sim.stage(2))
    sim.run_until(lambda: sim.stage(2) != lost and sim.is_whole)

    for name, runner in runners(sim).items():
        assert runner.loaded is before[name] and runner.loaded.layers.capacity_pages == small_spares(name)


@pytest.mark.parametrize(("memory_bytes", "layers"), [(50, None), (150, range(3, 4)), (400, range(3))])
def test_a_spare_loads_no_layers_that_pass_its_memory(memory_bytes, layers):
    footprint = Footprint(layer_bytes=(100,) * 4, stage_slot_bytes=1)
    stages = (
        StageSpec(Peer("a", 1, "here", "a"), 0, 3, Cost(0, 0), home="here"),
        StageSpec(Peer("b", 2, "there", "b"), 3, 4, Cost(0, 0), home="there"),
    )
    me = Member(Peer("spare", 3, "here", "spare"), "worker", 0, "", memory_bytes=memory_bytes)
    assignments = Assignments(me, lambda _: footprint, Timing())
    assignments.learn(Plan(0, 1, 1, stages, capacity_pages=100), now_s=0)

    shard = assignments.shard_to_hold(None)

    assert (shard and shard.layers) == layers
    assert not shard or 100 * len(layers) + 16 * shard.capacity_pages <= memory_bytes


@pytest.mark.parametrize("is_anothers_spare", [False, True])
def test_a_machine_that_has_restarted_loads_the_layers_that_it_had(is_anothers_spare):
    me = Member(Peer("b", 3, "here", "b"), "worker", 0, "", memory_bytes=10**6)
    stages = (
        StageSpec(Peer("a", 1, "here", "a"), 0, 2, Cost(0, 0), spare=me.peer if is_anothers_spare else None),
        StageSpec(Peer("b", 2, "here", "b"), 2, 4, Cost(0, 0)),
    )
    assignments = Assignments(me, lambda _: Footprint(layer_bytes=(100,) * 4, stage_slot_bytes=1), Timing())

    assignments.learn(Plan(0, 1, 1, stages, capacity_pages=100), now_s=0)

    assert assignments.shard_to_hold(None).layers == range(2, 4)


def test_a_machine_that_returns_to_a_shrunken_ring_loads_none_of_its_longer_stages():
    me, other = (
        Member(Peer("b", 3, "here", "b"), "worker", 0, "", memory_bytes=10**6),
        Peer("a", 1, "here", "a"),
    )
    stages, former = (StageSpec(other, 0, 4, Cost(0, 0)),), (other, Peer("b", 2, "here", "b"))
    assignments = Assignments(me, lambda _: Footprint(layer_bytes=(100,) * 4, stage_slot_bytes=1), Timing())

    assignments.learn(Plan(0, 1, 1, stages, capacity_pages=100, former=former), now_s=0)

    assert assignments.shard_to_hold(None) is None


@pytest.mark.long
def test_a_mended_ring_runs_no_more_sequences_than_its_smallest_stage_has_states_for(tmp_path):
    wide = {"linear_key_head_dim": 64, "linear_value_head_dim": 64}
    checkpoint = open_checkpoint(write_random_checkpoint(tmp_path, kinds="hybrid", **wide))
    off = SpeculationConfig("off")
    sim = Simulation(
        checkpoint=checkpoint, capacity_pages=4096, pages_of=small_spares, speculation=off, stall_s=10
    )
    streams = [
        sim.submit_job(Job("tenant", (n + 1, 2, 3), 150, Sampling(n)), retries=False) for n in range(20)
    ]
    sim.run_for(3)

    for name in [name for name in sim.workers if name.startswith("perth")]:
        sim.crash(name)
    sim.finish()

    assert runners(sim)[sim.stage(2)].loaded.layers.max_sequences < len(streams)
    assert [(each.tokens, each.failures) for each in streams] == [
        (sim.unsplit(each.job), []) for each in streams
    ]
