"""`relay remove` refuses to lose usage, and says why in a sentence (P113)."""

import asyncio
from unittest.mock import AsyncMock, Mock

import httpx
import pytest

from relay.agent.admin.removal import UsageGuard, remove
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.roster import Gateway, Roster
from relay.gateway.errors import ApiError
from tests.agent.machines import OUR_VERSION

HOLDERS = ["oslo-1", "lima-1", "pune-1"]


class FiveGateways:
    """As `oslo-0` sees them, with three that may be some usage log's only holders down."""

    def __init__(self) -> None:
        self.roster = Roster(gateways={name: Gateway(1, name, "") for name in ("oslo-0", "lima-0", *HOLDERS)})
        self.down = set(HOLDERS)

    def start_again(self, name: str) -> None:
        self.roster = self.roster.merge(self.roster.announcement(name, name, "", now_s=0))
        self.down.remove(name)

    def remove(self, name: str, *, force: bool = False) -> None:
        silent = sorted(self.down - self.roster.removed)
        gossiper = Mock(roster=self.roster, silent=silent, answers=AsyncMock(return_value=False))
        commands = Mock(confirm=AsyncMock())
        guard = UsageGuard(Mock(), Mock(has_a_coordinator=AsyncMock(return_value=False)), Mock())
        asyncio.run(remove(commands, gossiper, name, "oslo-0", None if force else guard))
        self.roster = self.roster.merge(commands.confirm.await_args.args[0])


def test_each_of_three_lost_holders_takes_force_though_the_others_are_already_removed():
    cluster = FiveGateways()
    for name in HOLDERS:
        with pytest.raises(ApiError, match=r"may have no copy.*--force"):
            cluster.remove(name)
        cluster.remove(name, force=True)

    cluster.down.add("lima-0")
    cluster.remove("lima-0")
    assert cluster.roster.current_gateways.keys() == {"oslo-0"}


def test_once_one_of_the_holders_is_back_no_removal_takes_force():
    cluster = FiveGateways()
    cluster.remove("oslo-1", force=True)
    cluster.start_again("lima-1")

    cluster.remove("pune-1")
    cluster.down.add("lima-1")
    cluster.remove("lima-1")
    assert cluster.roster.removed == set(HOLDERS)


def test_another_gateways_error_is_passed_on_as_its_whole_message(monkeypatch):
    problem = f"lima-1 cannot use {'/a/long/path' * 20} (disk I/O error); make room there"
    refusal = httpx.Response(503, json=ApiError(503, "disk_failed", problem).body(), headers=OUR_VERSION)
    client = httpx.Client(transport=httpx.MockTransport(lambda _: refusal))
    monkeypatch.setattr(ControlServers, "_new_client", lambda _: client)

    with client, pytest.raises(NoAnswerError) as raised:
        ControlServers(Mock()).ask("lima:1", "hand-over", str, {})

    assert str(raised.value) == f"lima:1: {problem}"
