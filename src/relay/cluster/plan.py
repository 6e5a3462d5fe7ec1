"""What etcd holds: who is alive, and which of them make up each ring.

A plan is a fact once etcd has accepted it, so nodes may pass plans to each other. Of two plans, the
one with the higher version is the later.
"""

from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import astuple

from relay.cluster.protocols import SPOKEN, Protocols
from relay.fields import MAX_STAGES, Count, Id, Name, Seconds, Text
from relay.ring.messages import Cost

MAX_VERSION = 2**53  # No cluster gets there honestly.
MAX_VERSION_LEAP = 10_000  # How far ahead of etcd a peer's plan may be.
LEAST_HORIZON = 2**32  # See `View.seen_by_stages`.
MAX_LAYER_S = 1000.0  # So that whatever a planner makes of a member's costs is in range too.
MAX_SITES = 256
MAX_IDLE_RINGS = 256

Generations = Annotated[tuple[Id, ...], Meta(max_length=MAX_IDLE_RINGS)]
RoundTrips = Annotated[dict[Name, Annotated[float, Meta(ge=0, le=1e6)]], Meta(max_length=MAX_SITES)]


class Peer(Struct, frozen=True):
    """One life of one process. Restarted under the same name, it is another peer."""

    name: Name
    incarnation: Id  # Drawn at random at start-up.
    site: Name
    address: Name  # host:port


class Suspicion(Struct, frozen=True):
    """A node has stopped hearing a stage. Workers suspect their neighbours, and gateways first stages."""

    generation: Id
    suspect: Peer


class Forwarded(Struct, frozen=True):
    """A link that goes another way, since its direct path is cut or slow, or never was."""

    to: Peer
    via: Name  # The peer itself, if its port is closed and it has connected to us instead.
    round_trip_ms: Count

    @property
    def is_detour(self) -> bool:
        return self.via != self.to.name


class Member(Struct, frozen=True):
    """What a node says of itself."""

    peer: Peer
    role: Literal["worker", "gateway"]
    pid: Count
    fingerprint: Text  # See `relay.control.fingerprint`.
    layer_cost: Cost = field(default_factory=lambda: Cost(0, 0))  # Measured, for one layer.
    rated_layer_s: Seconds = 0  # A layer's time, estimated from its threads and CPU. The split follows this.
    memory_bytes: Id = 0  # What it may use for weights and KV cache.
    round_trips_ms: RoundTrips = field(default_factory=dict)  # Measured, by site.
    suspicions: Annotated[tuple[Suspicion, ...], Meta(max_length=MAX_STAGES)] = ()
    forwarded: Annotated[
        tuple[Forwarded, ...], Meta(max_length=MAX_STAGES)
    ] = ()  # Of the links that it dials.
    clock_ahead_s: Annotated[int, Meta(gt=-(10**13), lt=10**13)] = 0  # Of its gateway's, if by over a minute.
    draining: bool = False
    can_stay: bool = False  # It is draining at `relay drain`'s request, and has not been told to stop.
    has_streams: bool = False  # A gateway says so only while it is draining, or the pool is unnamed.
    first_layer: Count | None = None  # The first layer that it has loaded, as a stage or as a spare.
    loading: bool = False  # It has no layers yet, or is fetching or loading others.
    version_seen: Id = 0  # A plan that gives it a stage must be numbered above this. A spare's is ignored.
    is_unnamed: bool = False  # This gateway, or one of its fronts, gives the pool no new requests...
    is_ready: bool = False  # ...and only then does it say whether it could serve one...
    is_partly_named: bool = False  # ...and whether it, or another front, does give it some.
    idle: Generations = ()  # If none does: the generations with no stream.
    protocols: Protocols = SPOKEN
    lacks_room: bool = False  # This gateway has a stream that no ring's KV cache now holds.
    # This gateway's machine has had SIGTERM, which reaches its coordinator last.
    front_is_stopping: bool = False
    fetched_spec: Text = ""  # See `NodeConfig`.
    failed_layer: Count | None = None  # The first of the layers that this spare last failed to load.
    has_full_disk: bool = False
    next_layers: tuple[Count, Count] | None = None  # Those that a `Plan.next` gives it, once it has them.

    def __post_init__(self) -> None:
        if max(*astuple(self.layer_cost), self.rated_layer_s) > MAX_LAYER_S:
            raise ValueError(f"no layer takes more than {MAX_LAYER_S:g} s")

    @property
    def present_round_trips_ms(self) -> dict[str, float]:
        """By site, and by the paths that are in use now."""
        elsewhere = (each for each in self.forwarded if each.is_detour and each.to.site != self.peer.site)
        return self.round_trips_ms | {each.to.site: each.round_trip_ms for each in elsewhere}


# Why a worker lost its stage. A `silent` one was reported by those who listen to it, and may yet be alive.
# One that is `gone` has restarted or lost its lease. `home` and `moved` find no fault with it.
Why = Literal["silent", "gone", "slow", "drained", "home", "moved"]


