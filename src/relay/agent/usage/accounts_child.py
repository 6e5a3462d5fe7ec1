"""A gateway's accounts process, as its agent keeps it and calls it.

What must always hold: the agent, whose loop carries etcd's heartbeats, reads no row of usage.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress

import msgspec

from relay.agent.etcd.in_use import Chore
from relay.agent.host.child import Child
from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.gossip import Gossiper
from relay.agent.usage import calls
from relay.agent.usage.other_gateways import Peers
from relay.gateway.errors import ApiError
from relay.options import flags
from relay.system.processes import NODE_ENVIRONMENT, RELAY, ProcessGroup

TELL_EVERY_S = 0.25
CLOSING_S = 30.0


class AccountsChild:
    """Methods raise ApiError."""

    def __init__(self, folder: StateFolder, gossiper: Gossiper, group: ProcessGroup) -> None:
        self._folder, self._gossiper = folder, gossiper
        self._queue, self._its_queue = calls.new_queue()
        self._child = Child("accounts", group, folder.logs, NODE_ENVIRONMENT)
        self._child.descriptors = [self._its_queue.fileno()]
        self._told: object = None
        self._telling = asyncio.Lock()

    @asynccontextmanager
    async def running(self, persist: Callable[[Chore], Coroutine[None, None, None]]) -> AsyncIterator[None]:
        """It outlasts the coordinator, so that the spare copy has that one's last usage."""
        with self._queue, self._its_queue:
            async with asyncio.TaskGroup() as tasks:
                chores = [tasks.create_task(persist(each)) for each in (self._keep, self._keep_telling)]
                yield
                with suppress(ApiError, TimeoutError):
                    await asyncio.wait_for(self.call("close"), CLOSING_S)
                for chore in chores:
                    chore.cancel()

    async def _keep(self) -> None:
        own = flags(
            name=self._gossiper.name,
            tls_dir=self._folder.gateway.directory,
            accounts_dir=self._folder.accounts,
            queue=self._its_queue.fileno(),
        )
        await self._child.keep([*RELAY, "accounts", *own], lambda _: None)

    async def _keep_telling(self) -> None:
        while True:
            with suppress(ApiError):
                await self._tell_of_peers()
            await asyncio.sleep(TELL_EVERY_S)

    async def _tell_of_peers(self) -> None:
        """Unless this life of the process knows them as they are."""
        async with self._telling:
            peers = Peers(self._gossiper.roster, self._gossiper.addresses, self._gossiper.silent)
            if (telling := (self._child.process, peers)) != self._told:
                self._told = None  # A call that is cancelled may still arrive.
                await calls.call(self._queue, "peers", msgspec.json.encode(peers))
                self._told = telling

    async def call(self, name: str, body: object = None) -> msgspec.Raw:
        """Returns JSON. `body` may be JSON already, as `Raw`."""
        await self._tell_of_peers()
        return msgspec.Raw(await calls.call(self._queue, name, msgspec.json.encode(body)))
