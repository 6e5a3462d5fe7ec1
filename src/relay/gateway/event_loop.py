"""What a front and a coordinator both do to keep their event loops prompt, and to see whether they are."""

import asyncio
import gc
import time
from collections import deque
from collections.abc import Awaitable, Callable

from relay.system.logs import report
from relay.system.processes import return_freed_memory
from relay.transport.tcp import allow_many_connections

# With a thousand requests open, a full collection takes 0.1 to 0.3 s, and by default comes every second.
GC_THRESHOLDS = (5000, 4, 200)
# Those count objects, and not bytes or time. What failed requests leave in cycles could wait for days.
FULL_COLLECTION_EVERY_S = 300.0
RETURN_EVERY_S = 30.0
LAG_PERIOD_S = 0.02
LATE_S, LAGS_KEPT = 0.1, 8
LAG_SECONDS = (0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5)


def prepare_loop() -> None:
    """Call before any helper forks, or it would hold on to what start-up has freed."""
    asyncio.get_running_loop().set_exception_handler(report)
    allow_many_connections()
    return_freed_memory()


def settle_memory() -> None:
    gc.freeze()  # Without this, each full collection walks every imported module while tokens wait.
    gc.set_threshold(*GC_THRESHOLDS)


async def collect_garbage() -> None:
    """For ever."""
    while True:
        await asyncio.sleep(FULL_COLLECTION_EVERY_S)
        gc.collect()


async def keep_returning_memory() -> None:
    """For ever. Each TLS connection has a large buffer, and as they come and go they touch all the heap."""
    while True:
        await asyncio.sleep(RETURN_EVERY_S)
        return_freed_memory()


async def watch_lag(
    *observers: Callable[[float], None], turn: Callable[[], Awaitable[None]] | None = None
) -> None:
    """For ever: measure how late the event loop runs, since every stream's tokens are late by as much.

    That includes the wait for a `turn`, where tokens have a queue of their own.
    """
    while True:
        due_s = time.monotonic() + LAG_PERIOD_S
        await asyncio.sleep(LAG_PERIOD_S)
        if turn:
            await turn()
        lag_s = max(0, time.monotonic() - due_s)
        for observe in observers:
            observe(lag_s)


class Lateness:
    """Whether a loop has more work than time. A pause, however long, is only one of the lags that decide."""

    def __init__(self) -> None:
        self._were_late = deque[bool](maxlen=LAGS_KEPT)

    def observe(self, lag_s: float) -> None:
        self._were_late.append(lag_s > LATE_S)

    def is_late(self) -> bool:
        return 2 * sum(self._were_late) > LAGS_KEPT
