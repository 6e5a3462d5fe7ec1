"""Holds processes to a share of a processor, by stopping them for moments."""

import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress

import psutil

THROTTLE_EVERY_S, MOST_CREDIT_S = 0.01, 0.02
STARVED_SHARE = 0.03


def with_descendants(pids: Iterable[int]) -> list[int]:
    roots = list(map(psutil.Process, pids))
    return [each.pid for root in roots for each in (root, *root.children(recursive=True))]


@contextmanager
def held_to(share: float, pids: Sequence[int]) -> Iterator[None]:
    has_ended = threading.Event()
    thread = threading.Thread(target=_throttle, args=(share, pids, has_ended))
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def _throttle(share: float, pids: Sequence[int], has_ended: threading.Event) -> None:
    """Each process earns `share` of the time that passes, and is stopped while it has used more."""
    credit_s, used_s, last_s = dict.fromkeys(pids, 0.0), {pid: _used_s(pid) for pid in pids}, time.monotonic()
    try:
        while not has_ended.wait(THROTTLE_EVERY_S):
            passed_s, last_s = time.monotonic() - last_s, time.monotonic()
            for pid in pids:
                before_s, was_stopped, used_s[pid] = used_s[pid], credit_s[pid] < 0, _used_s(pid)
                earned_s = share * passed_s - (used_s[pid] - before_s)
                credit_s[pid] = min(credit_s[pid] + earned_s, MOST_CREDIT_S)
                if (credit_s[pid] < 0) != was_stopped:
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGCONT if was_stopped else signal.SIGSTOP)
    finally:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def _used_s(pid: int) -> float:
    """By Linux's clock of that process, which is far finer than the ticks in /proc."""
    with suppress(OSError):  # It has ended.
        return time.clock_gettime(~pid << 3 | 2)
    return 0
