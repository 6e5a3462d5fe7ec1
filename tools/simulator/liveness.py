"""One run that asks whether the cluster makes progress, after the liveness mode of TigerBeetle's simulator.

A random run heals everything and its clients retry every error, so it forgives a cluster that is stuck until
then. Here only a *core* is healed: just enough workers for a ring, and some of the gateways. The other faults
stay for good. A ring must then form, and under steady traffic no stream may fail or wait long, and
repairs must come to an end.
"""

from collections.abc import Callable
from functools import partial
from itertools import pairwise
from random import Random
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import CITIES, Profile
from tools.random_model import LayerKinds
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint
from tools.simulator.network import Direction
from tools.simulator.nuisances import NUISANCES
from tools.simulator.simulation import LEAST_PAGES, Simulation
from tools.simulator.virtual_time import SimulationError

FAULTY_S, SETTLING_S, STEADY_S = 10.0, 45.0, 70.0
MAX_WAIT_S = 45.0  # For any token: to be overdue, for another's turn to end, and for small ones to give way.
CAPACITY_PAGES, SMALLER_PAGES = 64, 60
CHATS = 3  # Clients, each of which asks again as soon as it has been answered. One more asks for much.
CHAT_TOKENS, LARGE_TOKENS = 50, 840  # The least in a prompt.
LOOK_S = 0.05
FAULTS = "kill", "power off", "pause", "isolate", "deafen", "mute"
FIRST_NUISANCE_SEED = (
    10_000  # From here on, a run also gets one of the `NUISANCES`. Earlier ones stay as they are.
)
MAX_REPAIRS = 2  # For each ring, under steady traffic.


class Service(NamedTuple):
    answers: int
    large_answers: int


