"""Long prompts, and how much of them was cached."""

import asyncio
from contextlib import closing
from random import Random

from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.placement.affinity import ranked
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

TOKENS, LAYERS_A_STAGE, LAYER_ROW_S = 3000, 6, 400e-6


def text(name, tokens=TOKENS):
    return tuple(Random(name).choices(range(tiny_checkpoint().config.vocabulary), k=tokens))


JOB = Job("tenant", text("prompt", 200), 1, Sampling(1), speculate=False)


def cached_tokens(sim: Simulation, job: Job = JOB) -> int:
    gateway = next(iter(sim.gateways.values()))

    async def ask() -> int:
        with closing(await gateway.start(job, ())) as stream:
            stream.on_news = (news := asyncio.Event()).set
            while not stream.take():
                await news.wait()
                news.clear()
            return stream.cached_tokens

    asking = gateway.process.loop.create_task(ask())
    sim.run_until(asking.done)
    return asking.result()


def rows_for_each_new_token(*, is_chat: bool) -> float:
    """In the second turn of a short conversation, whose ring has since become the busier of two."""
    sim = Simulation(rings=2, spares=0, speculation=SpeculationConfig("off"), poison=False)
    sim.run_for(1)
    first = Job("tenant", text("talk", 300), 1, Sampling(1), opening=290 * is_chat)
    sim.submit_job(first)
    sim.finish()
    other = sim.workers[sim.stage(0, ring=ranked(first, sim.plans)[-1])].process
    other.pause()
    sim.run_for(0.45)
    for number in range(12):
        sim.submit(text(number, 4), 50)
    sim.run_for(0.05)
    other.resume()
    sim.run_for(1)
    return (400 - cached_tokens(sim, replace(first, prompt=text("talk", 400)))) / 100
