"""Sequences that are waiting for pages of the KV cache, and who may pass them.

Tenants share the cache by size (`kv_budget`), which would starve a large request: it needs many pages at
once, and each that came free would go to a small one. So a waiter that is *overdue* has a *claim*.

While a claimant could not start anyway, because large sequences that came before it are still running, small
requests go on passing it. Once only those that are much smaller or came later are in its way, the claim is
*pressing*: nothing else starts, and the pages that come free add up. If that takes longer than `DRAIN_S`,
those in its way are preempted. Small requests wait out both that and the claimant's turn.

Each tenant's oldest waiter has a claim on that tenant. Only the oldest of them all has one on the whole ring,
and only if its tenant holds less than it needs. So a flood keeps out nobody but its own tenant.

What must always hold: a waiter holds no page, and no later stage knows of it. Only a token renews its age.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING

from relay.backend.footprint import MAX_SEQUENCES
from relay.ring.scheduling.kv_budget import MUCH_SMALLER, KvBudget

if TYPE_CHECKING:  # It needs Numba, which a front does without.
    from relay.ring.sequence import Sequence

OVERDUE_S = 5.0
DRAIN_S = 4.0  # The cache stands emptier and emptier meanwhile, and those in the way are cheap to recompute.


@dataclass(slots=True)
class Claim:
    sequence: Sequence
    is_on_ring: bool = False
    pressing_from_s: float = math.inf


class PageWaiters:
    def __init__(self, kv: KvBudget) -> None:
        self._kv = kv
        # By tenant. The newest request is preempted first, so the last entry is the oldest request.
        self._preempted: dict[str, dict[Sequence, None]] = {}
        self._all: dict[Sequence, None] = {}  # Also those that were overdue as they came, and have not begun.
        self._claims: dict[str, Claim] = {}  # By tenant, the oldest first.
        self._on_ring: Claim | None = None
        self._giving_way_s: dict[Sequence, float] = {}  # Since when.

    def __len__(self) -> int:
        return len(self._all)

    def __iter__(self) -> Iterator[Sequence]:
        return iter(self._all)

    def __contains__(self, sequence: Sequence) -> bool:
        return sequence in self._all

    def bars(self, sequence: Sequence) -> bool:
        """Whether a new request may not start now. A tenant's admitted streams go before its new ones."""
        return (
            sequence.job.tenant in self._preempted or len(self) >= MAX_SEQUENCES or self._is_behind(sequence)
        )

    def has_place_for(self, sequence: Sequence, now_s: float) -> bool:
        """Whether a request that cannot start is to wait here. Others wait at their gateways."""
        tenant, waited_s = sequence.job.tenant, now_s - sequence.waiting_from_s
        if not waited_s or len(self) >= MAX_SEQUENCES:
            return False
        own = [each for each in self._all if each.job.tenant == tenant]
        if sequence.has_output:
            if own and tenant not in self._preempted:
                return True  # Or one of its tenant's that has not begun would go first.
            own = list(self._preempted.get(tenant, ()))
        return waited_s >= OVERDUE_S and all(sequence.waiting_from_s < each.waiting_from_s for each in own)

    def add(self, sequence: Sequence, *, has_run: bool) -> None:
        self._all[sequence] = None
        if has_run:
            self._preempted.setdefault(sequence.job.tenant, {})[sequence] = None

    def remove(self, sequence: Sequence) -> None:
        del self._all[sequence]
        self._giving_way_s.pop(sequence, None)
        tenant = sequence.job.tenant
        if sequence in (own := self._preempted.get(tenant, {})):
            del own[sequence]
            if not own:
                del self._preempted[tenant]
        if (claim := self._claims.get(tenant)) and claim.sequence is sequence:
            del self._claims[tenant]
            self._on_ring = None if claim is self._on_ring else self._on_ring

    def next_to_start(self, now_s: float) -> Iterator[tuple[Sequence, Claim | None]]:
        """The claimants, and then each tenant's oldest preempted request, from the tenant that holds least.

        The caller removes each that it starts, before it asks for the next.
        """
        self._renew_claims(now_s)
        claims = {claim.sequence: claim for claim in self._claims.values()}
        tenants = sorted(self._preempted, key=self._kv.held_by)
        for sequence in {**claims, **{next(reversed(self._preempted[each])): None for each in tenants}}:
            if not self._is_behind(sequence):
                yield sequence, claims.get(sequence)

    def forced_out(self, claim: Claim, now_s: float) -> list[Sequence] | None:
        """Whom to preempt for a claimant, if it has waited long enough for them to end."""
        return self._in_the_way(claim) if now_s - claim.pressing_from_s >= DRAIN_S else None

    def _renew_claims(self, now_s: float) -> None:
        before, self._claims, self._on_ring = self._claims, {}, None
        overdue = (each for each in self._all if now_s - each.waiting_from_s >= OVERDUE_S)
        for sequence in sorted(overdue, key=lambda each: each.waiting_from_s):
            tenant = sequence.job.tenant
            if tenant in self._claims or self._gives_way(sequence, now_s):
                continue
            old = before.get(tenant)
            claim = self._claims[tenant] = old if old and old.sequence is sequence else Claim(sequence)
            is_on_ring = not self._on_ring and self._kv.held_by(tenant) < self._kv.pages_to_start(sequence)
            since_s = min(claim.pressing_from_s, now_s) if is_on_ring == claim.is_on_ring else now_s
            claim.is_on_ring, self._on_ring = is_on_ring, claim if is_on_ring else self._on_ring
            claim.pressing_from_s = math.inf if self._in_the_way(claim) is None else since_s

    def _gives_way(self, sequence: Sequence, now_s: float) -> bool:
        """A tenant's admitted streams go before its new ones, but only for one turn each."""
        if sequence in (admitted := self._preempted.get(sequence.job.tenant, (sequence,))):
            return False
        since_s = self._giving_way_s.setdefault(sequence, now_s)
        return any(each.waiting_from_s <= since_s for each in admitted)

    def _in_the_way(self, claim: Claim) -> list[Sequence] | None:
        """Those that would have to give way for it to start, newest first. None if that would not do."""
        claimant, kv = claim.sequence, self._kv
        pages, victims = kv.pages_to_start(claimant), list["Sequence"]()
        lacking = pages - kv.free_pages
        for sequence, held in kv.preemptible(None if claim.is_on_ring else claimant.job.tenant):
            if lacking <= 0:
                break
            if MUCH_SMALLER * held <= pages or _came_after(sequence, claimant):
                victims.append(sequence)
                lacking -= held
        return victims if lacking <= 0 else None

    def _is_behind(self, sequence: Sequence) -> bool:
        """Whether an older waiter's claim keeps it from starting."""
        pages = self._kv.pages_to_start
        return any(
            claim.sequence.waiting_from_s < sequence.waiting_from_s
            and (claim.pressing_from_s < math.inf or MUCH_SMALLER * pages(sequence) > pages(claim.sequence))
            for claim in (self._on_ring, self._claims.get(sequence.job.tenant))
            if claim
        )


def _came_after(sequence: Sequence, claimant: Sequence) -> bool:
    """A stream that was resumed came before its own tenant's requests that have not begun."""
    is_senior = (
        sequence.was_resumed and not claimant.has_output and sequence.job.tenant == claimant.job.tenant
    )
    return sequence.waiting_from_s > claimant.waiting_from_s and not is_senior
