"""The document behind `/status`, `relay status` and the live page: every node's role, every ring's state."""

from collections.abc import Sequence
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from relay.cluster.plan import Replaced

# `lost`: a plan still names it, but its lease has gone.
Role = Literal["gateway", "stage", "spare", "lost", "front"]
Shown = Literal["serving", "draining", "down"]
Health = Literal["healthy", "draining", "suspected", "lost"]
Figures = dict[str, Any]  # A `LinkReport`, with every field named.
WHY_TCP = {
    "unwanted": "--tcp-only was given, or the cluster is so large that gateways use TCP",
    "unavailable": "the sender has no UDP socket: it is not on Linux, or it dials through a proxy",
    "unanswered": "no datagram is answered; open that node's port for UDP, with an MTU of 1,280 or more",
}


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
    missing_stages: int = 0  # It has shrunk by so many.


class LinkSummary(Struct, frozen=True):
    """One direction of a link."""

    ring: int
    source: str
    target: str
    figures: Figures
    pool: str | None = None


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
    notices: list[str] = []  # What its operator should put right: keys, disks, paths and clocks.
    pools: list[PoolSummary] = []  # Those that it describes.
    all_pools: list[str] = []  # The ids of the cluster's.

    def about_drafters(self) -> list[str]:
        """Those that the rings do use, which depends on their first stages' memory."""
        return sorted({f"Drafter: {ring.report['drafter']}." for ring in self.rings if ring.report})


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
        notices=[notice for part in parts for notice in part.notices],
    )
