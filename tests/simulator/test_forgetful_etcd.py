"""etcd may start afresh, or from an old disk. Rings go on, and what a spare has said changes nothing."""

from collections.abc import Sequence

import pytest

from tests.simulator.stories import assert_exact_and_freed, assert_unnoticed, isolate
from tools.simulator import Simulation
from tools.simulator.etcd import EMPTY_DISK, Disk

pytestmark = pytest.mark.long

PROMPT = range(1, 20)


def go_back(sim: Simulation, disk: Disk, *, restarting: Sequence[str] = ()) -> None:
    sim.etcd.stop()
    for name in restarting:
        sim.crash(name)
    sim.run_for(4)
    sim.etcd.restore(disk)
    sim.etcd.start()
    for name in restarting:
        sim.restart(name)


def pause_until_replaced(sim: Simulation, stage: int, ring: int = 0) -> None:
    name = sim.stage(stage, ring)
    sim.node(name).process.pause()
    sim.run_until(lambda: sim.stage(stage, ring) != name and sim.is_whole)
    sim.node(name).process.resume()
    sim.run_for(15)


def layers_by_name(sim: Simulation) -> dict[str, tuple[int, range]]:
    return {spec.worker.name: (ring, spec.layers) for ring, plan in sim.plans.items() for spec in plan.stages}


def assert_serves_and_mends(sim: Simulation) -> None:
    sim.run_until(lambda: sim.is_whole, limit_s=15)
    sim.run_for(5)
    sim.crash(lost := sim.stage(1))
    sim.run_until(lambda: sim.stage(1) != lost and sim.is_whole, limit_s=10)
    sim.submit(PROMPT, 20)
    assert_exact_and_freed(sim)


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("standby", [False, True])
def test_streams_do_not_notice_that_etcd_has_forgotten_their_rings(disk, standby):
    sim = Simulation(standby=standby, gateway_count=2)
    old = sim.etcd.copy_disk()
    pause_until_replaced(sim, 2)
    plans, stream = sim.plans, sim.submit(PROMPT, 300)
    sim.run_until(lambda: stream.tokens)

    go_back(sim, EMPTY_DISK if disk == "empty" else old)

    sim.run_for(15)
    assert {n: (p.generation, p.work) for n, p in sim.plans.items()} == {
        n: (p.generation, p.work) for n, p in plans.items()
    }
    assert_unnoticed(sim, longest_gap_s=0.8)
    assert_serves_and_mends(sim)


@pytest.mark.parametrize("rings", [1, 2])
def test_an_old_plan_stops_no_ring_though_no_gateway_remembers_a_later_one(rings):
    sim = Simulation(rings=rings)
    old = sim.etcd.copy_disk()
    for ring in range(rings):
        pause_until_replaced(sim, 2 + ring, ring)
    latest = sim.etcd.view.written_version

    go_back(sim, old, restarting=["gateway-0"])

    assert_serves_and_mends(sim)
    assert all(plan.generation > latest for plan in sim.plans.values())


def test_a_dead_life_on_the_disk_of_an_earlier_etcd_does_not_keep_a_nodes_name():
    sim = Simulation()
    go_back(sim, sim.etcd.copy_disk(), restarting=[*sim.workers])
    sim.run_for(15)
    earlier = sim.etcd.copy_disk()
    go_back(sim, EMPTY_DISK, restarting=[*sim.workers])
    sim.run_for(15)

    go_back(sim, earlier)

    sim.run_for(20)
    assert all(
        sim.etcd.view.members[name].peer == w.membership.member.peer for name, w in sim.workers.items()
    )
    assert_serves_and_mends(sim)


def test_a_gateway_that_was_away_does_not_bring_back_a_dead_ring():
    sim = Simulation(gateway_count=2)
    pause_until_replaced(sim, 2)
    isolate(sim, "gateway-1")
    go_back(sim, EMPTY_DISK, restarting=["gateway-0", *sim.workers])
    sim.run_for(15)
    work = sim.plans[0].work

    sim.network.heal()

    sim.run_for(15)
    assert sim.plans[0].work == work
    assert_serves_and_mends(sim)


@pytest.mark.parametrize("claim", [100, 2**32, 2**53])
def test_what_a_spare_claims_to_have_seen_numbers_no_plan(claim):
    sim = Simulation(spares=2)
    liar = max(name for name in sim.workers if name.startswith(sim.node(sim.stage(0)).process.site))
    assert liar != sim.stage(0)
    sim.workers[liar].membership.publish(version_seen=claim)
    sim.run_for(2)

    pause_until_replaced(sim, 2)

    assert sim.etcd.view.written_version < 100
    go_back(sim, EMPTY_DISK, restarting=["gateway-0", liar])
    assert_serves_and_mends(sim)


def test_an_etcd_that_takes_no_writes_is_named_as_what_stops_a_repair():
    sim = Simulation()
    sim.etcd.is_full = True

    sim.crash(sim.stage(1))
    sim.run_for(20)

    assert "database space exceeded" in sim.gateways["gateway-0"].problem.told(to_operator=True)
    sim.etcd.is_full = False
    sim.run_until(lambda: sim.gateways["gateway-0"].problem is None, limit_s=10)


@pytest.mark.parametrize("with_the_workers", [False, True])
def test_after_a_reboot_has_emptied_etcd_each_machine_has_the_layers_that_it_had(with_the_workers):
    sim = Simulation(rings=2)
    pause_until_replaced(sim, 2)
    saved, before = dict(sim.plans), layers_by_name(sim)

    go_back(sim, EMPTY_DISK, restarting=["gateway-0", *(sim.workers if with_the_workers else ())])
    sim.gateways["gateway-0"].saved_plans = saved
    sim.run_for(15)

    assert layers_by_name(sim) == before
    assert_serves_and_mends(sim)


def test_plans_that_were_saved_long_ago_stop_no_ring():
    sim = Simulation()
    saved = dict(sim.plans)
    pause_until_replaced(sim, 2)

    go_back(sim, EMPTY_DISK, restarting=["gateway-0"])
    sim.gateways["gateway-0"].saved_plans = saved

    assert_serves_and_mends(sim)


def test_saved_plans_do_not_displace_a_ring_that_has_since_been_formed():
    sim = Simulation(gateway_count=2)
    pause_until_replaced(sim, 2)
    saved = dict(sim.plans)
    sim.crash("gateway-1")
    go_back(sim, EMPTY_DISK, restarting=["gateway-0", *sim.workers])
    sim.run_for(15)
    work = sim.plans[0].work

    sim.restart("gateway-1")
    sim.gateways["gateway-1"].saved_plans = saved
    sim.run_for(15)

    assert sim.plans[0].work == work
