"""How every node logs: one event a line on standard error, as JSON unless a person is watching.

Libraries' records take the same form. Prompts and outputs are never logged, so tracebacks omit locals.
A line that cannot be written is lost: logging never raises.
"""

import asyncio
import io
import json
import logging
import os
import queue
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TextIO

import structlog
from structlog.typing import EventDict, Processor

# These log a line for every request that they make or serve.
_CHATTY_LIBRARIES = ("httpx", "httpcore", "uvicorn", "numba")

WATCHED, PULSE = "RELAY_WATCHED", b"next pulse within "
USAGE_LOST = "usage lost"  # The event by which a coordinator or a front tells its agent so, as it exits.
USAGE_HELD = "usage held"  # That by which a front's process keeps saying how long a report has been unsaved.
STANDARD_ERROR = 2
MAX_LOG_BYTES = 16 * 2**20  # A longer log is set aside, in place of the one before it.
MAX_WAITING_WRITES = 256
WRITE_PATIENCE_S = 0.25


class _Lossy(io.FileIO):
    def write(self, data: Any) -> int:
        with suppress(OSError):
            super().write(data)
        return len(data)


class _Impatient(_Lossy):
    """Writes in a thread. It waits for that only briefly, and not at all while an earlier write is stuck."""

    def __init__(self, descriptor: int) -> None:
        super().__init__(descriptor, "w", closefd=False)
        self._waiting = queue.Queue[tuple[bytes, threading.Event]](MAX_WAITING_WRITES)
        self._is_stuck = False
        threading.Thread(target=self._keep_writing, name="output", daemon=True).start()

    def write(self, data: Any) -> int:
        with suppress(queue.Full):
            self._waiting.put_nowait((bytes(data), written := threading.Event()))
            self._is_stuck = self._is_stuck or not written.wait(WRITE_PATIENCE_S)
        return len(data)

    def _keep_writing(self) -> None:
        while True:
            data, written = self._waiting.get()
            super().write(data)
            self._is_stuck = self._is_stuck and not self._waiting.empty()
            written.set()


def lossy(descriptor: int) -> TextIO:
    """A stream that drops what a full disk, or a full or closed pipe, will not take."""
    return io.TextIOWrapper(_Lossy(descriptor, "w", closefd=False), errors="replace", write_through=True)


def impatient(descriptor: int) -> TextIO:
    """Likewise, for a descriptor that may block. It has a thread, so it is not for a process that forks."""
    return io.TextIOWrapper(_Impatient(descriptor), errors="replace", write_through=True)


def log_impatiently() -> None:
    """For an agent. Any stranger can make a library log, and whoever reads that may have stalled."""
    if sys.stderr:  # Unless it was closed.
        stream = impatient(STANDARD_ERROR)
        logging.basicConfig(stream=stream, format="%(message)s")
        structlog.configure(logger_factory=structlog.WriteLoggerFactory(stream))


def report(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A handshake that is given up just as its peer hangs up leaves uvloop a future that nobody awaits."""
    is_left_over = type(context.get("future")) is asyncio.Future
    if not (is_left_over and isinstance(context.get("exception"), ConnectionResetError)):
        loop.default_exception_handler(context)


def pulse(next_within_s: float) -> None:
    """Tell the agent, if there is one, to end this process unless it is heard from again in this time."""
    _tell_agent(PULSE + b"%g" % next_within_s)


def tell_of_held_usage(held_s: float) -> None:
    _tell_agent(json.dumps({"event": USAGE_HELD, "pid": os.getpid(), "held_s": held_s}).encode())


def _tell_agent(line: bytes) -> None:
    if WATCHED in os.environ:
        with suppress(OSError):
            os.write(sys.stderr.fileno(), line + b"\n")


class LogFile:
    """Opened for each write, so anyone may move or delete it, and in a thread, so a disk may stall."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._thread, self._room = ThreadPoolExecutor(1), threading.Semaphore(MAX_WAITING_WRITES)

    def append(self, lines: bytes) -> None:
        if self._room.acquire(blocking=False):
            self._thread.submit(self._write, lines)

    def _write(self, lines: bytes) -> None:
        self._room.release()
        with suppress(OSError):
            self.path.parent.mkdir(exist_ok=True)
            if self.path.exists() and self.path.stat().st_size > MAX_LOG_BYTES:
                self.path.replace(self.path.with_suffix(".old"))
            with self.path.open("ab") as file:
                file.write(lines)


def configure(node_name: str) -> None:
    """Call once at start-up. Modules log through `structlog.get_logger()`."""

    def name_node(_logger: object, _method: str, event: EventDict) -> EventDict:
        event["node"] = node_name
        return event

    stream = lossy(sys.stderr.fileno())
    stamps: list[Processor] = [
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso", utc=True),
        name_node,
        structlog.processors.format_exc_info,
    ]
    structlog.configure(
        processors=[*stamps, _renderer()],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(stream),
        cache_logger_on_first_use=True,
    )
    handler = logging.StreamHandler(stream)
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(_renderer(), foreign_pre_chain=stamps))
    logging.basicConfig(handlers=[handler], level=logging.INFO, force=True)
    for library in _CHATTY_LIBRARIES:
        logging.getLogger(library).setLevel(logging.WARNING)


def _renderer() -> Processor:
    if sys.stderr.isatty():
        return structlog.dev.ConsoleRenderer(exception_formatter=structlog.dev.plain_traceback)
    return structlog.processors.JSONRenderer()
