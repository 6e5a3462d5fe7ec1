"""A machine is admitted only on a token that is good when it is entered."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.join import enrolment, handler
from relay.agent.join.handler import JoinHandler, name_for
from relay.agent.roster.gossip import Gossiper
from relay.agent.roster.operator_actions import new_token
from relay.cluster.catching_up import CatchUp
from relay.cluster.protocols import SPOKEN
from relay.cluster.roster import Roster
from relay.errors import UserError
from relay.transport import certificates


def test_a_token_that_is_revoked_during_the_call_back_admits_nobody(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    name = enrolment.found_cluster(folder := StateFolder(tmp_path), "here").name
    gossiper = Gossiper(folder, name, CatchUp(name, is_new=True, needs_company=False), Mock(), Mock(), Mock())
    gossiper.merge(gossiper.roster.announcement(name, "here:1", "https://here:2", 1))
    token = new_token(folder)

    async def revoke(_: str) -> None:
        gossiper.record(Roster(revoked=frozenset({token.permission.id.hex()})))

    monkeypatch.setattr(handler, "_call_back", revoke)
    monkeypatch.setattr(certificates, "key_in_request", Mock())
    monkeypatch.setattr(certificates, "key_digest", lambda _: "a thief's")
    request = Mock(protocols=SPOKEN, token=str(token), role="worker", site="there")

    with pytest.raises(UserError, match="revoked"):
        asyncio.run(JoinHandler(folder, gossiper).admit(request, []))
    assert folder.roster.machines.keys() == {name}


def test_the_machines_of_a_large_site_get_distinct_names():
    assert len({name_for("site", str(key), b"secret") for key in range(5000)}) == 5000