class LivenessRun:
    def __init__(
        self, seed: int, tell: Callable[[str], object] = lambda _: None, kinds: LayerKinds = "attention"
    ) -> None:
        self._rng = rng = Random(f"liveness {seed}")
        self._tell, self._cuts = tell, dict[str, list[Direction]]()
        stages, rings, standby = rng.choice([1, 2, 3, 4]), rng.choice([1, 1, 2]), rng.random() < 0.3
        needed = stages * rings * (1 + standby)

        def pages_of(name: str) -> int:
            """A spare may be too small for any stage."""
            useless = [LEAST_PAGES - 1] * (int(name.rsplit("-")[-1]) >= needed)
            return Random(f"{seed} {name}").choice([SMALLER_PAGES, 2**20, 2**20, *useless])

        self.sim = sim = Simulation(
            seed=seed,
            tell=tell,
            stages=stages,
            rings=rings,
            standby=standby,
            spares=rng.choice([0, 1]),
            gateway_count=rng.choice([1, 2, 3]),
            profile=Profile(hops_ms=tuple(rng.choice([60, 100]) for _ in CITIES), layer_step_ms=20),
            speculation=SpeculationConfig.parse(rng.choice(["off", "adaptive"])),
            checkpoint=tiny_checkpoint(CAPACITY_PAGES * PAGE_SLOTS, kinds),
            capacity_pages=CAPACITY_PAGES,
            pages_of=pages_of,
            poison=False,
        )
        self._gateways = rng.sample(list(sim.gateways), rng.randint(1, sim.gateway_count))
        self._workers = rng.sample([name for name in sim.workers if pages_of(name) >= LEAST_PAGES], stages)
        self._tenants = rng.choice([1, 3, 10**6])
        self._clients: dict[int, Stream] = {}
        self._broken: set[str] = set()
        self._generations: set[int] = set()  # All that have been seen.

    def play(self) -> Service:
        """Raises SimulationError, or whatever the code under test does."""
        sim, rng = self.sim, self._rng
        for name in (*sim.workers, *sim.gateways):
            if rng.random() < 0.7:
                sim.clock.after(rng.uniform(0, FAULTY_S), partial(self._break, name, rng.choice(FAULTS)))
        self._serve_for(FAULTY_S + LOOK_S)
        self._heal_core()
        self._serve_for(SETTLING_S)
        if unready := [name for name in self._gateways if not sim.gateways[name].ready]:
            raise SimulationError(
                f"{unready} had no ring after {SETTLING_S:g} s, though {self._workers} are sound"
            )
        steady_s, earlier = sim.clock.now_s, len(sim.streams)
        slow = self._add_nuisance() if sim.seed >= FIRST_NUISANCE_SEED else []
        generations = len(self._generations)
        self._serve_for(STEADY_S)
        if (repairs := len(self._generations) - generations) > MAX_REPAIRS * len(sim.plans):
            raise SimulationError(f"{repairs} repairs in {STEADY_S:g} s, with no new fault")
        self._check_replaced(slow)
        for number, stream in enumerate(sim.streams):
            self._check(number, stream, steady_s, may_have_failed=number < earlier)
        answered = [stream for stream in sim.streams if len(stream.tokens) == stream.job.max_tokens]
        return Service(len(answered), sum(len(each.job.prompt) >= LARGE_TOKENS for each in answered))

    def _say(self, what: str) -> None:
        self._tell(f"{self.sim.clock.now_s:8.3f} s  {what}")

    def _break(self, name: str, fault: str) -> None:
        sim = self.sim
        self._say(f"{fault} {name}")
        self._broken.add(name)
        if fault in ("kill", "power off"):
            sim.crash(name, power_loss=fault == "power off")
        elif fault == "pause":
            sim.node(name).process.pause()
        else:
            inward = [(other, name) for other in (*sim.workers, *sim.gateways)]  # It still hears etcd.
            cuts: dict[str, list[Direction]] = {
                "isolate": [(name, None), (None, name)],
                "deafen": [*inward],
                "mute": [(name, None)],
            }
            sim.network.cut(self._cuts.setdefault(name, cuts[fault]))

    def _heal_core(self) -> None:
        self._say(f"heal only {', '.join(core := [*self._workers, *self._gateways])}")
        self._broken -= set(core)
        for name in core:
            self.sim.network.mend(self._cuts.get(name, []))
            self.sim.node(name).process.resume()
            self.sim.restart(name)

    def _add_nuisance(self) -> list[str]:
        rng = Random(f"nuisance {self.sim.seed}")
        slow = (nuisance := rng.choice(NUISANCES))(self.sim, rng)
        self._say(f"{nuisance.__name__.replace('_', ' ')} {', '.join(slow)}")
        return slow

    def _check_replaced(self, slow: list[str]) -> None:
        """If the ring works, and a sound spare that is as large stands by in the same city."""
        sim = self.sim
        rings = [{spec.worker.name for spec in plan.stages} for plan in sim.plans.values()]
        free = sim.workers.keys() - self._broken.union(*rings)
        sites = {sim.workers[name].process.site for name in free if sim.pages_of(name) >= CAPACITY_PAGES}
        is_kept = any(ring >= set(slow) and not ring & self._broken for ring in rings)
        if is_kept and any(sim.workers[name].process.site in sites for name in slow):
            raise SimulationError(f"{slow} still slow their ring after {STEADY_S:g} s, beside a spare")

    def _serve_for(self, duration_s: float) -> None:
        sim, until_s = self.sim, self.sim.clock.now_s + duration_s
        while sim.clock.now_s < until_s:
            for client in range(CHATS + 1):
                if client not in self._clients or self._clients[client].ended():
                    self._clients[client] = self._ask(is_large=client == CHATS)
            sim.run_for(LOOK_S)
            self._generations |= {plan.generation for plan in sim.plans.values()}

    def _ask(self, is_large: bool) -> Stream:
        """A large request fits any ring, but not beside the chats. None is sent again after an error."""
        sim, rng = self.sim, self._rng
        length = (LARGE_TOKENS if is_large else CHAT_TOKENS) + rng.randint(0, 40)
        prompt = tuple(rng.choices(range(sim.checkpoint.config.vocabulary), k=length))
        job = Job(
            f"t{rng.randrange(self._tenants)}", prompt, rng.randint(10, 30), Sampling(rng.getrandbits(64))
        )
        name = rng.choice(self._gateways)
        pick = lambda: sim.gateways[name] if sim.gateways[name].process.running else None  # noqa: E731
        sim.streams.append(Stream(job, sim.clock, pick, sim.clock.now_s, retries=False))
        return sim.streams[-1]

    def _check(self, number: int, stream: Stream, steady_s: float, *, may_have_failed: bool) -> None:
        now_s = self.sim.clock.now_s
        if stream.tokens and stream.tokens != self.sim.unsplit(stream.job)[: len(stream.tokens)]:
            raise SimulationError(f"stream {number} got wrong tokens")
        for at_s, reason in stream.failures:
            if at_s > steady_s or not may_have_failed:
                raise SimulationError(f"stream {number} failed as {reason} on a cluster that can serve")
        times_s = [stream.sent_s, *stream.arrivals_s, *([] if stream.ended() else [now_s])]
        for before_s, after_s in pairwise(times_s):
            if (wait_s := after_s - max(before_s, steady_s)) > MAX_WAIT_S:
                raise SimulationError(
                    f"stream {number} had no token for {wait_s:.0f} s, from {before_s:.1f} s"
                )
