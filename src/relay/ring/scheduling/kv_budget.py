"""Shares a ring's KV cache between tenants, as their sequences grow.

The first stage grants each sequence pages a little ahead of its text, and sends no row beyond the grant.
So later stages, which have the same capacity, never run out. When the pages do, the newest sequence of the
tenant that holds the most for its weight is preempted, as in vLLM: it waits, and is recomputed from
its committed text, which changes no token. One that has had to claim its pages (`page_waiters`) is
*protected* for a turn, or the next small request would take them back.

A prompt that is slow to prefill *lends* the pages that it has yet to reach, so chats need not wait for it.

What must always hold: the grants, less what may be lent, add up to no more than the capacity.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from relay.backend.interface import PAGE_SLOTS, pages_for
from relay.ring.messages import Job

if TYPE_CHECKING:  # It needs Numba, which a front does without.
    from relay.ring.sequence import Sequence

# Slots granted beyond the text, for drafts: ample while the cache is nearly empty, and otherwise lean.
AMPLE_SLOTS, LEAN_SLOTS = 512, 96
_MOST_LEAN_SHARE = 0.2  # Of the capacity. In a tiny cache, more would keep all but one sequence waiting.
_CHAT_SLOTS = 2048 + LEAN_SLOTS  # No longer text starts on borrowed pages.
_AMPLE_PAGES = AMPLE_SLOTS // PAGE_SLOTS
_AMPLE_BELOW = 0.25  # Of the capacity.
# A tenant is preempted only for one that would still hold clearly less. Otherwise the two would keep
# preempting each other.
_CLEARLY_MORE = 1.25
_LARGE_SHARE = 1 / 8  # A tenant with less of the cache is not preempted for a newcomer, which can wait.
MUCH_SMALLER = 2
TURN_S = 8.0  # From its first token.


class KvBudget:
    def __init__(self, capacity_pages: int, max_sequences: int) -> None:
        self.capacity_pages, self.granted_pages = capacity_pages, 0
        # A minimum grant makes the limit on sequences follow from the limit on pages.
        self._least_pages = -(-capacity_pages // max_sequences)
        self._lean_slots = min(LEAN_SLOTS, int(_MOST_LEAN_SHARE * capacity_pages * PAGE_SLOTS))
        self._grants: dict[str, dict[Sequence, int]] = {}  # By tenant, the oldest first.
        self._held: Counter[str] = Counter()
        self._weights: dict[str, float] = {}  # Each tenant's latest.
        self._running: dict[Sequence, None] = {}  # The oldest first.
        self._protected: dict[Sequence, tuple[float, float]] = {}  # From when, and its first token.
        self._unreached: dict[Sequence, int] = {}  # The pages that each may lend.

    @property
    def free_pages(self) -> int:
        return self.capacity_pages - self.granted_pages

    @property
    def unused_pages(self) -> int:
        """Those that are free or may be borrowed. While it is negative, someone must be preempted."""
        return self.free_pages + sum(self._unreached.values())

    def lend(self, sequence: Sequence, kept_pages: int) -> None:
        self._unreached[sequence] = max(self._pages_of(sequence) - max(kept_pages, self._least_pages), 0)

    def stop_lending(self, sequence: Sequence) -> None:
        self._unreached.pop(sequence, None)

    def _may_borrow(self, pages: int) -> bool:
        """One that is nearly as large as the lender would be prefilled in vain."""
        is_small = any(MUCH_SMALLER * pages <= self._pages_of(each) for each in self._unreached)
        return is_small and pages <= min(self.unused_pages, self._pages_for(_CHAT_SLOTS))

    def pages_to_start(self, sequence: Sequence) -> int:
        return self._pages_for(min(sequence.reach + self._lean_slots, sequence.total))

    def protect(self, sequence: Sequence, now_s: float) -> None:
        self._protected[sequence] = now_s, math.inf

    def end_turns(self, waiters: Iterable[Sequence], now_s: float) -> None:
        """A large waiter would evict all of its pages. So before one, a turn is as long as its prefill."""
        for sequence, (from_s, advanced_s) in list(self._protected.items()):
            if advanced_s == math.inf and sequence.has_advanced:
                self._protected[sequence] = from_s, now_s
            elif (turn_s := now_s - advanced_s) >= TURN_S:
                rivals = (MUCH_SMALLER * self.pages_to_start(w) > self._pages_of(sequence) for w in waiters)
                if turn_s >= advanced_s - from_s or not any(rivals):
                    del self._protected[sequence]

    def preemptible(self, tenant: str | None) -> Iterator[tuple[Sequence, int]]:
        """A tenant's sequences or everyone's, newest first, with their pages."""
        for sequence in reversed(self._running if tenant is None else self._grants.get(tenant, {})):
            if sequence not in self._protected:
                yield sequence, self._pages_of(sequence)

    def _preemptible_pages(self) -> Counter[str]:
        held = self._held.copy()
        for sequence in self._protected:
            held[sequence.job.tenant] -= self._pages_of(sequence)
        return held

    def held_by(self, tenant: str) -> float:
        """For its weight."""
        return self._held[tenant] / self._weights.get(tenant, 1)

    def _largest(self, held: Counter[str]) -> tuple[str, float]:
        """The tenant that holds the most for its weight, and how much that is."""
        shares = ((tenant, pages / self._weights[tenant]) for tenant, pages in held.items())
        return max(shares, key=lambda each: each[1], default=("", 0))

    def slots_of(self, sequence: Sequence) -> int:
        return min(self._pages_of(sequence) * PAGE_SLOTS, sequence.limit_slots)

    def make_room(self, sequence: Sequence) -> list[Sequence] | None:
        """The sequences to preempt so that this one can start, often none. None if it must be refused."""
        pages = self.pages_to_start(sequence)
        lacking = pages - self.free_pages
        if lacking <= 0 or self._may_borrow(pages):
            return []
        ours, held = self._held[sequence.job.tenant] + pages, self._preemptible_pages()
        most = max(_CLEARLY_MORE * ours, _LARGE_SHARE * self.capacity_pages) / sequence.job.weight
        newest_first = {tenant: self.preemptible(tenant) for tenant in self._grants}
        victims = []
        while lacking > 0:
            tenant, theirs = self._largest(held)
            if theirs <= most:
                return None
            victim, freed = next(newest_first[tenant])
            victims.append(victim)
            held[tenant], lacking = held[tenant] - freed, lacking - freed
        return victims

    def _wanted_slots(self, sequence: Sequence) -> int:
        """Only a tree's branches go past its last token, and the last free pages are not for those."""
        is_roomy = self.granted_pages + _AMPLE_PAGES < _AMPLE_BELOW * self.capacity_pages
        most = sequence.limit_slots if self.free_pages >= _AMPLE_PAGES else sequence.total
        return min(sequence.reach + (AMPLE_SLOTS if is_roomy else self._lean_slots), most)

    def is_short(self, sequence: Sequence) -> bool:
        """Whether `grow` has anything to do, which for most tokens it has not."""
        return self.slots_of(sequence) < self._wanted_slots(sequence)

    def grow(self, sequence: Sequence) -> bool:
        """Grant what its text needs, and slots for its drafts. False if someone must be preempted first."""
        pages = self._pages_of(sequence)
        most = pages + self.unused_pages
        if most < pages_for(len(sequence.text)) or (
            most < self.pages_to_start(sequence) and self._is_outweighed(sequence.job)
        ):
            return False
        if (more := min(self._pages_for(self._wanted_slots(sequence)), most) - pages) > 0:
            self._grants.setdefault(sequence.job.tenant, {})[sequence] = pages + more
            self._running[sequence], self._weights[sequence.job.tenant] = None, sequence.job.weight
            self._held[sequence.job.tenant] += more
            self.granted_pages += more
        return True

    def victim(self) -> Sequence:
        """Whom to preempt so that another can grow."""
        tenant, pages = self._largest(self._preemptible_pages())
        return next(self.preemptible(tenant))[0] if pages else next(reversed(self._running))

    def release(self, sequence: Sequence) -> None:
        tenant = sequence.job.tenant
        pages = self._grants[tenant].pop(sequence)
        del self._running[sequence]
        self._protected.pop(sequence, None)
        self.stop_lending(sequence)
        self._held[tenant] -= pages
        self.granted_pages -= pages
        if not self._grants[tenant]:
            del self._grants[tenant], self._held[tenant], self._weights[tenant]

    def _is_outweighed(self, job: Job) -> bool:
        """Whether another tenant holds clearly more. That one is preempted, so that this one can draft."""
        ours = (self._held[job.tenant] + pages_for(self._lean_slots)) / job.weight
        return self._largest(self._preemptible_pages())[1] > _CLEARLY_MORE * ours

    def _pages_of(self, sequence: Sequence) -> int:
        grants = self._grants.get(sequence.job.tenant)
        return grants.get(sequence, 0) if grants else 0

    def _pages_for(self, slots: int) -> int:
        return min(max(pages_for(slots), self._least_pages), self.capacity_pages)
