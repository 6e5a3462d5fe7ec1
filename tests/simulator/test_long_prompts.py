"""Long prompts keep every stage busy, finish in turn, and hold nobody up. Rows here are dear."""

from itertools import pairwise
from statistics import mean

import pytest

from relay.backend.footprint import REWRITTEN_SLOTS
from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import load_profile
from tests.simulator.prompts import LAYER_ROW_S, LAYERS_A_STAGE, TOKENS, text
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint
from tools.simulator.random_run import RandomRun

pytestmark = pytest.mark.long

STAGE_S = TOKENS * LAYERS_A_STAGE * LAYER_ROW_S  # One stage's work on one prompt.


def dear(stages=4, kinds="attention"):
    return Simulation(
        stages=stages,
        checkpoint=tiny_checkpoint(4096, kinds, layers=stages * LAYERS_A_STAGE),
        profile=load_profile(f"harbourline,layer_step_ms=3,layer_row_us={LAYER_ROW_S * 1e6:.0f}"),
        speculation=SpeculationConfig(),
    )


def ask(sim, tenant, prompt, max_tokens=2, after_s=0):
    return sim.submit_job(Job(tenant, prompt, max_tokens, Sampling(1), speculate=False), after_s)


def wait_s(stream):
    return stream.arrivals_s[0] - stream.sent_s


def computed_rows(sim):
    sim.run_for(1)
    return [load.work.rows for load in sim.statuses[-1].loads]


@pytest.mark.parametrize("kinds", ["attention", "hybrid"])
def test_a_prompt_takes_little_more_than_one_stages_work(kinds):
    stream = ask(sim := dear(kinds=kinds), "agent", text("a"))

    assert_exact_and_freed(sim)
    assert wait_s(stream) < 1.3 * STAGE_S


@pytest.mark.parametrize(
    ("stages", "kinds"),
    [(1, "attention"), (4, "attention"), (4, "hybrid")],
)
def test_prompts_that_come_together_finish_in_turn_and_a_chat_overtakes_them(stages, kinds):
    sim = dear(stages, kinds)
    alone = ask(sim, "chat", text("alone", 8), 20)
    sim.finish()
    agents = [ask(sim, f"agent {number}", text(number)) for number in range(3)]
    beside = ask(sim, "chat", text("beside", 8), 20, after_s=5)

    assert_exact_and_freed(sim)
    assert all(wait < (turn + 0.8) * STAGE_S for turn, wait in enumerate(sorted(map(wait_s, agents)), 1))
    alone_s, beside_s = (mean(b - a for a, b in pairwise(chat.arrivals_s)) for chat in (alone, beside))
    assert beside_s < alone_s + stages * 0.1  # The most that a layer of a chunk takes.


def sliding(layers):
    return Simulation(
        checkpoint=tiny_checkpoint(8192, "windowed", layers=layers),
        profile=load_profile("harbourline,layer_step_ms=3,layer_row_us=1200"),
        poison=False,
    )


def test_a_waiting_prompt_keeps_its_hit_when_the_one_ahead_has_slid_far_past_it():
    sim, ahead = sliding(12), text("ahead", REWRITTEN_SLOTS + 100)
    ask(sim, "agent", ahead)
    first = sim.workers[sim.stage(0)].runner._cache
    sim.run_until(lambda: any(state.cached_slots for state in first.sequences.values()))
    ask(sim, "agent", ahead[:64] + text("behind", 5000))

    assert_exact_and_freed(sim)


def test_a_long_shared_prefix_is_computed_once_by_sliding_layers():
    sim, shared = sliding(8), text("shared", REWRITTEN_SLOTS + 200)
    for number in range(2):
        ask(sim, "agent", shared + text(number, 40))

    sim.finish()
    assert max(computed_rows(sim)) < 1.1 * len(shared)


def test_a_flood_of_prompts_delays_another_tenant_by_one_and_a_next_turn_by_none():
    sim = dear()
    for number in range(4):
        ask(sim, "flood", text(number))
    other = ask(sim, "other", text("other"), after_s=1)
    short = ask(sim, "flood", text("short", 200), after_s=2)

    sim.finish()
    assert wait_s(other) < 2.8 * STAGE_S and wait_s(short) < 1.2 * STAGE_S


def test_a_long_prompt_is_not_starved_by_a_stream_of_shorter_ones():
    sim = dear()
    long = ask(sim, "patient", text("long"))
    for number in range(60):
        ask(sim, "eager", text(number, 250), after_s=0.5 * number)

    sim.run_until(lambda: long.tokens)
    assert wait_s(long) < 3 * STAGE_S


@pytest.mark.parametrize("after_s", [0, 3, 7])
def test_requests_that_share_a_prefix_compute_it_once_whenever_they_come(after_s):
    sim, shared = dear(), text("shared")
    ask(sim, "team", shared + text(0, 500))
    for number in (1, 2):
        ask(sim, "team", shared + text(number, 20), after_s=after_s)

    assert_exact_and_freed(sim)
    assert max(computed_rows(sim)) < TOKENS + 600 and sim.statuses[-1].tally.rebuilds == 0


def test_short_prompts_that_come_together_compute_their_prefix_once():
    sim, shared = Simulation(speculation=SpeculationConfig("off")), text("shared", 32)
    for number in range(4):
        ask(sim, "team", shared + text(number, 2), max_tokens=1)

    assert_exact_and_freed(sim)
    assert computed_rows(sim) == [32 + 4 * 2] * 4 and sim.statuses[-1].tally.rebuilds == 0


def test_a_prompts_progress_is_reported_and_one_that_is_cancelled_midway_frees_the_ring():
    sim = dear()
    first, second = ask(sim, "a", text("a")), ask(sim, "b", text("b"), after_s=0.1)
    sim.run_for(STAGE_S / 2)
    ring = next(iter(sim.gateways.values())).placer.monitor.rings[0]
    reading, waiting = ring.status.prompts
    assert 0 < reading.done_tokens < reading.tokens == TOKENS and waiting.done_tokens == 0

    first.cancel()
    sim.finish()
    assert second.tokens == sim.unsplit(second.job) and wait_s(second) < 1.9 * STAGE_S
    sim.run_until(lambda: not any(worker.used_pages for worker in sim.workers.values()), limit_s=5)


@pytest.mark.parametrize("kinds", ["attention", "hybrid"])
@pytest.mark.parametrize(("dearer", "layers"), [(20, 4), (7, 12)])
@pytest.mark.parametrize("seed", range(6))
def test_random_faults_change_no_token_when_many_prompts_are_long(seed, kinds, dearer, layers):
    run = RandomRun(seed, kinds=kinds, dearer=dearer, layers=layers)
    run.play()
    assert not run.was_priced_out


def test_a_nan_between_a_chunks_layers_changes_no_token():
    sim = dear()
    worker = sim.workers[sim.stage(1)]
    run_by_layer, left = worker.runner.loaded.layers.run_by_layer, iter(range(2))

    def faulty(rows, x):
        for done in run_by_layer(rows, x):
            x[0, 0] = x[0, 0] if next(left, None) is None else float("nan")
            yield done

    worker.runner.loaded.layers.run_by_layer = faulty
    ask(sim, "agent", text("a", 600))

    assert_exact_and_freed(sim)
    assert worker.runner.nan_guard.glitches == 1
