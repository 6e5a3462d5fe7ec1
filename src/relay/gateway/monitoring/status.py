"""The document behind `/status`, `relay status` and the live page: every node's role, every ring's state."""

from collections.abc import Container, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal

from msgspec import Struct
from msgspec.structs import asdict, replace

from relay.cluster.plan import Member, Peer, Plan, Replaced, Suspicion, View
from relay.gateway.monitoring.links import LinkSummary, list_links
from relay.placement.states import POLICIES, State
from relay.ring.messages import RingStatus

if TYPE_CHECKING:  # `relay status` reads this document too, and should not wait for the planner's imports.
    from relay.gateway.protocol.messages import Hello
    from relay.gateway.rings import Rings

# `lost`: a plan still names it, but its lease has gone.
Role = Literal["gateway", "stage", "spare", "lost", "front"]
Shown = Literal["serving", "draining", "down"]
Health = Literal["healthy", "draining", "suspected", "lost"]


class Node(Struct, frozen=True):
    name: str
    role: Role
    site: str
    address: str
    health: Health
    ring: int | None = None
    stage: int | None = None
    layers: tuple[int, int] | None = None  # Half-open.
    pid: int | None = None
    url: str | None = None  # A gateway's or a front's.
    round_trips_ms: dict[str, float] = {}
    partner: str | None = None  # Who is sent a stage's pages.
    replaced: Replaced | None = None  # Who had the stage before, and why it was moved.
    pool: str | None = None  # A worker's, as is the next. Gateways and fronts serve many.
    model: str | None = None
    protocol: int | None = None  # The newest that it speaks, which shows how far an upgrade has come.


class RingSummary(Struct, frozen=True):
    ring: int
    generation: int
    state: Shown
    # Its first stage's `RingStatus` with every field named, once that stage has spoken.
    report: dict[str, Any] | None
    twin: int | None = None  # The ring that mirrors it.
    pool: str | None = None  # Each pool numbers its own rings.


class PoolSummary(Struct, frozen=True):
    id: str
    model: str
    is_named: bool  # Otherwise it is starting, or only finishing its streams.
    problem: str | None
    is_stuck: bool = False


class Status(Struct, frozen=True):
    model: str
    ready: bool
    recoveries: int
    nodes: list[Node]
    rings: list[RingSummary]
    links: list[LinkSummary] = []
    emulated: str | None = None  # What is not real about the cluster.
    fingerprint: str = ""  # See `relay.control.fingerprint`.
    problem: str | None = None  # Why it is not ready, and what to do.
    is_stuck: bool = False  # Waiting will not end the problem.
    queued: int = 0  # Requests that wait at this gateway to begin.
    next_ring: str | None = None  # Why spares that could be another ring are not.
    notices: list[str] = []  # What its operator should put right about its API keys.
    pools: list[PoolSummary] = []  # Those that it describes.
    all_pools: list[str] = []  # The ids of the cluster's.
    hung_fronts: list[str] = []  # They fell silent with requests open, so they may hold usage.

    def about_drafters(self) -> list[str]:
        """Those that the rings do use, which depends on their first stages' memory."""
        return sorted({f"Drafter: {ring.report['drafter']}." for ring in self.rings if ring.report})


def describe(cluster: "Rings", model_name: str, fronts: Mapping[str, "Hello"]) -> Status:
    plans = [plan for _, plan in sorted(cluster.view.plans.items()) if plan.stages]
    rings = [_ring(plan, cluster.rings.get(plan.ring), cluster.states.get(plan.ring)) for plan in plans]
    recoveries, nodes = cluster.placement_counts.recoveries, list_nodes(cluster.view, cluster.unheard)
    nodes += [_front(name, hello) for name, hello in sorted(fronts.items())]
    links, fingerprint = list(list_links(cluster)), cluster.membership.member.fingerprint
    status = Status(model_name, cluster.ready, recoveries, nodes, rings, links, cluster.emulated, fingerprint)
    status = replace(status, queued=cluster.queued, next_ring=cluster.next_ring)
    if problem := cluster.problem:
        return replace(status, problem=problem.told(to_operator=True), is_stuck=problem.is_final)
    return status


