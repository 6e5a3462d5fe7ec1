"""The timeline of one failover under 300 streams, with the kernel's own TCP meeting the delay.

    sudo .venv/bin/python -m experiments.packet_failover [--stage K] [--also planner|etcd-leader] [--standby]

The cities are those of packet_cluster.py, with a second worker in each, a second gateway, and
etcd in all but the third. The victims are frozen, so as after a power loss no packet tells of it.
See journal/failover-time.md.
"""

import argparse
import ctypes
import json
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from datetime import datetime
from itertools import combinations
from pathlib import Path

import httpx

from experiments.packet_cluster import PORT, Cities, join, start_gateway, start_worker
from relay.options import flags
from relay.testbed.chaos.findings import examine
from relay.testbed.chaos.stalls import stall_after
from relay.testbed.etcd import member_command
from relay.testbed.profile import DEFAULT_PROFILE, load_profile
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.promises import Verifier
from relay.testbed.traffic.synthetic import find_workload
from relay.transport.certificates import issue
from relay.transport.tls import Credentials

SHOWN_S = 4.0


def enter(cities: Cities, site: str) -> None:
    """Move this process, and the clients that it will start, into a city."""
    with Path("/run/netns", cities.namespace(site)).open() as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0


def start_etcd(cities: Cities, tls: Credentials) -> dict[str, str]:
    """Returns each member's URL, by its name."""
    sites = [site for index, site in enumerate(cities.profile.sites) if index != 2]
    peers = {site: f"https://{cities.address(site)}:2380" for site in sites}
    urls = {f"etcd-{site}": f"https://{cities.address(site)}:2379" for site in sites}
    founders = [f"etcd-{site}={url}" for site, url in peers.items()]
    for site, (name, url) in zip(sites, urls.items(), strict=True):
        command = member_command(name, cities.folder / name, url, peers[site], founders, "new", tls)
        cities.spawn(name, site, *command)
    return urls


def etcd_leader(urls: dict[str, str], tls: Credentials) -> str:
    with httpx.Client(verify=tls.client_context(), trust_env=False) as http:
        replies = {name: http.post(f"{url}/v3/maintenance/status", json={}) for name, url in urls.items()}
    statuses = {name: reply.json() for name, reply in replies.items()}
    return next(name for name, each in statuses.items() if each["leader"] == each["header"]["member_id"])


def stages(gateways: Gateways) -> dict[int | None, str]:
    status = gateways.status()
    return {n.stage: n.name for n in status.nodes if n.role == "stage"} if status and status.ready else {}


def timeline(cities: Cities, fault_s: float) -> Iterator[tuple[float, str]]:
    for log in cities.folder.glob("*.log"):
        for line in log.read_text().splitlines():
            with suppress(ValueError, KeyError, TypeError):
                event = json.loads(line)
                at_s = datetime.fromisoformat(event.pop("timestamp")).timestamp() - fault_s
                if 0 <= at_s < SHOWN_S and "request_id" not in event:
                    del event["level"]
                    yield at_s, f"{event.pop('node')}: {event.pop('event')} {event or ''}"


def start_cluster(cities: Cities, tls: Credentials, standby: bool) -> tuple[Gateways, dict[str, str]]:
    """The first gateway is the planner, since it was there first. Clients use the second."""
    sites = cities.profile.sites
    for here, there in combinations(sites, 2):
        join(cities, here, there)
    enter(cities, cities.home)
    etcd = start_etcd(cities, tls)
    common = flags(etcd=",".join(etcd.values()), tls_dir=tls.directory)
    for site in sites:
        for number in (1, 2):
            start_worker(cities, site, number, common)
    for number in (1, 2):
        start_gateway(cities, number, [*common, *flags(standby=standby)])
        gateways = Gateways((f"http://127.0.0.1:{PORT + number - 1}",))
        cities.wait_until(lambda gateways=gateways: bool(stages(gateways)))
    return gateways, etcd


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--stage", type=int, default=2)
    parser.add_argument("--also", choices=["planner", "etcd-leader"])
    parser.add_argument("--standby", action="store_true")
    parser.add_argument("--workload", default="steady")
    arguments = parser.parse_args()
    requests = find_workload(arguments.workload, 0, None, None)
    oracle = prepared_oracle(None, requests)
    with ExitStack() as stack:
        cities = Cities(load_profile(DEFAULT_PROFILE), stack)
        tls = issue(cities.folder / "tls", "node", [cities.address(site) for site in cities.profile.sites])
        gateways, etcd = start_cluster(cities, tls, arguments.standby)
        with start_traffic(gateways, Load(requests)) as traffic:
            cities.wait_until(lambda: traffic.started == len(requests))
            others = {"planner": ["gateway-1"], "etcd-leader": [etcd_leader(etcd, tls)], None: []}
            victims, fault_s = [stages(gateways)[arguments.stage], *others[arguments.also]], time.time()
            for victim in victims:
                cities.processes[victim].send_signal(signal.SIGSTOP)
            records = traffic.records()
        for at_s, event in sorted(timeline(cities, fault_s)):
            print(f"{at_s:5.2f} s  {event}")
    findings = examine(records, oracle.expected, Verifier())
    print(f"{victims}: {stall_after([fault_s], records)}, {len(findings.breaches)} breaches")


if __name__ == "__main__":
    main()
