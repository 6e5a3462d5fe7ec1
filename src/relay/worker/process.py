"""A worker's shell: sockets and the clock, around its dispatcher and the engine of its stage."""

import asyncio
import gc
import hashlib
import math
import os
import secrets
import shutil
import signal
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path

import structlog
from msgspec.structs import replace

from relay import backend
from relay.backend import weight_cache
from relay.backend.cores import cores
from relay.backend.layers import set_threads
from relay.cluster.joining.replica import fetcher_of, open_replica
from relay.cluster.plan import Forwarded, Member, Peer, View
from relay.control.fingerprint import worker_fingerprint
from relay.control.host import Host, RealHost
from relay.control.node_config import STAY, NodeConfig, NodeConfigFile
from relay.control.planner.footprint import footprint_of
from relay.grammar.constraint import Clocks, Constraints
from relay.grammar.lark.pool import GrammarPool
from relay.model.checkpoint import Checkpoint, Config, open_checkpoint
from relay.model.draft_model import usable_draft_model
from relay.options import ServingOptions
from relay.placement.stragglers import TYPICAL_STEP_ROWS
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.messages import Cost
from relay.ring.meters.timer import Stopwatch, timeless
from relay.speculation.config import SpeculationConfig
from relay.system.logs import pulse, report
from relay.transport.connection import Connection
from relay.transport.tls import LOOK_EVERY_S, Credentials
from relay.worker.assignment import Assignment, Assignments, Footprints, Shard
from relay.worker.coordinators import Cell, Coordinators
from relay.worker.departure import Departure
from relay.worker.dispatcher import Dispatcher, StartDisk
from relay.worker.drafter_watch import DrafterWatch
from relay.worker.engine import Engine
from relay.worker.loading import Loaded, load, rate_one_layer, time_one_layer
from relay.worker.memory import Budget
from relay.worker.modelled_cost import ModelledCost
from relay.worker.page_files import start_disk
from relay.worker.piece_exchange import MARK, PieceExchange
from relay.worker.polling import poll_while
from relay.worker.prefetch import Prefetcher, fetch_layer
from relay.worker.stage_runner import StageRunner
from relay.worker.survey import survey
from relay.worker.warm import warm
from relay.worker.watchdog import LOADING_LIMIT_S, MIN_HANG_S, UnfitError

DRAIN_LIMIT_S = 600.0
FULL_DISK_BYTES = 16 * 2**20
_DISK_EVERY_S = 2.0
_HEARTBEATS_TO_BE_HEARD = 4
_LEAST_GAIN_MS = 30
_YOUNG_OBJECTS = 20_000  # The GC's first threshold. A step makes thousands of objects, which soon die.

Chore = Callable[[], Coroutine[None, None, None]]

log = structlog.get_logger()


@dataclass(frozen=True)
class WorkerSettings:
    name: str
    site: str
    advertise: str
    model: Path | None
    replica: Path | None  # In place of `model`, on a machine that has joined a cluster.
    serving: ServingOptions
    floor: ModelledCost
    threads: int
    memory_bytes: int
    kv_cache: Path  # The folder for stored pages.
    node_config: Path
    pool: str
    polls: bool = False


def stopwatch_for(floor: ModelledCost) -> Stopwatch:
    """A modelled step stands for an accelerator's, which the host's own work overlaps."""
    return timeless if floor.layer.step_s else time.perf_counter


