"""One random run: a cluster and its faults drawn from a seed, then healing, after which every promise is due.

A run that proves nothing fails too. It goes on provoking until it has seen a reject, a fenced window
and a recovery, so far as its cluster can have them, and fails if one never comes.
"""

from collections.abc import Callable
from functools import cache, partial
from random import Random
from typing import Any, NamedTuple

from msgspec.structs import replace

from relay.control.planner.absences import LONGEST_PROBATION_S
from relay.placement.terms import Reason
from relay.ring.messages import RingStatus
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import CITIES, Profile
from relay.worker.loading import Loaded
from tools.random_model import LayerKinds
from tools.simulator.client import NO_ROOM, Stream
from tools.simulator.faults import (
    CELL_FAULTS,
    EXTRA_FAULTS,
    FAULTS,
    PATH_FAULTS,
    ROUTE_FAULTS,
    heal,
    plan_a_move,
    spoil_disk,
)
from tools.simulator.jobs import Jobs
from tools.simulator.models import tiny_checkpoint, toy_checkpoint
from tools.simulator.nodes import cell_of
from tools.simulator.oracle_drafter import Answers, OracleDrafter
from tools.simulator.simulation import LEAST_PAGES, Simulation
from tools.simulator.virtual_time import SimulationError

TOY_EVERY_SEEDS = 10  # The toy is slower, but brings real drafters, whose memory shares the cache.
# From this seed on, half the runs are short of compute: machines differ in memory and speed, rows may
# be dear, and a flood is offered. Earlier seeds are named by tests, and stay as they are.
FIRST_SCARCE_SEED = 200
FIRST_MOVING_SEED, MAX_MOVES = 20_000, 3  # From this one on, stages are also drained and moved on purpose.
FIRST_SEED_WITH_FRONTS = 30_000  # From this one on, every second run has fronts.
FIRST_SEED_WITH_CELLS, MAX_CELL_FAULTS = 60_000, 3  # From this one on, those have several cells.
# In these, so many machines are first lost that the rings must shrink, and every ring must grow back.
SHRINKING_SEEDS = range(100_000, 200_000)
# From this one on, links are forwarded and more of them are cut, and a share of the workers can only dial.
FIRST_FORWARDING_SEED, MAX_PATH_FAULTS, DIALLING_SHARES = 2 * 10**7, 3, (0, 0.5, 1)
# From this one on, routes also grow long or thin, addresses change, and every fourth run must shrink.
FIRST_ROUTING_SEED = 4 * 10**7
FIRST_SEED_WITH_DEAD_ENDS = 10**7  # From here on, some streams must end with `invalid_output`.
FLOOD_STREAMS, FLOOD_TOKENS = 60, 6
FAULTY_S = 10.0
MAX_FAULTS, MAX_STREAMS = 10, 24
RACED_STREAMS = 4
PROVOKING_S = 120.0
CHEAPEST_ROW_US, DEAREST_ROW_US = 20, 1500
FULL_SHARE, FEW_DRAFTS = 0.9, 0.01  # Of a stage's time; for each token.
SHRINKING_S = 45.0  # Losing most machines is at first taken for an outage.
SETTLING_S = 30.0  # After healing, the cluster has this long to stop failing streams.
FINISHING_S = 300.0
FREEING_S = 10.0


class Coverage(NamedTuple):
    """How often a run took each of the protocol's hard paths."""

    accepted: int
    rejects: int
    fenced_windows: int
    rebuilds: int
    recoveries: int
    pages_read: int


