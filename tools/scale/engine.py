"""A stage that computes nothing. It stands for a worker's `Engine`, and for that engine's `StageRunner`.

Empty batches go round the ring, as in one that is idle. Streams get their tokens at a set pace, and only
while those batches come back. No page is kept, so a prompt costs nothing and is never found cached.
"""

import asyncio
import heapq
import itertools
import math
import time
from collections.abc import Callable
from dataclasses import dataclass

from relay.backend.interface import pages_for
from relay.backend.nan_guard import NanGuard
from relay.control.wire import ToStage
from relay.placement.timing import HEARTBEAT_S
from relay.ring import messages as ring
from relay.ring.interface import Announce, Effect, Forward, GatewayId, Respond
from relay.store.files import FileIndex
from relay.worker.assignment import Assignment, Shard
from tools.scale.options import Pace
from tools.scale.tokens import answer, first_token

TRIP_S = 0.2  # Until a stream's first token.
STEP_S = 0.025  # Between one sending of tokens and the next.
BATCHES_APART_S = 0.25  # A real ring that is idle sends one at every heartbeat.
BROKEN_AFTER_S = 0.5  # With no batch back.
SETTLED_S = 1.5


@dataclass(slots=True)
class Stream:
    seed: int
    tokens: list[int]
    sent: int
    pages: int
    since_s: float


@dataclass(frozen=True)
class BusyRing:
    stages: list[str]  # Its workers' names.
    seeds: list[int]  # Of its streams.
    settled: list[int]  # Of those that have tokens, and have been here for `SETTLED_S`.


