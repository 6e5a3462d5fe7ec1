"""A worker's shell: sockets, etcd and the clock, around its dispatcher and the engine of its stage."""

import asyncio
import gc
import os
import secrets
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import structlog
from msgspec.structs import replace

from relay.backend.constraint import Clocks, Constraints
from relay.backend.layers import set_threads
from relay.control import wire
from relay.control.fingerprint import worker_fingerprint
from relay.control.heartbeat import BEAT_S
from relay.control.joining.replica import open_replica
from relay.control.links import Links
from relay.control.membership import Membership
from relay.control.plan import Member, Peer, View
from relay.errors import UserError
from relay.model.checkpoint import Config, open_checkpoint
from relay.ring.messages import Cost
from relay.speculation.config import SpeculationConfig
from relay.transport.connection import listen
from relay.transport.tls import Credentials
from relay.worker.assignment import Assignment, Assignments, Shard
from relay.worker.callers import Caller, Callers
from relay.worker.dispatcher import Dispatcher
from relay.worker.drafter_watch import DrafterWatch
from relay.worker.engine import Engine
from relay.worker.loading import Loaded, load, load_with_draft_model, time_one_layer
from relay.worker.stage_runner import StageRunner, TimeFloor
from relay.worker.survey import survey
from relay.worker.warm import warm
from relay.worker.watchdog import UnfitError

DRAIN_LIMIT_S = 600.0
_LONG_LOAD_S = 1.0
_YOUNG_OBJECTS = 20_000  # A step makes thousands. Collected sooner, they are walked again and again.
# The longest that a frame waits for the engine's Python, and the other way round.
_SWITCH_INTERVAL_S = 0.0005

log = structlog.get_logger()


@dataclass(frozen=True)
class WorkerSettings:
    name: str
    site: str
    host: str
    port: int
    advertise: str
    etcd: list[str]
    tls_dir: Path
    proxy: str | None
    datagrams: bool
    model: Path | None
    replica: Path | None  # In place of `model`, on a machine that has joined a cluster.
    drafter: Path | None
    draft_model: Path | None
    speculation: SpeculationConfig
    floor: TimeFloor
    threads: int
    suspect_after_s: float
    memory_bytes: int


async def serve(settings: WorkerSettings) -> None:
    """Run a worker until it has been told to stop, and has drained."""
    credentials = Credentials.load(settings.tls_dir, settings.name)
    set_threads(settings.threads)
    checkpoint = (
        open_replica(settings.replica, credentials) if settings.replica else open_checkpoint(settings.model)
    )
    watch = DrafterWatch(checkpoint, settings.drafter)
    warm()
    timed, least = time_one_layer(checkpoint), settings.floor.layer
    member = Member(
        Peer(settings.name, secrets.randbits(63), settings.site, settings.advertise),
        "worker",
        os.getpid(),
        worker_fingerprint(checkpoint),
        layer_cost=Cost(max(timed.step_s, least.step_s), max(timed.row_s, least.row_s)),
        memory_bytes=settings.memory_bytes,
    )
    constraints = Constraints(checkpoint, Clocks(time.monotonic, time.thread_time))

    def load_layers(layers: range, capacity_pages: int) -> Loaded:
        drafting = settings.speculation.mode == "adaptive"
        if drafting and settings.draft_model:
            return load_with_draft_model(checkpoint, settings.draft_model, layers, capacity_pages)
        return load(checkpoint, watch.file, layers, capacity_pages, drafting=drafting)

    runner = StageRunner(load_layers, settings.speculation, settings.floor, constraints)
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    gc.set_threshold(_YOUNG_OBJECTS)
    gc.freeze()  # Or each full collection would stall a step to walk Numba's heap.
    try:
        await Worker(settings, credentials, member, runner, checkpoint.config).run(watch)
    except* UnfitError as unfit:
        log.error(str(unfit.exceptions[0]))
        os._exit(1)  # An orderly exit might wait for the very thread that has hung.


