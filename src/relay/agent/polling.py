"""Polls a gateway for news of the cluster, and writes it into files that this machine's nodes watch.

The news is where the gateways are, who has been removed, and whether there is a new cluster spec or drafter.
Certificates are renewed here too. While no gateway answers, the nodes go on as they were.
"""

import asyncio
import math
import time
from contextlib import closing, suppress

from relay.agent import enrolment
from relay.agent.following import Follower
from relay.agent.join_handler import certificate_life
from relay.agent.machine import Machine
from relay.agent.status_printer import StatusPrinter
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.messages import News
from relay.transport.certificates import is_due

EVERY_S = 0.5
TIMEOUT_S = 3.0
# Of a certificate's life. By a clock that is far ahead of a gateway's, even a new one is due.
LEAST_SHARE_BETWEEN_RENEWALS = 0.01


class NewsPoller:
    def __init__(self, machine: Machine, follower: Follower, printer: StatusPrinter) -> None:
        self._machine, self._follower, self._printer = machine, follower, printer
        self._credentials, self._is_gateway = machine.folder.worker, machine.identity.is_gateway
        self._renewed_s = -math.inf

    async def run(self) -> None:
        """For ever, or until the cluster refuses this machine."""
        self._registrars = Registrars(self._credentials, TIMEOUT_S)
        with closing(self._registrars):
            while True:
                try:
                    self._take(await asyncio.to_thread(self._ask))
                except NoAnswerError as error:
                    self._printer.on_news(f"no gateway answers this machine ({error})")
                await asyncio.sleep(EVERY_S)

    def _ask(self) -> News:
        with suppress(NoAnswerError, OSError):  # The certificate is good for a long while yet.
            self._renew_if_due()
        addresses = self._credentials.gateways()
        # A gateway's own registrar comes first, and knows best whether that gateway serves.
        return self._registrars.ask_any(addresses[:1] if self._is_gateway else addresses, "news", News)

    def _renew_if_due(self) -> None:
        machine = self._machine
        if is_due(self._credentials, life := certificate_life()):
            if self._is_gateway:
                enrolment.renew_as_gateway(machine.folder, machine.identity.name, machine.listeners.advertise)
            elif time.monotonic() - self._renewed_s > LEAST_SHARE_BETWEEN_RENEWALS * life.total_seconds():
                enrolment.renew(self._credentials)
                self._renewed_s = time.monotonic()

    def _take(self, news: News) -> None:
        self._printer.on_news(news.problem)
        self._follower.on_news(news)
        for credentials in self._machine.nodes_credentials:
            credentials.removed.add(news.removed)  # So a gateway that is behind cannot let a node back in.
        if not self._is_gateway:
            enrolment.note_gateways(self._credentials, news.gateways)
