"""Which rings each request is placed on, and which of two placements keeps it.

What must always hold: a record has at most two placements, on different rings. The *tickets* that name them
are never used twice, so nothing from a placement that has ended can reach its record.
"""

import itertools
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from relay.cluster.plan import Peer
from relay.fields import MAX_SECONDS
from relay.placement.record import Lane, Placement, Record, Ring
from relay.placement.states import Purpose
from relay.ring.messages import Cancel, Commit, Submit

MOVE_ROWS = 128  # A move is charged this much more, for the tokens that it computes twice.


class Send(NamedTuple):
    worker: Peer
    message: Submit | Cancel


class Wake(Struct, frozen=True, gc=False):
    """The record has news for its reader."""

    record: Record


Effect = Send | Wake


class Placements:
    def __init__(self) -> None:
        self.lost: dict[Record, None] = {}  # They have begun, and are on no ring.
        self.disagreements = 0
        self._tickets = itertools.count()

    def place(self, record: Record, ring: Ring, purpose: Purpose, lane: Lane, now_s: float) -> Effect:
        assert len(record.placements) < 2 and all(each.ring is not ring for each in record.placements)
        job, placement = record.job, Placement(record, ring, next(self._tickets), purpose, lane, now_s)
        record.placements.append(placement)
        record.hedged_at = len(record.tokens) if purpose == "hedge" else record.hedged_at
        self.lost.pop(record, None)
        rows = record.rows_missing_on(ring)
        ring.placements[placement.ticket], ring.unreported[placement] = placement, rows
        ring.streams[job.tenant] += 1
        ring.is_unused = False
        _charge(placement, rows + len(job.prediction) + len(job.sampling.logit_bias))  # It must read those.
        job = replace(job, max_tokens=min(job.max_tokens, ring.slots - len(job.prompt)))
        can_wait = (purpose, lane) == ("recover", "spare")
        waited_s = min(record.waited_for_pages_s(now_s), MAX_SECONDS) if len(record.placements) == 1 else 0
        lacks_pages = purpose == "recover" and not record.has_pages_on(ring)
        submit = Submit(
            ring.plan.generation, placement.ticket, job, tuple(record.tokens), can_wait, waited_s, lacks_pages
        )
        return Send(ring.first_stage, submit)

    def hold(self, placement: Placement) -> None:
        """It waits for pages on its ring. Meanwhile it must not keep smaller requests from being sent."""
        ring = placement.ring
        ring.waiting[placement] = None
        ring.unreported.pop(placement, None)
        ring.owed_s[placement.lane].pop(placement, None)

    def admit(self, placement: Placement, cached_tokens: int, now_s: float) -> None:
        record, ring = placement.record, placement.ring
        if placement in ring.waiting:
            del ring.waiting[placement]
            placement.placed_s = now_s
        # A mended ring's first stage may recall rows that its new stage lacks.
        missing = record.rows_missing_on(ring) if record.last and record.last.number == ring.number else 0
        if not placement.has_answered:
            _charge(placement, max(record.length - cached_tokens, missing))
        placement.is_admitted = True
        if not record.last:
            record.last, record.advanced_s = ring, now_s

    def withdraw(self, placement: Placement) -> list[Effect]:
        self._end(placement)
        return [Send(placement.ring.first_stage, Cancel(placement.ticket))]

    def withdraw_all(self, record: Record) -> list[Effect]:
        return [effect for placement in list(record.placements) for effect in self.withdraw(placement)]

    def commit(self, placement: Placement, commit: Commit, now_s: float) -> list[Effect]:
        record, ring = placement.record, placement.ring
        if commit.offset != len(record.tokens) and not record.agrees_with(commit):
            self.disagreements += 1  # The client already has different tokens, so this placement is useless.
            return self.withdraw(placement)
        is_ahead = commit.offset + len(commit.tokens) > len(record.tokens)
        record.cached_tokens = record.cached_tokens if record.tokens else commit.cached_tokens
        record.extend(commit, now_s)
        if not placement.has_answered:
            placement.has_answered, record.last = True, ring
            record.rings.append(ring.number)
            ring.owed_s[placement.lane].pop(placement, None)
        record.has_tentative_tokens = not commit.tokens
        if not commit.tokens:  # They are tentative. It is not stalled, but its reader has nothing new.
            record.advanced_s = now_s
            return []
        job, made = record.job, len(record.tokens)
        # If it has only filled this ring, a larger one may go on.
        if made == job.max_tokens or len(job.prompt) + made >= ring.slots:
            return [*self.withdraw_all(record), Wake(record)]
        if len(record.placements) > 1 and is_ahead:
            return [*self._settle(record, placement, now_s), Wake(record)]
        return [Wake(record)]

    def _settle(self, record: Record, leader: Placement, now_s: float) -> list[Effect]:
        """Choose between a record's two placements, now that `leader` has brought a new token."""
        first, second = record.placements
        if leader is second:
            return self.withdraw(first)
        if (
            second.purpose == "hedge"
            and first.ring.has_just_hung_up(now_s)
            and record.length < second.ring.slots
        ):
            # The token had passed the stage before it died. The hedge starts afresh, or it would be behind.
            effects = [*self.withdraw(second), self.place(record, second.ring, "hedge", "spare", now_s)]
            record.placements[-1].is_counted = second.is_counted
            return effects
        if second.purpose == "hedge" and not first.ring.is_being_left:
            record.hedged_at = None  # A false alarm.
            return self.withdraw(second)
        if not second.has_answered or record.length >= second.ring.slots:
            return []
        # The second has shown that its ring has the pages, but it will always be a trip behind. Starting it
        # afresh just as a token has come costs the stream one trip, as any rejected draft does.
        return [*self.withdraw_all(record), self.place(record, second.ring, "move", "spare", now_s)]

    def _end(self, placement: Placement) -> None:
        record, ring = placement.record, placement.ring
        record.placements.remove(placement)
        del ring.placements[placement.ticket]
        ring.streams[record.job.tenant] -= 1
        if not ring.streams[record.job.tenant]:
            del ring.streams[record.job.tenant]
        ring.unreported.pop(placement, None)
        ring.waiting.pop(placement, None)
        ring.owed_s[placement.lane].pop(placement, None)
        if record.last and not record.placements:
            self.lost[record] = None


def _charge(placement: Placement, rows: int) -> None:
    ring, rows = placement.ring, rows + MOVE_ROWS * (placement.purpose == "move")
    ring.owed_s[placement.lane][placement] = ring.work_s(rows, placement.record.length)
