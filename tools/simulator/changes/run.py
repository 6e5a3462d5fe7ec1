"""One seed's changes of model, with a fault after most steps, under clients that never retry.

What must hold: every stream has only its own model's tokens, every change ends with its model served, and
unless a ring that was in use lost a worker, no request fails.
"""

import random
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, field
from functools import partial, reduce
from random import Random
from typing import NamedTuple

import structlog

from relay.backend.interface import Sampling
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.roster import GATEWAY_SUFFIX, Gateway, Roster
from relay.control.planner.settings import Settings
from relay.gateway.interface import StreamError
from relay.ring.messages import Job
from relay.testbed.profile import DEFAULT_PROFILE, load_profile
from tools.simulator.changes.machines import FrontMachine, GatewayMachine, Machine, Model, WorkerMachine
from tools.simulator.etcd import Etcd
from tools.simulator.invariants import FINGERPRINT
from tools.simulator.models import tiny_checkpoint, unsplit
from tools.simulator.network import Direction, Network
from tools.simulator.virtual_time import Clock, SimulationError, raise_failure

CHANGES, WORKERS, FAULT_CHANCE = 3, 5, 0.7
REQUEST_EVERY_S, PATIENCE_S = 0.5, 600.0
MAIN, ADDED = "main", "added"


@dataclass
class Request:
    spec: str
    job: Job
    tokens: list[int] = field(default_factory=list)
    failure: str | None = None


class Tally(NamedTuple):
    faults: int
    requests: int
    failed_requests: int


