"""Admission, refusals and deadlines, from tables of events. `events` explains them."""

import sys

import pytest

from relay.backend.interface import Sampling
from relay.placement.admission import CARRIED_STREAMS
from relay.placement.placer import MAX_RECORDS, MAX_RECORDS_IF_CARRIED
from relay.placement.terms import NEW, Reason, Terms
from relay.ring.messages import Job
from tests.placement.events import Table

TABLES = {
    "the 200 comes as the prefill begins": ({}, """
        ask a1      -> a1 to 0
        wait 3
        begin a1    -> a1 200
    """),
    "once one choice has begun, its request's others are behind nobody": ({"max_queue_s": 10}, """
        ask a1 request=1    -> a1 to 0
        ask a2 request=1
        ask a3 request=2
        begin a1            -> a1 200, a2 200
        ask a4 request=1    -> a4 200
        wait 11             -> a3 full
    """),
    "one that has not begun by the deadline was not stalled": ({"max_queue_s": 1, "stall_s": 3}, """
        ask a1 request=1    -> a1 to 0
        ask a2 request=1
        begin a1            -> a1 200, a2 200
        wait 60             -> a1 off 0, a1 stalled, a2 full
    """),
    "a quiet tenant passes a flood, and tenants then alternate": ({}, """
        ask a1      -> a1 to 0
        ask a2
        ask a3
        ask b1      -> b1 to 0
        ask b2
        token a1    -> a1 200
        token b1    -> b1 200
        wait 0.1    -> a2 to 0, b2 to 0
    """),
    "a resumed stream goes first among its tenant's, and then the lowest priority": ({}, """
        ask a1              -> a1 to 0
        ask a2
        ask a3 priority=-1
        ask a4 resumed=3
        hang_up a1          -> a1 off 0
        wait 0.1            -> a4 to 0
        hang_up a4          -> a4 off 0
        wait 0.1            -> a3 to 0
    """),
    "a stream that was running elsewhere passes every tenant, and a client's resume does not": ({}, """
        ask a1                      -> a1 to 0
        ask b1                      -> b1 to 0
        ask c1
        ask d1 resumed=3
        ask e1 resumed=3 carried=1  -> e1 200, e1 to 0
    """),
    "carried streams are offered together to a ring that seems full, until it refuses one": ({}, """
        mend 0 pages=20
        wait 0.3
        ask a1 resumed=3 carried=1  -> a1 200, a1 to 0
        ask b1 resumed=3 carried=1  -> b1 200, b1 to 0
        no_pages b1                 -> b1 off 0
        ask c1 resumed=3 carried=1  -> c1 200
        wait 0.3
    """),
    "a prompt whose prefill had begun elsewhere is next": ({}, """
        ask a1              -> a1 to 0
        ask b1              -> b1 to 0
        ask c1
        ask d1 carried=1    -> d1 200
        hang_up a1          -> a1 off 0
        wait 0.1            -> d1 to 0
    """),
    "no chat waits behind its tenant's longer prompts": ({}, """
        ask a1 tokens=1000  -> a1 to 0
        ask a2 tokens=1000
        ask a3 tokens=3000  -> a3 to 0
        ask a4 tokens=10    -> a4 to 0
    """),
    "one that found no pages keeps its place": ({}, """
        ask a1      -> a1 to 0
        wait 0.1
        ask a2
        no_pages a1 -> a1 off 0
        wait 0.1    -> a1 to 0
    """),
    "a tenant is refused only while its own request is late": ({"max_queue_s": 10}, """
        ask a1              -> a1 to 0
        wait 2.4
        ask a2
        wait 0.2
        ask a3              -> a3 full
        ask a4 resumed=3
        ask b1              -> b1 to 0
        begin a1            -> a1 200
        ask a5
    """),
    "the bound ends a wait at the gateway or on a ring, before any 200": ({"max_queue_s": 10}, """
        ask a1      -> a1 to 0
        ask a2
        wait 9.9
        wait 0.2    -> a1 off 0, a1 full, a2 full
    """),
    "so does a bound of just 25 s": ({"max_queue_s": 25}, """
        ask a1      -> a1 to 0
        wait 24.9
        wait 0.2    -> a1 off 0, a1 full
    """),
    "under a longer bound the 200 comes after 25 s, and full may follow": ({"max_queue_s": 40}, """
        ask a1      -> a1 to 0
        wait 24.9
        wait 0.2    -> a1 200
        wait 14.8
        wait 0.2    -> a1 off 0, a1 full
    """),
    "an outage does not count, and a short bound ends nothing after its 200": ({"max_queue_s": 10}, """
        ask a1      -> a1 to 0
        begin a1    -> a1 200
        ask a2
        wait 1
        silence 0
        wait 23.9
        wait 0.2    -> a2 200
        mend 0      -> a1 off 0, a1 to 0
        wait 20
    """),
    "choices wait for their own prompt however long it takes": ({"max_queue_s": 4}, """
        ask a1 text=7   -> a1 to 0
        ask a2 text=7
        ask a3 text=8
        begin a1        -> a1 200
        wait 1.1        -> a2 200
        wait 10         -> a3 full
        token a1
        wait 0.1        -> a2 to 0
    """),
    "one that comes as the last ring fails is refused in four seconds": ({}, """
        silence 0
        wait 1
        ask a1
        wait 3.9
        wait 0.2    -> a1 unavailable
        ask a2      -> a2 unavailable
    """),
    "with no ring a stream ends stalled, and one that has no 200 is refused": ({"stall_s": 8}, """
        ask a1      -> a1 to 0
        begin a1    -> a1 200
        ask a2
        wait 12
        silence 0
        wait 7.9
        wait 1      -> a1 off 0, a1 stalled, a2 unavailable
    """),
    "lost streams go before the queue, and do not stall as they wait": ({"stall_s": 5}, """
        ask a1      -> a1 to 0
        token a1    -> a1 200
        ask a2      -> a2 to 0
        token a2    -> a2 200
        ask a3      -> a3 to 0
        token a3    -> a3 200
        mend 0      -> a1 off 0, a2 off 0, a3 off 0, a1 to 0, a2 to 0
        ask b1
        wait 20
        token a1
        token a2
        wait 0.1    -> a3 to 0, b1 to 0
    """),
    "one whose client is about to give up goes to the back": ({}, """
        ask a1      -> a1 to 0
        wait 1
        ask a2
        wait 8
        ask a3
        wait 1
        hang_up a1  -> a1 off 0
        wait 0.1    -> a3 to 0
    """),
    "one that waits for the ring with its pages holds up nobody": ({"rings": 2}, """
        ask a1 tokens=2000 home=0   -> a1 to 0
        ask a2 tokens=2000 home=0
        ask a3 tokens=2000 home=1
        wait 0.1                    -> a3 to 1
        token a1                    -> a1 200
        wait 0.1                    -> a2 to 0
    """),
    "nothing starts while the median stream is under the least speed": ({"min_stream_speed": 5}, """
        ask a1              -> a1 to 0
        token a1            -> a1 200
        wait 1
        token a1 count=2
        wait 1
        ask b1
        ask c1 resumed=3    -> c1 to 0
        token c1            -> c1 200
        hang_up c1          -> c1 off 0
        token a1 count=2
        wait 1
        token a1 count=40
        wait 1.1            -> b1 to 0
    """),
}  # fmt: skip


