"""`relay drain`, as a control server does it: asks a node through etcd to drain, and waits until it has."""

import asyncio
import time
from collections.abc import Container, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from relay.agent.admin.commands import Commands
from relay.agent.etcd.connection import EtcdConnection, pool_prefix, with_edition
from relay.agent.etcd.in_use import EtcdInUse
from relay.agent.etcd.lock import Turn
from relay.agent.pools.pool_controller import PoolController
from relay.agent.roster.gossip import Gossiper
from relay.cluster.plan import Member, View
from relay.cluster.roster import FRONT_SUFFIX, GATEWAY_SUFFIX, machine_of
from relay.control import keys
from relay.control.etcd.bodies import EtcdError, Json, Snapshot, put
from relay.control.planner.resizing import can_do_without
from relay.control.planner.settings import Settings
from relay.gateway.errors import ApiError

LIMIT_S = 600.0
LOOK_EVERY_S = 0.25
REQUEST_LEASE_S = 30  # A node goes on draining once it has seen the request, so that need not last.


class Drains:
    """Every method raises ApiError."""

    def __init__(
        self, commands: Commands, gossiper: Gossiper, etcd: EtcdInUse, pools: PoolController
    ) -> None:
        self._commands, self._gossiper, self._etcd, self._pools = commands, gossiper, etcd, pools

    async def begin(self, name: str) -> dict[str, Member]:
        """Asks the node to drain, if the cluster can do without it. Returns it, by its pools."""
        planning = {} if name.endswith(GATEWAY_SUFFIX) else await self._pools.planning()
        async with self._commands.exclusively() as turn:
            with _explained(name):
                roster, its_views = self._gossiper.roster, await self._views_with(name, turn)
                needs = {id: planning.get(pool.spec) for id, pool in roster.catalog.live.items()}
                members = {
                    pool: drainable(view, name, needs.get(pool))
                    for pool, view in (its_views or {"": View()}).items()
                }
                await turn.write(*await _requests(turn.etcd, members))
        return members

    async def check_heir(self, machine: str, turn: Turn) -> None:
        """Raises ApiError if that machine's gateway is the last to serve some pool."""
        with _explained(name := machine + GATEWAY_SUFFIX):
            for view in (await self._views_with(name, turn)).values():
                if not (view.members[name].draining or _has_heir(view, view.members[name])):
                    raise ApiError(409, "no_successor", "no other gateway serves; join one first")

    async def _views_with(self, name: str, turn: Turn) -> dict[str, View]:
        roster = self._gossiper.roster
        views = {
            pool: foreseen(await turn.etcd.snapshot(pool), roster.removed) for pool in roster.catalog.live
        }
        return {pool: view for pool, view in views.items() if name in view.members}

    async def finish(self, name: str, members: dict[str, Member]) -> None:
        """Returns once the node holds no stage and no stream."""
        began_s = asked_s = time.monotonic()
        with _explained(name):
            while members := {
                pool: each for pool, each in members.items() if await self._is_busy(pool, each)
            }:
                if (now_s := time.monotonic()) > began_s + LIMIT_S:
                    why = f"{name} is still draining after {LIMIT_S:g} s; `relay status` shows what it holds"
                    raise ApiError(503, "not_confirmed", why)
                if now_s > asked_s + REQUEST_LEASE_S / 2:
                    etcd, asked_s = self._etcd.opened.connection, now_s
                    await etcd.ask("kv/txn", success=await _requests(etcd, members))
                await asyncio.sleep(LOOK_EVERY_S)

    async def _is_busy(self, pool: str, member: Member) -> bool:
        is_live = pool in self._gossiper.roster.catalog.live
        return is_live and not is_drained(await self._etcd.opened.connection.view(pool), member)


@contextmanager
def _explained(name: str) -> Iterator[None]:
    try:
        yield
    except EtcdError as error:
        raise ApiError(503, "not_confirmed", f"{error}, so {name} may not have drained; try again") from None


def foreseen(snapshot: Snapshot, removed: Container[str]) -> View:
    """Nodes that have been asked to drain, or removed, count as draining before they have heard of it."""
    view = keys.view_of(snapshot)
    leaving = {
        name: replace(member, draining=True)
        for name, member in view.members.items()
        if keys.drain_key(member.peer) in snapshot.entries or machine_of(name) in removed
    }
    return replace(view, members=view.members | leaving)


def drainable(view: View, name: str, needs: Settings | None = None) -> Member:
    """Raises ApiError if there is no such node, or the cluster could not do without it."""
    if name.endswith(FRONT_SUFFIX):
        advice = "drain its machine's gateway, or if that has none, send its `relay join` SIGTERM"
        raise ApiError(400, "invalid_value", f"a front is not drained by name; {advice}")
    if not (member := view.members.get(name)):
        raise ApiError(404, "no_such_node", f"no running node is called {name}; `relay status` lists them")
    needed = {spec.worker for plan in view.plans.values() if not plan.may_part for spec in plan.stages}
    is_needed = member.role == "gateway" or member.peer in needed
    may_leave = member.draining or _has_heir(view, member)
    if is_needed and not (may_leave or (needs and can_do_without(member, view, needs))):
        too_few = "no spare could take its stage, nor can its ring do without it"
        lack = "no other gateway serves" if member.role == "gateway" else too_few
        raise ApiError(409, "no_successor", f"{name} is not drained, since {lack}; join one first")
    return member


def _has_heir(view: View, member: Member) -> bool:
    others = (each for each in view.members.values() if each.role == member.role and each != member)
    return any(
        not (each.draining or each.front_is_stopping or view.generation_of(each.peer)) for each in others
    )


def is_drained(view: View, member: Member) -> bool:
    now = view.members.get(name := member.peer.name)
    if now and now.peer != member.peer:
        raise ApiError(503, "not_confirmed", f"{name} has restarted, which ends a drain; drain it again")
    return now is not None and now.draining and not now.has_streams and not view.generation_of(member.peer)


async def _requests(etcd: EtcdConnection, members: dict[str, Member]) -> list[Json]:
    lease = (await etcd.ask("lease/grant", TTL=REQUEST_LEASE_S))["ID"]
    return [
        put(pool_prefix(with_edition(pool)) + keys.drain_key(member.peer), b"", lease)
        for pool, member in members.items()
    ]