async def serve(host: RealHost, settings: WorkerSettings) -> None:
    """Run a worker until it has been told to stop, and has drained."""
    credentials, serving = host.credentials, settings.serving
    speculation = SpeculationConfig.parse(serving.speculation)
    asyncio.get_running_loop().set_exception_handler(report)
    pulse(LOADING_LIMIT_S)
    set_threads(settings.threads)
    worker: Worker | None = None
    checkpoint, pieces = _open(host, settings, lambda: bool(worker and worker.engine.is_load_unwanted()))
    checkpoint = checkpoint.quantized(serving.quantize, serving.kv_cache_dtype)
    watch = DrafterWatch(checkpoint, serving.drafter)
    warm()
    timed, least = time_one_layer(checkpoint), settings.floor.layer
    rated_s = rate_one_layer(checkpoint.config, min(settings.threads, cores()))
    disk_bytes = int(serving.kv_disk_gb * 1e9)
    budget = Budget.of(settings.memory_bytes, disk_bytes, checkpoint.config)
    member = Member(
        Peer(settings.name, secrets.randbits(63), settings.site, settings.advertise),
        "worker",
        os.getpid(),
        worker_fingerprint(checkpoint),
        layer_cost=Cost(max(timed.step_s, least.step_s), max(timed.row_s, least.row_s), timed.far_slot_s),
        rated_layer_s=max(rated_s, least.of(TYPICAL_STEP_ROWS)),
        memory_bytes=budget.planned_bytes,
    )
    constraints = Constraints(checkpoint, Clocks(time.monotonic, time.thread_time), GrammarPool(checkpoint))
    footprints = _footprints(checkpoint, serving, is_distilled=watch.file is not None)

    def load_layers(layers: range, capacity_pages: int) -> Loaded:
        footprint = footprints(2)  # Its memory is the same in any ring that has a drafter.
        has_room = footprint.has_room_for_drafter(member.memory_bytes or math.inf, layers, capacity_pages)
        return load(checkpoint, watch.file, layers, capacity_pages, serving, has_room=has_room)

    scope = f"{member.fingerprint} {_backend_digest()}"
    stopwatch = stopwatch_for(settings.floor)
    runner = StageRunner(load_layers, speculation, settings.floor, constraints, disk_bytes, scope, stopwatch)
    runner.files.most_files = budget.stored_files
    gc.set_threshold(_YOUNG_OBJECTS)
    gc.freeze()  # Otherwise each full collection would stall a step to walk Numba's heap.
    timing, node_config = Timing(), NodeConfigFile(settings.node_config)
    start_own_disk = partial(start_disk, settings.kv_cache)
    cell = cell_of(settings.pool, node_config)
    worker = Worker(host, member, cell, checkpoint.config, footprints, runner, timing, start_own_disk)
    worker.prefetcher, worker.pieces = Prefetcher(partial(fetch_layer, checkpoint)), pieces
    timing.adopt(node_config().settings)
    following = partial(_follow, node_config, timing, worker.membership)
    pulsing = partial(_keep_pulsing, worker.engine, timing)
    reporting = partial(_report_clock, credentials, worker.membership)
    watching = partial(watch.run, worker.engine.change_drafter)
    measuring = partial(_watch_disk, settings.kv_cache.parent, worker.membership)
    chores: list[Chore] = [
        watching,
        credentials.keep_fresh,
        pulsing,
        _keep_weights,
        following,
        reporting,
        measuring,
    ]
    if settings.polls and hasattr(os, "SCHED_IDLE"):
        chores.append(
            partial(poll_while, lambda: bool((loaded := runner.loaded) and loaded.layers.used_pages))
        )
    try:
        await worker.run(*chores)
    except* UnfitError as unfit:
        log.error(str(unfit.exceptions[0]))
        os._exit(1)  # An orderly exit might wait for the very thread that has hung.


def _open(
    host: RealHost, settings: WorkerSettings, is_unwanted: Callable[[], bool]
) -> tuple[Checkpoint, PieceExchange | None]:
    if not settings.replica:
        return open_checkpoint(settings.model), None
    pieces = PieceExchange(host, settings.name, fetcher_of(settings.replica, host.credentials).pass_on)
    return open_replica(settings.replica, host.credentials, pieces.fetch, is_unwanted), pieces


def cell_of(pool: str, node_config: Callable[[], NodeConfig]) -> Cell:
    """While a worker drains to move, its node config has only its next pool. So the last addresses stay."""
    last: tuple[str, ...] = ()

    def addresses() -> tuple[str, ...]:
        nonlocal last
        last = next((each.coordinators for each in node_config().pools if each.id == pool), last)
        return last

    return Cell(pool, addresses)


