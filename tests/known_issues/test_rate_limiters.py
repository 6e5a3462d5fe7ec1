"""Coordinators that do not share a rate limiter each allow a tenant its whole limit."""

import asyncio
from unittest.mock import Mock

import httpx
import msgspec
import pytest

from relay.accounts.limit_shards import SHARDS, rate_limiter_of
from relay.agent.usage.rate_limiter import RateLimiter
from relay.cluster.joining.messages import Access, EtcdState, Gossip, Standing
from relay.cluster.roster import Gateway, Roster
from relay.coordinator.keys import access
from relay.transport.http_client import AsyncClient
from relay.transport.tls import Credentials
from tests.known_issues.marks import known_issue
from tests.support.virtual import in_virtual_time, now_s

pytestmark = pytest.mark.untimed

NAMES = "a", "b", "c"  # Each is its gateway's address too.


def limiters_by_shard(own: str, hears: str) -> list[str]:
    """All three are members of an etcd that has its quorum."""
    etcd = EtcdState(1, has_quorum=True, members=NAMES, seated=NAMES)
    roster = Roster(gateways={name: Gateway(1, name, name, name) for name in NAMES})
    answering = {name: Gossip(roster, etcd, standing=Standing(name=name)) for name in hears}
    (gossiper := Mock(roster=roster, etcd=etcd, answering=answering)).name = own
    return [rate_limiter_of(shard, RateLimiter(gossiper).addresses) or own for shard in range(SHARDS)]


def test_gateways_that_hear_each_other_choose_the_same_rate_limiters() -> None:
    assert limiters_by_shard("b", hears="ac") == limiters_by_shard("c", hears="ab")


@known_issue("W3043")
def test_so_do_two_that_hear_only_the_third() -> None:
    assert limiters_by_shard("b", hears="a") == limiters_by_shard("c", hears="a")


@known_issue("W3043")
def test_a_coordinator_whose_agent_hangs_turns_to_the_rate_limiters_that_took_over(
    credentials: Credentials,
) -> None:
    context = credentials.control_server_context()
    word = access.AgentsWord("a", Mock(gateways=lambda: list(NAMES), control_server_context=lambda: context))

    async def answer(request: httpx.Request) -> httpx.Response:
        agent, is_hung = request.url.host, now_s() > 5
        await asyncio.sleep(3600 if agent == "a" and is_hung else 0.5)
        limiters = {name: "" if name == agent else name for name in (NAMES[1:] if is_hung else NAMES)}
        return httpx.Response(200, content=msgspec.json.encode(Access(None, rate_limiters=limiters)))

    async def limiters_after_a_minute() -> dict[str, str]:
        word.http = AsyncClient(base_url="https://a", transport=httpx.MockTransport(answer), trust_env=False)
        following = asyncio.create_task(word.follow(lambda _: None))
        await asyncio.wait([following], timeout=60)
        return word.access.rate_limiters

    assert in_virtual_time(limiters_after_a_minute(), access) == {"b": "b", "c": "c"}
