"""Agents copy usage logs, hand them over, and say what a total lacks (P113, P202)."""

import asyncio
from collections import Counter

import pytest

from relay.accounts.pages import UsageLogs
from relay.accounts.queries import UsageQuery
from relay.accounts.replicator import Replicator
from relay.accounts.totals import Counts, Row
from relay.accounts.usage_log import UsageLog
from relay.cluster.joining.client import NoAnswerError
from relay.gateway.errors import ApiError
from tests.agent.usage_log_agents import DAY, Agents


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
            await agents.of["b"].copies.hear(UsageLogs({}, unwritten={"b/usage_log": 2}))

        with pytest.raises(ApiError):
            await agents.of[asked].hand_over("b")

    asyncio.run(story())


def test_what_a_gateway_serves_until_it_has_stopped_is_taken_over(tmp_path):
    async def story() -> None:
        (agents := Agents(tmp_path, "ab")).serve("b", "first")
        answers = [False, True, False, True, True]  # Its first pause ends during the hand-over.

        def pause() -> bool:
            if len(answers) > 1:
                agents.serve("b", str(len(answers)))
            return answers.pop(0)

        agents.pause = pause
        versions = await agents.of["a"].take_over("b")

        assert agents.requests_on("a") == 5 and versions == agents.usage_logs_on("a")

    asyncio.run(story())


def test_usage_is_not_called_taken_over_from_a_gateway_that_does_not_stop(tmp_path, monkeypatch):
    monkeypatch.setattr("relay.agent.usage.accountant.PAUSING_S", 0.1)

    async def story() -> None:
        agents = Agents(tmp_path, "ab")
        agents.pause = lambda: False
        with pytest.raises(ApiError, match="SIGTERM"):
            await agents.of["a"].take_over("b")

    asyncio.run(story())


def test_a_total_names_the_gateways_that_it_lacks(tmp_path):
    async def story() -> None:
        (agents := Agents(tmp_path, "abc")).serve("b", "saved")
        whole = await agents.of["a"].usage(UsageQuery())
        agents.link("ab")
        await agents.of["b"].copies.hear(UsageLogs({}, unwritten={"b/usage_log": 2}))
        short = await agents.of["a"].usage(UsageQuery())

        assert not whole.gaps and [each.may_lack for each in whole.usage] == [()]
        assert [(each.gateway, each.is_certain) for each in short.gaps] == [("c", False), ("b", True)]
        assert [each.may_lack for each in short.usage] == [("b", "c")]

    asyncio.run(story())


def test_a_total_waits_for_a_gateway_that_is_heard_but_busy(tmp_path):
    async def story() -> None:
        (agents := Agents(tmp_path, "abc")).serve("b", "saved")

        def miss_two_calls(name: str, _path: str) -> None:
            if name == "b" and agents.calls[name] <= 2:
                raise NoAnswerError("timed out")

        agents.before_call = miss_two_calls
        report = await agents.of["a"].usage(UsageQuery())

        assert (report.gaps, [each.requests for each in report.usage]) == ([], [1])

    asyncio.run(story())


def test_what_a_coordinator_calls_unwritten_is_copied_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr("relay.accounts.replicator.COPY_EVERY_S", 3600)
    monkeypatch.setattr(UsageLog, "is_failing", True)

    async def story() -> None:
        usage_log, held = UsageLog(tmp_path, "own"), dict[str, int]()

        async def tell(address: str, usage_logs: UsageLogs) -> UsageLogs:
            if address == "other":
                held.update({page.usage_log: page.version for page in usage_logs.pages})
                return UsageLogs(held)
            if not usage_logs.pages:  # A request ends just after the other has had its copy.
                while not held:
                    await usage_log.progress.wait()
                usage_log.put(Row(DAY, Counts(1), "/second"))
            return UsageLogs({})

        usage_log.put(Row(DAY, Counts(1), "/first"))
        usage_log.is_copy_awaited.set()
        running = asyncio.create_task(Replicator(usage_log, lambda: ["own", "other"], tell).run())
        async with asyncio.timeout(30):
            while 2 not in held.values():
                await usage_log.progress.wait()
        running.cancel()

        assert held == {usage_log.tail.usage_log: 2}

    asyncio.run(story())


def test_a_replicator_keeps_to_its_usage_logs_holders_unless_both_are_lost(tmp_path, monkeypatch):
    monkeypatch.setattr("relay.accounts.replicator.COPY_EVERY_S", 0.01)
    monkeypatch.setattr("relay.accounts.replicator.RETRY_S", 0.01)

    async def story() -> None:
        usage_log, lost, called = UsageLog(tmp_path, "own"), {"first"}, Counter[str]()

        async def tell(address: str, _: UsageLogs) -> UsageLogs:
            called[address] += 1
            version = usage_log.tail.page(0).version
            usage_log.put(Row(DAY, Counts(1), f"/{version}"))  # So there is always more to deliver.
            if address in lost:
                raise OSError("lost")
            return UsageLogs({usage_log.tail.usage_log: version})

        async def called_while(*addresses: str) -> set[str]:
            """Until each of these has had many calls."""
            called.clear()
            while min(called[each] for each in addresses) < 20:
                await usage_log.progress.wait()
            return set(called)

        usage_log.put(Row(DAY, Counts(1), "/0"))
        control_servers = ["own", "first", "second", "third", "fourth"]
        running = asyncio.create_task(Replicator(usage_log, lambda: control_servers, tell).run())
        async with asyncio.timeout(120):
            assert await called_while("first", "second") == {"first", "second"}
            lost |= {"second", "fourth"}
            await called_while("third")
            lost.clear()
            await called_while("first", "second")
            assert await called_while("first", "second") == {"first", "second"}
        running.cancel()

    asyncio.run(story())
