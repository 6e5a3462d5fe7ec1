"""A child process of the agent, which restarts it when it ends, and ends it when it falls silent.

It writes to a pipe, never to a disk. The agent follows its state there, and keeps its log as best it can.
"""

import asyncio
import json
import math
import os
import signal
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from relay.control.node_config import STAY
from relay.placement.timing import HeartbeatTimer
from relay.system.logs import PULSE, USAGE_HELD, WATCHED, LogFile
from relay.system.processes import Process, ProcessGroup, describe_exit
from relay.transport.backoff import Backoff

POLL_S = 0.1
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.5, 15.0
STEADY_AFTER_S = 20.0  # A process that lived this long was not failing to start.
PIPE_BYTES = 2**16

Event = dict[str, Any]


class Child:
    def __init__(
        self, name: str, group: ProcessGroup, logs: Path, environment: Mapping[str, str], grace_s: float = 0
    ) -> None:
        """With `grace_s`, it owes somebody a last word, and has that long after SIGINT before we end it."""
        self.name, self.grace_s = name, grace_s
        self.failure: str | None = None  # Why it last ended, until it starts again.
        self.log = LogFile(logs / f"{name}.log")
        self.process: Process | None = None
        self.descriptors: list[int] = []  # Each of its lives inherits these.
        # `relay up` sets these two: more for its command line, and whether it is to be kept down for now.
        self.arguments: list[str] = []
        self.is_held = False
        self._group, self._environment = group, {**environment, WATCHED: "1"}
        self.is_wanted = True

    async def run(self, command: Sequence[str], on_event: Callable[[Event], None] = lambda _: None) -> None:
        """Run the command until it exits. Cancelling this ends it."""
        await self._until_released()
        output, self.failure = _Output(self.log, on_event), None
        try:
            process = self.process = self._group.spawn(
                [*command, *self.arguments], output.pipe, self._environment, self.descriptors
            )
            try:
                while process.poll() is None and not self.is_held and not output.is_overdue(process):  # noqa: ASYNC110
                    await asyncio.sleep(POLL_S)
                was_silent = process.poll() is None and not self.is_held
            except asyncio.CancelledError:
                await self._interrupt(process)
                raise
            finally:
                process.kill()
                process.wait()
        finally:
            output.close()
        words = output.last_words
        reason = words.removeprefix("relay: ") if words.startswith("relay: ") else f"see {self.log.path}"
        if was_silent:
            reason = f"it had been silent for {output.promised_s:.0f} s"
        if self.is_wanted:
            self.failure = f"the {self.name} {describe_exit(process.returncode)}: {reason}"
        await self._until_released()

    async def _interrupt(self, process: Process) -> None:
        """A second reason to end it, such as Ctrl-C during a change of settings, takes none of its grace."""
        deadline_s = time.monotonic() + self.grace_s
        if self.grace_s:
            process.send_signal(signal.SIGINT)
            process.send_signal(signal.SIGCONT)
        while process.poll() is None and time.monotonic() < deadline_s:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(POLL_S)

    async def hold(self) -> None:
        """End it as Ctrl-C would, and keep it down for as long as it `is_held`."""
        if self.process:
            await self._interrupt(self.process)
        self.is_held = True

    async def _until_released(self) -> None:
        while self.is_held:  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)

    async def keep(
        self,
        command: Sequence[str],
        on_event: Callable[[Event], None],
        on_failure: Callable[[], None] = lambda: None,
    ) -> None:
        """Start it again whenever it ends, until it is drained. Each start and end is an event too."""
        backoff = Backoff(FIRST_PAUSE_S, LONGEST_PAUSE_S)
        while self.is_wanted:
            began_s = time.monotonic()
            on_event({"event": "starting"})
            try:
                await self.run(command, on_event)
            except OSError as error:  # No descriptors or memory to start it with. The other children go on.
                self.failure = f"the {self.name} could not be started: {error}"
            else:
                was_told_to_end = self.process and self.process.returncode in (0, -signal.SIGKILL)
                if not was_told_to_end:
                    on_failure()
                if was_told_to_end or time.monotonic() - began_s > STEADY_AFTER_S:
                    backoff.reset()
            if self.is_wanted:
                on_event({"event": "ended", "reason": self.failure})
            await backoff.wait()

    async def drain(self) -> None:
        """Ask it to hand over its work and end, for good. It alone knows whether it has any."""
        self.is_wanted = False
        if process := self.process:
            process.terminate()
            while process.poll() is None:  # noqa: ASYNC110
                await asyncio.sleep(POLL_S)

    def undrain(self) -> None:
        """For a worker."""
        self.is_wanted = True
        if self.process:
            self.process.send_signal(STAY)


class _Output:
    """What one life of a child writes. If the agent falls behind, lines are lost, and the child goes on."""

    def __init__(self, log: LogFile, on_event: Callable[[Event], None]) -> None:
        self.last_words, self.promised_s = "", math.inf
        self._log, self._on_event, self._unfinished = log, on_event, b""
        self._silence = HeartbeatTimer(time.monotonic())
        self._our_end, self.pipe = os.pipe()
        for end in (self._our_end, self.pipe):
            os.set_blocking(end, False)
        asyncio.get_running_loop().add_reader(self._our_end, self._read)
        log.append(b"")

    def is_overdue(self, process: Process) -> bool:
        """Whether the pulse that it promised is late. One that somebody has stopped is theirs to resume."""
        if self._silence.tick(time.monotonic()) > self.promised_s / 2:
            with suppress(psutil.Error, OSError):
                if psutil.Process(process.pid).status() == psutil.STATUS_STOPPED:
                    self._silence.hear(time.monotonic())
        return self._silence.seconds > self.promised_s

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._our_end)
        self._read()
        os.close(self._our_end)
        os.close(self.pipe)

    def _read(self) -> None:
        with suppress(BlockingIOError):
            text = self._unfinished[-PIPE_BYTES:] + os.read(self._our_end, PIPE_BYTES)
            *lines, self._unfinished = text.split(b"\n")
            if kept := [line + b"\n" for line in lines if self._take(line)]:
                self._log.append(b"".join(kept))
                self.last_words = kept[-1].decode(errors="replace").strip()

    def _take(self, line: bytes) -> bool:
        """Returns whether it belongs in the log."""
        with suppress(ValueError):
            if line.startswith(PULSE):
                self.promised_s = float(line.removeprefix(PULSE))
                self._silence.hear(time.monotonic())
                return False
            if isinstance(event := json.loads(line), dict):
                self._on_event(event)
                return event.get("event") != USAGE_HELD
        return True
