"""An overload that ends: busy loops share the gateways' cores for a while. Does the cluster recover?"""

import os
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any, NamedTuple

import psutil

from relay.errors import UserError
from relay.system.processes import ProcessGroup
from tools.scale.cluster import HollowCluster
from tools.scale.options import Pace, Traffic
from tools.scale.outcomes import summary
from tools.scale.run import Load, await_forming, sleep_until

BUSY_LOOPS_A_CORE = 30
WATCH_S, LOOK_EVERY_S = 90, 5
CALM_S = 10
STREAMS, TENANTS = 8, 100


class Cores(NamedTuple):
    gateways: list[int]
    others: list[int]


def split_cores(for_gateways: int) -> Cores:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= for_gateways:
        raise UserError(
            f"there are {len(cores)} cores, and the hollow machines need one; lower --gateway-cores"
        )
    return Cores(cores[:for_gateways], cores[for_gateways:])


def run_squeeze(
    cluster: HollowCluster, cores: Cores, first_port: int | None, seconds: int, tell: Callable[[str], None]
) -> dict[str, Any]:
    """`whole_after_s` is the last look at which a ring or a worker was missing, or a lease had lapsed."""
    cluster.start_gateways(TENANTS, ["--front-processes=1"])
    _pin(os.getpid(), cores.others)
    for gateway in cluster.gateways:
        _pin(gateway.process.pid, cores.gateways)
    cluster.start_workers(Pace(), first_port)
    await_forming(cluster, tell)
    load = Load(cluster, Traffic(streams=STREAMS, seconds=seconds + WATCH_S, ramp_s=CALM_S), Pace())
    sleep_until(load.steady.start)
    lapsed = before = cluster.lapses()
    tell(f"Squeezing the gateways for {seconds} s; {before} leases have lapsed so far")
    _squeeze(cluster, cores.gateways, seconds)
    ended_s, whole_after_s = time.monotonic(), 0
    while time.monotonic() < ended_s + WATCH_S:
        time.sleep(LOOK_EVERY_S)
        (rings, workers), earlier, lapsed = cluster.progress(), lapsed, cluster.lapses()
        tell(f"{workers} workers are registered, {rings} rings serve, and {lapsed - before} leases lapsed")
        if (rings, workers, lapsed) != (cluster.layout.rings, cluster.layout.workers, earlier):
            whole_after_s = round(time.monotonic() - ended_s)
    return {"whole_after_s": whole_after_s, "lapsed": lapsed - before, **summary(load.outcomes())}


def _squeeze(cluster: HollowCluster, cores: list[int], seconds: int) -> None:
    with closing(ProcessGroup()) as group:
        for core in cores * BUSY_LOOPS_A_CORE:
            loop = group.spawn(["sh", "-c", "while :; do :; done"], cluster.folder / "squeeze.log")
            os.sched_setaffinity(loop.pid, [core])
        time.sleep(seconds)


def _pin(pid: int, cores: list[int]) -> None:
    """With all its threads and descendants."""
    for process in (root := psutil.Process(pid), *root.children(recursive=True)):
        with suppress(psutil.Error, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)
