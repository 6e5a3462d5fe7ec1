"""Hold 300 streams on a cluster that is already running, and say of each span what they saw.

    python -m experiments.twins.hold URL MINUTES OUT [--workload FILE] [--reference FILE] [--span-s 300]

This is for separate machines, where faults are made by hand. Run it on the gateway's machine. OUT gets
every client's record, and each change in who holds the stages.
"""

import argparse
import json
import math
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from statistics import median

from experiments.twins.outcome import Arrivals, gaps, speeds
from relay.testbed.cluster import probes
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.promises import Judge
from relay.testbed.traffic.record import write_records
from relay.testbed.traffic.synthetic import find_workload
from tools.chaos.findings import examine

POLL_S = 0.5
SPEED_OVER_S = 5


def changes(url: str, until_s: float) -> Iterator[dict]:
    """The rings and their stages: at first, and whenever they differ."""
    before = None
    while time.time() < until_s:
        if status := probes.status(url):
            stages = [(n.ring, n.stage, n.name, n.site) for n in status.nodes if n.ring is not None]
            rings = {"generations": [ring.generation for ring in status.rings], "stages": stages}
            if before != (before := rings):
                yield {"at_s": time.time(), **rings}
        time.sleep(POLL_S)


def summary(streams: Sequence[Arrivals], from_s: float, until_s: float) -> str:
    streams = [each for each in streams if each and each[0][0] < until_s and each[-1][0] > from_s]
    longest_s = max((b - a for each in gaps(streams, from_s, until_s) for a, b in each), default=math.nan)
    starts_s = range(round(from_s), round(until_s), SPEED_OVER_S)
    all_speeds = [speed for at_s in starts_s for speed in speeds(streams, at_s, at_s + SPEED_OVER_S)]
    return f"longest gap {longest_s:.2f} s, median {median(all_speeds or [0]):.1f} tokens/s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("minutes", type=float)
    parser.add_argument("out", type=Path)
    parser.add_argument("--workload", default="steady")
    parser.add_argument("--reference", type=Path)
    parser.add_argument("--span-s", type=int, default=300)
    ask = parser.parse_args()
    requests = find_workload(ask.workload, 0, None, None)
    oracle = prepared_oracle(None, requests, ask.reference)
    ask.out.mkdir(parents=True, exist_ok=True)

    load = Load(requests, len(requests), repeat_for_s=60 * ask.minutes)
    with start_traffic(Gateways((ask.url,)), load) as traffic, (ask.out / "stages.jsonl").open("w") as log:
        began_s, count = time.time(), -1  # The first is how they began.
        for change in changes(ask.url, began_s + 60 * ask.minutes):
            print(json.dumps(change), file=log, flush=True)
            count += 1
        records = traffic.records()
    write_records(ask.out / "records.jsonl", records)

    streams = [record.arrivals for record in records]
    for at_s in range(0, round(60 * ask.minutes), ask.span_s):
        print(f"from {at_s:4} s: {summary(streams, began_s + at_s, began_s + at_s + ask.span_s)}")
    print(f"the stages changed {count} times", *examine(records, oracle.expected, Judge()).lines(), sep="\n")


if __name__ == "__main__":
    main()
