"""What each kind of process takes of this machine, among those that we started."""

import time
from collections import defaultdict
from contextlib import suppress
from statistics import fmean
from typing import NamedTuple

import psutil

# By a word of the command line. A process that has none, or was forked, is a helper of its parent's.
KINDS = {
    "serve": "agent",
    "join": "agent",
    "gateway": "core",
    "front": "front",
    "accounts": "accounts",
    "machines": "hollow",
    "clients": "clients",
}


class Use(NamedTuple):
    processes: int
    cores: float  # In all.
    busiest_cores: float
    mean_mb: int
    most_descriptors: int


class Meter:
    """From when it is made."""

    def __init__(self) -> None:
        self._began_s, self._before_s = time.monotonic(), _processor_s()

    def read(self) -> dict[str, Use]:
        used_s, span_s = _processor_s(), time.monotonic() - self._began_s
        rows = defaultdict(list)
        for process in used_s:
            with suppress(psutil.Error):
                cores = (used_s[process] - self._before_s.get(process, 0)) / span_s
                if kind := _kind(process):
                    rows[kind].append((cores, process.memory_info().rss / 1e6, process.num_fds()))
        columns = {kind: zip(*rows[kind], strict=True) for kind in sorted(rows)}
        return {
            kind: Use(len(cores), round(sum(cores), 3), round(max(cores), 3), round(fmean(mb)), max(files))
            for kind, (cores, mb, files) in columns.items()
        }


def _processor_s() -> dict[psutil.Process, float]:
    used_s = {}
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            used_s[process] = sum(process.cpu_times()[:2])
    return used_s


def _kind(process: psutil.Process) -> str | None:
    if process.name() == "sh":  # A watchman.
        return None
    if (parent := process.parent()) and parent.cmdline() == process.cmdline():
        return "helper"
    named = (KINDS[word] for word in process.cmdline() if word in KINDS)
    return "etcd" if process.name() == "etcd" else next(named, "helper")
