"""What every stage but the first has in common: it acts only on the batches that reach it."""

import math

from relay.ring.cache import Cache
from relay.ring.gauge import Gauge
from relay.ring.intake import Intake
from relay.ring.machine import Effect, Step
from relay.ring.messages import Batch, Cost, Verdicts


class LaterStage:
    wake_s = math.inf

    def __init__(self, generation: int, cache: Cache, cost: Cost) -> None:
        self._generation, self._cache = generation, cache
        self._gauge = Gauge(cost)
        self._intake = Intake(generation, cache, self._gauge)

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        self._intake.put(message, now_s)
        return []

    def follow_up(self) -> Step:
        return Step()

    def tick(self, now_s: float) -> list[Effect]:
        return []
