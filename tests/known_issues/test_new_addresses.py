"""A forwarded link whose node gets another address, in virtual time.

The trunks, the choice of way and the failure detector are real. The sockets are not.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any, cast

import pytest

from relay.cluster.plan import Peer
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.transport.paths import trunks as trunks_module
from relay.transport.paths.trunks import Node, Pool, Trunks
from relay.transport.tcp import UNANSWERED_S
from relay.transport.tls import Credentials, Holder
from relay.worker.failure_detector import FailureDetector
from tests.known_issues.marks import known_issue
from tests.transport.ways import CUT, STEP_S, Sender
from tools.simulator.virtual_time import Clock, Process

pytestmark = pytest.mark.untimed

FORWARDER, NEIGHBOUR = Node("near", "sydney", "near:1"), Peer("peer", 1, "melbourne", "peer:1")
DIAL_S, ROUND_TRIP_S, END_S = 0.1, 0.1, 40.0
# Trunks and probes both keep time in seconds, so these are spread over one.
CHANGES_S = [25.05 + tenths / 10 for tenths in range(10)]


class Trunk:
    """In place of a `Connection`. Its datagrams follow a new address, and its TCP connection does not."""

    holder, local_host = Holder(FORWARDER.name, "worker"), "192.0.2.1"

    def __init__(
        self, _: Credentials, on_open: Callable[["Trunk"], None], *__: object, **___: object
    ) -> None:
        self.is_open, self.ends_when_unanswered = True, False
        on_open(self)

    def send(self, frame: bytes) -> None:
        pass

    def hand_over(self, _: object, on_close: Callable[["Trunk"], None]) -> None:
        self._on_close = on_close

    def end_when_unanswered(self) -> None:
        self.ends_when_unanswered = True

    def on_tcp_timeout(self) -> None:
        if self.ends_when_unanswered:
            self.is_open = False
            self._on_close(self)


def is_neighbour_suspected(monkeypatch: pytest.MonkeyPatch, change_s: float, *, loses_tcp: bool) -> bool:
    """The neighbour and the forwarder are healthy throughout, and every dial succeeds."""
    clock, dialled = Clock(), list[Trunk]()

    async def connect(*arguments: Any, datagrams: bool) -> None:
        await asyncio.sleep(DIAL_S)
        dialled.append(arguments[-1](None))

    monkeypatch.setattr(trunks_module, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(trunks_module, "connect", connect)
    monkeypatch.setattr(trunks_module, "Connection", Trunk)
    credentials = cast(Credentials, SimpleNamespace(holder=Holder("me", "worker"), removed=frozenset))
    trunks, process = Trunks(credentials, None, lambda *_: None), Process(clock, "me", "perth")
    join = partial(trunks.know, "pool", Pool([FORWARDER], (), datagrams=True))
    process.do(lambda: process.loop.within(join))
    if loses_tcp:
        process.at(change_s + UNANSWERED_S, lambda: process.loop.within(dialled[0].on_tcp_timeout))

    link, detector, is_suspected = Sender(), FailureDetector(Timing()), False
    detector.guard(1, NEIGHBOUR, None, 0)
    for step in range(1, round(END_S / STEP_S)):
        clock.run_until(lambda: False, step * STEP_S)
        link.round_trips_s[FORWARDER.name] = ROUND_TRIP_S if trunks.ways_to(NEIGHBOUR.name) else CUT
        delivered = link.delivered
        link.run(STEP_S, CUT)
        if link.delivered > delivered:
            detector.hear_caller(NEIGHBOUR, clock.now_s)
        if step % round(HEARTBEAT_S / STEP_S) == 0 and clock.now_s > change_s:
            is_suspected |= bool(detector.tick(clock.now_s))
    return is_suspected


def test_a_forwarded_neighbour_is_not_suspected_while_the_trunk_lasts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert [at_s for at_s in CHANGES_S if is_neighbour_suspected(monkeypatch, at_s, loses_tcp=False)] == []


@known_issue("T2320")
def test_a_forwarded_neighbour_is_not_suspected_after_a_new_address(monkeypatch: pytest.MonkeyPatch) -> None:
    assert [at_s for at_s in CHANGES_S if is_neighbour_suspected(monkeypatch, at_s, loses_tcp=True)] == []
