"""A stream that a limit slows is exact, never stalls, and keeps no ring busy far ahead of it (P114, P116)."""

from itertools import pairwise

import pytest

from relay.backend.interface import Sampling
from relay.coordinator.rings import MAX_UNTAKEN_TOKENS
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation, nodes
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long

SLOW_S = 200


@pytest.mark.parametrize("crashed", [None, "gateway-0"])
def test_a_slowed_stream_leaves_its_ring_and_comes_back(monkeypatch, crashed):
    held: list[int] = []

    def let_through(_self, tokens: int) -> int:
        now_s = sim.clock.now_s
        sent = min(tokens, int(now_s)) if now_s < SLOW_S else tokens
        held.append(tokens - sent)
        return sent

    monkeypatch.setattr(nodes._Unmetered, "let_through", let_through)
    sim = Simulation(
        stages=2,
        gateway_count=2,
        front_count=1,
        speculation=SpeculationConfig("off"),
        checkpoint=tiny_checkpoint(1024),
    )
    stream = sim.submit_job(Job("a", (1, 2, 3), 900, Sampling(1)), 0, retries=False)
    sim.run_for(SLOW_S / 2)
    if crashed:
        sim.crash(crashed)
    sim.finish()

    assert not stream.failures and stream.tokens == sim.unsplit(stream.job)
    assert max(b - a for a, b in pairwise(stream.arrivals_s)) < 4
    assert MAX_UNTAKEN_TOKENS < max(held) < MAX_UNTAKEN_TOKENS + 20
    assert not any(each.placer.admissions["recover"] for each in sim.gateways.values())


def slowed_stream(monkeypatch, until_s: float = SLOW_S, **settings) -> tuple[Simulation, Stream]:
    """Its client has a token a second until then. It has left its ring, with 300 tokens to go."""

    def let_through(_self, tokens: int) -> int:
        return min(tokens, int(sim.clock.now_s)) if sim.clock.now_s < until_s else tokens

    monkeypatch.setattr(nodes._Unmetered, "let_through", let_through)
    usual = {
        "stages": 1,
        "spares": 0,
        "front_count": 1,
        "stall_s": 15,
        "speculation": SpeculationConfig("off"),
    }
    sim = Simulation(checkpoint=tiny_checkpoint(1024), **usual | settings)
    stream = sim.submit_job(Job("a", (1, 2, 3), 900, Sampling(1)), 0, retries=False)
    sim.run_until(lambda: stream.tokens)
    sim.run_until(lambda: not sim.gateways["gateway-0"].placer.monitor.rings[0].placements)
    sim.run_for(3)
    return sim, stream


def assert_whole(sim: Simulation, stream: Stream) -> None:
    sim.finish()
    assert not stream.failures and stream.tokens == sim.unsplit(stream.job)


@pytest.mark.parametrize("stages", [1, 2])
def test_the_only_worker_does_not_leave_before_a_slowed_stream_has_its_tokens(monkeypatch, stages):
    sim, stream = slowed_stream(monkeypatch, stages=stages)

    sim.drain(name := sim.stage(stages - 1))

    assert_whole(sim, stream)
    assert not sim.workers[name].process.alive


def test_a_retiring_pool_computes_a_slowed_stream_at_once_and_then_needs_no_ring(monkeypatch):
    sim, stream = slowed_stream(monkeypatch)
    (coordinator,) = sim.gateways.values()
    monkeypatch.setattr(
        type(coordinator), "fronts_naming", property(lambda _: {False}, lambda *_: None), raising=False
    )
    coordinator.is_named = False

    sim.run_until(
        lambda: coordinator.placer.monitor.rings[0].placements and not coordinator.membership.member.idle
    )
    sim.run_until(lambda: coordinator.membership.member.idle)
    assert sim.clock.now_s < SLOW_S and len(stream.tokens) < SLOW_S
    sim.crash(sim.stage(0))

    assert_whole(sim, stream)


def test_a_drain_gives_no_stage_to_a_spare_that_is_too_small_for_a_slowed_stream(monkeypatch):
    sim, stream = slowed_stream(monkeypatch, pages_of=lambda name: 45 if name == "small" else 2**20)
    sim.start_worker("small", "sydney")
    sim.run_for(10)

    sim.ask_to_drain(sim.stage(0))

    assert_whole(sim, stream)
    assert sim.stage(0) == "small"


def test_a_slowed_stream_leaves_its_ring_again_once_a_spare_has_the_stage(monkeypatch):
    sim, stream = slowed_stream(monkeypatch, stages=2, spares=1)

    sim.drain(sim.stage(1))
    sim.run_for(10)

    assert not sim.gateways["gateway-0"].placer.monitor.rings[0].placements
    assert_whole(sim, stream)


def test_a_slowed_stream_does_not_stall_while_its_client_is_getting_tokens(monkeypatch):
    sim, stream = slowed_stream(monkeypatch, until_s=400)
    sim.crash(name := sim.stage(0))
    sim.run_for(300)  # It has wanted its ring again for longer than `stall_s`.

    sim.restart(name)

    assert_whole(sim, stream)