def _footprints(checkpoint: Checkpoint, serving: ServingOptions, *, is_distilled: bool) -> Footprints:
    """As the planner has them, so that what a spare has loaded is what it is then asked for."""
    draft = usable_draft_model(serving, checkpoint, log.debug)
    speculating = serving.speculation != "off"
    return cache(
        partial(
            footprint_of, checkpoint, speculating=speculating, draft_model=draft, is_distilled=is_distilled
        )
    )


def _backend_digest() -> str:
    """Another version may lay a page out differently, and still have the same fingerprint."""
    sources = sorted(Path(backend.__file__).parent.rglob("*.py"))
    return hashlib.sha256(b"".join(map(Path.read_bytes, sources))).hexdigest()


async def _follow(file: NodeConfigFile, timing: Timing, membership: Coordinators) -> None:
    async for node_config in file.changes():
        timing.adopt(node_config.settings)
        membership.publish(fetched_spec=node_config.fetched_spec)


async def _report_clock(credentials: Credentials, membership: Coordinators) -> None:
    while True:
        membership.publish(clock_ahead_s=credentials.clock_ahead_s())
        await asyncio.sleep(LOOK_EVERY_S)


async def _watch_disk(folder: Path, membership: Coordinators) -> None:
    while True:
        with suppress(OSError):
            usage = await asyncio.to_thread(shutil.disk_usage, folder)
            membership.publish(has_full_disk=usage.free < FULL_DISK_BYTES)
        await asyncio.sleep(_DISK_EVERY_S)


async def _keep_weights() -> None:
    """Not at once: a worker that has just started has yet to map the files that it needs."""
    while True:
        await asyncio.sleep(weight_cache.SWEEP_EVERY_S)
        await asyncio.to_thread(weight_cache.sweep)


async def _keep_pulsing(engine: Engine, timing: Timing) -> None:
    """Kernels release the interpreter's lock, so no step is silence, however long. Loading may hold it."""
    while True:
        limit_s = max(MIN_HANG_S, timing.suspect_s)
        pulse(LOADING_LIMIT_S if (task := engine.task) and task.is_loading else limit_s)
        await asyncio.sleep(HEARTBEAT_S)


def _are_alike(now: tuple[Forwarded, ...], published: tuple[Forwarded, ...]) -> bool:
    """Round trips change all the time, and records go to etcd. So a record keeps near the least."""
    return len(now) == len(published) and all(
        (a.to, a.via) == (b.to, b.via)
        and b.round_trip_ms - _LEAST_GAIN_MS < a.round_trip_ms < 3 * b.round_trip_ms + _LEAST_GAIN_MS
        for a, b in zip(now, published, strict=True)
    )


