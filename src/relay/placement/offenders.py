"""The one rule for tenants: two harmful jobs in ten minutes bar it for ten minutes. No I/O.

A sender that hung up at each failure would never have a job found harmful, and it looks just like a client
that gives up. Only the request can tell them apart. So once a tenant has hung up at one failure, hanging up
at another does not end that request's trial. If that is found harmful, so is the first taken to have been.

What must always hold: bad luck bars nobody, and callers with no name are not a tenant.
"""

from typing import NamedTuple

MEMORY_S = BARRED_S = 600.0
MAX_TENANTS = 4096


class _Seen(NamedTuple):
    first: set[int]
    latest_s: float


class _Repeats:
    """Whether a tenant has done a thing on two occasions that have nothing in common, within `MEMORY_S`."""

    def __init__(self) -> None:
        self._seen: dict[str, _Seen] = {}  # The latest last.

    def has_seen(self, tenant: str, now_s: float) -> bool:
        return bool(tenant) and tenant in self._seen and now_s - self._seen[tenant].latest_s < MEMORY_S

    def note(self, tenant: str, occasion: set[int], now_s: float) -> bool:
        first = self._seen[tenant].first if self.has_seen(tenant, now_s) else occasion
        self._seen.pop(tenant, None)
        self._seen[tenant] = _Seen(first, now_s)
        if len(self._seen) > MAX_TENANTS:
            del self._seen[next(iter(self._seen))]
        return first.isdisjoint(occasion)


class Offenders:
    def __init__(self) -> None:
        self.bars, self.last_barred = 0, ""  # For a metric, and the log.
        self._harms, self._hang_ups = _Repeats(), _Repeats()
        self._barred_until_s: dict[str, float] = {}

    def barred_until_s(self, tenant: str) -> float:
        return self._barred_until_s.get(tenant, 0)

    def has_harmed(self, tenant: str, now_s: float) -> bool:
        return self._harms.has_seen(tenant, now_s)

    def on_harmful(self, tenant: str, job_digest: int, now_s: float, *, had_hung_up: bool) -> None:
        if self._harms.note(tenant, {job_digest}, now_s) or had_hung_up:
            lasting = {name: until_s for name, until_s in self._barred_until_s.items() if until_s > now_s}
            self._barred_until_s = lasting | {tenant: now_s + BARRED_S}
            self.bars, self.last_barred = self.bars + 1, tenant

    def on_hang_up(self, tenant: str, job_digest: int, generation: int, now_s: float) -> bool:
        """At that generation's failure. Returns whether the request's trial is to go on without it."""
        return self._hang_ups.note(tenant, {job_digest, generation}, now_s)