class Worker:
    """Implements `Shell`."""

    def __init__(
        self,
        settings: WorkerSettings,
        credentials: Credentials,
        me: Member,
        runner: StageRunner,
        config: Config,
    ) -> None:
        self._settings, self._credentials, self._nan_guard = settings, credentials, runner.nan_guard
        self._assignments = Assignments(me.peer, settings.suspect_after_s)
        self._dispatcher: Dispatcher = Dispatcher(self, me, config, self._assignments, runner)
        self.callers = Callers(
            me.peer, me.fingerprint, self._on_message, self._on_caller_lost, credentials.removed
        )
        self.engine = Engine(runner, self._dispatcher.perform, self.callers.reject)
        self.links = Links(
            me,
            credentials,
            settings.proxy,
            self._on_callee_beat,
            on_lost=lambda _: None,
            datagrams=settings.datagrams,
        )
        self._membership = Membership(
            settings.etcd or credentials.registrar_urls,
            credentials.registrar_context(),
            settings.proxy,
            me,
            self._on_view,
            watch_members=False,
        )
        self._stopping = asyncio.Event()

    async def run(self, watch: DrafterWatch) -> None:
        settings = self._settings
        try:
            server = await listen(
                settings.host,
                settings.port,
                self._credentials,
                self.callers.on_frame,
                self.callers.on_close,
            )
        except OSError as error:
            raise UserError(
                f"cannot listen on port {settings.port} ({error.strerror}): choose another --listen"
            ) from None
        await self._membership.join()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self._stopping.set)
        log.info("joined", site=settings.site, address=settings.advertise)
        surveying = survey(
            self._membership,
            self._credentials,
            settings.proxy,
            self._dispatcher.on_workers,
            self._report_round_trips,
        )
        async with asyncio.TaskGroup() as group:
            chores = (
                self.engine.run(),
                self._membership.run(),
                self._beat(),
                surveying,
                watch.run(self.engine.change_drafter),
                self._credentials.keep_fresh(),
                self._report_loading(),
            )
            tasks = [group.create_task(chore) for chore in chores]
            await self._stopping.wait()
            await self._drain()
            for task in tasks:
                task.cancel()
        server.close()
        await self._membership.leave()

    async def _drain(self) -> None:
        """Keep working until the planner has given our stage to another, or the ring has run dry."""
        log.info("draining")
        self._publish(draining=True)
        deadline_s = time.monotonic() + DRAIN_LIMIT_S
        while (now_s := time.monotonic()) < deadline_s:
            if self._dispatcher.can_leave(now_s):
                return
            await asyncio.sleep(BEAT_S)

    async def _beat(self) -> None:
        non_finite_steps = 0
        while True:
            if non_finite_steps != (non_finite_steps := self._nan_guard.events):
                log.error("a step gave a non-finite value", steps=non_finite_steps)
            suspicions = self._dispatcher.beat(time.monotonic())
            if version := self._dispatcher.unconfirmed_version(time.monotonic()):
                self._publish(version_seen=version)
            if suspicions != self._membership.member.suspicions:
                log.warning("neighbours", silent=[each.suspect.name for each in suspicions])
                self._publish(suspicions=suspicions)
            await asyncio.sleep(BEAT_S)

    async def _report_loading(self) -> None:
        """Only a long wait is told, so that a failover costs etcd no further write."""
        while True:
            task = self.engine.task
            await asyncio.sleep(_LONG_LOAD_S)
            self._publish(loading=task is not None and task.is_loading and task == self.engine.task)

    def _report_round_trips(self, round_trips_ms: dict[str, float]) -> None:
        self._publish(round_trips_ms=round_trips_ms)

    def _publish(self, **changes: Any) -> None:
        self._membership.publish(replace(self._membership.member, **changes))

    def _on_view(self, view: View) -> None:
        self._dispatcher.on_view(view, time.monotonic())

    def _on_message(self, caller: Caller, message: wire.Message) -> None:
        self._dispatcher.on_message(caller.hello, caller.number, message, time.monotonic())

    def _on_callee_beat(self, peer: Peer, _: wire.Message) -> None:
        self._dispatcher.on_callee_beat(peer, time.monotonic())

    def _on_caller_lost(self, number: int) -> None:
        self.engine.disconnect(number)

    def on_assigned(self, ours: Assignment | None, shard: Shard | None) -> None:
        self._publish(first_layer=shard.layers.start if shard else None)
        if ours is None:
            log.info("assigned", role="spare", loading=shard and str(shard.layers))
            return
        log.info(
            "assigned", role="stage", ring=ours.plan.ring, stage=ours.stage, generation=ours.plan.generation
        )
