"""A cluster whose planner's every decision is committed at once."""

import dataclasses
from itertools import count
from random import Random

from msgspec.structs import replace

from relay.cluster.plan import Member, Peer, Plan, Suspicion, View
from relay.control.planner.footprint import Footprint
from relay.control.planner.planner import Planner
from relay.control.planner.settings import Settings
from relay.placement.monitor import Observation
from relay.placement.states import State
from relay.store.copies import Backup

SITES = ("syd", "mel", "per", "bri")
ONE_WAY_MS = {"syd mel": 20, "mel per": 50, "per bri": 60, "bri syd": 30, "syd per": 60, "mel bri": 60}
FIRST = ["syd0", "mel0", "per0", "bri0"]


def round_trips_ms(site: str) -> dict[str, float]:
    return {pair.replace(site, "").strip(): 2.0 * ms for pair, ms in ONE_WAY_MS.items() if site in pair}


def tight_fit(stages: int, spare_share: float, seed: int) -> tuple[list[Member], Settings]:
    """Machines of which each was made for three of the unequal layers, in another order."""
    rng, starts = Random(seed), range(0, 3 * stages, 3)
    layers = [rng.randint(100, 200) * 10**7 for _ in range(3 * stages)]
    memories = sorted(int(sum(layers[start : start + 3]) * (1 + spare_share)) for start in starts)
    workers = [
        Member(Peer(f"w{n}", 0, "w", ""), "worker", 0, "", memory_bytes=x) for n, x in enumerate(memories)
    ]
    return workers, Settings(
        layers=len(layers), fingerprint="", stages=stages, footprint=Footprint(tuple(layers))
    )


class Cluster:
    def __init__(self, each_city: int = 0, **settings) -> None:
        defaults = {"layers": 8, "fingerprint": "ours", "sites": SITES, "rings": 1}
        self.planner = Planner(Settings(**defaults | settings))
        self.members: dict[str, Member] = {}
        self.plans: dict[int, Plan] = {}
        self.removed: set[str] = set()
        self.now_s = 0.0
        self.seen = Observation()
        self.fills_at_once = True  # Every stage says that its partner has its pages.
        self._incarnations = count()
        self.join("syd-gateway", role="gateway")
        self.join(*(f"{site}{number}" for site in SITES for number in range(each_city)))
        self.decide()

    def join(self, *names: str, **fields) -> None:
        for name in names:
            peer = Peer(name, next(self._incarnations), name[:3], "nowhere:1")
            member = Member(peer, "worker", 0, "ours", round_trips_ms=round_trips_ms(peer.site))
            self.members[name] = replace(member, **fields)

    def say(self, name: str, **fields) -> None:
        self.members[name] = replace(self.members[name], **fields)

    def accuse(self, stage: int, ring: int = 0, by: str | None = None) -> None:
        plan = self.plans[ring]
        accuser = by or plan.stages[(stage + 1) % len(plan.stages)].worker.name
        if accuser in self.members:
            self.say(accuser, suspicions=(Suspicion(plan.generation, plan.stages[stage].worker),))

    def decide(self, after_s: float = 0.0) -> list[Plan]:
        self.now_s += after_s
        specs = (spec for plan in self.plans.values() for spec in plan.stages if self.fills_at_once)
        backups = {
            s.worker: Backup(partner=s.partner.incarnation, is_synced=True) for s in specs if s.partner
        }
        seen = dataclasses.replace(self.seen, backups=backups | dict(self.seen.backups))
        changes = self.planner.decide(
            View(dict(self.members), dict(self.plans)), seen, self.now_s, self.removed
        )
        self.plans |= {plan.ring: plan for plan in changes}
        return changes

    def workers(self, ring: int = 0) -> list[str]:
        return [spec.worker.name for spec in self.plans[ring].stages]

    def twins(self, ring: int = 0) -> list[str | None]:
        return [spec.twin and spec.twin.name for spec in self.plans[ring].stages]

    def see(self, *, answering=(), idle=(), unheard=(), stragglers=(), crowded=()) -> None:
        """What the planner's gateway observes, of rings by number and of workers by name."""
        self.seen = Observation(
            unheard_s={self.members[name].peer: 1.0 for name in unheard},
            states={self.plans[ring].generation: State.SERVING for ring in (*answering, *idle)},
            idle={self.plans[ring].generation for ring in idle},
            stragglers={self.members[name].peer for name in stragglers},
            crowded={self.plans[ring].generation for ring in crowded},
        )

    def accuse_perth(self) -> None:
        """The gateway still hears it."""
        for ring in self.plans:
            self.accuse(2, ring)

    def lose_perth(self) -> None:
        """Its leases have yet to lapse."""
        self.see(unheard=[name for name in self.members if name.startswith("per")])
        for ring in self.plans:
            self.accuse(2, ring)
            self.accuse(2, ring, by=self.workers(ring)[1])

    def layers(self) -> list[int]:
        return [len(spec.layers) for spec in self.plans[0].stages]

    @property
    def rings(self) -> int:
        return sum(bool(plan.stages) for plan in self.plans.values())
