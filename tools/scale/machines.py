"""Many machines in one process. Each joins as `relay join` does, with its own folder, certificate and links.

Its agent and its worker are the real ones. Only the worker's engine is hollow, and its process is a task.
"""

import asyncio
import gc
import os
import secrets
import signal
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import cache, partial
from pathlib import Path
from typing import Any, cast
from unittest.mock import patch

import msgspec
import structlog

from relay.agent import agent, startup
from relay.agent.agent import Agent
from relay.agent.host import child
from relay.agent.pools import following
from relay.agent.roster.witness import Witness
from relay.cluster.joining.replica import Replica
from relay.cluster.joining.token import Token
from relay.cluster.plan import Member, Peer, Plan
from relay.control.fingerprint import worker_fingerprint
from relay.control.links import Links
from relay.control.node_config import NodeConfigFile
from relay.control.planner.footprint import footprint_of
from relay.model.checkpoint import open_checkpoint
from relay.options import ApiOptions, ComputeOptions, NodeOptions
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.interface import Effect
from relay.ring.messages import Cost
from relay.system import disk, logs
from relay.system.disk import write_whole
from relay.system.processes import ProcessGroup
from relay.system.terminal import Terminal
from relay.transport import tls
from relay.transport.tcp import allow_many_connections
from relay.transport.tls import Credentials
from relay.worker import survey
from relay.worker.process import Worker, cell_of
from tools.scale.engine import BusyRing, HollowEngine
from tools.scale.host import HEARTBEATS_FOR_ONE, HollowHost
from tools.scale.options import Pace

LAYER_COST, MEMORY_BYTES = Cost(0.0025, 20e-6), 2**35
SWITCH_INTERVAL_S = 0.0002  # Or each of the loop's system calls could wait 5 ms for another thread.
JOINING_AT_ONCE = 5
FOLLOW_EVERY_S = 2.0
BURST_S, BURST_EVERY_S = 0.004, 0.02
# A machine waits to start while the process is busier than this, or those that it has would seem dead.
STARTING_CORES, MOST_WAITS = 0.6, 6
RINGS = "rings.json"  # At SIGUSR1, the rings whose first stages are in this process are written here.
TO_LOSE = "to-lose"  # At SIGUSR2, the machines that are listed here lose power.

log = structlog.get_logger()


class Toy:
    """What a worker must know of the model, even to compute nothing."""

    def __init__(self) -> None:
        checkpoint = open_checkpoint()
        self.config, self.fingerprint = checkpoint.config, worker_fingerprint(checkpoint)
        self.footprints = cache(
            partial(footprint_of, checkpoint, speculating=True, draft_model=None, is_distilled=True)
        )


class HollowWorker(Worker):
    """To its agent, it is the `Process` of `relay worker`."""

    def __init__(self, command: Sequence[str], toy: Toy, pace: Pace) -> None:
        flags = {name: value for name, _, value in (word.partition("=") for word in command)}
        self.pid, self.hollow = os.getpid(), HollowEngine(pace)
        self._timing, self._node_config = Timing(), NodeConfigFile(Path(flags["--node-config"]))
        self.returncode: int | None = None
        self._sockets = HollowHost(Credentials(Path(flags["--tls-dir"])), flags["--listen"])
        peer = Peer(flags["--name"], secrets.randbits(63), flags["--site"], flags["--advertise"])
        me = Member(peer, "worker", self.pid, toy.fingerprint, LAYER_COST, LAYER_COST.of(128), MEMORY_BYTES)
        super().__init__(
            self._sockets,
            me,
            cell_of(flags["--pool"], self._node_config),
            toy.config,
            toy.footprints,
            cast(Any, self.hollow),
            self._timing,
            start_disk=lambda _: lambda _: None,
            make_engine=self._connect_engine,
        )
        cast(Any, self.links).keep = self._keep_one_link
        self._stopping, self._task = asyncio.Event(), asyncio.create_task(self._live())

    def _keep_one_link(self, wanted: dict[Peer, Plan | None], *_: object) -> None:
        following = self._assignments.next_stage
        Links.keep(self.links, {following: wanted[following]} if following else {})

    def _told_to_stop(self) -> asyncio.Event:
        return self._stopping

    def _connect_engine(self, _runner: object, perform: Callable[[list[Effect]], None], _: object) -> Any:
        self.hollow.perform = perform
        return self.hollow

    async def _live(self) -> None:
        try:
            await self.run(self._sockets.credentials.keep_fresh, self._follow_node_config)
            self.returncode = 0
        except Exception:
            log.exception("a hollow worker failed")
            self.returncode = 1
        finally:
            self._sockets.close()
            self.links.keep({})
            self.membership.hang_up()

    async def _follow_node_config(self) -> None:
        while True:
            self._timing.adopt(self._node_config().settings)
            self._timing.suspect_s += (HEARTBEATS_FOR_ONE - 1) * HEARTBEAT_S
            self.membership.publish(fetched_spec=self._node_config().fetched_spec)
            await asyncio.sleep(FOLLOW_EVERY_S)

    def poll(self) -> int | None:
        return self.returncode

    wait = poll

    def terminate(self) -> None:
        self._stopping.set()

    def kill(self) -> None:
        if self.returncode is None:
            self.returncode = -signal.SIGKILL
            self._task.cancel()


