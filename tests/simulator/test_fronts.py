"""Through a front that survives, losing a coordinator, its machine or its city fails no request (P110)."""

from collections.abc import Callable
from itertools import pairwise

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.control.membership import LEASE_S
from relay.gateway.errors import ApiError
from relay.placement.terms import Reason
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.invariants import FINGERPRINT

pytestmark = pytest.mark.long

COORDINATOR = "gateway-0"  # In the front's own city, and so its first choice.


def cluster(**options) -> Simulation:
    defaults = {
        "gateway_count": 3,
        "front_count": 1,
        "speculation": SpeculationConfig("off"),
        "poison": False,
    }
    return Simulation(**defaults | options)


def under_load(sim: Simulation, fault: Callable[[Simulation], object]) -> list[Stream]:
    """Requests arrive before, during and after the fault, from clients that never try again."""
    jobs = (Job("a", (1, 2, 3 + seed), 40, Sampling(seed)) for seed in range(40))
    streams = [sim.submit_job(job, number / 4, retries=False) for number, job in enumerate(jobs)]
    sim.run_for(3)
    fault(sim)
    sim.finish()
    return streams


def assert_unharmed(sim: Simulation, streams: list[Stream], longest_gap_s: float) -> None:
    assert [stream.failures for stream in streams if stream.failures] == []
    assert all(stream.tokens == sim.unsplit(stream.job) for stream in streams)
    gaps_s = (b - a for stream in streams for a, b in pairwise([stream.sent_s, *stream.arrivals_s]))
    assert max(gaps_s) <= longest_gap_s
    assert sum(front.carried for front in sim.fronts.values()) >= 10


FAULTS: dict[str, Callable[[Simulation], object]] = {
    "killed": lambda sim: sim.crash(COORDINATOR),
    "powered off": lambda sim: sim.crash(COORDINATOR, power_loss=True),
    "paused": lambda sim: sim.gateways[COORDINATOR].process.pause(),
    "cut off": lambda sim: sim.network.cut([(COORDINATOR, None), (None, COORDINATOR)]),
    "cut from the rings": lambda sim: sim.network.cut([(name, COORDINATOR) for name in sim.workers]),
    "deaf to the front": lambda sim: sim.network.cut([("front-0", COORDINATOR)]),
    "draining": lambda sim: sim.drain(COORDINATOR),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_streams_go_on_through_another_coordinator(fault):
    sim = cluster()
    assert_unharmed(sim, under_load(sim, FAULTS[fault]), 3)


def test_streams_wait_for_the_only_coordinator_to_come_back():
    def restart(sim: Simulation) -> None:
        sim.crash(COORDINATOR)
        sim.run_for(2)
        sim.restart(COORDINATOR)

    sim = cluster(gateway_count=1)
    assert_unharmed(sim, under_load(sim, restart), 2 + 1.5)


def test_requests_outlast_the_cut_of_a_city_that_held_their_coordinator_and_a_stage():
    sim = cluster()
    site, front = sim.gateways[COORDINATOR].process.site, "front-0"
    there = {name for name in sim.names if sim.node(name).process.site == site} - {front}
    paths = [(a, b) for a in there for b in {*sim.names, sim.etcd.process.name} - there]

    streams = under_load(sim, lambda sim: sim.network.cut([*paths, *(each[::-1] for each in paths)]))

    assert_unharmed(sim, streams, 15)


def test_a_coordinator_that_differs_from_most_says_so_and_starts_no_stream():
    sim = cluster()
    odd = sim.gateways[COORDINATOR]
    odd.membership.member = replace(odd.membership.member, fingerprint=f"{FINGERPRINT} arithmetic=other")
    sim.start_gateway("gateway-3", sim.profile.sites[0])  # It compares itself when the members change.
    sim.run_for(2)

    job = Job("a", (1, 2), 10, Sampling(0))
    stream = Stream(job, sim.clock, lambda: odd, sim.clock.now_s, retries=False)
    sim.run_for(5)

    assert not odd.ready and "differs from most of the others" in str(odd.problem)
    assert not stream.tokens and [reason for _, reason in stream.failures] == [Reason.UNAVAILABLE]
    assert sim.gateways["gateway-1"].ready


def test_no_stream_goes_on_through_a_coordinator_of_another_fingerprint():
    sim = cluster(gateway_count=2, stall_s=LEASE_S + 4)
    other = sim.gateways["gateway-1"].membership
    other.member = replace(other.member, fingerprint=f"{other.member.fingerprint} arithmetic=other")
    stream = sim.submit_job(Job("a", (1, 2), 100, Sampling(0)), retries=False)
    sim.run_until(lambda: len(stream.tokens) > 5)

    sim.crash(COORDINATOR)
    sim.run_until(lambda: sim.gateways["gateway-1"].ready)  # It is outvoted until the lease has lapsed.
    sim.run_for(3)
    assert not stream.ended()
    sim.finish()

    assert [reason for _, reason in stream.failures] == [Reason.STALLED]
    assert sim.gateways["gateway-1"].ready and not sim.fronts["front-0"].carried


def test_long_after_the_last_coordinator_has_gone_a_request_is_refused_at_once():
    sim = cluster(gateway_count=1)
    sim.crash(COORDINATOR)
    early, late = (sim.submit_job(Job("a", (1,), 5, Sampling(0)), at_s, retries=False) for at_s in (1, 20))

    sim.finish()

    assert early.failures == [(pytest.approx(early.sent_s + 14, abs=0.2), Reason.UNAVAILABLE)]
    assert late.failures == [(late.sent_s, Reason.UNAVAILABLE)]


@pytest.mark.parametrize("power_loss", [False, True])
def test_a_lost_fronts_streams_are_freed(power_loss):
    sim = cluster(gateway_count=1)
    stream = sim.submit((1, 2), 400)
    sim.run_until(lambda: stream.tokens)

    sim.crash("front-0", power_loss=power_loss)

    sim.run_until(lambda: not any(worker.used_pages for worker in sim.workers.values()), limit_s=12)


def test_a_request_that_comes_as_a_front_ends_does_not_wait_for_a_core():
    sim = cluster(gateway_count=1)
    sim.crash(COORDINATOR)
    sim.drain("front-0")
    sim.run_for(0.1)
    front = sim.fronts["front-0"]

    asking = front.process.loop.create_task(front.tenant_of((), "/v1/models"))
    sim.run_until(asking.done, limit_s=0.5)

    assert isinstance(refusal := asking.exception(), ApiError) and refusal.status == 503
