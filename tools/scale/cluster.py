"""Real gateways and hollow machines on loopback, and the ways to lose some of them."""

import math
import secrets
import signal
import sys
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from relay.accounts.totals import Usage
from relay.cluster.cells import CELL_RINGS
from relay.control.links import MAX_DATAGRAM_LINKS
from relay.errors import UserError
from relay.gateway.status import Node
from relay.options import LiveOptions, arguments, flags
from relay.system.processes import NODE_ENVIRONMENT, PORT_BLOCKS, Ports, Process, ProcessGroup, last_line
from relay.testbed.cluster import probes
from tools.machines import Machine, Machines
from tools.scale.engine import BusyRing
from tools.scale.machines import RINGS, TO_LOSE
from tools.scale.options import SITES, Loss, Pace
from tools.scale.starving import STARVED_SHARE, held_to, with_descendants

PART = (sys.executable, "-m", "tools", "scale")
ENVIRONMENT = NODE_ENVIRONMENT | {"PYTHONPATH": str(Path(__file__).parents[2])}
STAGES = 4
MACHINES_A_PROCESS = 48
DATAGRAM_LINKS_A_PROCESS = 24  # From gateways. Each costs several times what a link by TCP does.
RINGS_A_SPARE = 6
FORMING_SUSPECT_S = 5  # Machines that start together in one process hold up each other's heartbeats.


class Layout(NamedTuple):
    rings: int
    gateways: int
    workers: int
    sites: tuple[str, ...]
    stages: int = STAGES

    @classmethod
    def of(cls, rings: int, gateways: int | None) -> "Layout":
        sites = SITES[: STAGES if rings <= CELL_RINGS else None]
        spares = max(math.ceil(rings / RINGS_A_SPARE), len(sites))
        return cls(
            rings, gateways or max(2 * math.ceil(rings / CELL_RINGS), 3), rings * STAGES + spares, sites
        )

    @property
    def hollow_processes(self) -> int:
        """A real machine has a loop of its own, so those that share one must not fill it."""
        if self.workers <= MAX_DATAGRAM_LINKS:
            return min(math.ceil(self.workers * self.gateways / DATAGRAM_LINKS_A_PROCESS), self.workers)
        return math.ceil(self.workers / MACHINES_A_PROCESS)


class Lost(NamedTuple):
    """Whose streams a loss concerns."""

    seeds: Collection[int] = ()
    urls: Collection[str] = ()


def _seeds_of(rings: Sequence[BusyRing]) -> set[int]:
    return {seed for ring in rings for seed in ring.seeds}


