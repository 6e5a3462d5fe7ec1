"""A cluster as `Steps` meets it: the real catalog, sizes and steps, and machines that only obey.

Each gateway has its own copy of the catalog. It may die, be cut off from gossip, or be paused between
deciding on a step and recording it.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from functools import reduce
from random import Random

from msgspec.structs import replace

from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.duties import DutyTable
from relay.cluster.plan import Member, Peer, Plan, StageSpec, View
from relay.cluster.roster import Roster
from relay.control.changes.sight import Sight
from relay.control.changes.steps import Step, Steps
from relay.control.planner.footprint import Footprint
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import fitting_order
from relay.ring.messages import Cost

TICK_S, GB, LAYERS = 0.5, 10**9, 8
FIRST = Pool(Phase.OPEN, 1, "a", ("main",))


def needs(stages: int, size_gb: float = 1, **more: object) -> Settings:
    footprint = Footprint(layer_bytes=(int(size_gb * GB / LAYERS),) * LAYERS)
    return Settings(layers=LAYERS, fingerprint="", stages=stages, footprint=footprint, **more)


@dataclass
class Gateway:
    catalog: Catalog
    specs: set[str]  # Whose files it has.
    ordered: Catalog  # What its coordinator and its front go by.
    steps: Steps = field(default_factory=Steps)
    streams: list[tuple[str, float]] = field(default_factory=list)  # Each one's pool, and when it ends.
    is_synced: bool = True
    down_until_s: float = 0
    deaf_until_s: float = 0
    late: tuple[float, Catalog] | None = None  # A step that it was about to record as it was paused.
    pauses_next_for_s: float = 0
    coordinator: int | None = 0  # Its incarnation, while it is registered.
    is_coordinator_new: bool = False  # It has yet to say which of its pools are unnamed.


@dataclass
class Worker:
    member: Member
    pool: str | None
    wanted: str | None
    version: tuple[int, int] = (0, 0)
    up_at_s: float = 0
    can_fetch: bool = True


class World:
    def __init__(self, seed: int, memories_gb: list[float], first: Settings, gateways: int = 3) -> None:
        self.rng, self.now_s, catalog = Random(seed), 0.0, Catalog({FIRST.id: FIRST})
        self.planning, self.crashing = {FIRST.spec: first}, set[str]()
        self.loading = set[str]()  # Specs whose stages are still loading.
        self.gateways = {f"g-{n}": Gateway(catalog, {FIRST.spec}, catalog) for n in range(gateways)}
        self.workers = {
            f"w-{n}": Worker(
                Member(Peer(f"w-{n}", 0, "w", ""), "worker", 0, "", memory_bytes=int(gb * GB)),
                FIRST.id,
                FIRST.id,
            )
            for n, gb in enumerate(memories_gb)
        }
        self.rings = defaultdict[str, list[list[Peer]]](list)
        self.refused = self.cut = 0
        self.are_streams_computed = False  # They only await their readers.
        self.said: dict[str, Step] = {}
        for _ in memories_gb:
            self._form_rings()

    @property
    def catalog(self) -> Catalog:
        return reduce(Catalog.merge, (each.catalog for each in self.gateways.values()))

    @property
    def up(self) -> dict[str, Gateway]:
        return {name: each for name, each in self.gateways.items() if each.down_until_s <= self.now_s}

    def ask(
        self, at: str, spec: str, planning: Settings, name: str = "main", *, may_interrupt: bool = False
    ) -> str:
        """Record a replacement, or with a new name another model, with none of the command's checks."""
        gateway, stamp = self.gateways[at], int(1000 * self.now_s) + 2
        lineage = next((each.lineage for each in gateway.catalog.live.values() if name in each.names), stamp)
        pool = Pool(Phase.STARTING, stamp, spec, (name,), lineage, may_interrupt)
        self.planning[spec], gateway.catalog = planning, gateway.catalog.merge(Catalog({pool.id: pool}))
        gateway.specs.add(spec)
        return pool.id

    def remove(self, at: str, name: str) -> None:
        catalog = self.gateways[at].catalog
        ids = [id for id, pool in catalog.live.items() if name in pool.names]
        self.gateways[at].catalog = catalog.merge(catalog.advance(ids, Phase.REMOVED))

    def kill_gateway(self, name: str, for_s: float) -> None:
        gateway = self.gateways[name]
        gateway.is_synced = False
        gateway.down_until_s, gateway.steps, gateway.streams, gateway.late = (
            self.now_s + for_s,
            Steps(),
            [],
            None,
        )

    def kill_worker(self, name: str, for_s: float = math.inf) -> None:
        worker = self.workers[name]
        peer = replace(worker.member.peer, incarnation=worker.member.peer.incarnation + 1)
        worker.member, worker.pool = replace(worker.member, peer=peer, draining=False), None
        worker.up_at_s = max(worker.up_at_s, self.now_s + for_s)

    def run_for(self, seconds: float) -> None:
        for _ in range(int(seconds / TICK_S)):
            self.now_s += TICK_S
            self._gossip()
            self._move_workers()
            self._form_rings()
            self._serve()
            self._step()

    def served(self) -> dict[str, str]:
        """The spec of each name that has a ring."""
        return {pool.names[0]: pool.spec for id, pool in self.catalog.current.items() if self.rings[id]}

    def _hearing(self, name: str) -> list[str]:
        talking = [
            each
            for each, gateway in self.up.items()
            if gateway.deaf_until_s <= self.now_s and not gateway.late
        ]
        return talking if name in talking else [name]

    def _gossip(self) -> None:
        for name, gateway in self.up.items():
            other = self.gateways[self.rng.choice(self._hearing(name))]
            if other.catalog != gateway.catalog:
                gateway.catalog = other.catalog = gateway.catalog.merge(other.catalog)
            if self.rng.random() < 0.2:
                gateway.specs |= other.specs
            if self.rng.random() < 0.5 and gateway.specs >= {
                each.spec for each in gateway.catalog.current.values()
            }:
                gateway.ordered = gateway.catalog
                gateway.is_synced |= gateway.catalog == self.catalog

    def _move_workers(self) -> None:
        for name, worker in self.workers.items():
            told = self.rng.choice(list(self.up.values())).catalog if self.up else Catalog()
            if worker.can_fetch and told.unconfirmed:
                duties = DutyTable(Roster({name: ""}, catalog=told)).of(name, {}, is_synced=True)
                worker.member = replace(worker.member, fetched_spec=duties.next_spec)
            if (version := (told.times_assigned(name), told.version)) > worker.version and worker.can_fetch:
                worker.wanted, worker.version = told.pool_of(name), version
            is_crashing = worker.pool and self.catalog.pools[worker.pool].spec in self.crashing
            if worker.pool is None and worker.up_at_s <= self.now_s:
                worker.pool = worker.wanted
            elif is_crashing or (worker.member.draining and self.rng.random() < 0.3):
                self.kill_worker(name, self.rng.uniform(3, 9))
            elif worker.pool not in (None, worker.wanted):
                worker.member = replace(worker.member, draining=True)

    def _form_rings(self) -> None:
        for id, pool in self.catalog.pools.items():
            own = {
                w.member.peer: w.member
                for w in self.workers.values()
                if w.pool == id and not w.member.draining
            }
            rings = self.rings[id] = [ring for ring in self.rings[id] if own.keys() >= set(ring)]
            free, settings = (
                [own[peer] for peer in own if not any(peer in ring for ring in rings)],
                self.planning[pool.spec],
            )
            chosen = sorted(free, key=lambda each: -each.memory_bytes)[: settings.stages]
            if (
                len(rings) < (settings.rings or math.inf)
                and pool.spec not in self.loading
                and len(chosen) == settings.stages
                and fitting_order(chosen, settings)
            ):
                rings.append([each.peer for each in chosen])

    def _serve(self) -> None:
        live = self.catalog.live
        for gateway in self.up.values():
            streams = [(id, end_s) for id, end_s in gateway.streams if end_s > self.now_s]
            gateway.streams = [(id, end_s) for id, end_s in streams if id in live]
            self.cut += len(streams) - len(gateway.streams)
            for id in gateway.ordered.current if gateway.is_synced else ():
                if self.rings[id] and id in live:
                    gateway.streams.append((id, self.now_s + self.rng.uniform(1, 20)))
                else:
                    self.refused += 1

    def _view(self, id: str) -> View:
        members = [each.member for each in self.workers.values() if each.pool == id]
        for name, gateway in self.up.items():
            is_held = id in gateway.ordered.live and gateway.ordered.pools[id].spec in gateway.specs
            if is_held and gateway.coordinator is not None:
                is_unnamed, has_streams = (
                    id not in gateway.ordered.current and not gateway.is_coordinator_new,
                    any(at == id for at, _ in gateway.streams),
                )
                coordinator = Member(
                    Peer(f"{name}-gateway", gateway.coordinator, "g", ""),
                    "gateway",
                    0,
                    "",
                    is_unnamed=is_unnamed,
                )
                first_idle = 1 if self.are_streams_computed else 2  # All streams are on the first ring.
                coordinator = replace(coordinator, idle=tuple(range(first_idle, 9)))
                members.append(
                    replace(
                        coordinator,
                        has_streams=is_unnamed and has_streams,
                        is_ready=is_unnamed and bool(self.rings[id]),
                    )
                )
        stages = (tuple(StageSpec(peer, 0, 0, Cost(0, 0)) for peer in ring) for ring in self.rings[id])
        pages = self.planning[self.catalog.pools[id].spec].capacity_pages if self.rings[id] else 0
        return View(
            {each.peer.name: each for each in members},
            {n: Plan(n, n + 1, n + 1, each, pages) for n, each in enumerate(stages)},
        )

    def sight_of(self, name: str) -> Sight:
        gateway = self.gateways[name]
        live, holdings = (
            gateway.catalog.live,
            {each: self.gateways[each].specs for each in self._hearing(name)},
        )
        views, planning = (
            {id: self._view(id) for id in live},
            {spec: self.planning[spec] for spec in gateway.specs},
        )
        return Sight(
            gateway.catalog,
            self.workers.keys(),
            views,
            planning,
            holdings,
            dict.fromkeys(live, self.gateways),
        )

    def _step(self) -> None:
        """All at once, with no turns. A gateway that hears no other has no etcd."""
        for name, gateway in self.up.items():
            if gateway.late and gateway.late[0] <= self.now_s:
                gateway.catalog, gateway.late, gateway.steps = (
                    gateway.catalog.merge(gateway.late[1]),
                    None,
                    Steps(),
                )
            elif 2 * len(self._hearing(name)) <= len(self.gateways) or gateway.late:
                gateway.steps = Steps()
            elif gateway.catalog.needs_tending:
                self.said = gateway.steps.decide(self.sight_of(name), self.now_s)
                for change in (step.change for step in self.said.values() if step.change):
                    if gateway.pauses_next_for_s:
                        gateway.late, gateway.pauses_next_for_s = (
                            (self.now_s + gateway.pauses_next_for_s, change),
                            0,
                        )
                    else:
                        gateway.catalog = gateway.catalog.merge(change)