class Worker:
    def __init__(
        self,
        host: Host,
        me: Member,
        cell: Cell,
        config: Config,
        footprints: Footprints,
        runner: StageRunner,
        timing: Timing,
        start_disk: StartDisk,
        make_engine: Callable[..., Engine] = Engine,
    ) -> None:
        self._host, self.runner, self._timing = host, runner, timing
        self._survey_is_outdated = asyncio.Event()
        self._shard: Shard | None = None  # What it should hold.
        self._assignments = Assignments(me, footprints, timing)
        self.prefetcher: Prefetcher | None = None  # Without one, it has every layer.
        self.pieces: PieceExchange | None = None
        self.membership = Coordinators(
            host, replace(me, loading=True), cell, timing, self._on_view, self._on_workers
        )
        self._dispatcher = Dispatcher(
            host,
            me,
            config,
            self._assignments,
            runner,
            start_disk,
            make_engine,
            self._on_assigned,
            self.membership,
        )
        self.engine, self.links = self._dispatcher.engine, self._dispatcher.links

    async def run(self, *more_chores: Chore) -> None:
        """Returns after SIGTERM, once it has drained. Raises UserError, or UnfitError in a group."""
        server = await self._host.listen(self._on_frame, self._dispatcher.callers.on_close)
        await self.membership.join()
        stopping, me = self._told_to_stop(), self.membership.member.peer
        log.info("joined", site=me.site, address=me.address)
        surveying = partial(survey, self.membership, self._survey_is_outdated)
        chores: tuple[Chore, ...] = (self.engine.run, self.membership.run, self._heartbeat, surveying)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(chore()) for chore in (*chores, *more_chores)]
            while not await self._drain(stopping):
                log.info("staying")
                self.membership.publish(draining=False)
            for task in tasks:
                task.cancel()
        await self.membership.leave()
        server.close()

    def _on_frame(self, connection: Connection, frame: bytes) -> None:
        if self.pieces and frame.startswith(MARK):
            self.pieces.on_request(connection, frame)
        else:
            self._dispatcher.callers.on_frame(connection, frame)

    def _on_view(self, view: View) -> None:
        self._dispatcher.on_view(view)

    def _on_workers(self, workers: list[Peer]) -> None:
        self._dispatcher.on_workers(workers)
        self._survey_is_outdated.set()
        if self.pieces:
            self.pieces.workers = workers

    def _told_to_stop(self) -> asyncio.Event:
        loop, told = asyncio.get_running_loop(), asyncio.Event()
        loop.add_signal_handler(STAY, told.clear)
        loop.add_signal_handler(signal.SIGTERM, told.set)
        return told

    async def _drain(self, stopping: asyncio.Event) -> bool:
        """Keep working until another has our stage, or no stream can need it. False if told to stay."""
        await stopping.wait()
        log.info("draining")
        self.membership.publish(draining=True, can_stay=False)
        deadline_s, departure = self._host.now_s() + DRAIN_LIMIT_S, Departure(self._timing)
        while stopping.is_set() and (now_s := self._host.now_s()) < deadline_s:
            if departure.is_due(self._dispatcher.outlook(has_etcd=self.membership.is_in_touch), now_s):
                break
            await asyncio.sleep(HEARTBEAT_S)
        return stopping.is_set()

    async def _heartbeat(self) -> None:
        non_finite_steps, heartbeats_loaded = 0, 0
        while True:
            # Loading may silence it, so it says so beforehand, and until its peers have heard it again.
            heartbeats_loaded = heartbeats_loaded + 1 if self.runner.holds(self._shard) else 0
            is_loading = heartbeats_loaded < _HEARTBEATS_TO_BE_HEARD
            self.membership.publish(loading=is_loading, failed_layer=self.engine.failed_layer)
            self.membership.publish(next_layers=self._prepare_next_layers(is_loading))
            if non_finite_steps != (non_finite_steps := self.runner.nan_guard.events):
                log.error("a step gave a non-finite value", steps=non_finite_steps)
            suspicions = self._dispatcher.heartbeat(self._host.now_s())
            if version := self._dispatcher.version_to_exceed(self._host.now_s()):
                self.membership.publish(version_seen=version)
            if suspicions != self.membership.member.suspicions:
                log.warning("neighbours", silent=[each.suspect.name for each in suspicions])
                self.membership.publish(suspicions=suspicions)
            if not _are_alike(forwarded := self.links.forwarded, self.membership.member.forwarded):
                self.membership.publish(forwarded=forwarded)
            await asyncio.sleep(HEARTBEAT_S)

    def _prepare_next_layers(self, is_loading: bool) -> tuple[int, int] | None:
        """Returns those of a ring's next split, once it has them: a spare in memory, and a stage on disk."""
        assignments, is_ready = self._assignments, not is_loading
        layers = assignments.next_layers
        if self.prefetcher:
            needed = layers if is_ready and layers and assignments.assignment else ()
            likely = assignments.neighbours_layers if is_ready else ()
            is_ready &= self.prefetcher.keep(needed, likely, self._host.now_s())
        return (layers.start, layers.stop) if layers and is_ready else None

    def _on_assigned(self, ours: Assignment | None, shard: Shard | None) -> None:
        self._shard, is_loading = shard, self.membership.member.loading or not self.runner.holds(shard)
        self.membership.publish(first_layer=shard.layers.start if shard else None, loading=is_loading)
        if ours is None:
            log.info("assigned", role="spare", loading=shard and str(shard.layers))
            return
        log.info(
            "assigned", role="stage", ring=ours.plan.ring, stage=ours.stage, generation=ours.plan.generation
        )
