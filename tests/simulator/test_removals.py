"""Nodes hear of removals from the coordinators, and need no word from their own machines' agents."""

from tools.simulator import Simulation


def test_every_worker_and_front_hears_of_a_removal_and_so_does_one_that_starts_later():
    sim = Simulation(front_count=1)
    (gateway,), (front,), later = sim.gateways.values(), sim.fronts.values(), sim.stage(1)

    gateway._host.learn_removed(["hobart-1"])
    sim.run_for(1)
    assert [front._host.removed(), *(each.membership.host.removed() for each in sim.workers.values())] == [
        {"hobart-1"}
    ] * (1 + len(sim.workers))

    sim.crash(later)
    sim.restart(later)
    sim.run_for(2)
    assert sim.workers[later].membership.host.removed() == {"hobart-1"}
