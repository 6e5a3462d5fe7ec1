"""Who is found guilty of a ring's failures."""

import pytest

from relay.backend.interface import Sampling
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.placement.isolation import Isolation
from relay.placement.placements import Placements
from relay.placement.record import Record, Ring
from relay.placement.timing import Timing
from relay.ring.messages import Commit, Cost, Job

PLAN = Plan(0, 1, 1, (StageSpec(Peer("a", 0, "here", "nowhere:1"), 0, 8, Cost(0.005, 0.0001)),), 1000)


@pytest.mark.parametrize("is_harmful", [False, True])
def test_a_stream_whose_tokens_stay_tentative_is_guilty_only_if_the_ring_works_without_it(is_harmful):
    """The ring fails every nine seconds, or else nine seconds after each time that it is given the stream."""
    isolation, placements, ring = Isolation(), Placements(), Ring(PLAN, Timing(), 0)
    record, guilty = Record(Job("tenant", (1, 2), 500, Sampling(1)), [], 0, 0), []
    for now_s in range(1, 200):
        if not record.placements and isolation.may_place(record, True, now_s):
            placements.place(record, ring, "recover", "short", now_s)
        for placement in record.placements:
            placements.commit(placement, Commit(placement.ticket, 0, ()), now_s)
        if any(now_s - each.placed_s == 9 for each in record.placements) if is_harmful else now_s % 9 == 0:
            guilty += isolation.on_failure(0, now_s, [record] * len(record.placements), now_s, now_s)
            placements.withdraw_all(record)

    assert bool(guilty) == is_harmful


@pytest.mark.parametrize(("later_s", "is_suspect"), [(60, True), (3600, False)])
def test_a_case_that_led_to_no_conviction_expires(later_s, is_suspect):
    isolation, job = Isolation(), Job("tenant", (1, 2), 500, Sampling(1))
    first, again = Record(job, [], 0, 0), Record(job, [], later_s, later_s)
    for generation in (1, 2):
        isolation.on_failure(0, generation, [first], generation, generation)
    isolation.on_close(first)

    isolation.reopen(again, later_s)

    assert isolation.is_suspect(again) == is_suspect
