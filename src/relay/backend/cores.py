"""How many cores there are to compute on."""

import os


def cores() -> int:
    """Those that this process may use, which under `taskset` or in a container may not be all."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
