"""A simulated cluster, laid out as `relay up` would, and what a test can do to it."""

import atexit
import random
import signal
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import product
from random import Random
from typing import ClassVar, Literal

import structlog
from msgspec.structs import replace
from structlog.typing import EventDict

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.cluster.plan import Member, Peer, Plan
from relay.control.keys import drain_key
from relay.control.planner.footprint import Footprint
from relay.control.planner.settings import Settings
from relay.errors import UserError
from relay.grammar.constraint import Constraints
from relay.model.checkpoint import Checkpoint
from relay.options import LiveOptions, ServingOptions
from relay.placement.timing import Timing
from relay.ring.messages import Cost, Job, RingStatus
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.distilled.file import read_drafter
from relay.testbed.profile import DEFAULT_PROFILE, Profile, load_profile
from relay.worker.coordinators import Cell
from relay.worker.loading import Loaded, load
from relay.worker.modelled_cost import ModelledCost
from relay.worker.stage_runner import StageRunner
from relay.worker.watchdog import UnfitError
from tools.simulator.client import Stream
from tools.simulator.disk import VirtualDisk
from tools.simulator.etcd import Etcd
from tools.simulator.invariants import FINGERPRINT
from tools.simulator.models import timeless_constraints, tiny_checkpoint, unsplit
from tools.simulator.network import Direction, Network
from tools.simulator.nodes import Front, Gateway, Worker, cell_of
from tools.simulator.virtual_time import Clock, SimulationError, raise_failure

