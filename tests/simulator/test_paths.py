"""A ring with no spares serves while any path joins its stages."""

import pytest

from relay.cluster.plan import Forwarded
from relay.coordinator.monitoring.path_notices import path_notices
from tests.simulator.stories import assert_unnoticed
from tools.simulator import Simulation
from tools.simulator.random_run import FIRST_FORWARDING_SEED, FIRST_ROUTING_SEED
from tools.simulator.seeds import try_seed

pytestmark = pytest.mark.long


def under_way(sim: Simulation) -> None:
    streams = [sim.submit(range(1, 50), max_tokens=150) for _ in range(3)]
    sim.run_until(lambda: len(streams[0].tokens) >= 20)


def notices(sim: Simulation) -> str:
    gateway = sim.gateways["gateway-0"]
    return "\n".join(
        path_notices(gateway.view, gateway.membership.member.peer, gateway.forwarded, gateway.unheard)
    )


@pytest.mark.parametrize("both_ways", [True, False])
def test_a_cut_hop_is_forwarded_in_the_same_generation_and_the_status_says_so(both_ways: bool) -> None:
    sim = Simulation(spares=0, forwards=True)
    under_way(sim)
    plans, hop = sim.plans, (sim.stage(1), sim.stage(2))

    sim.network.cut([hop, hop[::-1]][: 1 + both_ways])
    sim.run_for(3)

    assert f"{hop[0]} > {hop[1]} goes through " in notices(sim)
    assert_unnoticed(sim, longest_gap_s=1.5)
    assert sim.plans == plans
    sim.network.heal()
    sim.run_until(lambda: not notices(sim))


def test_a_pair_that_no_path_joins_is_named() -> None:
    sim = Simulation(spares=0)
    hop = sim.stage(1), sim.stage(2)

    sim.network.cut([hop])

    sim.run_until(lambda: f"{hop[1]} does not hear {hop[0]}" in notices(sim), limit_s=3)


def test_a_closed_port_is_named_once_though_its_links_work() -> None:
    sim = Simulation(spares=0)
    gateway, closed = sim.gateways["gateway-0"], sim.plans[0].stages[2].worker
    links = [Forwarded(closed, closed.name, round_trip_ms) for round_trip_ms in (40, 100)]

    [notice] = path_notices(gateway.view, gateway.membership.member.peer, links, ())

    assert notice.startswith(f"The port of {closed.name} ({closed.address}) is closed")


def test_a_wrong_clock_is_named() -> None:
    sim = Simulation(spares=0)

    sim.workers[name := sim.stage(2)].membership.publish(clock_ahead_s=40 * 86400)

    sim.run_until(lambda: f"The clock of {name} is 40 days, 0:00:00 ahead" in notices(sim), limit_s=3)


def test_workers_that_can_only_dial_run_every_stage_and_come_back_to_one() -> None:
    sim = Simulation(spares=0, forwards=True, dials_only=lambda _: True)
    under_way(sim)

    sim.crash(name := sim.stage(2))
    sim.restart(name)

    assert_unnoticed(sim, longest_gap_s=10)


@pytest.mark.parametrize(
    "seed",
    [
        *range(FIRST_FORWARDING_SEED, FIRST_FORWARDING_SEED + 12, 2),
        *range(FIRST_ROUTING_SEED, FIRST_ROUTING_SEED + 8, 2),
    ],
)
def test_random_faults_with_forwarding_break_no_promise(seed: int) -> None:
    assert not isinstance(outcome := try_seed(seed), str), outcome
