"""What a lost stage and a planned move cost, with a partner that has the pages and without one."""

import pytest

from relay.backend.interface import PAGE_SLOTS
from relay.placement.backups import recompute_s
from tests.simulator.busy_machines import BOUNDS_S, gap_of_300_streams_s
from tests.simulator.load import cluster, job, longest_gap_s
from tests.simulator.stored_pages import rows_computed
from tests.simulator.twins import placed, slow_down
from tools.simulator import Simulation

pytestmark = [pytest.mark.long, pytest.mark.untimed]

STREAMS, PROMPT_TOKENS, ROW_S = 12, 300, 0.002
COLD_S = STREAMS * PROMPT_TOKENS * ROW_S


def busy(row_s: float = ROW_S, max_tokens: int = 200, **settings) -> Simulation:
    sim = cluster(row_s, **{"poison": False} | settings)
    sim.run_for(2)
    for number in range(STREAMS):
        sim.submit_job(job(sim.rng, f"t{number}", PROMPT_TOKENS, max_tokens), retries=False)
    sim.run_until(lambda: all(each.tokens for each in sim.streams))
    sim.run_for(4)
    forget_gaps(sim)
    return sim


def forget_gaps(sim: Simulation) -> None:
    for stream in sim.streams:
        del stream.arrivals_s[:-1]


def assert_exact(sim: Simulation) -> None:
    sim.finish()
    assert all(each.tokens == sim.unsplit(each.job) and not each.failures for each in sim.streams)


def assert_moved_warm(sim: Simulation, within_s: float) -> None:
    sim.run_for(1.5)
    assert not any(each.ended() for each in sim.streams)
    assert max(rows_computed(sim)) < 3 * PAGE_SLOTS * STREAMS
    assert_exact(sim)
    assert longest_gap_s(sim.streams) <= within_s


def foreseen_s(sim: Simulation, stage: int) -> float:
    return recompute_s(sim.gateways["gateway-0"].rings[0].loads[stage])


@pytest.mark.parametrize("row_s", [20e-6, ROW_S])
@pytest.mark.parametrize("stage", [0, 2, 3])
def test_a_spare_has_the_pages_of_a_lost_stage_however_cheap_they_are(stage, row_s):
    sim = busy(row_s)
    assert foreseen_s(sim, stage) < 0.1

    sim.crash(lost := sim.stage(stage), power_loss=True)
    sim.run_until(lambda: sim.stage(stage) != lost)

    assert sim.plans[0].stages[stage].replaced.why == "silent"
    assert_moved_warm(sim, within_s=2.5)


@pytest.mark.parametrize(("fault", "bound_s"), BOUNDS_S)
def test_a_handover_and_a_lost_stage_keep_their_bounds_under_300_streams(fault, bound_s):
    assert gap_of_300_streams_s(fault) <= bound_s


def test_a_first_stages_spare_has_a_prompt_by_its_first_token():
    sim = cluster(ROW_S)
    sim.run_for(2)
    stream = sim.submit_job(job(sim.rng, "a", PROMPT_TOKENS, 20), retries=False)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(0), power_loss=True)

    assert_exact(sim)
    assert rows_computed(sim)[0] < 20 + 4 * PAGE_SLOTS


@pytest.mark.parametrize("ring", [0, 1])
def test_one_spare_has_the_pages_of_several_rings(ring):
    sim = busy(rings=2)
    assert sim.plans[0].stages[2].spare == sim.plans[1].stages[2].spare is not None

    sim.crash(lost := sim.stage(2, ring), power_loss=True)
    sim.run_until(lambda: sim.stage(2, ring) != lost)

    assert_moved_warm(sim, within_s=2.5)


@pytest.mark.parametrize("site", ["perth", "sydney"])
@pytest.mark.parametrize("exits", [True, False])
def test_a_leaving_stage_fills_a_successor_that_has_only_just_come(exits, site):
    sim = busy(spares=0)
    sim.start_worker("late-9", site)
    sim.run_until(lambda: "late-9" in sim.etcd.view.members)

    (sim.drain if exits else sim.ask_to_drain)(leaving := sim.stage(2))
    sim.run_until(lambda: sim.stage(2) == "late-9", limit_s=10)

    assert sim.plans[0].stages[2].replaced.why == "drained"
    assert_moved_warm(sim, within_s=1.5)
    assert sim.workers[leaving].process.alive != exits


