"""A total and a removal account for each machine by what it has said, and name the rest (P402, P411)."""

import asyncio
from datetime import UTC, date, datetime
from unittest.mock import AsyncMock, Mock

import httpx
import msgspec
import pytest

from relay.accounts import gaps
from relay.accounts.holders import holders_of
from relay.accounts.queries import UsageQuery
from relay.accounts.totals import Gap
from relay.agent.admin.removal import Removals
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.roster import Roster, Statement
from relay.gateway.errors import ApiError
from tests.agent.machines import OUR_VERSION
from tests.agent.usage_log_agents import Agents

pytestmark = pytest.mark.untimed

FIVE = ["oslo-0", "oslo-1", "lima-0", "lima-1", "pune-0"]
OWNER = "oslo-0"


def noon_on(day: int) -> float:
    """In January 2020, which is past by any machine's clock."""
    return datetime(2020, 1, day, 12, tzinfo=UTC).timestamp()


class Cluster(Agents):
    """No gateway runs but for its accounts, and all have one roster."""

    def add(self, change: Roster) -> None:
        self.roster = self.roster.merge(change)

    def state(self, name: str, day: int, *, has_stopped: bool = False) -> None:
        versions = self.usage_logs_on(name)
        self.add(gaps.statement_by(name, self.roster, noon_on(day), versions, has_stopped=has_stopped))

    def lose(self, *names: str) -> None:
        self.link(self.linked - set(names))

    async def stop(self, name: str) -> None:
        await self.of[name].hand_over(name)
        self.state(name, 20, has_stopped=True)
        self.lose(name)

    async def relay_remove(self, name: str, *, force: bool = False) -> list[Gap]:
        async def call(_: str, machine: str) -> bytes:
            return msgspec.json.encode(await self.of[asked].totals.gaps_without(machine))

        async def confirm(change: Roster) -> None:
            self.add(change)
            gossiper.roster = self.roster

        asked = min(self.linked)
        gossiper = AsyncMock(roster=self.roster, answers=AsyncMock(return_value=False))
        removals = Removals(Mock(confirm=confirm), gossiper, Mock(call=call), Mock(), Mock())
        return await removals.remove(name, asked, force=force)

    async def gaps_of(self, day: int | None = None) -> set[tuple[str, str]]:
        query = UsageQuery(since=date(2020, 1, day), until=date(2020, 1, day)) if day else UsageQuery()
        return {(each.gateway, each.reason) for each in (await self.of[min(self.linked)].usage(query)).gaps}


def story(test):
    """Of five gateways, one served between its statements of the 5th and the 10th. That is on three."""

    def run(tmp_path) -> None:
        async def main() -> None:
            cluster = Cluster(tmp_path, FIVE)
            for name in FIVE:
                cluster.state(name, 5)
            cluster.serve(OWNER, "first")
            for name in FIVE:
                cluster.state(name, 10)
            await cluster.mend()
            await test(cluster)

        asyncio.run(main())

    return run


@story
async def test_a_silent_gateway_takes_force_and_totals_go_on_doubting_its_last_days(cluster):
    cluster.lose(OWNER)
    with pytest.raises(ApiError, match=r"did not hand over.*--force"):
        await cluster.relay_remove(OWNER)
    (given_up,) = await cluster.relay_remove(OWNER, force=True)

    assert (given_up.gateway, given_up.since) == (OWNER, "2020-01-09")
    assert [await cluster.gaps_of(day) for day in (8, 9)] == [set(), {(OWNER, gaps.GIVEN_UP)}]
    later = await cluster.of["lima-0"].usage(UsageQuery(since=date(9000, 1, 1)))
    assert not later.gaps and await cluster.requests_by("lima-0") == 1


