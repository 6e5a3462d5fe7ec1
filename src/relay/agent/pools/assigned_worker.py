"""Keeps a machine's worker in the pool that it is assigned to. To move, it drains and starts again."""

import asyncio
import time
from collections.abc import Callable

from relay.agent.host.child import Child, Event
from relay.agent.host.machine import Machine
from relay.agent.host.status_printer import StatusPrinter
from relay.agent.pools.following import EVERY_S, Follower
from relay.cluster.joining.replica import Replica
from relay.options import ComputeOptions

DRAIN_LIMIT_S = 600.0
HURRIED_DRAIN_S = 5.0  # If its streams can go on in its next pool, for which new requests are waiting.


class AssignedWorker:
    def __init__(
        self,
        machine: Machine,
        compute: ComputeOptions,
        child: Child,
        follower: Follower,
        printer: StatusPrinter,
    ) -> None:
        self._machine, self._compute, self._child = machine, compute, child
        self._follower, self._printer = follower, printer
        self._is_retired = False  # By `relay drain`, which a restart would undo.

    async def run(self, leaving: asyncio.Event) -> None:
        while not leaving.is_set():
            if assignment := self._follower.assignment:
                self._child.is_wanted = True
                await self._serve_in(*assignment, leaving)
            else:
                await asyncio.sleep(EVERY_S)

    async def _serve_in(self, pool: str, replica: Replica, leaving: asyncio.Event) -> None:
        self._follower.workers_spec = replica.spec.id
        command = self._machine.worker_command(pool, replica, self._compute)
        async with asyncio.TaskGroup() as group:
            kept = group.create_task(self._child.keep(command, self._on_event, self._follower.on_failure))
            while not kept.done():
                if self._is_retired or self._belongs_in(pool, replica):
                    await asyncio.sleep(EVERY_S)
                elif await self._leave(lambda: self._belongs_in(pool, replica) and not leaving.is_set()):
                    break
            kept.cancel()

    async def _leave(self, is_called_back: Callable[[], bool]) -> bool:
        """False if the change was given up first. Its ring then serves on, and keeps its streams."""
        self._printer.on_moving()
        limit_s = HURRIED_DRAIN_S if self._follower.streams_follow else DRAIN_LIMIT_S
        draining, deadline_s = asyncio.create_task(self._child.drain()), time.monotonic() + limit_s
        try:
            while not (await asyncio.wait([draining], timeout=EVERY_S))[0] and time.monotonic() < deadline_s:
                if is_called_back():
                    self._child.undrain()
                    return False
            return True
        finally:
            draining.cancel()

    def _belongs_in(self, pool: str, replica: Replica) -> bool:
        """Until the next pool's files are here, it does."""
        wanted, files = self._follower.assignment or (pool, replica)
        return (wanted, files.paths) == (pool, replica.paths)

    def _on_event(self, event: Event) -> None:
        if event.get("event") in ("asked to drain", "ended"):
            self._is_retired = event["event"] != "ended"
        self._printer.on_worker_event(event)
