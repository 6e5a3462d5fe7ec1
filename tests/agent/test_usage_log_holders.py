"""Each usage log lives on three gateways in different sites, and a lost copy is made again (P113, P202)."""

import asyncio
import shutil
import sqlite3
from contextlib import closing
from random import Random

import pytest

from relay.accounts import write_log
from relay.accounts.database import FILE, Database, those_set_aside
from relay.accounts.holders import holders_of
from relay.accounts.pages import PAGE_ROWS, Page, UsageLogs
from relay.accounts.queries import UsageQuery
from relay.accounts.tail import Tail
from relay.accounts.totals import LINE, Counts, Row
from relay.agent.usage.accounts_folder import AccountsFolder
from relay.cluster.roster import Gateway, Roster, site_of
from relay.gateway.errors import ApiError
from tests.agent.usage_log_agents import DAY, Agents
from tests.gateway.billing import copy_some, total, write

pytestmark = pytest.mark.untimed

NINE = [f"{site}-{number}" for site in ("oslo", "lima", "pune") for number in range(3)]
OWNER, USAGE_LOG = "oslo-0", "oslo-0/usage_log"


def story(test):
    """Runs it with nine agents, of which one has served a request."""

    def run(tmp_path) -> None:
        async def main() -> None:
            (agents := Agents(tmp_path, NINE)).serve(OWNER, "first")
            await test(agents, tmp_path)

        asyncio.run(main())

    return run


def sites_of(names) -> set[str]:
    return set(map(site_of, names))


@pytest.mark.parametrize("sites", [1, 2, 3, 4])
def test_holders_are_in_as_many_sites_as_there_are(sites):
    names = [f"site{number % sites}-{number}" for number in range(8)]
    roster = Roster(gateways={name: Gateway(1, name, "") for name in names})
    for owner in (*names, "gone-1", "imported"):
        holders = holders_of(owner, roster)

        assert len(holders) == 3 and len(sites_of(holders)) == min(sites, 3)
        assert (holders[0] == owner) == (owner in names)


@story
async def test_a_usage_log_is_on_three_gateways_and_a_total_copies_it_to_no_other(agents, _):
    await agents.mend()
    assert OWNER in (holders := agents.holders(USAGE_LOG)) and len(holders) == len(sites_of(holders)) == 3
    assert set(agents.calls) == holders

    assert [await agents.requests_by(name) for name in NINE] == [1] * 9
    assert agents.holders(USAGE_LOG) == holders


@story
async def test_what_a_total_has_shown_outlives_the_gateway_that_served_it(agents, _):
    assert await agents.requests_by("lima-1") == 1
    agents.link(set(NINE) - {OWNER})

    assert await agents.requests_by("lima-1") == 1


@story
async def test_a_usage_log_outlives_its_holders_if_they_are_lost_one_after_another(agents, _):
    await agents.mend()
    while len(agents.linked) > 3:
        agents.link(agents.linked - {holders_of(OWNER, agents.roster, set(NINE) - agents.linked)[0]})
        await agents.mend()

        assert len(holders := agents.holders(USAGE_LOG)) >= 3 and sites_of(holders) == sites_of(agents.linked)
        assert await agents.requests_by(min(agents.linked)) == 1


@story
async def test_a_stand_in_drops_its_copy_once_the_holder_is_back_and_has_caught_up(agents, folder):
    await agents.mend()
    away = max((holders := agents.holders(USAGE_LOG)) - {OWNER})
    agents.link(set(NINE) - {away})
    agents.serve(OWNER, "second")
    await agents.mend()
    (stand_in,) = agents.holders(USAGE_LOG) - holders
    assert site_of(stand_in) == site_of(away) and agents.requests_on(stand_in) == 2

    agents.link(NINE)
    await agents.mend()
    assert agents.holders(USAGE_LOG) == holders and agents.requests_on(away) == 2
    assert await AccountsFolder(folder / stand_in, stand_in).use(Database.versions) == {}
    assert not those_set_aside(folder / stand_in)


@story
async def test_no_copy_is_dropped_while_a_holder_cannot_take_it(agents, folder):
    *_, without_a_disk = holders = holders_of(OWNER, agents.roster)
    (folder / without_a_disk).touch()
    await agents.mend(8)

    assert len(agents.holders(USAGE_LOG)) >= 3 and agents.holders(USAGE_LOG) > set(holders[:2])


@story
async def test_a_holder_whose_disk_is_emptied_gets_its_usage_logs_back(agents, folder):
    await agents.mend()
    shutil.rmtree(folder / OWNER)
    await agents.mend(1)

    assert agents.requests_on(OWNER) == 1


@story
async def test_a_removed_gateway_hands_over_the_usage_logs_that_it_holds_for_others(agents, _):
    agents.serve(OWNER, "long ago", usage_log="perth-9/usage_log")
    await agents.of["lima-0"].take_over(OWNER)
    agents.remove(OWNER)
    assert await agents.requests_by("pune-2") == 2

    await agents.mend()
    assert [len(sites_of(agents.holders(usage_log))) for usage_log in (USAGE_LOG, "perth-9/usage_log")] == [
        3,
        3,
    ]


@story
async def test_imported_usage_logs_are_added_up_together_and_end_on_three_gateways(agents, folder):
    for number, name in enumerate(NINE):  # Each has the latest copy of its own, and a stale one of the rest.
        with closing(Database(folder / name)) as database:
            for owner in range(9):
                for requests in range(1, 2 + (owner == number)):
                    write(database, f"imported/{owner}/sums", Row(DAY, Counts(requests)))
    report = await agents.of["lima-2"].usage(UsageQuery())
    assert [each.requests for each in report.usage] == [19] and not report.gaps

    await agents.mend()
    assert {len(agents.holders(f"imported/{owner}/sums")) for owner in range(9)} == {3}
    assert [await agents.requests_by(name) for name in NINE] == [19] * 9


