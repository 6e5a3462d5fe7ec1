"""A machine that speaks none of a cluster's protocols is told so, and nothing that it says is taken."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import httpx
import msgspec
import pytest
from msgspec import Struct

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster import operator_actions
from relay.agent.roster.gossip import Gossiper
from relay.cluster.catching_up import CatchUp, Standing
from relay.cluster.joining.client import ControlServers, OtherVersionError
from relay.cluster.joining.messages import Gossip
from relay.cluster.keys.keyring import Keyring
from relay.cluster.protocols import PROTOCOLS_HEADER, SPOKEN, Protocols
from relay.cluster.roster import Gateway, Roster
from relay.errors import UserError
from relay.transport.posts import Posted
from tests.agent.machines import machines as machines
from tools.machines import Machines

LATER = Protocols(SPOKEN.newest + 1, SPOKEN.newest + 2)
OTHER_VERSIONS = [{}, {PROTOCOLS_HEADER: str(LATER)}]  # Relay 0.6 and earlier state none.


class Answering(ControlServers):
    """Calls to gateways that each give this reply."""

    def __init__(self, replies: dict[str, httpx.Response]) -> None:
        super().__init__(None)
        self._replies, self._posts = replies, Mock(post=self._post)

    async def _post(self, address: str, *_: object) -> Posted:
        reply = self._replies[address]
        return Posted(reply.status_code, reply.headers.raw, reply.content)

    def _new_client(self) -> httpx.Client:
        return httpx.Client(transport=httpx.MockTransport(lambda request: self._replies[request.url.host]))


def word_of(name: str, headers: dict[str, str], roster: Roster | None = None) -> httpx.Response:
    gossip = Gossip(roster or Roster(), standing=Standing(name, has_listened=True))
    return httpx.Response(200, content=msgspec.json.encode(gossip), headers=headers)


@pytest.mark.parametrize("headers", OTHER_VERSIONS)
def test_no_reply_of_another_version_is_taken(headers: dict[str, str]) -> None:
    with pytest.raises(OtherVersionError, match="another version of Relay is running on old"):
        Answering({"old": word_of("old", headers)}).ask("old", "gossip", Gossip)


def test_a_gateway_of_0_6_cannot_take_our_word_and_so_count_itself_level() -> None:
    class AsItReads(Struct):
        roster: dict[str, Any]

    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(msgspec.json.encode(Gossip(Roster())), type=AsItReads)


def test_an_upgraded_gateway_does_not_ask_for_the_removal_of_those_that_are_not(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path)
    folder.save_roster(Roster(gateways={"new": Gateway(1, "here", ""), "old": Gateway(1, "there", "")}))
    old = Answering({"there": word_of("old", {}, Roster(removed=frozenset({"new"})))})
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
    assert not gossiper.roster.removed


def test_a_revocation_is_not_confirmed_while_an_older_gateway_goes_on_taking_the_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (folder := StateFolder(tmp_path)).save_roster(
        Roster(gateways={name: Gateway(1, name, "") for name in ("one", "two", "old")})
    )

    def control_servers(*_: object) -> ControlServers:
        upgraded = {name: word_of(name, {PROTOCOLS_HEADER: str(SPOKEN)}) for name in ("one", "two")}
        return Answering(upgraded | {"old": word_of("old", {})})

    monkeypatch.setattr(operator_actions, "ControlServers", control_servers)

    operator_actions.record(folder, Roster(removed=frozenset({"a-worker"})))
    with pytest.raises(UserError, match="another version"):
        operator_actions.record(folder, Roster(), Keyring.of(revoked=["0" * 64]))


@pytest.mark.long
def test_a_gateway_refuses_the_agents_of_another_version(machines: Machines) -> None:
    first = machines.serve("toy")
    machines.wait_until(first.is_serving)
    url, context = (
        first.folder.gateway.control_server_urls()[0],
        first.folder.gateway.control_server_context(),
    )
    gossip = msgspec.json.encode(Gossip(Roster(removed=frozenset({"a-worker"}))))

    with httpx.Client(base_url=url, verify=context, trust_env=False, timeout=60) as http:
        for headers in OTHER_VERSIONS:
            replies = [http.get(path, headers=headers) for path in ("update", "spec", "news")]
            replies += [
                http.post(x, content=gossip, headers=headers) for x in ("gossip", "witness", "usage_logs")
            ]
            assert all(each.status_code == 403 and "another version" in each.text for each in replies)
        assert not first.folder.roster.removed and first.has_said("runs another version of Relay")

        assert http.post("gossip", content=gossip, headers={PROTOCOLS_HEADER: str(SPOKEN)}).is_success
        assert first.folder.roster.removed == {"a-worker"}
