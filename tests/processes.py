"""Waits for processes that are not ours to reap."""

import psutil

from relay.system.processes import wait_until

LIMIT_S = 100


def has_ended(process: psutil.Process) -> bool:
    """It is a zombie once its first thread has ended, but keeps its files and locks until its last has."""
    try:
        return not process.is_running() or (
            process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
        )
    except psutil.NoSuchProcess:  # Between the two questions.
        return True


def have_ended(processes: list[psutil.Process]) -> bool:
    return wait_until(lambda: all(map(has_ended, processes)), LIMIT_S)
