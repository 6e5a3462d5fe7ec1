"""etcd may revoke the lease of a node that is alive, as a leader does that wakes from a pause."""

import pytest

from tests.simulator.stories import assert_unnoticed
from tools.simulator import Simulation

pytestmark = pytest.mark.long


@pytest.mark.parametrize("standby", [False, True])
@pytest.mark.parametrize("share", [0.3, 1])
def test_leases_that_are_revoked_again_and_again_move_no_stage(share, standby):
    sim = Simulation(standby=standby)
    members, generations = (
        sim.etcd.view.members.keys(),
        [plan.generation for plan in sim.etcd.view.plans.values()],
    )
    stream = sim.submit(prompt=(1, 2, 3), max_tokens=100)
    sim.run_until(lambda: stream.tokens)

    for _ in range(4):
        for lease in sorted(sim.etcd.copy_disk().leases):
            if sim.rng.random() < share:
                sim.etcd.answer("lease/revoke", {"ID": lease})
        sim.run_for(1)
    sim.run_for(2)

    assert sim.etcd.view.members.keys() == members
    assert_unnoticed(sim, longest_gap_s=0.5)
    assert [plan.generation for plan in sim.etcd.view.plans.values()] == generations
