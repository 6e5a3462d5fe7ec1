"""Carries effects from the engine's thread to the loop's, and holds each until its time.

What must always hold: none is early, and none passes an earlier one that is due.
"""

import asyncio
import ctypes
import math
import os
import struct
import sys
import threading
import time
from collections.abc import Callable

from relay.ring.interface import Effect

_ABSOLUTE_TIME = 1  # TFD_TIMER_ABSTIME
_TIMER_GRAIN_S = 0.001


class DelayLine:
    def __init__(self, perform: Callable[[list[Effect]], None]) -> None:
        self._perform, self._loop = perform, asyncio.get_running_loop()
        self._held: list[tuple[float, list[Effect]]] = []  # In order. Even what is due waits for the loop.
        self._lock = threading.Lock()
        self._timer = (_KernelTimer if sys.platform == "linux" else _LoopTimer)(self._release)

    def put(self, effects: list[Effect], not_before_s: float) -> None:
        """From the engine's thread. Times that are still to come must not decrease."""
        with self._lock:
            self._held.append((not_before_s, effects))
            is_alone = len(self._held) == 1
        if not_before_s <= time.monotonic():
            self._loop.call_soon_threadsafe(self._release)
        elif is_alone:  # Otherwise `_release` will come to it.
            self._timer.set(not_before_s)

    def _release(self) -> None:
        with self._lock:
            now_s = time.monotonic()
            due = [effect for at_s, effects in self._held if at_s <= now_s for effect in effects]
            self._held = [each for each in self._held if each[0] > now_s]
            if self._held:
                self._timer.set(self._held[0][0])
        if due:
            self._perform(due)


class _KernelTimer:
    """A timerfd. uvloop's own timers count whole milliseconds, and a trip would lose one at every stage."""

    def __init__(self, ring: Callable[[], None]) -> None:
        self._libc, self._ring = ctypes.PyDLL(None), ring
        self._expiries = ctypes.create_string_buffer(8)
        self._descriptor = self._libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        asyncio.get_running_loop().add_reader(self._descriptor, self._on_expiry)

    def set(self, at_s: float) -> None:
        once_at = struct.pack("4l", 0, 0, *divmod(math.ceil(at_s * 1e9), 10**9))
        self._libc.timerfd_settime(self._descriptor, _ABSOLUTE_TIME, once_at, None)

    def _on_expiry(self) -> None:
        # `os.read` would give up the GIL with a batch due. This fails if the timer has just been set again.
        self._libc.read(self._descriptor, self._expiries, len(self._expiries))
        self._ring()


class _LoopTimer:
    def __init__(self, ring: Callable[[], None]) -> None:
        self._loop, self._ring = asyncio.get_running_loop(), ring

    def set(self, at_s: float) -> None:
        wait_s = at_s - time.monotonic() + _TIMER_GRAIN_S
        self._loop.call_soon_threadsafe(self._loop.call_later, wait_s, self._ring)
