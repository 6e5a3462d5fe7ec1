"""Gateways end with the same totals, though some ran Relay 0.5 while others served (P113, P206)."""

import asyncio
import sqlite3
import time
from contextlib import ExitStack, closing
from itertools import permutations
from random import Random

import pytest

from relay.agent.accounts import UsageQuery
from relay.gateway.accounts.database import FILE, Database
from relay.gateway.accounts.pages import Books
from relay.gateway.accounts.spare import Spare
from relay.gateway.accounts.stubs import Stubs
from relay.gateway.accounts.totals import OLD_LINES, Counts, Heading, Row, Usage, day_of
from relay.gateway.protocol.details import Detail, Ending
from tests.agent.book_agents import Agents
from tests.gateway.billed import bill as bill
from tests.gateway.billing import copy_some, total, write
from tests.gateway.old_pages import plain_pages

pytestmark = pytest.mark.untimed

ONCE, TWICE = Counts(1, 10, 0, 100), Counts(2, 20, 0, 200)


@pytest.fixture
def opened(tmp_path):
    with ExitStack() as stack:
        yield lambda name: stack.enter_context(closing(Database(tmp_path / name)))


@pytest.fixture
def first(bill, opened):
    """It has served a finished answer and its resume, which 0.5 takes for two."""

    async def story(cluster):
        await cluster.answer(resume=(await cluster.answer()).resume(50))

    assert bill(story) == ONCE
    return opened("0")


@pytest.fixture
def later(first, opened):
    (database := opened("l")).merge(plain_pages(first))
    assert total(database) == TWICE
    return database


@pytest.mark.parametrize(("has_its_line", "resumes", "due"), [(False, 1, ONCE), (True, 3, TWICE)])
def test_a_stub_of_the_first_format_stands_for_its_answer_once(bill, monkeypatch, has_its_line, resumes, due):
    def as_stored(_stubs, finished: Row) -> Row:
        detail = Detail(Ending.COMPLETE, 0, 0, 0, bytes.fromhex("bf7d95290979b7e4"), False, b"", 0, 0)
        return Row(Heading(finished.heading.day, "", ""), Counts(), "#0", detail=detail, is_summed=True)

    async def story(cluster):
        unread = await cluster.answer()
        await (cluster.bill() if has_its_line else cluster.forget_finished())
        for _ in range(resumes):
            await cluster.answer(resume=unread.resume(90))

    monkeypatch.setattr(Stubs, "add", as_stored)
    assert bill(story) == due


def closing_of_0_5(database) -> Row:
    (row,) = database.usage(by_day=True)
    return Row(Heading(row.day, "acme", "toy"), ONCE, OLD_LINES)  # The resume, as an answer of its own.


@pytest.mark.usefixtures("later")
def test_a_gateway_that_is_upgraded_later_fetches_the_details_before_it_gives_a_total(tmp_path):
    async def story():
        return await Agents(tmp_path, "0l").of["l"].usage(UsageQuery())

    assert asyncio.run(story()).usage == [Usage("acme", "toy", *ONCE)]


def test_a_plain_copy_in_a_file_of_an_earlier_format_is_replaced(first, later, opened, tmp_path):
    with closing(sqlite3.connect(tmp_path / "l" / FILE)) as sql:
        sql.executescript("DELETE FROM plain; DROP TABLE plain; PRAGMA user_version = 1")
    copy_some(first, opened("l"))

    later.check()
    assert total(later) == ONCE


def test_the_spare_gets_the_details_too(first, later, opened, tmp_path):
    (spare := Spare(tmp_path / "l")).follow(later)
    copy_some(first, later)
    spare.follow(later)
    (restored := opened("restored")).merge(spare.pages())

    assert total(restored) == ONCE and restored.books() == first.books()


@pytest.mark.parametrize("is_closed_before", [False, True])
def test_a_day_that_0_5_has_closed_counts_each_answer_once(first, later, is_closed_before):
    if is_closed_before:
        first.close_days("9")
    write(first, "of 0.5", closing_of_0_5(first))
    assert total(first) == ONCE

    for closer, copier in ((first, later), (later, first)):
        closer.close_days("9")
        closer.forget_summed("9")
        copy_some(closer, copier)
        assert total(first) == total(later) == ONCE


def test_a_closing_of_0_5_stands_for_lines_that_are_gone(opened):
    heading, database = Heading(day_of(time.time()), "acme", "toy"), opened("refilled")
    write(database, "of 0.5", Row(heading, TWICE, OLD_LINES))
    write(database, "left", Row(heading, ONCE, "0/one of the two", "digest"))
    database.close_days("9")

    assert total(database) == TWICE


@pytest.mark.long
@pytest.mark.parametrize("is_source_lost", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_copies_agree_whichever_pages_came_plain(bill, opened, seed, is_source_lost):
    rng, copies, source = Random(seed), list(map(opened, "abc")), opened("0")

    async def story(cluster):
        for number in range(12):
            await (asked := await cluster.ask(prompt=[300 + number] * 10)).generate(30).tell()
            ending = rng.choice([asked.end, asked.finish, asked.tell])()
            for step in (ending, cluster.answer(prompt=[300 + number] * 10, resume=asked.resume(20))):
                await step
                giver, taker = rng.choice([source, source, *copies]), rng.choice(copies)
                taker.merge(plain_pages(giver) if rng.random() < 0.6 else giver.pages_for(taker.books()))

    assert bill(story) == (due := Counts(12, 120, 0, 1200))
    copies[0].merge(plain_pages(source))
    for giver, taker in list(permutations(copies if is_source_lost else [*copies, source], 2)) * 2:
        while copy_some(giver, taker):
            taker.check()

    (found,) = set(map(total, copies))
    assert found == (found.at_least(due) if is_source_lost else due)
    assert len({frozenset(each.pages_for(Books({}))[0].entries) for each in copies}) == 1
