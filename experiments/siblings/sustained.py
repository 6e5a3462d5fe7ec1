"""A sustained load on the 1.7B and its 135M in virtual time: production stages, and measured costs.

    python -m experiments.siblings.sustained TRACES chat:150:zen5,agents:32:avx2 '' \\
        ring.drafting.slowdown_guard._CREDIT=0

TRACES is from `record_tasks`. A case is JOB:STREAMS:MACHINE[:SEED].
When an answer ends, its stream asks again. An agent's prompt begins with its tenant's 4,000 tokens.
An arm is as in `virtual`.
"""

import heapq
import itertools
import math
import multiprocessing
import sys
from dataclasses import dataclass, replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from experiments.siblings.record_tasks import CONTEXTS
from experiments.siblings.virtual import Clock, TimedRing
from experiments.traced.backend import Played, PlayedDrafter
from experiments.traced.record import Trace, read
from experiments.traced.ring import Ring, Shares
from experiments.traced.sweep import apply_arm
from relay.backend.cores import cores
from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.ring.messages import Cost, Job, Submit
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.draft_model import MAX_LEVELS_AHEAD, TrainedDrafter
from relay.speculation.drafters.path_cache import PathCache
from relay.testbed.profile import Profile
from relay.worker.assignment import Assignment
from relay.worker.loading import Loaded
from relay.worker.modelled_cost import ModelledCost
from relay.worker.stage_runner import StageRunner
from tools.simulator.models import timeless_constraints, toy_checkpoint

HOPS_MS, LAYERS, SYSTEM_TOKENS = (22, 52, 62, 32), 6, 4000
TENANTS = {"chat": 40, "agents": 4}
RAMP_S, SETTLING_S, SECONDS = 50, 10, 60
PYTHON = Cost(0.001, 25e-6)  # At each stage. The first takes twice that while it speculates.
NOISE = 0.15  # Of a step's time.


@dataclass
class Machine:
    """What a stage of six layers takes, in `int8` on eight cores."""

    fetch_s: float  # To read its weights.
    row_s: float  # To multiply a row by them.
    read_s: float  # To read a slot of a stream's KV cache...
    slot_s: float  # ...and for a row to attend to it.
    split: int = 5766  # Off takes an even one.
    # The output matrix, and the 135M's layers and its readout: their fetch and their row, over the stage's.
    sampler: tuple[float, float] = (0.2, 0.2)
    sibling: tuple[float, float] = (0.45, 0.38)
    readout: tuple[float, float] = (0.04, 0.045)
    sibling_cache: float = 0.47

    def products_s(self, rows: int, shares: tuple[float, float] = (1, 1)) -> float:
        return shares[0] * self.fetch_s + shares[1] * rows * self.row_s

    def attention_s(self, slots: float, rows: int) -> float:
        return slots * math.hypot(self.read_s, rows * self.slot_s)


MACHINES = {
    "zen5": Machine(0.009, 0.00031, 0.5e-6, 0.06e-6, sibling=(0.75, 0.42)),
    "icelake": Machine(0.011, 0.00038, 0.7e-6, 0.1e-6, sibling=(0.6, 0.38)),
    "avx2": Machine(0.010, 0.00088, 0.55e-6, 0.12e-6, sibling=(0.55, 0.28)),
}


def hops_ms(stages: int) -> tuple[int, ...]:
    """Through the four cities. The first cities have the stages that are left over."""
    in_each = [len(range(city, stages, len(HOPS_MS))) for city in range(len(HOPS_MS))]
    return tuple(
        hop for count, out in zip(in_each, HOPS_MS, strict=True) for hop in [2] * (count - 1) + [out]
    )


def _windows(rows) -> list[tuple[int, int, int]]:
    """Each one's handle, first slot and rows."""
    handles, firsts, counts = np.unique(rows.sequences, return_index=True, return_counts=True)
    return list(zip(handles.tolist(), rows.slots[firsts].tolist(), counts.tolist(), strict=True))


