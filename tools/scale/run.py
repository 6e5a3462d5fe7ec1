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
from tools.scale.options import Loss, Pace, Traffic
from tools.scale.outcomes import AFTER_LOSS_S, Outcome, bystanders, read_outcomes, summary
from tools.scale.usage import Meter

STREAMS_A_PROCESS = 2200
LOOK_EVERY_S, WORKERS_LOOKED_AT_PER_S = 1.0, 400
SETTLED_S = 30.0  # With no further ring for this long, the run goes on, and reports those that it has.


def await_forming(cluster: HollowCluster, tell: Callable[[str], None]) -> None:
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


def set_limits(cluster: Cluster, api_keys: Path, count: int) -> None:
    """For the tenants that follow the largest. Each of their requests then waits for a rate limiter."""
    tenants = list(dict.fromkeys(read_keys(api_keys).values()))[1 : 1 + count]
    settings = [SetTenant(name, max_streams=10**6, tokens_per_minute=10**10) for name in tenants]
    cluster.call("POST", "tenants", list[Tenant], settings)


def measure(
    cluster: HollowCluster, traffic: Traffic, pace: Pace, loss: Loss
) -> tuple[dict[str, object], list[Outcome]]:
    """A loss comes after a third of the steady time."""
    cluster.wait_until(lambda: cluster.progress()[0])
    layout, (rings, workers) = cluster.layout, cluster.progress()
    lose = None if loss == "nothing" else cluster.prepare_loss(loss)
    load, lapsed_before = Load(cluster, traffic, pace), cluster.lapses()
    sleep_until(load.steady.start)
    meter, lost_s = Meter(), load.steady.start + traffic.seconds // 3
    sleep_until(lost_s)
    lost = lose() if lose else None
    sleep_until(lost_s + traffic.seconds // 3)
    cluster.mend()
    sleep_until(load.steady.stop)
    used, outcomes = meter.read(), load.outcomes()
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
        others = unconcerned(outcomes, lost, lost_s)
        span_s = min(AFTER_LOSS_S, traffic.seconds // 3)
        figures |= {"lost": loss, "others": bystanders(others, lost_s, span_s)}
    return figures, outcomes


def unconcerned(outcomes: Sequence[Outcome], lost: Lost, lost_s: int) -> list[Outcome]:
    """Those that had begun by then, and not on anything that was lost."""
    begun = (each for each in outcomes if 0 < each.first_token_s < lost_s)
    return [each for each in begun if each.seed not in lost.seeds and each.urls[0] not in lost.urls]
