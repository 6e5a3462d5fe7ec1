"""A coordinator whose agent hangs hears of revocations and removals from any other agent in reach."""

import asyncio
import shutil
from pathlib import Path

import httpx
import msgspec
import pytest

from relay.agent.join.enrolment import note_gateways
from relay.cluster.joining.messages import Access
from relay.cluster.keys.keyring import Keyring, digest_of
from relay.coordinator.keys.access import AgentsWord
from relay.transport.http_client import AsyncClient
from relay.transport.tls import Credentials

pytestmark = pytest.mark.long

AGENTS = "own", "down-1", "down-2", "hung-1", "cut-off", "hung-2", "knowing"
REVOKED = Keyring.of(revoked=[digest_of("sk-leaked")])


def test_it_is_enough_that_the_last_of_seven_agents_knows(credentials: Credentials, tmp_path: Path) -> None:
    credentials = Credentials(shutil.copytree(credentials.directory, tmp_path / "tls"))
    credentials.control_server_authority.write_bytes(credentials.authority.read_bytes())
    note_gateways(credentials, AGENTS)
    word = AgentsWord("own", credentials)

    async def answer(request: httpx.Request) -> httpx.Response:
        if (agent := request.url.host).startswith("down"):
            raise httpx.ConnectError("refused")
        if agent.startswith("hung") or (agent == "own" and word.has_opened.is_set()):
            await asyncio.Event().wait()
        keys, removed = (REVOKED, ["perth-1"]) if agent == "knowing" else (Keyring(), [])
        access = Access(None, keys=keys.offer({}), removed=frozenset(removed))
        return httpx.Response(200, content=msgspec.json.encode(access))

    async def follow() -> None:
        word.http = AsyncClient(
            base_url="https://own", transport=httpx.MockTransport(answer), trust_env=False
        )
        following = asyncio.create_task(word.follow(lambda _: None))
        async with asyncio.timeout(120):
            while word.keys != REVOKED:  # noqa: ASYNC110
                await asyncio.sleep(0.05)
        following.cancel()

    asyncio.run(follow())

    assert word.keys == REVOKED
    assert credentials.removed() == {"perth-1", "perth-1-gateway", "perth-1-front"}
