"""Finds the request that keeps bringing a ring down, whatever the cause, and spares the others. No I/O.

A request's work is a function of its tokens, so one that kills a stage does so at about the same token each
time. One that is on a ring for two failures, with hardly a token between, is a *suspect*. A ring's suspects
are placed again in a few groups, and then one by one, while other streams run. Progress clears them.

A long prompt can meet failure after failure by bad luck. So the only suspect at a failure is merely
*accused*, and for a while none is placed. If the ring fails even so, all are cleared. The accused is guilty
only if the ring works without it, and fails soon after it is back. All are cleared too when the ring, with no
request on it, falls silent for a while and answers again: its machines are starved, or its links drop.

A case is about one place in a job's output, and outlives its request. A job that is sent again is a suspect
as it nears that place, and a failure anywhere else is no evidence. For a tenant that varies its jobs, see
`offenders`.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from relay.placement.offenders import MEMORY_S, Offenders
from relay.placement.record import Record

SUSPECT_AFTER = 2  # Failures.
CLEARING_TOKENS = 8  # One would not do: drafts reach the fatal token early, so the output creeps up to it.
# Suspects who met a failure together are split into so many groups. Two failures are usually bad luck, and
# the first groups must all fit in one recovery. Together, the two splits still find one suspect among 64.
FIRST_GROUPS, LATER_GROUPS = 4, 16
FEW = 6  # So few go one by one from the start: a second split would cost a failure, and save little time.
# After a third failure, a harmful request has usually crept as far as it can. So one that makes this many
# tokens need not keep the next waiting until it is cleared.
PASSING_TOKENS = 2
SOON = 2.0  # A failure is the same again if it comes within this many times as long as the last took...
AWAY = 2 * SOON  # ...and the ring must first have worked for this many times as long without the accused.
MIN_EXPOSURE_S = 0.5
FAILING_S = 1.5  # A ring has failed this soon after its last answer. The outage that follows is no exposure.
MAX_CLOSED_CASES, MAX_ANSWERED, MAX_ABANDONED = 4096, 256, 256  # Beyond these, the oldest is forgotten.
BARRED_S, BARRED_GROWTH = 20.0, 10  # The first time, and how many times longer for each time after.
UNREAD_TOKENS = 32  # A trial with no reader runs this far. Drafts reach the fatal token before the output.
MAX_UNREAD = 256  # Such trials run together, as their requests did, so that all soon free their pages.


@dataclass(slots=True)
class _Case:
    """A request at its latest failure."""

    failures: int
    failed_s: float
    ring: int
    generation: int
    tokens: int
    exposure_s: float  # How long it had been there without a token.
    rivals: int  # The suspects with as many failures that it is to be told from, itself included.
    next_bar_s: float
    back_s: float | None = None  # If it is accused, when it may be placed again.
    is_accused: bool = False
    barred_until_s: float = 0  # If found guilty. It may have been unlucky, so it is then tried again.

    def lies_ahead_of(self, record: Record) -> bool:
        return len(record.tokens) <= self.tokens - CLEARING_TOKENS

    def has_expired(self, now_s: float) -> bool:
        was_convicted = self.next_bar_s > BARRED_S
        return not was_convicted and now_s - self.failed_s >= MEMORY_S

    @property
    def group_size(self) -> int:
        groups = FIRST_GROUPS if self.failures == SUSPECT_AFTER else LATER_GROUPS
        return 1 if self.rivals <= FEW else math.ceil(self.rivals / groups)


class Isolation:
    def __init__(self) -> None:
        self.offenders = Offenders()
        self.unread: dict[Record, int] = {}  # Trials that go on with no reader, with their jobs' digests.
        self._cases: dict[Record, _Case] = {}
        self._closed: dict[int, _Case] = {}  # By their jobs' digests, the oldest first.
        self._abandoned: dict[int, Record] = {}  # Likewise. Their trials are to go on.
        self._answered: dict[Record, _Case] = {}  # The oldest first.
        self._unproven: set[Record] = set()
        # By the ring on which they met their latest failure.
        self._tentative: dict[int, list[Record]] = {}
        self._accused: dict[int, Record] = {}

    def is_suspect(self, record: Record) -> bool:
        """A suspect must not be placed on two rings at once."""
        if self._failures(record) < SUSPECT_AFTER:
            return False
        return (case := self._cases[record]).is_accused or not case.lies_ahead_of(record)

    def turn(self, record: Record) -> int:
        """Among lost streams, the lowest goes first.

        Groups follow each other, so new suspects begin at once. Those that have failed again are likelier to
        break the ring, and wait until they would catch nobody else half recovered.
        """
        if record in self.unread:
            return 3
        failures = self._failures(record)
        return 0 if failures == SUSPECT_AFTER else 1 if failures < SUSPECT_AFTER else 2

    @property
    def held_tenants(self) -> set[str]:
        """Those whose unread trial has failed again. Their new requests could spoil the evidence."""
        return {record.job.tenant for record in self.unread if self.is_suspect(record)}

    def resume_abandoned(self, now_s: float) -> list[Record]:
        """New records, with no reader. There is none for a job that its client has sent again."""
        resumed, held = [], self.held_tenants
        due = [digest for digest, record in self._abandoned.items() if record.job.tenant not in held]
        for digest in due[: MAX_UNREAD - len(self.unread)]:
            record = _continued(self._abandoned.pop(digest), now_s)
            if not self.is_barred(record, now_s) and digest not in self.unread.values():
                self.reopen(record, now_s)
            if record in self._cases:
                self.unread[record] = digest
                resumed.append(record)
        return resumed

    def is_barred(self, record: Record, now_s: float) -> bool:
        return now_s < self.offenders.barred_until_s(record.job.tenant)

    def may_place(self, record: Record, has_working_ring: bool, now_s: float) -> bool:
        """Ask when it has no placement, and a ring would take it. Its wait here is not a stall."""
        if not has_working_ring and (record in self._unproven or self.is_suspect(record)):
            return False
        self._unproven.discard(record)
        if not self.is_suspect(record):
            return True
        case = self._cases[record]
        if accused := self._accused_on(case.ring):
            case.back_s = case.back_s or now_s + AWAY * case.exposure_s
            return record is accused and now_s >= case.back_s
        placed = (each for each in self._tentative.get(case.ring, ()) if each.placements)
        group = [each for each in placed if self.is_suspect(each) and not self._is_passing(each)]
        if len(group) >= min(self._cases[each].group_size for each in (record, *group)):
            return False
        self._tentative[case.ring] = [*group, record]
        return True

    def clear(self, ring: int) -> None:
        """It fails without its suspects."""
        self._cases = {record: case for record, case in self._cases.items() if case.ring != ring}

    def on_false_start(self, present: Sequence[Record]) -> None:
        """A generation has ended that was never seen to work. That proves nothing, so let the next one."""
        self._unproven.update(present)

    def on_failure(
        self, ring: int, generation: int, present: Sequence[Record], worked_s: float, now_s: float
    ) -> list[Record]:
        """A generation that last worked at `worked_s` has failed. Returns the guilty.

        It may be reported several times, and a twin that stays down is no new failure.
        """
        if (away := self._accused_on(ring)) and away not in present and not away.placements:
            accusal = self._cases[away]
            if accusal.generation != generation and worked_s > accusal.failed_s:
                self.clear(ring)
        present = [r for r in present if r not in self._cases or self._cases[r].generation != generation]
        for record in present:
            if record in self._cases and self._cases[record].lies_ahead_of(record):
                del self._cases[record]
        met = self._regroup(ring, present)
        suspects = [record for record in present if self._failures(record)]
        suspects = [record for record in suspects if not self._is_passing(record)] or suspects
        for record in present:
            before = self._cases[record] if (failures := self._failures(record)) else None
            bar_s = before.next_bar_s if before else BARRED_S
            exposure_s = max(min(now_s, worked_s + FAILING_S) - _exposed_since_s(record), MIN_EXPOSURE_S)
            tokens, rivals = len(record.tokens), met[failures + 1]
            case = _Case(failures + 1, now_s, ring, generation, tokens, exposure_s, rivals, bar_s)
            if not before and self.offenders.has_harmed(record.job.tenant, now_s):
                case.failures = SUSPECT_AFTER
            if before and suspects == [record] and failures >= SUSPECT_AFTER:
                self._accused[ring], case.is_accused = record, True
                was_away = before.is_accused and before.back_s is not None
                if was_away and exposure_s <= SOON * before.exposure_s:
                    case.barred_until_s, case.next_bar_s = now_s + bar_s, BARRED_GROWTH * bar_s
            self._cases[record] = case
        guilty = [record for record in present if self._cases[record].barred_until_s]
        for each in guilty:
            self.offenders.on_harmful(each.job.tenant, _digest(each), now_s, had_hung_up=each in self.unread)
        return guilty

    def _regroup(self, ring: int, present: Sequence[Record]) -> Counter[int]:
        """How many will have each count of failures. Those who still wait for a trial join the newcomers."""
        met, here = Counter(self._failures(record) + 1 for record in present), set(present)
        absent = (case for each, case in self._cases.items() if each not in here and self.is_suspect(each))
        waiting = [case for case in absent if case.ring == ring and case.failures in met]
        met.update(case.failures for case in waiting)
        for case in waiting:
            case.rivals = max(case.rivals, met[case.failures])
        return met

    def _is_passing(self, record: Record) -> bool:
        """Of one that has a case."""
        case = self._cases[record]
        is_settled = case.failures > SUSPECT_AFTER and not case.is_accused
        return is_settled and len(record.tokens) >= case.tokens + PASSING_TOKENS

    def on_answered(self, record: Record) -> None:
        """A whole answer clears it, unless the ring fails just afterwards: a ring runs on past a stop."""
        if self._failures(record):
            self._answered[record] = self._cases.pop(record)
        if len(self._answered) > MAX_ANSWERED:
            del self._answered[next(iter(self._answered))]

    def on_close(self, record: Record) -> None:
        if self._failures(record) and not record.is_complete:
            case = self._closed[_digest(record)] = self._cases[record]
            if self._is_abandoned(record, case) and self.offenders.on_hang_up(
                record.job.tenant, _digest(record), case.generation, case.failed_s
            ):
                self._abandoned[_digest(record)] = record
        if len(self._closed) > MAX_CLOSED_CASES:
            del self._closed[next(iter(self._closed))]
        if len(self._abandoned) > MAX_ABANDONED:
            del self._abandoned[next(iter(self._abandoned))]
        self._cases.pop(record, None)
        self.unread.pop(record, None)
        self._unproven.discard(record)

    def _is_abandoned(self, record: Record, case: _Case) -> bool:
        """Whether its client left between a failure and a token. One that never ran cannot go on."""
        is_undecided = not case.barred_until_s and len(record.tokens) <= case.tokens
        has_hung_up = not record.failure and record not in self.unread
        return is_undecided and has_hung_up and record.last is not None

    def is_convicted(self, record: Record, now_s: float) -> bool:
        """Whether the same job has been found guilty, and is still barred."""
        case = self._closed.get(_digest(record)) if self._closed else None
        return bool(case and now_s < case.barred_until_s)

    def reopen(self, record: Record, now_s: float) -> None:
        """Take up the case that the same job left, if any. Only `on_close` puts it down again."""
        if record in self._answered:
            self._open(record, self._answered.pop(record))
        elif self._closed and (case := self._closed.get(digest := _digest(record))):
            if now_s < case.barred_until_s:
                return
            del self._closed[digest]
            if not case.has_expired(now_s):
                self._open(record, case)

    def _open(self, record: Record, case: _Case) -> None:
        self._cases[record] = case
        if case.is_accused:
            self._accused[case.ring] = record

    def _accused_on(self, ring: int) -> Record | None:
        record = self._accused.get(ring)
        case = self._cases[record] if record and self.is_suspect(record) else None
        return record if case and case.is_accused and case.ring == ring else None

    def _failures(self, record: Record) -> int:
        case = self._cases.get(record)
        return case.failures if case and len(record.tokens) < case.tokens + CLEARING_TOKENS else 0


def _exposed_since_s(record: Record) -> float:
    """Tentative tokens are made again after each failure, so like a long prompt they are all one exposure."""
    since_s = record.deadline.from_s if record.has_tentative_tokens else record.advanced_s
    return max([since_s, *(placement.placed_s for placement in record.placements)])


def _continued(record: Record, now_s: float) -> Record:
    """One whose prompt was not yet being read cannot have come far."""
    further = UNREAD_TOKENS if record.is_accepted else CLEARING_TOKENS
    job = replace(record.job, max_tokens=min(record.job.max_tokens, len(record.tokens) + further))
    return Record(
        job, list(record.tokens), now_s, now_s, record.room_slots, is_accepted=True, last=record.last
    )


def _digest(record: Record) -> int:
    return hash((record.job.tenant, record.job.prompt, record.job.sampling))
