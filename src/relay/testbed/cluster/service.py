"""Keeps one process of a local cluster running, as a service manager would on a real machine."""

import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from relay.processes import GroupClosedError, Process, ProcessGroup, describe_exit
from relay.testbed.cluster.etcd import EtcdError
from relay.testbed.fault_commands import NodeState

MIN_BACKOFF_S = 0.5
MAX_BACKOFF_S = 8.0
STEADY_AFTER_S = 10.0  # A process that lived this long was not failing to start.


class Service:
    def __init__(self, node: NodeState, log: Path, start: Callable[[], Process]) -> None:
        self.node = node
        self.log = log
        self._start = start
        self._process: Process | None = None
        self._wanted = threading.Event()
        self._wanted.set()
        self._lock = threading.Lock()  # So that no fault falls between the decision to start and the start.

    @property
    def state(self) -> NodeState:
        process = self._process
        return replace(self.node, pid=process.pid if process and process.poll() is None else None)

    @property
    def ending(self) -> str | None:
        """How its process ended, if it has."""
        code = self._process.poll() if self._process else None
        return None if code is None else describe_exit(code)

    def start(self) -> None:
        with self._lock:
            if self._wanted.is_set():
                self._process = self._start()

    def keep(self, group: ProcessGroup, tell: Callable[[str], None]) -> None:
        """From now until the group closes, start the process again whenever it ends."""
        threading.Thread(target=self._keep, args=(group, tell), name=self.node.name, daemon=True).start()

    def signal(self, number: signal.Signals) -> None:
        if self._process is not None:
            self._process.send_signal(number)

    def kill(self) -> None:
        with self._lock:
            if self._process is not None:
                self._process.kill()
                self._process.wait()

    def stop(self) -> None:
        self._wanted.clear()
        self.kill()

    def resume(self) -> None:
        self._wanted.set()
        self.signal(signal.SIGCONT)

    def _keep(self, group: ProcessGroup, tell: Callable[[str], None]) -> None:
        assert self._process is not None
        backoff_s = MIN_BACKOFF_S
        while True:
            began_s = time.monotonic()
            code = self._process.wait()
            if group.closed.is_set():
                return
            failing = code >= 0 and time.monotonic() - began_s < STEADY_AFTER_S
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S) if failing else MIN_BACKOFF_S
            tell(f"{self.node.name} {describe_exit(code)}; its log is {self.log}")
            with suppress(GroupClosedError):
                self._restart(group, backoff_s)
                tell(f"{self.node.name} is starting again")

    def _restart(self, group: ProcessGroup, backoff_s: float) -> None:
        ended = self._process
        while self._process is ended:
            self._wanted.wait()
            if group.closed.wait(backoff_s):
                raise GroupClosedError
            with suppress(EtcdError):  # The others take no new member until they have been steady a while.
                self.start()