class Replaced(Struct, frozen=True):
    name: Name
    why: Why


class StageSpec(Struct, frozen=True):
    """One stage of a ring."""

    worker: Peer
    first_layer: Count
    stop_layer: Count
    cost: Cost  # What a step should take, until the stage has measured it.
    twin: Peer | None = None  # The same stage of the twin ring. Each keeps the other's pages.
    home: Name = ""  # The city that the ring was formed with, to which the stage returns when it can.
    spare: Peer | None = None  # With no twin, the worker that would replace it, and keeps its pages.
    successor: Peer | None = None  # It is to take the stage over, once it has the layers and pages.
    replaced: Replaced | None = None  # Who had the stage before.

    @property
    def partner(self) -> Peer | None:
        """Who is sent its pages."""
        return self.twin or self.successor or self.spare

    @property
    def layers(self) -> range:
        return range(self.first_layer, self.stop_layer)


class Split(Struct, frozen=True):
    """The stages that a ring is about to change to, once their workers have the layers."""

    stages: Annotated[tuple[StageSpec, ...], Meta(min_length=1, max_length=MAX_STAGES)]
    capacity_pages: Count


class Plan(Struct, frozen=True, tag=True):
    """One ring. With no stages, it has been dissolved."""

    ring: Count
    version: Id  # Unique across all rings.
    generation: Id  # The version at which its workers or their layers last changed.
    stages: Annotated[tuple[StageSpec, ...], Meta(max_length=MAX_STAGES)]
    capacity_pages: Count  # Every stage's KV cache has this many.
    draining: bool = False  # It takes no new streams, and those that it has move to other rings.
    earlier_pages: Count = 0  # The largest capacity of its earlier generations.
    may_part: bool = False  # Nobody asked for its twin, so either may go back to being the other's spares.
    next: Split | None = None
    # If it has fewer stages than were asked for: the workers that it last had them all on.
    former: Annotated[tuple[Peer, ...], Meta(max_length=MAX_STAGES)] = ()

    is_reordered: bool = False  # Its workers have changed places, to avoid a link that was forwarded.

    @property
    def next_stages(self) -> tuple[StageSpec, ...]:
        return self.next.stages if self.next else ()

    @property
    def absent(self) -> list[str]:
        """The names of its former workers that hold no stage of it now."""
        staged = {spec.worker.name for spec in self.stages}
        return [peer.name for peer in self.former if peer.name not in staged]

    @property
    def most_pages(self) -> int:
        """The largest KV cache that it has ever had."""
        return max(self.capacity_pages, self.earlier_pages)

    @property
    def twin(self) -> int | None:
        """The ring that holds copies of this one's pages."""
        return twin_of(self.ring) if self.stages and self.stages[0].twin else None

    @property
    def work(self) -> tuple[list[tuple[Peer, range]], int]:
        """What stays the same throughout a generation."""
        return [(spec.worker, spec.layers) for spec in self.stages], self.capacity_pages


def twin_of(ring: int) -> int:
    return ring ^ 1


class View(Struct, frozen=True):
    """The cluster as etcd last described it."""

    members: dict[str, Member] = field(default_factory=dict)  # By name.
    plans: dict[int, Plan] = field(default_factory=dict)  # By ring.

    @property
    def gateways(self) -> list[Member]:
        return [member for member in self.members.values() if member.role == "gateway"]

    @property
    def written_version(self) -> int:
        return max((plan.version for plan in self.plans.values() if plan.version <= MAX_VERSION), default=0)

    def latest_version(self, plans: Iterable[Plan], horizon: int) -> int:
        """What `plans` must be numbered above, for the gateways and for their own stages to take them."""
        seen = (member.version_seen for member in self.gateways if member.version_seen <= MAX_VERSION)
        return max([self.written_version, *seen, *(self.seen_by_stages(plan, horizon) for plan in plans)])

    def seen_by_stages(self, plan: Plan, horizon: int) -> int:
        """The highest version that the plan's stages have seen, as far as they are believed.

        The `horizon` keeps a liar from using up the versions. It rises with the date, so whatever version
        one gateway was led to write, a gateway that starts later believes of the stages that saw it.
        """
        members = ((spec.worker, self.members.get(spec.worker.name)) for spec in plan.stages)
        seen = sorted(member.version_seen for peer, member in members if member and member.peer == peer)
        while seen and seen[-1] > horizon and seen[-1] > self.written_version + MAX_VERSION_LEAP:
            seen.pop()
        return max(seen, default=0)

    def generation_of(self, worker: Peer) -> int:
        """The generation in which `worker` has a stage, or 0."""
        assigned = (
            plan for plan in self.plans.values() if any(spec.worker == worker for spec in plan.stages)
        )
        return max((plan.generation for plan in assigned), default=0)
