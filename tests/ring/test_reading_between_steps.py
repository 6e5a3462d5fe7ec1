"""A burst of messages keeps a step waiting only briefly, unless steps themselves are long."""

import asyncio
import math

import pytest

from relay.ring.messages import Cancel
from relay.worker.engine import Engine

MESSAGES, MESSAGE_S = 150, 0.001


class AllReadError(Exception):
    pass


class BusyRunner:
    """It always has a step to run, and keeps the time."""

    wake_s, is_mid_step = -math.inf, False

    def __init__(self, step_s: float) -> None:
        self.now_s, self.step_s, self.read_before_steps = 0.0, step_s, [0]

    def receive(self, *_) -> list:
        self.now_s += MESSAGE_S
        self.read_before_steps[-1] += 1
        return []

    def advance(self, _: float) -> tuple[list, float]:
        if sum(self.read_before_steps) == MESSAGES:
            raise AllReadError
        self.now_s += self.step_s
        self.read_before_steps.append(0)
        return [], 0


def read_before_steps(step_s: float) -> list[int]:
    async def run() -> None:
        engine = Engine(runner, lambda _: None, lambda *_: None, lambda: runner.now_s)
        for ticket in range(MESSAGES):
            engine.deliver(Cancel(ticket), 0)
        await engine.run()

    runner = BusyRunner(step_s)
    with pytest.raises(AllReadError):
        asyncio.run(run())
    return runner.read_before_steps


def test_the_first_of_a_burst_does_not_wait_until_the_last_has_been_read():
    assert max(read_before_steps(step_s=0.005)) < 25


def test_long_steps_do_not_keep_a_burst_unread():
    assert len(read_before_steps(step_s=1)) <= 2
