"""Fronts' state machines over cells that only count their streams, in virtual time."""

from collections import Counter
from collections.abc import Sequence
from random import Random

from relay.backend.interface import Sampling
from relay.control.node_config import PoolConfig
from relay.front.streams.coordinator_table import Home, Spec
from relay.front.streams.dispatcher import Front
from relay.front.streams.pending_requests import HeldStream
from relay.gateway.protocol.messages import Standing
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.pool_load import PoolLoad
from relay.placement.timing import HEARTBEAT_S
from relay.ring.messages import Job


def conversation(number: int, tokens: int) -> Job:
    return Job("tenant", (number, *[0] * (tokens - 1)), 10, Sampling(0), opening=1)


class PaperCells:
    def __init__(self, rings: Sequence[int], fronts: int = 4) -> None:
        self.rings = {str(number): count for number, count in enumerate(rings)}  # Those that serve.
        self.fronts = {Front(Home(FrontTiming())): Spec("weights=a", 2**31) for _ in range(fronts)}
        self.streams, self.now_s, self._rng = Counter[str](), 0.0, Random(0)
        self._open: dict[HeldStream, tuple[Front, str]] = {}
        node_config = [
            PoolConfig(cell, "a", ("a",), ("coordinator",), 4 * count) for cell, count in self.rings.items()
        ]
        for front, spec in self.fronts.items():
            front.table.follow(node_config, {"a": spec}, self.now_s)
            front.table.wake(self.now_s)
        self.tick()

    def tick(self) -> None:
        self.now_s += HEARTBEAT_S
        for front, spec in self.fronts.items():
            front.tick(self.now_s)
            for cell in front.table.linked:
                load = PoolLoad(self.rings[cell.order.id], self.streams[cell.order.id])
                front.receive(
                    cell.coordinators["coordinator"], [Standing(spec.fingerprint, load=load)], self.now_s
                )

    def serve(self, jobs: Sequence[Job], at_once: int) -> list[str]:
        """The cell of each. They come through any front, and each lasts for about ten seconds."""
        cells = []
        for number, job in enumerate(jobs):
            front, spec = self._rng.choice([*self.fronts.items()])
            front.open(stream := HeldStream((), job, [], since_s=self.now_s, spec=spec), self.now_s)
            assert stream.cell
            cells.append(cell := stream.cell.order.id)
            self._open[stream] = front, cell
            self.streams[cell] += 1
            if len(self._open) > at_once:
                front, cell = self._open.pop(oldest := next(iter(self._open)))
                front.close(oldest)
                self.streams[cell] -= 1
            if number % (at_once // 100) == 0:
                self.tick()
        return cells

    @property
    def imbalance(self) -> float:
        """The busiest cell's streams for each ring, over the mean."""
        mean = self.streams.total() / sum(self.rings.values())
        return max(self.streams[cell] / rings for cell, rings in self.rings.items()) / mean
