"""A request is admitted by what it holds, and ends early only if no ring's KV cache can hold more."""

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.placement.placer import MAX_RECORDS
from relay.ring.messages import Job
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

PROMPT = range(1, 50)
LARGE, SMALL = 600, 520  # Pages.
SMALL_SPARES = dict.fromkeys(("sydney-2", "melbourne-3", "perth-4", "brisbane-5"), SMALL)


def cluster(pages: dict[str, int], **settings) -> Simulation:
    """Workers that are not named are large."""
    return Simulation(
        pages_of=lambda name: pages.get(name, LARGE),
        checkpoint=tiny_checkpoint(context=2 * LARGE * PAGE_SLOTS),
        poison=False,
        **settings,
    )


def longest(sim: Simulation, prompt_tokens: int) -> Stream:
    """As a chat with no `max_tokens` asks."""
    prompt = [1 + number % 60 for number in range(prompt_tokens)]
    return sim.submit(prompt, sim.checkpoint.config.context - prompt_tokens)


def assert_exact(sim: Simulation, stream: Stream, tokens: int) -> None:
    assert (stream.tokens, stream.failures) == (sim.unsplit(replace(stream.job, max_tokens=tokens)), [])


def test_a_stream_with_no_limit_goes_on_after_failing_over_to_a_smaller_spare_until_the_cache_runs_out():
    sim = cluster(SMALL_SPARES, stages=2)
    stream = longest(sim, SMALL * PAGE_SLOTS - 60)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(1))
    sim.finish(limit_s=60)

    assert_exact(sim, stream, 60)


def test_a_stream_that_a_smaller_spare_cannot_hold_ends_and_its_tenant_is_still_served():
    sim = cluster(SMALL_SPARES, stages=2)
    stream = longest(sim, SMALL * PAGE_SLOTS + 60)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(1))
    sim.finish(limit_s=5)
    later = sim.submit(PROMPT, max_tokens=5)
    sim.finish(limit_s=5)

    assert_exact(sim, stream, len(stream.tokens))
    assert_exact(sim, later, 5)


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
