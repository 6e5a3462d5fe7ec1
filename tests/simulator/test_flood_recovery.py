"""A stage lost in a flood: the stall is short with a partner, and follows the rows held without one."""

from random import Random

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from tests.simulator.floods import (
    OUTPUT_TOKENS,
    PROMPT_TOKENS,
    assert_recovers_in_time,
    audits_flood,
    cold_cluster,
    cold_stall_s,
    offer,
    under_way,
)
from tests.simulator.load import cluster, job, longest_gap_s, wait_s
from tests.simulator.stories import pause
from tests.simulator.twins import gateway
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def test_a_stage_lost_in_a_flood_is_recovered_in_time():
    sim = cluster(0.008, max_queue_s=10, capacity_pages=8000, spares=0, disk_bytes=0, poison=False)
    rng = Random(0)
    for number in range(100):
        sim.submit_job(job(rng, f"t{int(40 * rng.random() ** 3)}", 238, 128), float(number), retries=False)
    sim.run_for(100)

    assert_recovers_in_time(sim)


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize("spare_has_pages", [False, True])
def test_a_spare_takes_over_a_flooded_ring_in_time_with_its_pages_or_without(spare_has_pages, gateways):
    sim = cold_cluster(spares=1, gateway_count=gateways)
    if not spare_has_pages:
        sim.crash(sim.plans[0].stages[2].spare.name)
    sim.run_for(8)
    streams = offer(sim, 4, 50)
    sim.run_for(35)
    bound_s = 3.5 if spare_has_pages else cold_stall_s(sim)
    sim.crash(sim.stage(2), power_loss=True)
    sim.finish()

    assert longest_gap_s(streams) < bound_s
    assert max(wait_s(each) for each in streams if each.tokens) < max(27, bound_s)


def test_a_flood_that_is_queued_and_not_yet_refused_is_recovered_in_time_too():
    sim = cold_cluster(max_queue_s=3000)
    streams = offer(sim, 10, 60)
    sim.run_for(45)

    assert_recovers_in_time(sim)
    assert not any(each.failures for each in streams)


def test_a_stage_lost_while_a_backlog_is_worked_off_is_recovered_in_time():
    sim = cold_cluster(max_queue_s=300)
    offer(sim, 100, 1.5)
    sim.run_for(40)

    assert_recovers_in_time(sim)


def test_a_stage_lost_under_many_clients_that_each_wait_for_an_answer_is_recovered_in_time():
    sim = cold_cluster(max_queue_s=3000)
    clients = offer(sim, 100, 1.5)
    for _ in range(60):
        sim.run_for(1)
        clients = [sim.submit_job(job(sim.rng, "a", 60, 40)) if each.ended() else each for each in clients]

    assert_recovers_in_time(sim)


def test_a_flood_of_one_prompt_with_many_seeds_is_recovered_in_time():
    sim = cold_cluster()
    asked = job(sim.rng, "a", PROMPT_TOKENS, OUTPUT_TOKENS)
    for number in range(1000):
        sim.submit_job(replace(asked, sampling=Sampling(number)), number / 25, retries=False)
    sim.run_for(40)

    assert_recovers_in_time(sim)


@pytest.mark.parametrize("fault", [Simulation.crash, pause])
def test_a_stage_reports_no_partner_that_has_died_though_its_lease_still_runs(fault):
    sim = cold_cluster(spares=1)
    sim.run_for(8)
    fault(sim, sim.plans[0].stages[2].spare.name)
    sim.run_for(1.5)

    assert [bool(load.backup.partner) for load in sim.statuses[0].loads] == [True, True, False, True]


def test_a_stage_lost_under_300_expensive_requests_is_recovered_in_time():
    sim = cold_cluster(max_queue_s=300)
    offer(sim, 90, 1)
    sim.run_for(40)

    assert_recovers_in_time(sim)


@pytest.mark.parametrize(("prompt_tokens", "count"), [(60, 150), (3000, 4)])
@pytest.mark.parametrize("stage", [0, 2])
def test_no_stream_ends_stalled_while_its_rows_are_being_recomputed(stage, prompt_tokens, count):
    sim = cold_cluster(max_queue_s=300, stall_s=6, checkpoint=tiny_checkpoint(4096))
    for number in range(count):
        sim.submit_job(job(sim.rng, f"t{number % 3}", prompt_tokens, 600), retries=False)
    sim.run_until(lambda: all(each.tokens for each in sim.streams))
    lengths = {each: len(each.tokens) for each in sim.streams}

    sim.crash(name := sim.stage(stage))
    sim.restart(name)
    sim.run_until(lambda: all(each.ended() or len(each.tokens) > had + 1 for each, had in lengths.items()))

    assert longest_gap_s(sim.streams) > 4 * sim.stall_s and not any(each.failures for each in sim.streams)


def test_a_stage_lost_in_a_flood_of_long_answers_is_recovered_in_time():
    sim = cold_cluster()
    for number in range(600):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 10, 200), number / 10, retries=False)
    sim.run_for(60)

    assert_recovers_in_time(sim)


@pytest.mark.parametrize("tenants", [1, 20])
def test_a_request_that_had_queued_before_a_cold_loss_does_not_then_wait_out_the_whole_recovery(tenants):
    sim = cold_cluster()
    for number in range(600):
        sim.submit_job(job(sim.rng, f"t{number % tenants}", 60, 60), number / 13, retries=False)
    sim.run_for(30)
    sim.run_until(lambda: any(has_begun_after_s(each) > 8 for each in sim.streams[300:]), limit_s=15)
    bound_s = cold_stall_s(sim)

    sim.crash(name := sim.stage(2))
    sim.restart(name)
    sim.run_for(bound_s)

    assert max(wait_s(each) for each in sim.streams if each.accepted_s) < max(27, bound_s)
    assert longest_gap_s(sim.streams) < bound_s


def has_begun_after_s(stream: Stream) -> float:
    """Zero unless its prompt is being prefilled."""
    return stream.accepted_s - stream.sent_s if stream.accepted_s and not stream.tokens else 0


def test_streams_go_back_to_a_partner_in_the_order_of_their_silence_and_lose_no_trip():
    """Real processes add up to 0.7 s to this flood's gap, so it must leave that much of P74's 3.5."""
    sim = audits_flood(seed=0, for_s=54, until_begun=False, spares=1)
    sim.run_for(50)
    lengths = {each: len(each.tokens) for each in under_way(sim)}

    sim.crash(sim.stage(2))
    sim.run_until(lambda: all(each.ended() or len(each.tokens) > had + 1 for each, had in lengths.items()))

    assert longest_gap_s(sim.streams) < 3.5 - 0.7
    assert gateway(sim).monitor.rings[0].status.tally.rebuilds < len(lengths) / 50