def play_seed(seed: int, kinds: LayerKinds, tell: Callable[[str], object]) -> tuple[Coverage, int]:
    """What the run saw, and its digest. One whose ring was too full to draft must also pass with drafts.

    A lone stage is full whether or not it is right to send none, so it must also draft when rows are cheap.
    """
    run = RandomRun(seed, tell, kinds)
    coverage = run.play()
    if run.was_priced_out and run.sim.stages == 1:
        cheap = RandomRun(seed, tell, kinds, dearer=CHEAPEST_ROW_US / run.sim.profile.layer_row_us)
        cheap.provoke_rejects()
        if cheap.was_priced_out:
            raise SimulationError("a lone stage saw no reject even with cheap rows")
    if run.was_priced_out:
        coverage = RandomRun(seed, tell, kinds, speculation="fixed:1").play()
    return coverage, run.sim.clock.digest


def _is_full(ring: RingStatus) -> bool:
    return max((load.busy_share for load in ring.loads), default=0) > FULL_SHARE


class RandomRun:
    def __init__(
        self,
        seed: int,
        tell: Callable[[str], object] = lambda _: None,
        kinds: LayerKinds = "attention",
        dearer: float = 1,
        layers: int = 4,
        speculation: str | None = None,
    ) -> None:
        """Rows cost `dearer` times what is drawn for them."""
        self._rng, self._tell, self._dearer = Random(seed), tell, dearer
        self._on_toy = kinds == "attention" and seed % TOY_EVERY_SEEDS == TOY_EVERY_SEEDS - 1
        self._checkpoint = toy_checkpoint() if self._on_toy else tiny_checkpoint(kinds=kinds, layers=layers)
        self._jobs = Jobs(self._rng, self._checkpoint, seed >= FIRST_SEED_WITH_DEAD_ENDS)
        self._answers = Answers(
            self._rng, self._checkpoint.config.vocabulary, self._rng.choice([0.3, 0.6, 0.85])
        )
        self._is_scarce = seed >= FIRST_SCARCE_SEED and seed // TOY_EVERY_SEEDS % 2 == 0
        self._expected: dict[Stream, list[int]] = {}
        self.was_priced_out = False
        self._once_full: set[int] = set()  # Generations.
        self.sim = self._cluster(seed, speculation)

    def play(self) -> Coverage:
        """Raises SimulationError, or whatever the code under test does."""
        sim = self.sim
        for provoke in (self.provoke_rejects, self._provoke_recovery, self._provoke_race):
            provoke()
            self._check_that_no_poison_was_read()
        if must_shrink := sim.seed in SHRINKING_SEEDS or (
            sim.seed >= FIRST_ROUTING_SEED and sim.seed % 4 == 0
        ):
            self._provoke_shrinking()
        self._inject_faults()
        self._say("heal")
        heal(sim)
        healed_s = sim.clock.now_s
        self._submit()
        sim.finish(FINISHING_S)
        self._check_streams(healed_s)
        if any(gateway.placer.placements.disagreements for gateway in sim.every_gateway):
            raise SimulationError("two placements of one request gave different tokens")
        if must_shrink:
            sim.run_until(self._has_all_stages, "every ring to grow back", LONGEST_PROBATION_S + SETTLING_S)
        sim.run_until(self._is_mended, "every ring to be whole", SETTLING_S)
        sim.run_until(self._pages_are_free, "every page to be free", FREEING_S)
        return self._coverage()

    def _check_that_no_poison_was_read(self) -> None:
        """Discarded slots hold NaN. A stream that meets one is run again, so its tokens would not show it."""
        if any(worker.runner.nan_guard.events for worker in self.sim.workers.values()):
            raise SimulationError("a stage met a NaN before any was planted, so it read a discarded slot")

    def _is_mended(self) -> bool:
        """Gateways take a hung first stage for a slow one at first, so their word is not enough."""
        sim = self.sim
        stages = [sim.workers[spec.worker.name] for plan in sim.plans.values() for spec in plan.stages]
        return sim.is_whole and not any(each.process.alive and each.engine.is_stalled for each in stages)

    def _has_all_stages(self) -> bool:
        return all(len(plan.stages) == self.sim.stages for plan in self.sim.plans.values())

    def _pages_are_free(self) -> bool:
        """A hung worker frees its pages by exiting, which may be only now."""
        return not any(worker.used_pages for worker in self.sim.workers.values() if worker.process.alive)

    def _cluster(self, seed: int, speculation: str | None) -> Simulation:
        rng = self._rng
        profile = Profile(
            hops_ms=tuple(rng.choice([1, 20, 60]) for _ in CITIES),
            link_mbit_s=rng.choice([4, 1000]),
            jitter_ms=rng.choice([0, 10]),
            layer_step_ms=rng.choice([1, 5]),
            layer_row_us=rng.choice([CHEAPEST_ROW_US, 400, *[DEAREST_ROW_US] * self._is_scarce])
            * self._dearer,
        )
        drawn = rng.choice(["off", "fixed:1", "fixed:8", *["adaptive"] * 6])
        speculation = speculation or drawn
        sim = Simulation(
            seed=seed,
            tell=self._tell,
            stages=4 if self._on_toy else rng.choice([1, 2, 3, 4, 4]),  # Its drafter fits that split.
            rings=rng.choice([1, 1, 2]),
            spares=rng.choice([0, 1, 1]),
            standby=rng.random() < 0.4,
            gateway_count=rng.choice([1, 2, 3]),
            front_count=rng.choice([1, 2, 3]) if seed >= FIRST_SEED_WITH_FRONTS and seed % 2 else 0,
            cells=rng.choice([2, 3]) if seed >= FIRST_SEED_WITH_CELLS and seed % 2 else 1,
            profile=profile,
            speculation=SpeculationConfig.parse(speculation),
            checkpoint=self._checkpoint,
            after_loading=self._with_oracle_drafter
            if rng.random() < 0.8 and not self._on_toy
            else lambda _layers, loaded: loaded,
            capacity_pages=rng.choice([32, 80, 1024]),
            stall_s=rng.choice([3, 60]),
            **self._scarcity(seed),
            **self._paths(seed),
        )
        self._tell(
            f"{sim.rings} rings of {sim.stages}, {sim.spares} spares a city, standby {sim.standby}, "
            f"{sim.gateway_count} gateways, {sim.front_count} fronts, {sim.cells} cells, {speculation}, "
            f"{sim.capacity_pages} pages, {profile}"
        )
        return sim

    def _scarcity(self, seed: int) -> dict[str, Any]:
        """A machine is the same each time that it starts."""
        if not self._is_scarce:
            return {}
        return {
            "pages_of": lambda name: Random(f"{seed} {name}").choice([LEAST_PAGES, 40, *[2**20] * 4]),
            "slowness_of": lambda name: Random(f"{name} {seed}").choice([1, 1, 1.5, 3]),
            "max_queue_s": self._rng.choice([1, 300]),
        }

    def _paths(self, seed: int) -> dict[str, Any]:
        if seed < FIRST_FORWARDING_SEED:
            return {}
        share = self._rng.choice(DIALLING_SHARES)
        self._tell(f"links are forwarded, and {share:.0%} of the workers can only dial")
        return {
            "forwards": True,
            "dials_only": cache(lambda name: Random(f"{seed} dials {name}").random() < share),
        }

    def _with_oracle_drafter(self, layers: range, loaded: Loaded) -> Loaded:
        first, last = layers.start == 0, layers.stop == self._checkpoint.config.layers
        return Loaded(loaded.layers, OracleDrafter(self._answers) if first and not last else None)

    def _say(self, what: str) -> None:
        self._tell(f"{self.sim.clock.now_s:8.3f} s  {what}")

    def _submit(self, after_s: float = 0, most_tokens: int | None = None) -> Stream:
        job, output = self._jobs.draw()
        job, output = (
            replace(job, max_tokens=min(job.max_tokens, most_tokens or job.max_tokens)),
            output[:most_tokens],
        )
        self._answers.by_seed[job.sampling.seed] = (*job.prompt, *output)
        stream = self.sim.submit_job(job, after_s)
        self._expected[stream] = output
        return stream

    def _coverage(self) -> Coverage:
        statuses = self.sim.statuses
        return Coverage(
            accepted=sum(status.tally.accepted for status in statuses),
            rejects=sum(status.tally.rejects for status in statuses),
            fenced_windows=sum(load.fenced_windows for status in statuses for load in status.loads),
            rebuilds=sum(status.tally.rebuilds for status in statuses),
            recoveries=sum(gateway.placer.recoveries for gateway in self.sim.every_gateway),
            pages_read=sum(disk.reads for disk in self.sim.disks.values()),
        )

    def _provoke(self, what: str, seen: Callable[[Coverage], object], provoke: Callable[[], object]) -> None:
        deadline_s = self.sim.clock.now_s + PROVOKING_S
        while not seen(self._coverage()):
            if self.sim.clock.now_s > deadline_s:
                if what in ("reject", "stale window") and self._is_priced_out():
                    self.was_priced_out = True
                    return
                raise SimulationError(f"the run saw no {what}, and so proves nothing")
            provoke()
            self.sim.run_for(1)
            self._once_full |= {each.generation for each in self.sim.statuses if _is_full(each)}

    def _is_priced_out(self) -> bool:
        """By the stages' own busy time, and not by the price alone, which might be wrong.

        A lone stage waits for no trip. So if its rows are dear, one stream fills it, however idle it is
        between streams.
        """

        def had_no_room(ring: RingStatus) -> bool:
            if self.sim.stages > 1 or self.sim.profile.layer_row_us < DEAREST_ROW_US:
                return _is_full(ring) and not ring.tally.drafts
            return (
                ring.generation in self._once_full and ring.tally.drafts <= FEW_DRAFTS * ring.tally.committed
            )

        return self.sim.speculation.mode == "adaptive" and all(map(had_no_room, self.sim.statuses))

    def provoke_rejects(self) -> None:
        sim = self.sim
        sim.network.message_faults.chance = 0.1
        if sim.speculation.mode != "off":
            self._provoke("reject", lambda seen: seen.rejects, self._submit)
        if sim.stages > 1:  # In a ring of one, no window crosses a link.
            self._provoke("stale window", lambda seen: seen.fenced_windows, self._submit)
        sim.network.message_faults.chance = self._rng.choice([0, 0.01, 0.1])

    def _provoke_recovery(self) -> None:
        sim = self.sim

        def crash_under_a_stream() -> None:
            stream = self._submit()
            sim.run_until(lambda: stream.tokens or stream.is_invalid, "a first token")
            if not stream.ended():
                for ring in sim.plans:
                    name = sim.stage(self._rng.randrange(sim.stages), ring)
                    self._say(f"kill {name} and start it again")
                    sim.crash(name)
                    sim.restart(name)

        self._provoke("recovery", lambda seen: seen.recoveries, crash_under_a_stream)

    def _provoke_race(self) -> None:
        """A stage wakes while its streams are on the twin too, and its ring is about to be left."""
        sim = self.sim
        if not sim.standby:
            return
        sim.run_until(lambda: sim.is_whole, "the twins to be whole", SETTLING_S)
        streams = [self._submit() for _ in range(RACED_STREAMS)]
        sim.run_until(lambda: any(stream.tokens for stream in streams), "a first token")
        name = sim.stage(self._rng.randrange(sim.stages), self._rng.choice(list(sim.plans)))
        self._say(f"drain {name}, pause it for a moment, and start it again")
        sim.drain(name)
        process = sim.workers[name].process
        process.pause()
        sim.run_for(self._rng.uniform(0.3, 1.2))
        process.resume()
        sim.run_for(1)
        sim.crash(name)
        sim.restart(name)

    def _provoke_shrinking(self) -> None:
        """They come back at different times, so that the other faults meet a ring that is growing."""
        sim, rng = self.sim, self._rng
        if sim.stages == 1:
            return
        own = [name for name in sim.workers if not cell_of(name)]
        lost = rng.sample(own, len(own) - rng.randint(1, sim.stages - 1))
        for _ in range(RACED_STREAMS):
            self._submit()
        sim.run_for(rng.uniform(0, 1))
        self._say(f"power off {', '.join(lost)}")
        for name in lost:
            sim.crash(name, power_loss=True)

        def serves() -> bool:
            gateway = sim.gateways["gateway-0"]
            return gateway.ready and not self._has_all_stages()

        sim.run_until(serves, "a shorter ring to serve", SHRINKING_S)
        for name in lost:
            sim.clock.after(rng.uniform(0, FAULTY_S), partial(sim.restart, name))
        sim.run_for(rng.uniform(0, 2 * FAULTY_S))

    def _inject_faults(self) -> None:
        """A run draws from only some kinds of fault, so that each kind also gets to come thick and fast."""
        sim, rng = self.sim, self._rng
        burst_s = rng.choice([FAULTY_S / 10, FAULTY_S])
        for _ in range(rng.randint(1, MAX_STREAMS)):
            self._submit(after_s=rng.uniform(0, burst_s))
        for _ in range(FLOOD_STREAMS * self._is_scarce):
            self._submit(rng.uniform(0, burst_s / 2), FLOOD_TOKENS)
        kinds = rng.sample(FAULTS, rng.randint(1, len(FAULTS)))
        faults = rng.choices(kinds, k=rng.randint(1, MAX_FAULTS))
        for fault in faults + rng.choices(EXTRA_FAULTS, k=rng.randint(0, 1)):
            sim.clock.after(rng.uniform(0, FAULTY_S), partial(self._inject, fault))
        own = Random(sim.seed)
        for _ in range(own.randint(0, MAX_FAULTS)):  # Disks fail on top of all that, and are never healed.
            sim.clock.after(own.uniform(0, FAULTY_S), partial(self._inject, partial(spoil_disk, rng=own)))
        for _ in range(own.randint(1, MAX_MOVES) if sim.seed >= FIRST_MOVING_SEED else 0):
            sim.clock.after(own.uniform(0, FAULTY_S), partial(self._inject, partial(plan_a_move, rng=own)))
        for fault in own.choices(CELL_FAULTS, k=own.randint(1, MAX_CELL_FAULTS) if sim.cells > 1 else 0):
            sim.clock.after(own.uniform(0, burst_s), partial(self._inject, fault))
        for fault in own.choices(PATH_FAULTS, k=own.randint(1, MAX_PATH_FAULTS)) if sim.forwards else ():
            sim.clock.after(own.uniform(0, burst_s), partial(self._inject, fault))
        for fault in own.choices(ROUTE_FAULTS, k=MAX_PATH_FAULTS) if sim.seed >= FIRST_ROUTING_SEED else ():
            sim.clock.after(own.uniform(0, burst_s), partial(self._inject, fault))
        sim.run_for(FAULTY_S + rng.choice([0, 0, FAULTY_S]))

    def _inject(self, fault: Callable[[Simulation], str]) -> None:
        self._say(fault(self.sim))

    def _check_streams(self, healed_s: float) -> None:
        for number, (stream, expected) in enumerate(self._expected.items()):
            is_cut = stream.cancelled or (self._is_scarce and (stream.is_out_of_room or stream.is_too_large))
            if stream.tokens != (expected[: len(stream.tokens)] if is_cut else expected):
                raise SimulationError(f"stream {number} got {stream.tokens}, not {expected}")
            for at_s, reason in stream.failures[: -1 if stream.is_invalid else None]:
                if reason not in (Reason.FULL, *NO_ROOM) and at_s > healed_s + SETTLING_S:
                    raise SimulationError(
                        f"stream {number} failed as {reason} {at_s - healed_s:.1f} s after healing"
                    )