class TimedLayers(Played):
    vocabulary, row_bytes = 49152, 4096

    def __init__(
        self, traces: list[Trace], count: int, machine: Machine, clock: Clock, python: float
    ) -> None:
        super().__init__(traces)
        self.count, self._machine, self._clock, self._python = count, machine, clock, python
        self._cached, self._prefixes, self._random = set(), [], np.random.default_rng(0)

    def reachable(self, keys, is_stored):
        return sum(1 for _ in itertools.takewhile(self._cached.__contains__, keys))

    def open(self, limit_slots, keys):
        held = self.reachable(keys, None) * PAGE_SLOTS
        self._prefixes.append((keys[0], held) if held else (b"", 0))
        return len(self._prefixes) - 1, held

    def cache_pages(self, sequence, first_page, keys):
        self._cached.update(keys[: max(SYSTEM_TOKENS // PAGE_SLOTS - first_page, 0)])
        return []

    def _layer_s(self, rows) -> float:
        machine, shared = self._machine, {}
        seconds = machine.products_s(len(rows.slots))
        for handle, slot, count in _windows(rows):
            prefix = self._prefixes[handle]
            shared[prefix] = shared.get(prefix, 0) + count
            seconds += machine.attention_s(slot + count / 2 - prefix[1], count)
        seconds += sum(machine.attention_s(slots, count) for (_, slots), count in shared.items())
        return seconds / LAYERS * self._random.lognormal(0, NOISE)

    def run(self, rows, states):
        self._clock.now_s += self._python * PYTHON.of(len(states)) + self.count * self._layer_s(rows)
        return states

    def run_by_layer(self, rows, x):
        for layer in range(self.count):
            self._clock.now_s += self._layer_s(rows)
            yield (layer + 1) / self.count

    def sample(self, states, draws):
        self._clock.now_s += self._machine.products_s(len(draws), self._machine.sampler)
        return super().sample(states, draws)


class TimedSibling(TrainedDrafter):
    """It reads and catches up as the real one does, and drafts as it did after about as many tokens."""

    def __init__(self, recordings: dict[int, list[Trace]], machine: Machine, clock: Clock) -> None:
        def run(rows, tokens, before):
            attention_s = sum(machine.attention_s(slot, count) for _, slot, count in _windows(rows))
            self.spend(machine.products_s(len(tokens), machine.sibling) + machine.sibling_cache * attention_s)
            return np.zeros((len(tokens), 1))

        shortlist, handles = SimpleNamespace(admit=lambda *_: None), itertools.count()
        self._network = SimpleNamespace(is_head=False, layers=Played([]), shortlist=shortlist, run=run)
        self._network.layers.open = lambda *_: (next(handles), 0)
        self.draft_share, self.levels_ahead = 1.72, MAX_LEVELS_AHEAD
        self._paths = PathCache(self._network, self.draft_share)
        self._played = [PlayedDrafter(traces, 0, 0) for traces in recordings.values()]
        self._bounds = [math.sqrt(a * b) for a, b in itertools.pairwise(recordings)]
        self._machine, self._clock, self.busy_s = machine, clock, 0.0

    def spend(self, seconds: float) -> None:
        self._clock.now_s += seconds
        self.busy_s += seconds

    def _read_out(self, states, hinted, lengths, paths, draws):
        self.spend(self._machine.products_s(len(draws), self._machine.readout) + PYTHON.of(len(draws)) / 2)
        starts = [self._paths._sequences[id(path.text)].start for path in paths]
        nearest = np.searchsorted(self._bounds, np.subtract([draw.position for draw in draws], starts))
        columns = zip(*(played.draft(draws)[:2] for played in self._played), strict=True)
        return [np.array(column)[nearest, np.arange(len(draws))] for column in columns]


def _for_agents(traces: list[Trace]) -> list[Trace]:
    system = [token for trace in traces for token in trace.prompt][-SYSTEM_TOKENS:]
    return [trace._replace(prompt=system + trace.prompt) for trace in traces]


class SustainedRing(TimedRing):
    def __init__(
        self,
        recordings: dict[int, list[Trace]],
        job: str,
        streams: int,
        machine: Machine,
        mode: str,
        seed: int,
    ):
        rng, ranks = np.random.default_rng(seed), np.arange(1, TENANTS[job] + 1)
        if job == "agents":
            recordings = {context: _for_agents(traces) for context, traces in recordings.items()}
        known = recordings[max(recordings)]
        # A first answer is as if partly over, so that prompts come at their usual rate from the start.
        traces = [known[at] for at in rng.integers(len(known), size=100 * streams)]
        traces[:streams] = [t._replace(output=t.output[: rng.integers(30, 500)]) for t in traces[:streams]]
        speculation, counts = SpeculationConfig.parse(mode), [*map(int, str(machine.split))]
        if mode == "off":
            counts = [*map(len, np.array_split(range(sum(counts)), len(counts)))]
        Ring.__init__(self, known, Profile(hops_ms(len(counts)), jitter_ms=1), speculation, Shares(0, 0))
        self._stages = [None] * len(counts)
        self._traces, self._next = traces, iter(range(streams, len(traces)))
        self._left, self._job, self._stream_of = math.inf, job, dict(enumerate(range(streams)))
        self._tenants = rng.choice(ranks, streams, p=1 / ranks / sum(1 / ranks)).tolist()
        self._stream = 0
        self._clocks, ends = [Clock() for _ in counts], np.cumsum([0, *counts]).tolist()
        costs = [Cost(n / LAYERS * machine.fetch_s, n / LAYERS * machine.row_s) for n in counts]
        specs = tuple(
            StageSpec(Peer(str(n), n, "", ""), *ends[n : n + 2], cost) for n, cost in enumerate(costs)
        )
        self.drafter = TimedSibling(recordings, machine, self._clocks[0])
        for at, (count, clock) in enumerate(zip(counts, self._clocks, strict=True)):
            drafts = at == 0 and mode != "off"
            layers = TimedLayers(known, count, machine, clock, python=1 + drafts)
            loaded = Loaded(layers, self.drafter if drafts else None)
            free, constraints = ModelledCost(Cost(0, 0)), timeless_constraints(toy_checkpoint())
            stage = StageRunner(lambda *_, own=loaded: own, speculation, free, constraints, stopwatch=clock)
            self._stages[at], assignment = stage, Assignment(Plan(0, 1, 1, specs, 10**6), at)
            stage.prepare(assignment.shard)
            stage.assign(assignment, 0)

    def _commit(self, commit, now_s) -> None:
        if commit.ticket >= 0:
            self._stream = self._stream_of[commit.ticket]
            super()._commit(commit, now_s)

    def _submit(self, number: int, at_s: float) -> None:
        trace, stream = self._traces[number], self._stream_of.setdefault(number, self._stream)
        prompt = list(trace.prompt)
        prompt[SYSTEM_TOKENS * (self._job == "agents")] = number % 49152  # So that no copy is cached.
        sampling = Sampling(trace.request.seed, trace.request.temperature)
        self.outcome.sent_s[number] = at_s
        job = Job(str(self._tenants[stream]), tuple(prompt), len(trace.output), sampling)
        self._post(at_s, 0, Submit(1, number, job, ()))

    def _run_until(self, end_s: float) -> None:
        while self._events[0][0] < end_s:
            now_s, _, index, message = heapq.heappop(self._events)
            self._handle(index, message, now_s)

    def figures(self) -> dict:
        streams, began_s = len(self._tenants), RAMP_S + SETTLING_S
        self._post(0, 0, None)
        for stream in range(streams):
            self._submit(stream, 1 + RAMP_S * stream / streams)
        self._run_until(began_s)
        self.drafter.busy_s, statuses = 0, self.outcome.statuses
        del statuses[:-1]
        self._run_until(began_s + SECONDS)
        sums, waits, tokens = np.zeros((streams, 2)), [], 0
        for number, arrivals in self.outcome.arrivals.items():
            waits += [arrivals[0][0] - self.outcome.sent_s[number]] * (arrivals[0][0] >= began_s)
            if own := [each for each in arrivals if each[0] >= began_s]:
                tokens += (count := sum(each[1] for each in own))
                sums[self._stream_of[number]] += count - own[0][1], own[-1][0] - own[0][0]
        speeds = sums[:, 0] / np.maximum(sums[:, 1], 1e-9)
        rise = {
            name: getattr(statuses[-1].tally, name) - getattr(statuses[0].tally, name)
            for name in ("drafts", "accepted", "windows", "committed")
        }
        limits = [status.draft_limit for status in statuses]
        return {
            "median": np.median(speeds),
            "slowest": np.percentile(speeds, 1),
            "total": tokens / SECONDS,
            "usual_first_s": np.mean(waits or [0]),
            "first_s": np.percentile(waits or [0], 99),
            "drafted": rise["accepted"] / rise["committed"],
            "rows": 1 + (rise["drafts"] - rise["accepted"]) / rise["committed"],
            "chain": rise["drafts"] / max(rise["windows"], 1),
            "drafter": self.drafter.busy_s / SECONDS,
            "price": np.median([status.price for status in statuses]),
            "trip_s": np.median([status.trip_s for status in statuses]),
            "limits": {name: limits.count(name) / len(limits) for name in set(limits)},
        }


def run(folder: Path, case: str, arm: str) -> dict:
    job, streams, name, seed = (*case.split(":"), "0")[:4]
    mode = apply_arm(arm, machine=(machine := replace(MACHINES[name])))
    apply_arm("speculation.prompt_lookup.history.TENANT_TOKENS=1")  # Or it would find copies of the traces.
    recordings = {context: read(folder / f"tasks-{context}.npz") for context in CONTEXTS}
    return SustainedRing(recordings, job, int(streams), machine, mode, int(seed)).figures()


def main(folder: Path, cases: list[str], arms: list[str]) -> None:
    jobs = [(case, arm) for case in cases for arm in ("mode=off", *arms)]
    with multiprocessing.Pool(cores(), maxtasksperchild=1) as pool:
        found = dict(zip(jobs, pool.starmap(run, [(folder, *job) for job in jobs], 1), strict=True))
    for case, arm in jobs:
        own, off = found[case, arm], found[case, "mode=off"]
        shown = {name: each for name, each in own.items() if name != "limits"}
        shown |= {name: own[name] / off[name] for name in ("median", "slowest", "total") if own is not off}
        limits = sorted(own["limits"].items(), key=lambda each: -each[1])[:3]
        print(f"{case:18}", *(f"{n} {each:.2f}" for n, each in (*shown.items(), *limits)), arm)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2].split(","), sys.argv[3:])