class ChangeRun:
    def __init__(self, seed: int, tell: Callable[[str], object] = lambda _: None) -> None:
        random.seed(seed)  # The nodes draw their pauses between retries from it.
        self.rng, self.clock, self._tell = Random(seed), Clock(), tell
        self._hurts_rings, self._is_over = seed % 2 == 1, False
        self.network = Network(self.clock, profile := load_profile(DEFAULT_PROFILE), self.rng)
        self.etcds = defaultdict[str, Etcd](partial(Etcd, self.network))  # Each stands for a prefix.
        self.models, self.requests, self.faults = dict[str, Model](), list[Request](), 0
        self._hurt_until_s = 0.0  # One gateway at a time, as a quorum allows.
        workers = [f"{self.rng.choice(profile.sites)}-{number}" for number in range(WORKERS)]
        gateways = {
            f"{site}-g": Gateway(1, site, "", f"{site}-g{GATEWAY_SUFFIX}") for site in profile.sites[:3]
        }
        first = self._new_pool(MAIN, 0, Phase.OPEN)
        roster = Roster(dict.fromkeys(workers, ""), gateways, fronts={"brisbane-f": ""}, catalog=first)
        self.gateways = [GatewayMachine(self, name, roster) for name in gateways]
        self.workers, self.front = (
            [WorkerMachine(self, name) for name in workers],
            FrontMachine(self, "brisbane-f"),
        )

    @property
    def roster(self) -> Roster:
        return reduce(Roster.merge, (each.roster for each in self.gateways))

    def play(self) -> Tally:
        """Raises SimulationError."""
        machines: list[Machine] = [*self.gateways, *self.workers, self.front]
        with structlog.testing.capture_logs():
            try:
                for machine in machines:
                    machine.start()
                self._until(self._is_at_rest, "the first ring")
                self.clock.run_until(lambda: False, self.clock.now_s + self.rng.uniform(5, 30))
                self._ask()
                for _ in range(CHANGES):
                    self._change()
                self._is_over = True
                self._until(
                    lambda: all(r.failure or len(r.tokens) == r.job.max_tokens for r in self.requests),
                    "the streams",
                )
            finally:
                for machine in machines:
                    self.network.kill(machine.process, power_loss=True)
        self._check()
        return Tally(self.faults, len(self.requests), sum(bool(each.failure) for each in self.requests))

    def _check(self) -> None:
        for each in sorted(self.requests, key=lambda each: each.spec):
            if each.tokens != unsplit(self.models[each.spec].checkpoint, each.job)[: len(each.tokens)]:
                raise SimulationError(f"a stream of {each.spec} has other tokens than its model's")
            if each.failure and not self._hurts_rings:
                raise SimulationError(f"a request for {each.spec} failed: {each.failure}")

    def _new_pool(self, name: str, lineage: int, phase: Phase = Phase.STARTING) -> Catalog:
        spec = "abcdef"[number := len(self.models)]
        planning = Settings(
            layers=2 + number,
            fingerprint=f"{FINGERPRINT} tokenizer={spec}",
            stages=1 if name == ADDED else self.rng.choice([1, 2]),
            rings=self.rng.choice([None, 1]),
            capacity_pages=512,
        )
        self.models[spec] = Model(tiny_checkpoint(layers=planning.layers), planning)
        pool = Pool(phase, number + 1, spec, (name,), lineage)
        return Catalog({pool.id: pool})

    def replaces_next(self) -> bool:
        """Whether the next change replaces the main model. Otherwise it adds or removes another."""
        return self.rng.random() < 0.5

    def _change(self) -> None:
        catalog = self.roster.catalog
        gateway = self.rng.choice([each for each in self.gateways if each.process.running])
        added = [id for id, pool in catalog.live.items() if ADDED in pool.names]
        if self.replaces_next():
            change = self._new_pool(MAIN, 0)
        else:
            change = (
                catalog.advance(added, Phase.REMOVED) if added else self._new_pool(ADDED, len(self.models))
            )
        [(id, pool)] = change.pools.items()
        gateway.specs.add(pool.spec)
        self.record(gateway, change, f"{pool.names[0]} is {pool.spec}, {pool.phase.name}")
        self._until(self._is_at_rest, "the change to end")
        if pool.phase is Phase.STARTING and id not in self.roster.catalog.current:
            raise SimulationError(f"a change was given up: {self.roster.catalog.pools[id].failure}")

    def _is_at_rest(self) -> bool:
        catalog = self.roster.catalog
        have_rings = all(
            any(plan.stages for plan in self.etcds[id].view.plans.values()) for id in catalog.live
        )
        have_moved = all(
            each.name in self.etcds[catalog.pool_of(each.name) or ""].view.members for each in self.workers
        )
        return have_rings and have_moved and not (catalog.unconfirmed or catalog.retiring)

    def _until(self, condition: Callable[[], bool], what: str) -> None:
        deadline_s = self.clock.now_s + PATIENCE_S
        while not condition():
            if self.clock.now_s > deadline_s:
                raise SimulationError(f"waited {PATIENCE_S:g} s in vain for {what}: {self.roster.catalog}")
            self.clock.run_until(lambda: False, self.clock.now_s + 1)

    def say(self, update: str) -> None:
        self._tell(f"{self.clock.now_s:8.3f} s  {update}")

    def record(self, gateway: GatewayMachine, change: Catalog, what: str) -> None:
        before, gateway.roster = self.roster, gateway.roster.merge(Roster(catalog=change))
        self.say(f"{gateway.name}: {what}")
        if self.roster != before and self.rng.random() < FAULT_CHANCE:
            self.clock.after(self.rng.choice([0, self.rng.uniform(0, 3)]), self._strike)

    def _strike(self) -> None:
        plans = (plan for id in self.roster.catalog.live for plan in self.etcds[id].view.plans.values())
        staged = {spec.worker.name for plan in plans for spec in plan.stages}
        victims: list[Machine] = [
            each for each in self.workers if self._hurts_rings or each.name not in staged
        ]
        for_s = self.rng.uniform(0.5, 20)
        if self.clock.now_s > self._hurt_until_s and self.rng.random() < 0.6:
            victims, self._hurt_until_s = list(self.gateways), self.clock.now_s + for_s + 5
        if not (running := [each for each in victims if each.process.running]):
            return
        victim, kind = self.rng.choice(running), self.rng.choice(["kill", "power off", "pause", "cut off"])
        self.say(f"  {kind} {victim.name} for {for_s:.1f} s")
        self.faults += 1
        if kind == "pause":
            victim.process.pause()
            self.clock.after(for_s, victim.process.resume)
        elif kind == "cut off":
            paths: list[Direction] = [(victim.process.name, None), (None, victim.process.name)]
            self.network.cut(paths)
            self.clock.after(for_s, partial(self.network.mend, paths))
        else:
            self.crash(victim, for_s, power_loss=kind == "power off")

    def crash(self, machine: Machine, for_s: float, *, power_loss: bool = False) -> None:
        if machine.process.alive:
            self.network.kill(machine.process, power_loss=power_loss)
            self.clock.after(for_s, machine.start)

    def _ask(self) -> None:
        if self._is_over:
            return
        for spec in filter(None, map(self.front.spec_named, (MAIN, ADDED))):
            prompt = tuple(self.rng.choices(range(1, 64), k=self.rng.randint(1, 20)))
            job = Job("tenant", prompt, self.rng.randint(1, 60), Sampling(self.rng.getrandbits(64)))
            self.requests.append(request := Request(spec, job))
            self.front.process.loop.create_task(self._read(request)).add_done_callback(raise_failure)
        self.clock.after(self.rng.expovariate(1 / REQUEST_EVERY_S), self._ask)

    async def _read(self, request: Request) -> None:
        try:
            with closing(
                await self.front.coordinators.open(self.front.specs[request.spec], request.job, ())
            ) as stream:
                while len(request.tokens) < request.job.max_tokens:
                    request.tokens += (await stream.read(10)).tokens
        except StreamError as error:
            request.failure = f"{error.reason} at {self.clock.now_s:.1f} s, {error.problem}"
            self.say(f"    a request for {request.spec} fails: {request.failure}")
