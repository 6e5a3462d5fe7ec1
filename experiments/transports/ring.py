"""What a whole ring does when a link changes under it, or must be shared. On real packets.

    python -m experiments.transports.ring delay [--workload steady]
    python -m experiments.transports.ring download [--workload steady] [--control bbr|cubic]

`delay` adds 100 ms each way between Melbourne and Perth under a sustained 300 streams, beside a ring that
had it from the start. `download` runs a TCP download from Perth to Brisbane on `thin`, beside the workload.
Every output is checked.
"""

import argparse
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

from relay.testbed.bench.figures import figures
from relay.testbed.cluster.options import Options
from relay.testbed.profile import load_profile
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.synthetic import find_workload
from relay.testbed.wan.network import Wan, packet_cluster

CHANGE_S, SPAN_S = 30, 5
SLOWER_MS = load_profile("harbourline").delay_ms("melbourne", "perth") + 100


def check(records, oracle) -> None:
    for record in records:
        assert record.end == "complete" and record.token_ids == oracle.expected(record.request).token_ids


def generations(cluster) -> list[int]:
    return [ring.generation for ring in Gateways((cluster.url,)).status().rings]


def report_replacements(cluster, before: list[int]) -> None:
    if generations(cluster) != before:
        print("A HEALTHY STAGE WAS REPLACED:", cluster.log(cluster.gateway()).read_text()[-3000:])


def lengthen(wan: Wan) -> None:
    wan.set("melbourne", "perth", delay_ms=SLOWER_MS)
    wan.set("perth", "melbourne", delay_ms=SLOWER_MS)


def speeds_round_a_change(requests, oracle, from_the_start: bool) -> list[int]:
    """The ring's tokens a second, in each span from the one before the change."""
    load = Load(requests, len(requests), repeat_for_s=CHANGE_S + 3 * SPAN_S)
    with packet_cluster(Options()) as (cluster, wan):
        if from_the_start:
            lengthen(wan)
            time.sleep(SPAN_S)
        before = generations(cluster)
        with start_traffic(Gateways((cluster.url,)), load) as traffic:
            time.sleep(CHANGE_S - SPAN_S)
            counts = [traffic.tokens]
            for _ in range(4):
                time.sleep(SPAN_S)
                lengthen(wan)
                counts.append(traffic.tokens)
            check(traffic.records(), oracle)
        report_replacements(cluster, before)
    return [round(count / SPAN_S) for count in np.diff(counts)]


def delay(requests, oracle) -> None:
    with ThreadPoolExecutor(2) as pool:
        added, born = pool.map(lambda early: speeds_round_a_change(requests, oracle, early), (False, True))
    print(f"tokens/s in {SPAN_S} s spans, the first before the change: added {added}, from the start {born}")


class Download:
    def __init__(self, wan: Wan, control: str) -> None:
        self.received_bytes = 0
        with wan.entered("brisbane"):
            server = socket.create_server((wan.places.address("brisbane"), 0))
        with wan.entered("perth"):
            self.sender = socket.socket()
        self.sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
        self.sender.connect(server.getsockname())
        threading.Thread(target=self._write, daemon=True).start()
        threading.Thread(target=self._read, args=(server.accept()[0],), daemon=True).start()

    def _write(self) -> None:
        with suppress(OSError):
            while True:
                self.sender.sendall(bytes(1 << 16))

    def _read(self, sock: socket.socket) -> None:
        while data := sock.recv(1 << 16):
            self.received_bytes += len(data)


def download(requests, oracle, control: str, speculation: str) -> None:
    link_bytes_per_s = load_profile("thin").link_mbit_s * 1e6 / 8
    with packet_cluster(Options(profile="thin", speculation=speculation)) as (cluster, wan):
        other, before = Download(wan, control), generations(cluster)
        time.sleep(SPAN_S)
        with start_traffic(Gateways((cluster.url,)), Load(requests)) as traffic:
            counts = [other.received_bytes]
            while traffic.running and len(counts) <= 6:
                time.sleep(2 * SPAN_S)
                counts.append(other.received_bytes)
            check(records := traffic.records(), oracle)
        report_replacements(cluster, before)
    shares, ring = np.diff(counts) / (2 * SPAN_S) / link_bytes_per_s, figures(records)
    print(
        f"{control} beside {speculation}: its share {shares.mean():.2f}, in 10 s spans {shares.round(2)};",
        *(f"{name} {ring[name]:.2f}" for name in ("median", "slowest_1pct", "total", "first_token_p99_s")),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=("delay", "download"))
    parser.add_argument("--workload", default="steady")
    parser.add_argument("--control", default="bbr")
    parser.add_argument("--speculation", default="adaptive")
    arguments = parser.parse_args()
    requests = find_workload(arguments.workload, 0, 300, None)
    oracle = prepared_oracle(None, requests)
    if arguments.case == "delay":
        delay(requests, oracle)
    else:
        download(requests, oracle, arguments.control, arguments.speculation)


if __name__ == "__main__":
    main()
