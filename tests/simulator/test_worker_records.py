"""A worker has no lease. It is registered while a coordinator hears it, and takes its plans from them."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from relay.cluster.plan import Member, Peer
from relay.control import keys, wire
from relay.control.membership import LEASE_S
from relay.control.wire import Record
from relay.control.worker_records import MAX_LIVES, WorkerRecords
from relay.coordinator.workers import WRITE_EVERY_S
from relay.placement.timing import Timing
from relay.transport.tls import Holder
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation
from tools.simulator.etcd import ETCD

pytestmark = pytest.mark.long

SPARE = "perth-6"


def registered(sim: Simulation) -> set[str]:
    return {name for name, member in sim.etcd.view.members.items() if member.role == "worker"}


def sponsor_of(sim: Simulation, worker: str) -> str:
    key = keys.member_key(worker)
    (written,) = keys.registrations(sim.etcd.snapshot(key))
    return next(each.peer.name for each in sim.etcd.view.gateways if each.peer.incarnation == written.sponsor)


def both_ways(one: str, other: str) -> list[tuple[str, str]]:
    return [(one, other), (other, one)]


def test_an_idle_cell_asks_no_more_of_etcd_for_having_more_workers():
    def requests(spares: int) -> int:
        sim = Simulation(spares=spares)
        sim.run_for(10)
        before = sim.etcd.requests
        sim.run_for(20)
        return sim.etcd.requests - before

    assert requests(spares=5) == requests(spares=1)


def test_a_worker_that_keeps_changing_its_record_costs_etcd_a_bounded_number_of_writes():
    sim = Simulation()
    before = sim.etcd.snapshot(keys.ROOT).revision
    for pid in range(500):
        sim.workers[SPARE].membership.publish(pid=pid)
        sim.run_for(0.004)
    sim.run_for(1)

    assert sim.etcd.view.members[SPARE].pid == 499
    assert sim.etcd.snapshot(keys.ROOT).revision - before <= 3 / WRITE_EVERY_S


def test_a_worker_that_keeps_asking_for_all_the_news_is_sent_it_once():
    sim, link = Simulation(), Mock(holder=Holder(SPARE, "worker"))
    asking = wire.encode(Record(sim.workers[SPARE].membership.member, "", serial=0, wants_all=True))

    for _ in range(10):
        sim.gateways["gateway-0"].workers.on_frame(link, asking)

    assert [wire.kind_of(call.args[0]) for call in link.send.call_args_list].count(wire.News) == 1


def test_once_its_coordinators_call_a_worker_keeps_no_link_of_its_own_to_them():
    sim = Simulation(gateway_count=2)
    sim.run_for(3)

    ends = sim.network.ends_of(sim.node(SPARE).process)
    assert sorted(end.holder.name for end in ends if end.holder.role == "gateway") == list(sim.gateways)


def test_a_worker_that_takes_no_calls_stays_registered_and_learns_of_plans():
    sim = Simulation()
    process = sim.node(SPARE).process
    connect = sim.network.connect
    sim.network.connect = lambda caller, address: None if address == SPARE else connect(caller, address)
    for end in sim.network.ends_of(process):
        end.close()

    sim.crash(lost := sim.stage(1))

    assert not sim.clock.run_until(lambda: SPARE not in registered(sim), sim.clock.now_s + 4 * LEASE_S)
    assert sim.stage(1) != lost and sim.workers[SPARE].membership.view.plans == sim.etcd.view.plans


@pytest.mark.parametrize("fault", ["power_loss", "pause"])
def test_no_worker_leaves_etcd_with_the_gateway_that_wrote_it_there(fault):
    sim = Simulation(gateway_count=2)
    sponsor, workers = sponsor_of(sim, SPARE), registered(sim)

    sim.node(sponsor).process.pause() if fault == "pause" else sim.crash(sponsor, power_loss=True)

    assert not sim.clock.run_until(lambda: registered(sim) != workers, sim.clock.now_s + 3 * LEASE_S)
    assert sponsor_of(sim, SPARE) != sponsor


def test_a_coordinator_that_was_paused_gives_up_no_worker():
    sim = Simulation()
    process, gateway = sim.node("gateway-0").process, sim.gateways["gateway-0"]
    process.pause()
    sim.run_for(4 * LEASE_S)
    process.resume()

    def lacks_one() -> bool:
        return not gateway.view.members.keys() >= sim.workers.keys()

    assert not sim.clock.run_until(lacks_one, sim.clock.now_s + 2 * LEASE_S)


def test_a_coordinator_that_was_paused_brings_back_no_dead_worker():
    sim = Simulation(gateway_count=2)
    (process := sim.node("gateway-1").process).pause()
    sim.crash(SPARE, power_loss=True)
    sim.run_until(lambda: SPARE not in registered(sim), limit_s=3 * LEASE_S)

    process.resume()

    assert not sim.clock.run_until(lambda: SPARE in registered(sim), sim.clock.now_s + 2 * LEASE_S)


def test_a_worker_that_only_one_coordinator_hears_is_known_to_both():
    sim = Simulation(gateway_count=2)
    sim.network.cut(both_ways(SPARE, deaf := sponsor_of(sim, SPARE)))
    assert not sim.clock.run_until(lambda: SPARE not in registered(sim), sim.clock.now_s + 2 * LEASE_S)
    revision = sim.etcd.snapshot(keys.ROOT).revision
    sim.run_for(4 * LEASE_S)

    assert SPARE in sim.gateways[deaf].view.members and sponsor_of(sim, SPARE) != deaf
    assert sim.etcd.snapshot(keys.ROOT).revision == revision


@pytest.mark.parametrize("with_its_sponsor", [False, True])
def test_a_silent_worker_is_given_up_after_a_leases_time(with_its_sponsor):
    sim = Simulation(gateway_count=2)
    for name in (SPARE, *[sponsor_of(sim, SPARE)] * with_its_sponsor):
        sim.crash(name, power_loss=True)

    sim.run_for(LEASE_S - 1.5)
    assert SPARE in registered(sim)
    sim.run_until(lambda: SPARE not in registered(sim), limit_s=3)


def test_a_worker_that_leaves_is_gone_at_once():
    sim = Simulation(gateway_count=2)
    sim.drain(SPARE)
    sim.run_until(lambda: SPARE not in registered(sim), limit_s=1)
    assert not sim.clock.run_until(lambda: SPARE in registered(sim), sim.clock.now_s + 2 * LEASE_S)


def test_of_two_lives_under_one_name_the_later_counts_until_it_has_gone():
    sim = Simulation(gateway_count=2)
    earlier, listener = sim.workers[SPARE], sim.network.listeners[SPARE]
    sim.start_worker(SPARE, "perth")
    later = sim.workers[SPARE]

    def counts(worker) -> bool:
        member = sim.etcd.view.members.get(SPARE)
        return member is not None and member.peer == worker.membership.member.peer

    sim.run_until(lambda: counts(later), limit_s=2)
    earlier.membership.publish(pid=7)
    assert not sim.clock.run_until(lambda: not counts(later), sim.clock.now_s + 3 * LEASE_S)

    sim.crash(SPARE)
    sim.workers[SPARE], sim.network.listeners[SPARE] = earlier, listener
    sim.run_until(lambda: counts(earlier), limit_s=2 * LEASE_S)


def test_a_coordinator_remembers_only_a_few_lives_under_one_name():
    member = Member(Peer(SPARE, 0, "perth", SPARE), "worker", 0, "")
    records = WorkerRecords(Peer("gateway", 0, "sydney", ""), Timing())
    for number in range(100):
        life = replace(member, peer=replace(member.peer, incarnation=number))
        records.take(Record(life, "pool", serial=0), now_s=number / 100)

    assert [peer.incarnation for peer in records.peers] == list(range(100 - MAX_LIVES, 100))


def test_a_worker_with_other_weights_refuses_to_join():
    said = list[str]()
    sim = Simulation(tell=said.append)
    sim.start_worker("perth-9", "perth", mismatched=True)
    sim.workers["perth-9"].membership.has_joined.clear()

    sim.run_for(2)

    assert any("differs from the cluster in its weights (other here" in line for line in said)
    assert "perth-9" not in registered(sim)


@pytest.mark.parametrize("claim", [{"name": "perth-2"}, {"site": "sydney"}])
def test_a_worker_cannot_register_as_another_or_elsewhere(claim):
    sim = Simulation()
    members, liar = sim.etcd.view.members, sim.workers[SPARE]
    sim.network.strangers.add(liar.process)

    liar.membership.publish(peer=replace(liar.membership.member.peer, **claim))
    sim.run_for(2)

    assert {name: each.peer for name, each in sim.etcd.view.members.items()} == {
        name: each.peer for name, each in members.items()
    }


def test_a_stage_is_replaced_by_the_only_gateway_that_has_etcd_though_the_other_is_its_sponsor():
    sim = Simulation(gateway_count=2)
    sim.network.cut(both_ways(sponsor_of(sim, sim.stage(3)), ETCD))
    sim.crash(lost := sim.stage(2), power_loss=True)

    sim.run_until(lambda: sim.stage(2) != lost, limit_s=1.5)

    sim.network.heal()
    sim.submit(range(1, 20), 20)
    assert_exact_and_freed(sim)


@pytest.mark.parametrize("runs_on", [True, False])
def test_two_lives_of_one_name_are_namesakes_only_if_both_run_on(runs_on):
    records = WorkerRecords(Peer("gateway", 1, "here", "here:1"), Timing())
    original, copy = (Peer("w", life, "here", f"host-{life}:1") for life in (1, 2))
    for peer, age_s in ((original, 100), (copy, 0)):
        records.take(Record(Member(peer, "worker", 1, ""), "pool", 0, age_s), now_s=0)

    for now_s in range(2 * LEASE_S):
        for peer in (original, copy) if runs_on else (copy,):
            records.hear(peer, now_s)
        is_told = runs_on and now_s > LEASE_S
        assert records.namesakes(now_s) == ({original, copy} if is_told else set())
