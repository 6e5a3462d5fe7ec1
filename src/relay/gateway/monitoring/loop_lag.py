"""How late the gateway's event loop runs. Every stream's tokens are late by as much."""

import asyncio
import time

from prometheus_client import CollectorRegistry, Histogram

PERIOD_S = 0.02
_SECONDS = (0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5)


async def watch_loop(registry: CollectorRegistry) -> None:
    lag = Histogram(
        "relay:event_loop_lag_seconds", "How late a timer ran.", registry=registry, buckets=_SECONDS
    )
    while True:
        due_s = time.monotonic() + PERIOD_S
        await asyncio.sleep(PERIOD_S)
        lag.observe(max(0, time.monotonic() - due_s))
