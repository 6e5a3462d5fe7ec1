"""The process of a gateway's coordinator: its place in the cluster, its port for fronts, and how it stops.

It holds nothing that its fronts do not, so it may end at any moment without a word to them.
"""

import asyncio
import signal
import time

import structlog
from msgspec.structs import replace
from prometheus_client import CollectorRegistry, Histogram, ProcessCollector

from relay.accounts.limit_shards import ShardedLimits
from relay.accounts.open_requests import Accounts
from relay.accounts.replicator import Replicator
from relay.control.host import RealHost
from relay.coordinator.authorizer import ClusterAuthorizer, ModelLimits, open_form_checker
from relay.coordinator.keys.access import AgentsWord
from relay.coordinator.keys.api_keys import ApiKeys
from relay.coordinator.keys.notices import KeyNotices
from relay.coordinator.pool_reports import PoolMetrics, describe_all
from relay.coordinator.pools import OpenPool, Pools
from relay.coordinator.routes import CoordinatorRoutes
from relay.coordinator.switchboard import Switchboard
from relay.gateway.event_loop import LAG_SECONDS, Lateness, prepare_loop, settle_memory, watch_lag
from relay.gateway.status import Status

DRAIN_POLL_S = 0.1
LAST_REPORTS_S = 7.0  # Ctrl-C stops our front too, which says what its clients' errors held, and then leaves.
OTHERS_REPORTS_S = 1.0  # Any other front keeps its reports for the next coordinator.
SAVING_S = 10.0  # After a drain, for some disk to take the last usage.

log = structlog.get_logger()


async def run_coordinator(
    host: RealHost,
    pools: Pools,
    keys: ApiKeys,
    word: AgentsWord,
    accounts: Accounts,
    drain_s: float,
) -> None:
    """Returns after SIGTERM once its streams have ended or moved, or after SIGINT once its own front has."""
    prepare_loop()
    switchboard, registry, form_checker = Switchboard(host), CollectorRegistry(), open_form_checker()
    registry.register(PoolMetrics(pools))
    ProcessCollector(registry=registry)
    tenants_limits = ShardedLimits(
        word.ask_rate_limiter, lambda name: keys.of_cluster.tenant(name), lambda: word.access.rate_limiters
    )
    replicator = Replicator(accounts.usage_log, host.credentials.gateways, word.tell_usage_logs)
    key_notices = KeyNotices(keys, registry)
    registry.register(accounts.usage_log.gauge)
    meaning = "How late a timer ran in the coordinator."
    lag = Histogram("relay:core_loop_lag_seconds", meaning, registry=registry, buckets=LAG_SECONDS)
    lateness = Lateness()

    def status(pool: str) -> Status | None:
        found = describe_all(pools.open, pool)
        notices = key_notices.lines() + accounts.usage_log.notices
        return replace(found, notices=notices + found.notices) if found else None

    def authorizer_for(pool: OpenPool) -> ClusterAuthorizer:
        limits = ModelLimits(pool.facts.context, pool.facts.vocabulary)
        routes = CoordinatorRoutes(pool.rings, word, limits.context, status, registry)
        return ClusterAuthorizer(
            pool.rings,
            keys,
            limits,
            form_checker,
            routes.answer,
            accounts,
            tenants_limits,
            pool.facts.name,
            lateness.is_late,
        )

    async with asyncio.TaskGroup() as group:
        chores = [
            host.credentials.keep_fresh(),
            word.follow(pools.on_earlier_cache),
            pools.run(switchboard, authorizer_for),
            pools.keep_plans_saved(),
        ]
        tasks = [group.create_task(chore) for chore in chores]
        await word.has_opened.wait()
        chores = [
            watch_lag(lag.observe, lateness.observe),
            key_notices.follow(),
            accounts.run(),
            tenants_limits.run(),
            replicator.run(),
        ]
        if keys.file:
            keys.file.look()  # It may have been edited while we waited for the cluster.
            chores.append(keys.file.follow())
        tasks += [group.create_task(chore) for chore in chores]
        settle_memory()
        async with switchboard.listening():
            log.info("listening for fronts")
            deadline_s = await _until_stopped(pools, accounts, drain_s)
        await accounts.finish(deadline_s)
        for task in tasks:
            task.cancel()
    log.info("stopped")


async def _until_stopped(pools: Pools, accounts: Accounts, drain_s: float) -> float:
    """Returns the time until which it may go on trying to save its usage."""
    told, deadlines_s, is_interrupted = asyncio.Event(), list[float](), asyncio.Event()

    def stop(limit_s: float) -> None:
        log.info("draining", limit_s=limit_s)
        deadlines_s.append(time.monotonic() + limit_s)
        told.set()

    def interrupt() -> None:
        is_interrupted.set()
        stop(LAST_REPORTS_S)

    def is_needed() -> bool:
        if not is_interrupted.is_set():
            return not pools.are_idle or accounts.awaits_reports  # A slow reader is billed as it reads.
        is_early = time.monotonic() < deadlines_s[-1] - LAST_REPORTS_S + OTHERS_REPORTS_S
        return any(pool.fronts.has_own for pool in pools.open) or (is_early and accounts.awaits_reports)

    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop, drain_s)
    asyncio.get_running_loop().add_signal_handler(signal.SIGINT, interrupt)
    await told.wait()
    pools.drain()
    while is_needed() and time.monotonic() < min(deadlines_s):  # noqa: ASYNC110
        await asyncio.sleep(DRAIN_POLL_S)
    return 0 if is_interrupted.is_set() else time.monotonic() + SAVING_S
