"""The etcd that this gateway lets nodes into: the cluster's own, or the operator's. The roster says which.

So the choice spreads as a removal does. A gateway that has heard of a later one lets nobody into the last.
A gateway that has no member of the cluster's own reaches it through the control server of one that has.
"""

import asyncio
import ssl
from collections.abc import Callable, Coroutine
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from typing import NamedTuple

from msgspec.structs import replace

from relay.agent.etcd.connection import EtcdConnection, prefix_of
from relay.agent.etcd.member import TICK_S, EtcdMember
from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.gossip import Gossiper
from relay.cluster.roster import EtcdChoice
from relay.control.etcd.bodies import EtcdError
from relay.system.disk import write_whole
from relay.transport.tls import Credentials

MEMBER_PATH = "/member"  # Of a control server, for the calls that other gateways pass on.
MOST_CALLS = 24  # To it, at once. Past 64 connections of one node's, it closes the oldest.

Chore = Callable[[], Coroutine[None, None, None]]
Persist = Callable[[Chore], Coroutine[None, None, None]]  # Runs it again whenever it raises OSError.
OpenMember = Callable[[EtcdConnection], AbstractAsyncContextManager[EtcdMember]]


class Opened(NamedTuple):
    choice: EtcdChoice
    connection: EtcdConnection
    member: EtcdMember | None  # None with an etcd of the operator's, or through another gateway.


def choice_of(stamp: int, urls: tuple[str, ...], credentials: Credentials | None) -> EtcdChoice:
    files = credentials.files if urls and credentials else ()
    return EtcdChoice(stamp, urls, tuple(file.read_bytes() for file in files))


class EtcdInUse:
    def __init__(self, folder: StateFolder, gossiper: Gossiper, pin: bytes, own_url: str) -> None:
        self._folder, self._gossiper, self._pin, self._own_url = folder, gossiper, pin, own_url
        self._opened: Opened | None = None
        self._through_others: EtcdConnection | None = None

    @property
    def choice(self) -> EtcdChoice:
        """Without its stamp, which changes whenever `relay serve` starts."""
        return replace(self._gossiper.roster.etcd_choice, stamp=0)

    @property
    def opened(self) -> Opened:
        """Raises EtcdError between one etcd and the next."""
        if self._opened is None or self._opened.choice != self.choice:
            raise EtcdError("this gateway has yet to open the etcd that `relay serve` chose")
        if (member := self._opened.member) and self._through_others and (deputies := member.deputies):
            self._through_others.use([f"https://{address}{MEMBER_PATH}" for address in deputies])
            return Opened(self._opened.choice, self._through_others, None)
        return self._opened

    def connection(self) -> EtcdConnection:
        """Raises EtcdError, unless it certainly leads to the cluster's only etcd."""
        if member := self.opened.member:
            member.check_open()
        return self.opened.connection

    async def failure(self) -> EtcdError | None:
        """None if it has a quorum, and takes our calls."""
        try:
            return await self.opened.connection.failure()
        except EtcdError as error:
            return error

    async def run(self, open_member: OpenMember, persist: Persist) -> None:
        """For ever."""
        while True:
            choice = self.choice
            async with AsyncExitStack() as stack:
                prefix = prefix_of(self._pin) if choice.urls else b""
                connection = EtcdConnection(choice.urls or [self._own_url], self._context(choice), prefix)
                stack.push_async_callback(connection.close)
                context = self._folder.gateway.control_server_context()
                self._through_others = EtcdConnection([], context, most_calls=MOST_CALLS)
                stack.push_async_callback(self._through_others.close)
                member = None if choice.urls else await stack.enter_async_context(open_member(connection))
                await self._keep(Opened(choice, connection, member), persist)

    async def _keep(self, opened: Opened, persist: Persist) -> None:
        """Until another is chosen."""
        async with asyncio.TaskGroup() as group:
            running = opened.member and group.create_task(persist(opened.member.run))
            try:
                self._opened = opened
                while opened.choice == self.choice:  # noqa: ASYNC110
                    await asyncio.sleep(TICK_S)
            finally:
                self._opened = None
            if running:
                running.cancel()

    def _context(self, choice: EtcdChoice) -> ssl.SSLContext:
        if not choice.urls:
            return self._folder.control_server.client_context()
        if not choice.credentials:
            return ssl.create_default_context()
        for file, content in zip(self._folder.outside_etcd.files, choice.credentials, strict=True):
            write_whole(file, content)
        return self._folder.outside_etcd.client_context()
