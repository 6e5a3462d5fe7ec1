"""Hangs a worker's computing thread from outside, with ptrace. Its event loop and its heartbeats go on."""

import ctypes
import os
from contextlib import suppress
from pathlib import Path

_SEIZE, _INTERRUPT, _DETACH = 0x4206, 0x4207, 17
_ANY_THREAD = 0x40000000
_STATE, _USER_TICKS = 0, 11  # Fields of a thread's `stat`, counted from after its name.


def hang(pid: int) -> int:
    """Returns the thread, for `release`. Raises OSError if this user may not trace the process.

    It is the busiest but for the event loop's, and is stopped while it sleeps, when it cannot hold the GIL.
    """
    threads = (each for each in Path(f"/proc/{pid}/task").iterdir() if each.name != str(pid))
    busiest = max(threads, key=lambda thread: int(_stat(thread)[_USER_TICKS]))
    while _stat(busiest)[_STATE] in "RD":
        pass
    _ptrace(_SEIZE, thread := int(busiest.name))
    _ptrace(_INTERRUPT, thread)
    os.waitpid(thread, _ANY_THREAD)
    return thread


def release(thread: int) -> None:
    try:
        _ptrace(_DETACH, thread)
    except ProcessLookupError:  # The worker has given up and exited, but cannot end until we let go.
        with suppress(ChildProcessError):
            os.waitpid(thread, _ANY_THREAD)


def _stat(thread: Path) -> list[str]:
    return (thread / "stat").read_text().rpartition(")")[2].split()


def _ptrace(request: int, thread: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None):
        raise OSError(ctypes.get_errno(), "ptrace failed")
