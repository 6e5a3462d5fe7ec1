"""Recurrent layers, windows, sinks and latent attention keep the promises through the simulator's faults."""

from random import Random

import pytest

from relay.speculation.config import SpeculationConfig
from tests.simulator.stories import assert_exact_and_freed, assert_unnoticed
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint
from tools.simulator.oracle_drafter import Answers, OracleDrafter
from tools.simulator.seeds import try_seed

SEEDS, SEEDS_A_TEST = 40, 10
PROMPT = [token % 61 for token in range(200)]


@pytest.mark.long
@pytest.mark.parametrize("kinds", ["hybrid", "windowed", "sinks", "latent"])
@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_A_TEST))
def test_random_faults_break_no_promise(first, kinds):
    outcomes = [try_seed(seed, kinds) for seed in range(first, first + SEEDS_A_TEST)]
    if failures := [outcome for outcome in outcomes if isinstance(outcome, str)]:
        pytest.fail("\n".join(failures))


def cached_rows(sim: Simulation) -> int:
    sim.run_for(2)  # For the next status.
    return sum(status.tally.cached_rows for status in sim.statuses)


@pytest.mark.long
def test_without_faults_no_stage_runs_a_row_twice_for_its_state():
    answers, stages = Answers(Random(0), vocabulary=64, hit_rate=0.8), []

    def with_drafter(layers, loaded):
        stages.append(loaded.layers)
        return loaded._replace(drafter=OracleDrafter(answers) if layers.start == 0 else None)

    sim = Simulation(checkpoint=tiny_checkpoint(kinds="hybrid"), after_loading=with_drafter)
    job = sim.submit(PROMPT, 300).job
    answers.by_seed[job.sampling.seed] = (*job.prompt, *sim.unsplit(job))

    assert_exact_and_freed(sim)
    assert sim.statuses[0].tally.accepted > 150 and sim.statuses[0].tally.rejects > 5
    assert [layers.rerun_rows for layers in stages] == [0] * len(stages)


def test_a_lost_window_costs_no_stage_its_working_state():
    stages = []
    sim = Simulation(
        checkpoint=tiny_checkpoint(kinds="hybrid"),
        speculation=SpeculationConfig("off"),
        after_loading=lambda _, loaded: stages.append(loaded.layers) or loaded,
    )
    streams = [sim.submit([first, *PROMPT], 20) for first in range(8)]
    sim.run_until(lambda: all(len(stream.tokens) >= 3 for stream in streams))

    sim.network.message_faults.chance = 1
    sim.run_for(0.25)
    sim.network.message_faults.chance = 0

    assert_exact_and_freed(sim)
    assert sim.statuses[0].tally.rebuilds > 0
    assert [layers.rerun_rows for layers in stages] == [0] * len(stages)


@pytest.mark.long
@pytest.mark.parametrize("hit_rate", [0.8, 0.97])
def test_a_rebuild_behind_accepted_drafts_hides_no_row_from_the_budget(hit_rate):
    answers, stages = Answers(Random(0), vocabulary=64, hit_rate=hit_rate), []

    def with_drafter(layers, loaded):
        stages.append(loaded.layers)
        return loaded._replace(drafter=OracleDrafter(answers) if layers.start == 0 else None)

    model = tiny_checkpoint(4096, "hybrid")
    sim = Simulation(
        checkpoint=model, after_loading=with_drafter, spares=0, capacity_pages=40_000, poison=False
    )
    streams = [sim.submit([first, *PROMPT, *PROMPT[:100]], 150) for first in range(16)]
    for job in (stream.job for stream in streams):
        answers.by_seed[job.sampling.seed] = (*job.prompt, *sim.unsplit(job))
    sim.run_until(lambda: all(len(stream.tokens) >= 20 for stream in streams))

    sim.network.message_faults.chance = 1
    sim.run_for(0.25)
    sim.network.message_faults.chance = 0

    assert_exact_and_freed(sim)
    assert sim.statuses[0].tally.rebuilds > 0
    assert [layers.rerun_rows for layers in stages] == [0] * len(stages)


def test_a_longer_request_with_the_same_opening_leaves_anothers_last_snapshot():
    sim = Simulation(checkpoint=tiny_checkpoint(16384, "hybrid"), capacity_pages=4096)
    opening = Random(0).choices(range(64), k=1000)
    sim.submit(opening, 4)
    sim.submit([*opening, *[7] * 5000], 4)
    sim.finish()
    before = cached_rows(sim)

    sim.submit([*opening, 5, 5], 4)

    assert_exact_and_freed(sim)
    assert cached_rows(sim) - before == 960


def test_a_second_turn_starts_from_the_last_snapshot_that_it_shares():
    sim = Simulation(checkpoint=tiny_checkpoint(kinds="hybrid"))
    sim.submit(PROMPT, 20)
    sim.finish()

    sim.submit([*PROMPT[:150], 5, 5, 5], 20)

    assert_exact_and_freed(sim)
    assert cached_rows(sim) == 128 and sim.statuses[0].tally.rebuilds == 0


@pytest.mark.long
@pytest.mark.parametrize("kinds", ["hybrid", "windowed", "sinks", "latent"])
def test_a_twin_takes_over_from_what_was_mirrored(kinds):
    sim = Simulation(
        checkpoint=tiny_checkpoint(kinds=kinds), standby=True, speculation=SpeculationConfig("off")
    )
    sim.run_for(6)
    streams = [sim.submit([first, *PROMPT], 40) for first in range(4)]
    sim.run_until(lambda: all(len(stream.tokens) >= 15 for stream in streams))
    moved = len(sim.gateways["gateway-0"].placer.monitor.rings[0].placements)

    sim.crash(sim.stage(2))

    assert_unnoticed(sim, longest_gap_s=0.8)
    assert moved and cached_rows(sim) >= 192 * moved


@pytest.mark.long
@pytest.mark.parametrize("speculation", ["off", "adaptive"])
def test_streams_that_outgrow_the_cache_are_preempted_and_finish_exactly(speculation):
    sim = Simulation(
        checkpoint=tiny_checkpoint(kinds="hybrid"),
        speculation=SpeculationConfig.parse(speculation),
        capacity_pages=48,
    )
    for first in range(5):
        sim.submit([first, 1, 2], 300)

    assert_exact_and_freed(sim)
    assert sim.statuses[0].tally.preemptions > 0