class HollowCluster:
    def __init__(self, folder: Path, layout: Layout, stack: ExitStack) -> None:
        self.folder, self.layout, self.api_keys = folder, layout, folder / "api-keys"
        self.gateways: list[Machine] = []
        self._machines = stack.enter_context(closing(Machines(folder)))
        self._ports = stack.enter_context(closing(Ports()))
        self._group = stack.enter_context(closing(ProcessGroup()))
        self._starving = stack.enter_context(ExitStack())
        self.hosts: dict[Path, Process] = {}  # Of hollow machines, by their folders.

    def start_gateways(self, tenants: int, options: Sequence[str]) -> None:
        """`options` are for every gateway."""
        layout, sites = self.layout, self.layout.sites
        self.api_keys.write_text("".join(f"sk-{secrets.token_hex(16)} t{n}\n" for n in range(tenants)))
        ours = flags(
            stages=layout.stages, rings=layout.rings, site=sites[0], suspect_after_s=FORMING_SUSPECT_S
        )
        options = [*options, *flags(api_keys=self.api_keys)]
        self.gateways.append(first := self._machines.serve("toy", "--no-worker", *ours, *options))
        token = first.token("--gateway")
        for number in range(1, layout.gateways):
            theirs = flags(gateway=True, no_worker=True, site=sites[number % len(sites)])
            self.gateways.append(self._machines.join(f"gateway-{number}", token, *theirs, *options))
        self.wait_until(lambda: all(each.has_said("This machine is") for each in self.gateways))

    def start_workers(self, pace: Pace, first_port: int | None, processes: int | None = None) -> None:
        token, workers = self.gateways[0].token(), self.layout.workers
        processes = min(processes or self.layout.hollow_processes, workers)
        for number in range(processes):
            first, stop = workers * number // processes, workers * (number + 1) // processes
            folder, turn = self.folder / f"hollow-{number}", first % len(self.layout.sites)
            sites = ",".join(self.layout.sites[turn:] + self.layout.sites[:turn])
            port = first_port + 2 * first if first_port else self._ports.reserve(PORT_BLOCKS) + 1
            own = flags(count=stop - first, sites=sites, state_dir=folder, node_port=port)
            self.hosts[folder] = self.spawn(folder.name, "machines", token, *own, *arguments(pace))

    def spawn(self, label: str, *part: str) -> Process:
        return self._group.spawn([*PART, *part], self.folder / f"{label}.log", ENVIRONMENT)

    def wait_until(self, condition: Callable[[], object]) -> None:
        """Raises UserError if the time runs out, or if a process that we started has ended."""
        logs = {each.log: each.process for each in self.gateways}
        logs |= {folder.with_suffix(".log"): process for folder, process in self.hosts.items()}

        def holds() -> object:
            for log, process in logs.items():
                if process.poll() is not None:
                    raise UserError(f"{log.stem} has ended: {last_line(log)}")
            return condition()

        self._machines.wait_until(holds)

    def end_forming(self) -> None:
        """From now on, failures are detected as soon as by default."""
        told = self.gateways[0].operate("config", "set", f"suspect-after-s={LiveOptions.suspect_after_s}")
        if told.returncode:
            raise UserError(told.stderr.strip())

    def usage(self) -> list[Usage]:
        done = self.gateways[0].operate("usage", "--json", "--strict")
        if done.returncode:
            raise UserError(done.stderr.strip())
        return msgspec.json.decode(done.stdout, type=list[Usage])

    def progress(self) -> tuple[int, int]:
        """The rings that serve, and the workers that are registered."""
        if not (status := probes.status(self.gateways[0].url)):
            return 0, 0
        serving = sum(ring.state == "serving" for ring in status.rings)
        return serving, len({node.name for node in status.nodes if node.role in ("stage", "spare")})

    def lapses(self) -> int:
        """How many times a coordinator's lease has lapsed, or a worker has been given up."""
        logs = [(each.folder.logs / "gateway.log").read_text() for each in self.gateways]
        return sum(log.count("lease lapsed") + log.count("worker given up") for log in logs)

    def prepare_loss(self, what: Loss, streams: int) -> Callable[[], Lost | None]:
        """Choosing takes a moment, so it is done beforehand.

        What it returns does nothing unless half of `streams` are running, and some can be bystanders.
        """
        workers, sound = list[Node](), list[Node]()

        def has_a_sound_stage() -> bool:
            workers[:] = [node for node in self.gateways[0].nodes().values() if node.role != "gateway"]
            sound[:] = [x for x in workers if x.stage == self.layout.stages // 2 and x.health == "healthy"]
            return bool(sound)

        self.wait_until(has_a_sound_stage)
        pool = sound[-1].pool
        cell = [node.name for node in workers if node.pool == pool]
        is_only_cell = len(cell) == len(workers)
        if what in ("cell", "time") and is_only_cell:
            raise UserError(
                "this cluster has only one cell, so none could take its streams; give more --rings"
            )

        def lose() -> Lost | None:
            busy = self._busy_rings()
            if 2 * sum(len(ring.settled) for ring in busy) < streams:
                return None
            rings = [ring for ring in busy if ring.stages[0] in cell]
            ways: dict[str, Callable[[], Lost | None]] = {
                "stage": lambda: self._lose_stage(rings, is_only_cell=is_only_cell),
                "cell": lambda: self._lose_cell(cell, rings),
                "coordinator": self._lose_coordinator,
                "gateway": self._lose_gateway,
                "etcd": self._lose_etcd,
                "time": lambda: self._starve_cell(pool, rings),
            }
            return ways[what]()

        return lose

    def _busy_rings(self) -> list[BusyRing]:
        """As they are now, since a false alarm may have changed a ring or moved its streams."""
        files = [folder / RINGS for folder in self.hosts]
        for file, process in zip(files, self.hosts.values(), strict=True):
            file.unlink(missing_ok=True)
            process.send_signal(signal.SIGUSR1)
        self.wait_until(lambda: all(file.exists() for file in files))
        return [
            ring for file in files for ring in msgspec.json.decode(file.read_bytes(), type=list[BusyRing])
        ]

    def _power_off(self, workers: Sequence[str]) -> None:
        for folder, process in self.hosts.items():
            (folder / TO_LOSE).write_text("\n".join(workers))
            process.send_signal(signal.SIGUSR2)

    def _lose_stage(self, rings: Sequence[BusyRing], *, is_only_cell: bool) -> Lost | None:
        """The middle one of the cell's busiest ring. If there are other cells, only they are bystanders."""
        if not (busiest := max(rings, key=lambda ring: len(ring.settled), default=None)):
            return None
        has_bystanders = any(seed not in busiest.seeds for ring in rings for seed in ring.settled)
        if is_only_cell and self.layout.rings > 1 and not has_bystanders:
            return None
        self._power_off([busiest.stages[len(busiest.stages) // 2]])
        return Lost(_seeds_of([busiest] if is_only_cell else rings))

    def _lose_cell(self, cell: Sequence[str], rings: Sequence[BusyRing]) -> Lost:
        self._power_off(cell)
        return Lost(_seeds_of(rings))

    def _starve_cell(self, pool: str | None, rings: Sequence[BusyRing]) -> Lost:
        """Until `mend`."""
        configs = ((each, each.folder.node_config().pools) for each in self.gateways)
        starved = [each for each, pools in configs if any(one.id == pool and one.is_held for one in pools)]
        self._starving.enter_context(
            held_to(STARVED_SHARE, with_descendants(each.process.pid for each in starved))
        )
        return Lost(_seeds_of(rings), [each.url for each in starved])

    def mend(self) -> None:
        self._starving.close()

    def _lose_coordinator(self) -> Lost | None:
        if not (coordinator := self.gateways[0].child("gateway")):
            return None
        coordinator.kill()
        return Lost(urls=[self.gateways[0].url])

    def _lose_gateway(self) -> Lost:
        (gateway := self.gateways.pop(0)).power_off()  # The founder, which is the likeliest to lead etcd.
        return Lost(urls=[gateway.url])

    def _lose_etcd(self) -> Lost:
        """Every member is stopped for good, since an agent would restart one that was killed."""
        for gateway in self.gateways:
            for process in psutil.Process(gateway.process.pid).children():
                with suppress(psutil.Error):
                    if process.name() == "etcd":
                        process.suspend()
        return Lost()
