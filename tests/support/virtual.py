"""Runs one process's real coroutines on the simulator's clock."""

import asyncio
from collections.abc import Coroutine
from contextlib import nullcontext
from types import ModuleType, SimpleNamespace
from typing import Any, TypeVar
from unittest.mock import patch

from tools.simulator.virtual_time import Clock, Process, SimulationError

LIMIT_S = 600.0

Result = TypeVar("Result")


def now_s() -> float:
    return asyncio.get_running_loop().time()


def in_virtual_time(story: Coroutine[Any, Any, Result], module: ModuleType | None = None) -> Result:
    """`module` reads that clock too. Tasks that outlast the story are cancelled."""
    process = Process(clock := Clock(), "me", "here")
    time = SimpleNamespace(monotonic=process.loop.time, time=process.loop.time)
    with patch.object(module, "time", time) if module else nullcontext():
        task = process.loop.create_task(story)
        try:
            if not clock.run_until(task.done, LIMIT_S):
                raise SimulationError(f"the story did not end within {LIMIT_S:g} s")
            return task.result()
        finally:
            process.die()
