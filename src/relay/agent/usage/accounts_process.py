"""The process that does a gateway's accounts. It is called only by its agent, and calls other gateways."""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from socket import socket
from typing import Any

import msgspec

from relay.accounts.pages import UsageLogs
from relay.accounts.queries import RecordsQuery, SubtotalQuery, Totalling
from relay.accounts.totals import UsageReport
from relay.agent.usage import calls
from relay.agent.usage.accountant import Accountant
from relay.agent.usage.other_gateways import OtherGateways, Peers
from relay.cluster.joining.client import ControlServers
from relay.cluster.roster import Roster
from relay.gateway.errors import ApiError
from relay.gateway.event_loop import keep_returning_memory
from relay.system.logs import pulse

MAX_THREADS = 64  # Each call to another gateway takes one, and a lost city's must not hold up the rest.
TURN_S = 0.0005  # A short call takes the GIL a hundred times, from threads that go through many rows.
PULSE_EVERY_S, HUNG_S = 1.0, 60.0

Route = tuple[Any, Callable[[Any], Awaitable[object]]]  # The type of its body, and what it does.


class AccountsProcess:
    def __init__(self, name: str, folder: Path, control_servers: ControlServers) -> None:
        self._name, self._peers, self._knows_peers = name, Peers(Roster(), {}, []), asyncio.Event()
        others = OtherGateways(name, control_servers, lambda: self._peers)
        self._accountant = accountant = Accountant(folder, others)
        self._routes: dict[str, Route] = {
            # For the agent and its operator.
            "peers": (Peers, self._hear_of_peers),
            "usage": (Totalling, self._usage),
            "usage/report": (Totalling, self._report),
            "gaps-without": (str, accountant.totals.gaps_without),
            "requests": (RecordsQuery, accountant.records),
            "hand-over-of": (str, accountant.hand_over),
            "take-over": (str, accountant.take_over),
            "close": (None, lambda _: accountant.folder.close()),
            # For other gateways.
            "usage_logs": (UsageLogs, accountant.copies.hear),
            "subtotals": (SubtotalQuery, accountant.totals.subtotals),
            "records": (RecordsQuery, accountant.own_parts),
            "hand-over": (object, self._hand_over),
        }

    async def run(self, queue: socket) -> None:
        """For ever."""
        sys.setswitchinterval(TURN_S)
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(MAX_THREADS))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(calls.answer_calls(queue, self._answer))
            tasks.create_task(keep_returning_memory())
            await self._knows_peers.wait()
            tasks.create_task(self._accountant.run())
            while True:
                pulse(HUNG_S)
                await asyncio.sleep(PULSE_EVERY_S)

    async def _answer(self, name: str, body: bytes) -> bytes:
        kind, route = self._routes[name]
        try:
            asked = msgspec.json.decode(body, type=kind)
        except (ValueError, RecursionError) as error:
            raise ApiError(400, "invalid_value", f"the request is malformed: {error}") from None
        if kind is not Peers:
            await self._knows_peers.wait()
        return msgspec.json.encode(await route(asked))

    async def _hear_of_peers(self, peers: Peers) -> None:
        self._peers = peers
        self._knows_peers.set()

    async def _report(self, asked: Totalling) -> UsageReport:
        return await self._accountant.usage(asked.query, asked.gaps)

    async def _usage(self, asked: Totalling) -> object:
        return (await self._report(asked)).usage

    async def _hand_over(self, _: object) -> str:
        return await self._accountant.copies.hand_over(self._name) or ""
