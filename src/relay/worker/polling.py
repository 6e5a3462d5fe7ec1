"""`--poll`: keeps every core running while a stage has streams, as Linux's `idle=poll` would.

A virtual core that halts between two steps must wait for its host to run it again, and a step waits for the
slowest of its cores. The loops are processes, since a thread of their priority could be starved while it held
the interpreter's lock.
"""

import asyncio
import os
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress

BEAT_S = 0.5
# It runs only when its core would be idle, for two beats after each. It ends with its input.
_LOOP = f"""
import os, signal, sys, time
signal.signal(signal.SIGINT, signal.SIG_IGN)
os.sched_setaffinity(0, [int(sys.argv[1])])
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
while os.read(0, 4096):
    end_s = time.monotonic() + {2 * BEAT_S}
    while time.monotonic() < end_s:
        pass
"""


async def poll_while(is_working: Callable[[], bool]) -> None:
    """Never returns."""
    inputs = [each for core in os.sched_getaffinity(0) if (each := _loop_on(core).stdin)]
    try:
        pipes = [each.fileno() for each in inputs]
        for pipe in pipes:
            os.set_blocking(pipe, False)
        while True:
            for pipe in pipes if is_working() else ():
                with suppress(OSError):  # One that has died only lets its core halt.
                    os.write(pipe, b"\0")
            await asyncio.sleep(BEAT_S)
    finally:
        for each in inputs:  # Nobody waits for them, since a busy core may not run them for long.
            each.close()


def _loop_on(core: int) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([sys.executable, "-ISc", _LOOP, str(core)], stdin=subprocess.PIPE, bufsize=0)
