"""F160: the floor must not take speculation off for faster than the wire allows."""

import pytest

from relay.ring.drafting.draft_delay import Carried, DraftDelay
from relay.ring.messages import Cost, Load
from relay.ring.scheduling.token_budget import TokenBudget

COST, STAGES, WIRE_S = Cost(0.005, 0.003), 4, 0.16


def come_back(delay, trip_s, held_s, now_s):
    loads = (Load(COST, held_s=held_s / STAGES),) * STAGES
    delay.on_step(Carried(tokens=1, prompts=0, drafts=4, is_queried=True, taps_s=0), now_s)
    delay.on_any_trip(trip_s, loads)
    delay.on_trip(trip_s, loads, now_s)


def plain_s_after(first_trip_s, first_held_s):
    budget = TokenBudget([COST] * STAGES, row_bytes=4096, now_s=0)
    budget.streams, budget.trip_s = 1, WIRE_S + 0.08
    delay = DraftDelay(budget)
    delay.on_any_trip(WIRE_S, (Load(COST),) * STAGES)
    come_back(delay, first_trip_s, first_held_s, now_s=1)
    for step in range(1, 30):
        come_back(delay, budget.trip_s, 0.08, now_s=1 + step / 30)
    return delay.plain_s(budget.trip_s)


def test_a_first_prompt_whose_batches_were_merged_does_not_make_off_seem_faster():
    # The trip is the last batch's, and the first of them had already waited 0.1 s.
    merged, unmerged = plain_s_after(WIRE_S + 0.2, 0.3), plain_s_after(WIRE_S + 0.3, 0.3)

    assert merged == pytest.approx(unmerged)
    assert merged > WIRE_S


def test_on_a_full_ring_drafts_are_blamed_for_their_share_of_the_wait_for_room():
    def plain_s(needed_rows_per_s: float) -> float:
        budget = TokenBudget([COST] * STAGES, row_bytes=4096, now_s=0)
        budget.streams, budget.trip_s = 1, WIRE_S + 0.08
        delay = DraftDelay(budget)
        for step in range(150):
            budget.needed_rows.add(needed_rows_per_s / 30, step / 30)
            come_back(delay, budget.trip_s, 0.08, now_s=step / 30)
        return delay.plain_s(2.0)

    assert plain_s(needed_rows_per_s=330) < 1 and plain_s(needed_rows_per_s=30) > 1.5
