"""33 rings in the simulator: time to plan, time to replan after a city is lost, and what etcd hears.

Seconds are virtual, except for the planner's own processor time. See journal/planning.md.
"""

import time
import timeit
from itertools import pairwise

from relay.cluster.plan import View
from relay.control.planner.planner import Planner
from relay.control.planner.settings import Settings
from relay.placement.monitor import Observation
from tools.simulator import Simulation
from tools.simulator.invariants import FINGERPRINT

RINGS, GATEWAYS, SPAN_S = 33, 4, 10


def cluster(spares: int = 1, standby: bool = False) -> Simulation:
    return Simulation(rings=RINGS, spares=spares, standby=standby, gateway_count=GATEWAYS)


def time_to_plan() -> None:
    sim = cluster()
    print(f"{len(sim.workers)} workers: every ring admits after {sim.clock.now_s:.2f} s")
    settings = Settings(layers=4, fingerprint=FINGERPRINT, rings=RINGS, sites=sim.profile.sites)
    view = sim.etcd.view
    for name, seen in (("from nothing", View(view.members)), ("with nothing to do", view)):
        runs = timeit.repeat(
            lambda v=seen: Planner(settings).decide(v, Observation(), 0), timer=time.process_time, number=1
        )
        print(f"  one decision {name}: {1000 * min(runs):.1f} ms of processor")


def etcd_rate(streams: int) -> None:
    sim = cluster()
    sim.run_for(2)
    before = sim.etcd.requests
    for number in range(streams):
        sim.submit([1 + number % 60, 1 + number // 60 % 60], max_tokens=200)
    sim.run_for(SPAN_S)
    tokens_s = sum(len(stream.tokens) for stream in sim.streams) / SPAN_S
    print(
        f"{streams} streams, {tokens_s:.0f} tokens/s: {(sim.etcd.requests - before) / SPAN_S:.1f} requests/s"
    )


def lose_city(site: str, spares: int, standby: bool) -> None:
    sim = cluster(spares, standby)
    streams = [
        sim.submit([1 + number % 60, 1 + number // 60], max_tokens=150) for number in range(10 * RINGS)
    ]
    sim.run_for(2)
    lost_s, planner, version = sim.clock.now_s, sim.etcd.planner, sim.etcd.view.written_version
    for name in (*sim.workers, *sim.gateways):
        if sim.node(name).process.site == site:
            sim.crash(name, power_loss=True)
    survivors = sum(worker.process.alive for worker in sim.workers.values())
    rings = min(RINGS, survivors // sim.stages)

    def rings_elsewhere() -> int:
        return sum(all(spec.worker.site != site for spec in plan.stages) for plan in sim.plans.values())

    sim.run_until(lambda: rings_elsewhere() >= rings)
    replanned_s = sim.clock.now_s - lost_s
    sim.finish()
    assert all(stream.tokens == sim.unsplit(stream.job) for stream in streams)
    gap_s = max(b - a for s in streams for a, b in pairwise(s.arrivals_s))
    print(
        f"lose {site} (planner in {planner.site}), {spares} spares a city, standby {standby}: "
        f"{rings} rings after {replanned_s:.1f} s and {sim.etcd.view.written_version - version} plans, "
        f"longest gap {gap_s:.1f} s"
    )


if __name__ == "__main__":
    time_to_plan()
    for streams in (0, 330, 3300):
        etcd_rate(streams)
    for arguments in (("perth", 11, False), ("perth", 1, True), ("perth", 1, False), ("sydney", 11, False)):
        lose_city(*arguments)
