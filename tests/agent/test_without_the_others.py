"""What a gateway must be able to do while etcd, or every other gateway, cannot help."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

from relay.agent import startup
from relay.agent.admin.removal import Removals
from relay.agent.host.state_folder import StateFolder
from relay.agent.join import enrolment
from relay.cluster.roster import Roster
from relay.options import NodeOptions


def test_a_removal_that_is_forced_does_not_ask_for_the_lock() -> None:
    commands = Mock(spec=["confirm"], confirm=AsyncMock())
    gossiper = Mock(roster=Roster(machines={"ours": "", "theirs": ""}), answers=AsyncMock(return_value=True))

    asyncio.run(Removals(commands, gossiper, Mock(), Mock(), Mock()).remove("theirs", "ours", force=True))

    assert commands.confirm.await_args.args[0].removed == {"theirs"}


def test_a_gateway_makes_its_damaged_identity_again_with_nobody_in_reach(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path)
    before = enrolment.found_cluster(folder, "perth")
    folder.save_roster(folder.roster.merge(folder.roster.announcement(before.name, "127.0.0.1:1", "", 1)))
    (tmp_path / "identity.json").write_bytes(b"\0")
    nowhere = Mock(spec=["pin", "addresses"], pin=before.pin, addresses=[])

    startup._get_admitted(
        folder, nowhere, NodeOptions(), Mock(advertise="127.0.0.1"), 0, Mock(spec=[]), "gateway"
    )

    assert folder.identity == before
