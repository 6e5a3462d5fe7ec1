"""`relay drain`, as a registrar does it: asks a node through etcd to drain, and waits until it has."""

import asyncio
import time

import msgspec

from relay.agent.etcd_in_use import EtcdInUse
from relay.control import keys
from relay.control.etcd.bodies import EtcdError, Range, parse, snapshot_of, under
from relay.control.joining.roster import FRONT_SUFFIX
from relay.control.plan import Member, View
from relay.gateway.errors import ApiError

LIMIT_S = 600.0
LOOK_EVERY_S = 0.25
REQUEST_LEASE_S = 30  # A node goes on draining once it has seen the request, so that need not last.


async def drain(etcd: EtcdInUse, name: str) -> None:
    """Returns once the node holds no stage and no stream. Raises ApiError."""
    try:
        member = drainable(await _view(etcd), name)
        deadline_s, asked_until_s = time.monotonic() + LIMIT_S, 0.0
        while not is_drained(await _view(etcd), member):
            if (now_s := time.monotonic()) > deadline_s:
                why = f"{name} is still draining after {LIMIT_S:g} s; `relay status` shows what it holds"
                raise ApiError(503, "not_confirmed", why)
            if now_s > asked_until_s:
                await _ask(etcd, member)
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


async def _view(etcd: EtcdInUse) -> View:
    reply = await etcd.opened.connection.call("kv/range", msgspec.json.encode(under(keys.ROOT)))
    return keys.view_of(snapshot_of(parse(reply.decode(), Range)))


async def _ask(etcd: EtcdInUse, member: Member) -> None:
    lease = await etcd.opened.connection.ask("lease/grant", TTL=REQUEST_LEASE_S)
    await etcd.opened.connection.ask("kv/put", key=keys.drain_key(member.peer), lease=lease["ID"])
