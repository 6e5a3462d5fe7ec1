"""How many cores there are to compute on, and how they are shared with other programs."""

import ctypes
import os
import platform
import struct
import sys
from pathlib import Path

from relay.backend.cgroups import cpu_quotas

SLICE_NS = 100_000
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}


def cores(root: Path = Path("/")) -> int:
    """The cores that this process may use: under `taskset` or in a container, not all of the machine's.

    Threads wait for each other, so one more than a quota allows would stall them all.
    """
    visible = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return max(1, int(min([visible, *cpu_quotas(root)])))


def ask_for_short_slices() -> None:
    """For this thread and those that it starts. Their share is the same, but on waking they need not wait.

    Linux heeds it from 6.12, and libc has no call for it.
    """
    if sys.platform == "linux" and (call := _SCHED_SETATTR.get(platform.machine())):
        attributes = struct.pack("IIQiIQQQ", 48, os.sched_getscheduler(0), 0, os.nice(0), 0, SLICE_NS, 0, 0)
        ctypes.CDLL(None).syscall(call, 0, attributes, 0)
