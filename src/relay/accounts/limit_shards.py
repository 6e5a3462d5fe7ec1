"""Spreads tenants' limits over several rate limiters, so that no gateway has every request to judge.

Tenants hash to a fixed number of *shards*, and each shard to a rate limiter. A shard has `Limits` of its own,
with its own calls. So a rate limiter that comes, goes or is slow concerns only the tenants of its shards.
"""

import asyncio
import zlib
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractContextManager
from functools import partial
from hashlib import sha256

from relay.accounts.limiter import Call, Ruling
from relay.accounts.limits import Hold, Limits
from relay.cluster.keys.tenants import Tenant
from relay.gateway.protocol.messages import Start

SHARDS = 8  # More would spread more evenly, but each makes two calls a second.


def shard_of(tenant: str) -> int:
    return zlib.crc32(tenant.encode(errors="surrogatepass")) % SHARDS


def rate_limiter_of(shard: int, rate_limiters: Mapping[str, str]) -> str:
    """Its address, of those that are given by name. One that comes or goes moves no other's shards."""
    name = max(rate_limiters, key=lambda each: sha256(f"{shard} {each}".encode()).digest(), default="")
    return rate_limiters.get(name, "")


class ShardedLimits:
    def __init__(
        self,
        ask: Callable[[str, Call], Awaitable[Ruling]],
        look_up: Callable[[str], Tenant],
        rate_limiters: Callable[[], Mapping[str, str]],
    ) -> None:
        """`ask` takes an address, and raises OSError."""

        def chosen(shard: int) -> str:
            return rate_limiter_of(shard, rate_limiters())

        async def ask_chosen(shard: int, call: Call) -> Ruling:
            return await ask(chosen(shard), call)

        self._shards = [Limits(partial(ask_chosen, n), look_up, partial(chosen, n)) for n in range(SHARDS)]

    def holding(self, start: Start) -> AbstractContextManager[Hold]:
        return self._shards[shard_of(start.job.tenant)].holding(start)

    async def released(self, serial: str) -> None:
        """As in `Limits`."""
        for shard in self._shards:
            await shard.released(serial)

    async def run(self) -> None:
        """For ever."""
        async with asyncio.TaskGroup() as tasks:
            for shard in self._shards:
                tasks.create_task(shard.run())
