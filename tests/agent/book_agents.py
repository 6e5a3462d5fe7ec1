"""Gateways' agents that copy each other's books, in one process."""

import asyncio
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

from relay.agent.accounts import Accountant
from relay.control.joining.client import NoAnswerError
from relay.gateway.accounts.database import Database
from relay.gateway.accounts.pages import Books
from relay.gateway.accounts.totals import Counts, Heading, Row
from relay.gateway.errors import ApiError
from tests.gateway.billing import total, write

DAY = Heading("2027-01-01", "tenant", "toy")


class Agents:
    """Each one's address is its name. None copies anything by itself, unless a test runs it."""

    def __init__(self, folder: Path, names: str) -> None:
        self._folder, self._loop = folder, asyncio.get_running_loop()
        gateways = {name: SimpleNamespace(address=name) for name in names}
        roster = SimpleNamespace(gateways=gateways, current_gateways=gateways, addresses_for=lambda _: names)
        self._gossipers = {
            name: SimpleNamespace(name=name, roster=roster, others=names.replace(name, "")) for name in names
        }
        self.of = {name: Accountant(folder / name, each, self) for name, each in self._gossipers.items()}
        self.link(names)

    def link(self, names: str) -> None:
        """Only these hear each other."""
        for name, each in self._gossipers.items():
            others = names.replace(name, "") if name in names else ""
            each.answering = {
                other: SimpleNamespace(standing=SimpleNamespace(name=other)) for other in others
            }

    def ask(self, address: str, path: str, _reply: type, request: Books):
        if path == "pause":
            return self.of[address].pause()
        try:
            return asyncio.run_coroutine_threadsafe(self.of[address].hear(request), self._loop).result()
        except ApiError as error:
            raise NoAnswerError(str(error)) from None

    def serve(self, name: str, serial: str) -> None:
        with closing(Database(self._folder / name)) as database:
            write(database, name, Row(DAY, Counts(1, 5, 0, 9), f"/{serial}"))

    def requests_on(self, name: str) -> int:
        with closing(Database(self._folder / name)) as database:
            return total(database).requests
