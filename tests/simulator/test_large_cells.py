"""A large cell's coordinators are sent few messages even under load, and still find out what has broken."""

from collections import defaultdict

import pytest

from relay.placement.timing import FEW_WORKERS, HEARTBEAT_S
from tests.simulator.load import cluster, job, longest_gap_s
from tools.simulator import Simulation

pytestmark = pytest.mark.long

SPAN_S = 4


def busy() -> Simulation:
    sim = cluster(40e-6, spares=FEW_WORKERS // 4, gateway_count=3, poison=False)
    for number in range(60):
        sim.submit_job(job(sim.rng, "a", 20, 70), number / 60, retries=False)
    sim.run_for(6)
    return sim


def test_later_tokens_share_packets_and_spares_are_pinged_once_a_second():
    sim, packets_s = busy(), defaultdict[str, set[float]](set)  # Frames that leave together share one.
    for end in sim.network.ends_of(sim.gateways["gateway-1"].process):
        times_s, send = packets_s[end.holder.name], end.other.send
        end.other.send = lambda *frame, to=times_s, send=send: to.add(sim.clock.now_s) or send(*frame)

    sim.run_for(SPAN_S)

    assert len(packets_s.pop(sim.stage(0))) <= 2.5 * SPAN_S / HEARTBEAT_S
    assert {len(packets_s[name]) for name in sim.workers if name in packets_s} <= {SPAN_S, SPAN_S + 1}
    assert longest_gap_s(sim.streams) < 0.5


def test_a_city_that_is_lost_with_its_spares_takes_one_repair_and_changes_no_token():
    sim = busy()
    generations = {sim.plans[0].generation}
    for name in [each for each in sim.workers if each.startswith("brisbane")]:
        sim.crash(name, power_loss=True)

    sim.clock.run_until(lambda: generations.add(sim.plans[0].generation), sim.clock.now_s + 4)
    sim.finish()

    assert len(generations) == 2 and longest_gap_s(sim.streams) < 3
    assert all(not each.failures and each.tokens == sim.unsplit(each.job) for each in sim.streams)