@story
async def test_a_gateway_that_is_lost_in_the_middle_of_a_total_is_named_and_its_copy_is_used(agents, _):
    await agents.mend()
    asked = min(set(NINE) - agents.holders(USAGE_LOG))
    lost = []

    def lose_the_first(name: str, path: str) -> None:
        if path == "subtotals" and not lost:
            lost.append(name)
            agents.linked.discard(name)

    agents.before_call = lose_the_first
    report = await agents.of[asked].usage(UsageQuery())

    assert [each.requests for each in report.usage] == [1] and [gap.gateway for gap in report.gaps] == lost


@pytest.mark.long
@pytest.mark.parametrize("seed", range(5))
def test_totals_stay_exact_as_gateways_are_lost_emptied_removed_and_brought_back(tmp_path, seed):
    async def main() -> None:
        agents, rng = Agents(tmp_path, NINE), Random(seed)
        for served in range(1, 25):
            agents.serve(name := rng.choice(sorted(agents.linked)), str(served), f"{name}/{served}")
            await agents.mend()
            current, struck = agents.roster.current_gateways, rng.sample(sorted(agents.linked), 2)
            fate = rng.choice(["lost", "emptied", "removed", "back"] if len(agents.linked) > 4 else ["back"])
            if fate == "emptied":
                for name in struck:
                    shutil.rmtree(tmp_path / name)
            elif fate == "removed":
                agents.remove(struck[0])
            else:
                agents.link(current if fate == "back" else agents.linked - set(struck))

            assert await agents.requests_by(rng.choice(sorted(agents.linked))) == served
        agents.link(agents.roster.current_gateways)
        await agents.mend()
        usage_logs = {usage_log for name in agents.linked for usage_log in agents.usage_logs_on(name)}
        assert len(usage_logs) == served and {len(agents.holders(usage_log)) for usage_log in usage_logs} == {
            3
        }

    asyncio.run(main())


def test_a_copy_that_is_partly_dropped_can_be_filled_again(tmp_path):
    with closing(Database(tmp_path / "whole")) as whole, closing(Database(tmp_path / "copy")) as copy:
        for part in range(3):
            write(whole, USAGE_LOG, *(Row(DAY, Counts(1), f"{LINE}{part} {n}") for n in range(PAGE_ROWS)))
        while copy_some(whole, copy):
            pass
        copy.drop(USAGE_LOG, 2)
        assert copy.versions() == {USAGE_LOG: 3}

        with closing(sqlite3.connect(tmp_path / "copy" / FILE)) as sql:
            cut_short = "WHEN old.version = 1 BEGIN SELECT RAISE(ABORT, 'a power cut'); END"
            sql.execute(f"CREATE TRIGGER cut BEFORE DELETE ON counts {cut_short}")
            with pytest.raises(sqlite3.Error, match="power cut"):
                copy.drop(USAGE_LOG, 3)
        assert copy.versions() == {USAGE_LOG: 1}
        while copy_some(whole, copy):
            copy.check()
        assert total(copy) == total(whole) == Counts(3 * PAGE_ROWS)


@pytest.mark.parametrize("seed", range(3))
def test_a_copy_has_the_rows_of_its_usage_log_as_they_open_change_and_leave(tmp_path, seed):
    tail, rng, lines = Tail(USAGE_LOG), Random(seed), dict[str, Row]()
    with closing(Database(tmp_path / "own")) as own, closing(Database(tmp_path / "copy")) as copy:
        written = copied = 0
        for step in range(1, 400):
            name = f"{LINE}{rng.randrange(step // 10, step // 10 + 20)}"
            if name in lines and not lines[name].is_open:
                continue
            if name in lines and rng.random() < 0.3:
                tail.add_to_sum(lines.pop(name))
            else:
                lines[name] = Row(DAY, Counts(1, 1, 0, step), name, is_open=rng.random() < 0.8)
                tail.put(lines[name])
            if rng.random() < 0.2:
                written = own.write(USAGE_LOG, written, tail.version, tail.changed(written), {})
                copy.merge(rng.choice([[tail.page(copied)], own.pages_after({USAGE_LOG: copied})]))
                copied = copy.versions()[USAGE_LOG]
                assert copy.pages_after({USAGE_LOG: 0}) == own.pages_after({USAGE_LOG: 0})
        copy.check()


def test_copies_wait_while_a_reader_keeps_the_log_long_and_then_it_is_cut(tmp_path, monkeypatch):
    monkeypatch.setattr(write_log, "FULL_BYTES", most_bytes := 2**20)
    lines = [Row(DAY, Counts(1), f"{LINE}{n}", is_open=True) for n in range(1000)]

    async def main() -> None:
        agent, file = Agents(tmp_path, "a").of["a"], tmp_path / "a" / FILE

        async def copy_pages() -> None:
            for version in range(100):
                rows = [(version + 1, line) for line in lines]  # Each is written again.
                await agent.copies.hear(UsageLogs({}, [Page(USAGE_LOG, version, version + 1, rows)]))

        await agent.folder.tend()
        with closing(sqlite3.connect(file, isolation_level=None)) as reader:
            reader.execute("BEGIN")
            reader.execute("SELECT * FROM books").fetchall()
            with pytest.raises(ApiError, match="is being read"):
                await copy_pages()
            assert most_bytes < write_log.size_of(file) < 2 * most_bytes

            reader.execute("COMMIT")
            await agent.folder.tend()
            assert write_log.size_of(file) == 0
            await copy_pages()

    asyncio.run(main())
