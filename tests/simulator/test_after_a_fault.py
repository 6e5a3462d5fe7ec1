"""Once a fault is being mended, nobody is failed, silenced or held up for it more than they must be."""

from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.front.reply.writers import KEEP_ALIVE_S
from relay.placement.terms import Reason
from relay.ring.messages import Job, RingStatus
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from relay.worker.watchdog import Activity
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.faults import HANG_S
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def cluster(row_us: float = 400, step_ms: float = 3, **settings) -> Simulation:
    profile = Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=step_ms, layer_row_us=row_us)
    return Simulation(profile=profile, speculation=SpeculationConfig("off"), poison=False, **settings)


def submit(
    sim: Simulation, prompt_tokens: int, max_tokens: int, after_s: float = 0, tenant: str = "a"
) -> Stream:
    prompt = tuple(Random(number := len(sim.streams)).choices(range(1, 60), k=prompt_tokens))
    return sim.submit_job(Job(tenant, prompt, max_tokens, Sampling(number)), after_s, retries=False)


def longest_wait_s(sim: Simulation, streams: list[Stream]) -> float:
    sim.run_until(lambda: all(each.ended() for each in streams))
    return max(b - a for each in streams for a, b in pairwise([each.sent_s, *each.arrivals_s]))


def reset_the_gateways_links(sim: Simulation) -> None:
    for end in sim.network.ends_of(sim.gateways["gateway-0"].process):
        end.close()


def kill_twice(sim: Simulation) -> None:
    sim.crash(sim.stage(2))
    sim.run_for(3)
    sim.crash(sim.stage(1))


def kill_the_other_twin(sim: Simulation) -> None:
    rings = sim.gateways["gateway-0"].rings
    sim.crash(sim.stage(2, min(rings, key=lambda ring: rings[ring].waiting_rows)))


@pytest.mark.parametrize(
    ("fault", "row_us", "prompt_tokens"),
    [
        (reset_the_gateways_links, 16_000, 4000),
        (kill_twice, 16_000, 4000),
        (kill_the_other_twin, 25_000, 2000),
    ],
)
def test_chats_do_not_wait_behind_a_prompt_that_was_being_read_at_a_fault(fault, row_us, prompt_tokens):
    standby = fault is kill_the_other_twin
    sim = cluster(row_us, checkpoint=tiny_checkpoint(context=8192), capacity_pages=4000, standby=standby)
    sim.run_for(3)
    chats = [submit(sim, 4, 20, after_s=3 * number) for number in range(12)]
    submit(sim, prompt_tokens, 1, after_s=5)
    sim.run_for(14)

    fault(sim)

    assert longest_wait_s(sim, chats) < 15


def test_a_city_that_both_twins_lose_is_one_failure_and_makes_no_suspects():
    sim = cluster(4000, step_ms=150, standby=True)
    sim.run_for(3)
    chats = [submit(sim, 8, 40, 0.1 * number, f"t{number}") for number in range(8)]
    sim.run_for(5)

    for name in [name for name in sim.workers if name.startswith("brisbane")]:
        sim.crash(name, power_loss=True)

    assert longest_wait_s(sim, chats) < 10


def test_a_short_request_that_is_answered_after_each_failure_is_never_found_harmful():
    sim, job = cluster(stages=2), Job("monitor", (1, 2, 3), 4, Sampling(1))
    for _ in range(7):
        stream = sim.submit_job(job, retries=False)
        sim.run_until(lambda stream=stream: stream.tokens or stream.failures)
        sim.crash(name := sim.stage(1))
        sim.finish()
        sim.restart(name)
        sim.run_for(12)

    assert [(each.tokens, each.failures) for each in sim.streams] == [(sim.unsplit(job), [])] * 7


@pytest.mark.parametrize(("loading_s", "failures"), [(40, []), (HANG_S, [Reason.STALLED])])
def test_a_replacement_that_is_loading_is_waited_for_but_not_for_ever(loading_s, failures):
    sim = cluster(stages=2, spares=0, stall_s=10, max_queue_s=5)
    stream = submit(sim, 20, 50)
    sim.run_until(lambda: stream.tokens)

    sim.crash(name := sim.stage(1))
    sim.restart(name)
    engine = sim.workers[name].engine
    engine.stall(loading_s)
    engine.task = Activity(0, is_loading=True)
    sim.finish(limit_s=320)

    assert [reason for _, reason in stream.failures] == failures
    assert stream.tokens == sim.unsplit(stream.job)[: len(stream.tokens) if failures else None]


def test_a_request_that_comes_as_its_ring_fails_is_refused_before_a_keep_alive_is_due():
    sim = cluster(stages=2, spares=0)
    sim.crash(sim.stage(1))
    streams = [submit(sim, 20, 5, after_s=number / 2) for number in range(1, 9)]
    sim.finish()

    refusals = [
        (at_s - each.sent_s, why)
        for each in streams
        for at_s, why in each.failures
        if why is Reason.UNAVAILABLE
    ]
    assert refusals and max(refusals)[0] < KEEP_ALIVE_S


def test_a_first_stage_that_reports_another_rings_number_is_not_believed():
    sim = cluster(stages=1, rings=2)
    placer = sim.gateways["gateway-0"].placer
    receive = placer.receive
    placer.receive = lambda worker, message, now_s: receive(
        worker, replace(message, ring=7) if isinstance(message, RingStatus) else message, now_s
    )
    sim.run_for(1)

    stream = submit(sim, 20, 5)
    sim.finish()

    assert stream.tokens == sim.unsplit(stream.job)