@pytest.mark.parametrize("stage", [0, 2])
def test_a_stage_goes_home_while_its_ring_is_busy(stage):
    sim = busy(spares=0)
    sim.start_worker("melbourne-9", "melbourne")
    sim.crash(lost := sim.stage(stage), power_loss=True)
    sim.run_for(COLD_S + 5)
    assert sim.stage(stage) == "melbourne-9"
    forget_gaps(sim)

    sim.disks[lost].files.clear()
    sim.restart(lost)
    sim.run_until(lambda: sim.stage(stage) == lost, limit_s=60)

    assert_moved_warm(sim, within_s=1.5)


def test_a_lone_stage_is_moved_as_soon_as_any_other():
    sim = busy(ROW_S / 4, max_tokens=200, stages=1, slowness_of=lambda _: 4)
    sim.drain(leaving := sim.stage(0))
    sim.run_until(lambda: sim.stage(0) != leaving, limit_s=2)
    assert_exact(sim)


def test_a_successor_that_dies_while_it_is_filled_costs_no_gap():
    sim = busy(spares=0)
    generation = sim.plans[0].generation
    sim.start_worker("late-9", "sydney")
    sim.run_for(1)
    sim.drain(sim.stage(2))
    sim.run_until(lambda: sim.plans[0].stages[2].successor)

    sim.crash("late-9", power_loss=True)

    assert_exact(sim)
    assert longest_gap_s(sim.streams) < 1 and sim.plans[0].generation == generation


def test_the_foreseen_work_does_not_shrink_when_a_busy_machine_makes_short_steps_long():
    sim = cluster(row_s := 0.0004, spares=0, poison=False)
    slow_down(sim, sim.stage(2), for_s=20)
    for number in range(STREAMS):
        sim.submit_job(job(sim.rng, "a", PROMPT_TOKENS, 200), number / 2)
    sim.run_for(10)

    assert foreseen_s(sim, 2) > 0.9 * row_s * sum(each.length for each in sim.streams)


def test_with_no_partner_the_stall_is_foreseen_and_ends_no_stream_however_long_it_is():
    sim = busy(0.02, max_tokens=180, spares=0, disk_bytes=0, stall_s=10)
    work_s = foreseen_s(sim, 2)
    assert work_s > 3 * sim.stall_s

    sim.crash(lost := sim.stage(2))
    sim.restart(lost)

    assert_exact(sim)
    assert 0.7 * work_s < longest_gap_s(sim.streams) < 5 + 1.3 * work_s


@pytest.mark.parametrize("heard_for_s", [0.6, 0.7, 0.8])
def test_a_deaf_stage_is_replaced_though_its_link_to_the_gateway_soon_falls_silent(heard_for_s):
    """As a real link does when nothing is acknowledged. The next stage still hears it."""
    sim = busy(20e-6)
    deaf = sim.stage(1)

    sim.network.cut(sim.between_cities(None, "melbourne"))
    sim.run_for(heard_for_s)
    sim.network.cut([(name, "gateway-0") for name in sim.workers if name.startswith("melbourne")])
    sim.run_for(3 - heard_for_s)

    assert sim.stage(1) != deaf
    assert max(each.arrivals_s[-1] for each in sim.streams) > sim.clock.now_s - 1


def test_spares_that_nobody_asked_to_keep_become_a_twin_and_are_spares_again_when_it_breaks():
    sim = busy(20e-6, max_tokens=200, rings=None)
    sim.run_until(lambda: len(sim.plans) == 2 and all(placed(sim)), limit_s=15)
    assert [plan.twin for plan in sim.plans.values()] == [1, 0]

    sim.crash(lost := sim.stage(2), power_loss=True)
    sim.run_until(lambda: list(sim.plans) == [1], limit_s=8)
    sim.run_for(3)
    sim.crash(sim.stage(1, ring=1), power_loss=True)

    assert_exact(sim)
    assert longest_gap_s(sim.streams) <= 2.5
    for name in sim.workers:
        sim.restart(name)
    sim.run_until(lambda: len(sim.plans) == 2 and sim.stage(2) == lost, limit_s=60)


@pytest.mark.parametrize("rings", [1, None])
@pytest.mark.parametrize("pause_s", [0.5, 11])
def test_a_rolling_restart_leaves_only_short_gaps(pause_s, rings):
    sim = cluster(ROW_S / 2, rings=rings, poison=False)
    for number in range(round(10 + 5 * pause_s)):
        sim.submit_job(job(sim.rng, f"t{number}", PROMPT_TOKENS, 100), 2 * number, retries=False)
    sim.run_for(15)

    for name in list(sim.workers):
        sim.drain(name)
        sim.run_until(lambda name=name: not sim.workers[name].process.alive, limit_s=10)
        sim.restart(name)
        sim.run_for(pause_s)

    assert_exact(sim)
    assert longest_gap_s(sim.streams) <= 1.5


