"""One whole run: form the cluster, load it, perhaps lose a part of it, and add up."""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path

from relay.cli.common.admin import Cluster
from relay.cluster.keys.tenants import SetTenant, Tenant
from relay.coordinator.keys.keys_file import read_keys
from relay.errors import UserError
from relay.options import arguments, flags
from relay.system.disk import write_whole
from relay.system.processes import POLL_S, Process, last_line
from tools.scale.cluster import HollowCluster, Lost
from tools.scale.options import Limited, Loss, Pace, Traffic
from tools.scale.outcomes import AFTER_LOSS_S, Outcome, bystanders, read_outcomes, summary
from tools.scale.usage import Meter

STREAMS_A_PROCESS = 2200
LOOK_EVERY_S, WORKERS_LOOKED_AT_PER_S = 1.0, 400
SETTLED_S = 30.0  # With no further ring for this long, the run goes on, and reports those that it has.
LATEST_LOSS_S, MOST_LOADS = 15, 5


def await_forming(cluster: HollowCluster, tell: Callable[[str], None]) -> tuple[int, int]:
    """Returns the rings that serve, and the workers."""
    layout, last, changed_s = cluster.layout, (-1, -1), math.inf

    def has_formed() -> bool:
        nonlocal last, changed_s
        time.sleep(LOOK_EVERY_S + layout.workers / WORKERS_LOOKED_AT_PER_S)
        if last != (last := cluster.progress()):
            changed_s = time.monotonic()
            tell(f"{last[1]} of {layout.workers} hollow workers have joined, and {last[0]} rings serve")
        rings, workers = last
        has_settled = rings >= layout.rings or (rings > 0 and time.monotonic() - changed_s > SETTLED_S)
        return (
            has_settled and workers == layout.workers and all(each.is_serving() for each in cluster.gateways)
        )

    cluster.wait_until(has_formed)
    cluster.end_forming()
    return last


class Load:
    """Client processes, which begin together at a whole second, once all have loaded."""

    def __init__(self, cluster: HollowCluster, traffic: Traffic, pace: Pace, processes: int = 0) -> None:
        (start_file := cluster.folder / "start").unlink(missing_ok=True)
        self._clients: dict[Path, Process] = {}
        urls = [each.url for each in cluster.gateways]
        processes = processes or math.ceil(
            traffic.streams * (2 if traffic.surge_s else 1) / STREAMS_A_PROCESS
        )
        for number in range(processes):
            share = replace(traffic, streams=len(range(number, traffic.streams, processes)))
            out = cluster.folder / f"clients-{number}.jsonl"
            out.unlink(missing_ok=True)
            own = [*flags(api_keys=cluster.api_keys, start_file=start_file, out=out), *arguments(share)]
            self._clients[out] = cluster.spawn(out.stem, "clients", *urls, *own, *arguments(pace))
        cluster.wait_until(lambda: all(out.exists() or each.poll() for out, each in self._clients.items()))
        write_whole(start_file, b"%d" % (start_s := math.ceil(time.time() + 2 * POLL_S)))
        self.steady = range(start_s + traffic.ramp_s, start_s + traffic.ramp_s + traffic.seconds)

    def outcomes(self) -> list[Outcome]:
        """Waits for the last stream to end."""
        for out, process in self._clients.items():
            process.wait()
            if not (out.exists() and out.stat().st_size):
                raise UserError(f"{out.stem} has failed: {last_line(out.with_suffix('.log'))}")
        return read_outcomes(self._clients)


def sleep_until(at_s: float) -> None:
    time.sleep(max(at_s - time.time(), 0))


def set_limits(cluster: Cluster, api_keys: Path, limited: Limited) -> None:
    """Each request of those tenants then waits for a rate limiter."""
    tenants, every = list(dict.fromkeys(read_keys(api_keys).values())), limited.limit_every
    names = dict.fromkeys(tenants[1 : 1 + limited.limited] + (tenants[every - 1 :: every] if every else []))
    if settings := [SetTenant(name, max_streams=10**6, tokens_per_minute=10**10) for name in names]:
        cluster.call("POST", "tenants", list[Tenant], settings)


def _await_serving(cluster: HollowCluster, least_rings: int, least_workers: int) -> tuple[int, int]:
    """Returns the reading that ended the wait. A false alarm may spoil the next."""
    rings = workers = 0

    def serves() -> bool:
        nonlocal rings, workers
        rings, workers = cluster.progress()
        return rings >= least_rings and workers >= least_workers

    cluster.wait_until(serves)
    return rings, workers


def _strike(lose: Callable[[], Lost | None], seconds: range) -> tuple[Lost | None, int]:
    """In the first of these at which the streams are ready for it."""
    for second in seconds:
        sleep_until(second)
        lost_s = int(time.time())
        if lost := lose():
            return lost, lost_s
    return None, seconds.start


def measure(
    cluster: HollowCluster, traffic: Traffic, pace: Pace, loss: Loss, least: tuple[int, int]
) -> tuple[dict[str, object], list[Outcome]]:
    """It begins with the `least` rings and workers. A loss comes after a third of the steady time.

    If a false alarm has sent every stream to one ring, they stay there, and a loss would have no bystander.
    Then that load runs to its end with no loss, and counts, and another follows.
    """
    layout, lapsed_before, outcomes = cluster.layout, cluster.lapses(), list[Outcome]()
    for _ in range(MOST_LOADS):
        rings, workers = _await_serving(cluster, *least)
        lose = None if loss == "nothing" else cluster.prepare_loss(loss, traffic.streams)
        load = Load(cluster, traffic, pace)
        sleep_until(load.steady.start)
        meter, due_s = Meter(), load.steady.start + traffic.seconds // 3
        lost, lost_s = _strike(lose, range(due_s, due_s + LATEST_LOSS_S)) if lose else (None, due_s)
        sleep_until(lost_s + traffic.seconds // 3)
        cluster.mend()
        sleep_until(load.steady.stop)
        used, last_outcomes = meter.read(), load.outcomes()
        outcomes += last_outcomes
        if lost or not lose:
            break
    else:
        raise UserError("too few streams ran, or all on one ring, so nothing was lost; try fewer --streams")
    figures = {
        "rings": rings,
        "machines": workers + layout.gateways,
        "gateways": layout.gateways,
        "streams": traffic.streams,
        **summary(outcomes),
        "lapsed": cluster.lapses() - lapsed_before,
        "busiest_process_cores": max(use.busiest_cores for use in used.values()),
        "processes": {kind: use._asdict() for kind, use in used.items()},
    }
    if lost:
        others = unconcerned(last_outcomes, lost, lost_s)
        span_s = min(AFTER_LOSS_S, traffic.seconds // 3)
        figures |= {"lost": loss, "others": bystanders(others, lost_s, span_s)}
    return figures, outcomes


def unconcerned(outcomes: Sequence[Outcome], lost: Lost, lost_s: int) -> list[Outcome]:
    """Those that had begun by then, and not on anything that was lost."""
    begun = (each for each in outcomes if 0 < each.first_token_s < lost_s)
    return [each for each in begun if each.seed not in lost.seeds and each.urls[0] not in lost.urls]
