"""A request is admitted by what it holds, and no failover makes its answer shorter and calls it finished."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.control.keys import drain_key
from relay.placement.placer import MAX_RECORDS
from relay.placement.terms import Reason
from relay.ring.messages import Job
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long

PROMPT = range(1, 50)
LARGE, SMALL = 600, 520  # Pages.
SMALL_SPARES = dict.fromkeys(("sydney-2", "melbourne-3", "perth-4", "brisbane-5"), SMALL)


def cluster(pages: dict[str, int], spares: int = 1, **settings) -> Simulation:
    """Workers that are not named are large. The spares come last, since a ring takes whoever is first."""
    sim = Simulation(
        spares=0,
        pages_of=lambda name: pages.get(name, LARGE),
        checkpoint=tiny_checkpoint(context=2 * LARGE * PAGE_SLOTS),
        poison=False,
        **settings,
    )
    for number, site in enumerate(sim.profile.sites * spares, len(sim.workers)):
        sim.start_worker(f"{site}-{number}", site)
    sim.run_until(lambda: sim.workers.keys() <= sim.etcd.view.members.keys())
    sim.run_for(1)
    return sim


def longest(sim: Simulation, prompt_tokens: int) -> Stream:
    """As a chat with no `max_tokens` asks."""
    prompt = [1 + number % 60 for number in range(prompt_tokens)]
    return sim.submit(prompt, sim.checkpoint.config.context - prompt_tokens)


def assert_exact(sim: Simulation, stream: Stream, tokens: int) -> None:
    assert (stream.tokens, stream.failures) == (sim.unsplit(replace(stream.job, max_tokens=tokens)), [])


def assert_ended_with_an_error(sim: Simulation, stream: Stream, tokens: int) -> None:
    """The client then resumes, and is refused."""
    assert stream.tokens == sim.unsplit(replace(stream.job, max_tokens=tokens))
    assert [reason for _, reason in stream.failures] == [Reason.CACHE_TOO_SMALL, Reason.TOO_LARGE]
    assert not stream.is_out_of_room


def test_a_stream_that_filled_the_cache_and_lacks_only_its_ending_gets_that_when_it_resumes():
    sim = cluster({}, stages=2)
    first = longest(sim, LARGE * PAGE_SLOTS - 5)
    sim.run_until(first.ended)
    (again := sim.submit_job(first.job)).tokens += first.tokens
    sim.run_until(again.ended)

    assert (again.tokens, again.failures, again.is_out_of_room) == (first.tokens, [], True)


def test_a_stream_with_no_limit_ends_with_length_on_filling_the_cache_that_it_was_admitted_to():
    sim = cluster({}, stages=2)
    stream = longest(sim, LARGE * PAGE_SLOTS - 60)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(1))
    sim.finish(limit_s=60)

    assert_exact(sim, stream, 60)
    assert stream.is_out_of_room


def test_a_stream_goes_on_after_failing_over_to_a_smaller_spare_and_gets_an_error_when_that_is_full():
    sim = cluster(SMALL_SPARES, stages=2, stall_s=10)
    stream = longest(sim, SMALL * PAGE_SLOTS - 60)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(1))
    sim.finish(limit_s=60)

    assert_ended_with_an_error(sim, stream, 60)


def test_a_stream_that_a_smaller_spare_cannot_hold_gets_an_error_and_its_tenant_is_served_meanwhile():
    sim = cluster(SMALL_SPARES, stages=2)
    stream = longest(sim, SMALL * PAGE_SLOTS + 60)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(1))
    sim.run_for(5)
    later = sim.submit(PROMPT, max_tokens=5)
    sim.run_until(later.ended, limit_s=5)
    sim.finish(limit_s=25)

    assert_ended_with_an_error(sim, stream, len(stream.tokens))
    assert_exact(sim, later, 5)


def test_a_stream_that_a_smaller_spare_cannot_hold_goes_on_once_the_cache_has_grown_again():
    sim = cluster(SMALL_SPARES, stages=2)
    stream = sim.submit([1 + number % 60 for number in range(SMALL * PAGE_SLOTS + 60)], 50)
    sim.run_until(lambda: stream.tokens)
    sim.crash(large := sim.stage(1))
    sim.run_until(lambda: sim.plans[0].capacity_pages == SMALL, limit_s=5)
    sim.restart(large)
    sim.run_for(1)

    sim.crash(sim.stage(1))
    sim.finish(limit_s=60)

    assert_exact(sim, stream, 50)


def test_a_resumed_stream_ends_with_length_on_filling_a_cache_that_has_never_been_larger():
    sim = cluster({}, stages=2)
    stream = longest(sim, LARGE * PAGE_SLOTS - 60)
    sim.run_until(lambda: len(stream.tokens) > 30)

    sim.crash("gateway-0")
    sim.restart("gateway-0")
    sim.finish(limit_s=60)

    assert stream.resumes and stream.is_out_of_room
    assert stream.tokens == sim.unsplit(replace(stream.job, max_tokens=60))


def test_a_stream_that_resumes_on_another_gateway_is_not_cut_short_by_a_cache_that_shrank_before():
    sim = cluster(SMALL_SPARES, stages=2, stall_s=10)
    stream = longest(sim, SMALL * PAGE_SLOTS - 60)
    sim.run_until(lambda: stream.tokens)
    sim.crash(sim.stage(1))
    sim.run_until(lambda: len(stream.tokens) > 30)

    sim.crash("gateway-0")
    sim.restart("gateway-0")
    sim.finish(limit_s=60)

    assert stream.resumes and not stream.is_out_of_room
    assert stream.failures[-2][1] is Reason.CACHE_TOO_SMALL


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_prompt_that_no_longer_fits_gets_an_error_and_its_reader_never_spins(is_queued):
    """The handler of a prompt that is scored reads until it has a token, so each read must wait or raise."""
    sim = cluster(SMALL_SPARES, stages=2, stall_s=10, profile=Profile(hops_ms=(5, 5, 5, 5), layer_row_us=500))
    prompt = tuple(1 + number % 60 for number in range(SMALL * PAGE_SLOTS + 60))
    job = Job("tenant", prompt, 1, Sampling(0, prompt_logprobs=0))
    streams = [sim.submit_job(job) for _ in range(1 + is_queued)]
    sim.run_for(0.5)

    sim.crash(sim.stage(1))
    sim.finish(limit_s=20)

    for stream in streams:
        assert_ended_with_an_error(sim, stream, 0)


def test_a_failover_passes_over_a_nearer_spare_whose_cache_would_cut_an_answer_short():
    sim = cluster({"melbourne-3": SMALL}, stages=2)
    stream = sim.submit([1 + number % 60 for number in range(SMALL * PAGE_SLOTS + 60)], 100)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(1))
    sim.finish(limit_s=60)

    assert_exact(sim, stream, 100)


def test_a_small_ring_takes_a_request_with_no_limit_while_the_largest_is_down():
    sim = cluster({"sydney-1": SMALL}, stages=1, rings=2, spares=0)
    sim.crash("sydney-0")
    sim.run_for(10)

    stream = longest(sim, 20)
    sim.run_until(lambda: len(stream.tokens) >= 10 or stream.failures)

    assert_exact(sim, stream, len(stream.tokens))


def test_a_stream_that_outgrows_its_ring_moves_to_a_larger_one():
    sim = cluster({"sydney-1": SMALL}, stages=1, rings=2, spares=0)
    sim.workers["sydney-0"].process.pause()
    sim.run_for(2)
    stream = longest(sim, SMALL * PAGE_SLOTS - 10)
    sim.run_until(lambda: stream.tokens or stream.failures)
    sim.workers["sydney-0"].process.resume()

    sim.run_until(lambda: len(stream.tokens) >= 30 or stream.failures)

    assert_exact(sim, stream, len(stream.tokens))


def test_a_rings_cache_grows_again_once_its_small_worker_has_gone():
    sim = cluster(SMALL_SPARES, stages=2)
    sim.crash(large := sim.stage(1))
    sim.run_until(lambda: sim.plans[0].capacity_pages == SMALL, limit_s=5)
    sim.restart(large)
    sim.run_for(1)

    sim.crash(sim.stage(1))

    sim.run_until(lambda: sim.plans[0].capacity_pages == LARGE and sim.is_whole, limit_s=10)


def test_one_tenant_cannot_take_all_of_a_gateways_records():
    sim = Simulation()
    placer = sim.gateways["gateway-0"].placer
    for _ in range(MAX_RECORDS):
        placer.start(Job("mallory", (1,), 1, Sampling(0)), (), sim.clock.now_s)

    record, _ = placer.start(Job("alice", (1,), 1, Sampling(0)), (), sim.clock.now_s)

    assert record.failure is None


def test_a_busy_ring_takes_its_larger_machine_back_for_a_stream_that_needs_it():
    sim = cluster(SMALL_SPARES, stages=2)
    sim.submit_job(Job("another", (1, 2), 2000, Sampling(0), speculate=False))
    stream = sim.submit([1 + number % 60 for number in range(SMALL * PAGE_SLOTS + 60)], 100)
    sim.run_until(lambda: stream.tokens)

    (large := sim.node(sim.stage(1)).process).pause()
    sim.run_until(lambda: sim.plans[0].capacity_pages == SMALL, limit_s=5)
    large.resume()
    sim.run_until(lambda: stream.ended() or stream.failures, limit_s=60)

    assert_exact(sim, stream, 100)


def test_a_drained_worker_that_can_stay_gives_way_to_a_smaller_spare_only_once_its_streams_have_ended():
    sim = cluster(SMALL_SPARES, stages=2)
    stream = sim.submit([1 + number % 60 for number in range(SMALL * PAGE_SLOTS + 60)], 300)
    sim.run_until(lambda: stream.tokens)

    sim.etcd.put(drain_key(sim.etcd.view.members[large := sim.stage(1)].peer), b"")
    sim.run_until(lambda: stream.ended() or stream.failures, limit_s=120)

    assert_exact(sim, stream, 300)
    sim.run_until(lambda: sim.stage(1) != large, limit_s=10)


def test_a_drained_worker_gives_way_to_a_smaller_spare_that_holds_every_stream():
    sim = cluster(SMALL_SPARES, stages=2)
    stream = sim.submit_job(Job("another", (1, 2), 300, Sampling(0), speculate=False))
    sim.run_until(lambda: stream.tokens)

    sim.etcd.put(drain_key(sim.etcd.view.members[large := sim.stage(1)].peer), b"")
    sim.run_until(lambda: sim.stage(1) != large or stream.ended(), limit_s=120)

    assert not stream.ended()
