"""A gateway says so when those that it awaits are up, but run another version."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
import pytest

from relay.agent import admin
from relay.agent.gossip import Gossiper
from relay.agent.state_folder import StateFolder
from relay.control.joining.catching_up import CatchUp, Standing
from relay.control.joining.keyring import Keyring
from relay.control.joining.messages import Gossip
from relay.control.joining.roster import Gateway, Roster
from relay.errors import UserError

WORD_OF_0_3 = b'{"roster": {}, "has_quorum": true, "is_caught_up": true, "roster_digest": "AAAA"}'


def test_an_upgraded_gateway_does_not_ask_for_the_removal_of_those_that_are_not(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path)
    folder.save_roster(Roster(gateways={"new": Gateway(1, "here", ""), "old": Gateway(1, "there", "")}))
    old: Any = SimpleNamespace(ask=lambda *_: msgspec.json.decode(WORD_OF_0_3, type=Gossip))
    files: Any = SimpleNamespace(replicas={})
    catching_up = CatchUp("new", is_new=False, needs_company=False)
    gossiper = Gossiper(folder, "new", catching_up, old, files, lambda *_: None)

    async def listen() -> str | None:
        unanswered, running = gossiper.problem, asyncio.create_task(gossiper.run())
        async with asyncio.timeout(60):
            while (problem := gossiper.problem) == unanswered:  # noqa: ASYNC110
                await asyncio.sleep(0)
        running.cancel()
        return problem

    assert "another version of Relay is running on old" in (asyncio.run(listen()) or "")


def test_a_revocation_is_not_confirmed_while_an_older_gateway_goes_on_taking_the_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (folder := StateFolder(tmp_path)).save_roster(
        Roster(gateways={name: Gateway(1, name, "") for name in ("one", "two", "old")})
    )

    def ask(address: str, *_: object) -> Gossip:
        upgraded = Gossip(Roster(), standing=Standing(address, has_listened=True))
        return msgspec.json.decode(WORD_OF_0_3, type=Gossip) if address == "old" else upgraded

    monkeypatch.setattr(admin, "Registrars", lambda *_: SimpleNamespace(ask=ask, close=lambda: None))

    admin.record(folder, Roster(removed=frozenset({"a-worker"})))
    with pytest.raises(UserError, match="another version"):
        admin.record(folder, Roster(), Keyring.of(revoked=["0" * 64]))
