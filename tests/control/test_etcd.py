"""Membership and the planner's election, on a real three-member etcd.

A worker here is only a record, which it writes itself. The simulator has real ones.
"""

import asyncio
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, closing
from pathlib import Path

import pytest

from experiments.own_etcd import Etcd, running_etcd
from relay.cluster.plan import Member, Peer, Plan, StageSpec, Suspicion, View
from relay.control import keys
from relay.control.election import Candidacy, commit, dissent, run_planner
from relay.control.etcd.bodies import EtcdError
from relay.control.host import RealHost
from relay.control.membership import Membership
from relay.control.planner.planner import Planner
from relay.control.planner.settings import Settings
from relay.errors import UserError
from relay.placement.monitor import Observation
from relay.ring.messages import Cost
from relay.system.processes import LOOPBACK, Ports
from relay.transport.tls import Credentials
from tools.certificates import issue

GIVE_UP_S = 60
SETTINGS = Settings(layers=2, fingerprint="weights=ours", stages=2, rings=1, sites=("a", "b"))


class Node:
    def __init__(self, endpoints: list[str], credentials: Credentials, member: Member) -> None:
        self._changed = asyncio.Event()
        self.membership = Membership(RealHost(credentials, endpoints), member, lambda _: self._changed.set())
        self.tasks: list[asyncio.Task[None]] = []

    def say(self, **changes: object) -> None:
        self.membership.publish(**changes)

    async def members(self) -> dict[str, Member]:
        """Nobody, if etcd does not answer."""
        try:
            written = keys.registrations(await self.membership.etcd.read(keys.MEMBERS))
        except EtcdError:
            return {}
        return {each.member.peer.name: each.member for each in written}

    def crash(self) -> None:
        for task in self.tasks:
            task.cancel()

    async def sees(self, condition: Callable[[View], object]) -> View:
        while not condition(self.membership.view):
            self._changed.clear()
            await self._changed.wait()
        return self.membership.view


Start = Callable[..., Awaitable[Node]]


@pytest.fixture
def credentials(tmp_path: Path) -> Credentials:
    return issue(tmp_path / "tls", "node", [LOOPBACK])


@pytest.fixture
def etcd(tmp_path: Path, credentials: Credentials) -> Iterator[Etcd]:
    with running_etcd(tmp_path, credentials) as etcd:
        yield etcd


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


pytestmark = [pytest.mark.long, pytest.mark.anyio]


@asynccontextmanager
async def nodes(etcd: Etcd, credentials: Credentials) -> AsyncIterator[Start]:
    """Starts nodes by name: a gateway's begins with "g", and a worker's with its city."""
    started: list[Node] = []

    async def start(name: str, fingerprint: str = "weights=ours", plans: bool = False) -> Node:
        peer = Peer(name, len(started), name[0], "nowhere:1")
        member = Member(peer, "gateway" if name[0] == "g" else "worker", 0, fingerprint)
        node = Node(etcd.endpoints, credentials, member)
        await node.membership.join()
        node.tasks.append(group.create_task(node.membership.run()))
        if plans:
            candidacy = Candidacy(Planner(SETTINGS), Observation)
            node.tasks.append(group.create_task(run_planner(node.membership, candidacy)))
        started.append(node)
        return node

    try:
        async with asyncio.timeout(GIVE_UP_S), asyncio.TaskGroup() as group:
            yield start
            for node in started:
                node.crash()
    finally:
        for node in started:
            await node.membership.etcd.close()


def assigned(view: View) -> list[str]:
    return [spec.worker.name for plan in view.plans.values() for spec in plan.stages]


