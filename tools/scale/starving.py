"""Holds processes to a share of a processor, by stopping them for moments."""

import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress

import psutil

THROTTLE_EVERY_S, MOST_CREDIT_S = 0.01, 0.02
STARVED_SHARE = 0.03


def with_descendants(pids: Iterable[int]) -> list[int]:
    roots = list(map(psutil.Process, pids))
    return [each.pid for root in roots for each in (root, *root.children(recursive=True))]


def held_to(share: float, pids: Sequence[int]) -> AbstractContextManager[None]:
    return held_together_to(share, [(pid,) for pid in pids])


@contextmanager
def held_together_to(share: float, groups: Sequence[tuple[int, ...]]) -> Iterator[None]:
    """Each group of processes has one share between them."""
    has_ended = threading.Event()
    thread = threading.Thread(target=_throttle, args=(share, groups, has_ended))
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def _throttle(share: float, groups: Sequence[tuple[int, ...]], has_ended: threading.Event) -> None:
    """Each group earns `share` of the time that passes, and is stopped while it has used more."""
    credit_s, last_s = dict.fromkeys(groups, 0.0), time.monotonic()
    used_s = {group: sum(map(_used_s, group)) for group in groups}
    try:
        while not has_ended.wait(THROTTLE_EVERY_S):
            passed_s, last_s = time.monotonic() - last_s, time.monotonic()
            for group in groups:
                before_s, was_stopped = used_s[group], credit_s[group] < 0
                used_s[group] = sum(map(_used_s, group))
                earned_s = share * passed_s - (used_s[group] - before_s)
                credit_s[group] = min(credit_s[group] + earned_s, MOST_CREDIT_S)
                if (credit_s[group] < 0) != was_stopped:
                    _signal(group, signal.SIGCONT if was_stopped else signal.SIGSTOP)
    finally:
        for group in groups:
            _signal(group, signal.SIGCONT)


def _signal(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _used_s(pid: int) -> float:
    """By Linux's clock of that process, which is far finer than the ticks in /proc."""
    with suppress(OSError):  # It has ended.
        return time.clock_gettime(~pid << 3 | 2)
    return 0
