"""The promises, one fault at a time. Every second here is virtual, so no figure depends on the machine."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from relay.placement.terms import Reason
from relay.ring.messages import ProtocolError
from relay.worker.dispatcher import MAX_UNSENT_PAGE_BYTES
from tests.simulator.stories import assert_exact_and_freed, assert_unnoticed, isolate, pause
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import toy_checkpoint
from tools.simulator.network import End

pytestmark = pytest.mark.long

PROMPT = range(1, 50)


def under_way(sim: Simulation, streams: int = 3) -> Stream:
    first, *_ = [sim.submit(PROMPT, max_tokens=120) for _ in range(streams)]
    sim.run_until(lambda: len(first.tokens) >= 20)
    return first


def come_back(sim: Simulation, name: str) -> None:
    sim.network.heal()
    sim.node(name).process.resume()
    sim.restart(name)


@pytest.mark.parametrize("standby", [False, True])
@pytest.mark.parametrize("fault", [Simulation.crash, pause, isolate])
@pytest.mark.parametrize("stage", range(4))
def test_streams_continue_exactly_when_a_stage_is_lost_and_returns(stage, fault, standby):
    sim = Simulation(stages=4, seed=7, standby=standby)
    under_way(sim)
    name = sim.stage(stage)

    fault(sim, name)
    sim.run_for(4)
    assert sim.stage(stage) != name
    come_back(sim, name)

    assert_unnoticed(sim, longest_gap_s=2.5 if standby else 3)


def test_a_second_fault_during_recovery_loses_nothing():
    sim = Simulation()
    under_way(sim)
    first = sim.stage(2)
    sim.crash(first)
    sim.run_until(lambda: sim.stage(2) != first)
    sim.run_for(0.3)
    sim.crash(sim.stage(2))
    assert_unnoticed(sim, longest_gap_s=8)


@pytest.mark.parametrize("stage", range(4))
def test_a_blip_reconnects_and_replaces_nothing(stage):
    sim = Simulation()
    under_way(sim)
    plans = sim.plans
    for end in sim.network.ends_of(sim.node(sim.stage(stage)).process):
        end.other.close()
        end.close()
    assert_unnoticed(sim, longest_gap_s=2)
    assert sim.plans == plans


@pytest.mark.parametrize("stage", range(4))
def test_a_cut_in_one_direction_between_live_stages_is_routed_round(stage):
    sim = Simulation()
    under_way(sim)
    sim.network.cut([(sim.stage(stage), sim.stage((stage + 1) % 4))])
    assert_unnoticed(sim, longest_gap_s=3)


def inbound_ring_link(sim: Simulation, stage: int) -> End:
    """The end at which a stage gets its windows. Of two ends, the one that dialled has the lower number."""
    ends = sim.network.ends_of(sim.node(sim.stage(stage)).process)
    (end,) = (e for e in ends if e.other.process.name == sim.stage(stage - 1) and e.other.number < e.number)
    return end


@pytest.mark.parametrize("stage", range(4))
def test_one_connection_stalled_in_retransmission_replaces_nothing(stage):
    sim = Simulation()
    under_way(sim)
    plans = sim.plans
    inbound_ring_link(sim, stage).stall(1.5)
    assert_unnoticed(sim, longest_gap_s=2.5)
    assert sim.plans == plans


def test_a_stage_that_beats_but_whose_windows_never_come_is_replaced():
    sim = Simulation()
    under_way(sim)
    name = sim.stage(1)
    inbound_ring_link(sim, 2).stall(60)
    assert_unnoticed(sim, longest_gap_s=4.5)
    assert sim.stage(1) != name


def assert_outage_replaces_nothing(seed, outage_s, back_off_s, longest_gap_s):
    sim = Simulation(seed=seed)
    under_way(sim)
    plans = sim.plans
    sim.network.cut([(None, None)])
    sim.run_for(outage_s)
    for end in sim.network.ends.values():
        end.stall(back_off_s(sim.rng))  # Each connection has backed off by itself.
    sim.network.heal()
    assert_unnoticed(sim, longest_gap_s=longest_gap_s)
    assert sim.plans == plans


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("outage_s", [0.9, 1.5, 4, 8])
def test_an_outage_of_the_whole_network_replaces_nothing(outage_s, seed):
    assert_outage_replaces_nothing(
        seed, outage_s, lambda rng: rng.uniform(0, 0.6), longest_gap_s=outage_s + 3
    )


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("outage_s", [1.5, 3, 4.8])
def test_an_outage_replaces_nothing_even_if_a_connection_then_backs_off_for_as_long_again(outage_s, seed):
    """As TCP does, since it doubles its wait with each loss."""
    assert_outage_replaces_nothing(
        seed, outage_s, lambda rng: rng.choice([0, rng.uniform(0, outage_s)]), longest_gap_s=2 * outage_s + 3
    )


@pytest.mark.parametrize("first", range(2))
def test_two_stages_that_each_hear_nobody_still_get_their_neighbours_replaced(first):
    sim = Simulation()
    under_way(sim)
    for name in (sim.stage(first), sim.stage(first + 2)):
        sim.crash(name, power_loss=True)
    assert_unnoticed(sim, longest_gap_s=4)


@pytest.mark.parametrize("stage", range(1, 4))
def test_a_repair_does_not_wait_for_a_planner_that_died_with_the_stage(stage):
    sim = Simulation(standby=True, gateway_count=2)
    under_way(sim, streams=8)
    for name in (sim.etcd.planner.name, sim.stage(stage)):
        sim.crash(name, power_loss=True)
    assert_exact_and_freed(sim)
    assert max(b - a for stream in sim.streams for a, b in pairwise(stream.arrivals_s)) < 2


@pytest.mark.parametrize("stage", range(4))
def test_the_link_to_a_replacement_is_open_before_it_is_needed(stage):
    sim = Simulation(spares=3)
    under_way(sim)
    linked = {end.other.process.name for end in sim.network.ends_of(sim.node(sim.stage(stage - 1)).process)}
    sim.crash(name := sim.stage(stage))
    sim.run_until(lambda: sim.stage(stage) != name)
    assert sim.stage(stage) in linked


def test_a_deaf_stage_is_replaced_in_the_end():
    sim = Simulation()
    under_way(sim)
    deaf = sim.stage(2)
    sim.network.cut((name, deaf) for name in sim.workers)
    sim.finish()
    sim.network.heal()
    assert sim.stage(2) != deaf
    assert_unnoticed(sim, longest_gap_s=7)


@pytest.mark.parametrize("leases_lapse", [False, True])
def test_rings_stream_and_admit_while_etcd_is_down(leases_lapse):
    sim = Simulation(standby=True)
    plans = sim.plans
    sim.etcd.stop()
    sim.run_for(10)
    under_way(sim)
    sim.etcd.start(leases_lapse=leases_lapse)
    assert_unnoticed(sim, longest_gap_s=0.5)
    assert sim.plans == plans


def test_with_no_replacement_a_stream_ends_with_its_prefix_and_can_resume():
    sim = Simulation(spares=0, stall_s=5)
    stream = under_way(sim)
    sim.crash(name := sim.stage(1))
    sim.run_until(lambda: len(stream.failures) == 2)
    assert [reason for _, reason in stream.failures] == [Reason.STALLED, Reason.UNAVAILABLE]
    sim.restart(name)
    assert_exact_and_freed(sim)


def test_a_request_that_meets_a_new_generation_waits_for_it():
    sim = Simulation()
    under_way(sim)
    generation = sim.plans[0].generation
    sim.crash(sim.stage(2))
    sim.run_until(lambda: sim.plans[0].generation > generation)
    sim.run_for(0.15)  # The gateway has the plan, but the ring takes longer than this to close.
    assert not sim.is_whole

    stream = sim.submit(PROMPT, max_tokens=10)

    assert_exact_and_freed(sim)
    assert stream.failures == []


def test_a_drain_fails_no_stream():
    sim = Simulation()
    under_way(sim)
    sim.drain(name := sim.stage(1))
    assert_unnoticed(sim, longest_gap_s=2)
    assert not sim.node(name).process.alive


def test_clients_resume_elsewhere_when_a_city_goes_with_its_gateway():
    sim = Simulation(rings=2, spares=2, gateway_count=2)
    under_way(sim, streams=8)
    planner = sim.etcd.planner
    for name in (*sim.workers, *sim.gateways):
        if sim.node(name).process.site == planner.site:
            sim.crash(name, power_loss=True)
    assert_exact_and_freed(sim)
    assert any(stream.resumes for stream in sim.streams)
    assert sim.is_whole


def test_rings_go_round_a_city_that_only_the_gateways_city_can_reach():
    sim = Simulation(rings=5, spares=0)
    sim.run_for(6)
    streams = [sim.submit([first, *PROMPT], max_tokens=120) for first in range(15)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    for city in ("melbourne", "brisbane"):
        sim.network.cut([*sim.between_cities("perth", city), *sim.between_cities(city, "perth")])
    sim.finish()
    sim.network.heal()
    assert_unnoticed(sim, longest_gap_s=6)


def test_a_cancelled_stream_is_freed_on_every_stage():
    sim = Simulation()
    stream = under_way(sim, streams=1)
    assert all(sim.workers[sim.stage(stage)].used_pages for stage in range(4))
    stream.cancel()
    sim.run_for(0.5)
    assert not any(worker.used_pages for worker in sim.workers.values())


def test_etcd_hears_nothing_of_requests():
    def etcd_requests(streams: int) -> int:
        sim = Simulation()
        for _ in range(streams):
            sim.submit(PROMPT, max_tokens=50)
        sim.run_for(10)
        return sim.etcd.requests

    assert etcd_requests(streams=40) == etcd_requests(streams=0)


def test_a_stream_that_finds_no_room_after_a_failover_waits_its_turn_and_goes_first():
    sim = Simulation(
        rings=2, spares=0, capacity_pages=20, stall_s=4, holds_any_layers=False
    )  # A stream each.
    streams = [sim.submit([*PROMPT] * 3, max_tokens=120) for _ in range(2)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    behind = {sim.stage(2), sim.stage(3)}
    sim.crash(name := sim.stage(1))
    newcomers = [sim.submit_job(streams[0].job, after_s=n / 10) for n in range(5)]
    sim.finish()
    # No ending can pass a dead stage, so those behind it, and only they, hold pages until it is mended.
    others = [worker for other, worker in sim.workers.items() if other not in {name, *behind}]
    sim.run_until(lambda: not any(worker.used_pages for worker in others), limit_s=20)
    sim.restart(name)

    assert_exact_and_freed(sim)
    assert [stream.failures for stream in streams] == [[], []]
    assert max(s.arrivals_s[-1] for s in streams) < min(s.arrivals_s[0] for s in newcomers)


def test_pages_for_an_unreachable_twin_wait_in_the_cache_and_follow_later():
    sim = Simulation(checkpoint=toy_checkpoint(), standby=True, poison=False)
    sim.network.cut([(sim.stage(1, 0), sim.stage(1, 1)), (sim.stage(1, 1), sim.stage(1, 0))])
    streams = [sim.submit([first, *range(2500)], max_tokens=60) for first in range(8)]

    sim.run_until(lambda: all(stream.tokens for stream in streams))
    gateway = sim.gateways["gateway-0"].placer
    fuller = max(gateway.monitor.rings.values(), key=lambda ring: len(ring.placements))  # 15 MB at least.
    spec, to_resume = fuller.plan.stages[1], len(fuller.placements)
    stage = sim.workers[spec.worker.name]
    assert MAX_UNSENT_PAGE_BYTES < stage.links.unsent_bytes(spec.twin) < 2 * MAX_UNSENT_PAGE_BYTES

    sim.network.heal()
    sim.run_for(1)
    sim.crash(spec.worker.name)
    sim.finish()
    assert gateway.recoveries == to_resume
    assert sum(status.tally.cached_rows for status in sim.statuses) >= to_resume * 2496  # Whole pages.
    assert not any(status.tally.rebuilds for status in sim.statuses)


@pytest.mark.parametrize("flaw", ["a missing stage", "a cache too large"])
def test_a_plan_that_no_planner_would_make_is_refused(flaw):
    sim = Simulation()
    plan = replace(sim.plans[0], version=1000)
    changes = {"stages": plan.stages[:-1]} if flaw == "a missing stage" else {"capacity_pages": 2**30}

    sim.workers[sim.stage(0)].links.send(plan.stages[1].worker, replace(plan, **changes))

    with pytest.raises(ProtocolError, match="the plan's"):
        sim.run_for(1)


def test_a_first_stage_that_its_first_load_silences_keeps_its_place():
    """Loading may hold the interpreter, from before the worker could say that it had begun."""
    silenced = []

    def silence(layers, loaded):
        if layers.start == 0 and not silenced:
            clock = Simulation._latest.clock
            silenced.append(clock.current.name)
            clock.current.pause()
            clock.after(3.5, clock.current.resume)
        return loaded

    sim = Simulation(after_loading=silence)
    assert [sim.stage(0)] == silenced and sim.plans[0].generation == 1
