"""The document behind `/status`, `relay status` and the live page: every node's role, every ring's state."""

from collections.abc import Iterator
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import asdict, replace

from relay.control.plan import Member, Peer, Plan, View
from relay.gateway.interface import Cluster
from relay.gateway.monitoring.links import Link, list_links
from relay.placement.states import POLICIES, State
from relay.ring.messages import RingStatus

# `lost`: a plan still names it, but its lease has gone.
Role = Literal["gateway", "stage", "spare", "lost"]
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
    url: str | None = None  # A gateway's.
    round_trips_ms: dict[str, float] = {}


class Ring(Struct, frozen=True):
    ring: int
    generation: int
    state: Literal["serving", "draining", "down"]
    # Its first stage's `RingStatus` with every field named, once that stage has spoken.
    report: dict[str, Any] | None
    twin: int | None = None  # The ring that mirrors it.


class Status(Struct, frozen=True):
    model: str
    ready: bool
    recoveries: int
    nodes: list[Node]
    rings: list[Ring]
    links: list[Link] = []
    emulated: str | None = None  # What is not real about the cluster.
    fingerprint: str = ""  # See `relay.control.fingerprint`.
    problem: str | None = None  # Why it is not ready, and what to do.
    is_stuck: bool = False  # Waiting will not end the problem.
    queued: int = 0  # Requests that wait at this gateway to begin.


def describe(cluster: Cluster, model_name: str, fingerprint: str) -> Status:
    plans = [plan for _, plan in sorted(cluster.view.plans.items()) if plan.stages]
    rings = [_ring(plan, cluster.rings.get(plan.ring), cluster.states.get(plan.ring)) for plan in plans]
    recoveries, nodes = cluster.placement_counts.recoveries, list_nodes(cluster.view)
    links = list(list_links(cluster))
    status = Status(model_name, cluster.ready, recoveries, nodes, rings, links, cluster.emulated, fingerprint)
    status = replace(status, queued=cluster.queued)
    if problem := cluster.problem:
        return replace(status, problem=problem.told(to_operator=True), is_stuck=problem.is_final)
    return status


def list_nodes(view: View) -> list[Node]:
    """Gateways, then each ring in order, then spares."""
    assigned = [node for _, plan in sorted(view.plans.items()) for node in _assigned(plan, view)]
    taken = {node.name for node in assigned if node.role != "lost"}
    others = [_unassigned(member) for name, member in sorted(view.members.items()) if name not in taken]
    gateways = [node for node in others if node.role == "gateway"]
    return [*gateways, *assigned, *(node for node in others if node.role == "spare")]


def _assigned(plan: Plan, view: View) -> Iterator[Node]:
    suspects = {
        suspicion.suspect
        for member in view.members.values()
        for suspicion in member.suspicions
        if suspicion.generation == plan.generation
    }
    for stage, spec in enumerate(plan.stages):
        member = _living(spec.worker, view)
        node = _node(member, "stage") if member else _lost(spec.worker)
        health = "suspected" if member and spec.worker in suspects else node.health
        layers = spec.first_layer, spec.stop_layer
        yield replace(node, ring=plan.ring, stage=stage, layers=layers, health=health)


def _living(peer: Peer, view: View) -> Member | None:
    """A process restarted under the same name is not the one that the plan means."""
    member = view.members.get(peer.name)
    return member if member is not None and member.peer == peer else None


def _unassigned(member: Member) -> Node:
    return _node(member, "gateway" if member.role == "gateway" else "spare")


def _node(member: Member, role: Role) -> Node:
    peer = member.peer
    return Node(
        name=peer.name,
        role=role,
        site=peer.site,
        address=peer.address,
        health="draining" if member.draining else "healthy",
        pid=member.pid,
        url=peer.address if role == "gateway" else None,
        round_trips_ms=member.round_trips_ms,
    )


def _lost(peer: Peer) -> Node:
    return Node(name=peer.name, role="lost", site=peer.site, address=peer.address, health="lost")


def _ring(plan: Plan, report: RingStatus | None, state: State | None) -> Ring:
    if report is None or state is None or report.generation != plan.generation:
        return Ring(plan.ring, plan.generation, "down", None, plan.twin)
    figures = asdict(report) | {
        "loads": [
            asdict(load) | {"cost": asdict(load.cost), "link": load.link and asdict(load.link)}
            for load in report.loads
        ],
        "prompts": [asdict(prompt) for prompt in report.prompts],
    }
    del figures["ring"], figures["generation"]
    if not POLICIES[state].is_up:
        return Ring(plan.ring, plan.generation, "down", figures, plan.twin)
    return Ring(plan.ring, plan.generation, "draining" if plan.draining else "serving", figures, plan.twin)
