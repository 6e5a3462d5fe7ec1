"""Hostile tenants, hostile nodes and bad hardware may cost time, but never a right answer."""

from array import array
from hashlib import blake2b
from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.model.checkpoint import open_checkpoint
from relay.placement.terms import Reason
from relay.ring.messages import Batch, Job, Submit, Tally
from relay.ring.sequence import Sequence
from relay.store.copies import Pages
from relay.worker.loading import Loaded
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation
from tools.simulator.faults import plant_nans
from tools.simulator.models import toy_checkpoint

JOB = Job("alice", tuple(range(1, 50)), 40, Sampling(seed=1))


def keys_of(job: Job) -> list[bytes]:
    return Sequence(0, 0, Submit(0, 0, job, ()), Tally(), 0).keys()


def serve_exactly(sim: Simulation, job: Job = JOB) -> None:
    stream = sim.submit_job(job)
    sim.finish(limit_s=60)
    assert (stream.tokens, stream.failures) == (sim.unsplit(job), [])


def layers_of(sim: Simulation, stage: int):
    return sim.workers[sim.stage(stage)].runner.loaded.layers


def spare_calling(sim: Simulation, stage: int, ring: int = 0):
    """A function that sends that stage a message, from a worker with no stage."""
    assigned = [spec.worker.name for plan in sim.plans.values() for spec in plan.stages]
    spare = next(worker for name, worker in sim.workers.items() if name not in assigned)
    victim = sim.plans[ring].stages[stage].worker
    spare.links.keep({victim: None})
    return lambda message: (spare.links.send(victim, message), sim.run_for(1))


def test_a_tenant_cannot_name_itself_after_anothers_page():
    def root(tenant: str) -> bytes:
        return blake2b(tenant.encode(), digest_size=16).digest()

    victim = next(name for n in count() if root(name := f"alice{n}").isascii())
    forged = (root(victim) + array("i", JOB.prompt[:PAGE_SLOTS]).tobytes()).decode()

    theirs = keys_of(replace(JOB, tenant=forged, prompt=JOB.prompt[PAGE_SLOTS:]))

    assert not set(theirs) & set(keys_of(replace(JOB, tenant=victim)))


def test_a_page_planted_by_a_spare_changes_no_token():
    sim = Simulation(standby=True)  # A stage with no twin takes no pages at all.
    serve_exactly(sim, other := replace(JOB, prompt=JOB.prompt[::-1]))
    sim.run_for(1)
    _, contents = layers_of(sim, 1).export_pages(keys_of(other)[:1])
    assert contents
    blank = sim.workers[sim.stage(1)].runner.store.blank

    for ring in sim.plans:
        spare_calling(sim, 1, ring)(
            Pages(blank.first_layer, blank.stop_layer, blank.scope, tuple(keys_of(JOB)[:1]), contents)
        )

    serve_exactly(sim)


def test_a_spare_can_neither_send_windows_nor_submit():
    sim = Simulation()
    generation = sim.plans[0].generation
    spare_calling(sim, 0)(Submit(generation, 0, JOB, ()))
    assert sim.statuses[0].tally.prompt_rows == 0
    spare_calling(sim, 1)(Batch(generation, 1, 0, 1, (), b"", ended=(0,)))
    serve_exactly(sim)


@pytest.mark.parametrize("leap", [100, 2**50])
@pytest.mark.parametrize("sender", ["a spare", "a stage"])
def test_a_plan_with_a_forged_version_does_not_break_the_next_failover(sender, leap):
    sim = Simulation()
    forged = replace(sim.plans[0], version=sim.plans[0].version + leap)
    if sender == "a spare":
        spare_calling(sim, 1)(forged)
    else:
        sim.workers[sim.stage(0)].links.send(forged.stages[1].worker, forged)
    sim.run_for(2)
    sim.crash(sim.stage(3))
    sim.run_until(lambda: sim.plans[0].generation > forged.generation)
    serve_exactly(sim)


