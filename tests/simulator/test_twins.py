"""What a second ring buys, one fault at a time, in virtual time."""

from functools import partial
from itertools import pairwise

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.emulator.network import Impairment
from relay.testbed.profile import CITIES, DEFAULT_PROFILE, load_profile
from tests.simulator.stories import assert_exact_and_freed, assert_unnoticed, isolate, pause
from tests.simulator.twins import busy_twins, gateway, generations, placed, slow_down
from tools.simulator import Simulation

pytestmark = pytest.mark.long

TRIP_S = 0.2


def cities(sim: Simulation) -> list[tuple[str, ...]]:
    return [tuple(spec.worker.site for spec in plan.stages) for plan in sim.plans.values()]


def hang(sim: Simulation, name: str) -> None:
    sim.workers[name].engine.stall(1000)


def mute(sim: Simulation, name: str) -> None:
    sim.network.cut([(name, None)])


def deafen(sim: Simulation, name: str) -> None:
    sim.network.cut([(None, name)])


@pytest.mark.parametrize("fault", [Simulation.crash, pause, hang, isolate, mute, deafen])
@pytest.mark.parametrize("stage", [0, 2])
def test_a_lost_stage_costs_under_a_second_even_without_etcd(stage, fault):
    sim = busy_twins(max_tokens=20)
    sim.etcd.stop()
    fault(sim, name := sim.stage(stage))
    sim.finish()

    sim.crash(name)
    sim.restart(name)
    sim.network.heal()
    sim.etcd.start()
    assert_unnoticed(sim, longest_gap_s=0.8)


def test_a_stream_whose_hedge_was_a_false_alarm_is_hedged_again_when_its_stage_dies():
    sim = busy_twins()
    process = sim.workers[name := sim.stage(2)].process
    process.pause()
    sim.run_until(lambda: gateway(sim).admissions["hedge"])
    process.resume()
    sim.run_for(0.5)
    assert placed(sim)[0]
    sim.crash(name)
    assert_unnoticed(sim, longest_gap_s=0.8)


@pytest.mark.parametrize("hop", range(4))
def test_a_link_that_flaps_between_two_cities_replaces_nothing(hop):
    sim = busy_twins()
    before, ends = generations(sim), (CITIES[hop], CITIES[(hop + 1) % 4])
    link = [*sim.between_cities(*ends), *sim.between_cities(*reversed(ends))]
    for _ in range(4):
        sim.network.cut(link)
        sim.run_for(1)
        sim.network.mend(link)
        sim.run_for(3)
    assert_unnoticed(sim, longest_gap_s=1.5)
    assert generations(sim) == before


@pytest.mark.parametrize("outage_s", [1, 3, 8])
def test_an_outage_replaces_nothing_and_hedges_each_stream_once_at_most(outage_s):
    sim = busy_twins(max_tokens=30)
    before = generations(sim)
    sim.network.cut(sim.between_cities(None, None))
    sim.run_for(outage_s)
    sim.network.heal()
    assert_unnoticed(sim, longest_gap_s=outage_s + 1.5)
    assert generations(sim) == before
    assert gateway(sim).recoveries <= len(sim.streams)


