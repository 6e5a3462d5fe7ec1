"""Long prompts, and how much of them was cached."""

import asyncio
from contextlib import closing
from random import Random

from relay.backend.interface import Sampling
from relay.ring.messages import Job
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