@story
async def test_a_usage_log_that_is_lost_with_its_three_holders_is_named_for_good(cluster):
    cluster.lose(*(holders := holders_of(OWNER, cluster.roster)))
    for name in holders:
        given_up = await cluster.relay_remove(name, force=True)
        assert Gap(OWNER, gaps.LACKING, since="2020-01-04", until="2020-01-10") in given_up

    assert [await cluster.gaps_of(day) for day in (3, 6)] == [set(), {(OWNER, gaps.LACKING)}]


@story
async def test_a_gateway_that_has_handed_over_and_stopped_is_removed_with_no_gap(cluster):
    cluster.serve(OWNER, "last")
    await cluster.stop(OWNER)

    assert await cluster.relay_remove(OWNER) == [] and await cluster.gaps_of() == set()
    assert await cluster.requests_by("lima-0") == 2


@story
async def test_a_gateway_that_stopped_with_the_only_copy_takes_force(cluster):
    cluster.serve(OWNER, "last")
    cluster.state(OWNER, 20, has_stopped=True)
    cluster.lose(OWNER)

    with pytest.raises(ApiError, match=r"on no gateway that answers.*--force"):
        await cluster.relay_remove(OWNER)


@story
async def test_a_gateway_that_has_started_again_has_not_stopped(cluster):
    await cluster.stop(OWNER)
    cluster.add(cluster.roster.announcement(OWNER, OWNER, "", now_s=0))

    with pytest.raises(ApiError, match="--force"):
        await cluster.relay_remove(OWNER)


@story
async def test_a_stopped_front_takes_force_while_a_gateway_that_may_have_seen_it_start_is_silent(cluster):
    cluster.add(Roster(fronts={"front-1": ""}))
    cluster.add(gaps.statement_by("front-1", cluster.roster, noon_on(20), {}, has_stopped=True))
    cluster.lose("pune-0")
    with pytest.raises(ApiError, match=r"pune-0.*--force"):
        await cluster.relay_remove("front-1")

    cluster.link(FIVE)
    await cluster.relay_remove("front-1")
    assert await cluster.gaps_of() == set()


@story
async def test_a_front_that_has_not_run_since_the_upgrade_is_removed_with_no_gap(cluster):
    cluster.add(Roster(fronts={"front-1": ""}))

    assert await cluster.relay_remove("front-1") == [] and await cluster.gaps_of() == set()


@story
async def test_a_gateway_whose_address_a_newcomer_took_leaves_a_gap_for_its_last_days(cluster):
    cluster.lose(OWNER)
    cluster.add(cluster.roster.announcement("oslo-2", OWNER, "", noon_on(15)))

    found = [(OWNER, gaps.GIVEN_UP) in await cluster.gaps_of(day) for day in (8, 9, 15, 16)]
    assert found == [False, True, True, False]


@story
async def test_a_gateway_that_is_back_on_an_old_disk_leaves_a_gap_unless_it_had_stopped(cluster):
    def come_back(on_disk: Statement) -> None:
        cluster.add(gaps.note_of_an_old_disk(OWNER, on_disk, cluster.roster, noon_on(25)))

    come_back(backup := cluster.roster.statements[OWNER])
    cluster.state(OWNER, 15, has_stopped=True)
    come_back(backup)
    assert await cluster.gaps_of() == set()

    cluster.state(OWNER, 20)
    come_back(backup)
    assert [await cluster.gaps_of(day) for day in (18, 25, 26)] == [set(), {(OWNER, gaps.RESTORED)}, set()]


def test_another_gateways_error_is_passed_on_as_its_whole_message(monkeypatch):
    problem = f"lima-1 cannot use {'/a/long/path' * 20} (disk I/O error); make room there"
    refusal = httpx.Response(503, json=ApiError(503, "disk_failed", problem).body(), headers=OUR_VERSION)
    client = httpx.Client(transport=httpx.MockTransport(lambda _: refusal))
    monkeypatch.setattr(ControlServers, "_new_client", lambda _: client)

    with client, pytest.raises(NoAnswerError) as raised:
        ControlServers(Mock()).ask("lima:1", "hand-over", str, {})

    assert str(raised.value) == f"lima:1: {problem}"
