"""A child process of the agent, which restarts it when it ends and follows its state through its JSON log."""

import asyncio
import json
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from relay.processes import Process, ProcessGroup, describe_exit, last_line
from relay.transport.backoff import Backoff

POLL_S = 0.1
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.5, 15.0
STEADY_AFTER_S = 20.0  # A process that lived this long was not failing to start.
MAX_LOG_BYTES = 16 * 2**20  # At a start, a longer log is set aside.

Event = dict[str, Any]


class Child:
    def __init__(self, name: str, group: ProcessGroup, logs: Path, environment: Mapping[str, str]) -> None:
        self.name = name
        self.log = logs / f"{name}.log"
        self.failure: str | None = None  # Why it last ended, until it starts again.
        self._group, self._environment = group, environment
        self._process: Process | None = None
        self._is_wanted = True

    async def run(self, command: Sequence[str], on_event: Callable[[Event], None] = lambda _: None) -> None:
        """Run the command until it exits. Cancelling this kills it."""
        if self.log.exists() and self.log.stat().st_size > MAX_LOG_BYTES:
            self.log.replace(self.log.with_suffix(".old"))
        read_bytes = self.log.stat().st_size if self.log.exists() else 0
        process = self._process = self._group.spawn(command, self.log, self._environment)
        self.failure = None
        try:
            while process.poll() is None:
                await asyncio.sleep(POLL_S)
                read_bytes = self._read_events(read_bytes, on_event)
        finally:
            process.kill()
            process.wait()
        words = last_line(self.log)
        reason = words.removeprefix("relay: ") if words.startswith("relay: ") else f"see {self.log}"
        self.failure = f"the {self.name} {describe_exit(process.returncode)}: {reason}"

    async def keep(self, command: Sequence[str], on_event: Callable[[Event], None]) -> None:
        """Start it again whenever it ends, until it is drained. Each start and end is an event too."""
        backoff = Backoff(FIRST_PAUSE_S, LONGEST_PAUSE_S)
        while self._is_wanted:
            began_s = time.monotonic()
            on_event({"event": "starting"})
            await self.run(command, on_event)
            if self._is_wanted:
                on_event({"event": "ended", "reason": self.failure})
            if time.monotonic() - began_s > STEADY_AFTER_S:
                backoff.reset()
            await backoff.wait()

    async def drain(self, is_worth_waiting: Callable[[], bool]) -> None:
        """Ask it to hand over its work and end, for good."""
        self._is_wanted = False
        if process := self._process:
            process.terminate()
            while process.poll() is None and is_worth_waiting():  # noqa: ASYNC110
                await asyncio.sleep(POLL_S)

    def _read_events(self, read_bytes: int, on_event: Callable[[Event], None]) -> int:
        with self.log.open("rb") as file:
            file.seek(read_bytes)
            lines = [line for line in file if line.endswith(b"\n")]
        for line in lines:
            with suppress(ValueError):
                if isinstance(event := json.loads(line), dict):
                    on_event(event)
        return read_bytes + sum(map(len, lines))
