"""A front keeps its usage until a disk has it, and a coordinator says so only then (P201, P204)."""

import asyncio
from contextlib import closing

import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from relay.accounts.database import Database
from relay.accounts.pages import UsageLogs
from relay.accounts.replicator import Replicator
from relay.accounts.totals import Counts
from relay.front.outbox import Outbox
from relay.front.streams.pending_requests import Bill
from relay.gateway.errors import ApiError
from tests.gateway.billing import ACME, accounts_in, report_of, total

pytestmark = pytest.mark.untimed


def test_reports_outlast_an_outage_in_which_only_one_at_a_time_asks_again():
    async def story() -> None:
        failures, saved, ended = [], [], []

        async def send(report, _bill) -> None:
            if len(failures) < 50 + 2:
                failures.append(report)
                raise ApiError(503, "unavailable", "")
            saved.append(report)

        running = asyncio.create_task((outbox := Outbox(send, lambda report, _: ended.append(report))).run())
        reports = [report_of(str(number)) for number in range(50)]
        assert not any(await asyncio.gather(*(outbox.settle(each, Bill(each.label)) for each in reports)))
        await outbox.finish(lambda: True)
        running.cancel()

        in_turn = [*reports[2:], *reports[:2]]
        assert saved == [replace(each, summary=None) for each in in_turn]
        assert ended == [replace(each, line=None) for each in in_turn]

    asyncio.run(story())


def test_a_request_is_called_over_only_once_none_of_its_counts_can_be_sent_again():
    """A coordinator adds it to its sums then. Counts that another coordinator got later would count twice."""

    async def story() -> None:
        is_answered, steps = asyncio.Event(), []

        async def send(report, _bill) -> None:
            if not report.line.is_final:
                await is_answered.wait()
            steps.append(report.line.is_final)

        outbox, last = Outbox(send, lambda *_: steps.append("over")), report_of("slow")
        outbox.put(replace(last, summary=None), bill := Bill(last.label))
        ending = outbox.put(replace(last, line=replace(last.line, is_final=True)), bill)
        asyncio.get_running_loop().call_soon(is_answered.set)
        await ending

        assert steps == [False, True, "over"]

    asyncio.run(story())


def test_a_front_that_must_exit_says_what_no_coordinator_has_saved():
    async def story() -> None:
        outbox = Outbox(lambda *_: asyncio.Event().wait(), print)
        outbox.put(report := report_of("lost"), Bill(report.label))
        await outbox.finish(lambda: False)

    with capture_logs() as said:
        asyncio.run(story())

    assert "1 request, with 10 prompt tokens and 7 output tokens" in said[0]["notice"]


def test_a_coordinator_that_cannot_write_confirms_nothing_and_says_what_it_loses(tmp_path):
    async def story() -> None:
        running = asyncio.create_task(
            (coordinator := accounts_in(tmp_path / "no such disk" / "accounts")).run()
        )
        with pytest.raises(ApiError):
            await coordinator.on_report(report_of("lost"), ACME)
        await coordinator.finish()
        running.cancel()

    with capture_logs() as said:
        asyncio.run(story())

    assert any("1 request, with 10 prompt tokens" in each["notice"] for each in said)


@pytest.mark.long
@pytest.mark.parametrize("folder", ["accounts", "no such disk/accounts"])
def test_a_coordinator_gets_its_usage_log_to_another_gateway_with_neither_its_agent_nor_its_disk(
    tmp_path, folder
):
    async def story(other: Database) -> None:
        async def tell(address: str, usage_logs: UsageLogs) -> UsageLogs:
            if address != "sound":
                raise OSError
            other.merge(usage_logs.pages)
            return UsageLogs(other.versions())

        coordinator = accounts_in(tmp_path / folder)
        replicator = Replicator(coordinator.usage_log, lambda: ["own", "dead", "dead", "dead", "sound"], tell)
        running = asyncio.gather(coordinator.run(), replicator.run())
        await asyncio.gather(coordinator.on_report(report_of("kept"), ACME), return_exceptions=True)
        async with asyncio.timeout(120):
            while not other.versions():  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        assert await coordinator.usage_log.saved()
        running.cancel()

    with closing(Database(tmp_path / "other")) as other:
        asyncio.run(story(other))

        assert total(other) == Counts(1, 10, 0, 7)
