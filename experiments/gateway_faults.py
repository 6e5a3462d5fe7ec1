"""Three gateways made by `serve` and `join`, on loopback, losing processes and disks while they stream.

    .venv/bin/python -m experiments.gateway_faults [--seed 5]

After each fault it waits until all three serve and vote again, and says how long that took. Every token is
compared with the reference. The clients do not resume, so one whose own gateway is struck counts as cut off.
"""

import argparse
import random
import shutil
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import httpx
import psutil

from tests.agent.machines import is_whole, power_off
from tests.gateway.readings import Reading, connect, reference
from tools.machines import Machine, Machines

STREAMS, TOKENS = 4, 300
PAUSE_S = 7.0  # Longer than a lease.
NOTICE_S = 1.5
RECOVERY_LIMIT_S = 70.0


def processes(machine: Machine, name: str | None = None) -> list[psutil.Process]:
    agent = psutil.Process(machine.process.pid)
    return [each for each in (agent, *agent.children(recursive=True)) if name in (None, each.name())]


def pause(paused: list[psutil.Process]) -> None:
    for process in paused:
        process.suspend()
    time.sleep(PAUSE_S)
    for process in paused:
        process.resume()


def kill_etcd(*struck: Machine, wipe: bool) -> None:
    for machine in struck:
        for process in processes(machine, "etcd"):
            process.suspend()
            if wipe:
                shutil.rmtree(machine.folder.etcd)
            process.kill()


def faults(machines: Machines, gateways: list[Machine]) -> dict[str, Callable[[Machine, Machine], object]]:
    """Each takes a gateway drawn at random, and the next one."""

    def empty_disk(machine: Machine) -> None:
        power_off(machines, machine)
        shutil.rmtree(machine.folder.path)
        machines.reboot(machine)
        machines.wait_until(
            lambda: machine.folder.identity and machine.name in machine.folder.roster.gateways
        )

    def terminate(machine: Machine) -> None:
        machine.process.terminate()
        assert machine.process.wait(RECOVERY_LIMIT_S) == 0
        machines.reboot(machine)

    return {
        "one machine reboots": lambda one, _: machines.reboot(one),
        "one machine pauses": lambda one, _: pause(processes(one)),
        "one etcd is killed": lambda one, _: kill_etcd(one, wipe=False),
        "two machines reboot": lambda *two: [machines.reboot(each) for each in two],
        "one etcd loses its disk": lambda one, _: kill_etcd(one, wipe=True),
        "one agent pauses": lambda one, _: pause(processes(one)[:1]),
        # On an empty disk, the first machine's command would found another cluster.
        "a joiner loses its whole disk": lambda one, other: empty_disk(other if one is gateways[0] else one),
        "all three reboot": lambda *_: [machines.reboot(each) for each in gateways],
        "two etcds lose their disks": lambda *two: kill_etcd(*two, wipe=True),
        "one etcd pauses": lambda one, _: pause(processes(one, "etcd")),
        "one machine gets SIGTERM": lambda one, _: terminate(one),
    }


def stream_for_ever(urls: list[str], seed: int, expected: list[int], outcomes: Counter[str]) -> None:
    while True:
        try:
            with connect(random.choice(urls)) as http:
                reading = Reading(http, max_tokens=TOKENS, seed=seed, speculation="off")
                try:
                    reading.until()
                finally:
                    outcomes["WRONG"] += reading.tokens != expected[: len(reading.tokens)]
            outcomes["exact" if reading.done else "ended with an error"] += 1
        except httpx.HTTPError as error:
            outcomes["cut off" if isinstance(error, httpx.RemoteProtocolError) else "refused"] += 1
            time.sleep(0.3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=5)
    draws, outcomes = random.Random(parser.parse_args().seed), Counter[str]()
    expected = [reference(TOKENS, seed=seed) for seed in range(STREAMS)]
    with tempfile.TemporaryDirectory("-relay") as folder, closing(Machines(Path(folder))) as machines:
        first = machines.serve("toy", "--stages=2", "--rings=1", "--site=a", "--layer-step-ms=1")
        token = first.token("--gateway")
        gateways = [first, *(machines.join(site, token, "--gateway", f"--site={site}") for site in "bc")]
        machines.wait_until(lambda: is_whole(gateways))
        for seed in range(STREAMS):
            arguments = [each.url for each in gateways], seed, expected[seed], outcomes
            threading.Thread(target=stream_for_ever, args=arguments, daemon=True).start()
        for name, strike in faults(machines, gateways).items():
            stamp, which = first.folder.roster.etcd_stamp, draws.randrange(3)
            strike(gateways[which], gateways[(which + 1) % 3])
            began_s = time.monotonic()
            time.sleep(NOTICE_S)
            machines.wait_until(lambda: is_whole(gateways) and len(first.nodes()) == 6, RECOVERY_LIMIT_S)
            afresh = ", with etcd started afresh" if first.folder.roster.etcd_stamp != stamp else ""
            print(f"{name:<32}whole within {time.monotonic() - began_s:4.1f} s{afresh}", flush=True)
    print(dict(outcomes))


if __name__ == "__main__":
    main()
