"""Describes one pool for the status document, from what this coordinator knows of it."""

from collections.abc import Container, Mapping
from itertools import islice

from msgspec.structs import asdict, replace

from relay.cluster.plan import Member, Peer, Plan, Suspicion, View
from relay.coordinator.monitoring.links import list_links
from relay.coordinator.monitoring.machine_notices import machine_notices
from relay.coordinator.monitoring.path_notices import MOST_NOTICES, path_notices
from relay.coordinator.rings import Rings
from relay.gateway.protocol.messages import Hello
from relay.gateway.status import Health, Node, RingSummary, Shown, Status
from relay.placement.states import POLICIES, State
from relay.ring.messages import RingStatus


def describe(cluster: Rings, model_name: str, fronts: Mapping[str, Hello]) -> Status:
    plans = [plan for _, plan in sorted(cluster.view.plans.items()) if plan.stages]
    rings = [_ring(plan, cluster.rings.get(plan.ring), cluster.states.get(plan.ring)) for plan in plans]
    missing = (max(cluster.planning.stages - len(plan.stages), 0) for plan in plans)
    rings = [replace(ring, missing_stages=count) for ring, count in zip(rings, missing, strict=True)]
    recoveries, nodes = cluster.placement_counts.recoveries, list_nodes(cluster.view, cluster.unheard)
    nodes += [_front(name, hello) for name, hello in sorted(fronts.items())]
    links, fingerprint = list(list_links(cluster)), cluster.membership.member.fingerprint
    status = Status(model_name, cluster.ready, recoveries, nodes, rings, links, cluster.emulated, fingerprint)
    notices = path_notices(cluster.view, cluster.membership.member.peer, cluster.forwarded, cluster.unheard)
    notices = [*islice(machine_notices(cluster.view, cluster.planning), MOST_NOTICES), *notices]
    status = replace(status, queued=cluster.queued, next_ring=cluster.next_ring, notices=notices)
    if problem := cluster.problem:
        return replace(status, problem=problem.told(to_operator=True), is_stuck=problem.is_final)
    return status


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


def _front(name: str, hello: Hello) -> Node:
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
