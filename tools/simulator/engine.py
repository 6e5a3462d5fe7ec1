"""A worker's real engine, with virtual time in place of its thread."""

import math
import queue
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, cast

from relay.ring.interface import Effect, GatewayId
from relay.ring.messages import ProtocolError
from relay.worker.engine import Engine
from relay.worker.stage_runner import StageRunner
from relay.worker.watchdog import Activity
from tools.simulator.invariants import WindowOrder
from tools.simulator.virtual_time import Action, Process


class _Inbox:
    """A queue on which nobody blocks."""

    def __init__(self, on_put: Action) -> None:
        self.tasks: deque[Action] = deque()
        self._on_put = on_put

    def put(self, task: Action) -> None:
        self.tasks.append(task)
        self._on_put()

    def get(self, timeout: float) -> Action:
        if not self.tasks:
            raise queue.Empty
        return self.tasks.popleft()


def _fail_the_run(_: GatewayId, reason: str) -> None:
    """A real worker only closes the sender's link. Here every sender is our own code, so it is a bug."""
    raise ProtocolError(reason)


class VirtualEngine(Engine):
    def __init__(
        self,
        process: Process,
        runner: StageRunner,
        perform: Callable[[list[Effect]], None],
        _reject: Callable[[GatewayId, str], None],
    ) -> None:
        super().__init__(runner, perform, _fail_the_run, process.loop.time)
        self._process, self._clock = process, process.clock
        self._waiting = _Inbox(partial(self._wake_at, 0))
        self._inbox = cast(Any, self._waiting)
        self._order = WindowOrder(process.name)
        self._wake_s, self._stalled_until_s = math.inf, 0.0

    async def run(self) -> None:
        """There is no thread to start."""

    @property
    def is_stalled(self) -> bool:
        return self._stalled_until_s > self._clock.now_s

    def stall(self, duration_s: float) -> None:
        """Hold it up, as a long step or a slow disk would. The worker's heartbeats go on."""
        if not self.is_stalled:  # A thread that is already stuck cannot begin a new task.
            self.task = Activity(next(self._numbers))
        self._stalled_until_s = max(self._stalled_until_s, self._clock.now_s + duration_s)
        self._wake_at(0)

    def _wake_at(self, when_s: float) -> None:
        when_s = max(when_s, self._clock.now_s, self._stalled_until_s)
        if self._runner.is_mid_step and self._stalled_until_s:
            # Arithmetic takes no virtual time. On a faulty processor it must, or no stall could fall in it.
            when_s = max(when_s, self._runner.leaves_s)
        if when_s < self._wake_s:
            self._wake_s = when_s
            self._process.at(when_s, partial(self._wake, when_s))

    def _wake(self, due_s: float) -> None:
        if due_s != self._wake_s:
            return  # An earlier waking took this one's place.
        self._wake_s = math.inf
        if self._clock.now_s < self._stalled_until_s:
            return self._wake_at(0)
        self._turn()
        self.task = None
        self._wake_at(0 if self._waiting.tasks else self._runner.wake_s)

    def _emit(self, effects: list[Effect], not_before_s: float = 0) -> None:
        if effects:
            self._order.check(effects)
            self._process.at(max(not_before_s, self._clock.now_s), partial(self._perform, effects))
