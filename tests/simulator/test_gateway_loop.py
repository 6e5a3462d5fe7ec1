"""A flood's answers share a front's loop with everyone else's. Waits are counted in passes of that loop."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise

from relay.backend.interface import Sampling
from relay.coordinator.fronts import MANY_STREAMS
from relay.front.streams.wake_queue import WAKES_A_PASS
from relay.gateway.interface import StreamError
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.client import Stream

STREAMS, FLOOD, PASSES = 200, 1000, 100
PAGES = 1000
TOO_LONG = (1,) * 16 * PAGES  # For any ring, so it is refused at once.


def busy_cluster() -> tuple[Simulation, list[Stream]]:
    profile, off = Profile(hops_ms=(5, 5, 5, 5), layer_step_ms=20), SpeculationConfig("off")
    sim = Simulation(profile=profile, speculation=off, poison=False, capacity_pages=PAGES, front_count=1)
    streams = [sim.submit_job(Job("a", (1, 2), 20, Sampling(seed))) for seed in range(STREAMS)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    return sim, streams


def ask_too_much(sim: Simulation, tenant: str) -> asyncio.Task[None]:
    async def be_refused() -> None:
        with suppress(StreamError):
            await sim.fronts["front-0"].start(Job(tenant, TOO_LONG, 1, Sampling(0)), [])

    return sim.fronts["front-0"].process.loop.create_task(be_refused())


def in_each_pass_of_a_backlog(sim: Simulation, count: Callable[[], int]) -> list[int]:
    """The front sends what it has been asked, and then finds every answer and a trip's tokens at once."""
    process, counts = sim.fronts["front-0"].process, list[int]()

    async def watch() -> None:
        sim.network.mend([(None, process.name)])
        for end in sim.network.ends_of(process):
            end.drain()
        for _ in range(PASSES):
            counts.append(count())
            await asyncio.sleep(0)

    sim.network.cut([(None, process.name)])
    sim.run_for(0.5)
    sim.run_until(process.loop.create_task(watch()).done)
    return counts


def served_now(sim: Simulation, streams: list[Stream]) -> int:
    return sum(stream.arrivals_s[-1] == sim.clock.now_s for stream in streams)


def test_a_pass_serves_only_a_few_streams():
    sim, streams = busy_cluster()

    served = in_each_pass_of_a_backlog(sim, lambda: served_now(sim, streams))

    assert max(b - a for a, b in pairwise(served)) == WAKES_A_PASS and served[-1] > 3 * WAKES_A_PASS


def test_tokens_do_not_wait_for_a_flood_to_end():
    sim, streams = busy_cluster()
    flood = [ask_too_much(sim, "flood") for _ in range(FLOOD)]

    served = in_each_pass_of_a_backlog(sim, lambda: served_now(sim, streams) * (not flood[-1].done()))

    assert served[2 * STREAMS // WAKES_A_PASS + 3] == served_now(sim, streams) > 3 * WAKES_A_PASS


def test_a_tenants_answer_does_not_wait_behind_anothers_flood():
    sim, _ = busy_cluster()
    *_, last = [ask_too_much(sim, tenant) for tenant in [*["flood"] * FLOOD, "b"]]

    answered = in_each_pass_of_a_backlog(sim, last.done)

    assert not answered[0] and answered[5]


def test_a_busy_coordinator_gathers_later_tokens_and_loses_none_when_it_is_lost():
    profile, off = Profile(hops_ms=(5, 5, 5, 5), layer_step_ms=1), SpeculationConfig("off")
    sim = Simulation(profile=profile, speculation=off, poison=False, capacity_pages=PAGES, front_count=1)
    streams = [sim.submit_job(Job("a", (1, 2), 12, Sampling(seed))) for seed in range(MANY_STREAMS + 50)]
    ((name, gateway),) = [each for each in sim.gateways.items() if each[0].endswith("0")]

    sim.run_until(lambda: any(link.gathered for link in gateway.fronts._links.values()))
    sim.crash(name)
    sim.restart(name)
    sim.finish()

    assert all(each.tokens == sim.unsplit(each.job) and not each.failures for each in streams)
