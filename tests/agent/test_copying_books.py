"""Agents copy books, hand them over, and say what a total lacks (P113, P202)."""

import asyncio
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from relay.agent.accounts import UsageQuery
from relay.control.joining.client import NotFoundError
from relay.gateway.accounts.book import Book
from relay.gateway.accounts.courier import Courier
from relay.gateway.accounts.database import Database
from relay.gateway.accounts.pages import Books
from relay.gateway.accounts.totals import Counts, Row, day_of
from relay.gateway.errors import ApiError
from tests.agent.book_agents import DAY, Agents
from tests.gateway.billing import accounts_in, write

STREAMS = 1500  # At each of two gateways.


@pytest.mark.parametrize("asked", "ab")
def test_a_hand_over_leaves_the_usage_on_a_second_disk(tmp_path, asked):
    async def story() -> None:
        (agents := Agents(tmp_path, "ab")).serve("b", "last")
        await agents.of[asked].hand_over("b")

        assert agents.requests_on("a") == 1

    asyncio.run(story())


@pytest.mark.long
@pytest.mark.parametrize("asked", "ab")
@pytest.mark.parametrize("fault", ["cut off", "no disk there", "only in memory"])
def test_a_hand_over_that_fails_says_so(tmp_path, asked, fault):
    async def story() -> None:
        (agents := Agents(tmp_path, "ab")).serve("b", "last")
        if fault == "cut off":
            agents.link("")
        elif fault == "no disk there":
            (tmp_path / "a").touch()
        else:
            await agents.of["b"].hear(Books({}, unwritten={"b": 2}))

        with pytest.raises(ApiError):
            await agents.of[asked].hand_over("b")

    asyncio.run(story())


def test_what_a_gateway_serves_until_it_has_stopped_is_taken_over(tmp_path):
    async def story() -> None:
        (agents := Agents(tmp_path, "ab")).serve("b", "first")
        has_stopped = iter([False, True])
        agents.of["b"].pause = lambda: agents.serve("b", str(answer := next(has_stopped))) or answer
        await agents.of["a"].take_over("b")

        assert agents.requests_on("a") == 3

    asyncio.run(story())


def test_usage_is_not_called_taken_over_from_a_gateway_that_cannot_be_asked_to_stop(tmp_path):
    async def story() -> None:
        agents = Agents(tmp_path, "ab")
        agents.of["b"].pause = Mock(side_effect=NotFoundError("as from Relay 0.5"))
        with pytest.raises(ApiError, match="SIGTERM"):
            await agents.of["a"].take_over("b")

    asyncio.run(story())


def test_a_total_names_the_gateways_that_it_lacks(tmp_path):
    async def story() -> None:
        (agents := Agents(tmp_path, "abc")).serve("b", "saved")
        whole = await agents.of["a"].usage(UsageQuery())
        agents.link("ab")
        await agents.of["b"].hear(Books({}, unwritten={"b": 2}))
        short = await agents.of["a"].usage(UsageQuery())

        assert not whole.gaps and [each.may_lack for each in whole.usage] == [()]
        assert [(each.gateway, each.is_certain) for each in short.gaps] == [("c", False), ("b", True)]
        assert [each.may_lack for each in short.usage] == [("b", "c")]

    asyncio.run(story())


def test_what_a_core_calls_unwritten_is_copied_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr("relay.gateway.accounts.courier.COPY_EVERY_S", 3600)
    monkeypatch.setattr(Book, "is_failing", True)

    async def story() -> None:
        book, held = Book(tmp_path), dict[str, int]()

        async def tell(address: str, books: Books) -> Books:
            if address == "other":
                held.update({page.book: page.version for page in books.pages})
                return Books(held)
            if not books.pages:  # A request ends just after the other has had its copy.
                while not held:
                    await book.progress.wait()
                book.put(Row(DAY, Counts(1), "/second"))
            return Books({})

        book.put(Row(DAY, Counts(1), "/first"))
        book.is_copy_awaited.set()
        running = asyncio.create_task(Courier(book, lambda: ["own", "other"], tell).run())
        async with asyncio.timeout(30):
            while 2 not in held.values():
                await book.progress.wait()
        running.cancel()

        assert held == {book.tail.book: 2}

    asyncio.run(story())


@pytest.mark.long
def test_a_gateways_own_book_is_copied_at_once_and_anothers_is_passed_on_later(tmp_path: Path):
    def open_streams(book: str) -> list[Row]:
        heading = DAY._replace(day=day_of(time.time()))
        return [Row(heading, Counts(1, 5, 0, 1), f"/{book}{n}", is_open=True) for n in range(STREAMS)]

    async def story() -> None:
        agents, core = Agents(tmp_path, "bc"), accounts_in(tmp_path / "b")
        with closing(Database(tmp_path / "b")) as database:
            write(database, "a", *open_streams("a"))
        for row in open_streams("b"):
            core.book.put(row)
        courier = Courier(core.book, lambda: "bc", lambda address, books: agents.of[address].hear(books))
        running, seen = asyncio.gather(agents.of["b"].run(), core.run(), courier.run()), [set()]
        async with asyncio.timeout(120):
            while len(seen[-1]) < 2:
                await asyncio.sleep(0.1)
                if (books := set(await agents.of["c"].folder.use(Database.versions))) != seen[-1]:
                    seen.append(books)
        running.cancel()

        assert seen == [set(), {own := core.book.tail.book}, {"a", own}]

    asyncio.run(story())