@pytest.mark.parametrize("story", TABLES)
def test_each_event_has_just_these_effects(story):
    settings, events = TABLES[story]
    Table(**settings).play(events)


def test_no_new_request_starts_while_carried_streams_wait_for_the_rings_window():
    table = Table()
    for number in range(CARRIED_STREAMS + 1):
        table.ask(f"a{number}", resumed=3, carried=1)

    table.play(f"""
        ask b1
        wait 1
        token a0
        wait 0.1    -> a{CARRIED_STREAMS} to 0, b1 to 0
    """)


@pytest.mark.long
@pytest.mark.untimed
def test_carried_streams_have_room_that_new_requests_cannot_take_and_it_has_a_bound():
    table = Table()
    carried = Terms(queued_s=None, was_queued=True, is_accepted=True, was_running=True)

    def failure_of(tenant: int, terms: Terms) -> Reason | None:
        job = Job(str(tenant), (1,), 2, Sampling(0))
        record, _ = table.placer.start(job, [1] * terms.was_running, table.now_s, terms)
        return record.failure

    assert not any(failure_of(tenant, NEW) for tenant in range(MAX_RECORDS))
    assert failure_of(MAX_RECORDS, NEW) is Reason.FULL

    assert {failure_of(tenant, carried) for tenant in range(MAX_RECORDS, MAX_RECORDS_IF_CARRIED)} == {None}
    assert failure_of(MAX_RECORDS_IF_CARRIED, carried) is Reason.FULL


def calls_for_a_second(waiting: int) -> int:
    table, calls = Table(), []
    for number in range(waiting):
        table.ask(f"{number // 2}t{number}")
    table.wait("5")
    sys.setprofile(lambda *_: calls.append(None))
    try:
        table.ask("newcomer")
        table.wait("1")
    finally:
        sys.setprofile(None)
    assert len(table.placer.admission) > waiting - 10
    return len(calls)


@pytest.mark.long
@pytest.mark.untimed
def test_a_heartbeat_and_a_request_cost_no_more_among_10_000_waiting_tenants_than_among_100():
    assert calls_for_a_second(19_990) < 1.1 * calls_for_a_second(200)
