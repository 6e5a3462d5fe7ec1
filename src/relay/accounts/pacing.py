"""Lets a thread that goes through many rows give way to its process's event loop.

An agent's loop carries etcd's heartbeats. It must win the GIL back after every system call, and a busy thread
holds that for 5 ms each time. So such threads take only one short turn for each pass of the loop, and rest if
a turn was kept waiting. They run at nearly full speed in an idle process, and take only what a busy one has
to spare. journal/usage-on-three-gateways.md has the figures.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import TypeVar

ROWS_A_TURN = 100  # About a millisecond.
RESTS_A_WAIT = 2
LONGEST_WAIT_S = 0.1

Item = TypeVar("Item")

_one_at_a_time, _turn = threading.Lock(), threading.local()


async def in_background(work: Callable[[], Item]) -> Item:
    """Runs it in a thread, in which `paced` gives way to this loop."""
    loop = asyncio.get_running_loop()

    def run() -> Item:
        _turn.loop, _turn.began = loop, _clocks()
        try:
            return work()
        finally:
            _turn.loop = None

    return await asyncio.to_thread(run)


def paced(rows: Iterable[Item]) -> Iterator[Item]:
    """Outside `in_background`, it never waits."""
    loop = getattr(_turn, "loop", None)
    for number, row in enumerate(rows, start=1):
        if loop and number % ROWS_A_TURN == 0:
            _give_way(loop)
        yield row


def _give_way(loop: asyncio.AbstractEventLoop) -> None:
    began_s, used_before_s = _turn.began
    now_s, used_s = _clocks()
    kept_waiting_s = (now_s - began_s) - (used_s - used_before_s)
    has_passed = threading.Event()
    with _one_at_a_time, suppress(RuntimeError):  # The loop has closed.
        time.sleep(min(max(kept_waiting_s, 0) * RESTS_A_WAIT, LONGEST_WAIT_S))
        loop.call_soon_threadsafe(has_passed.set)
        has_passed.wait(LONGEST_WAIT_S)
    _turn.began = _clocks()


def _clocks() -> tuple[float, float]:
    """The time, and the processor time of this thread."""
    return time.monotonic(), time.thread_time()
