"""From a worker's word to its seeing the new plan, on a real etcd behind `harbourline` delays.

The word is `draining`, which takes a suspicion's path and can be repeated. etcd's members are in the
first three cities, and only their clients' links are delayed. See journal/why-etcd.md.
"""

import asyncio
import signal
import statistics
import tempfile
import time
from contextlib import closing
from pathlib import Path

import structlog

from experiments.own_etcd import Etcd, running_etcd
from relay.cluster.plan import Member, Peer
from relay.control.election import Candidacy, run_planner
from relay.control.host import RealHost
from relay.control.membership import Membership
from relay.control.planner.planner import Planner
from relay.control.planner.settings import Settings
from relay.placement.monitor import Observation
from relay.system.processes import LOOPBACK, Ports
from relay.testbed.emulator.network import EmulatedHost, Network, Topology
from relay.testbed.emulator.proxy import Proxy
from relay.testbed.profile import CITIES, load_profile
from relay.transport.tls import Credentials
from tools.certificates import issue

CHANGES = 5
NODES = {"gateway": "sydney", "head": "sydney", "tail": "brisbane"}


async def measure(etcd: Etcd, credentials: Credentials, ports: Ports, fault: str) -> list[float]:
    hosts = [EmulatedHost(name, site, None, ports.reserve()) for name, site in NODES.items()]
    servers = [
        EmulatedHost(m.name, site, f"{LOOPBACK}:{m.client_port}", None)
        for m, site in zip(etcd.members, CITIES, strict=False)
    ]
    await Proxy(Network(Topology(load_profile("harbourline"), (*hosts, *servers)))).listen()
    nodes = {}
    for number, host in enumerate(hosts):
        is_gateway = host.name == "gateway"
        member = Member(
            Peer(host.name, number, NODES[host.name], ""), "gateway" if is_gateway else "worker", 0, ""
        )
        machine = RealHost(credentials, etcd.endpoints, f"{LOOPBACK}:{host.proxy_port}")
        nodes[host.name] = Membership(machine, member, lambda _: None)
    await asyncio.gather(*(node.join() for node in nodes.values()))
    planner = Planner(Settings(layers=2, fingerprint="", stages=2, rings=1, sites=("sydney", "brisbane")))
    candidacy = Candidacy(planner, Observation)
    chores = [run_planner(nodes["gateway"], candidacy), *(node.run() for node in nodes.values())]
    tasks = [asyncio.create_task(chore) for chore in chores]
    await asyncio.sleep(3)
    leader = etcd.leader()
    if fault != "none":
        victim = leader if fault == "leader" else next(m for m in etcd.members if m is not leader)
        victim.process.send_signal(signal.SIGSTOP)
    timings_s = [await change(nodes["tail"]) for _ in range(CHANGES)]
    for task in tasks:
        task.cancel()
    await asyncio.gather(*(node.leave() for node in nodes.values()))
    return timings_s


async def change(tail: Membership) -> float:
    plan, began_s = tail.view.plans[0], time.monotonic()
    tail.publish(draining=not plan.draining)
    while tail.view.plans[0] == plan:
        tail.changed.clear()
        await tail.changed.wait()
    took_s = time.monotonic() - began_s
    await asyncio.sleep(1)
    return took_s


if __name__ == "__main__":
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger("warning"))
    for fault in ("none", "follower", "leader"):
        with tempfile.TemporaryDirectory() as folder, closing(Ports()) as ports:
            credentials = issue(Path(folder), "node", [LOOPBACK])
            with running_etcd(Path(folder), credentials) as etcd:
                first_s, *later_s = asyncio.run(measure(etcd, credentials, ports, fault))
        print(f"paused: {fault}; first change {first_s:.2f} s, later ones {statistics.median(later_s):.2f} s")
