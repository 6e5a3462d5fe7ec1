"""What do 300 streams see of the faults between cities, on real packets and with no spares? Run as root.

    python -m experiments.wan_faults city machine [--streams 300] [--hold-s 45] [--keep DIR]

The faults follow each other on one cluster of the toy. Each is held for a while and then ended, and the ring
must become whole again. Every request must end complete and exact. Speed is the tokens that all clients get,
from the end of the longest gap until the fault ends, over what they got before it.
"""

import argparse
import itertools
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from fnmatch import fnmatchcase
from functools import partial
from pathlib import Path
from typing import NamedTuple

from experiments.twins.outcome import Arrivals, gaps, throughput
from relay.testbed.cluster.local import LocalCluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.promises import Judge
from relay.testbed.traffic.synthetic import find_workload
from relay.testbed.wan.carrier import CITY_ADDRESSES_APART
from relay.testbed.wan.network import Wan, packet_cluster
from tools.chaos.findings import examine

RAMP_S, BEFORE_S, AFTER_S = 15.0, 15.0, 8.0
STALL_S, FLAP_S = 1.5, 5.0
HOP, HOP_MS = (("melbourne", "perth"), ("perth", "melbourne")), 50


@contextmanager
def lose_machine(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """Its worker is killed, so its links close."""
    cluster.stop("melbourne-1")
    yield
    cluster.resume("melbourne-1")


@contextmanager
def lose_city(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """It loses power, and no packet tells the others."""
    with cut_off(cluster, wan):
        cluster.stop("perth-1")
        yield
    cluster.resume("perth-1")


@contextmanager
def cut_off(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """A city's machine runs on, and reaches nobody."""
    _set_loss(wan, [("perth", None), (None, "perth")], 100)
    yield
    _set_loss(wan, [("perth", None), (None, "perth")], 0)


@contextmanager
def cut_link(directions: Sequence[tuple[str, str]], cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    _set_loss(wan, directions, 100)
    yield
    _set_loss(wan, directions, 0)


@contextmanager
def flap(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """A hop is cut for five seconds in every ten."""
    ended = threading.Event()

    def keep_flapping() -> None:
        for percent in itertools.cycle((100, 0)):
            _set_loss(wan, HOP, percent)
            if ended.wait(FLAP_S):
                return _set_loss(wan, HOP, 0)

    (thread := threading.Thread(target=keep_flapping, daemon=True)).start()
    yield
    ended.set()
    thread.join()


@contextmanager
def slow_link(cluster: LocalCluster, wan: Wan) -> Iterator[None]:
    """A hop takes a route that is six times as long."""
    for source, target in HOP:
        wan.set(source, target, delay_ms=6 * HOP_MS)
    yield
    for source, target in HOP:
        wan.set(source, target, delay_ms=HOP_MS)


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


def _set_loss(wan: Wan, directions: Sequence[tuple[str | None, str | None]], percent: float) -> None:
    for source, target in directions:
        wan.set(source, target, loss_percent=percent)


class Fault(NamedTuple):
    hold: Callable[[LocalCluster, Wan], AbstractContextManager[object]]
    limit_s: float  # Of the longest gap.
    least_speed: float = 0.6


FAULTS = {
    "machine": Fault(lose_machine, 20),
    "city": Fault(lose_city, 20),
    "city-cut-off": Fault(cut_off, 20),
    "link-cut": Fault(partial(cut_link, HOP), 3),
    "link-cut-one-way": Fault(partial(cut_link, HOP[:1]), 3),
    "link-cut-at-gateway": Fault(partial(cut_link, [("sydney", "melbourne"), ("melbourne", "sydney")]), 3),
    "link-flaps": Fault(flap, 3),
    "link-slow": Fault(slow_link, 3),
    "address": Fault(move, 5),
    "dial-only": Fault(dial_only, 3, 0.8),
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
    time.sleep(BEFORE_S)
    before, began_s = ring_of(cluster), time.time()
    with FAULTS[name].hold(cluster, wan):
        time.sleep(hold_s)
        meanwhile, undone_s = ring_of(cluster), time.time()
    cluster.wait_until(lambda: len(ring_of(cluster)) == len(before) and cluster.is_whole())
    whole_s = time.time()
    time.sleep(AFTER_S)
    return Played(name, began_s, undone_s, whole_s, [*map(" ".join, (before, meanwhile, ring_of(cluster)))])


def report(played: Played, streams: Sequence[Arrivals]) -> str:
    def longest(from_s: float, until_s: float) -> tuple[float, float]:
        found = (gap for each in gaps(streams, from_s, until_s) for gap in each)
        return max(found, key=lambda gap: gap[1] - gap[0])

    fault, began_s, undone_s = FAULTS[played.name], played.began_s, played.undone_s
    (stopped_s, back_s), on_return = longest(began_s, undone_s), longest(undone_s, played.whole_s + AFTER_S)
    stalls = max(sum(b - a > STALL_S for a, b in each) for each in gaps(streams, began_s, undone_s))
    usual = throughput(streams, began_s - BEFORE_S, began_s)
    from_s = back_s if back_s - stopped_s > STALL_S else began_s
    speed = throughput(streams, from_s, undone_s) / usual if from_s < undone_s else 0
    is_missed = back_s - stopped_s > fault.limit_s or speed < fault.least_speed
    return (
        f"{played.name:14} {'MISS' if is_missed else 'ok  '} longest gap {back_s - stopped_s:.1f} s, "
        f"and at most {stalls} over {STALL_S} s in a stream; {speed:.2f} of {usual:.0f} tokens/s; "
        f"whole {played.whole_s - undone_s:.0f} s after it ended, "
        f"with a gap of {on_return[1] - on_return[0]:.1f} s"
        f"\n{'':19} {' > '.join(played.rings)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("faults", nargs="+", help=f"patterns for: {', '.join(FAULTS)}")
    parser.add_argument("--streams", type=int)
    parser.add_argument("--hold-s", type=float, default=45)
    parser.add_argument("--spares", type=int, default=0, help="in each city")
    parser.add_argument("--keep", type=Path, help="a folder for the machines' state and logs")
    ask = parser.parse_args()
    names = [name for pattern in ask.faults for name in FAULTS if fnmatchcase(name, pattern)]
    requests = find_workload("steady", 0, ask.streams, None)
    oracle, load = prepared_oracle(None, requests), Load(requests, len(requests), repeat_for_s=float("inf"))
    with (
        packet_cluster(Options(spares=ask.spares, threads=1, state_dir=ask.keep)) as (cluster, wan),
        start_traffic(Gateways((cluster.url,)), load) as traffic,
    ):
        time.sleep(RAMP_S)
        history = [play(name, cluster, wan, ask.hold_s) for name in names]
        traffic.wind_down()
        records = traffic.records()
    for played in history:
        print(report(played, [record.arrivals for record in records]))
    print(*examine(records, oracle.expected, Judge()).lines(), f"load {os.getloadavg()[0]:.0f}", sep="\n")


if __name__ == "__main__":
    main()
