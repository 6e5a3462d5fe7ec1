"""What do a token's event, an open stream and a request cost a gateway? **The rings are hollow.**

    .venv/bin/python -m experiments.fronts.costs [--streams 900] [--node-port 16000]

It takes four cores and two minutes. One gateway serves a cell's worth of rings, with the same number of
streams under three loads: many events, few events, and few events with many requests. Its processes' time
beyond what they use when idle then gives three equations. What grows only with the rings that are sending,
such as the cost of their packets, counts for the open streams. A helper prepares a front's requests.
"""

import argparse
import json
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

import numpy as np

from relay.system.processes import temporary_folder
from tools.scale.cluster import HollowCluster, Layout
from tools.scale.options import Pace, Traffic
from tools.scale.run import Load, await_forming, sleep_until
from tools.scale.usage import Meter

LAYOUT = Layout.of(rings=24, gateways=1)
USUAL, SPARSE = Pace(tokens_at_once=2), Pace(tokens_at_once=6)  # With either, usage changes in each report.
KINDS = ("core", "front", "helper", "accounts")
TENANTS, RAMP_S, SETTLING_S, MEASURED_S = 1000, 12, 2, 8
LONG_TOKENS, SHORT_TOKENS = 2000, 240


class Sample(NamedTuple):
    per_s: Sequence[float]  # Events, open streams and requests.
    cores: Sequence[float]  # Of each kind.


@contextmanager
def formed(pace: Pace, first_port: int | None) -> Iterator[HollowCluster]:
    with ExitStack() as stack:
        cluster = HollowCluster(stack.enter_context(temporary_folder("-relay-costs")), LAYOUT, stack)
        cluster.start_gateways(TENANTS, ["--front-processes=1"])
        cluster.start_workers(pace, first_port)
        await_forming(cluster, lambda _: None)
        yield cluster


def sample(cluster: HollowCluster, pace: Pace, streams: int, output_tokens: int) -> Sample:
    ramp_s = RAMP_S if streams > 1 else 0
    traffic = Traffic(
        streams=streams, seconds=SETTLING_S + MEASURED_S, ramp_s=ramp_s, output_tokens=output_tokens
    )
    load = Load(cluster, traffic, pace)
    sleep_until(start_s := load.steady.start + SETTLING_S)
    meter = Meter()
    sleep_until(stop_s := load.steady.stop)
    used, outcomes = meter.read(), load.outcomes()
    assert not any(each.is_wrong or each.troubles for each in outcomes)
    events = open_s = 0.0
    for each in outcomes:
        lasted_s = each.last_token_s - each.first_token_s
        within_s = max(min(each.last_token_s, stop_s) - max(each.first_token_s, start_s), 0)
        events, open_s = events + (within_s and (each.events - 1) * within_s / lasted_s), open_s + within_s
    requests = sum(start_s <= each.sent_s < stop_s for each in outcomes)
    found = Sample(
        [each / (stop_s - start_s) for each in (events, open_s, requests)], [used[k].cores for k in KINDS]
    )
    print(
        "{:.0f} events/s, {:.0f} streams, {:.1f} requests/s:".format(*found.per_s), *found.cores, flush=True
    )
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--streams", type=int, default=900)
    parser.add_argument("--node-port", type=int)
    given = parser.parse_args()
    with formed(USUAL, given.node_port) as cluster:
        samples = [sample(cluster, USUAL, given.streams, LONG_TOKENS)]
    with formed(SPARSE, given.node_port) as cluster:
        samples += [sample(cluster, SPARSE, given.streams, each) for each in (LONG_TOKENS, SHORT_TOKENS)]
        idle = sample(cluster, SPARSE, 1, LONG_TOKENS)  # With one stream, its front keeps its links.
    per_s, cores = (
        np.array(each) - base for each, base in zip(zip(*samples, strict=True), idle, strict=True)
    )
    costs_us = 1e6 * np.linalg.solve(per_s, cores)
    for name, row in zip(("event", "open stream, each second", "request"), costs_us, strict=True):
        print(f"{name}: {row.sum():.0f} µs", json.dumps(dict(zip(KINDS, map(round, row), strict=True))))


if __name__ == "__main__":
    main()
