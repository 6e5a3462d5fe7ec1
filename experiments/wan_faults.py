"""What do 300 streams see of the faults between cities, on real packets and with no spares? Run as root.

    python -m experiments.wan_faults city machine [--streams 300] [--hold-s 45] [--keep DIR]

The faults follow each other on one cluster of the toy. Each is held for a while and then ended, and the ring
must become whole again. Every request must end complete and exact. Speed is the tokens that all clients get,
from the end of the longest gap until the fault ends, over the mean of what they got in as long a time before
it and after it. Compare that of a thin link with another run under `--tcp-only`, with few streams.
"""

import argparse
import itertools
import math
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from fnmatch import fnmatchcase
from functools import partial
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from experiments.twins.outcome import Arrivals, gaps, throughput
from relay.testbed.cluster.local import LocalCluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.promises import Judge
from relay.testbed.traffic.synthetic import REQUESTS, find_workload
from relay.testbed.wan.carrier import CITY_ADDRESSES_APART
from relay.testbed.wan.network import Wan, packet_cluster
from tools.chaos.findings import examine

RAMP_S, SETTLING_S = 20.0, 25.0  # In the second, links go home and streams are computed again.
STALL_S, FLAP_S, PAUSE_S = 1.5, 5.0, 3.0
HOP, HOP_MS = (("melbourne", "perth"), ("perth", "melbourne")), 50
CITY, ALL = (("perth", None), (None, "perth")), ((None, None),)
THIN_MBIT_S, WIDE_MBIT_S = 0.25, 1000

Directions = Sequence[tuple[str | None, str | None]]  # From one city to another. None is every city.


