"""Four production stages on an event queue, with a profile's delays, bandwidth and costs."""

import heapq
import itertools
import random
from dataclasses import dataclass, field

import numpy as np

from experiments.traced.backend import Played, PlayedDrafter
from experiments.traced.record import Trace
from relay.backend.interface import Sampling
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.ring.interface import Announce, Forward, Respond, Step
from relay.ring.messages import Batch, Commits, Cost, Job, RingStatus, Submit
from relay.testbed.profile import Profile
from relay.worker.assignment import Assignment
from relay.worker.loading import Loaded
from relay.worker.modelled_cost import LeastTimes, ModelledCost
from relay.worker.stage_runner import StageRunner
from tools.simulator.models import timeless_constraints, toy_checkpoint

FEEDBACK_BYTES, WINDOW_BYTES = 128, 40
PACKED_SHARE = 0.84  # As measured on the toy's rows.
HOP_OVERHEAD_S = 0.0005
FIRST_STAGE_OVERHEAD = 0.0  # As a share of its modelled cycle. See journal/short-rings.md.


class FirstStageCost(ModelledCost):
    """The overhead delays the next step, and not this one's batch."""

    def least_times(self, step: Step, loaded: Loaded) -> LeastTimes:
        least = super().least_times(step, loaded)
        return least._replace(drafter_s=least.drafter_s + FIRST_STAGE_OVERHEAD * sum(least))


@dataclass
class Shares:
    draft: float
    note: float


