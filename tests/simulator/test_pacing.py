"""A stream that a limit slows is exact, never stalls, and keeps no ring busy far ahead of it (P114, P116)."""

from itertools import pairwise

import pytest

from relay.backend.interface import Sampling
from relay.control.plan import Member
from relay.gateway.rings import MAX_UNTAKEN_TOKENS
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation, nodes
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


def test_the_core_of_a_retiring_pool_says_that_a_stream_will_come_back_to_its_idle_ring(monkeypatch):
    monkeypatch.setattr(nodes._Unmetered, "let_through", lambda _self, tokens: min(tokens, most))
    sim = Simulation(
        stages=2, front_count=1, speculation=SpeculationConfig("off"), checkpoint=tiny_checkpoint(1024)
    )
    most, (core,) = 10, sim.gateways.values()
    sim.submit_job(Job("a", (1, 2, 3), 900, Sampling(1)), 0, retries=False)
    sim.run_for(SLOW_S / 2)

    def said() -> Member:
        core.is_named, core.fronts_naming = False, {False}
        core._publish_use()
        return core.membership.member

    assert said().idle and said().has_paused_streams
    most, core.is_named = 900, True
    sim.finish()
    assert not said().has_paused_streams
