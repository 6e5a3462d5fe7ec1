"""A coordinator that is sent a lost one's streams takes them a few at a time, and so stays heard."""

import asyncio
from collections.abc import Iterator
from contextlib import closing

import pytest

from relay.backend.interface import Sampling
from relay.coordinator.start_queue import LATE_S, MAX_WAITING_TOKENS, STARTS_A_PASS, StartQueue
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import Start
from relay.ring.messages import Job

FLOOD = 100


class Door:
    """A queue, with what has come out of it."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.now_s, self.taken, self._loop = 0.0, list[Start](), loop
        self.queue = StartQueue(loop, lambda: self.now_s)

    def add(self, ticket: int, tenant: str = "a", *, is_moved: bool = False, prompt_tokens: int = 2) -> None:
        grant = Grant("serial", 0, b"", tenant, None, "toy", 0, None) if is_moved else None
        job = Job(tenant, (1,) * prompt_tokens, 10, Sampling(0))
        start = Start(ticket, (), job, (1,) * is_moved, grant=grant, was_running=is_moved)
        self.queue.add(ticket, start, self.taken.append)

    def next_pass(self) -> list[int]:
        before = len(self.taken)
        self._loop.call_soon(self._loop.stop)
        self._loop.run_forever()
        return [start.ticket for start in self.taken[before:]]


@pytest.fixture
def flooded() -> Iterator[Door]:
    with closing(asyncio.new_event_loop()) as loop:
        door = Door(loop)
        for ticket in range(FLOOD):
            door.add(ticket)
        yield door


def test_each_pass_takes_a_few_until_all_have_been_taken(flooded):
    assert len(flooded.taken) == STARTS_A_PASS
    while tickets := flooded.next_pass():
        assert len(tickets) <= STARTS_A_PASS
    assert [start.ticket for start in flooded.taken] == list(range(FLOOD))


def test_a_moved_stream_and_then_another_tenant_pass_a_flood(flooded):
    flooded.add(500, "b")
    flooded.add(501, is_moved=True)
    tickets = flooded.next_pass()
    assert tickets[0] == 501 and 500 in tickets[1:3]


def test_one_that_has_been_closed_is_never_taken(flooded):
    for ticket in range(FLOOD - 1):
        flooded.queue.discard(ticket)
    assert flooded.next_pass() == [FLOOD - 1]


def test_a_wait_makes_the_coordinator_late_and_counts_towards_a_streams_deadline(flooded):
    assert not flooded.queue.is_late
    flooded.now_s = 2 * LATE_S
    assert flooded.queue.is_late
    while flooded.next_pass():
        pass
    assert not flooded.queue.is_late and flooded.taken[-1].silent_s == 2 * LATE_S


def test_what_waits_has_a_bound(flooded):
    for ticket in range(FLOOD, FLOOD + 20):
        flooded.add(ticket, prompt_tokens=MAX_WAITING_TOKENS // 16)
    assert len(flooded.taken) == FLOOD + 4