PAGE_BYTES, LEAST_PAGES = 2**18, 12  # As the planner is told. Weights take no memory.
FOOTPRINT = Footprint(stage_slot_bytes=PAGE_BYTES // PAGE_SLOTS)
LAYER_BYTES = 2**40  # Where they do: more than any KV cache.
PATIENCE_S = 600.0
RESTART_S = 3.0  # For a supervisor to start a node again.


@dataclass(kw_only=True)
class Simulation:
    """Ready to serve once it has been made. Only one runs at a time: making the next ends the last."""

    _latest: ClassVar["Simulation | None"] = None

    seed: int = 0
    stages: int = 4
    rings: int | None = (
        1  # With None there are machines for one, and the planner decides, as in `relay serve`.
    )
    spares: int = 1  # In each city.
    # Off as `ServingOptions.standby` is, which says why. See journal/twins.md.
    standby: bool = False
    names_sites: bool = True  # As `--sites` does. Otherwise the planner makes the shortest rings.
    gateway_count: int = 1  # One to a city, in turn.
    # Likewise. With none, clients call the coordinators themselves, which is quicker to run.
    front_count: int = 0
    cells: int = 1  # Each has all the above but the fronts. `etcd`, `plans` and `stage` are the first's.
    profile: Profile = field(default_factory=lambda: load_profile(DEFAULT_PROFILE))
    speculation: SpeculationConfig = field(default_factory=SpeculationConfig)
    checkpoint: Checkpoint = field(default_factory=tiny_checkpoint)
    after_loading: Callable[[range, Loaded], Loaded] = lambda _layers, loaded: loaded
    constraints: Callable[["Simulation"], Constraints] | None = None  # For each worker.
    poison: bool = True
    capacity_pages: int = 2048
    pages_of: Callable[[str], int] = lambda _name: 2**20  # The KV cache that each machine has memory for...
    slowness_of: Callable[[str], float] = lambda _name: 1  # ...and its costs, over the profile's.
    # Otherwise a machine has memory for only its own stage's layers, so that no ring can do without it.
    holds_any_layers: bool = True
    disk_bytes: int = 2**30
    stall_s: float = ServingOptions.stall_s
    max_queue_s: float = ServingOptions.max_queue_s
    min_stream_speed: float = 0
    suspect_after_s: float = ServingOptions.suspect_after_s
    # Off, so that a test can break a ring with one cut, as several would where links are forwarded.
    forwards: bool = False
    dials_only: Callable[[str], bool] = lambda _name: False  # Of a worker. Needs `forwards`.
    tell: Callable[[str], object] | None = None  # It is given what the nodes log.

    def __post_init__(self) -> None:
        _end_latest()
        Simulation._latest = self
        _overhear_logs()
        random.seed(self.seed)  # The nodes draw their pauses between retries from it.
        self.clock, self.rng = Clock(), Random(self.seed)
        self.network = Network(self.clock, self.profile, self.rng)
        self.network.forwards = self.forwards
        self.network.dials_only = lambda name: name in self.workers and self.dials_only(name)
        self.etcd = Etcd(self.network)
        # Each stands for a prefix.
        self.etcds = {"": self.etcd} | {
            f"cell{number}": Etcd(self.network) for number in range(1, self.cells)
        }
        self.workers: dict[str, Worker] = {}  # The latest life under each name.
        self.disks: dict[str, VirtualDisk] = defaultdict(partial(VirtualDisk, self.clock))
        self.gateways: dict[str, Gateway] = {}
        self.fronts: dict[str, Front] = {}
        self.streams: list[Stream] = []
        self.every_gateway: list[Gateway] = []  # Earlier lives too.
        sites = self.profile.sites
        for cell in self.etcds:
            self._start_cell(f"{cell}." if cell else "")
        self.run_until(lambda: self.is_whole, "the rings to form")
        for number in range(self.front_count):
            self.start_front(f"front-{number}", sites[number % len(sites)])
        for front in self.fronts.values():
            self.run_until(front.has_a_coordinator.is_set, "the fronts to reach a coordinator")

    def _start_cell(self, prefix: str) -> None:
        sites = self.profile.sites
        for number in range(self.gateway_count):
            self.start_gateway(f"{prefix}gateway-{number}", sites[number % len(sites)])
        ring = [sites[stage % len(sites)] for stage in range(self.stages)]
        for number, site in enumerate([*ring * (self.rings or 1) * (1 + self.standby), *sites * self.spares]):
            self.start_worker(f"{prefix}{site}-{number}", site)

    @property
    def names(self) -> list[str]:
        """Of every node."""
        return [*self.workers, *self.gateways, *self.fronts]

    @property
    def plans(self) -> dict[int, Plan]:
        """Of the rings that exist."""
        return {ring: plan for ring, plan in self.etcd.view.plans.items() if plan.stages}

    @property
    def is_whole(self) -> bool:
        """Whether every live gateway would admit a request to every ring."""
        live = [g.placer.monitor.rings for g in self.gateways.values() if g.process.alive]
        count = self.rings * (1 + self.standby) if self.rings else max(len(self.plans), 1)
        return all(len(each) == count and all(ring.takes("start") for ring in each.values()) for each in live)

    @property
    def statuses(self) -> list[RingStatus]:
        """The last word heard from each generation of each ring."""
        heard = (status for gateway in self.every_gateway for status in gateway.placer.statuses.values())
        return list({s.generation: s for s in sorted(heard, key=lambda s: s.tally.committed)}.values())

    def node(self, name: str) -> Worker | Gateway | Front:
        return self.workers.get(name) or self.fronts.get(name) or self.gateways[name]

    def stage(self, stage: int, ring: int = 0) -> str:
        """The name of the worker in a stage."""
        return self.plans[ring].stages[stage].worker.name

    def between_cities(self, source: str | None, target: str | None) -> list[Direction]:
        """Every path from one city to another. None is every city."""
        processes = [
            self.etcd.process,
            *(self.node(name).process for name in self.names),
        ]
        return [
            (a.name, b.name)
            for a, b in product(processes, repeat=2)
            if a.site != b.site and source in (None, a.site) and target in (None, b.site)
        ]

    def submit(self, prompt: Sequence[int], max_tokens: int) -> Stream:
        return self.submit_job(Job("tenant", tuple(prompt), max_tokens, Sampling(self.rng.getrandbits(64))))

    def submit_job(self, job: Job, after_s: float = 0, *, retries: bool = True) -> Stream:
        at_s, context = self.clock.now_s + after_s, self.checkpoint.config.context
        self.streams.append(Stream(job, self.clock, self._pick_gateway, at_s, retries, context))
        return self.streams[-1]

    def unsplit(self, job: Job) -> list[int]:
        return unsplit(self.checkpoint, job)

    def run_for(self, duration_s: float) -> None:
        self.clock.run_until(lambda: False, self.clock.now_s + duration_s)

    def run_until(
        self, condition: Callable[[], object], what: str = "it", limit_s: float = PATIENCE_S
    ) -> None:
        if not self.clock.run_until(condition, self.clock.now_s + limit_s):
            raise SimulationError(f"waited {limit_s:g} s in vain for {what}")

    def finish(self, limit_s: float = PATIENCE_S) -> None:
        deadline_s = self.clock.now_s + limit_s
        for number, stream in enumerate(self.streams):
            self.run_until(stream.ended, f"stream {number} to end", deadline_s - self.clock.now_s)

    def crash(self, name: str, *, power_loss: bool = False) -> None:
        self.network.kill(self.node(name).process, power_loss=power_loss)
        if power_loss:
            self.disks[name].lose_power(Random(self.seed))

    def restart(self, name: str) -> None:
        """Start a dead node again, with nothing but its stored pages."""
        process = self.node(name).process
        if not process.alive:
            start = self.start_front if name in self.fronts else self.start_gateway
            (self.start_worker if name in self.workers else start)(name, process.site)

    def drain(self, name: str) -> None:
        """Send a worker SIGTERM. It exits once it is not needed, or at once if it has not yet joined.

        A coordinator hands its streams over, and a front's time to drain runs out at once. Neither exits.
        """
        process = self.node(name).process
        if name in self.gateways:
            process.after(0, self.gateways[name].drain)
        elif name in self.fronts:
            process.after(0, self.fronts[name].shut_down)
        elif handler := process.loop.signal_handlers.get(signal.SIGTERM):
            process.after(0, handler)
        else:
            self.crash(name)

    def ask_to_drain(self, name: str) -> None:
        """As `relay drain` does. The worker stays."""
        self.etcd.put(drain_key(self.workers[name].membership.member.peer), b"")

    def start_worker(self, name: str, site: str, *, mismatched: bool = False) -> None:
        def load_layers(layers: range, capacity_pages: int) -> Loaded:
            file, serving = read_drafter(self.checkpoint), ServingOptions(speculation=self.speculation.mode)
            loaded = load(self.checkpoint, file, layers, capacity_pages, serving, poison=self.poison)
            return self.after_loading(layers, loaded)

        me = replace(
            self._member(name, site, "worker"), fingerprint="weights=other" if mismatched else FINGERPRINT
        )
        constraints = self.constraints(self) if self.constraints else timeless_constraints(self.checkpoint)
        runner = StageRunner(
            load_layers,
            self.speculation,
            ModelledCost(me.layer_cost),
            constraints,
            self.disk_bytes,
            me.fingerprint,
        )
        self.workers[name] = Worker(
            self.etcds[cell_of(name)],
            me,
            Cell(cell := cell_of(name), lambda: [each for each in self.gateways if cell_of(each) == cell]),
            self.checkpoint.config,
            self._footprint,
            runner,
            self.suspect_after_s,
            self.disks[name],
        )
        if mismatched:
            self.network.strangers.add(self.workers[name].process)
            self.workers[name].membership.has_joined.set()  # As if it had come first, and not been refused.
        self._supervise(self.workers[name], may_be_refused=mismatched)

    def start_gateway(self, name: str, site: str) -> None:
        settings = Settings(
            layers=self.checkpoint.config.layers,
            fingerprint=FINGERPRINT,
            stages=self.stages,
            rings=self.rings,
            standby=self.standby,
            sites=self.profile.sites if self.names_sites else (),
            footprint=self._footprint,
            least_pages=LEAST_PAGES,
            timing=Timing(self.suspect_after_s, self.stall_s, self.max_queue_s, self.min_stream_speed),
            capacity_pages=self.capacity_pages,
        )
        me, config = self._member(name, site, "gateway"), self.checkpoint.config
        self.gateways[name] = Gateway(
            self.etcds[cell_of(name)], me, settings, config.vocabulary, config.context
        )
        self.every_gateway.append(self.gateways[name])
        if self.front_count:
            self.gateways[name].take_fronts()
        self._supervise(self.gateways[name])

    def start_front(self, name: str, site: str) -> None:
        settings = LiveOptions(suspect_after_s=self.suspect_after_s, stall_s=self.stall_s)
        vocabulary = self.checkpoint.config.vocabulary
        self.fronts[name] = Front(self.etcd, name, site, self.gateways, settings, vocabulary)
        self._supervise(self.fronts[name])

    def _supervise(self, node: Worker | Gateway | Front, *, may_be_refused: bool = False) -> None:
        """Run it, and start it again if it gives up. Any other exception fails the run."""
        process, expected = node.process, (UnfitError, UserError) if may_be_refused else UnfitError

        async def main() -> None:
            try:
                await node.run()
            except* expected as reasons:
                structlog.get_logger().error(str(reasons.exceptions[0]))
                self.clock.after(RESTART_S, partial(self.restart, process.name))
            self.clock.after(0, lambda: self.crash(process.name) if process.alive else None)

        process.loop.create_task(main()).add_done_callback(raise_failure)

    def _member(self, name: str, site: str, role: Literal["worker", "gateway"]) -> Member:
        slowness = self.slowness_of(name)
        cost = Cost(slowness * self.profile.layer_step_ms / 1e3, slowness * self.profile.layer_row_us / 1e6)
        peer = Peer(name, self.rng.getrandbits(63), site, address=name)
        own_layers = self._footprint.layer_bytes[:: self.stages]
        memory_bytes = self.pages_of(name) * PAGE_BYTES + sum(own_layers)
        return Member(peer, role, 0, FINGERPRINT, layer_cost=cost, memory_bytes=memory_bytes)

    @property
    def _footprint(self) -> Footprint:
        layers = 0 if self.holds_any_layers else self.checkpoint.config.layers
        return FOOTPRINT._replace(layer_bytes=(LAYER_BYTES,) * layers)

    def _pick_gateway(self) -> Gateway | Front | None:
        fronts = (each for each in self.fronts.values() if each.has_a_coordinator.is_set())
        doors: Iterable[Gateway | Front] = fronts if self.front_count else self.gateways.values()
        running = [each for each in doors if each.process.running]
        return self.rng.choice(running) if running else None


@atexit.register
def _end_latest() -> None:
    """Or the garbage collector would end its nodes' coroutines, at any moment of another run."""
    sim, Simulation._latest = Simulation._latest, None
    if sim:
        for name in sim.names:
            sim.crash(name, power_loss=True)


def _overhear_logs() -> None:
    if _overhear not in (processors := structlog.get_config()["processors"]):
        processors.insert(0, _overhear)


def _overhear(_logger: object, _level: str, event: EventDict) -> EventDict:
    """What a simulated node logs is part of its run's story, and goes nowhere else."""
    if not ((sim := Simulation._latest) and sim.clock.current):
        return event
    if sim.tell:
        details = "".join(f", {key} {value}" for key, value in event.items() if key != "event")
        sim.tell(f"{sim.clock.now_s:8.3f} s      {sim.clock.current.name}: {event['event']}{details}")
    raise structlog.DropEvent