async def test_members_come_change_and_go(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        gateway, leaver, crasher = await start("g"), await start("a1"), await start("b1")
        assert set(await leaver.members()) == {"g", "a1", "b1"}
        leaver.say(draining=True)
        await gateway.sees(lambda view: "a1" in view.members and view.members["a1"].draining)

        await leaver.membership.leave()
        assert set(await gateway.members()) == {"g", "b1"}
        crasher.crash()
        await gateway.sees(lambda view: set(view.members) == {"g"})


async def test_workers_records_are_written_and_deleted_only_from_a_fresh_view(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        membership = (await start("g")).membership
        first, second = (
            keys.Registration(Member(Peer("a1", n, "a", "x:1"), "worker", 0, "")) for n in (1, 2)
        )
        empty = membership.snapshot

        await membership.swap(empty, {"a1": first})
        await membership.swap(empty, {"a1": second})
        seen = await membership.etcd.read(keys.ROOT)
        assert keys.view_of(seen).members["a1"] == first.member

        await membership.swap(seen, {"a1": None})
        assert keys.view_of(await membership.etcd.read(keys.ROOT)).members.keys() == {"g"}


async def test_an_odd_worker_that_reaches_an_empty_etcd_first_keeps_nobody_out(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        await start("a0", "weights=theirs")

        await start("a1")
        gateway = await start("g", plans=True)
        await start("b1")

        assert assigned(await gateway.sees(assigned)) == ["a1", "b1"]


async def test_an_unreachable_etcd_is_one_line_of_advice(credentials):
    with closing(Ports()) as ports:
        member = Member(Peer("a1", 1, "a", "nowhere:1"), "worker", 0, "ours")
        node = Node([f"https://{LOOPBACK}:{ports.reserve()}"], credentials, member)
        with pytest.raises(UserError, match="cannot reach etcd"):
            await node.membership.join(wait_s=0.1)


async def test_a_node_outlasts_an_etcd_that_is_there_but_does_not_answer(etcd, credentials):
    node = Node(etcd.endpoints, credentials, Member(Peer("a1", 1, "a", "nowhere:1"), "worker", 0, "ours"))
    for member in etcd.members:
        member.process.send_signal(signal.SIGSTOP)
    async with asyncio.timeout(GIVE_UP_S):
        joining = asyncio.create_task(node.membership.join(wait_s=0.1))
        with pytest.raises(EtcdError):  # Begun after the join's first call, so it fails after that has.
            await asyncio.create_task(node.membership.etcd.read(keys.ROOT))
        for member in etcd.members:
            member.process.send_signal(signal.SIGCONT)
        await joining
        assert set(await node.members()) == {"a1"}
        await node.membership.leave()


@pytest.mark.parametrize("turns", range(16))
async def test_a_cancellation_that_meets_an_answer_is_not_lost(credentials, turns):
    """An endpoint that is no URL fails without any I/O, so these turns of the loop span the whole call."""
    node = Node(["nonsense://"], credentials, Member(Peer("a1", 1, "a", "nowhere:1"), "worker", 0, "ours"))
    writing = asyncio.create_task(node.membership.etcd.transact([], [], keys.ROOT, urgent=True))
    for _ in range(turns):
        await asyncio.sleep(0)
    was_running = writing.cancel()
    await asyncio.gather(writing, return_exceptions=True)
    assert writing.cancelled() == was_running
    await node.membership.etcd.close()


async def test_an_earlier_life_neither_overwrites_nor_deletes_a_later_one(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        earlier, later = await start("a1"), await start("a1")
        earlier.say(draining=True)
        await earlier.membership.displaced.wait()
        await earlier.membership.leave()
        assert await later.members() == {"a1": later.membership.member}


@pytest.mark.parametrize("has_noticed", [False, True])
async def test_a_node_registers_again_once_a_copy_that_took_its_name_has_gone(etcd, credentials, has_noticed):
    async with nodes(etcd, credentials) as start:
        original, copy, gateway = await start("a1"), await start("a1"), await start("g")
        if has_noticed:
            original.say(loading=True)
            await original.membership.displaced.wait()

        await copy.membership.leave()

        await gateway.sees(lambda view: view.members.get("a1") == original.membership.member)


async def test_a_lapsed_lease_is_replaced(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        worker, gateway = await start("a1"), await start("g")
        await gateway.membership.etcd.revoke(worker.membership.lease)
        await gateway.sees(lambda view: "a1" not in view.members)
        await gateway.sees(lambda view: "a1" in view.members)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_a_repair_outlives_etcds_leader_and_the_planner(etcd, credentials, fault):
    async with nodes(etcd, credentials) as start:
        first = await start("g1", plans=True)
        await start("a1")
        last_stage = await start("b1")
        plan = (await last_stage.sees(assigned)).plans[0]
        await start("a2")
        await start("g2", plans=True)

        first.crash()
        (await asyncio.to_thread(etcd.leader)).process.send_signal(fault)
        last_stage.say(suspicions=(Suspicion(plan.generation, plan.stages[0].worker),))

        await last_stage.sees(lambda view: assigned(view) == ["a2", "b1"])


async def test_the_view_stays_without_a_quorum_and_moves_on_with_one(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        gateway, worker, _ = await start("g", plans=True), await start("a1"), await start("b1")
        plans = (await worker.sees(assigned)).plans

        for member in etcd.members[:2]:
            member.kill()
        worker.say(pid=7)
        with pytest.raises(EtcdError):
            await worker.membership.etcd.read(keys.ROOT)
        assert worker.membership.view.plans == plans

        etcd.start(etcd.members[0])
        view = await gateway.sees(lambda view: "a1" in view.members and view.members["a1"].pid == 7)
        assert view.plans == plans


async def test_versions_rise_even_after_etcd_has_lost_everything_and_no_gateway_remembers(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        gateway, worker, _ = await start("g", plans=True), await start("a1"), await start("b1")
        before = (await worker.sees(assigned)).plans[0]

        gateway.crash()
        await asyncio.to_thread(etcd.bootstrap)
        await start("g2", plans=True)

        after = await worker.sees(lambda view: view.plans and view.plans[0] != before)
        assert after.plans[0].generation > before.generation


async def test_a_gateway_writes_back_the_plans_that_etcd_has_lost(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        gateway, _, _ = await start("g", plans=True), await start("a1"), await start("b1")
        before = (await gateway.sees(assigned)).plans

        await asyncio.to_thread(etcd.bootstrap)

        newcomer = await start("g2")
        assert (await newcomer.sees(assigned)).plans == before


async def test_an_odd_gateway_that_registers_first_gives_way_to_two_that_agree(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        odd, worker = await start("g0", "weights=theirs"), await start("a0", "weights=theirs")
        ring = Plan(0, 1, 1, (StageSpec(worker.membership.member.peer, 0, 2, Cost(0, 0)),), 1)
        await commit(odd.membership, await odd.membership.etcd.read(keys.ROOT), [ring])

        first = await start("g1")
        assert dissenters(first.membership.view) == ["g1"]
        second = await start("g2")

        for each in odd, first, second:
            await each.sees(lambda view: dissenters(view) == ["g0"])


def dissenters(view):
    return [each.peer.name for each in view.gateways if dissent(each, view)]


async def test_an_odd_gateway_with_no_ring_keeps_no_other_out_though_it_holds_the_election(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        odd = await start("g0", "weights=theirs")
        await commit(odd.membership, odd.membership.snapshot, [])

        gateway = await start("g1", plans=True)
        await start("a1")
        await start("b1")

        view = await gateway.sees(assigned)
        assert (assigned(view), dissenters(view)) == (["a1", "b1"], ["g0"])


async def test_a_commit_from_a_stale_view_changes_nothing(etcd, credentials):
    async with nodes(etcd, credentials) as start:
        gateway = await start("g")
        membership = gateway.membership
        first, second, third = (Plan(ring, ring + 1, ring + 1, (), 0) for ring in range(3))
        unelected = membership.snapshot
        await commit(membership, unelected, [])
        await commit(membership, unelected, [third])
        elected = await membership.etcd.read(keys.ROOT)
        await commit(membership, elected, [first])
        await commit(membership, elected, [second])

        assert keys.plans_in(await membership.etcd.read(keys.PLANS)) == {0: first}


async def test_of_many_endpoints_three_are_asked_and_dead_ones_make_way(etcd, credentials):
    with closing(Ports()) as ports:
        dead = [f"https://127.0.0.1:{ports.reserve()}" for _ in range(3)]
        node = Node([*dead, *etcd.endpoints], credentials, Member(Peer("a1", 0, "a", "x:1"), "worker", 0, ""))
        assert await node.members() == {}

        await node.membership.join()
        assert set(await node.members()) == {"a1"}
        await node.membership.leave()


async def test_etcd_starts_whatever_variables_of_its_own_the_operator_has_set(
    tmp_path, credentials, monkeypatch
):
    monkeypatch.setenv("ETCD_NAME", "another")
    with running_etcd(tmp_path, credentials) as etcd:
        async with nodes(etcd, credentials) as start:
            assert set(await (await start("g")).members()) == {"g"}
