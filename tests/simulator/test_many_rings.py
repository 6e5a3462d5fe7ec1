"""What only a cluster of many rings, or of many gateways, can get wrong."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import load_profile
from tools.simulator import Simulation

pytestmark = pytest.mark.long


def test_the_first_rings_back_after_a_lost_city_are_not_given_every_stream():
    slow_rows = replace(load_profile("harbourline"), layer_row_us=1500)
    sim = Simulation(rings=8, profile=slow_rows, speculation=SpeculationConfig("off"))
    streams = [sim.submit([1 + number % 60, 1 + number // 60] * 200, max_tokens=40) for number in range(80)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    lost_s = sim.clock.now_s
    for name, worker in sim.workers.items():
        if worker.process.site == "perth":
            sim.crash(name, power_loss=True)
    sim.finish()

    stalled = [stream for stream in streams if stream.arrivals_s[-1] > lost_s + 1]
    back_s = max(next(at_s for at_s in stream.arrivals_s if at_s > lost_s + 1) for stream in stalled) - lost_s
    recompute_s = len(stalled) * 420 * 1500e-6 / 6
    assert back_s < 5 + 1.3 * recompute_s, (len(stalled), back_s)
    assert all(stream.tokens == sim.unsplit(stream.job) for stream in streams)


def test_tokens_that_wait_for_the_beat_are_exact_through_a_lost_stage():
    sim = Simulation(gateway_count=9)
    streams = [sim.submit([1 + number] * 20, max_tokens=40) for number in range(9)]
    sim.run_until(lambda: all(len(stream.tokens) >= 10 for stream in streams))

    sim.crash(sim.stage(0))
    sim.finish()

    assert all(stream.tokens == sim.unsplit(stream.job) for stream in streams)


def test_streams_on_other_rings_do_not_pause_for_those_of_a_lost_stage():
    slow_rows = replace(load_profile("harbourline"), layer_row_us=1500)
    sim = Simulation(rings=10, profile=slow_rows, speculation=SpeculationConfig("off"))
    streams = [sim.submit([1 + number % 60, 1 + number // 60] * 50, max_tokens=50) for number in range(150)]
    sim.run_until(lambda: all(len(stream.tokens) > 2 for stream in streams))
    lost_s, held = sim.clock.now_s, sim.statuses[0].sequences
    sim.crash(sim.stage(2, ring=sim.statuses[0].ring), power_loss=True)
    sim.finish()

    gaps_s = sorted(max(b - a for a, b in pairwise(each.arrivals_s) if a > lost_s - 0.5) for each in streams)
    assert gaps_s[-held - 1] < 0.35 and gaps_s[-1] < 4


def test_one_tenants_flood_does_not_keep_anothers_lost_streams_waiting():
    slow_rows = replace(load_profile("harbourline"), layer_row_us=1500)
    sim = Simulation(rings=3, spares=0, profile=slow_rows, speculation=SpeculationConfig("off"))
    streams = [sim.submit([1 + number] * 50, max_tokens=40) for number in range(12)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    for number in range(120):
        sim.submit_job(Job("mallory", (1 + number % 60, 1 + number // 60) * 200, 1, Sampling(0)))
    sim.crash(sim.stage(2, ring=max(sim.statuses, key=lambda status: status.sequences).ring))
    sim.run_until(lambda: all(stream.ended() for stream in streams))

    assert 2 < max(b - a for stream in streams for a, b in pairwise(stream.arrivals_s)) < 10
