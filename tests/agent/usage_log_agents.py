"""Gateways' agents that copy each other's usage logs, in one process."""

import asyncio
from collections import Counter
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec

from relay.accounts.database import Database
from relay.accounts.queries import UsageQuery
from relay.accounts.totals import LINE, Counts, Heading, Row
from relay.agent.usage.accountant import Accountant
from relay.agent.usage.accounts_process import MAX_THREADS
from relay.agent.usage.other_gateways import OtherGateways, Peers
from relay.agent.usage.usage_log_copies import LOST_S
from relay.cluster.joining.client import NoAnswerError
from relay.cluster.roster import Gateway, Roster
from relay.gateway.errors import ApiError
from tests.gateway.billing import total, write

DAY = Heading("2027-01-01", "tenant", "toy")


class Agents:
    """Each one's address is its name. None copies anything by itself, until a test lets it `mend`."""

    def __init__(self, folder: Path, names: Collection[str]) -> None:
        self._folder, self._loop, self._now_s = folder, asyncio.get_running_loop(), 0.0
        self.roster, self.linked = Roster(gateways={name: Gateway(1, name, "") for name in names}), set(names)
        # Each has its own threads in a real cluster. With too few, all could be calls that wait for another.
        self._loop.set_default_executor(ThreadPoolExecutor(len(names) * MAX_THREADS))
        self.of = {
            name: Accountant(folder / name, OtherGateways(name, self, partial(self._peers_of, name)))
            for name in names
        }
        self.pause = lambda: True  # As any agent answers, when it is asked to stop its gateway.
        self.calls = Counter[str]()  # By the gateway that was called.
        self.before_call = lambda _name, _path: None
        self.link(names)

    def link(self, names: Collection[str]) -> None:
        """Only these hear each other."""
        self.linked = set(names)

    def _peers_of(self, name: str) -> Peers:
        others = self.roster.current_gateways.keys() - {name}
        heard = sorted(others & self.linked) if name in self.linked else []
        return Peers(self.roster, {other: other for other in heard}, sorted(others - set(heard)))

    def remove(self, name: str) -> None:
        self.roster = self.roster.merge(Roster(removed=frozenset({name})))
        self.link(self.linked - {name})

    def ask(self, address: str, path: str, reply: type, request: object):
        self.calls[address] += 1
        self.before_call(address, path)
        if address not in self.linked:
            raise NoAnswerError(f"{address} is cut off")
        try:
            answer = asyncio.run_coroutine_threadsafe(
                self._answer(address, path, request), self._loop
            ).result()
        except ApiError as error:
            raise NoAnswerError(str(error)) from None
        return msgspec.json.decode(msgspec.json.encode(answer), type=reply)

    async def ask_at_length(self, *call):
        return await asyncio.to_thread(self.ask, *call)

    async def _answer(self, name: str, path: str, request):
        agent = self.of[name]
        if path == "pause":
            return self.pause()
        if path == "hand-over":
            return await agent.copies.hand_over(name) or ""
        return await {"usage_logs": agent.copies.hear, "subtotals": agent.totals.subtotals}[path](request)

    async def mend(self, rounds: int = 4) -> None:
        """Each round lasts as long as it takes to call a gateway lost."""
        for _ in range(rounds):
            self._now_s += LOST_S
            for name in sorted(self.linked):
                try:
                    await self.of[name].copies.mend(self._now_s)
                except ApiError:
                    assert (self._folder / name).is_file(), "only a gateway without a disk may fail"

    def serve(self, name: str, serial: str, usage_log: str = "") -> None:
        """One request, in that gateway's own usage log unless another is named."""
        with closing(Database(self._folder / name)) as database:
            write(database, usage_log or f"{name}/usage_log", Row(DAY, Counts(1, 5, 0, 9), LINE + serial))

    def requests_on(self, name: str) -> int:
        with closing(Database(self._folder / name)) as database:
            return total(database).requests

    def usage_logs_on(self, name: str) -> dict[str, int]:
        with closing(Database(self._folder / name)) as database:
            return database.versions()

    def holders(self, usage_log: str) -> set[str]:
        """Among those that are linked."""
        return {
            name
            for name in self.linked
            if (self._folder / name).is_dir() and usage_log in self.usage_logs_on(name)
        }

    async def requests_by(self, name: str) -> int:
        """As `relay usage` shows them there."""
        return sum(each.requests for each in (await self.of[name].usage(UsageQuery())).usage)
