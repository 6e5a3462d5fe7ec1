"""What etcd and `Membership` promise between them: leases, ordered views and compare-and-swap, all late.

The leader is in the first city and the rest of its quorum in the second. Anything sent while etcd is
down, or across a cut, is lost.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from relay.control.election import Holder
from relay.control.etcd import RETRY_S
from relay.control.membership import LEASE_S, RENEW_EVERY_S
from relay.control.plan import Member, Peer, Plan, View
from relay.testbed.simulator.network import Network
from relay.testbed.simulator.world import Action, Process, SimulationError

ETCD = "etcd"
EXPIRY_CHECK_S = 0.5


class State(NamedTuple):
    revision: int
    view: View
    planner: Peer | None


class Etcd:
    def __init__(self, network: Network) -> None:
        sites = network.profile.sites
        self.network = network
        self.process = Process(network.clock, ETCD, sites[0])
        self.state = State(0, View(), None)
        self.up = True
        self.requests = 0  # A real node sends each to every member of etcd.
        self.sessions: dict[str, Session] = {}
        self.quorum_s = 2 * network.delay_s(sites[0], sites[1 % len(sites)])
        self._expiries_s: dict[str, float] = {}
        self.process.every(EXPIRY_CHECK_S, self._expire)

    def stop(self) -> None:
        self.up = False

    def start(self, *, leases_lapse: bool = False) -> None:
        """A new leader extends every lease, but its clients may be too slow to find it."""
        if not self.up:
            self.up = True
            extended_s = self.process.clock.now_s + (0 if leases_lapse else LEASE_S)
            self._expiries_s = dict.fromkeys(self._expiries_s, extended_s)

    def holds(self, peer: Peer) -> Member | None:
        member = self.state.view.members.get(peer.name)
        return member if member and member.peer == peer else None

    def renew(self, peer: Peer) -> None:
        if self.holds(peer):
            self._expiries_s[peer.name] = self.process.clock.now_s + LEASE_S

    def register(self, member: Member) -> None:
        if self.sessions[member.peer.name].member.peer == member.peer:
            self._change(members=self.state.view.members | {member.peer.name: member})
            self.renew(member.peer)

    def revoke(self, peer: Peer) -> None:
        if self.holds(peer):
            del self._expiries_s[peer.name]
            self._change(
                members={name: m for name, m in self.state.view.members.items() if name != peer.name}
            )

    def commit(self, planner: Peer, seen: State, plans: Sequence[Plan]) -> None:
        now = self.state
        if self.holds(planner) and (seen.planner, seen.view.plans) == (now.planner, now.view.plans):
            self.state = now._replace(planner=planner)
            self._change(plans=now.view.plans | {plan.ring: plan for plan in plans})
            _check_plans(self.state.view, now.view.members[planner.name].fingerprint)

    def overwrite(self, plan: Plan) -> None:
        """As an operator or an intruder might, with no planner's checks."""
        self._change(plans=self.state.view.plans | {plan.ring: plan})

    def _expire(self) -> None:
        for name, expiry_s in list(self._expiries_s.items()):
            if self.up and expiry_s <= self.process.clock.now_s:
                self.revoke(self.state.view.members[name].peer)

    def _change(self, **changes: Any) -> None:
        revision, view, planner = self.state
        self.state = State(revision + 1, replace(view, **changes), planner)
        self.process.clock.record(msgpack.encode(self.state))
        if planner and not self.holds(planner):
            self.state = self.state._replace(planner=None)
        for session in self.sessions.values():
            if "plans" in changes or session.member.role == "gateway":
                session.notify(self.state)


def _check_plans(view: View, fingerprint: str) -> None:
    placed = [spec.worker for plan in view.plans.values() for spec in plan.stages]
    if len(set(placed)) < len(placed):
        raise SimulationError(f"a worker is in two places: {view.plans}")
    if any(member.fingerprint != fingerprint for member in view.members.values() if member.peer in placed):
        raise SimulationError(f"a worker was assigned, though it has other weights: {view.plans}")


class Session:
    """One node's dealings with etcd."""

    def __init__(self, etcd: Etcd, process: Process, member: Member, on_view: Callable[[View], None]) -> None:
        self.member = member
        self.seen = State(0, View(), None)
        self._etcd, self._process, self._on_view = etcd, process, on_view
        self._delay_s = etcd.network.delay_s(process.site, etcd.process.site)
        self._version_seen = 0
        self._writing = False
        etcd.sessions[process.name] = self
        process.every(RENEW_EVERY_S, self._renew)

    @property
    def holder(self) -> Holder:
        if self.seen.planner is None:
            return "nobody"
        return "us" if self.seen.planner == self.member.peer else "another"

    def publish(self, **changes: Any) -> None:
        if (member := replace(self.member, **changes)) != self.member:
            self.member = member
            self._write()

    def commit(self, plans: Sequence[Plan], then: Action) -> None:
        self._request(partial(self._etcd.commit, self.member.peer, self.seen, plans), then)

    def leave(self) -> None:
        self._request(partial(self._etcd.revoke, self.member.peer), lambda: None)

    def notify(self, state: State) -> None:
        if self._connected:
            self._process.after(self._delay_s, partial(self._show, state))

    @property
    def _connected(self) -> bool:
        network, ours, theirs = self._etcd.network, self._process, self._etcd.process
        return self._etcd.up and network.reaches(ours, theirs) and network.reaches(theirs, ours)

    def _request(self, action: Action, then: Action) -> None:
        """`then` runs once the answer has come, or would have."""
        self._etcd.requests += 1
        there_s = self._delay_s + self._etcd.quorum_s
        self._process.clock.after(there_s, lambda: self._connected and action())
        self._process.after(there_s + self._delay_s + (0 if self._connected else RETRY_S), then)

    def _renew(self) -> None:
        def at_etcd() -> None:
            self._etcd.renew(self.member.peer)
            self.notify(self._etcd.state)  # Stands for a watch catching up.

        def answered() -> None:
            if not self._etcd.holds(self.member.peer):
                self._write()

        self._request(at_etcd, answered)

    def _write(self) -> None:
        def answered() -> None:
            self._writing = False
            if self._etcd.holds(self.member.peer) != self.member:
                self._write()

        if not self._writing:
            self._writing = True
            self.member = replace(self.member, version_seen=max(self.member.version_seen, self._version_seen))
            self._request(partial(self._etcd.register, self.member), answered)

    def _show(self, state: State) -> None:
        if state.revision <= self.seen.revision:
            return
        before, self.seen = self.seen, state
        if self.member.role == "worker" and state.view.plans is before.view.plans:
            return
        newly_assigned = state.view.generation_of(self.member.peer) > self._version_seen
        self._version_seen = max(self._version_seen, View(plans=state.view.plans).latest_version)
        if newly_assigned:
            self.publish(version_seen=self._version_seen)
        self._on_view(state.view)
