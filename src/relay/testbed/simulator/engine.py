"""A worker's computing thread in virtual time, keeping to the conduct of `relay.worker.engine`."""

import math
from collections import deque
from collections.abc import Callable
from functools import partial

from relay.control.wire import ToStage
from relay.ring.interface import Effect
from relay.testbed.simulator.world import Action, Process
from relay.worker.assignment import Assignment, Shard
from relay.worker.stage_runner import StageRunner
from relay.worker.watchdog import Task


class Engine:
    def __init__(
        self, process: Process, runner: StageRunner, perform: Callable[[list[Effect]], None]
    ) -> None:
        self._process, self._clock = process, process.clock
        self._runner, self._perform = runner, perform
        self._inbox: deque[Action] = deque()
        self._wake_s = math.inf
        self._stalls, self._stalled_until_s = 0, 0.0

    def stall(self, duration_s: float) -> None:
        """Hold it up, as a long step or a slow disk would. The worker's heartbeats go on."""
        self._stalls += 1
        self._stalled_until_s = max(self._stalled_until_s, self._clock.now_s + duration_s)

    @property
    def task(self) -> Task | None:
        return Task(self._stalls) if self._clock.now_s < self._stalled_until_s else None

    def assign(self, assignment: Assignment | None, shard: Shard | None) -> None:
        def start_stage() -> None:
            self._runner.prepare(shard)
            self._runner.assign(assignment, self._clock.now_s)

        self._put(start_stage)

    def deliver(self, message: ToStage, source: int) -> None:
        arrived_s = self._clock.now_s
        self._put(lambda: self._perform(self._runner.receive(message, source, arrived_s)))

    def disconnect(self, source: int) -> None:
        self._put(partial(self._runner.disconnect, source))

    def _put(self, task: Action) -> None:
        self._inbox.append(task)
        self._wake_at(self._clock.now_s)

    def _wake_at(self, when_s: float) -> None:
        when_s = max(when_s, self._clock.now_s, self._stalled_until_s)
        if when_s < self._wake_s:
            self._wake_s = when_s
            self._process.at(when_s, partial(self._work, when_s))

    def _work(self, due_s: float) -> None:
        if due_s != self._wake_s:
            return  # An earlier waking took this one's place.
        self._wake_s = math.inf
        if self._clock.now_s < self._stalled_until_s:
            return self._wake_at(self._stalled_until_s)
        while self._inbox:
            self._inbox.popleft()()
        self._perform(self._runner.advance(self._clock.now_s))
        self._wake_at(self._runner.wake_s)
