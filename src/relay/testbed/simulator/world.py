"""Virtual time, and the processes that live in it. Events due together run in the order they were set."""

import heapq
import itertools
import struct
import zlib
from collections.abc import Callable
from functools import partial

MAX_EVENTS_AN_INSTANT = 1_000_000

Action = Callable[[], object]


class SimulationError(Exception):
    """The cluster broke a promise."""


class Clock:
    def __init__(self) -> None:
        self.now_s = 0.0
        self.digest = 0  # Of all that has been recorded, and when.
        self._events: list[tuple[float, int, Action]] = []
        self._order = itertools.count()

    def record(self, event: bytes) -> None:
        self.digest = zlib.crc32(struct.pack("<d", self.now_s) + event, self.digest)

    def at(self, when_s: float, action: Action) -> None:
        heapq.heappush(self._events, (max(when_s, self.now_s), next(self._order), action))

    def after(self, delay_s: float, action: Action) -> None:
        self.at(self.now_s + delay_s, action)

    def run_until(self, condition: Callable[[], object], deadline_s: float) -> bool:
        """False if the deadline comes first."""
        this_instant = 0
        while not condition():
            if not self._events or self._events[0][0] > deadline_s:
                self.now_s = deadline_s
                return False
            when_s, _, action = heapq.heappop(self._events)
            this_instant = this_instant + 1 if when_s == self.now_s else 0
            if this_instant > MAX_EVENTS_AN_INSTANT:
                raise SimulationError(f"something is spinning at {when_s:.3f} s")
            self.now_s = when_s
            action()
        return True


class Process:
    """One life of a node. Nothing happens in a dead one, and all that is due in a paused one waits."""

    def __init__(self, clock: Clock, name: str, site: str) -> None:
        self.clock, self.name, self.site = clock, name, site
        self.alive = True
        self._deferred: list[Action] | None = None

    @property
    def running(self) -> bool:
        return self.alive and self._deferred is None

    def do(self, action: Action) -> None:
        if self._deferred is not None:
            self._deferred.append(action)
        elif self.alive:
            action()

    def at(self, when_s: float, action: Action) -> None:
        self.clock.at(when_s, partial(self.do, action))

    def after(self, delay_s: float, action: Action) -> None:
        self.at(self.clock.now_s + delay_s, action)

    def every(self, period_s: float, action: Action) -> None:
        def repeat() -> None:
            action()
            self.after(period_s, repeat)

        self.after(0, repeat)

    def pause(self) -> None:
        self._deferred = self._deferred or []

    def resume(self) -> None:
        deferred, self._deferred = self._deferred or [], None
        for action in deferred:
            self.do(action)