@dataclass
class Outcome:
    traces: list[Trace]
    sent_s: dict[int, float] = field(default_factory=dict)
    arrivals: dict[int, list[tuple[float, int]]] = field(default_factory=dict)
    statuses: list[RingStatus] = field(default_factory=list)

    def figures(self) -> dict[str, float]:
        speeds, classes = [], {}
        for number, arrivals in self.arrivals.items():
            trace, (first_s, count), (last_s, _) = self.traces[number], arrivals[0], arrivals[-1]
            if len(trace.output) >= 32 and len(arrivals) > 1:
                speeds.append((len(trace.output) - count) / (last_s - first_s))
                classes.setdefault(trace.request.kind, []).append(speeds[-1])
        span_s = max(arrivals[-1][0] for arrivals in self.arrivals.values()) - min(self.sent_s.values())
        tally = self.statuses[-1].tally
        return {
            "median": np.median(speeds),
            "middle": np.sort(speeds)[len(speeds) // 4 : len(speeds) - len(speeds) // 4].mean(),
            "slowest": np.percentile(speeds, 1),
            "total": tally.committed / span_s,
            "first_p99_s": np.percentile([self.arrivals[n][0][0] - at for n, at in self.sent_s.items()], 99),
            "rows_a_token": (tally.committed - tally.accepted + tally.drafts) / tally.committed,
            "rejects_a_request": tally.rejects / len(self.arrivals),
            "price": np.median([status.price for status in self.statuses]),
            "trip_s": np.median([status.trip_s for status in self.statuses]),
        } | {kind: np.median(each) for kind, each in classes.items() if len(classes) > 1}


class Ring:
    def __init__(self, traces: list[Trace], profile: Profile, speculation, shares: Shares) -> None:
        self.outcome, self._traces, self._profile = Outcome(traces), traces, profile
        self._events, self._order, self._random = [], itertools.count(), random.Random(0)
        hops = len(profile.hops_ms)
        self._link_free_s, self._link_last_s, self._wake_s = [0.0] * hops, [0.0] * hops, [None] * hops
        self._distinct = len({trace.request.seed for trace in traces})
        self._left, self._next = len(traces), iter(())
        layer = Cost(profile.layer_step_ms / 1e3, profile.layer_row_us / 1e6)
        cost = Cost(2 * layer.step_s, 2 * layer.row_s)
        specs = tuple(StageSpec(Peer(str(n), n, "", ""), 2 * n, 2 * n + 2, cost) for n in range(4))
        loader = self._loader(shares)
        self._stages = [
            StageRunner(loader, speculation, modelled(layer), timeless_constraints(toy_checkpoint()))
            for modelled in (FirstStageCost, ModelledCost, ModelledCost, ModelledCost)
        ]
        for number, stage in enumerate(self._stages):
            assignment = Assignment(Plan(0, 1, 1, specs, 10**6), number)
            stage.prepare(assignment.shard)
            stage.assign(assignment, 0)

    def _loader(self, shares: Shares):
        drafter = PlayedDrafter(self._traces, shares.draft, shares.note) if shares.draft else None
        loaded = Loaded(Played(self._traces), drafter)
        return lambda *_: loaded

    def run(self, concurrency: int | None = None) -> Outcome:
        """Send each request at its time, or keep `concurrency` in flight."""
        for number, trace in enumerate(self._traces[:concurrency]):
            self._submit(number, 1 + trace.request.at)
        self._next = iter(range(concurrency or len(self._traces), len(self._traces)))
        self._post(0, 0, None)
        end_s = np.inf
        while self._events[0][0] < end_s:
            now_s, _, index, message = heapq.heappop(self._events)
            stage = self._stages[index]
            if isinstance(message, list):
                self._perform(index, message, now_s)
            elif message is not None:
                self._perform(index, stage.receive(message, 0, now_s), now_s)
            while stage.wake_s <= now_s:
                effects, not_before_s = stage.advance(now_s)
                if effects:
                    self._post(max(not_before_s, now_s), index, effects)
            if stage.wake_s not in (np.inf, self._wake_s[index]):
                self._wake_s[index] = stage.wake_s
                self._post(stage.wake_s, index, None)
            if not self._left:
                end_s = min(end_s, now_s + 0.5)
        return self.outcome

    def _post(self, at_s, index, message) -> None:
        heapq.heappush(self._events, (at_s, next(self._order), index, message))

    def _submit(self, number: int, at_s: float) -> None:
        trace = self._traces[number]
        sampling = Sampling(trace.request.seed, trace.request.temperature)
        # A copy of a trace has the same output, so it must not find the first in its tenant's history.
        tenant = f"{trace.request.tenant}/{number // self._distinct}"
        job = Job(tenant, tuple(trace.prompt), len(trace.output), sampling)
        self.outcome.sent_s[number] = at_s
        self._post(at_s, 0, Submit(1, number, job, ()))

    def _perform(self, index, effects, now_s) -> None:
        for effect in effects:
            match effect:
                case Forward(message):
                    self._post(
                        self._arrival_s(index, message, now_s), (index + 1) % len(self._stages), message
                    )
                case Announce(status):
                    self.outcome.statuses.append(status)
                case Respond(_, Commits(commits)):
                    for commit in commits:
                        self._commit(commit, now_s)

    def _payload_bytes(self, message) -> int:
        """What the real model's would be."""
        if isinstance(message, Batch):
            return len(message.states) * (PACKED_SHARE if message.pack_by else 1)
        return len(message.verified) * FEEDBACK_BYTES

    def _arrival_s(self, index, message, now_s) -> float:
        windows = message.windows if isinstance(message, Batch) else message.verdicts
        size, profile = self._payload_bytes(message) + len(windows) * WINDOW_BYTES, self._profile
        self._link_free_s[index] = max(now_s, self._link_free_s[index]) + size * 8 / profile.link_mbit_s / 1e6
        delay_s = (profile.hops_ms[index] + self._random.random() * profile.jitter_ms) / 1e3 + HOP_OVERHEAD_S
        self._link_last_s[index] = max(self._link_last_s[index], self._link_free_s[index] + delay_s)
        return self._link_last_s[index]

    def _commit(self, commit, now_s) -> None:
        output = self._traces[commit.ticket].output
        assert list(commit.tokens) == output[commit.offset : commit.offset + len(commit.tokens)]
        self.outcome.arrivals.setdefault(commit.ticket, []).append((now_s, len(commit.tokens)))
        if commit.offset + len(commit.tokens) == len(output):
            self._left -= 1
            if (number := next(self._next, None)) is not None:
                self._submit(number, now_s)