@pytest.mark.long
@pytest.mark.parametrize("flaw", ["layers", "version", "a worker twice", "no cache"])
def test_a_bad_plan_in_etcd_crashes_nobody_and_is_written_over(flaw):
    sim = Simulation()
    good = sim.plans[0]
    changes = {
        "layers": {"stages": tuple(replace(spec, first_layer=90, stop_layer=99) for spec in good.stages)},
        "version": {"version": 2**63 - 1},
        "a worker twice": {
            "stages": tuple(replace(spec, worker=good.stages[0].worker) for spec in good.stages)
        },
        "no cache": {"capacity_pages": 0},
    }[flaw]
    bad = replace(replace(good, version=good.version + 1, generation=good.version + 1), **changes)

    sim.etcd.overwrite(bad)

    sim.run_until(lambda: sim.plans.get(0) not in (bad, None), limit_s=5)
    sim.run_for(2)
    serve_exactly(sim)


@pytest.mark.long
@pytest.mark.parametrize(("stages", "stage"), [(1, 0), (4, 0), (4, 1), (4, 3)])
def test_one_nan_is_counted_and_changes_no_token_now_or_later(stages, stage):
    sim = Simulation(stages=stages)
    plans = sim.plans
    plant_nans(layers_of(sim, stage), steps=1)
    serve_exactly(sim)
    serve_exactly(sim)
    assert sim.statuses[0].loads[stage].non_finite_steps == 1
    assert sim.plans == plans


@pytest.mark.parametrize("stage", range(4))
def test_a_cached_page_that_has_rotted_is_dropped_and_its_request_run_again(stage):
    sim = Simulation(checkpoint=toy_checkpoint())
    serve_exactly(sim)
    plans, layers = sim.plans, layers_of(sim, stage)
    keys, contents = layers.export_pages(keys_of(JOB)[:1])
    layers.forget(keys)
    layers.import_pages(keys, b"\xff" * len(contents))  # NaN, at any precision.

    serve_exactly(sim)
    serve_exactly(sim)

    assert sim.statuses[0].tally.spoiled == 1
    assert sim.plans == plans


@pytest.mark.long
@pytest.mark.parametrize("stage", [0, 2, 3])
@pytest.mark.parametrize("how_often", ["always", "now and then"])
def test_a_worker_that_keeps_producing_nans_is_replaced(how_often, stage):
    sim = Simulation()
    name, layers = sim.stage(stage), layers_of(sim, stage)
    if how_often == "always":
        plant_nans(layers, steps=10**9)
    else:
        for after_s in (0, 1, 2):
            sim.clock.after(after_s, lambda: plant_nans(layers, steps=1))
    serve_exactly(sim, replace(JOB, max_tokens=120))
    assert sim.stage(stage) != name


def test_logits_that_are_not_finite_are_never_sampled():
    sim = Simulation()
    name = sim.stage(3)
    layers_of(sim, 3).sampler.gains = np.full(layers_of(sim, 3).width, np.nan, np.float32)
    serve_exactly(sim)
    assert sim.stage(3) != name


def test_a_prompt_on_which_the_model_overflows_fails_alone_and_costs_no_worker():
    def overflow_on_token_60(_, loaded: Loaded) -> Loaded:
        embed = loaded.layers.embed
        loaded.layers.embed = lambda tokens: np.where((tokens == 60)[:, None], np.inf, embed(tokens))
        return loaded

    sim = Simulation(after_loading=overflow_on_token_60)
    plans, cursed = sim.plans, sim.submit([1, 60, 2], max_tokens=5)
    sim.run_until(lambda: cursed.failures)
    cursed.cancel()

    assert (cursed.tokens, cursed.failures[0][1]) == ([], Reason.NON_FINITE)
    serve_exactly(sim, replace(JOB, max_tokens=3, speculate=False))
    assert sim.plans == plans


def test_nor_does_it_if_the_model_overflows_on_the_fixed_input_too(tmp_path):
    weights = load_file(file := write_random_checkpoint(tmp_path) / "model.safetensors")
    weights["model.embed_tokens.weight"][:, 0] = 0
    weights["model.embed_tokens.weight"][60, 0] = 1
    for name in ("q", "k"):
        weights[f"model.layers.0.self_attn.{name}_proj.weight"][:, 0] = 1e30
    save_file(weights, file)
    sim = Simulation(checkpoint=open_checkpoint(tmp_path))
    plans, cursed = sim.plans, sim.submit([1, 60, 2], max_tokens=5)

    sim.run_until(lambda: cursed.failures or sim.plans != plans)

    assert sim.plans == plans and cursed.failures[0][1] == Reason.NON_FINITE
