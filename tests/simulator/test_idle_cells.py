"""An idle cell is pinged once a second, and still finds out what has broken."""

from collections import Counter

import pytest

from relay.control import wire
from tools.simulator import Simulation

pytestmark = pytest.mark.long

SPAN_S = 10


def idle(**options) -> Simulation:
    sim = Simulation(**options)
    sim.run_for(8)
    assert not sim.gateways["gateway-0"].placer.monitor.is_watchful
    return sim


def test_a_gateway_hears_only_an_echo_a_second_from_all_but_first_stages():
    sim, heard = idle(), Counter[tuple[str, type]]()
    gateway = sim.gateways["gateway-0"]
    for end in sim.network.ends_of(gateway.process):
        end.other.send = counting(end.other.send, heard, end.holder.name)

    sim.run_for(SPAN_S)

    for name in sim.workers.keys() - {sim.stage(0)}:
        assert {kind for sender, kind in heard if sender == name} == {wire.Ping}
        assert SPAN_S - 1 <= heard[name, wire.Ping] <= SPAN_S + 1
    assert not gateway.unheard


def counting(send, heard, name):
    def counted(frame, *more):
        heard[name, wire.kind_of(frame)] += 1
        send(frame, *more)

    return counted


@pytest.mark.parametrize("phase_s", [0, 0.3, 0.6])
@pytest.mark.parametrize("stage", [0, 2])
@pytest.mark.parametrize("fault", ["dead", "deaf"])
def test_only_the_stage_at_fault_is_replaced_and_soon(fault, stage, phase_s):
    sim = idle()
    sim.run_for(phase_s)
    before = [sim.stage(each) for each in range(4)]

    if fault == "dead":
        sim.crash(before[stage], power_loss=True)
    else:
        sim.network.cut([(None, before[stage])])

    sim.run_until(lambda: sim.stage(stage) != before[stage], limit_s=1.2 if fault == "dead" else 2)
    sim.run_for(5)
    assert [each for each in range(4) if sim.stage(each) != before[each]] == [stage] and sim.is_whole


@pytest.mark.parametrize("outage_s", [0.5, 1, 3])
@pytest.mark.parametrize("phase_s", [0, 0.3, 0.6])
def test_an_outage_of_the_whole_network_moves_no_stage(phase_s, outage_s):
    sim = idle()
    sim.run_for(phase_s)
    generation = sim.plans[0].generation

    sim.network.cut(sim.between_cities(None, None))
    sim.run_for(outage_s)
    sim.network.heal()
    sim.run_for(8)

    assert sim.plans[0].generation == generation


@pytest.mark.parametrize("phase_s", [0, 0.25, 0.5, 0.75])
def test_a_city_that_is_lost_with_its_spare_takes_one_repair(phase_s):
    sim = idle()
    sim.run_for(phase_s)
    generations = {sim.plans[0].generation}
    for name in [each for each in sim.workers if each.startswith("perth")]:
        sim.crash(name, power_loss=True)

    sim.clock.run_until(lambda: generations.add(sim.plans[0].generation), sim.clock.now_s + 4)

    assert len(generations) == 2 and sim.is_whole
