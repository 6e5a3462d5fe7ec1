"""A flood's answers share a gateway's loop with everyone else's. Waits are counted in passes of that loop."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from relay.backend.interface import Sampling
from relay.gateway.interface import StreamError
from relay.gateway.rings import WAKES_A_PASS, Rings
from relay.ring.messages import Commits, Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.client import Stream

STREAMS, PASSES = 200, 60
TOO_LONG = (1,) * 2**20  # For any ring, so it is refused at once.


async def be_refused(gateway: Rings, tenant: str) -> None:
    with suppress(StreamError):
        await gateway.start(Job(tenant, TOO_LONG, 1, Sampling(0)), [])


async def flood(gateway: Rings, after_each_pass: Callable[[], object]) -> None:
    """Requests of 64 choices, one in each pass."""
    async with asyncio.TaskGroup() as tasks:
        for _ in range(PASSES):
            for _ in range(64):
                tasks.create_task(be_refused(gateway, "flood"))
            await asyncio.sleep(0)
            after_each_pass()


def busy_cluster() -> tuple[Simulation, list[Stream]]:
    profile = Profile(hops_ms=(5, 5, 5, 5), layer_step_ms=20)  # Slow steps carry many streams each.
    sim = Simulation(profile=profile, speculation=SpeculationConfig("off"), poison=False, capacity_pages=8000)
    streams = [sim.submit_job(Job("a", (1, 2), 20, Sampling(seed))) for seed in range(STREAMS)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    return sim, streams


def flood_as_many_tokens_come(sim: Simulation, after_each_pass: Callable[[], object]) -> None:
    """More than a pass can write. Time stands still until the flood is over, so no others come."""
    gateway = sim.gateways["gateway-0"]
    receive = gateway.placer.receive

    def overhear(worker, message, now_s: float):
        if isinstance(message, Commits) and len(message.commits) > 3 * WAKES_A_PASS:
            gateway.placer.receive = receive
            gateway.process.loop.create_task(flood(gateway, after_each_pass))
        return receive(worker, message, now_s)

    gateway.placer.receive = overhear
    sim.finish()


def test_tokens_do_not_wait_for_a_flood_to_end():
    (sim, streams), written = busy_cluster(), list[int]()

    flood_as_many_tokens_come(sim, lambda: written.append(sum(len(stream.tokens) for stream in streams)))

    assert written[2 * STREAMS // WAKES_A_PASS] - written[0] > 2 * WAKES_A_PASS


def test_a_tenants_answer_does_not_wait_behind_anothers_flood():
    (sim, _), asked, unanswered = busy_cluster(), list[asyncio.Task[None]](), list[int]()

    def ask() -> None:
        asked.append(asyncio.create_task(be_refused(sim.gateways["gateway-0"], "b")))
        unanswered.append(sum(not each.done() for each in asked))

    flood_as_many_tokens_come(sim, ask)

    assert len(unanswered) == PASSES and max(unanswered) <= 5
