"""Waits for processes that are not ours to reap."""

import psutil

from relay.processes import wait_until

LIMIT_S = 100


def have_ended(processes: list[psutil.Process]) -> bool:
    def has_ended(process: psutil.Process) -> bool:
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    return wait_until(lambda: all(map(has_ended, processes)), LIMIT_S)