def test_a_rolling_restart_of_two_rings_with_no_spare_or_twin_fails_no_request():
    sim = cluster(40e-6, rings=2, spares=0, poison=False)
    for number in range(60):
        sim.submit_job(job(sim.rng, f"t{number}", 20, 40), 2 * number, retries=False)

    for name in list(sim.workers):
        sim.drain(name)
        sim.run_until(lambda name=name: not sim.workers[name].process.alive, limit_s=60)
        sim.run_for(3)
        sim.restart(name)
        sim.run_until(lambda: sim.is_whole)
        sim.run_for(5)

    assert_exact(sim)
    assert not any(each.failures for each in sim.streams)


@pytest.mark.parametrize("rings", [1, None])
def test_workers_that_are_asked_to_drain_serve_on_until_a_successor_comes(rings):
    """Both were asked at once, so each was taken for the other's successor."""
    sim = cluster(20e-6, stages=1, spares=0, rings=rings)
    sim.start_worker("sydney-9", "sydney")
    sim.run_for(15)
    for name in sim.workers:
        sim.ask_to_drain(name)
    sim.run_for(70)

    sim.submit_job(job(sim.rng, "a", 20, 20), retries=False)
    assert_exact(sim)

    sim.start_worker("late-9", "sydney")
    sim.run_until(lambda: [sim.stage(0, ring) for ring in sim.plans] == ["late-9"], limit_s=10)


def test_a_worker_that_was_asked_to_drain_and_has_no_successor_still_ends_on_sigterm():
    sim = cluster(20e-6, spares=0)
    sim.ask_to_drain(name := sim.stage(2))
    sim.run_for(5)

    sim.drain(name)

    sim.run_until(lambda: not sim.workers[name].process.alive, limit_s=10)


@pytest.mark.parametrize("others_keep_pausing", [False, True])
def test_a_busy_ring_goes_home_within_a_minute_of_a_false_alarm(others_keep_pausing):
    sim = cluster(20e-6, spares=0, poison=False)
    sim.start_worker("melbourne-9", "melbourne")
    sim.run_for(15)
    for number in range(30):
        sim.submit_job(job(sim.rng, "a", 20, 50), 2.5 * number)
    away, other = sim.workers[sim.stage(2)].process, sim.workers[sim.stage(3)].process
    away.pause()
    sim.run_for(2.5)
    assert sim.stage(2) == "melbourne-9"

    away.resume()
    for start_s in range(5, 60, 10) if others_keep_pausing else ():
        sim.clock.after(start_s, other.pause)
        sim.clock.after(start_s + 0.7, other.resume)

    sim.run_until(lambda: sim.stage(2) == away.name, limit_s=60)


def test_a_stage_goes_home_within_a_minute_however_many_false_alarms_there_have_been():
    sim = cluster(20e-6, spares=0, poison=False)
    sim.start_worker("melbourne-9", "melbourne")
    away = sim.workers[sim.stage(2)].process
    for _ in range(4):
        sim.run_for(15)
        away.pause()
        sim.run_until(lambda: sim.stage(2) == "melbourne-9")
        away.resume()

        sim.run_until(lambda: sim.stage(2) == away.name, limit_s=60)


def test_a_cache_that_is_far_too_small_grows_back_though_its_ring_is_never_idle():
    sim = cluster(20e-6, spares=0, pages_of=lambda name: 12 if name == "perth-2" else 2**20)
    for _ in range(40):
        sim.submit_job(job(sim.rng, "a", 40, 30), retries=False)
    sim.start_worker("perth-9", "perth")
    sim.run_for(3)
    sim.crash("perth-2")

    sim.run_until(lambda: sim.plans[0].capacity_pages > 12, limit_s=70)

    assert not all(each.ended() for each in sim.streams)
    assert_exact(sim)


@pytest.mark.parametrize(
    ("stages", "age_s"),
    [((0, 1), 2), ((1, 3), 2), ((2, 0), 2), ((1, 3), 0), ((2, 0), 0)],
)
def test_twins_made_of_spares_that_each_lose_a_stage_are_merged_at_once(stages, age_s):
    sim = busy(20e-6, max_tokens=200, rings=None)
    sim.run_until(lambda: len(sim.plans) == 2 and all(placed(sim)), limit_s=15)
    sim.run_for(age_s)

    for ring, stage in enumerate(stages):
        sim.crash(sim.stage(stage, ring), power_loss=True)

    assert_exact(sim)
    assert longest_gap_s(sim.streams) <= 2.5
