"""A front puts the cluster's status together, since a coordinator knows only the pools that it holds."""

import asyncio
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from relay.control.node_config import PoolConfig
from relay.front.coordinators import Coordinators
from relay.gateway.errors import ApiError
from relay.gateway.protocol.messages import Ask, Keys
from relay.gateway.status import PoolSummary, Status, merged

PATIENCE_S = 5.0  # For another gateway's coordinator.
UNANSWERED = "none of its gateways answers"


async def gather_status(
    coordinators: Coordinators, keys: Keys, pool: str | None, *, here: bool = False
) -> Status:
    """Of every pool, or of this one, or with "" of those that our own coordinator holds. Raises ApiError."""
    configs = {config.id: config for config in coordinators.pools}
    if pool and pool not in configs:
        await coordinators.tenant_of(keys, "/status")
        raise ApiError(404, "no_such_pool", "The cluster has no pool with that id.")
    status = await _ask(coordinators, keys, f"pool={pool or ''}" + "&here=1" * here)
    described = {each.id for each in status.pools}
    others = [config for id, config in configs.items() if id not in described and not config.is_held]
    if pool is None and described and others:
        status = merged(
            [status, *await asyncio.gather(*(_ask_briefly(coordinators, keys, each) for each in others))]
        )
    refusals = sorted({why for config in configs.values() for why in config.refusals.values()})
    return replace(status, all_pools=sorted(configs), notices=[*status.notices, *refusals])


async def _ask(coordinators: Coordinators, keys: Keys, query: str) -> Status:
    answer = await coordinators.ask(Ask(0, keys, "/status", query=query), own_coordinator=True)
    if answer.status != 200:
        raise ApiError(503, "pool_unreachable", f"That pool cannot be described: {UNANSWERED}.")
    return msgspec.json.decode(answer.body, type=Status)


async def _ask_briefly(coordinators: Coordinators, keys: Keys, config: PoolConfig) -> Status:
    with suppress(ApiError, TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            return await _ask(coordinators, keys, f"pool={config.id}")
    pool = PoolSummary(config.id, (*config.names, "")[0], bool(config.names), UNANSWERED)
    return Status(pool.model, ready=False, recoveries=0, nodes=[], rings=[], pools=[pool])
