"""Keeps a machine's nodes running, for as long as it is in its cluster, and then stops them in good order."""

import asyncio
import errno
import gc
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, AsyncExitStack, closing, nullcontext, suppress
from functools import partial
from typing import TYPE_CHECKING

import uvloop

from relay.agent.etcd.in_use import Chore
from relay.agent.host.child import Child, Event
from relay.agent.host.machine import HttpApi, Machine
from relay.agent.host.network import own_host
from relay.agent.host.state_folder import no_room
from relay.agent.host.status_printer import StatusPrinter
from relay.agent.join.polling import UpdatePoller
from relay.agent.pools.assigned_worker import DRAIN_LIMIT_S, AssignedWorker
from relay.agent.pools.following import EVERY_S, RETRY_S, Follower
from relay.agent.roster.witness import Witness
from relay.agent.specs.model_files import ModelFiles
from relay.agent.usage.own_front import FrontWord, OwnFront
from relay.agent.usage.pausing import Pause
from relay.control.node_config import CANNOT_OPEN
from relay.errors import UserError, first_of
from relay.gateway.event_loop import keep_returning_memory
from relay.system.logs import USAGE_LOST, log_impatiently, report
from relay.system.processes import NODE_ENVIRONMENT, ProcessGroup, return_freed_memory
from relay.system.terminal import Terminal
from relay.system.unsaved import nodes_input
from relay.transport.tcp import is_loopback

if TYPE_CHECKING:
    from relay.agent.gateway_services import GatewayServices
    from relay.agent.serve.served import Served

# For a coordinator to leave etcd, and a front to end its streams with `shutdown`. Slow readers get 5 s of it.
GATEWAY_GRACE_S = 8.0
NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
MAX_THREADS = 128  # Each call to another gateway takes one, and a lost city's must not hold up the rest.


def run_agent(set_up: Callable[[ProcessGroup], AbstractContextManager["Agent"]]) -> None:
    """Returns after SIGINT at once, and after SIGTERM once the nodes have drained. Raises UserError."""

    async def run(agent: Agent) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGINT, agent.stop)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, agent.drain)
        if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # As it is under `nohup`.
            asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, agent.stop)
        await agent.run()

    log_impatiently()
    try:
        with closing(ProcessGroup(nodes_input())) as group, set_up(group) as agent:
            return_freed_memory()
            uvloop.run(run(agent))
    except (ExceptionGroup, OSError) as errors:  # Before Python 3.11.4, `except*` would wrap what it raises.
        ours, others = ExceptionGroup("", [errors]).split(_is_for_the_user)
        if ours is None or others:
            raise
        if isinstance(error := first_of(ours), OSError):
            error = no_room(error)
        raise error from None


def _is_for_the_user(error: Exception) -> bool:
    return isinstance(error, UserError) or (isinstance(error, OSError) and error.errno in NO_ROOM)


