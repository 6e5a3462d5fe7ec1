"""Virtual time, and the processes that live in it. Events due together run in the order they were set."""

import asyncio
import heapq
import itertools
import signal
import struct
import zlib
from collections import deque
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar, cast

MAX_EVENTS_AN_INSTANT = 1_000_000

Action = Callable[[], object]
Result = TypeVar("Result")


class SimulationError(Exception):
    """The cluster broke a promise."""


class Clock:
    def __init__(self) -> None:
        self.now_s = 0.0
        self.digest = 0  # Of all that has been recorded, and when.
        self.current: Process | None = None  # Whose code is running.
        self._events: list[tuple[float, int, Process | None, Action]] = []
        self._order = itertools.count()

    def record(self, event: bytes) -> None:
        self.digest = zlib.crc32(struct.pack("<d", self.now_s) + event, self.digest)

    def at(self, when_s: float, action: Action, process: "Process | None" = None) -> None:
        due_s = when_s if when_s > self.now_s else self.now_s
        heapq.heappush(self._events, (due_s, next(self._order), process, action))

    def after(self, delay_s: float, action: Action) -> None:
        self.at(self.now_s + delay_s, action)

    def run_until(self, condition: Callable[[], object], deadline_s: float) -> bool:
        """False if the deadline comes first."""
        events, this_instant = self._events, 0
        while not condition():
            if not events or events[0][0] > deadline_s:
                self.now_s = deadline_s
                return False
            when_s, _, process, action = heapq.heappop(events)
            this_instant = this_instant + 1 if when_s == self.now_s else 0
            if this_instant > MAX_EVENTS_AN_INSTANT:
                raise SimulationError(f"something is spinning at {when_s:.3f} s")
            self.now_s = when_s
            process.do(action) if process else action()
        return True


class Process:
    """One life of a node. Nothing happens in a dead one, and all that is due in a paused one waits."""

    def __init__(self, clock: Clock, name: str, site: str) -> None:
        self.clock, self.name, self.site = clock, name, site
        self.alive = True
        self.loop = EventLoop(self)
        self._deferred: list[Action] | None = None

    @property
    def running(self) -> bool:
        return self.alive and self._deferred is None

    def at(self, when_s: float, action: Action) -> None:
        self.clock.at(when_s, action, self)

    def after(self, delay_s: float, action: Action) -> None:
        self.clock.at(self.clock.now_s + delay_s, action, self)

    def do(self, action: Action) -> None:
        """One turn of its event loop."""
        if self._deferred is not None:
            self._deferred.append(action)
        elif self.alive:
            self.clock.current = self
            try:
                action()
                if self.loop.ready:
                    self.loop.within(self.loop.run_ready)
            finally:
                self.clock.current = None

    def pause(self) -> None:
        self._deferred = self._deferred or []

    def resume(self) -> None:
        deferred, self._deferred = self._deferred or [], None
        for action in deferred:
            self.do(action)

    def die(self) -> None:
        """Python wants coroutines run to their ends. That is done now, when nothing they do gets out."""
        self.alive, self._deferred = False, None
        while self.loop.tasks:
            for task in list(self.loop.tasks):
                task.cancel()
            self.loop.within(self.loop.run_ready)


class _Callback:
    __slots__ = ("arguments", "function")

    def __init__(self, function: Callable[..., object] | None, arguments: tuple[Any, ...]) -> None:
        self.function, self.arguments = function, arguments

    def cancel(self) -> None:
        self.function = None


class EventLoop:
    """As much of asyncio's event loop as tasks, futures, sleeps and timeouts need, in virtual time."""

    def __init__(self, process: Process) -> None:
        self.ready: deque[_Callback] = deque()
        self.tasks: dict[asyncio.Task[Any], None] = {}  # A set whose order is the seed's.
        self.signal_handlers: dict[signal.Signals, Action] = {}
        self._process, self._clock = process, process.clock
        self._as_asyncio = cast(asyncio.AbstractEventLoop, self)

    def within(self, action: Callable[[], Result]) -> Result:
        """Call it with this as the running loop."""
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(self._as_asyncio)
        try:
            return action()
        finally:
            asyncio._set_running_loop(outer)

    def run_ready(self) -> None:
        while self.ready:
            callback = self.ready.popleft()
            if callback.function:
                callback.function(*callback.arguments)

    def time(self) -> float:
        return self._clock.now_s

    def call_soon(
        self, function: Callable[..., object], *arguments: Any, context: object = None
    ) -> _Callback:
        if not self.ready and self._clock.current is not self._process:
            self._process.after(0, lambda: None)
        self.ready.append(callback := _Callback(function, arguments))
        return callback

    call_soon_threadsafe = call_soon

    def call_at(self, when_s: float, function: Callable[..., object], *arguments: Any) -> _Callback:
        self._process.at(when_s, partial(self.ready.append, callback := _Callback(function, arguments)))
        return callback

    def call_later(self, delay_s: float, function: Callable[..., object], *arguments: Any) -> _Callback:
        return self.call_at(self._clock.now_s + delay_s, function, *arguments)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self._as_asyncio)

    def create_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        self.tasks[task := asyncio.Task(coroutine, loop=self._as_asyncio)] = None
        task.add_done_callback(self.tasks.pop)
        return task

    def add_signal_handler(self, number: signal.Signals, handler: Action) -> None:
        self.signal_handlers[number] = handler

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """asyncio reports a task's unseen failure here, which a real node would only log."""
        if self._process.alive:
            self._clock.after(0, partial(_raise, context.get("exception") or SimulationError(context)))

    def get_debug(self) -> bool:
        return False


def raise_failure(task: asyncio.Task[Any]) -> None:
    """For `add_done_callback`, on a task that nobody awaits. Its failure is the whole run's."""
    if not task.cancelled():
        task.result()


def _raise(error: BaseException) -> None:
    raise error
