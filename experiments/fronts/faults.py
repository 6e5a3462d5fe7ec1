"""What stock clients see, through a front, as a gateway loses its process, its machine and its city.

    sudo .venv/bin/python -m experiments.fronts.faults [--clients 60] [--stage-in-city]

Real `serve` and `join` commands run in four network namespaces, with harbourline's delays. Sydney, Melbourne
and Perth each have a gateway. The front and its clients are in Brisbane. It prefers Perth's gateway, which
founded the cluster, and which is the one that is struck.
"""

import argparse
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from functools import partial
from itertools import pairwise

import psutil

from relay.system.processes import temporary_folder
from relay.testbed.profile import load_profile
from relay.testbed.wan.network import Wan, running_wan
from tests.agent.machines import voters
from tests.gateway.readings import connect, metric
from tests.gateway.stock_clients import harmed, stock_load
from tools.machines import Machine, Machines

HOME, STRUCK = "brisbane", "perth"
TOKENS, BEFORE_S, AFTER_S, SETTLING_S = 120, 6, 16, 5


class Cities:
    def __init__(self, wan: Wan, machines: Machines, *, stage_in_city: bool) -> None:
        self._wan, self._machines = wan, machines
        ring = ["sydney", STRUCK if stage_in_city else "melbourne", HOME]
        gateway = "--no-worker", "--front-processes=1"
        serve = partial(machines.serve, "toy", f"--sites={','.join(ring)}", "--rings=1", *gateway)
        self.gateways = {STRUCK: self._start(STRUCK, serve)}
        token = self.gateways[STRUCK].token("--gateway")
        for site in ("sydney", "melbourne"):
            self.gateways[site] = self._start(
                site, partial(machines.join, site, token, "--gateway", *gateway)
            )
        for site in dict.fromkeys([*ring, "melbourne"]):  # Melbourne's is a spare, if it is no stage.
            cost = "--layer-step-ms=2.5", "--layer-row-us=20"
            self._start(site, partial(machines.join, f"{site}-worker", token, *cost))
        join = partial(machines.join, "front", self.gateways[STRUCK].token("--front"), "--front")
        self.front = self._start(HOME, partial(join, "--front-processes=2"), STRUCK)

    def _start(self, city: str, start: Callable[..., Machine], site: str | None = None) -> Machine:
        with self._wan.entered(city):
            return start(f"--site={site or city}", f"--advertise={self._wan.places.address(city)}")

    def settle(self) -> None:
        def is_sound(site: str) -> bool:
            with self._wan.entered(site):
                return self.gateways[site].is_serving() and len(voters(self.gateways[site])) == 3

        self._machines.wait_until(lambda: all(map(is_sound, self.gateways)) and self.front.is_serving())
        time.sleep(SETTLING_S)

    @contextmanager
    def coordinator_signalled(self, number: signal.Signals) -> Iterator[None]:
        with self._wan.entered(STRUCK):
            pid = self.gateways[STRUCK].nodes()[f"{self.gateways[STRUCK].name}-gateway"].pid
        os.kill(pid, number)
        yield
        if number == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)

    @contextmanager
    def machine_lost(self) -> Iterator[None]:
        """Its processes are frozen, and not killed, so that nothing tells their peers."""
        agent = psutil.Process(self.gateways[STRUCK].process.pid)
        for process in (agent, *agent.children(recursive=True)):
            process.suspend()
        yield
        for process in (*agent.children(recursive=True), agent):
            process.kill()
        with self._wan.entered(STRUCK):
            self._machines.reboot(self.gateways[STRUCK])

    @contextmanager
    def city_cut_off(self) -> Iterator[None]:
        for loss_percent in (100, 0):
            self._wan.set(STRUCK, None, loss_percent=loss_percent)
            self._wan.set(None, STRUCK, loss_percent=loss_percent)
            if loss_percent:
                yield


def measure(name: str, cities: Cities, fault: AbstractContextManager[None], clients: int) -> None:
    cities.settle()
    with connect(cities.front.url) as http:
        carried = metric(http, "relay:carried_streams_total")
        with stock_load(cities.front.url, clients, TOKENS) as calls:
            time.sleep(BEFORE_S)
            began_s = time.monotonic()
            with fault:
                time.sleep(AFTER_S)
        carried = metric(http, "relay:carried_streams_total") - carried
    failed = harmed(calls, TOKENS)
    gaps = (gap for call in calls if call.is_streamed for gap in pairwise(call.times_s))
    gap_s = max(stop_s - start_s for start_s, stop_s in gaps if stop_s > began_s)
    counts = f"{len(calls):5} requests, {carried:4.0f} carried, {len(failed)} failed or inexact"
    print(f"{name:<14}{counts}, longest gap {gap_s:.2f} s", *{call.error for call in failed}, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clients", type=int, default=60)
    parser.add_argument("--stage-in-city", action="store_true")
    given = parser.parse_args()
    with (
        running_wan(load_profile("harbourline")) as wan,
        temporary_folder("-relay") as folder,
        closing(Machines(folder)) as machines,
        wan.entered(HOME),
    ):
        cities = Cities(wan, machines, stage_in_city=given.stage_in_city)
        faults = {
            "no fault": nullcontext(),
            "coordinator killed": cities.coordinator_signalled(signal.SIGKILL),
            "coordinator paused": cities.coordinator_signalled(signal.SIGSTOP),
            "machine lost": cities.machine_lost(),
        }
        for name, fault in (
            {"city cut off": cities.city_cut_off()} | ({} if given.stage_in_city else faults)
        ).items():
            measure(name, cities, fault, given.clients)


if __name__ == "__main__":
    main()
