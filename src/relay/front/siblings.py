"""Runs a front as several processes, forked once the tokenizer is loaded, so that they share its memory.

Their parent serves nothing. It passes signals on, and replaces one that dies, whose socket it keeps open
meanwhile. They all end with it.
"""

import ctypes
import gc
import os
import signal
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

import structlog

from relay.system.processes import describe_exit

RESTART_PAUSE_S = 0.2
STOPS = (signal.SIGTERM, signal.SIGINT)
_SET_PARENT_DEATH_SIGNAL = 1

log = structlog.get_logger()


def run_siblings(listeners: Sequence[socket.socket], serve: Callable[[int, socket.socket], None]) -> None:
    """Call `serve` in a process for each listener, with its number. Returns once all have been stopped."""
    if len(listeners) == 1:
        return serve(0, listeners[0])
    numbers: dict[int, int] = {}  # By process id.
    stops: list[int] = []

    def pass_on(number: int, _frame: object) -> None:
        stops.append(number)
        for pid in list(numbers):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def start(number: int) -> None:
        numbers[pid := _fork(number, listeners, serve)] = number
        for each in stops:  # It may have come during the fork.
            os.kill(pid, each)

    gc.freeze()  # Or each would copy every page that it collects.
    for each in STOPS:
        signal.signal(each, pass_on)
    for number in range(len(listeners)):
        start(number)
    while numbers:
        pid, status = os.wait()
        number = numbers.pop(pid)
        if stops:
            listeners[number].close()
        else:
            ending = describe_exit(os.waitstatus_to_exitcode(status))
            log.warning("process lost", notice=f"One of the front's processes {ending}, and is replaced.")
            time.sleep(RESTART_PAUSE_S)
            start(number)


def _fork(
    number: int, listeners: Sequence[socket.socket], serve: Callable[[int, socket.socket], None]
) -> int:
    parent = os.getpid()
    if pid := os.fork():
        return pid
    try:
        for each in STOPS:
            signal.signal(each, signal.SIG_DFL)
        ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
        for other in (*listeners[:number], *listeners[number + 1 :]):
            other.close()
        if os.getppid() == parent:
            serve(number, listeners[number])
        os._exit(0)
    except BaseException:
        log.exception("process failed")
    finally:
        os._exit(1)
