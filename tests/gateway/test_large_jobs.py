"""However many large jobs a front holds, its link stays up, and other tenants' jobs pass them (H90)."""

import asyncio
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from relay.accounts.limits import Limits
from relay.accounts.open_requests import Accounts
from relay.backend.interface import Sampling
from relay.cluster.keys.tenants import Tenant
from relay.coordinator.authorizer import ClusterAuthorizer, ModelLimits
from relay.coordinator.keys.api_keys import ApiKeys
from relay.gateway.channel import FROM_COORDINATOR, FROM_FRONT, MAX_WAITING_BYTES, Channel
from relay.gateway.interface import StreamError
from relay.gateway.protocol.messages import Close, Hello, Identify, Start, ToCoordinator
from relay.grammar.lark.grammars import MAX_GRAMMAR_BYTES
from relay.grammar.spec import Grammar
from relay.options import ApiOptions
from relay.ring.messages import Job

LARGE = Job("alice", (1,), 5, Sampling(0, grammar=Grammar(lark="a" * MAX_GRAMMAR_BYTES)))
SMALL = Job("bob", (1,), 5, Sampling(0))


class SlowConnection:
    def __init__(self) -> None:
        self.is_open, self.unsent_bytes, self._sent = True, 0, list[ToCoordinator]()
        self._has_sent = asyncio.Event()

    def send(self, frame: bytes) -> None:
        self.unsent_bytes += len(frame)
        self._sent += FROM_FRONT.decode(frame)
        self._has_sent.set()

    def refuse(self, _: Exception) -> None:
        self.is_open = False

    async def read(self) -> list[ToCoordinator]:
        await self._has_sent.wait()
        self._has_sent.clear()
        sent, self._sent, self.unsent_bytes = self._sent, [], 0
        return sent


def test_a_backlog_of_large_jobs_drops_no_link_holds_up_nobody_and_can_be_withdrawn():
    async def story() -> None:
        channel = Channel(connection := SlowConnection(), FROM_COORDINATOR, asyncio.get_running_loop())
        tickets = range(10, 10 + 2 * MAX_WAITING_BYTES // MAX_GRAMMAR_BYTES)
        for ticket in tickets:
            channel.send(Start(ticket, (), LARGE, ()))
        channel.send(Start(1, (), SMALL, ()))
        channel.send(Identify(2, (), "/health"))

        assert [each.ticket for each in await connection.read()] == [2, 10, 1, 11]
        assert connection.is_open

        for ticket in tickets[:-1]:
            channel.send(Close(ticket))

        assert await connection.read() == [Close(10), Close(11), Start(tickets[-1], (), LARGE, ())]

    asyncio.run(story())


def test_a_tenants_grammars_count_against_its_share_of_a_coordinator(tmp_path):
    rings, front = (
        SimpleNamespace(view=SimpleNamespace(plans={})),
        Hello("", "a", "http://a:1", 0, demands_keys=False),
    )
    authorizer = ClusterAuthorizer(
        rings,
        ApiKeys(ApiOptions(), 1),
        ModelLimits(100, 100),
        None,
        None,
        Accounts("", tmp_path),
        Limits(None, Tenant),
        "toy",
    )

    def admitted(start: Start):
        return authorizer.admitted(front, start, authorizer.grant_for(front, start))

    with ExitStack() as held:
        for ticket in range(2**27 // MAX_GRAMMAR_BYTES):
            held.enter_context(admitted(Start(ticket, (), LARGE, ())))

        with pytest.raises(StreamError, match=r"(?i)full"):
            held.enter_context(admitted(Start(0, (), LARGE, ())))
        assert held.enter_context(admitted(Start(0, (), SMALL, ()))).job == SMALL
