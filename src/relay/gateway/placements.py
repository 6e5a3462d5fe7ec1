"""Which rings each request is placed on, and which of two placements keeps it. No I/O.

A *placement* is one submission of a request to a ring, named by a *ticket*.

What must always hold: an open record is waiting, or has one placement, or has two on different rings. No
ticket is used twice, so nothing from a placement that has ended can reach its record.
"""

import itertools
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from relay.control import wire
from relay.control.plan import Peer
from relay.gateway.record import Placement, Purpose, Record
from relay.gateway.ring_health import RingHealth
from relay.ring.messages import Cancel, Commit, Submit


class Send(NamedTuple):
    worker: Peer
    message: Submit | Cancel | wire.Ping


class Wake(NamedTuple):
    """The record has news for its reader."""

    record: Record


Effect = Send | Wake


class Placements:
    def __init__(self, rings: dict[int, RingHealth]) -> None:
        self.records: dict[Record, None] = {}  # All that are open.
        self.waiting: dict[Record, None] = {}
        self.by_tenant: Counter[str] = Counter()
        self.disagreements = 0
        self._rings = rings
        self._tickets = itertools.count()

    def add(self, record: Record) -> None:
        self.records[record] = self.waiting[record] = None
        self.by_tenant[record.job.tenant] += 1

    def remove(self, record: Record) -> list[Effect]:
        effects = self._withdraw_all(record)
        if record in self.records:
            del self.records[record]
            self.by_tenant[record.job.tenant] -= 1
            if not self.by_tenant[record.job.tenant]:
                del self.by_tenant[record.job.tenant]
        self.waiting.pop(record, None)
        return effects

    def place(self, record: Record, ring: RingHealth, purpose: Purpose, now_s: float) -> list[Effect]:
        assert len(record.placements) < 2 and all(each.ring != ring.plan.ring for each in record.placements)
        if record.length >= ring.capacity_slots:
            return []
        placement = Placement(record, ring.plan.ring, next(self._tickets), purpose)
        if not record.placements:
            record.advanced_s = now_s
        record.placements.append(placement)
        record.ring = placement.ring
        self.waiting.pop(record, None)
        ring.on_submit(placement)
        room = ring.capacity_slots - len(record.job.prompt)
        job = replace(record.job, max_tokens=min(record.job.max_tokens, room))
        submit = Submit(ring.plan.generation, placement.ticket, job, tuple(record.tokens))
        return [Send(ring.first_stage, submit)]

    def withdraw(self, placement: Placement) -> list[Effect]:
        """Cancel a placement. If it was the record's only one, the record waits for another."""
        self._end(placement)
        return [Send(self._rings[placement.ring].first_stage, Cancel(placement.ticket))]

    def withdraw_from(self, ring: RingHealth) -> list[Effect]:
        return [effect for placement in list(ring.placements.values()) for effect in self.withdraw(placement)]

    def commit(self, placement: Placement, commit: Commit, now_s: float) -> list[Effect]:
        record = placement.record
        if not record.agrees_with(commit):
            self.disagreements += 1  # The client already has different tokens, so this placement is useless.
            return self.withdraw(placement)
        is_level = commit.offset + len(commit.tokens) >= len(record.tokens)
        record.extend(commit, now_s)
        placement.has_answered = True
        if record.is_complete:
            self._end(placement)  # Its first stage has ended it too.
            return [*self.remove(record), Wake(record)]
        if record.length >= self._rings[placement.ring].capacity_slots:
            return [*self.withdraw(placement), Wake(record)]  # It may go on in a larger ring.
        if len(record.placements) > 1 and is_level:
            return [*self._settle(record, placement, now_s), Wake(record)]
        return [Wake(record)]

    def _settle(self, record: Record, leader: Placement, now_s: float) -> list[Effect]:
        """Choose between a record's two placements, now that `leader` has brought the latest token."""
        first, second = record.placements
        if leader is second:
            return self.withdraw(first)
        if second.purpose == "recover" and not self._rings[first.ring].is_being_left:
            return self.withdraw(second)  # A false alarm.
        if not second.has_answered:
            return []
        # The second has shown that its ring has the pages, but it will always be a trip behind. Starting it
        # afresh just as a token has come costs the stream one trip, as any rejected draft does.
        return self._withdraw_all(record) + self.place(record, self._rings[second.ring], "hand over", now_s)

    def _withdraw_all(self, record: Record) -> list[Effect]:
        return [effect for placement in list(record.placements) for effect in self.withdraw(placement)]

    def _end(self, placement: Placement) -> None:
        record = placement.record
        record.placements.remove(placement)
        self._rings[placement.ring].on_end(placement.ticket)
        if record.placements:
            record.ring = record.placements[0].ring
        else:
            self.waiting[record] = None
