"""Twins share streams by their speeds, and the survivors of one serve while the other is crowded."""

import pytest

from relay.backend.interface import PAGE_SLOTS
from tests.simulator.load import longest_gap_s
from tests.simulator.twins import gateway, placed
from tests.simulator.unequal_twins import SLOW_PAIRS, keep_asking, twins, twins_with_slow
from tools.simulator import Simulation

pytestmark = pytest.mark.long


def assert_exact(sim: Simulation) -> None:
    sim.finish()
    assert all(each.tokens == sim.unsplit(each.job) and not each.failures for each in sim.streams)


def stages(sim: Simulation) -> list[int]:
    return [len(plan.stages) for _, plan in sorted(sim.plans.items())]


def test_a_slower_twin_gets_fewer_streams_and_none_is_sent_back_to_it():
    sim = twins(0.001, slowness_of=lambda name: 2.8 if name == "perth-6" else 1)
    keep_asking(sim, streams=60, seconds=12)

    quick, slow = placed(sim)
    assert quick > 1.7 * slow > 0 and not gateway(sim).admissions["move"]
    assert_exact(sim)


def test_a_twins_survivors_serve_beside_a_crowded_ring_and_give_way_to_a_twin_with_no_pause():
    sim = twins(0.01)
    keep_asking(sim, streams=20, seconds=4)
    sim.crash(lost := sim.stage(2, ring=1))
    keep_asking(sim, streams=20, seconds=35)
    assert stages(sim) == [4, 3] and all(placed(sim))

    sim.restart(lost)
    earlier = len(sim.streams)
    keep_asking(sim, streams=20, seconds=45)
    assert stages(sim) == [4, 4] and [plan.twin for plan in sim.plans.values()] == [1, 0]
    assert_exact(sim)
    assert longest_gap_s(sim.streams[earlier:]) < 2


@pytest.mark.parametrize("ring", [0, 1])
def test_a_second_loss_among_seven_costs_no_token_and_the_twins_come_back(ring):
    sim = twins(0.01)
    sim.crash(sim.stage(2, ring=1))
    keep_asking(sim, streams=20, seconds=35)
    assert stages(sim) == [4, 3]

    sim.crash(sim.stage(1, ring), power_loss=True)
    keep_asking(sim, streams=20, seconds=20)
    assert_exact(sim)
    assert longest_gap_s(sim.streams) < 20
    for name in sim.workers:
        sim.restart(name)
    sim.run_until(lambda: [plan.twin for plan in sim.plans.values()] == [1, 0], limit_s=90)


@pytest.mark.parametrize("slow", SLOW_PAIRS)
def test_slow_machines_of_both_twins_are_gathered_in_one_with_a_short_gap(slow):
    def are_together() -> bool:
        return any(slow < {spec.worker.name for spec in plan.stages} for plan in sim.plans.values())

    sim = twins_with_slow(slow)
    assert not are_together()
    keep_asking(sim, streams=30, seconds=45)

    assert are_together()
    assert [plan.twin for plan in sim.plans.values()] == [1, 0]
    assert_exact(sim)
    assert not any(status.tally.rebuilds for status in sim.statuses)
    # The bound is 2.5 s, which `tests/known_issues` holds it to (T2230). This keeps the miss from growing.
    assert longest_gap_s(sim.streams) < 15 * PAGE_SLOTS * 2.5 * 0.005  # A page a stream, on the slow twin.
