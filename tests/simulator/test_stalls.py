"""No stream waits for ever, and none is failed for waiting its turn."""

import math
from functools import partial

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.model.draft_model import DraftModel
from relay.placement.terms import Reason
from relay.ring.messages import Cost, Job, Verdicts
from relay.speculation.drafters.draft_model import TrainedDrafter
from relay.speculation.interface import Hints
from relay.testbed.profile import Profile
from relay.worker.loading import Loaded
from tools.simulator import Simulation
from tools.simulator.faults import HANG_S
from tools.simulator.models import tiny_checkpoint, toy_checkpoint

PROMPT = range(1, 50)


def assert_exact_without_failure(sim: Simulation, limit_s: float = 600) -> None:
    sim.finish(limit_s)
    for stream in sim.streams:
        assert (stream.tokens, stream.failures) == (sim.unsplit(stream.job), [])


@pytest.mark.long
@pytest.mark.parametrize(("stages", "stage"), [(1, 0), (4, 0), (4, 2), (4, 3)])
def test_a_stage_that_beats_but_does_not_compute_is_replaced(stages, stage):
    sim = Simulation(stages=stages)
    stream = sim.submit(PROMPT, max_tokens=60)
    sim.run_until(lambda: stream.tokens)
    sim.workers[name := sim.stage(stage)].engine.stall(HANG_S)
    deadline_s = sim.clock.now_s + 40

    sim.run_until(lambda: not sim.workers[name].process.alive, "the hung worker to exit", 11)
    assert_exact_without_failure(sim, limit_s=deadline_s - sim.clock.now_s)
    assert sim.stage(stage) != name


def test_a_slow_stage_that_hangs_in_a_small_step_is_stopped_as_soon_as_a_quick_one():
    sim = Simulation(stages=1, profile=slow_profile(step_ms=5, row_us=4500))
    stream = sim.submit(range(1, 9), max_tokens=60)
    sim.run_until(lambda: len(stream.tokens) > 2)
    sim.workers[name := sim.stage(0)].engine.stall(HANG_S)

    sim.run_until(lambda: not sim.workers[name].process.alive, "the hung worker to exit", 11)
    assert_exact_without_failure(sim, limit_s=30)


def test_a_stage_that_was_once_very_slow_and_then_hangs_is_still_replaced():
    sim = Simulation()
    engine = sim.workers[name := sim.stage(2)].engine
    engine.stall(8)
    sim.run_for(12)
    stream = sim.submit(PROMPT, max_tokens=60)
    sim.run_until(lambda: stream.tokens)
    engine.stall(HANG_S)

    sim.run_until(lambda: not sim.workers[name].process.alive, "the hung worker to exit", 3 * 8 + 1)
    assert_exact_without_failure(sim, limit_s=30)


def test_drafters_that_do_not_match_cost_only_speed():
    def expect_more_taps(_, loaded: Loaded) -> Loaded:
        if loaded.drafter:
            loaded.drafter.taps = (0, *loaded.drafter.taps)
            loaded.drafter.absorb = lambda _: pytest.fail("feedback of the wrong size was taken")
        return loaded

    sim = Simulation(checkpoint=toy_checkpoint(), after_loading=expect_more_taps)
    sim.submit(PROMPT, max_tokens=40)
    assert_exact_without_failure(sim, limit_s=30)


def test_a_request_larger_than_any_ring_is_refused_for_good():
    sim = Simulation(capacity_pages=20)
    stream = sim.submit([1] * 400, max_tokens=10)
    sim.run_until(lambda: stream.failures)
    assert stream.failures[0][1] == Reason.TOO_LARGE


def test_a_request_that_a_healthy_ring_never_answers_ends_with_an_error():
    sim = Simulation(stall_s=5)
    first_stage = sim.workers[sim.stage(0)].runner
    receive = first_stage.receive

    def lose_the_first_sequences_verdicts(message, source, now_s):
        if isinstance(message, Verdicts):
            message = replace(message, verdicts=tuple(each for each in message.verdicts if each.sequence))
        return receive(message, source, now_s)

    first_stage.receive = lose_the_first_sequences_verdicts
    starved, served = sim.submit(PROMPT, max_tokens=5), sim.submit(PROMPT, max_tokens=100)
    sim.run_until(lambda: starved.failures, limit_s=6)

    assert starved.failures[0][1] == Reason.STALLED
    assert sim.is_whole and served.tokens and not served.failures


def slow_profile(step_ms: float, row_us: float) -> Profile:
    return Profile(hops_ms=(5, 5, 5, 5), layer_step_ms=step_ms, layer_row_us=row_us)


@pytest.mark.long
def test_a_long_wait_in_the_queue_is_not_a_stall():
    sim = Simulation(stall_s=3, profile=slow_profile(step_ms=5, row_us=2000))
    streams = [sim.submit([first, *[1] * 400], max_tokens=2) for first in range(20)]
    assert_exact_without_failure(sim)
    assert max(stream.arrivals_s[0] - stream.sent_s for stream in streams) > 4 * sim.stall_s


@pytest.mark.long
def test_steps_of_many_seconds_are_not_a_stall():
    sim = Simulation(stall_s=10, profile=slow_profile(step_ms=8000, row_us=1000))
    plans, stream = sim.plans, sim.submit_job(Job("a", tuple(PROMPT), 3, Sampling(1), speculate=False))
    assert_exact_without_failure(sim)
    assert stream.arrivals_s[1] - stream.arrivals_s[0] > 3 * sim.stall_s
    assert sim.plans == plans


@pytest.mark.long
def test_a_large_draft_model_that_takes_long_to_catch_up_has_not_hung():
    """It reads a cached prompt at once, as it may on a ring that has saved much, after a step of one row."""
    model, layer, passes_s = tiny_checkpoint(4096, layers=8), Cost(0.5, 0.04), []

    class Slow(TrainedDrafter):
        def draft(self, rows, tokens, states, hints, draws):
            paths = [path._replace(reading_budget=math.inf) for path in hints.get_paths()]
            found = super().draft(rows, tokens, states, Hints(*hints[:2], paths.copy), draws)
            passes_s.append(self.draft_share * layer.of(len(draws) + found.extra_rows))
            sim.clock.after(0, partial(sim.workers[sim.stage(0)].engine.stall, passes_s[-1]))
            return found

    def with_sibling(layers: range, loaded: Loaded) -> Loaded:
        sibling = DraftModel(tiny_checkpoint(4096, layers=2))
        return loaded._replace(drafter=None if layers.start else Slow(sibling, model, 256))

    profile = slow_profile(step_ms=layer.step_s * 1e3, row_us=layer.row_s * 1e6)
    sim = Simulation(checkpoint=model, profile=profile, after_loading=with_sibling)
    job, plans = Job("", tuple(range(64)) * 5 + (1,), 4, Sampling(0)), sim.plans
    for speculate in False, True:
        sim.submit_job(replace(job, speculate=speculate))
        assert_exact_without_failure(sim)

    assert max(passes_s) > 15 and sim.plans == plans
