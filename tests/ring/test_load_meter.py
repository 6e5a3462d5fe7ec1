import numpy as np
from pytest import approx

from relay.backend.interface import Rows
from relay.ring.messages import Cost
from relay.ring.meters.load_meter import LoadMeter
from relay.ring.stage_cache import StepOutput
from relay.speculation.row_weight import NEAR_SLOTS


def ran(computed: int, recalled: int) -> StepOutput:
    column = np.zeros(computed + recalled, np.int32)
    return StepOutput(np.zeros((len(column), 1), np.float32), Rows(column, column, column), column[:computed])


def row_s_when_tokens_cost_130_us(recalled: int) -> float:
    load_meter = LoadMeter(Cost(0.005, 40e-6))
    for step, tokens in enumerate([4, 20, 60, 120] * 20):
        load_meter.observe_step(ran(tokens, recalled), step, step, step + 0.005 + tokens * 130e-6)
    return load_meter.cost.row_s


def test_costly_decode_rows_set_the_row_cost_of_a_stage_that_runs_nothing_else():
    assert row_s_when_tokens_cost_130_us(recalled=0) > 110e-6


def test_costly_decode_rows_do_not_set_the_cost_of_rows_from_the_prefix_cache():
    """As at a slow first stage, while a replacement further on is prefilled."""
    assert row_s_when_tokens_cost_130_us(recalled=400) < 40e-6


def test_long_contexts_teach_their_own_cost_and_leave_that_of_a_row_alone():
    load_meter = LoadMeter(Cost(0.005, 40e-6))
    for step, slot in enumerate([100, 10_000, 30_000] * 30):
        far = ran(50, 0)._replace(rows=Rows(*np.full((3, 50), slot, np.int32)))
        seconds = 0.005 + 50 * (40e-6 + max(slot - NEAR_SLOTS, 0) * 1e-8)
        load_meter.observe_step(far, step, step, step + seconds)
    assert load_meter.cost.row_s == approx(40e-6, rel=0.05)
    assert load_meter.cost.far_slot_s == approx(1e-8, rel=0.05)


def test_a_fixed_cost_that_chunks_overstated_is_corrected_though_every_context_is_long():
    load_meter = LoadMeter(Cost(0.02, 0.001))
    for step in range(8):  # A chunk's rows take twice what the prior says.
        load_meter.observe_step(ran(100, 0), step, step, step + 0.22)
    assert load_meter.cost.step_s > 0.1

    far = ran(1, 0)._replace(rows=Rows(*np.full((3, 1), 12_000, np.int32)))
    for step in range(8, 20):
        load_meter.observe_step(far, step, step, step + 0.03)
    assert load_meter.cost.step_s < 0.04


def windows(streams: int, rows: int, slot: int) -> StepOutput:
    sequences, slots = np.divmod(computed := np.arange(streams * rows, dtype=np.int32), rows)
    return StepOutput(np.zeros((len(slots), 1)), Rows(sequences, slot + slots, np.ones_like(slots)), computed)


def test_reading_a_cache_is_told_from_the_rows_that_share_it():
    load_meter = LoadMeter(Cost(0.012, 0.0006))
    for step, (streams, rows) in enumerate([(4, 1), (12, 1), (1, 200), (6, 4)] * 30):
        seconds = 0.012 + streams * (rows * 0.0004 + 1500 * 2e-6)
        load_meter.observe_step(windows(streams, rows, 1500), step, step, step + seconds)
    assert load_meter.cost.row_s == approx(0.0004, rel=0.05)
    assert load_meter.cost.read_slot_s == approx(2e-6, rel=0.05)


def test_large_steps_that_hide_the_reading_of_weights_do_not_make_a_step_seem_free():
    """Steps are sized by their fixed cost, so they would shrink until they carried little else."""
    load_meter = LoadMeter(Cost(0.012, 0.0006))
    for step, rows in enumerate([100, 200, 400] * 30):
        load_meter.observe_step(ran(rows, 0), step, step, step + max(0.012, rows * 0.0006))
    assert load_meter.cost.step_s == approx(0.012)