def merged(parts: Sequence[Status]) -> Status:
    """What concerns one model, like the fingerprint, is the first's. A model needs one serving pool."""
    first, pools = parts[0], [pool for part in parts for pool in part.pools]
    nodes = {(node.name, node.pool, node.role): node for part in parts for node in part.nodes}
    named = [pool for pool in pools if pool.is_named] or pools[:1]
    served = {pool.model for pool in named if not pool.problem}
    worst = next((pool for pool in named if pool.model not in served), None)
    whose = f"{worst.model}: " if worst and worst.model != first.model else ""
    return replace(
        first,
        ready=worst is None,
        problem=f"{whose}{worst.problem}" if worst else None,
        is_stuck=worst is not None and worst.is_stuck,
        recoveries=sum(part.recoveries for part in parts),
        queued=sum(part.queued for part in parts),
        nodes=sorted(nodes.values(), key=lambda node: (node.role != "gateway", node.role == "front")),
        rings=[ring for part in parts for ring in part.rings],
        links=[link for part in parts for link in part.links],
        pools=pools,
        hung_fronts=sorted({name for part in parts for name in part.hung_fronts}),
    )


def list_nodes(view: View, unheard: Container[Peer] = ()) -> list[Node]:
    """Gateways, then each ring in order, then spares. While etcd is down, only `unheard` shows a death."""
    suspicions = {suspicion for member in view.members.values() for suspicion in member.suspicions}
    # By peer, since a process that has restarted under the same name is not the one that a plan means.
    nodes = {each.peer: _node(each, each.peer in unheard) for _, each in sorted(view.members.items())}
    assigned = []
    for _, plan in sorted(view.plans.items()):
        for stage, spec in enumerate(plan.stages):
            peer = spec.worker
            if node := nodes.pop(peer, None):
                is_suspected = Suspicion(plan.generation, peer) in suspicions
                node = replace(node, role="stage", health="suspected" if is_suspected else node.health)
            node = node or Node(peer.name, "lost", peer.site, peer.address, "lost")
            node = replace(node, ring=plan.ring, stage=stage, layers=(spec.first_layer, spec.stop_layer))
            partner = spec.partner.name if spec.partner else None
            assigned.append(replace(node, partner=partner, replaced=spec.replaced))
    gateways = [node for node in nodes.values() if node.role == "gateway"]
    return [*gateways, *assigned, *(node for node in nodes.values() if node.role == "spare")]


def _node(member: Member, is_unheard: bool) -> Node:
    peer, is_gateway = member.peer, member.role == "gateway"
    return Node(
        name=peer.name,
        role="gateway" if is_gateway else "spare",
        site=peer.site,
        address=peer.address,
        health="suspected" if is_unheard else "draining" if member.draining else "healthy",
        pid=member.pid,
        url=peer.address if is_gateway else None,
        round_trips_ms=member.round_trips_ms,
        protocol=member.protocols.newest,
    )


def _front(name: str, hello: "Hello") -> Node:
    health: Health = "draining" if hello.is_stopping else "healthy"
    return Node(name, "front", hello.site, hello.url, health, pid=hello.pid, url=hello.url)


def _ring(plan: Plan, report: RingStatus | None, state: State | None) -> RingSummary:
    if report is None or state is None or report.generation != plan.generation:
        return RingSummary(plan.ring, plan.generation, "down", None, plan.twin)
    figures = asdict(report) | {
        "loads": [
            asdict(load)
            | {
                "cost": asdict(load.cost),
                "backup": asdict(load.backup),
                "link": load.link and asdict(load.link),
            }
            for load in report.loads
        ],
        "prompts": [asdict(prompt) for prompt in report.prompts],
    }
    del figures["ring"], figures["generation"]
    shown: Shown = "down" if not POLICIES[state].is_up else "draining" if plan.draining else "serving"
    return RingSummary(plan.ring, plan.generation, shown, figures, plan.twin)
