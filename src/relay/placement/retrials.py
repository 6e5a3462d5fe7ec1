"""Finds the tenant that keeps bringing a ring down with new requests, and hangs up before any is found out.

From outside, such a sender looks just like a client that gives up at every failure. Only the request itself
can tell them apart. So once a tenant has left cases open at several failures, what it next abandons is
*retried*: the gateway runs it a little further, for no reader, and `isolation` judges it like any other.

What must always hold: a tenant is barred here only for a request of its own that was found guilty. So bad
luck costs it nothing, and callers with no name are not a tenant.
"""

from collections import deque
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from relay.placement.record import Record

RETRIED_AFTER = 2  # Earlier failures at which the tenant left other requests' cases open.
RETRIAL_TOKENS = 32  # Drafts reach the fatal token well before the output does.
MAX_RUNNING, MAX_DUE = 8, 256  # All of a tenant's clients may give up at once, and it is no ring's main work.
MEMORY_S = 3600.0
TENANT_BARRED_S = 600.0  # Its innocent requests are refused too, so none is barred for longer.
MAX_TENANTS = 4096
_MARKS = 8


class Mark(NamedTuple):
    """A request that ended with its case open."""

    digest: int  # Of its job.
    generation: int  # That of the failure.
    is_guilty: bool
    at_s: float


@dataclass(slots=True)
class _History:
    marks: deque[Mark] = field(default_factory=lambda: deque(maxlen=_MARKS))  # One for each failure.
    barred_until_s: float = 0


class Retrials:
    def __init__(self) -> None:
        self.running: dict[Record, int] = {}  # With their jobs' digests.
        self._due: dict[int, Record] = {}  # By their jobs' digests, the oldest first.
        self._tenants: dict[str, _History] = {}  # The latest to be marked last.

    def barred_until_s(self, tenant: str) -> float:
        return history.barred_until_s if (history := self._tenants.get(tenant)) else 0

    def on_case_left(self, record: Record, mark: Mark) -> None:
        """The same job again is no news: `isolation` keeps its case."""
        tenant = record.job.tenant
        history = self._tenants.pop(tenant, _History())
        self._tenants[tenant] = history
        if len(self._tenants) > MAX_TENANTS:
            del self._tenants[next(iter(self._tenants))]
        recent = [each for each in history.marks if mark.at_s - each.at_s < MEMORY_S]
        others = [e for e in recent if e.digest != mark.digest and e.generation != mark.generation]
        if mark.is_guilty and (record in self.running or any(each.is_guilty for each in others)):
            history.barred_until_s = mark.at_s + TENANT_BARRED_S
        elif (
            not mark.is_guilty and len(others) >= RETRIED_AFTER and record.last and record not in self.running
        ):
            # One that never began has only the case of an earlier copy, and no place to go on from.
            self._due[mark.digest] = record
        if len(self._due) > MAX_DUE:
            del self._due[next(iter(self._due))]
        if mark.is_guilty or len(others) == len(recent):
            history.marks.append(mark)

    def take_due(self, passing_over: Container[str], now_s: float) -> list[Record]:
        """New records, which go on from where the abandoned ones stood."""
        free = [digest for digest, record in self._due.items() if record.job.tenant not in passing_over]
        taken = [self._due.pop(digest) for digest in free[: MAX_RUNNING - len(self.running)]]
        return [_continued(each, now_s) for each in taken if self.barred_until_s(each.job.tenant) <= now_s]


def _continued(record: Record, now_s: float) -> Record:
    job = replace(record.job, max_tokens=min(record.job.max_tokens, len(record.tokens) + RETRIAL_TOKENS))
    return Record(
        job, list(record.tokens), now_s, now_s, record.room_slots, is_accepted=True, last=record.last
    )
