"""A stream that a front carries to another coordinator keeps the room and place it was admitted with."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.control.membership import LEASE_S
from relay.front.streams.pending_requests import HeldStream
from relay.gateway.protocol.grants import Grant
from relay.placement.terms import Reason
from relay.ring.messages import Job
from relay.testbed.profile import Profile
from relay.worker.watchdog import Activity
from tests.simulator import load
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long

COORDINATOR = "gateway-0"
LARGE, SMALL = 600, 520  # Pages.
CONTEXT = 2 * LARGE * PAGE_SLOTS


def cluster(layer_row_us: float, **options) -> Simulation:
    """Its spares are small."""
    return Simulation(
        pages_of=lambda name: LARGE if name in ("sydney-0", "melbourne-1") else SMALL,
        checkpoint=tiny_checkpoint(context=CONTEXT),
        profile=Profile(hops_ms=(5, 5, 5, 5), layer_row_us=layer_row_us),
        stages=2,
        gateway_count=2,
        front_count=1,
        poison=False,
        **options,
    )


def job(prompt_tokens: int, max_tokens: int, text: int = 0) -> Job:
    prompt = (1 + text % 60, 1 + text // 60, *(1 + number % 60 for number in range(prompt_tokens - 2)))
    return Job("a", prompt, max_tokens, Sampling(text))


def reasons(stream: Stream) -> list[Reason]:
    return [reason for _, reason in stream.failures]


def restart_to_load_for(sim: Simulation, seconds: float) -> None:
    sim.crash(name := sim.stage(1))
    sim.restart(name)
    sim.workers[name].engine.stall(seconds)
    sim.workers[name].engine.task = Activity(0, is_loading=True)


def test_a_stream_with_no_token_yet_is_not_cut_short_at_a_coordinator_that_knows_only_the_shrunken_cache():
    sim = cluster(layer_row_us=500)
    stream = sim.submit_job(job(SMALL * PAGE_SLOTS - 20, 100), retries=False)
    sim.run_until(lambda: stream.accepted_s)
    sim.crash(sim.stage(1))
    sim.run_until(lambda: sim.plans[0].capacity_pages == SMALL)
    assert not stream.tokens

    sim.crash(COORDINATOR)
    sim.finish(limit_s=200)

    assert (len(stream.tokens), reasons(stream)) == (20, [Reason.CACHE_TOO_SMALL])


def test_a_stream_that_began_after_the_cache_shrank_ends_with_length_though_its_coordinator_is_lost():
    sim = cluster(layer_row_us=10)
    sim.crash(sim.stage(1))
    sim.run_for(10)
    stream = sim.submit_job(job(SMALL * PAGE_SLOTS - 60, 100), retries=False)
    sim.run_until(lambda: stream.tokens)

    sim.crash(COORDINATOR)
    sim.finish(limit_s=100)

    assert stream.is_out_of_room and not stream.failures
    assert stream.tokens == sim.unsplit(replace(stream.job, max_tokens=60))


def test_accepted_streams_are_not_refused_by_a_coordinator_at_which_their_tenant_has_a_backlog():
    sim = cluster(layer_row_us=3000, max_queue_s=120, stall_s=10)
    other = sim.gateways["gateway-1"]
    carried = [sim.submit_job(job(300, 2, text), retries=False) for text in range(25)]
    for text in range(25, 50):
        Stream(job(300, 2, text), sim.clock, lambda: other, sim.clock.now_s, retries=False)
    sim.run_for(35)
    assert all(each.accepted_s for each in carried) and sum(not each.tokens for each in carried) > 5

    sim.crash(COORDINATOR)
    sim.run_until(lambda: all(each.ended() for each in carried), limit_s=200)

    assert [each.failures for each in carried if each.failures] == []


@pytest.mark.parametrize("gateways", [1, 2])
def test_running_streams_go_on_at_once_on_a_ring_that_is_full_and_has_a_queue(gateways):
    sim = load.cluster(0.004, stages=1, gateway_count=gateways, front_count=1, poison=False)
    streams = [sim.submit_job(load.job(sim.rng, f"t{n}", 4, 150), retries=False) for n in range(250)]
    other = sim.gateways[f"gateway-{gateways - 1}"]
    for number in range(100 * (gateways - 1)):
        Stream(load.job(sim.rng, f"u{number}", 4, 150), sim.clock, lambda: other, sim.clock.now_s, False)
    sim.run_for(40)
    running = {each: len(each.tokens) for each in streams if each.tokens and not each.ended()}
    assert len(running) > 20 and sum(not each.tokens for each in streams) > 50

    sim.crash(COORDINATOR)
    if gateways == 1:
        sim.restart(COORDINATOR)
    sim.run_for(15)  # The ring needs 12 s to compute their last pages again.

    assert all(len(each.tokens) > had for each, had in running.items())
    assert all(each.tokens == sim.unsplit(each.job)[: len(each.tokens)] for each in list(running)[::10])


def test_the_time_that_a_stream_was_queued_at_a_lost_coordinator_counts_towards_the_bound():
    sim = cluster(layer_row_us=3000, max_queue_s=40)
    streams = [sim.submit_job(job(300, 2, text), retries=False) for text in range(80)]
    sim.run_for(30)

    sim.crash(COORDINATOR)
    sim.finish(limit_s=200)

    waits_s = [at_s - each.sent_s for each in streams for at_s, _ in each.failures]
    assert {reason for each in streams for reason in reasons(each)} == {Reason.FULL}
    assert 39 < min(waits_s) <= max(waits_s) < 45


def test_a_stream_whose_coordinator_is_lost_still_waits_for_a_replacement_that_is_loading():
    sim = Simulation(stages=2, spares=0, stall_s=10, gateway_count=2, front_count=1, poison=False)
    stream = sim.submit_job(job(20, 50), retries=False)
    sim.run_until(lambda: stream.tokens)
    restart_to_load_for(sim, 50)
    sim.run_for(20)

    sim.crash(COORDINATOR)
    sim.finish(limit_s=100)

    assert (stream.tokens, stream.failures) == (sim.unsplit(stream.job), [])


@pytest.mark.parametrize(("gateways", "returns"), [(1, False), (1, True), (2, False)])
def test_the_time_that_a_stream_was_stalled_at_a_lost_coordinator_counts_towards_its_limit(gateways, returns):
    sim = Simulation(stages=2, spares=0, stall_s=30, gateway_count=gateways, front_count=1, poison=False)
    stream = sim.submit_job(job(20, 50), retries=False)
    sim.run_until(lambda: stream.tokens)
    sim.crash(sim.stage(1))
    sim.crash(sim.stage(0))
    sim.run_for(20)

    sim.crash(COORDINATOR)
    if returns:
        sim.restart(COORDINATOR)
    sim.finish(limit_s=100)

    ((at_s, reason),) = stream.failures
    assert reason is Reason.STALLED and 30 <= at_s - stream.arrivals_s[-1] < 32


def test_the_deadline_for_any_wait_does_not_start_afresh_at_the_next_coordinator():
    sim = Simulation(
        stages=2, spares=0, stall_s=10, max_queue_s=10, gateway_count=2, front_count=1, poison=False
    )
    stream = sim.submit_job(job(20, 50), retries=False)
    sim.run_until(lambda: stream.tokens)
    restart_to_load_for(sim, 1000)
    sim.run_for(200)

    sim.crash(COORDINATOR)
    sim.finish()

    ((at_s, reason),) = stream.failures
    assert reason is Reason.STALLED and 300 <= at_s - stream.arrivals_s[-1] < 305


def test_a_request_that_no_coordinator_will_take_until_a_new_pool_is_up_has_its_200_in_time():
    sim = Simulation(stages=2, spares=0, front_count=1, poison=False)
    sim.crash(name := sim.stage(1))
    sim.run_for(10)
    (cell,) = sim.fronts["front-0"].front.table.cells.values()
    cell.named_s = sim.fronts["front-0"].process.loop.time()
    stream = sim.submit_job(job(20, 5), retries=False)

    sim.run_for(40)
    sim.restart(name)
    sim.finish()

    assert stream.accepted_s - stream.sent_s < 25.2
    assert (stream.tokens, stream.failures) == (sim.unsplit(stream.job), [])


def test_a_front_that_shows_one_grant_again_and_again_has_one_stream():
    sim = Simulation(front_count=1, poison=False)
    front, asked = sim.fronts["front-0"], job(20, 400)
    grant, copies = Grant("serial", 0, b"", asked.tenant), []

    def start_copy() -> None:
        copies.append(
            HeldStream((), asked, [], grant=grant, since_s=front.process.loop.time(), spec=front.spec)
        )
        front._perform(front.front.open(copies[-1], copies[-1].since_s))

    for _ in range(3):
        front.process.loop.call_soon(start_copy)
        sim.run_for(0.5)

    assert [each.failure is None for each in copies] == [False, False, True]


def test_a_carried_stream_that_fits_no_ring_gets_a_busy_ring_its_larger_machine_back():
    sim = cluster(layer_row_us=10)
    stream = sim.submit_job(job(SMALL * PAGE_SLOTS + 60, 100), retries=False)
    sim.run_until(lambda: stream.tokens)
    sim.submit_job(Job("another", (1, 2), 8000, Sampling(0), speculate=False))
    (large := sim.node(sim.stage(1)).process).pause()
    sim.run_until(lambda: sim.plans[0].capacity_pages == SMALL, limit_s=5)

    sim.crash(COORDINATOR)
    sim.run_for(LEASE_S + 1)  # By then, nothing that the lost coordinator had asked for counts.
    large.resume()
    sim.run_until(stream.ended, limit_s=100)

    assert (stream.failures, stream.tokens) == ([], sim.unsplit(stream.job))
