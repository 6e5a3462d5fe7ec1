"""No stream waits for ever, and none is failed for waiting its turn."""

import pytest

from relay.gateway.interface import Reason
from relay.testbed.simulator import Simulation
from relay.testbed.simulator.faults import HANG_S
from relay.testbed.simulator.models import toy_checkpoint
from relay.worker.loading import Loaded

PROMPT = range(1, 50)


def assert_exact_without_failure(sim: Simulation, limit_s: float = 600) -> None:
    sim.finish(limit_s)
    for stream in sim.streams:
        assert (stream.tokens, stream.failures) == (sim.unsplit(stream.job), [])


@pytest.mark.parametrize(("stages", "stage"), [(1, 0), (4, 0), (4, 2), (4, 3)])
def test_a_stage_that_beats_but_does_not_compute_is_replaced(stages, stage):
    sim = Simulation(stages=stages)
    stream = sim.submit(PROMPT, max_tokens=60)
    sim.run_until(lambda: stream.tokens)
    sim.workers[name := sim.stage(stage)].engine.stall(HANG_S)

    assert_exact_without_failure(sim, limit_s=40)
    assert sim.stage(stage) != name


def test_drafters_that_do_not_match_cost_only_speed():
    def lengthen_feedback(_, loaded: Loaded) -> Loaded:
        if late := loaded.late_head:
            feedback = late.feedback
            late.feedback = lambda states: feedback(states) + bytes(len(states))
        return loaded

    sim = Simulation(checkpoint=toy_checkpoint(), after_loading=lengthen_feedback)
    sim.submit(PROMPT, max_tokens=40)
    assert_exact_without_failure(sim, limit_s=30)


def test_a_request_larger_than_any_ring_is_refused_for_good():
    sim = Simulation(capacity_pages=20)
    stream = sim.submit([1] * 400, max_tokens=10)
    sim.run_until(lambda: stream.failures)
    assert stream.failures[0][1] == Reason.TOO_LARGE
