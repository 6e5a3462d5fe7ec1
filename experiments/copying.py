"""What copying pages to spares costs: a workload with them and without, and every process's processor time.

python -m experiments.copying steady contexts [--runs 3] [--max-tokens N]
"""

import argparse
import time
from collections import Counter
from itertools import product
from statistics import median

import psutil

from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.synthetic import find_workload
from relay.testbed.traffic.workload import Request

LAYOUTS = {"alone": (0, False), "spares": (1, False), "twins": (0, True)}  # The last two take 8 workers each.


def used_s(cluster: LocalCluster) -> Counter[str]:
    roles = {n["name"]: n["role"] if n["stage"] is None else f"stage {n['stage']}" for n in cluster.status()}
    used = Counter[str]()
    for node in cluster.nodes():
        used[roles.get(node.name, node.kind)] += sum(psutil.Process(node.pid).cpu_times()[:2])
    return used


def run(requests: list[Request], layout: str, threads: int) -> str:
    oracle, (spares, standby) = prepared_oracle(None, requests), LAYOUTS[layout]
    with local_cluster(Options(spares=spares, standby=standby, threads=threads)) as cluster:
        time.sleep(2)
        with start_traffic(Gateways((cluster.url,)), Load(requests)) as traffic:
            before, records = used_s(cluster), traffic.records()
        used = used_s(cluster) - before
    wrong = sum(each.token_ids != oracle.expected(each.request).token_ids for each in records)
    firsts_s = [each.arrivals[0][0] - each.sent_s for each in records]
    speeds = [(len(each.token_ids) - 1) / (each.arrivals[-1][0] - each.arrivals[0][0]) for each in records]
    times = ", ".join(f"{role} {seconds:.1f}" for role, seconds in sorted(used.items()))
    firsts = f"first tokens {median(firsts_s):.2f} to {max(firsts_s):.2f} s"
    return f"{median(speeds):.2f} tokens/s; {firsts}; {wrong} wrong; processor s: {times}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=["alone", "spares"])
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--streams", type=int)
    parser.add_argument("--max-tokens", type=int)
    ask = parser.parse_args()
    for name, _, layout in product(ask.workloads, range(ask.runs), ask.layouts):
        requests = find_workload(name, 0, ask.streams, ask.max_tokens)
        print(f"{name}, {layout}: {run(requests, layout, ask.threads)}", flush=True)


if __name__ == "__main__":
    main()
