"""Chats beside a request that needs most of the KV cache, in virtual time."""

from itertools import pairwise

import pytest

from relay.ring.scheduling.kv_budget import TURN_S
from relay.ring.scheduling.page_waiters import OVERDUE_S
from tests.known_issues.marks import known_issue
from tests.simulator import load
from tests.simulator.chats import chats, cluster, longest_wait_s, submit
from tools.simulator.models import tiny_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.untimed]

TRIP_S = 0.5  # At most.


@known_issue("T900")
def test_no_chat_waits_long_behind_its_own_tenants_large_request():
    sim = cluster(capacity_pages=160)
    submit(sim, "writer", 10, 150)
    submit(sim, "agent", 2400, 150, after_s=2.5)
    small = chats(sim, 30, "agent")

    sim.finish()

    assert all(each.tokens for each in small) and longest_wait_s(small) <= 15


@known_issue("T901")
def test_a_borrower_that_had_to_claim_its_pages_keeps_them_for_its_turn():
    model = tiny_checkpoint(4096)
    sim = load.cluster(0.0015, stages=2, capacity_pages=160, checkpoint=model, disk_bytes=0, poison=False)
    borrower = submit(sim, "writer", 1000, 200)
    submit(sim, "another writer", 1000, 200)
    submit(sim, "agent", 2520, 20, after_s=2.5)
    submit(sim, "user", 900, 400, after_s=6)  # It preempts the borrower, whose claim then gets lent pages.

    sim.finish()

    pauses = [(a, b) for a, b in pairwise(borrower.arrivals_s) if b - a > OVERDUE_S]
    turns_s = [until_s - from_s for (_, from_s), (until_s, _) in pairwise(pauses)]
    assert pauses
    assert all(each >= TURN_S - TRIP_S for each in turns_s), turns_s
