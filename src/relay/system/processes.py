"""Child processes that cannot outlive their parent, and ports that nobody else can take from them."""

import ctypes
import os
import random
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from pathlib import Path

LOOPBACK = "127.0.0.1"
PYTHON = (sys.executable, "-P")  # Or it would import from the current folder, which may be a model's.
RELAY = (*PYTHON, "-m", "relay")
MAX_LOG_TAIL_BYTES = 4096
POLL_S = 0.1
# Below those that the kernel hands out, so a worker finds the UDP port of the same number free too.
_PORTS = range(24000, 32000)
PORT_BLOCKS = range(12000, 24000, 100)  # The machines of a cluster on one host take their ports from one.

# The kernels have threads of their own. A library's idle pool would only spin against them.
NODE_ENVIRONMENT = dict.fromkeys(["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"], "1")

# A watchman is a small shell that runs a command when its input closes. That happens however we die.
# It ignores SIGHUP, which the kernel sends to an orphaned group with a paused member.
_WATCH = "trap '' HUP INT TERM; read _; "

Process = subprocess.Popen[bytes]


def return_freed_memory() -> None:
    """glibc would keep what has been freed, which after a start-up is hundreds of megabytes."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def _watchman(script: str) -> Process:
    return subprocess.Popen(["/bin/sh", "-c", _WATCH + script], stdin=subprocess.PIPE, process_group=0)


@contextmanager
def cleaned_up_by(*command: str) -> Iterator[None]:
    """Run the command when the block ends or this process does, even by SIGKILL."""
    with _watchman(shlex.join(command)):
        yield


@contextmanager
def temporary_folder(suffix: str) -> Iterator[Path]:
    with cleaned_up_by("rm", "-rf", folder := tempfile.mkdtemp(suffix)):
        yield Path(folder)


def _inheritance() -> dict[str, str]:
    """etcd would obey variables that were meant for another, and exits if one repeats a flag."""
    return {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}


class GroupClosedError(Exception):
    """Too late to start a process: the group has been ended."""


class ProcessGroup:
    """Every process started here, and all of theirs, ends on `close` or with this process."""

    def __init__(self, stdin: int = subprocess.DEVNULL) -> None:
        self._stdin = stdin
        self._watchman = _watchman("kill -KILL 0")  # It leads the group.
        self._children: list[Process] = []
        self._lock = threading.Lock()
        self.closed = threading.Event()

    def spawn(
        self,
        command: Sequence[str],
        log: Path | int,
        env: Mapping[str, str] | None = None,
        descriptors: Sequence[int] = (),
    ) -> Process:
        """Start `command` with its output appended to a file or a pipe, and `env` added to ours."""
        with self._lock:
            if self.closed.is_set():
                raise GroupClosedError
            if isinstance(log, Path):
                log.parent.mkdir(parents=True, exist_ok=True)
            with log.open("ab") if isinstance(log, Path) else nullcontext(log) as output:
                child = subprocess.Popen(
                    command,
                    stdin=self._stdin,
                    stdout=output,
                    stderr=subprocess.STDOUT,
                    env={**_inheritance(), **(env or {})},
                    process_group=self._watchman.pid,
                    pass_fds=descriptors,
                )
            self._children = [*(other for other in self._children if other.returncode is None), child]
            return child

    def close(self) -> None:
        with self._lock:
            if self.closed.is_set():
                return
            self.closed.set()
        os.killpg(self._watchman.pid, signal.SIGKILL)
        self._watchman.communicate()
        for child in self._children:
            child.wait()


class Ports:
    """Free loopback ports, kept for servers that bind them later, and again after each restart.

    Linux gives nobody a port that is bound, yet lets a server that asks for it by number with
    SO_REUSEADDR (as asyncio and Go do) listen on it. Elsewhere the port has to be let go at once.
    """

    def __init__(self) -> None:
        self._held: list[socket.socket] = []

    def reserve(self, among: range = _PORTS) -> int:
        sock = socket.socket()
        port = next(port for port in random.sample(among, len(among)) if _binds(sock, port))
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._held.append(sock)
        if sys.platform != "linux":
            sock.close()
        return port

    def close(self) -> None:
        for sock in self._held:
            sock.close()


def _binds(sock: socket.socket, port: int) -> bool:
    try:
        sock.bind((LOOPBACK, port))
    except OSError:
        return False
    return True


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Poll for something that another process must do. False if the time ran out."""
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(POLL_S)
    return True


def last_line(log: Path) -> str:
    """A process's last words, for an error message."""
    with log.open("rb") as file:
        file.seek(max(0, log.stat().st_size - MAX_LOG_TAIL_BYTES))
        lines = file.read().decode(errors="replace").strip().splitlines()
    return lines[-1] if lines else "it printed nothing"


def describe_exit(code: int) -> str:
    return f"was ended by signal {-code}" if code < 0 else f"exited with status {code}"
