"""Each tenant has one rate limiter of several, on which all coordinators agree."""

import asyncio
import time
from collections import defaultdict
from contextlib import ExitStack

from relay.accounts.limit_shards import SHARDS, ShardedLimits, rate_limiter_of, shard_of
from relay.accounts.limiter import Call, Limiter, Ruling
from relay.backend.interface import Sampling
from relay.cluster.keys.tenants import Tenant
from relay.gateway.errors import ApiError
from relay.gateway.protocol.messages import Start
from relay.ring.messages import Job

GATEWAYS = {name: f"{name}:7401" for name in "abcde"}
TENANTS = [f"t{number}" for number in range(40)]


def one_stream(name: str) -> Tenant:
    return Tenant(name, max_streams=1)


def test_a_rate_limiter_that_goes_moves_only_its_own_shards():
    before = [rate_limiter_of(shard, GATEWAYS) for shard in range(SHARDS)]
    assert len(set(before)) > 2

    for lost, address in GATEWAYS.items():
        rest = {name: each for name, each in GATEWAYS.items() if name != lost}
        moved = [shard for shard in range(SHARDS) if rate_limiter_of(shard, rest) != before[shard]]
        assert moved == [shard for shard in range(SHARDS) if before[shard] == address]


def test_limits_hold_across_coordinators_through_a_loss_that_holds_up_no_other_tenant():
    limiters, present = defaultdict[str, Limiter](lambda: Limiter(one_stream)), dict(GATEWAYS)
    lost = rate_limiter_of(shard_of(TENANTS[0]), GATEWAYS)
    spared = [each for each in TENANTS if rate_limiter_of(shard_of(each), GATEWAYS) != lost]

    async def ask(address: str, call: Call) -> Ruling:
        if address not in present.values():
            raise OSError
        return limiters[address].hear(call, time.monotonic())

    async def story(held: ExitStack) -> None:
        async def starts(coordinator: ShardedLimits, tenant: str) -> None:
            try:
                await held.enter_context(
                    coordinator.holding(Start(1, (), Job(tenant, (1,), 9, Sampling(1)), ()))
                ).check()
                answers.append((tenant, True))
            except ApiError:
                answers.append((tenant, False))

        first, second = coordinators = [ShardedLimits(ask, one_stream, lambda: present) for _ in range(2)]
        running = [asyncio.create_task(each.run()) for each in coordinators]
        await asyncio.gather(*(starts(first, each) for each in TENANTS))
        del present[lost[0]]
        await asyncio.gather(*(starts(second, each) for each in TENANTS))
        for each in running:
            each.cancel()

    answers = list[tuple[str, bool]]()
    with ExitStack() as held:
        asyncio.run(story(held))

    assert [may_start for _, may_start in answers] == [True] * len(TENANTS) + [False] * len(TENANTS)
    assert {name for name, _ in answers[len(TENANTS) :][: len(spared)]} == set(spared) != set()
