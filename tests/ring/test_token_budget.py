"""The first stage holds rows back to drain a queue, and no longer."""

from relay.backend.interface import Sampling
from relay.backend.layers import LayerRange
from relay.ring.messages import Cost, Job, Load, Submit
from relay.ring.scheduler import Scheduler
from relay.ring.scheduling.token_budget import TokenBudget
from relay.ring.stage_cache import StageCache
from relay.speculation.config import SpeculationConfig
from tools.simulator.models import timeless_constraints, toy_checkpoint

COST = Cost(0.005, 0.001)


def test_one_long_step_does_not_freeze_a_ring_whose_trips_take_no_time():
    """As in a ring of one, when its process has been paused."""
    budget = TokenBudget([COST], row_bytes=512, now_s=0)
    budget.on_answer(budget.on_send(began_s=6), (Load(COST, held_s=6),), now_s=6)
    budget.on_step(rows=16, now_s=6)
    assert budget.room(step_rows=16, now_s=7) == 16


def test_no_draft_leaves_until_rows_have_measured_the_links():
    budget = TokenBudget([COST] * 2, row_bytes=512, now_s=0)
    budget.on_answer(budget.on_send(began_s=0), (Load(COST), Load(COST)), now_s=0.2)
    assert budget.draft_room(room=100, left=100) == 0
    budget.on_answer(budget.on_send(began_s=0.2), (Load(COST), Load(COST, busy_share=0.1)), now_s=0.4)
    assert budget.draft_room(room=100, left=100) == 100


def test_batches_of_one_row_can_fill_a_link_but_a_flood_is_soon_forgotten():
    budget = TokenBudget([COST] * 2, row_bytes=128, now_s=0)
    budget.on_answer(budget.on_send(began_s=0), (Load(COST), Load(COST, link_row_s=0.001)), now_s=0.2)
    for step in range(10_000):
        budget.on_batch(rows=1, taps_s=0, now_s=step * 0.005)
    assert budget.are_links_behind(now_s=50) and not budget.are_links_behind(now_s=52)


def test_committed_rows_wait_while_their_batches_own_bytes_overfill_a_link():
    budget = TokenBudget([COST] * 2, row_bytes=128, now_s=0)
    budget.on_answer(budget.on_send(began_s=0), (Load(COST), Load(COST, link_row_s=0.01)), now_s=0.2)
    for step in range(10):  # The rows alone would just fit.
        budget.on_step(rows=10, now_s=step * 0.1)
    assert budget.room(step_rows=20, now_s=1) <= 0


def test_a_step_has_room_for_an_efficient_batch_unless_it_would_take_seconds():
    plain, quick, slow = (
        TokenBudget([cost], row_bytes=512, now_s=0, efficient_rows=rows)
        for cost, rows in ((COST, 1), (COST, 512), (Cost(0.005, 0.01), 512))
    )
    assert [budget.step_rows(waiting_rows=0) for budget in (plain, quick, slow)] == [16, 512, 100]


def test_a_slow_drafter_raises_the_price_but_a_rest_does_not():
    def price(cycle_s: float, rests: bool) -> float:
        budget = TokenBudget([COST], row_bytes=512, now_s=0)
        for step in range(round(5 / cycle_s)):
            budget.on_step(rows=200 * cycle_s, now_s=step * cycle_s)
            budget.tokens.add(100 * cycle_s, now_s=step * cycle_s)
            if rests:
                budget.on_idle()
        return budget.load_price(now_s=5)

    assert price(0.025, rests=False) > 2 * price(0.025, rests=True)


def test_rows_stop_when_answers_only_trickle_back_and_go_on_when_the_queue_has_drained():
    cheap = Cost(0.005, 40e-6)
    budget, loads = TokenBudget([cheap] * 2, row_bytes=512, now_s=0), (Load(cheap), Load(cheap))
    budget.on_answer(budget.on_send(began_s=0), loads, now_s=0.2)
    first, *_, last = (budget.on_send(began_s=0.2 + step * 0.015) for step in range(20))
    assert not budget.is_backed_up(now_s=0.5)

    budget.on_answer(first, loads, now_s=1.5)
    assert budget.flowing(now_s=1.5) and budget.is_backed_up(now_s=1.5)

    budget.on_answer(last, loads, now_s=3)
    assert not budget.is_backed_up(now_s=3)