@contextmanager
def lose_machine(name: str, cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """Its worker is killed, so its links close."""
    cluster.stop(name)
    yield
    cluster.resume(name)


@contextmanager
def pause(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """A worker is frozen for a moment, which the others cannot tell from a loss of power."""
    cluster.pause("perth-1")
    time.sleep(PAUSE_S)
    cluster.resume("perth-1")
    yield


@contextmanager
def lose_city(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """It loses power, and no packet tells the others."""
    with lose_packets(CITY, 100, cluster, wan):
        cluster.stop("perth-1")
        yield
    cluster.resume("perth-1")


@contextmanager
def lose_packets(directions: Directions, percent: float, cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    _set(wan, directions, loss_percent=percent)
    yield
    _set(wan, directions, loss_percent=0)


@contextmanager
def thin_out(directions: Directions, cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    _set(wan, directions, link_mbit_s=THIN_MBIT_S)
    yield
    _set(wan, directions, link_mbit_s=WIDE_MBIT_S)


@contextmanager
def flap(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """A hop is cut for five seconds in every ten."""
    ended = threading.Event()

    def keep_flapping() -> None:
        for percent in itertools.cycle((100, 0)):
            _set(wan, HOP, loss_percent=percent)
            if ended.wait(FLAP_S):
                return _set(wan, HOP, loss_percent=0)

    (thread := threading.Thread(target=keep_flapping, daemon=True)).start()
    yield
    ended.set()
    thread.join()


@contextmanager
def slow_link(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """A hop takes a route that is six times as long."""
    _set(wan, HOP, delay_ms=6 * HOP_MS)
    yield
    _set(wan, HOP, delay_ms=HOP_MS)


@contextmanager
def move(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """A city's machine gets another address, and the old one leads nowhere."""
    start, _, number = (old := wan.places.address("perth")).rpartition(".")
    new = f"{start}.{int(number) + CITY_ADDRESSES_APART}"
    _in_city(wan, "perth", f"ip address del {old}/24 dev wan0", f"ip address add {new}/24 dev wan0")
    yield
    _in_city(wan, "perth", f"ip address del {new}/24 dev wan0", f"ip address add {old}/24 dev wan0")


@contextmanager
def dial_only(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """Nothing reaches two neighbours' ports, from any city. It needs nftables, and is meant for --spares."""
    nodes = [node for node in cluster.status() if node["role"] == "stage" and node["site"] in HOP[0]]
    for node in nodes:
        chain = "nft add chain ip nat_like input { type filter hook input priority 0 ; }"
        drop = f"nft add rule ip nat_like input th dport {node['address'].rpartition(':')[2]} drop"
        _in_city(wan, node["site"], "nft add table ip nat_like", chain, drop)
    yield
    for node in nodes:
        _in_city(wan, node["site"], "nft delete table ip nat_like")


def _in_city(wan: Wan, site: str, *commands: str) -> None:
    with wan.entered(site):
        for command in commands:
            subprocess.run(command.split(), check=True)


def _set(wan: Wan, directions: Directions, **changes: float) -> None:
    for source, target in directions:
        wan.set(source, target, **changes)


class Fault(NamedTuple):
    hold: Callable[[LocalCluster, Wan], AbstractContextManager[object]]
    limit_s: float  # Of the longest gap.
    least_speed: float = 0.6


FAULTS = {
    "machine": Fault(partial(lose_machine, "melbourne-1"), 20),
    "first-machine": Fault(partial(lose_machine, "sydney-1"), 20),
    "pause": Fault(pause, 20),
    "city": Fault(lose_city, 20),
    "city-cut-off": Fault(partial(lose_packets, CITY, 100), 20),
    "link-cut": Fault(partial(lose_packets, HOP, 100), 3),
    "link-cut-one-way": Fault(partial(lose_packets, HOP[:1], 100), 3),
    "link-cut-at-gateway": Fault(
        partial(lose_packets, [("sydney", "melbourne"), ("melbourne", "sydney")], 100), 3
    ),
    "link-flaps": Fault(flap, 3),
    "link-slow": Fault(slow_link, 3),
    "address": Fault(move, 5),
    "dial-only": Fault(dial_only, 3, 0.8),
    "thin-link": Fault(partial(thin_out, HOP), math.inf, 0),
    "thin-city": Fault(partial(thin_out, CITY), math.inf, 0),
    "loss": Fault(partial(lose_packets, ALL, 1), 3, 0.9),
}


class Played(NamedTuple):
    name: str
    began_s: float
    undone_s: float
    whole_s: float
    rings: list[str]  # Before the fault, as it ended, and once the ring was whole.


def ring_of(cluster: LocalCluster) -> list[str]:
    stages = (node for node in cluster.status() if node["role"] == "stage")
    return [node["site"] for node in sorted(stages, key=lambda node: node["stage"])]


def play(name: str, cluster: LocalCluster, wan: Wan, hold_s: float) -> Played:
    before, began_s = ring_of(cluster), time.time()
    with FAULTS[name].hold(cluster, wan):
        time.sleep(hold_s)
        meanwhile, undone_s = ring_of(cluster), time.time()
    cluster.wait_until(lambda: len(ring_of(cluster)) == len(before) and cluster.is_whole())
    whole_s = time.time()
    time.sleep(SETTLING_S + hold_s)
    return Played(name, began_s, undone_s, whole_s, [*map(" ".join, (before, meanwhile, ring_of(cluster)))])


def report(played: Played, streams: Sequence[Arrivals], hold_s: float) -> str:
    def longest(from_s: float, until_s: float) -> tuple[float, float]:
        found = (gap for each in gaps(streams, from_s, until_s) for gap in each)
        return max(found, key=lambda gap: gap[1] - gap[0])

    fault, began_s, undone_s = FAULTS[played.name], played.began_s, played.undone_s
    settled_s = played.whole_s + SETTLING_S
    (stopped_s, back_s), on_return = longest(began_s, undone_s), longest(undone_s, settled_s)
    stalls = max(sum(b - a > STALL_S for a, b in each) for each in gaps(streams, began_s, undone_s))
    first_back_s = min(
        (b for each in gaps(streams, began_s, undone_s) for a, b in each if b - a > STALL_S), default=began_s
    )
    before, after = (throughput(streams, at_s, at_s + hold_s) for at_s in (began_s - hold_s, settled_s))
    from_s = back_s if back_s - stopped_s > STALL_S else began_s
    speed = throughput(streams, from_s, undone_s) / fmean((before, after)) if from_s < undone_s else 0
    is_missed = back_s - stopped_s > fault.limit_s or speed < fault.least_speed
    return (
        f"{played.name:14} {'MISS' if is_missed else 'ok  '} longest gap {back_s - stopped_s:.1f} s, "
        f"the first back after {first_back_s - began_s:.1f} s, "
        f"and at most {stalls} over {STALL_S} s in a stream; "
        f"{speed:.2f} of {before:.0f} and {after:.0f} tokens/s, "
        f"and {throughput(streams, (began_s + undone_s) / 2, undone_s):.0f} in the second half; "
        f"whole {played.whole_s - undone_s:.0f} s after it ended, "
        f"with a gap of {on_return[1] - on_return[0]:.1f} s"
        f"\n{'':19} {' > '.join(played.rings)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("faults", nargs="+", help=f"patterns for: {', '.join(FAULTS)}")
    parser.add_argument("--streams", type=int, default=REQUESTS)
    parser.add_argument("--hold-s", type=float, default=45)
    parser.add_argument("--spares", type=int, default=0, help="in each city")
    parser.add_argument("--tcp-only", action="store_true")
    parser.add_argument("--keep", type=Path, help="a folder for the machines' state and logs")
    ask = parser.parse_args()
    names = [name for pattern in ask.faults for name in FAULTS if fnmatchcase(name, pattern)]
    # Few streams get all the requests too, since a repeated one is drafted far better than a new one.
    requests = find_workload("steady", 0, max(ask.streams, REQUESTS), None)
    oracle, load = prepared_oracle(None, requests), Load(requests, ask.streams, repeat_for_s=float("inf"))
    with (
        packet_cluster(Options(spares=ask.spares, threads=1, tcp_only=ask.tcp_only, state_dir=ask.keep)) as (
            cluster,
            wan,
        ),
        start_traffic(Gateways((cluster.url,)), load) as traffic,
    ):
        time.sleep(RAMP_S + ask.hold_s)
        history = [play(name, cluster, wan, ask.hold_s) for name in names]
        traffic.wind_down()
        records = traffic.records()
    for played in history:
        print(report(played, [record.arrivals for record in records], ask.hold_s))
    print(*examine(records, oracle.expected, Judge()).lines(), f"load {os.getloadavg()[0]:.0f}", sep="\n")


if __name__ == "__main__":
    main()
