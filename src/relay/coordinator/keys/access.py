"""Whom a gateway may answer, as its agent tells it: which keys and machines, or nobody while it is behind.

It comes from the agent's memory, by way of the control server, and so does not depend on a disk.
"""

import asyncio
import itertools
import time
from collections.abc import Callable
from typing import TypeVar

import httpx
import msgspec
from msgspec.structs import replace

from relay.accounts.limiter import Call, Ruling
from relay.accounts.pages import UsageLogs
from relay.cluster.joining.client import ControlServers, NoAnswerError, RefusedError
from relay.cluster.joining.messages import ACCESS_HELD_S, Access
from relay.cluster.keys.keyring import Keyring, Offer
from relay.cluster.protocols import PROTOCOLS_HEADER, SPOKEN
from relay.cluster.roster import nodes_of
from relay.transport.http_client import AsyncClient
from relay.transport.tls import Credentials

RETRY_S = 0.1
TIMEOUT_S = 10.0
SILENT_S = 1.5 * ACCESS_HELD_S  # An agent that works has answered by then.
ASK_ANOTHER_S = 0.2  # While it is silent.
USAGE_LOGS_TIMEOUT_S = 4.0

Reply = TypeVar("Reply")


class AgentsWord:
    def __init__(self, control_server: str, credentials: Credentials) -> None:
        self.access, self.keys = Access("the gateway is starting"), Keyring()
        self.has_opened = asyncio.Event()
        self._credentials, self._heard_s, self._others_demand_keys = credentials, 0.0, False
        context = credentials.control_server_context()
        self._own_address, self._control_servers = control_server, ControlServers(context)
        self.http = AsyncClient(
            base_url=f"https://{control_server}",
            verify=context,
            headers={PROTOCOLS_HEADER: str(SPOKEN)},
            timeout=TIMEOUT_S,
            trust_env=False,
        )

    @property
    def demands_keys(self) -> bool:
        return self.access.demands_keys or self._others_demand_keys

    async def follow(self, on_longest_context: Callable[[int], None]) -> None:
        """For ever."""
        async with self.http, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_others())
            while True:
                if access := await self._ask("", self.access):
                    self._heard_s = time.monotonic()
                    if access != self.access:
                        self.access = access
                        on_longest_context(access.longest_context)
                    if access.problem is None:
                        self.has_opened.set()

    async def _follow_others(self) -> None:
        """A gateway serves on while its agent hangs, so it must still hear of revocations and removals.

        Both only grow, so any agent's will do: it asks each in turn, and waits for none. Only its own can say
        whether it is behind.
        """
        await self.has_opened.wait()
        held, calls = dict[str, Access](), dict[str, asyncio.Task[None]]()

        async def ask(address: str) -> None:
            if access := await self._ask(f"https://{address}", held.get(address, self.access)):
                held[address] = access
                self._others_demand_keys |= access.demands_keys

        async with asyncio.TaskGroup() as tasks:
            for turn in itertools.count():
                await asyncio.sleep(ASK_ANOTHER_S)
                others = self._credentials.gateways()[1:]  # Its own is the first.
                if not others or time.monotonic() < self._heard_s + SILENT_S:
                    held.clear()
                elif (address := others[turn % len(others)]) not in calls or calls[address].done():
                    calls[address] = tasks.create_task(ask(address))

    async def _ask(self, origin: str, held: Access) -> Access | None:
        """Takes the keys and removals that come. Returns what to ask with next, if it was answered."""
        try:
            reply = await self.http.post(f"{origin}/access", content=msgspec.json.encode(held))
            access = msgspec.json.decode(reply.raise_for_status().content, type=Access)
        except (httpx.HTTPError, OSError):
            await asyncio.sleep(RETRY_S)
            return None
        self._credentials.removed.learn(nodes_of(access.removed))
        theirs = access.keys
        self.keys = self.keys.merge(theirs.shards)
        hashes = {
            name: hash
            for name, hash in theirs.hashes.items()
            if name in theirs.shards or held.keys.hashes.get(name) == hash
        }
        # Many keys come in several replies. A gateway that is closed opens only after the last.
        problem = access.problem if hashes == theirs.hashes else access.problem or held.problem
        return replace(access, problem=problem, keys=Offer(hashes))

    async def ask_rate_limiter(self, address: str, call: Call) -> Ruling:
        """One of `access.rate_limiters`. Raises OSError."""
        return await self._call(address or self._own_address, "limits", Ruling, call, TIMEOUT_S)

    async def tell_usage_logs(self, address: str, usage_logs: UsageLogs) -> UsageLogs:
        """To any gateway's agent. Raises OSError."""
        return await self._call(address, "usage_logs", UsageLogs, usage_logs, USAGE_LOGS_TIMEOUT_S)

    async def _call(
        self, address: str, path: str, reply: type[Reply], request: object, most_s: float
    ) -> Reply:
        try:
            async with asyncio.timeout(most_s):
                return await self._control_servers.ask_at_length(address, path, reply, request)
        except (NoAnswerError, RefusedError) as error:
            raise OSError(error) from None