def test_on_a_quiet_ring_a_large_lm_head_raises_the_price_of_drafts():
    def price(draft_row_s: float) -> float:
        budget, cheap = TokenBudget([Cost(0.002, 1e-4)] * 2, row_bytes=512, now_s=0), Cost(0.002, 1e-4)
        for now_s in (trip / 5 for trip in range(50)):
            budget.on_step(rows=10, now_s=now_s)
            budget.on_idle()
            loads = Load(cheap), Load(cheap, busy_share=0.1, draft_row_s=draft_row_s)
            budget.on_answer(budget.on_send(now_s), loads, now_s + 0.2)
            budget.on_commit(tokens=2, accepted=0, now_s=now_s + 0.2)
        return budget.load_price(now_s=10)

    assert price(draft_row_s=0.002) > 0.02 > 5 * price(draft_row_s=0)


def test_a_slower_later_stage_is_not_fed_in_slivers():
    toy, costs = toy_checkpoint(), [Cost(0.005, 0.00001), Cost(0.005, 0.0001)]
    cache = StageCache(LayerRange(toy, range(1), 4096))
    scheduler = Scheduler(cache, costs, 256, SpeculationConfig("off"), timeless_constraints(toy), now_s=0)
    scheduler.admit(0, Submit(0, 0, Job("", (1,) * 2400, 1, Sampling(0)), ()), now_s=0)

    woken_every_millisecond = [scheduler.schedule(now_ms / 1000) for now_ms in range(100)]

    sizes = [len(plan.windows[0].tokens) for plan in woken_every_millisecond if plan]
    assert min(sizes) >= scheduler.step_rows // 2 and sum(sizes) >= 0.1 / costs[1].row_s


def test_a_slower_later_stage_is_sent_no_more_than_it_can_run_with_its_fixed_cost():
    quick, slow = Cost(0.001, 0.00005), Cost(0.01, 0.0001)
    budget = TokenBudget([quick, quick, slow], row_bytes=512, now_s=0)
    budget.on_answer(budget.on_send(began_s=0), (Load(quick), Load(quick), Load(slow)), now_s=0.2)
    rows = budget.step_rows(waiting_rows=10**6)
    budget.on_step(rows, now_s=1)
    assert budget.room(rows, now_s=1 + rows * slow.row_s) < rows == budget.room(rows, now_s=1 + slow.of(rows))


def test_steps_do_not_grow_with_a_fixed_cost_that_the_fit_has_overstated():
    """A step of one row took a millisecond as the worker started."""
    budget, fitted = TokenBudget([Cost(0.001, 1e-4)] * 2, row_bytes=512, now_s=0), Load(Cost(0.01, 1e-4))
    before = budget.step_rows(waiting_rows=10**6)
    budget.on_answer(budget.on_send(began_s=0), (fitted, fitted), now_s=0.2)
    assert budget.step_rows(waiting_rows=10**6) == before


def test_a_slower_later_stage_is_sent_whole_steps_while_prompts_pile_up():
    toy, costs = toy_checkpoint(), [Cost(0.001, 0.00001), Cost(0.001, 0.0001)]
    cache = StageCache(LayerRange(toy, range(1), 8192))
    scheduler = Scheduler(cache, costs, 512, SpeculationConfig("off"), timeless_constraints(toy), now_s=0)
    for ticket in range(10):
        scheduler.admit(0, Submit(0, ticket, Job("", (ticket,) * 500, 1, Sampling(0)), ()), now_s=0)

    plans = filter(None, (scheduler.schedule(now_ms / 1000) for now_ms in range(100)))

    sizes = [sum(len(window.tokens) for window in plan.windows) for plan in plans]
    assert len(sizes) > 2 and min(sizes) > 0.9 * scheduler.step_rows


def test_an_idle_ring_gives_the_trees_kernels_no_integer_to_be_compiled_for():
    budget = TokenBudget([Cost(0.005, 40e-6)] * 4, row_bytes=512, now_s=0)

    assert isinstance(budget.tokens_a_trip(now_s=0), float)
