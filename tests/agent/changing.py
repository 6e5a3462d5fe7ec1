"""A real cluster whose models are changed under load, and the faults that may meet a change."""

import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import httpx
import psutil

from relay.cluster.catalog import Catalog
from relay.model.checkpoint import TOY
from relay.system.processes import RELAY
from tests.agent.machines import is_whole, power_off
from tests.gateway.stock_clients import MESSAGES, Call, unsplit_text
from tools.machines import WAIT_TIMEOUT_S, Machine, Machines

SIBLING = TOY / "sibling"  # It has the toy's tokenizer, so nothing but its tokens would betray a mixture.
TOKENS = 48
COST = "--layer-step-ms=4"  # So that each stream lasts for seconds.
NO_WORKER = "--no-worker", "--front-processes=1"

# Each is true of the catalog from that step of a replacement on.
STEPS: dict[str, Callable[[Catalog, str], bool]] = {
    "recorded": lambda catalog, pool: True,
    "moving": lambda catalog, pool: any(each.pool == pool for each in catalog.assignments.values()),
    "switched": lambda catalog, pool: pool in catalog.current,
    "closed": lambda catalog, pool: list(catalog.live) == [pool],
}
VICTIMS = "command", "gateway", "coordinators", "moving worker", "old worker"


class Changing:
    """Three gateways, three workers for a ring of one stage, and a front on a machine of its own."""

    def __init__(self, machines: Machines) -> None:
        self.machines, first = machines, machines.serve("toy", "--rings=1", *NO_WORKER)
        token = first.token("--gateway")
        self.gateways = [first, *(machines.join(each, token, "--gateway", *NO_WORKER) for each in "bc")]
        self.workers = [machines.join(f"worker-{each}", token, COST) for each in range(3)]
        self.front = machines.join("front", first.token("--front"), "--front", "--front-processes=1")
        self.settle()

    @property
    def catalog(self) -> Catalog:
        return max((each.folder.roster.catalog for each in self.gateways), key=lambda each: each.version)

    def settle(self) -> None:
        def is_at_rest() -> bool:
            catalog, pools = self.catalog, [node.pool for node in self.front.nodes().values() if node.pool]
            is_full = (
                len(pools) == len(self.workers)
                and set(pools) == catalog.live.keys() == catalog.current.keys()
            )
            return is_full and is_whole(self.gateways) and self.front.is_serving()

        self.machines.wait_until(is_at_rest)

    def replace_despite(self, model: Path, step: str, victim: str) -> float:
        """Returns when the command did, or if it was killed, when the cluster came to rest."""
        before, first = self.catalog.pools.keys(), min(self.gateways, key=lambda each: each.name)
        [old] = (node.name for node in first.nodes().values() if node.role == "stage")
        words = [*RELAY, "model", "replace", "toy", str(model), f"--state-dir={first.folder.path}"]
        with subprocess.Popen(words, stdout=subprocess.DEVNULL) as command:
            self.machines.wait_until(lambda: self.catalog.pools.keys() - before or command.poll())
            [pool] = self.catalog.pools.keys() - before
            self.machines.wait_until(lambda: STEPS[step](self.catalog, pool))
            others = (each for each in self.workers if each.name != old)
            moving = min(others, key=lambda each: (self._assignment_of(each) != pool, each.name))
            if victim == "command":
                command.kill()
            elif victim == "coordinators":
                for gateway in self.gateways:
                    _kill_coordinator(gateway)
            else:
                worker = (
                    moving if victim == "moving worker" else next(w for w in self.workers if w.name == old)
                )
                self._cut_power(first if victim == "gateway" else worker)  # The first takes each step, too.
            code, ended_s = command.wait(WAIT_TIMEOUT_S), time.monotonic()
        self.settle()
        assert list(self.catalog.current) == [pool] and (code == 0 or victim in ("command", "gateway"))
        return time.monotonic() if code else ended_s

    def _assignment_of(self, worker: Machine) -> str | None:
        return assignment.pool if (assignment := self.catalog.assignments.get(worker.name)) else None

    def _cut_power(self, machine: Machine) -> None:
        """For long enough to be missed."""
        power_off(self.machines, machine)
        self.machines.wait_until(
            lambda: (nodes := self.front.nodes()) and not any(machine.name in each for each in nodes)
        )
        self.machines.reboot(machine)


def _kill_coordinator(gateway: Machine) -> None:
    if coordinator := gateway.child("gateway"):
        with suppress(psutil.Error):
            coordinator.kill()


def ask(url: str, name: str = "toy") -> httpx.Response:
    body = {"model": name, "messages": MESSAGES, "seed": 0, "max_tokens": TOKENS}
    return httpx.post(f"{url}/v1/chat/completions", json=body, timeout=None, trust_env=False)


def text_of(reply: httpx.Response) -> str:
    return str(reply.json()["choices"][0]["message"]["content"])


def serves(url: str, model: Path, name: str = "toy") -> bool:
    return text_of(ask(url, name)) == unsplit_text(0, TOKENS, model)


def change(machine: Machine, *words: object) -> None:
    done = machine.operate("model", *map(str, words))
    assert done.returncode == 0, done.stderr


def harmed_by_change(calls: list[Call], old: Path, new: Path, changed_s: float) -> list[Call]:
    """Each must have one model's own text, and those sent after the change, the new one's."""
    return [
        call
        for call in calls
        if call.error
        or all(
            call.text != unsplit_text(call.seed, TOKENS, each)
            for each in (new, old)[: 1 + (call.times_s[0] < changed_s)]
        )
    ]
