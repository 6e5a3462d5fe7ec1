"""Keeps a machine's nodes running, and the machine up to date, for as long as it is in its cluster.

It asks a gateway for the news, and writes what its nodes must know into files that they watch: where the
gateways are, who has been removed, and each new certificate. While no gateway answers, nothing changes.
"""

import asyncio
import signal
from collections.abc import Callable
from contextlib import AsyncExitStack, closing, suppress
from pathlib import Path

import msgspec

from relay.agent import enrolment
from relay.agent.chartering import with_new_drafter
from relay.agent.child import Child
from relay.agent.copying import copy_files
from relay.agent.gateway_duties import GatewayDuties
from relay.agent.machine import Machine
from relay.agent.narration import Narrator
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.messages import Charter, News
from relay.control.joining.replica import Replica
from relay.disk import write_whole
from relay.errors import UserError
from relay.processes import NODE_ENVIRONMENT, ProcessGroup
from relay.terminal import Terminal
from relay.transport.certificates import is_due

NEWS_EVERY_S = 0.5
NEWS_TIMEOUT_S = 3.0
DRAIN_LIMIT_S = 600.0


class Agent:
    def __init__(
        self,
        machine: Machine,
        replica: Replica,
        terminal: Terminal,
        *,
        is_origin: bool,
        own_copy: Path | None = None,
    ) -> None:
        """The origin is the machine of `relay serve`, whose replica is the operator's own files."""
        self._machine, self._terminal = machine, terminal
        self._is_origin, self._own_copy = is_origin, own_copy
        self._folder, self._credentials = machine.folder, machine.folder.worker
        self._registrars = Registrars(self._credentials.registrar_context(), NEWS_TIMEOUT_S)
        self._narrator = Narrator(terminal, _announcement(machine))
        self.duties = (
            GatewayDuties(machine, api, lambda: self._replica, terminal) if (api := machine.api) else None
        )
        self._favourite = ""  # The gateway that last answered.
        self._is_cut_off = False
        self._drafter_written_ns = 0
        self._restart = asyncio.Event()
        self._use(replica)

    async def run(self, on_listening: Callable[[], None] = lambda: None) -> None:
        """Returns after SIGINT at once, and after SIGTERM once the nodes have drained. Raises UserError."""
        stop, drain, loop = asyncio.Event(), asyncio.Event(), asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGINT, stop.set)
        loop.add_signal_handler(signal.SIGTERM, lambda: stop.set() if drain.is_set() else drain.set())
        try:
            with closing(ProcessGroup()) as group, closing(self._registrars):
                async with asyncio.TaskGroup() as tasks, AsyncExitStack() as stack:
                    if self.duties:
                        await stack.enter_async_context(self.duties.performed(group, tasks))
                    on_listening()
                    worker, gateway = (
                        Child(n, group, self._folder.logs, NODE_ENVIRONMENT) for n in ("worker", "gateway")
                    )
                    chores = [
                        self._follow_news(),
                        self._credentials.keep_fresh(),
                        self._keep_nodes(worker, gateway),
                    ]
                    for chore in (*chores, self._drain_when(drain, worker, gateway, stop)):
                        stack.callback(tasks.create_task(chore).cancel)
                    await stop.wait()
        except* UserError as errors:
            raise _first(errors) from None

    async def _keep_nodes(self, worker: Child, gateway: Child) -> None:
        machine, narrator = self._machine, self._narrator
        while True:
            self._restart.clear()
            async with asyncio.TaskGroup() as group:
                kept = [worker.keep(machine.worker_command(self._replica), narrator.on_worker_event)]
                if machine.api:
                    kept.append(
                        gateway.keep(
                            machine.gateway_command(self._replica, machine.api), narrator.on_gateway_event
                        )
                    )
                tasks = [group.create_task(each) for each in kept]
                await self._restart.wait()
                for task in tasks:
                    task.cancel()

    async def _drain_when(
        self, asked: asyncio.Event, worker: Child, gateway: Child, stop: asyncio.Event
    ) -> None:
        await asked.wait()
        if self._narrator.problem is None:
            self._narrator.on_leaving()
            with suppress(TimeoutError):
                async with asyncio.timeout(DRAIN_LIMIT_S):
                    await gateway.drain(lambda: True)
                    await worker.drain(self._has_company)
        stop.set()

    def _has_company(self) -> bool:
        """Whether any gateway is left to give our stage to another machine."""
        return bool(self.duties.gossiper.answering) if self.duties else not self._is_cut_off

    async def _follow_news(self) -> None:
        while True:
            try:
                await self._take_news(await asyncio.to_thread(self._ask_news))
                self._is_cut_off = False
            except NoAnswerError as error:
                self._is_cut_off = True
                self._narrator.on_news(f"no gateway answers this machine ({error})")
            await asyncio.sleep(NEWS_EVERY_S)

    def _ask_news(self) -> News:
        self._renew_if_due()
        addresses = self._credentials.gateways()
        if self.duties:
            return self._registrars.ask(addresses[0], "news", News)  # Our own.
        failures = []
        for address in sorted(addresses, key=lambda each: each != self._favourite):
            try:
                news, self._favourite = self._registrars.ask(address, "news", News), address
            except NoAnswerError as error:
                failures.append(str(error))
            else:
                return news
        raise NoAnswerError("; ".join(failures))

    def _renew_if_due(self) -> None:
        if not is_due(self._credentials):
            return
        if self.duties:
            enrolment.renew_as_gateway(
                self._folder, self._machine.identity.name, self._machine.listeners.advertise
            )
        else:
            enrolment.renew(self._credentials)

    async def _take_news(self, news: News) -> None:
        self._narrator.on_news(news.problem)
        if not self.duties:
            enrolment.note_gateways(self._credentials, news.gateways)
        for credentials in (self._credentials, *([self._folder.gateway] if self.duties else [])):
            if not credentials.removed() >= set(news.removed):
                write_whole(
                    credentials.removed_file,
                    "\n".join(sorted({*credentials.removed(), *news.removed})).encode(),
                )
        if news.charter_stamp > self._replica.charter.stamp:
            await self._adopt_charter(news.charter_at)
        elif self._is_origin:
            await self._look_for_new_drafter()

    async def _adopt_charter(self, address: str) -> None:
        charter = await asyncio.to_thread(self._registrars.ask, address, "charter", Charter)
        before, self._is_origin = self._replica, False
        self._use(await copy_files(self._folder, charter, self._own_copy, self._terminal))
        if _but_for_drafter(before) != _but_for_drafter(self._replica):
            self._terminal.say("The cluster's model or settings have changed")
            self._restart.set()

    async def _look_for_new_drafter(self) -> None:
        path = self._replica.path(self._replica.charter.drafter)
        if path.exists() and (written_ns := path.stat().st_mtime_ns) != self._drafter_written_ns:
            self._drafter_written_ns = written_ns
            self._use(await asyncio.to_thread(with_new_drafter, self._replica))

    def _use(self, replica: Replica) -> None:
        write_whole(self._folder.replica, msgspec.json.encode(replica))
        self._replica = replica


def _but_for_drafter(replica: Replica) -> object:
    """A worker takes a new drafter as it runs. Any other change needs a new process."""
    charter = replica.charter
    files = {name: file for name, file in charter.files.items() if name != charter.drafter}
    return replica.paths, msgspec.structs.replace(charter, stamp=0, files=files)


def _announcement(machine: Machine) -> str:
    if machine.api is None:
        return "The cluster is serving. Ctrl-C takes this machine out of it."
    url = machine.api.url(machine.listeners.advertise)
    return f"Serving at {url} (a live page at /, the OpenAI API at /v1). Ctrl-C stops it."


def _first(errors: BaseException) -> BaseException:
    return _first(errors.exceptions[0]) if isinstance(errors, BaseExceptionGroup) else errors
