"""Asks a gateway for the news, and writes what this machine's nodes must know into files that they watch.

That is where the gateways are, who has been removed, and each new certificate, charter and drafter. While
no gateway answers nothing changes, and the nodes go on as they were.
"""

import asyncio
from contextlib import closing, suppress

from relay.agent import enrolment
from relay.agent.holdings import Holdings
from relay.agent.machine import Machine
from relay.agent.narration import Narrator
from relay.control.joining.client import NoAnswerError, RefusedError, Registrars
from relay.control.joining.messages import Charter, News
from relay.disk import write_whole
from relay.errors import UserError
from relay.terminal import Terminal
from relay.transport.certificates import is_due

EVERY_S = 0.5
TIMEOUT_S = 3.0
RETRY_S = 5.0  # After the news has come, but could not be acted on.


class Follower:
    def __init__(self, machine: Machine, holdings: Holdings, narrator: Narrator, terminal: Terminal) -> None:
        self.is_cut_off = False
        self._machine, self._holdings, self._narrator, self._terminal = machine, holdings, narrator, terminal
        self._credentials, self._is_gateway = machine.folder.worker, machine.identity.is_gateway
        self._registrars = Registrars(self._credentials.registrar_context(), TIMEOUT_S)

    async def run(self) -> None:
        """For ever, or until the cluster refuses this machine."""
        with closing(self._registrars):
            while True:
                try:
                    await self._take(await asyncio.to_thread(self._ask))
                except NoAnswerError as error:
                    self.is_cut_off = True
                    self._narrator.on_news(f"no gateway answers this machine ({error})")
                except RefusedError:
                    raise
                except (UserError, OSError) as error:
                    self._terminal.say(f"This machine goes on as it was, and will try again: {error}")
                    await asyncio.sleep(RETRY_S)
                await asyncio.sleep(EVERY_S)

    def _ask(self) -> News:
        machine, addresses = self._machine, self._credentials.gateways()
        if is_due(self._credentials):
            if self._is_gateway:
                enrolment.renew_as_gateway(machine.folder, machine.identity.name, machine.listeners.advertise)
            else:
                with suppress(NoAnswerError):  # The certificate is good for a long while yet.
                    enrolment.renew(self._credentials)
        # A gateway's own registrar comes first, and knows best whether that gateway serves.
        return self._registrars.ask_any(addresses[:1] if self._is_gateway else addresses, "news", News)

    async def _take(self, news: News) -> None:
        self.is_cut_off = False
        self._narrator.on_news(news.problem)
        self._note_removed(news.removed)
        if not self._is_gateway:
            enrolment.note_gateways(self._credentials, news.gateways)
        if news.charter_stamp > self._holdings.replica.charter.stamp:
            charter = await asyncio.to_thread(self._registrars.ask, news.charter_at, "charter", Charter)
            await self._holdings.adopt(charter, self._terminal)
        else:
            await self._holdings.look_for_new_drafter()

    def _note_removed(self, nodes: list[str]) -> None:
        """The list only grows, so a gateway that is behind cannot let a node back in."""
        for credentials in self._machine.nodes_credentials:
            if not (known := credentials.removed()) >= set(nodes):
                write_whole(credentials.removed_file, "\n".join(sorted({*known, *nodes})).encode())
