"""Conversations on several rings."""

import asyncio
import random

from clusters import Up
from replies import readings
from run import Run
from workload import TENANTS, excerpt, plain

CONVERSATIONS, TURNS = 15, 6


async def conversations(run: Run) -> None:
    """Uneven tenants, each with one system prompt, take turns through either gateway, beside other streams."""
    async with run.cluster(Up, rings=3, gateways=2, spares=0) as up, run.load(up, 12):

        async def tokens(rng: random.Random, count: int) -> list[int]:
            return (await up.call("/tokenize", {"prompt": excerpt(rng, 8 * count)}, limit_s=30))[1]["tokens"][:count]

        async def converse(name: int, rng: random.Random) -> None:
            (tenant,) = rng.choices(TENANTS, [8, 4, 2, 1])
            text = await tokens(random.Random(tenant), 400) + await tokens(rng, rng.choice([100, 800, 2500]))
            for _ in range(TURNS):
                await asyncio.sleep(4 * rng.random())
                text = text + await tokens(rng, rng.randrange(150, 500))
                request = plain(rng, prompt=text, max_tokens=rng.randrange(20, 60), user=tenant)
                *_, last = readings(await run.ask(up, request, conversation=name, gateway=rng.randrange(2)))
                text = text + last.choices[0].tokens

        await asyncio.gather(*(converse(name, random.Random(run.rng.random())) for name in range(CONVERSATIONS)))
        hits = [await up.metric("vllm:prefix_cache_hits_total", f'ring="{ring}"') for ring in range(up.rings)]
        run.saw("", "more than one ring had conversations", sum(each > 5000 for each in hits) > 1)