class HollowEngine:
    task = loaded = store = failed_layer = None

    def __init__(self, pace: Pace) -> None:
        self.nan_guard, self.files = NanGuard(), FileIndex(0)
        self.perform: Callable[[list[Effect]], None] = lambda _: None
        self.streams: dict[tuple[GatewayId, int], Stream] = {}  # With their tickets.
        self._pace, self._numbers, self._batch_s = pace, itertools.count(), 0.0
        self._assigned = asyncio.Event()
        self._ours: Assignment | None = None
        self._has_layers = False
        self._due: list[tuple[float, int, GatewayId, int, Stream]] = []  # A heap.
        self._answered, self._answered_s, self._tick_s = 0, -math.inf, 0.0

    @property
    def idle(self) -> bool:
        return not self.streams

    @property
    def busy_ring(self) -> BusyRing | None:
        """Only a first stage has streams."""
        if not (self._ours and self.streams):
            return None
        stages = [stage.worker.name for stage in self._ours.plan.stages]
        streams, before_s = self.streams.values(), time.monotonic() - SETTLED_S
        settled = [each.seed for each in streams if each.sent and each.since_s < before_s]
        return BusyRing(stages, [each.seed for each in streams], settled)

    def holds(self, shard: Shard | None) -> bool:
        return self._has_layers

    def on_disk(self, answer: object) -> None:
        """It stores nothing."""

    def assign(self, ours: Assignment | None, shard: Shard | None) -> None:
        if not (ours and self._ours and ours.plan.generation == self._ours.plan.generation):
            self.streams, self._answered, self._answered_s = {}, 0, -math.inf
        self._ours, self._has_layers = ours, self._has_layers or shard is not None
        self._assigned.set()

    def disconnect(self, source: GatewayId) -> None:
        self.streams = {key: stream for key, stream in self.streams.items() if key[0] != source}

    def deliver(self, message: ToStage, source: GatewayId) -> None:
        ours = self._ours
        match message:
            case ring.Submit() if ours and ours.stage == 0 and message.generation == ours.plan.generation:
                self._admit(message, source)
            case ring.Submit():
                self.perform([Respond(source, ring.Admission(message.ticket, "stale"))])
            case ring.Cancel():
                self.streams.pop((source, message.ticket), None)
            case ring.Lookup():
                self.perform([Respond(source, ring.Cached(message.name, 0))])
            case ring.Batch() if ours and message.generation == ours.plan.generation:
                self._pass_on(ours, message.serial, message.loads)
            case ring.Verdicts() if ours and message.generation == ours.plan.generation:
                self._on_answer(message.loads)

    async def run(self) -> None:
        while True:
            while self._ours and self._ours.stage == 0:
                self._step(self._ours, time.monotonic())
                await asyncio.sleep(STEP_S if self.streams else HEARTBEAT_S)
            self._assigned.clear()
            await self._assigned.wait()

    def _step(self, ours: Assignment, now_s: float) -> None:
        if is_whole := now_s - self._answered_s < BROKEN_AFTER_S:
            self._commit(now_s)
        if now_s >= self._tick_s:
            self._tick_s = now_s + HEARTBEAT_S - STEP_S / 2
            self._answered += is_whole
            if now_s >= self._batch_s:
                self._batch_s = now_s + BATCHES_APART_S
                self._pass_on(ours, next(self._numbers), ())
            self.perform([Announce(self._status(ours))])

    def _admit(self, submit: ring.Submit, source: GatewayId) -> None:
        job, seed = submit.job, submit.job.sampling.seed
        tokens = answer(first_token(job.prompt), seed, job.max_tokens)
        pages = pages_for(len(job.prompt) + job.max_tokens)
        stream = Stream(seed, tokens, len(submit.committed), pages, time.monotonic())
        self.streams[source, submit.ticket] = stream
        self._wait(time.monotonic() + TRIP_S, source, submit.ticket, stream)
        self.perform([Respond(source, ring.Admission(submit.ticket, "admitted"))])

    def _wait(self, until_s: float, source: GatewayId, ticket: int, stream: Stream) -> None:
        heapq.heappush(self._due, (until_s, next(self._numbers), source, ticket, stream))

    def _commit(self, now_s: float) -> None:
        commits: dict[GatewayId, list[ring.Commit]] = {}
        while self._due and self._due[0][0] <= now_s:
            due_s, _, source, ticket, stream = heapq.heappop(self._due)
            if self.streams.get((source, ticket)) is not stream:
                continue
            tokens = tuple(stream.tokens[stream.sent : stream.sent + self._pace.tokens_at_once])
            commits.setdefault(source, []).append(ring.Commit(ticket, stream.sent, tokens))
            stream.sent += len(tokens)
            if stream.sent < len(stream.tokens):  # Time that was lost is not made up.
                self._wait(max(due_s, now_s - 2 * STEP_S) + self._pace.interval_s, source, ticket, stream)
            else:
                del self.streams[source, ticket]
        self.perform([Respond(source, ring.Commits(tuple(each))) for source, each in commits.items()])

    def _pass_on(self, ours: Assignment, serial: int, loads: tuple[ring.Load, ...]) -> None:
        generation, loads = ours.plan.generation, (*loads, ring.Load(ours.spec.cost))
        if len(ours.plan.stages) == 1:
            self._on_answer(loads)
        elif len(loads) == len(ours.plan.stages):
            self.perform([Forward(ring.Verdicts(generation, serial, (), (), b"", (), loads))])
        else:
            self.perform([Forward(ring.Batch(generation, serial, time.monotonic(), 0, (), b"", loads=loads))])

    def _on_answer(self, loads: tuple[ring.Load, ...]) -> None:
        self._answered_s, self._loads = time.monotonic(), loads

    def _status(self, ours: Assignment) -> ring.RingStatus:
        return ring.RingStatus(
            ours.plan.ring,
            ours.plan.generation,
            sequences=len(self.streams),
            reserved_pages=sum(stream.pages for stream in self.streams.values()),
            capacity_pages=ours.plan.capacity_pages,
            spare=0.6,
            trip_s=TRIP_S,
            idle_trip_s=TRIP_S,
            answered=self._answered,
            longest_step_s=0.1,
            usual_step_s=0.03,
            loads=self._loads if self._answered else (),
            drafter="none, as this ring is hollow",
        )
