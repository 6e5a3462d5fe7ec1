"""How often gateways copy their books, when many streams are open."""

import asyncio
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from relay.agent.accounts import Accountant
from relay.gateway.accounts.database import Changes, Database
from relay.gateway.accounts.totals import Counts, Heading, Row

STREAMS = 1500  # At each of two gateways.


def open_streams(folder: Path, book: str) -> None:
    row = Row(Heading("2027-01-01", "tenant", "toy"), Counts(1, 5, 0, 1), is_open=True)
    lines = {f"{book}{n}": row._replace(line=f"{book}{n}") for n in range(STREAMS)}
    with closing(Database(folder)) as database:
        database.write(book, 1, Changes(lines))


@pytest.mark.long
def test_a_gateways_own_book_is_copied_at_once_and_anothers_is_passed_on_later(tmp_path: Path):
    async def story() -> list[set[str]]:
        loop, registrars, gossiper = asyncio.get_running_loop(), Mock(), Mock(answering={"c": None})
        gossiper.roster.addresses_for.return_value = ["c"]
        a, b, c = (Accountant(tmp_path / name, gossiper, registrars) for name in "abc")
        registrars.ask = lambda *call: asyncio.run_coroutine_threadsafe(c.hear(call[-1]), loop).result()
        for name in "ab":
            open_streams(tmp_path / name, name)
        await b.hear(await a.hear(await b.hear(None)))
        running, seen = asyncio.create_task(b.run()), [set()]
        async with asyncio.timeout(120):
            while seen[-1] != {"a", "b"}:
                await asyncio.sleep(0.1)
                if (books := set((await c.hear(None)).versions)) != seen[-1]:
                    seen.append(books)
        running.cancel()
        return seen

    assert asyncio.run(story()) == [set(), {"b"}, {"a", "b"}]
