"""The gaps that faults leave when rings are large or full, in virtual time."""

from random import Random

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.ring.messages import Job, Verdicts
from relay.speculation.windows import Verdict
from relay.testbed.profile import Profile
from tests.simulator.load import cluster, job, longest_gap_s
from tests.simulator.stories import assert_unnoticed, pause
from tests.simulator.twins import busy_twins, gateway, twins_gap_s
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint, toy_checkpoint

pytestmark = pytest.mark.long


def test_twins_keep_every_gap_of_300_streams_within_a_second():
    assert twins_gap_s(row_us=320) <= 1


def test_a_hiccup_of_busy_twins_hedges_at_most_one_stream_in_a_hundred():
    sim = cluster(0.0004, standby=True, max_queue_s=10, capacity_pages=20_000, poison=False)
    for number in range(140):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 238, 128), number / 14, retries=False)
    sim.run_for(8)
    (process := sim.workers[sim.stage(2)].process).pause()
    sim.run_for(0.35)
    process.resume()
    sim.run_for(2)

    assert sim.gateways["gateway-0"].placement_counts.hedges <= 0.01 * len(sim.streams)


def test_a_hedge_does_not_wait_for_long_steps_that_no_prompt_could_cause():
    sim = busy_twins(profile=Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=15, layer_row_us=40))
    pause(sim, sim.stage(2))
    sim.run_for(2)

    assert longest_gap_s(sim.streams) < 0.7


def lose_verdicts(sim: Simulation, is_lost) -> None:
    """The batches still come back to the first stage of ring 0."""
    first_stage = sim.workers[sim.stage(0)].runner
    receive = first_stage.receive

    def receive_the_rest(message, source, now_s):
        if isinstance(message, Verdicts):
            message = replace(message, verdicts=tuple(v for v in message.verdicts if not is_lost(v)))
        return receive(message, source, now_s)

    first_stage.receive = receive_the_rest


def test_a_stream_that_stalls_while_its_ring_answers_others_goes_to_the_twin():
    sim = busy_twins()
    lose_verdicts(sim, lambda verdict: verdict.sequence == 0)

    assert_unnoticed(sim, longest_gap_s=0.9)
    assert gateway(sim).admissions["hedge"] == 1


def test_drafts_that_go_on_leaving_do_not_hide_a_lost_verdict():
    sim = Simulation(checkpoint=tiny_checkpoint(8192), poison=False)
    asked = Job("tenant", (1, 2, 3), 600, Sampling(1))
    stream = sim.submit_job(replace(asked, prediction=tuple(sim.unsplit(asked))))
    sim.run_until(lambda: len(stream.tokens) > 20)
    lost = []
    lose_verdicts(sim, lambda verdict: not lost and not lost.append(verdict))

    assert_unnoticed(sim, longest_gap_s=0.6)


def test_a_verdict_that_is_lost_again_and_again_leaves_only_short_gaps():
    sim, lost_s = Simulation(checkpoint=toy_checkpoint(), poison=False), [0.0]

    def is_lost(_: Verdict) -> bool:
        if is_due := sim.clock.now_s > lost_s[-1] + 1.5:
            lost_s.append(sim.clock.now_s)
        return is_due

    lose_verdicts(sim, is_lost)
    sim.submit_job(Job("tenant", (5, 6, 7), 200, Sampling(1, temperature=1)))

    assert_unnoticed(sim, longest_gap_s=0.7)
    assert longest_gap_s(sim.streams) < 0.7


def test_a_twin_sends_no_drafts_while_it_takes_over_and_drafts_again_afterwards():
    sim, rng = Simulation(standby=True, capacity_pages=8000, poison=False), Random(0)
    for number in range(100):
        sim.submit_job(job(rng, "a", 20, 400), number / 50)
    sim.run_for(4)
    pause(sim, sim.stage(2))

    sim.run_until(lambda: sim.statuses[1].price == 1, limit_s=1)
    sim.run_until(lambda: sim.statuses[1].price < 0.5, limit_s=1)


@pytest.mark.parametrize("fault", [Simulation.crash, pause])
def test_streams_lost_in_a_flood_go_before_new_requests_on_both_twins(fault):
    sim, rng = cluster(0.002, standby=True, max_queue_s=10, capacity_pages=8000, poison=False), Random(0)
    for number in range(1000):
        sim.submit_job(job(rng, f"t{int(40 * rng.random() ** 3)}", 60, 32), number / 30, retries=False)
    sim.run_for(15)
    running = [each for each in sim.streams if each.tokens and not each.ended()]
    fault(sim, sim.stage(2))
    sim.run_until(lambda: all(each.ended() for each in running))

    assert longest_gap_s(running) < 6


@pytest.mark.parametrize("spares", [0, 1])
def test_a_twin_whose_cache_is_full_gives_its_next_pages_to_the_others_streams(spares):
    sim, rng = cluster(55e-6, standby=True, spares=spares, capacity_pages=200, poison=False), Random(0)
    for number in range(400):
        sim.submit_job(job(rng, f"t{number % 10}", 100, 40), number / 8, retries=False)
    sim.run_for(15)
    running = [each for each in sim.streams if each.tokens and not each.ended()]
    sim.crash(sim.stage(2))
    sim.run_until(lambda: all(each.ended() for each in running))

    assert longest_gap_s(running) < 22


@pytest.mark.parametrize(("after_s", "stage"), [(2.6, 1), (1.3, 1), (6, 2)])
def test_a_second_fault_during_recovery_stalls_none_of_300_streams_for_over_22_seconds(after_s, stage):
    sim = cluster(55e-6, capacity_pages=40_000, checkpoint=tiny_checkpoint(1024), poison=False, disk_bytes=0)
    rng = Random(0)
    streams = [sim.submit_job(job(rng, f"t{n % 40}", 560, 300), n / 30) for n in range(300)]
    sim.run_for(16)
    sim.crash(sim.stage(1))
    sim.run_for(after_s)
    sim.crash(sim.stage(stage))
    sim.run_for(2.5)
    before = [len(stream.tokens) for stream in streams]
    sim.run_until(lambda: all(len(each.tokens) > count for each, count in zip(streams, before, strict=True)))

    assert longest_gap_s(streams) <= 22


@pytest.mark.parametrize(("count", "barely_back"), [(300, 6), (300, 60), (60, 60)])
def test_two_faults_just_after_a_recovery_stall_none_of_the_streams_for_over_22_seconds(count, barely_back):
    sim = cluster(55e-6, capacity_pages=40_000, checkpoint=tiny_checkpoint(1024), poison=False, disk_bytes=0)
    rng = Random(0)
    streams = [sim.submit_job(job(rng, f"t{n % 40}", 560, 400), n / 30) for n in range(count)]

    def recover() -> None:
        sim.run_for(2.5)
        before = {each: len(each.tokens) for each in streams}
        sim.run_until(lambda: all(len(each.tokens) > count for each, count in before.items()))

    sim.run_for(16)
    sim.crash(sim.stage(1))
    recover()
    sim.run_until(lambda: sum(each.arrivals_s[-8] < sim.clock.now_s - 5 for each in streams) <= barely_back)
    sim.crash(sim.stage(3))
    sim.run_for(2.6)
    sim.crash(sim.stage(0))
    recover()

    assert longest_gap_s(streams) <= 22
