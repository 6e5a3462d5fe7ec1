"""`relay drain`, as a registrar does it: asks a node through etcd to drain, and waits until it has."""

import asyncio
import time
from collections.abc import Callable, Collection

from relay.agent.etcd_in_use import EtcdInUse
from relay.control import keys
from relay.control.etcd.bodies import EtcdError
from relay.control.joining.roster import FRONT_SUFFIX
from relay.control.plan import Member, View
from relay.gateway.errors import ApiError

LIMIT_S = 600.0
LOOK_EVERY_S = 0.25
REQUEST_LEASE_S = 30  # A node goes on draining once it has seen the request, so that need not last.


async def drain(etcd: EtcdInUse, pools: Callable[[], Collection[str]], name: str) -> None:
    """Returns once the node holds no stage and no stream, in any of the live `pools`. Raises ApiError."""
    try:
        views = {pool: await etcd.opened.connection.view(pool) for pool in pools()}
        its_views = {pool: view for pool, view in views.items() if name in view.members} or {"": View()}
        members = {pool: drainable(view, name) for pool, view in its_views.items()}
        deadline_s = time.monotonic() + LIMIT_S
        for pool, member in members.items():
            asked_until_s = 0.0
            while pool in pools() and not is_drained(await etcd.opened.connection.view(pool), member):
                if (now_s := time.monotonic()) > deadline_s:
                    why = f"{name} is still draining after {LIMIT_S:g} s; `relay status` shows what it holds"
                    raise ApiError(503, "not_confirmed", why)
                if now_s > asked_until_s:
                    await _ask(etcd, pool, member)
                    asked_until_s = now_s + REQUEST_LEASE_S / 2
                await asyncio.sleep(LOOK_EVERY_S)
    except EtcdError as error:
        raise ApiError(503, "not_confirmed", f"{error}, so {name} may not have drained; try again") from None


def drainable(view: View, name: str) -> Member:
    """Raises ApiError if there is no such node, or the cluster could not do without it."""
    if name.endswith(FRONT_SUFFIX):
        advice = "drain its machine's gateway, or if that has none, send its `relay join` SIGTERM"
        raise ApiError(400, "invalid_value", f"a front is not drained by name; {advice}")
    if not (member := view.members.get(name)):
        raise ApiError(404, "no_such_node", f"no running node is called {name}; `relay status` lists them")
    needed = {spec.worker for plan in view.plans.values() if not plan.may_part for spec in plan.stages}
    is_needed = member.role == "gateway" or member.peer in needed
    others = (each for each in view.members.values() if each.role == member.role and each != member)
    has_heir = any(not (each.draining or view.generation_of(each.peer)) for each in others)
    if is_needed and not (has_heir or member.draining):
        lack = "no other gateway serves" if member.role == "gateway" else "no spare could take its stage"
        raise ApiError(409, "no_successor", f"{name} is not drained, since {lack}; join one first")
    return member


def is_drained(view: View, member: Member) -> bool:
    now = view.members.get(name := member.peer.name)
    if now and now.peer != member.peer:
        raise ApiError(503, "not_confirmed", f"{name} has restarted, which ends a drain; drain it again")
    return now is not None and now.draining and not now.has_streams and not view.generation_of(member.peer)


async def _ask(etcd: EtcdInUse, pool: str, member: Member) -> None:
    lease = await etcd.opened.connection.ask("lease/grant", TTL=REQUEST_LEASE_S)
    await etcd.opened.connection.ask("kv/put", pool, key=keys.drain_key(member.peer), lease=lease["ID"])
