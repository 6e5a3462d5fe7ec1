"""A write that fails is not passed over in silence, and holds up nobody else."""

import asyncio
from contextlib import suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from structlog.testing import capture_logs

from relay.agent.etcd.member import EtcdMember
from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.gossip import Gossiper
from relay.cluster.catching_up import CatchUp
from relay.cluster.joining.client import RefusedError
from relay.cluster.joining.messages import EtcdState
from relay.cluster.plan import View
from relay.cluster.roster import Gateway, Roster
from relay.control.election import run_planner
from relay.control.etcd.bodies import EtcdError, Snapshot

REMOVAL = Roster(removed=frozenset({"perth-1"}))


def test_a_roster_that_cannot_be_saved_is_acted_on_at_once_and_again_when_it_is(tmp_path: Path) -> None:
    folder, rule, told = StateFolder(tmp_path), CatchUp("a", is_new=True, needs_company=False), Mock()
    gossiper = Gossiper(folder, "a", rule, Mock(), Mock(), told)
    folder.roster_file.mkdir()

    with pytest.raises(IsADirectoryError):
        gossiper.merge(REMOVAL)
    told.assert_called_once_with(Roster(), REMOVAL)

    folder.roster_file.rmdir()
    gossiper.merge(Roster())
    told.assert_called_with(REMOVAL, REMOVAL)
    assert folder.roster == REMOVAL


def test_a_gateway_that_cannot_write_does_not_ask_for_etcds_one_place_for_a_learner(tmp_path: Path) -> None:
    (folder := StateFolder(tmp_path)).etcd.write_text("no folder")
    folder.overflow.path = folder.etcd  # Nor has it any in memory.
    roster = Roster(
        gateways={name: Gateway(1, f"{name}:1", f"https://{name}:2") for name in "abc"}, etcd_stamp=1
    )
    others = dict.fromkeys("ab", EtcdState(1, has_quorum=True, members=("a", "b"), seated=("a", "b", "c")))
    gossiper, control_servers = (
        Mock(roster=roster, etcd_states=others),
        Mock(ask=Mock(side_effect=RefusedError)),
    )
    gossiper.name = "c"

    with pytest.raises(ExceptionGroup) as raised:
        asyncio.run(EtcdMember(folder, gossiper, control_servers, Mock(), Mock(), "", "").run())

    assert raised.group_contains(OSError) and not control_servers.ask.called


def test_plans_that_etcd_refuses_are_logged_once() -> None:
    membership = Mock(view=View(), snapshot=Snapshot(1, {}), changed=asyncio.Event())
    membership.etcd.transact = AsyncMock(side_effect=[*[EtcdError("no space")] * 3, asyncio.CancelledError])

    with capture_logs() as logged, suppress(asyncio.CancelledError):
        asyncio.run(run_planner(membership, Mock(proposal=lambda *_: [])))

    assert [each["reason"] for each in logged] == ["no space"]
