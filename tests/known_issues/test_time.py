"""Promises of time that are missed, in virtual time."""

from statistics import median

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.store.page_store import OFFERED_FOR_S
from tests.known_issues.marks import known_issue
from tests.simulator import cells, stored_pages
from tests.simulator.busy_machines import (
    BOUNDS_S,
    first_token_beside_floods_s,
    gap_at_other_fronts_s,
    gap_of_300_streams_s,
    keep_pausing,
)
from tests.simulator.false_alarms import after_false_alarms
from tests.simulator.floods import audits_flood, cold_cluster
from tests.simulator.load import cluster, job, longest_gap_s
from tests.simulator.prompts import cached_tokens, text
from tests.simulator.stories import assert_unnoticed
from tests.simulator.twins import slow_down, twins_gap_s
from tools.simulator.models import tiny_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T3")
def test_twins_keep_every_gap_of_300_streams_within_a_second_on_slower_machines():
    assert twins_gap_s(row_us=520) <= 1


@known_issue("T300")
def test_a_flooded_ring_makes_nine_tenths_of_its_tokens_a_second_from_its_first_refusal_on():
    sim = audits_flood(seed=0, for_s=50, until_begun=False)
    sim.run_for(50)

    since_s = min(at_s for each in sim.streams for at_s, _ in each.failures)
    tokens = sum(at_s >= since_s for each in sim.streams for at_s in each.arrivals_s)
    assert tokens / (sim.clock.now_s - since_s) >= 0.9 * 128 * 6  # It completes six requests a second.


@known_issue("T301")
def test_a_ring_keeps_nine_tenths_of_its_output_while_a_stage_is_moved_every_three_seconds():
    sim = cluster(80e-6, capacity_pages=20_000, poison=False)
    for number in range(300):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 20, 300), number / 100)
    sim.run_for(7)
    began_s = sim.clock.now_s

    for stage in range(4):
        sim.drain(sim.stage(stage))
        sim.run_for(3)

    during, before = (
        sum(cells.speed(each, *span) for each in sim.streams) for span in ((began_s, 12), (began_s - 3, 3))
    )
    assert during >= 0.9 * before


@known_issue("T305")
def test_the_other_of_two_cells_keeps_nine_tenths_of_its_speed_when_one_is_lost():
    sim = cells.cluster(cells=2, gateway_count=1, checkpoint=tiny_checkpoint(600), capacity_pages=2**14)
    streams = [sim.submit_job(cells.job_of(number, 400, 200)) for number in range(152)]
    sim.run_until(lambda: all(each.tokens for each in reversed(streams)))
    sim.run_for(2)

    lost_s = sim.clock.now_s
    cells.strike(sim, sim.names, power_loss=False)
    sim.run_for(2)

    others = [each for each in streams if cells.home_of(sim, each.job) != cells.STRUCK]
    assert median(cells.speed(each, lost_s, 2) / cells.speed(each, lost_s - 2, 2) for each in others) >= 0.9


@known_issue("T564")
def test_a_stage_that_loses_power_is_replaced_as_soon_as_ever_after_false_alarms():
    sim = after_false_alarms()

    sim.crash(sim.stage(2), power_loss=True)

    assert_unnoticed(sim, longest_gap_s=2.5)


@known_issue("T565")
def test_a_straggler_that_limits_the_context_is_replaced_by_a_smaller_spare():
    pages = {"perth-2": 200, "perth-6": 100, "sydney-4": 100, "melbourne-5": 100, "brisbane-7": 100}
    sim = cluster(40e-6, checkpoint=tiny_checkpoint(4096), pages_of=lambda name: pages.get(name, 2**20))
    sim.run_for(5)
    slow_down(sim, name := sim.stage(2), for_s=20)
    for number in range(15):
        sim.submit_job(job(sim.rng, "a", 20, 40), 1.3 * number)
    sim.run_for(20)

    assert sim.stage(2) != name


@known_issue("T567")
def test_a_quiet_tenant_is_served_in_a_flood_of_new_names_whose_prompts_are_no_longer_than_its_own():
    sim = cold_cluster()
    for number in range(200):
        sim.submit_job(job(sim.rng, f"stranger {number}", 130, 10), number / 20, retries=False)
    quiet = sim.submit_job(job(sim.rng, "quiet", 130, 10), 5, retries=False)

    sim.run_until(quiet.ended)

    assert not quiet.failures


@known_issue("T306")
def test_a_tenants_stored_text_outlasts_anothers_flood_of_long_texts():
    sim = stored_pages.cluster(stages=2, checkpoint=tiny_checkpoint(4096), disk_bytes=2**20)
    own = Job("quiet", text("own", 800), 1, Sampling(1))
    for each in (own, *(Job("flood", text(number, 800), 1, Sampling(1)) for number in range(8))):
        sim.submit_job(each)
        sim.finish()
        sim.run_for(2)

    stored_pages.restart(sim, power_loss=True)

    assert cached_tokens(sim, own) > 700


@known_issue("T306")
def test_a_text_that_is_quick_to_compute_is_found_after_a_restart():
    sim = cluster(40e-6, spares=0)
    sim.submit_job(own := Job("tenant", text("own", 400), 1, Sampling(1)))
    sim.finish()
    sim.run_for(2)

    stored_pages.restart(sim)

    assert cached_tokens(sim, own) > 300


@known_issue("T306")
def test_a_text_that_ended_long_before_a_move_is_found_after_it():
    sim = stored_pages.cluster(stages=2, spares=1)
    sim.submit_job(own := Job("tenant", text("own", 400), 1, Sampling(1)))
    sim.finish()
    sim.run_for(OFFERED_FOR_S + 10)
    for spare in sim.workers.keys() - {sim.stage(0), sim.stage(1)}:  # They had been sent its pages.
        sim.crash(spare)
        sim.disks[spare].files.clear()
        sim.restart(spare)
    sim.run_for(10)

    sim.drain(name := sim.stage(0))
    sim.run_until(lambda: sim.stage(0) != name and sim.is_whole)

    assert cached_tokens(sim, own) > 300


@known_issue("T306")
def test_a_turn_of_a_few_tokens_computes_little_more_than_those():
    sim = cluster(40e-6)
    sim.submit(text("talk", 300), 1)
    sim.finish()

    assert 320 - cached_tokens(sim, replace(sim.streams[0].job, prompt=text("talk", 320))) <= 1.2 * 20


@known_issue("T569")
def test_a_handover_and_a_lost_stage_keep_their_bounds_on_machines_that_wait_for_a_core():
    assert all(gap_of_300_streams_s(fault, paused_share=0.7) <= bound_s for fault, bound_s in BOUNDS_S)


@known_issue("T569")
def test_a_stage_lost_in_a_flood_keeps_its_bound_on_machines_that_wait_for_a_core():
    sim = audits_flood(seed=0, for_s=40, until_begun=False, spares=1)
    sim.run_for(25)
    keep_pausing(sim, paused_share=0.7, for_s=15)
    sim.run_for(2)

    sim.crash(sim.stage(2))
    sim.run_for(15)

    assert longest_gap_s(sim.streams) <= 3.5


@known_issue("T569")
def test_a_first_token_beside_thirty_floods_keeps_its_bound_on_machines_that_wait_for_a_core():
    assert first_token_beside_floods_s(tenants=30, paused_share=0.7) <= 2


@known_issue("T569")
def test_streams_soon_leave_a_lost_gateway_on_machines_that_wait_for_a_core():
    assert gap_at_other_fronts_s(paused_share=0.7) <= 2
