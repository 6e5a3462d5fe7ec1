"""Keeps a machine's worker in the pool that it is posted to. To move, it drains and starts again."""

import asyncio
from contextlib import suppress

from relay.agent.child import Child, Event
from relay.agent.following import EVERY_S, Follower
from relay.agent.machine import Machine
from relay.agent.status_printer import StatusPrinter
from relay.control.joining.replica import Replica
from relay.options import ComputeOptions

DRAIN_LIMIT_S = 600.0


class PostedWorker:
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
            if posting := self._follower.posting:
                self._child.is_wanted = True
                await self._serve_in(*posting)
            else:
                await asyncio.sleep(EVERY_S)

    async def _serve_in(self, pool: str, replica: Replica) -> None:
        self._follower.workers_spec = replica.spec.id
        command = self._machine.worker_command(pool, replica, self._compute)
        async with asyncio.TaskGroup() as group:
            kept = group.create_task(self._child.keep(command, self._on_event, self._follower.on_failure))
            while self._is_retired or self._belongs_in(pool, replica):  # noqa: ASYNC110
                await asyncio.sleep(EVERY_S)
            self._printer.on_moving()
            with suppress(TimeoutError):
                async with asyncio.timeout(DRAIN_LIMIT_S):
                    await self._child.drain()
            kept.cancel()

    def _belongs_in(self, pool: str, replica: Replica) -> bool:
        """Until the next pool's files are here, it does."""
        wanted, files = self._follower.posting or (pool, replica)
        return (wanted, files.paths) == (pool, replica.paths)

    def _on_event(self, event: Event) -> None:
        if event.get("event") in ("asked to drain", "ended"):
            self._is_retired = event["event"] != "ended"
        self._printer.on_worker_event(event)
