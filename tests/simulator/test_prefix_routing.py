"""A conversation's next turn goes to the ring that has its pages, whichever gateway placed the last."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.control import wire
from relay.placement.affinity import ranked
from relay.placement.inquiry import Inquiry
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.emulator.network import Impairment
from relay.testbed.profile import Profile
from tests.simulator.prompts import cached_tokens, rows_for_each_new_token, text
from tests.simulator.stored_pages import cluster, restart
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation
from tools.simulator.conversations import Agents, hollow
from tools.simulator.models import tiny_checkpoint


def conversations(sim: Simulation, count: int) -> list[Job]:
    """They share a system prompt, and come at once, so that they spread over the rings."""
    prompts = [(*text("system", 300), *text(f"talk {number}", 500)) for number in range(count)]
    jobs = [Job("team", prompt, 1, Sampling(1), speculate=False) for prompt in prompts]
    for job in jobs:
        sim.submit_job(job)
    sim.finish()
    return jobs


def restart_gateway(sim: Simulation) -> None:
    sim.crash("gateway-0")
    sim.restart("gateway-0")
    sim.run_for(10)


def test_conversations_on_two_rings_are_warm_after_the_gateway_restarts():
    sim = Simulation(stages=1, rings=2, spares=0, checkpoint=tiny_checkpoint(context=4096))
    jobs = conversations(sim, 16)

    restart_gateway(sim)

    assert min(cached_tokens(sim, job) for job in jobs) > 700


@pytest.mark.long
@pytest.mark.parametrize(("kinds", "found"), [("attention", 800), ("windowed", 800), ("hybrid", 480)])
def test_their_next_turns_are_warm_after_every_machine_restarts(kinds, found):
    """They find what they would on a single ring. A hybrid goes on from its last saved state."""
    sim = cluster(stages=2, rings=3, checkpoint=tiny_checkpoint(context=4096, kinds=kinds))
    jobs = conversations(sim, 5)
    sim.run_for(10)

    restart(sim, power_loss=True)
    restart_gateway(sim)

    assert min(cached_tokens(sim, replace(job, prompt=(*job.prompt, 7, 7))) for job in jobs) >= found


def test_a_silent_ring_keeps_a_long_prompt_waiting_only_a_moment():
    sim = Simulation(stages=1, rings=2, spares=0, checkpoint=tiny_checkpoint(context=4096))
    job = Job("tenant", text("long", 800), 1, Sampling(1))
    sim.crash(sim.stage(0, ring=ranked(job, sim.plans)[-1]), power_loss=True)

    stream = sim.submit_job(job)

    assert_exact_and_freed(sim)
    assert stream.arrivals_s[0] - stream.sent_s < 1


@pytest.mark.parametrize("is_chat", [True, False])
def test_a_short_conversation_keeps_to_its_pages_though_another_ring_has_fewer_streams(is_chat):
    assert rows_for_each_new_token(is_chat=is_chat) <= 1.2


def many_rings(rings: int, **settings) -> Simulation:
    profile = Profile(hops_ms=(7, 24, 30, 8), layer_step_ms=50, layer_row_us=80)
    usual = {"stages": 1, "spares": 0, "gateway_count": 2, "capacity_pages": 50_000, "disk_bytes": 0}
    model = {"checkpoint": tiny_checkpoint(context=2**17, layers=1), "speculation": SpeculationConfig("off")}
    return Simulation(rings=rings, profile=profile, poison=False, **usual | model | settings)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("are_chats", [True, False])
@pytest.mark.parametrize("rings", [4, 14])
def test_later_turns_compute_little_more_than_their_new_tokens(rings, are_chats):
    sim = many_rings(rings, after_loading=hollow)
    agents = Agents(sim, 5 * rings, system_tokens=8000, context_tokens=20_000, are_chats=are_chats)
    agents.talk(1)

    before = agents.talk(3)
    restart_gateway(sim)
    after = agents.talk(2)

    assert all(turns.computed_rows <= 1.2 * turns.new_tokens for turns in (before, after))
    served = [status.tally.committed for status in sim.statuses]
    assert min(served) > 0 and max(served) < 2 * sum(served) / rings


@pytest.mark.long
@pytest.mark.untimed
def test_conversations_are_found_and_exact_after_more_rings_have_come():
    sim = many_rings(10)
    late = [sim.stage(0, ring) for ring in list(sim.plans)[3:]]
    for name in late:
        sim.crash(name)
    sim.run_for(15)
    agents = Agents(sim, 12, system_tokens=1000, context_tokens=3000)
    agents.talk(1)

    for name in late:
        sim.restart(name)
    sim.run_until(lambda: sim.is_whole)
    turns = agents.talk(1)

    assert turns.computed_rows <= 1.2 * turns.new_tokens
    assert_exact_and_freed(sim)


@pytest.mark.long
@pytest.mark.untimed
def test_a_turn_asks_four_rings_a_kilobyte_each_and_more_only_if_they_lack_much():
    rings = many_rings(14).gateways["gateway-0"].placer.monitor.rings
    job = Job("team", text("long", 100_800), 1, Sampling(1), opening=20_100)

    def asked(home: int | None) -> int:
        inquiry = Inquiry.about(job, rings.values(), now_s=0)
        assert len(wire.encode(inquiry.lookup)) < 1200
        count = 0
        while workers := inquiry.begin_round():
            count += len(workers)
            for worker in workers:
                is_home = inquiry.awaited[worker] == home
                inquiry.on_answer(worker, len(inquiry.lookup.keys) - 19 if is_home else 1)
        assert home is None or inquiry.held_tokens[home] > 99_000
        assert set(inquiry.held_tokens) == {*order[:4], home} - {None}  # The others count as far.
        return count

    order = ranked(job, rings)
    assert [asked(home) for home in (order[3], order[4], None)] == [4, 12, 14]


def warm_conversation(tokens: int = 25_000, **settings) -> tuple[Simulation, Job, int]:
    """With its next turn, and the ring that has its pages."""
    sim = many_rings(4, after_loading=hollow, gateway_count=1, **settings)
    sim.run_for(3)
    job = Job("team", text("long", tokens), 1, Sampling(1))
    sim.submit_job(job)
    sim.finish()
    sim.run_for(10)
    (home,) = (status.ring for status in sim.statuses if status.tally.committed)
    return sim, replace(job, prompt=(*job.prompt, *text("new", 800))), home


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("pause_s", [1, 2.5, 5])
def test_a_ring_that_answers_late_keeps_its_conversation(pause_s):
    sim, turn, home = warm_conversation()
    process = sim.workers[sim.stage(0, home)].process
    process.pause()
    sim.clock.after(pause_s, process.resume)

    assert cached_tokens(sim, turn) > 24_900


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("after_s", [0, 0.5, 1, 1.5])
def test_a_turn_that_comes_during_a_repair_waits_for_its_ring(after_s):
    sim, turn, home = warm_conversation(10_000, spares=1)
    sim.crash(sim.stage(0, home), power_loss=True)
    sim.run_for(after_s)

    assert cached_tokens(sim, turn) > 9900


@pytest.mark.long
@pytest.mark.untimed
def test_a_ring_that_is_only_suspected_of_a_straggler_keeps_its_conversation():
    sim, turn, home = warm_conversation(stages=2, checkpoint=tiny_checkpoint(context=2**17, layers=2))
    ring = sim.gateways["gateway-0"].placer.monitor.rings[home]
    sim.network.impairments[name := sim.stage(1, home)] = Impairment(delay_s=0.3)
    sim.run_until(lambda: ring.is_being_left, limit_s=20)
    sim.clock.after(1, lambda: sim.network.impairments.pop(name))

    assert cached_tokens(sim, turn) > 24_900
