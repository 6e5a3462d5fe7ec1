"""Polls a gateway for updates of the cluster, and writes them into files that this machine's nodes watch.

An update says where the gateways are, who has been removed, and whether there is a new cluster spec or
drafter. Certificates are renewed here too. While no gateway answers, the nodes go on as they were.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import aclosing, suppress

import msgspec

from relay.agent.host.machine import Machine
from relay.agent.host.status_printer import StatusPrinter
from relay.agent.join import enrolment
from relay.agent.join.handler import certificate_life
from relay.agent.pools.following import Follower
from relay.agent.roster.witness import Witness
from relay.agent.usage.own_front import FrontWord
from relay.agent.usage.pausing import Pause
from relay.cluster.joining.client import NoAnswerError, UpdateSource
from relay.cluster.joining.messages import POLL_HELD_S, ClusterUpdate
from relay.cluster.protocols import EDITION
from relay.cluster.roster import nodes_of
from relay.errors import UserError
from relay.transport.certificates import is_due

EVERY_S = 0.5
TIMEOUT_S, LAST_WORD_S = 3.0, 10.0
LEAST_SKEW_S = 60.0
# Of a certificate's life. By a clock that is far ahead of a gateway's, even a new one is due.
LEAST_SHARE_BETWEEN_RENEWALS = 0.01
OTHER_EDITION = (
    "this machine's gateway runs a version of Relay that gives other tokens; "
    "each version serves only with its own gateways, so install the same on every machine"
)


class UpdatePoller:
    def __init__(
        self,
        machine: Machine,
        follower: Follower,
        witness: Witness | None,
        printer: StatusPrinter,
        lag_s: Callable[[], float],
        pause: Pause,
        front_word: Callable[[], FrontWord],
    ) -> None:
        """`lag_s` says how far behind the others this machine's own gateway may be."""
        self._lag_s, self._pause, self._front_word = lag_s, pause, front_word
        self._machine, self._follower, self._printer = machine, follower, printer
        self._credentials, self._is_gateway = machine.folder.worker, machine.identity.is_gateway
        self._witness, self._renewed_s = witness, -math.inf

    async def run(self) -> None:
        """For ever, or until the cluster refuses this machine."""
        async with (
            aclosing(UpdateSource(self._credentials, TIMEOUT_S)) as source,
            asyncio.TaskGroup() as group,
        ):
            group.create_task(self._keep_renewed())
            while True:
                began_s = time.monotonic()
                try:
                    as_of_s = max(0, time.time() - self._lag_s())
                    self._take(*await self._ask(source), as_of_s)
                    self._note_clock(source.clock_ahead_s)
                except NoAnswerError as error:
                    self._printer.on_update(f"no gateway answers this machine ({error})")
                    if self._witness:
                        self._witness.on_no_update()
                # In a large cluster that machines are joining, there is always an update.
                pause_s = min(self._witness.pause_s(), POLL_HELD_S) if self._witness else EVERY_S
                await asyncio.sleep(began_s + pause_s - time.monotonic())

    async def give_last_word(self, *, is_hurried: bool) -> None:
        """A machine with only a front says that it has stopped, or totals would go on waiting for it."""
        if self._machine.identity.is_front:
            timeout_s = TIMEOUT_S if is_hurried else LAST_WORD_S
            with suppress(NoAnswerError, UserError):
                async with aclosing(UpdateSource(self._credentials, timeout_s)) as source:
                    await self._ask(source)

    async def _ask(self, source: UpdateSource) -> tuple[str, ClusterUpdate]:
        """A machine with a front is not held, since what it prints depends on that front too."""
        addresses, hold_s = self._credentials.gateways(), 0 if self._machine.api else POLL_HELD_S
        word = msgspec.json.encode(self._front_word()).decode()
        told = {"front": word} if self._machine.identity.is_front else {}
        # A gateway's own control server comes first, and knows best whether that gateway serves.
        return await source.next(addresses[:1] if self._is_gateway else addresses, hold_s, **told)

    def _note_clock(self, ahead_s: float) -> None:
        ahead_s = ahead_s if abs(ahead_s) > LEAST_SKEW_S else 0
        if abs(ahead_s - (noted := self._credentials.clock_ahead_s)()) > LEAST_SKEW_S / 2:
            with suppress(OSError):
                noted.publish(str(round(ahead_s)))

    async def _keep_renewed(self) -> None:
        while True:
            with suppress(NoAnswerError, OSError):  # The certificate is good for a long while yet.
                await asyncio.to_thread(self._renew_if_due)
            share_s = LEAST_SHARE_BETWEEN_RENEWALS * certificate_life().total_seconds()
            await asyncio.sleep(min(max(share_s, EVERY_S), POLL_HELD_S))

    def _renew_if_due(self) -> None:
        machine = self._machine
        if is_due(self._credentials, life := certificate_life()):
            if self._is_gateway:
                enrolment.renew_as_gateway(machine.folder, machine.identity.name, machine.listeners.advertise)
            elif time.monotonic() - self._renewed_s > LEAST_SHARE_BETWEEN_RENEWALS * life.total_seconds():
                enrolment.renew(self._credentials)
                self._renewed_s = time.monotonic()

    def _take(self, source: str, update: ClusterUpdate, as_of_s: float) -> None:
        if self._witness:
            self._witness.on_update(source, update)
        self._printer.on_update(update.problem if update.edition == EDITION else OTHER_EDITION)
        self._follower.on_update(update, as_of_s)
        if update.must_pause:
            self._pause.ask()
        for credentials in self._machine.nodes_credentials:
            # For the next start, so that a gateway that is behind cannot let a node back in.
            with suppress(OSError):  # Running nodes are told by the coordinators too.
                credentials.removed.add(nodes_of(frozenset(update.removed)))
        if not self._is_gateway:
            enrolment.note_gateways(self._credentials, update.gateways)