class HollowMachine:
    """To its agent, it is the `ProcessGroup` and the `Terminal`."""

    agent: Agent

    def __init__(self, toy: Toy, pace: Pace) -> None:
        self._toy, self._pace = toy, pace
        self._worker: HollowWorker | None = None

    def join(self, token: Token, node: NodeOptions, files: Replica | None, stack: ExitStack) -> None:
        """Blocks. Raises UserError."""
        options, us = (ApiOptions(), node, ComputeOptions()), (cast(Terminal, self), cast(ProcessGroup, self))
        self.agent = stack.enter_context(startup.join(token, files, "worker", None, *options, *us))

    @property
    def busy_ring(self) -> BusyRing | None:
        return self._worker.hollow.busy_ring if self._worker else None

    def spawn(self, command: Sequence[str], *_: object) -> HollowWorker:
        self._worker = HollowWorker(command, self._toy, self._pace)
        return self._worker

    def say(self, update: str) -> None:
        log.info(update)

    warn = say

    def wait(self, *_: object) -> None:
        """Nobody is watching."""


def _spare_local_work() -> None:
    """A machine looks at its own files less often, saves no keys, and times no other site."""

    async def no_distance(*_: object) -> float:
        return 0.1

    for module, name in [
        (child, "POLL_S"),
        (agent, "EVERY_S"),
        (following, "EVERY_S"),
        (disk, "LOOK_EVERY_S"),
    ]:
        patch.object(module, name, 1.0).start()
    patch.object(tls, "LOOK_EVERY_S", 10.0).start()
    patch.object(os, "fsync", lambda _: None).start()  # One machine's would stop all in the process.
    patch.object(Witness, "_save", lambda _: None).start()
    patch.object(survey, "_round_trip_ms", no_distance).start()


async def run_machines(token: Token, nodes: Sequence[NodeOptions], pace: Pace, folder: Path) -> None:
    """For ever. They share the first one's copy of the tokenizer. Raises UserError."""
    logs.configure("hollow")
    allow_many_connections()
    _spare_local_work()
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    gc.set_threshold(100_000, 50, 1000)  # A full collection would pause all these machines at once.
    machines: dict[str, HollowMachine] = {}

    def write_rings() -> None:
        rings = [machine.busy_ring for machine in machines.values() if machine.busy_ring]
        write_whole(folder / RINGS, msgspec.json.encode(rings))

    def lose_some() -> None:
        for name in machines.keys() & (folder / TO_LOSE).read_text().split():
            machines[name].agent.stop()

    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, write_rings)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, lose_some)
    with ExitStack() as stack:
        joined = await asyncio.to_thread(_admit, token, nodes, partial(HollowMachine, Toy(), pace), stack)
        async with asyncio.TaskGroup() as group:
            for machine in joined:
                clocks = time.monotonic(), time.process_time()
                machines[machine.agent.machine.identity.name] = machine
                group.create_task(machine.agent.run())
                await asyncio.sleep(HEARTBEAT_S)
                await _until_calm(*clocks)
            gc.freeze()
            await _work_in_bursts()


async def _work_in_bursts() -> None:
    """For ever. Waking costs more than a heartbeat does, so messages wait a moment, as on a link."""
    while True:
        began_s = time.monotonic()
        await asyncio.sleep(BURST_S)
        time.sleep(max(began_s + BURST_EVERY_S - time.monotonic(), 0))  # noqa: ASYNC251


def _admit(
    token: Token, nodes: Sequence[NodeOptions], new: Callable[[], HollowMachine], stack: ExitStack
) -> list[HollowMachine]:
    """All before any runs, as with real machines that join together, whose workers start slowly."""

    def join(files: Replica | None, node: NodeOptions) -> HollowMachine:
        (machine := new()).join(token, node, files, stack)
        return machine

    first = join(None, nodes[0])
    with ThreadPoolExecutor(JOINING_AT_ONCE) as threads:
        return [first, *threads.map(partial(join, first.agent.machine.folder.replicas()[0]), nodes[1:])]


async def _until_calm(since_s: float, used_s: float) -> None:
    for _ in range(MOST_WAITS):
        if time.process_time() - used_s < STARTING_CORES * (time.monotonic() - since_s):
            return
        since_s, used_s = time.monotonic(), time.process_time()
        await asyncio.sleep(2 * HEARTBEAT_S)
