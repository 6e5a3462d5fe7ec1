"""Running streams on a ring whose KV cache is full, while many tenants wait for it, in virtual time."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator import load
from tools.simulator import Simulation
from tools.simulator.client import Stream

pytestmark = [pytest.mark.long, pytest.mark.untimed]

MAX_GAP_S = 10


@contextmanager
def not_excused() -> Iterator[None]:
    """An assertion that fails in here fails the test, in spite of its `known_issue`."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(f"not the known issue: {error!r}")


def streams_ahead_of_a_queue(max_tokens: int) -> tuple[Simulation, list[Stream]]:
    """Four streams begin at the first gateway. Then forty other tenants each ask the second for one."""
    sim = load.cluster(0.0001, gateway_count=2, front_count=1, poison=False, pages_of=lambda _: 64)
    jobs = [load.job(sim.rng, f"early-{number}", 100, max_tokens) for number in range(4)]
    streams = [sim.submit_job(each, retries=False) for each in jobs]
    sim.run_until(lambda: all(each.tokens for each in streams))
    other = sim.gateways["gateway-1"]
    for number in range(40):
        job = load.job(sim.rng, f"late-{number}", 100, 40)
        Stream(job, sim.clock, lambda: other, sim.clock.now_s, retries=False)
    return sim, streams


def finish_exactly(sim: Simulation, streams: list[Stream]) -> None:
    sim.run_until(lambda: all(each.ended() for each in streams), limit_s=200)
    assert not any(each.failures for each in streams)
    assert all(each.tokens == sim.unsplit(each.job) for each in streams)


@known_issue("H3295")
def test_streams_that_lose_their_coordinator_get_pages_before_the_requests_that_have_not_begun():
    with not_excused():
        sim, streams = streams_ahead_of_a_queue(max_tokens=70)  # So short that the bound holds with no fault.
        sim.run_for(8)
        assert not any(each.ended() for each in streams)
        sim.crash("gateway-0")
        finish_exactly(sim, streams)

    assert load.longest_gap_s(streams) < MAX_GAP_S


@known_issue("H3296")
def test_preempted_streams_get_pages_before_the_requests_that_have_not_begun():
    with not_excused():
        sim, streams = streams_ahead_of_a_queue(max_tokens=100)
        finish_exactly(sim, streams)

    assert load.longest_gap_s(streams) < MAX_GAP_S
