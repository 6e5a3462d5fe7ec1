"""Enforces `--max-queue-s`: how long each request has waited behind others, until a ring begins its prefill.

Nothing is forecast. A request that has waited a quarter of the bound is *late*, and its tenant's new requests
are refused meanwhile. So a flood is turned away at once, and only by its own delay.

Each lane has a clock, which stands still while no ring serves. So requests reach the bound in the order in
which they came, and a tick looks only at those that have.
"""

from collections import Counter, OrderedDict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from typing import get_args

from relay.placement.record import Lane, Record, Ring
from relay.placement.timing import HEARTBEAT_S, Timing


@dataclass(slots=True)
class _Waits:
    """One lane's requests, the oldest first, each with the clock's reading as it came."""

    clock_s: float = 0
    fresh: OrderedDict[Record, float] = field(default_factory=OrderedDict)
    late: OrderedDict[Record, float] = field(default_factory=OrderedDict)
    is_in_order: bool = True  # One that has waited at another coordinator is older than those before it.

    def put_in_order(self) -> None:
        for among in () if self.is_in_order else (self.fresh, self.late):
            for record in sorted(among, key=among.__getitem__):
                among.move_to_end(record)
        self.is_in_order = True

    def add(self, record: Record, came_s: float, among: OrderedDict[Record, float]) -> None:
        self.is_in_order &= came_s >= next(reversed(among.values()), came_s) - HEARTBEAT_S
        among[record] = came_s

    def over(self, limit_s: float, among: OrderedDict[Record, float]) -> Iterator[Record]:
        self.put_in_order()
        return takewhile(lambda record: self.clock_s - among[record] >= limit_s, among)


class QueueBound:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._lanes: dict[Lane, _Waits] = {lane: _Waits() for lane in get_args(Lane)}
        self._late: Counter[str] = Counter()  # By tenant.
        self._ticked_s = 0.0

    def __contains__(self, record: Record) -> bool:
        waits = self._lanes[record.queue]
        return record in waits.fresh or record in waits.late

    def refuses(self, tenant: str) -> bool:
        return tenant in self._late

    def waited_s(self, record: Record) -> float:
        waits = self._lanes[record.queue]
        return max(waits.clock_s - waits.fresh.get(record, waits.late.get(record, waits.clock_s)), 0)

    def add(self, record: Record, now_s: float, waited_s: float = 0) -> None:
        """One that is here already begins its wait again."""
        self.discard(record)
        waits = self._lanes[record.queue]
        waits.add(record, waits.clock_s + self._elapsed_s(now_s) - waited_s, waits.fresh)

    def discard(self, record: Record) -> None:
        waits, tenant = self._lanes[record.queue], record.job.tenant
        waits.fresh.pop(record, None)
        if waits.late.pop(record, None) is not None:
            self._late[tenant] -= 1
            if not self._late[tenant]:
                del self._late[tenant]

    def tick(self, working: Sequence[Ring], now_s: float, hiccups_s: float) -> None:
        """The rings went on serving others through this gateway's `hiccups_s`, which `now_s` leaves out."""
        elapsed_s, self._ticked_s = self._elapsed_s(now_s) + hiccups_s, now_s
        for lane, waits in self._lanes.items():
            waits.clock_s += elapsed_s * min((_pace(lane, ring) for ring in working), default=0)

    def _elapsed_s(self, now_s: float) -> float:
        """Since the last tick. A gateway that has stood still has served nobody else either."""
        return 0 if now_s - self._ticked_s > self._timing.straggle_s else now_s - self._ticked_s

    def newly_late(self) -> list[Record]:
        """The caller is to `mark_late`, `add` or `discard` each."""
        return [
            each for waits in self._lanes.values() for each in waits.over(self._timing.late_s, waits.fresh)
        ]

    def mark_late(self, record: Record) -> None:
        waits = self._lanes[record.queue]
        waits.add(record, waits.fresh.pop(record), waits.late)
        self._late[record.job.tenant] += 1

    def expired(self) -> list[Record]:
        limit_s = self._timing.queue_limit_s
        return [each for waits in self._lanes.values() for each in waits.over(limit_s, waits.late)]


def _pace(lane: Lane, ring: Ring) -> float:
    """Of a lane's clock. It is slower while the ring prefills a prompt of over `longest_turn_s`."""
    if lane == "short" or not ring.status.prompts:
        return 1
    tokens = ring.status.prompts[0].tokens
    return ring.work_s(tokens, tokens) / reading_s if (reading_s := ring.reading_s(tokens, tokens)) else 1
