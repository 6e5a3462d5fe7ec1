"""A large model takes many seconds to load, so a failover must not wait for that."""

from relay.worker.assignment import Shard
from relay.worker.stage_runner import StageRunner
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