def test_a_flood_of_prompts_starts_no_hedge():
    sim = busy_twins(profile=load_profile("saturated"), capacity_pages=8000)
    for first in range(60):
        sim.submit([first % 50, first // 50, *[1] * 400], max_tokens=3)
    assert_exact_and_freed(sim)
    assert not gateway(sim).recoveries


@pytest.mark.parametrize("standby", [False, True])
def test_honest_steps_of_many_seconds_are_neither_an_outage_nor_a_reason_to_hedge(standby):
    slow = replace(load_profile(DEFAULT_PROFILE), layer_step_ms=1000, layer_row_us=100_000)
    sim = Simulation(standby=standby, profile=slow, speculation=SpeculationConfig("off"))
    before = generations(sim)
    sim.submit(range(1, 20), max_tokens=20)
    sim.run_for(20)
    for first in range(4):
        sim.submit([first, *[1] * 400], max_tokens=3)

    sim.run_until(lambda: all(stream.ended() for stream in sim.streams) or not sim.is_whole, limit_s=2000)

    assert sim.is_whole
    assert max(b - a for a, b in pairwise(sim.streams[0].arrivals_s)) > 10
    assert_unnoticed(sim, longest_gap_s=200)
    assert (generations(sim), set(gateway(sim).admissions)) == (before, {"start"})


def stutter(sim: Simulation, name: str) -> None:
    process = sim.workers[name].process
    for period in range(100):
        sim.clock.after(0.4 * period, process.pause)
        sim.clock.after(0.4 * period + 0.3, process.resume)


def delay(sim: Simulation, name: str) -> None:
    sim.network.impairments[name] = Impairment(delay_s=0.3)


@pytest.mark.parametrize("limp", [stutter, delay])
@pytest.mark.parametrize("stage", range(4))
def test_a_limping_stage_loses_its_streams_and_then_its_place(stage, limp):
    sim = busy_twins(max_tokens=80)
    others = {spec.worker for plan in sim.plans.values() for spec in plan.stages} - {
        sim.plans[0].stages[stage].worker
    }
    limp(sim, name := sim.stage(stage))

    sim.run_for(4)
    assert placed(sim) == [0, len(sim.streams)]
    sim.run_until(lambda: sim.stage(stage) != name, limit_s=10)

    assert_unnoticed(sim, longest_gap_s=1.2)
    assert others < {spec.worker for plan in sim.plans.values() for spec in plan.stages}


@pytest.mark.parametrize("after_s", [0, 0.025, 0.05, 0.075])
def test_a_stage_that_pauses_in_step_with_the_heartbeats_is_replaced(after_s):
    sim = busy_twins(max_tokens=100)
    process = sim.workers[name := sim.stage(2)].process
    for step in range(120):
        sim.clock.after(after_s + 0.1 * step, process.pause)
        sim.clock.after(after_s + 0.1 * step + 0.075, process.resume)
    sim.run_until(lambda: sim.stage(2) != name, limit_s=12)
    assert_exact_and_freed(sim)


def test_with_no_twin_a_stage_far_slower_than_its_own_past_is_replaced():
    sim = Simulation(speculation=SpeculationConfig("off"))
    sim.submit(range(1, 40), max_tokens=60)
    sim.run_for(3)
    delay(sim, name := sim.stage(2))
    sim.run_until(lambda: sim.stage(2) != name, limit_s=10)
    assert_unnoticed(sim, longest_gap_s=2)


@pytest.mark.parametrize("stage", [0, 1, 3])
def test_a_stage_that_grows_slow_is_replaced_although_it_answers_pings_in_time(stage):
    sim = Simulation(speculation=SpeculationConfig("off"))
    for first in range(8):
        sim.submit([first, *range(1, 40)], max_tokens=130)
    sim.run_for(16)
    name, engine = sim.stage(stage), sim.workers[sim.stage(stage)].engine
    for step in range(300):
        sim.clock.after(0.03 * step, partial(engine.stall, 0.029))
    sim.run_for(9)
    assert sim.stage(stage) != name
    assert_exact_and_freed(sim)


@pytest.mark.parametrize("stage", [1, 3])
def test_a_slow_processor_beside_a_twin_loses_its_place_even_if_it_samples(stage):
    sim = busy_twins(streams=24, max_tokens=150)
    slow_down(sim, name := sim.stage(stage), for_s=25)
    sim.run_until(lambda: sim.stage(stage) != name, limit_s=25)
    assert_unnoticed(sim, longest_gap_s=0.6)


def test_a_stage_that_is_slow_only_under_load_loses_some_streams_and_keeps_its_place():
    sim = busy_twins(streams=24, max_tokens=150)
    before = generations(sim)
    slow_down(sim, sim.stage(1), for_s=25, when=lambda: 2 * placed(sim)[0] > placed(sim)[1])
    sim.run_until(lambda: any(ring.stragglers.has_one for ring in gateway(sim).monitor.rings.values()))
    assert_unnoticed(sim, longest_gap_s=0.6)
    assert generations(sim) == before


@pytest.mark.parametrize("standby", [False, True])
def test_a_whole_city_that_is_slow_costs_no_stage_its_place(standby):
    sim = Simulation(standby=standby, speculation=SpeculationConfig("off"))
    sim.submit(range(1, 40), max_tokens=50)
    sim.run_for(3)
    before = generations(sim)
    for name in (name for name, worker in sim.workers.items() if worker.process.site == "perth"):
        delay(sim, name)
    assert_unnoticed(sim, longest_gap_s=1.2)
    assert generations(sim) == before


@pytest.mark.parametrize("spares", [0, 1])
def test_restarting_every_worker_in_turn_costs_a_stream_little_more_than_a_trip(spares):
    sim = busy_twins(streams=6, max_tokens=440, spares=spares)
    for name in [spec.worker.name for plan in sim.plans.values() for spec in plan.stages]:
        sim.drain(name)
        sim.run_until(lambda name=name: not sim.workers[name].process.alive)
        sim.restart(name)
        sim.run_for(1)
        sim.run_until(lambda: sim.is_whole)
    assert not any(stream.ended() for stream in sim.streams)
    assert_unnoticed(sim, longest_gap_s=2 * TRIP_S)
    assert not gateway(sim).recoveries


@pytest.mark.parametrize("stages", [(1, 1), (0, 0), (3, 1)])
@pytest.mark.parametrize("has_spare", [False, True])
def test_twins_take_turns_when_a_worker_of_each_is_told_to_stop(stages, has_spare):
    sim = Simulation(standby=True, spares=0, speculation=SpeculationConfig("off"))
    if has_spare:
        sim.start_worker("spare", "melbourne")
    sim.run_for(6)
    for second in range(30):
        sim.submit_job(Job("tenant", (1, 2, 3), 4, Sampling(second)), after_s=second)
    leaving = {sim.stage(stage, ring) for ring, stage in enumerate(stages)}
    for name in sorted(leaving):
        sim.drain(name)
    while leaving:
        sim.run_until(lambda: not all(sim.workers[name].process.alive for name in leaving))
        leaving.remove(gone := min(name for name in leaving if not sim.workers[name].process.alive))
        sim.run_for(8)
        sim.restart(gone)

    assert not sim.streams[-1].ended()
    assert_unnoticed(sim, longest_gap_s=1)
    assert max(stream.arrivals_s[0] - stream.sent_s for stream in sim.streams) < 1


@pytest.mark.parametrize(
    ("stages", "city"), [((1, 2), "melbourne"), ((2, 2), "melbourne"), ((3, 1), "perth")]
)
def test_twins_take_turns_with_one_spare_for_two_workers_that_never_return(stages, city):
    sim = Simulation(standby=True, spares=0, speculation=SpeculationConfig("off"))
    sim.start_worker("spare", city)
    sim.run_for(6)
    for seed in range(60):
        sim.submit_job(Job("tenant", (1, 2, 3), 4, Sampling(seed)), after_s=seed / 2)

    for name in sorted(sim.stage(stage, ring) for ring, stage in enumerate(stages)):
        sim.drain(name)
    sim.run_for(35)

    assert max(stream.arrivals_s[0] - stream.sent_s for stream in sim.streams) < 1
    assert all(len(stream.tokens) == 4 for stream in sim.streams)


def test_a_worker_waits_only_so_long_for_its_twin_to_be_whole_again():
    sim = Simulation(standby=True, spares=0)
    leaving = [sim.workers[sim.stage(1, ring)].process for ring in (0, 1)]
    for process in leaving:
        sim.drain(process.name)

    sim.run_until(lambda: not any(each.alive for each in leaving), limit_s=gateway(sim).timing.drain_s + 10)


def test_a_mended_ring_takes_its_share_back_from_pages_that_it_was_sent():
    sim = busy_twins(streams=30, max_tokens=100)
    sim.crash(sim.stage(2))
    sim.run_for(2)
    assert placed(sim) == [0, 30]
    sim.run_until(lambda: placed(sim)[1] < 22, limit_s=12)
    assert_unnoticed(sim, longest_gap_s=0.8)
    assert not any(status.tally.rebuilds for status in sim.statuses)


@pytest.mark.parametrize("spares", [0, 1])
@pytest.mark.parametrize("city", CITIES[1:])
def test_a_lost_city_is_one_event_and_its_stages_go_home(city, spares):
    sim = busy_twins(streams=6, max_tokens=400, spares=spares)
    paths = [*sim.between_cities(city, None), *sim.between_cities(None, city)]
    before, tried = set(generations(sim)), set()
    sim.network.cut(paths)
    for _ in range(150):
        sim.run_for(0.01)
        tried.update(generations(sim))
    mended = generations(sim)
    assert tried - before <= set(mended)  # Each ring's first repair was its last.
    assert all(city not in ring for ring in cities(sim))
    sim.run_for(15)
    assert generations(sim) == mended

    rebuilds = sum(status.tally.rebuilds for status in sim.statuses)
    sim.network.mend(paths)
    sim.run_until(lambda: cities(sim) == [CITIES, CITIES], limit_s=60)

    assert not any(stream.ended() for stream in sim.streams)
    assert_unnoticed(sim, longest_gap_s=3)
    assert sum(status.tally.rebuilds for status in sim.statuses) == rebuilds  # Going home prefilled nothing.
