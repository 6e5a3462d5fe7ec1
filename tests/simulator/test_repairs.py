"""The planner mends a ring, and completes it, whatever else keeps happening."""

from functools import partial
from random import Random

import pytest

from relay.errors import UserError
from relay.front.request.admission import AdmissionControl
from relay.placement.terms import Reason
from relay.worker.watchdog import Activity
from tests.simulator.load import cluster, job
from tests.simulator.twins import slow_down
from tools.simulator import Simulation


def test_a_dead_stage_is_replaced_although_the_gateways_own_links_keep_dropping():
    sim = cluster(40e-6)
    far = [name for name in sim.workers if not name.startswith("sydney")]
    paths = [path for name in far for path in (("gateway-0", name), (name, "gateway-0"))]
    for number in range(50):
        sim.clock.after(5 + 1.8 * number, partial(sim.network.cut, paths))
        sim.clock.after(5 + 1.8 * number + 0.6, partial(sim.network.mend, paths))
    stream = sim.submit_job(job(sim.rng, "a", 10, 100), after_s=5, retries=False)
    sim.run_for(10)
    before = [sim.stage(stage) for stage in range(4)]

    sim.crash(before[2], power_loss=True)
    sim.finish()

    assert stream.tokens == sim.unsplit(stream.job)
    assert [sim.stage(stage) == name for stage, name in enumerate(before)] == [True, True, False, True]


def unequal_rings():
    return cluster(40e-6, stages=1, rings=2, spares=0, pages_of=lambda name: 16 if name.endswith("1") else 32)


def test_a_ring_sets_the_context_until_it_has_long_been_down_and_again_once_it_is_back():
    sim = unequal_rings()
    admission = AdmissionControl(sim.gateways["gateway-0"], 512)
    sim.crash("sydney-0", power_loss=True)
    sim.run_for(20)
    assert admission.context == 512
    sim.run_for(10)
    assert admission.context == 256

    sim.restart("sydney-0")
    sim.run_for(5)
    assert admission.context == 512


def test_requests_are_cut_to_the_context_of_the_rings_that_are_left():
    sim = unequal_rings()
    sim.crash("sydney-0", power_loss=True)
    sim.run_for(30)
    placer = sim.gateways["gateway-0"].placer
    too_long, growing = (
        placer.start(job(sim.rng, "a", tokens), (), sim.clock.now_s)[0] for tokens in (300, 250)
    )

    assert (too_long.failure, growing.failure, growing.room_slots) == (Reason.TOO_LARGE, None, 256)


def restart(sim):
    sim.crash(sim.stage(2), power_loss=True)
    sim.run_for(10)
    sim.crash("gateway-0")
    sim.restart("gateway-0")


def reconnect(sim):
    """The ring went on for a while after the gateway last heard it."""
    paths = [("gateway-0", sim.stage(0)), (sim.stage(0), "gateway-0")]
    sim.network.cut(paths)
    sim.run_for(10)
    sim.crash(sim.stage(2), power_loss=True)
    sim.run_for(10)
    sim.network.mend(paths)


@pytest.mark.parametrize("come_back", [restart, reconnect])
def test_a_gateway_that_comes_back_to_a_dead_ring_never_calls_it_healthy(come_back):
    sim = cluster(40e-6, spares=0, holds_any_layers=False)
    sim.run_for(2)
    come_back(sim)

    for _ in range(100):
        sim.run_for(0.1)
        assert not sim.gateways["gateway-0"].ready


@pytest.mark.long
@pytest.mark.untimed
def test_a_replacement_that_never_finishes_loading_gives_way_to_a_sound_spare():
    sim = cluster(stages=2, spares=0)
    sim.crash(name := sim.stage(1))
    sim.restart(name)
    (engine := sim.workers[name].engine).stall(10_000)
    engine.task = Activity(0, is_loading=True)
    sim.run_for(10)

    sim.start_worker("melbourne-spare", "melbourne")
    sim.run_for(2 * sim.stall_s)

    assert sim.stage(1) != name
    stream = sim.submit_job(job(sim.rng, "a", 10, 20), retries=False)
    sim.finish()
    assert len(stream.tokens) == 20


@pytest.mark.long
@pytest.mark.parametrize("stages", [(1,), (1, 2)])
def test_stages_with_slow_processors_are_replaced(stages):
    sim = cluster(40e-6)
    sim.run_for(15)
    for name in (slow := [sim.stage(each) for each in stages]):
        slow_down(sim, name, for_s=40)
    for seed in range(4):
        sim.submit_job(job(Random(seed), "a", 20, 400), retries=False)

    sim.run_for(40)

    assert set(slow).isdisjoint(map(sim.stage, stages))


def with_a_spare_on_a_full_disk(**settings) -> tuple[Simulation, set[str]]:
    """It is in the second stage's city. The set names the machines whose disks are full."""
    full = {"full"}

    def fail_if_full(_layers, loaded):
        if (process := sims and sims[0].clock.current) and process.name in full:
            raise UserError("no room")
        return loaded

    sims: list[Simulation] = []
    sims.append(sim := cluster(stages=2, spares=0, after_loading=fail_if_full, **settings))
    sim.start_worker("full", "melbourne")
    sim.run_for(5)
    return sim, full


@pytest.mark.parametrize("fault", [Simulation.ask_to_drain, Simulation.drain, Simulation.crash])
def test_a_spare_that_cannot_load_a_stage_does_not_keep_it_from_one_further_away(fault):
    sim, _ = with_a_spare_on_a_full_disk()
    sim.start_worker("sound", "sydney")
    sim.run_for(5)

    fault(sim, sim.stage(1))
    sim.run_for(20)

    assert sim.stage(1) == "sound" and sim.is_whole


def test_a_worker_that_is_stopping_does_not_wait_for_a_spare_that_cannot_load():
    sim, _ = with_a_spare_on_a_full_disk()
    stream = sim.submit_job(job(sim.rng, "a", 10, 60), retries=False)
    sim.run_until(lambda: stream.tokens)

    sim.drain(name := sim.stage(1))
    sim.run_until(lambda: not sim.workers[name].process.alive, limit_s=20)

    assert len(stream.tokens) == 60


def test_a_drain_ends_once_its_only_spare_has_room():
    sim, full = with_a_spare_on_a_full_disk()
    sim.ask_to_drain(sim.stage(1))
    sim.run_for(10)
    assert sim.is_whole

    full.clear()
    sim.run_for(40)

    assert sim.stage(1) == "full" and sim.is_whole
