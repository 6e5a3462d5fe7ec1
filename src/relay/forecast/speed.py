"""How fast a ring decodes with speculation off, from what its layers cost. No I/O.

Streams go round in batches. Later stages merge those that wait, and the first splits them only as far as its
`TokenBudget` says. So the batches are seldom of the best size, and this plays some trips through with that
very budget. journal/relay-plan.md has its errors.
"""

import heapq
from collections import deque
from collections.abc import Sequence
from functools import cache
from random import Random
from typing import NamedTuple

import numpy as np

from relay.backend.footprint import attended_slots, efficient_rows, row_bytes
from relay.forecast.timing import BATCHES, Timings
from relay.model.config import Config
from relay.ring.messages import Cost, Load
from relay.ring.meters.cost_meter import CostMeter
from relay.ring.scheduling.token_budget import TokenBudget

# What a stage's Python adds to a step. The first stage also schedules.
STEP_S, ROW_S, FIRST_STAGES_ROW_S = 0.0006, 0.00001, 0.00005
# What a hop adds to its delay: three threads must wake in turn, and rows are framed, encrypted and sent.
HOP_S, HOP_BYTE_S = 0.003, 1e-8
SPREAD = 0.25  # Of the times of like steps. Without it batches would fall into step, and never wait.
WARMING_TRIPS, TIMED_TRIPS = 15, 50


class Ring(NamedTuple):
    config: Config
    timings: Timings
    ranges: Sequence[range]
    wire_s: float  # Round the whole ring.

    def tokens_per_s(self, streams: int, context: int) -> float:
        """Of each stream."""
        play = _Play(self, streams, context)
        play.trip_s(WARMING_TRIPS)
        return 1 / play.trip_s(TIMED_TRIPS)

    def most_streams(self, tokens_per_s: float, context: int, limit: int) -> int:
        """That each keep this speed. Zero if not even one does."""
        if self.tokens_per_s(limit, context) >= tokens_per_s:
            return limit
        low, high = 0, limit - 1
        while low < high:
            middle = (low + high + 1) // 2
            low, high = (
                (middle, high) if self.tokens_per_s(middle, context) >= tokens_per_s else (low, middle - 1)
            )
        return low

    def step_s(self, layers: range, context: int, rows: int) -> float:
        timings = self.timings
        slots = sum(attended_slots(self.config, layer, context) for layer in layers)
        step_s = STEP_S + rows * ROW_S + len(layers) * _for(rows, timings.layer_s)
        step_s += slots * max(timings.lone_slot_s, rows * timings.slot_s)
        if layers.start == 0:
            step_s += rows * FIRST_STAGES_ROW_S
        if layers.stop == self.config.layers:
            step_s += _for(rows, timings.output_s)
        return step_s

    def hop_s(self, layers: range, rows: int) -> float:
        """From the stage of these layers. The last sends only tokens, and a lone stage nothing."""
        sent_bytes = rows * row_bytes(self.config) * (layers.stop < self.config.layers)
        return self.wire_s / len(self.ranges) + HOP_S * (len(self.ranges) > 1) + sent_bytes * HOP_BYTE_S


class _Batch(NamedTuple):
    serial: int
    rows: int


class _Stage:
    def __init__(self, ring: Ring, layers: range, context: int) -> None:
        self.layers = layers
        self._step_s = cache(lambda rows: ring.step_s(layers, context, rows))
        one_s, most = self._step_s(1), BATCHES[-1]
        self.meter = CostMeter(Cost(one_s, max(self._step_s(most) - one_s, 0) / (most - 1)))
        self.waiting: deque[_Batch] = deque()
        self.free_s, self._random = 0.0, Random(layers.start)

    def merge(self, most_rows: int) -> _Batch:
        serial, rows = self.waiting.popleft()
        while self.waiting and rows + self.waiting[0].rows <= most_rows:
            serial, rows = self.waiting[0].serial, rows + self.waiting.popleft().rows
        return _Batch(serial, rows)

    def run(self, rows: int, now_s: float) -> None:
        step_s = self._step_s(rows) * self._random.gammavariate(SPREAD**-2, SPREAD**2)
        self.meter.observe(rows, step_s)
        self.free_s = now_s + step_s


class _Play:
    """Streams that never end, going round a ring."""

    def __init__(self, ring: Ring, streams: int, context: int) -> None:
        self._ring, self._streams = ring, streams
        self._stages = [_Stage(ring, layers, context) for layers in ring.ranges]
        costs = [stage.meter.cost for stage in self._stages]
        self._budget = TokenBudget(costs, row_bytes(ring.config), 0, efficient_rows(ring.config))
        self._step_rows, self._ready, self._tokens = 0, streams, 0
        # When a batch reaches which stage. One with no rows only wakes it.
        self._events = [(0.0, 0, _Batch(0, 0))]
        self._now_s = 0.0

    def trip_s(self, trips: int) -> float:
        """The mean of the next so many."""
        began_s, self._tokens = self._now_s, 0
        while self._tokens < trips * self._streams:
            self._now_s, at, batch = heapq.heappop(self._events)
            if batch.rows:
                self._arrive(at, batch)
            stage = self._stages[at]
            if stage.free_s <= self._now_s and (stage.waiting if at else self._has_room()):
                self._step(at, stage.merge(self._step_rows) if at else self._schedule())
        return (self._now_s - began_s) * self._streams / self._tokens

    def _arrive(self, at: int, batch: _Batch) -> None:
        if at:
            self._stages[at].waiting.append(batch)
        else:
            loads = tuple(Load(stage.meter.cost) for stage in self._stages)
            self._budget.on_answer(batch.serial, loads, self._now_s)
            self._ready, self._tokens = self._ready + batch.rows, self._tokens + batch.rows

    def _step(self, at: int, batch: _Batch) -> None:
        stage = self._stages[at]
        stage.run(batch.rows, self._now_s)
        arrives_s = stage.free_s + self._ring.hop_s(stage.layers, batch.rows)
        heapq.heappush(self._events, (arrives_s, (at + 1) % len(self._stages), batch))
        self._wake(at, stage.free_s)

    def _has_room(self) -> bool:
        """As the scheduler does, the first stage waits until half a step fits behind those that have left."""
        if not self._ready:
            return False
        self._step_rows = self._budget.step_rows(self._ready)
        lacking = self._step_rows // 2 - self._budget.room(self._step_rows, self._now_s)
        if lacking > 0:
            self._wake(0, self._now_s + lacking * self._budget.row_s)
        return lacking <= 0

    def _wake(self, at: int, at_s: float) -> None:
        heapq.heappush(self._events, (at_s, at, _Batch(0, 0)))

    def _schedule(self) -> _Batch:
        budget = self._budget
        rows = min(self._ready, self._step_rows, budget.even_share(self._streams))
        self._ready -= rows
        budget.on_step(rows, self._now_s)
        return _Batch(budget.on_send(self._now_s), rows)


def _for(rows: int, timed_s: Sequence[float]) -> float:
    """Beyond the largest batch that was timed, each row costs what the last ones did."""
    row_s = max(timed_s[-1] - timed_s[-2], 0) / (BATCHES[-1] - BATCHES[-2])
    return float(np.interp(rows, BATCHES, timed_s)) + max(rows - BATCHES[-1], 0) * row_s
