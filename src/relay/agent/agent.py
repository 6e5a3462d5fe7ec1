"""Keeps a machine's nodes running, for as long as it is in its cluster, and then stops them in good order."""

import asyncio
import signal
from collections.abc import Callable
from contextlib import AsyncExitStack, closing, suppress

import uvloop

from relay.agent.child import Child
from relay.agent.following import Follower
from relay.agent.gateway_duties import GatewayDuties
from relay.agent.holdings import Holdings
from relay.agent.machine import Machine
from relay.agent.narration import Narrator
from relay.errors import UserError
from relay.processes import NODE_ENVIRONMENT, ProcessGroup, return_freed_memory
from relay.terminal import Terminal

DRAIN_LIMIT_S = 600.0


def run_agent(
    machine: Machine, holdings: Holdings, terminal: Terminal, on_listening: Callable[[], None] = lambda: None
) -> None:
    """Returns after SIGINT at once, and after SIGTERM once the nodes have drained. Raises UserError."""
    return_freed_memory()
    try:
        with closing(ProcessGroup()) as group:
            uvloop.run(Agent(machine, holdings, terminal, group).run(on_listening))
    except* UserError as errors:
        raise _first(errors) from None


class Agent:
    def __init__(self, machine: Machine, holdings: Holdings, terminal: Terminal, group: ProcessGroup) -> None:
        self._machine, self._holdings = machine, holdings
        self._narrator = Narrator(terminal, _announcement(machine))
        self._follower = Follower(machine, holdings, self._narrator, terminal)
        self._worker = Child("worker", group, machine.folder.logs, NODE_ENVIRONMENT)
        self._gateway = Child("gateway", group, machine.folder.logs, NODE_ENVIRONMENT)
        self._duties = GatewayDuties(machine, machine.api, holdings, terminal, group) if machine.api else None
        self._drain, self._stop = asyncio.Event(), asyncio.Event()

    async def run(self, on_listening: Callable[[], None]) -> None:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGINT, self._stop.set)
        loop.add_signal_handler(
            signal.SIGTERM, lambda: (self._stop if self._drain.is_set() else self._drain).set()
        )
        async with asyncio.TaskGroup() as tasks, AsyncExitStack() as stack:
            chores = await self._duties.begin(stack) if self._duties else []
            on_listening()
            chores += [self._follower.run(), self._keep_nodes(), self._drain_when_asked()]
            chores += [credentials.keep_fresh() for credentials in self._machine.nodes_credentials]
            for chore in chores:
                stack.callback(tasks.create_task(chore).cancel)
            await self._stop.wait()

    async def _keep_nodes(self) -> None:
        machine, narrator = self._machine, self._narrator
        while True:
            self._holdings.changed.clear()
            replica = self._holdings.replica
            kept = [self._worker.keep(machine.worker_command(replica), narrator.on_worker_event)]
            if machine.api and self._duties:
                kept.append(self._keep_gateway(self._duties, machine.gateway_command(replica, machine.api)))
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(each) for each in kept]
                await self._holdings.changed.wait()
                for task in tasks:
                    task.cancel()

    async def _keep_gateway(self, duties: GatewayDuties, command: list[str]) -> None:
        await duties.catch_up_on_keys()
        await self._gateway.keep(command, self._narrator.on_gateway_event)

    async def _drain_when_asked(self) -> None:
        await self._drain.wait()
        if self._narrator.problem is None:
            self._narrator.on_leaving()
            with suppress(TimeoutError):
                async with asyncio.timeout(DRAIN_LIMIT_S):
                    await self._gateway.drain(lambda: True)
                    await self._worker.drain(self._has_company)
        self._stop.set()

    def _has_company(self) -> bool:
        """Whether any gateway is left to give our stage to another machine."""
        return bool(self._duties.gossiper.answering) if self._duties else not self._follower.is_cut_off


def _announcement(machine: Machine) -> str:
    if machine.api is None:
        return "The cluster is serving. Ctrl-C takes this machine out of it."
    url = machine.api.url(machine.listeners.advertise)
    return f"Serving at {url} (a live page at /, the OpenAI API at /v1). Ctrl-C stops it."


def _first(errors: BaseException) -> BaseException:
    return _first(errors.exceptions[0]) if isinstance(errors, BaseExceptionGroup) else errors