class Agent:
    def __init__(
        self,
        machine: Machine,
        model_files: ModelFiles,
        terminal: Terminal,
        group: ProcessGroup,
        invite: Callable[[], None] = lambda: None,
        served: "Served | None" = None,
    ) -> None:
        self.machine, self._model_files, self._terminal = machine, model_files, terminal
        self._printer = StatusPrinter(terminal, _announcement(machine))
        is_gateway = machine.identity.is_gateway
        self._follower = Follower(machine.folder, model_files, terminal, self._printer)
        self._witness = None if is_gateway or machine.identity.is_front else Witness(machine.folder)
        self._worker = Child("worker", group, machine.folder.logs, NODE_ENVIRONMENT)
        self._gateway = Child("gateway", group, machine.folder.logs, NODE_ENVIRONMENT, GATEWAY_GRACE_S)
        self._front = Child("front", group, machine.folder.logs, NODE_ENVIRONMENT, GATEWAY_GRACE_S)
        self._pause = Pause([self._front, self._gateway])
        self._own_front = OwnFront(machine.folder.unsaved_days)
        self._poller = UpdatePoller(
            machine, self._follower, self._witness, self._printer, self._lag_s, self._pause, self._front_word
        )
        self.services: GatewayServices | None = None
        if machine.api and is_gateway:
            from relay.agent import gateway_services  # Other agents do without the libraries that it brings.

            self.services = gateway_services.GatewayServices(
                machine, machine.api, model_files, terminal, group, self._front_word
            )
        self._drain, self._stop = asyncio.Event(), asyncio.Event()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._invite, self._served, self._has_lost_usage = invite, served, False
        self._has_ended = False  # All of its nodes.

    @property
    def children(self) -> dict[str, Child]:
        gateways = {"gateway": self._gateway, "etcd": self.services.etcd} if self.services else {}
        fronts = {"front": self._front} if self.machine.api else {}
        return ({"worker": self._worker} if self.machine.compute else {}) | gateways | fronts

    def _lag_s(self) -> float:
        return self.services.gossiper.lag_s if self.services else 0

    def _front_word(self) -> FrontWord:
        has_stopped = self._pause.has_stopped or self._has_ended
        return self._own_front.word(has_stopped=has_stopped and not self._has_lost_usage)

    def _ask_to_pause(self) -> bool:
        return self._pause.ask() and not self._has_lost_usage

    def stop(self) -> None:
        """Any thread may call this."""
        if self._loop:
            with suppress(RuntimeError):  # The loop has closed, so it has stopped already.
                self._loop.call_soon_threadsafe(self._stop.set)

    def drain(self) -> None:
        """The second time, stop."""
        (self._stop if self._drain.is_set() else self._drain).set()

    async def run(self, on_listening: Callable[[], None] = lambda: None) -> None:
        self._loop = asyncio.get_running_loop()
        self._loop.set_exception_handler(report)
        self._loop.set_default_executor(ThreadPoolExecutor(MAX_THREADS))
        accounts = self.services.accounts.running(self._persist) if self.services else nullcontext()
        async with accounts:
            await self._run_chores(on_listening)
            if self.services:
                await self.services.statements.state_last_versions()
        self._has_ended = True
        await self._poller.give_last_word(is_hurried=not self._drain.is_set())
        if self._has_lost_usage:
            raise UserError("this machine has stopped with usage that it could not save, as is said above")

    async def _run_chores(self, on_listening: Callable[[], None]) -> None:
        """Until it is told to stop, and its nodes have ended."""
        async with asyncio.TaskGroup() as tasks, AsyncExitStack() as stack:
            if self.services:
                chores = await self.services.begin(stack, self._persist, self._ask_to_pause)
                gc.freeze()  # Or each full collection would walk every module while etcd's heartbeats wait.
                port = self.services.ports.coordinator
                self._follower.own_coordinator = self.machine.listeners.from_here(port)
                if self._served:
                    gossiper, lost = self.services.gossiper, self.services.lost_specs
                    chores.append(partial(self._served.run, gossiper, lost.is_taking_back))
            else:
                chores = [self._witness.run] if self._witness else []
            self._invite()
            on_listening()
            chores += [
                self._poller.run,
                self._follow,
                self._keep_nodes,
                self._pause.run,
                self._drain_when_asked,
                keep_returning_memory,
            ]
            chores += [credentials.keep_fresh for credentials in self.machine.nodes_credentials]
            for chore in chores:
                stack.callback(tasks.create_task(self._persist(chore)).cancel)
            await self._stop.wait()

    async def _persist(self, chore: Chore) -> None:
        """Whatever this machine runs out of, such as disk or descriptors, its nodes go on."""
        while True:
            try:
                return await chore()
            except* OSError as errors:
                self._terminal.say(f"This machine goes on as it was, and will try again: {first_of(errors)}")
            await asyncio.sleep(RETRY_S)

    async def _follow(self) -> None:
        """No node starts with a model that this `relay serve` is about to replace."""
        if self._served and self.services and self._served.expects_change:
            await self._served.has_asked.wait()
            await self._follower.until_told_of(self.services.gossiper.roster.catalog.version)
        await self._follower.run()

    async def _keep_nodes(self) -> None:
        machine = self.machine
        await self._follower.has_configured.wait()
        async with asyncio.TaskGroup() as group:
            if machine.compute:
                group.create_task(
                    AssignedWorker(machine, machine.compute, self._worker, self._follower, self._printer).run(
                        self._drain
                    )
                )
            if machine.api and self.services:
                group.create_task(self._keep_gateway(machine.api, self.services))
            if machine.api:
                group.create_task(self._keep_front(machine.api))

    async def _keep_gateway(self, api: HttpApi, services: "GatewayServices") -> None:
        await services.catch_up_on_keys()
        command = self.machine.gateway_command(api, services.ports)
        await self._gateway.keep(command, self._on_gateway_event, self._follower.on_failure)

    def _on_gateway_event(self, event: Event) -> None:
        if event.get("event") == CANNOT_OPEN:
            self._follower.on_failure()
        self._has_lost_usage |= event.get("event") == USAGE_LOST
        self._printer.on_gateway_event(event)

    async def _keep_front(self, api: HttpApi) -> None:
        if self._served and self.services:
            await self._served.until_decided(self.services.pool_controller, self.services.gossiper)
        while not self._follower.has_every_model:  # noqa: ASYNC110
            await asyncio.sleep(EVERY_S)
        command = self.machine.front_command(api, self.services.ports if self.services else None)
        await self._front.keep(command, self._on_front_event, self._follower.on_failure)

    def _on_front_event(self, event: Event) -> None:
        if event.get("event") == "model not loaded":
            self._follower.on_failure()
        self._has_lost_usage |= event.get("event") == USAGE_LOST
        self._own_front.on_event(event)
        self._printer.on_front_event(event)

    async def _drain_when_asked(self) -> None:
        await self._drain.wait()
        self._printer.on_leaving()
        with suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_LIMIT_S):
                await self._front.drain()
                await self._gateway.drain()
                if self.services:
                    await self.services.statements.leave(
                        self._terminal.warn, has_lost_usage=self._has_lost_usage
                    )
                await self._worker.drain()
                await self._pause.outlast()
        self._stop.set()


def _announcement(machine: Machine) -> str:
    if machine.api is None:
        return "The cluster is serving. Ctrl-C takes this machine out of it."
    url = machine.api.url(own_host() if is_loopback(host := machine.listeners.advertise) else host)
    return f"Serving at {url} (a live page at /, the OpenAI API at /v1). Ctrl-C stops it."
