"""Shares a ring's KV cache between tenants, as their sequences grow.

The first stage grants each sequence pages a little ahead of its text, and sends no row beyond the grant.
So later stages, which have the same capacity, never run out. When the pages do, the newest sequence of the
tenant that holds the most is preempted, as in vLLM: it gives up its pages, waits, and is recomputed from
its committed text, which changes no token.

What must always hold: the grants add up to no more than the capacity.
"""

from collections import Counter
from collections.abc import Callable, Iterator

from relay.backend.footprint import MAX_SEQUENCES
from relay.backend.interface import PAGE_SLOTS
from relay.ring.sequence import Sequence
from relay.ring.stage_cache import pages_for

# Slots granted beyond the text, for drafts: ample while the cache is nearly empty, and otherwise lean.
AMPLE_SLOTS, LEAN_SLOTS = 512, 96
_AMPLE_BELOW = 0.25  # Of the capacity.
# A tenant is preempted only for one that would still hold clearly less. Otherwise the two would keep
# preempting each other.
_CLEARLY_MORE = 1.25
_LARGE_SHARE = 1 / 8  # A tenant with less of the cache is not preempted for a newcomer, which can wait.


class KvBudget:
    def __init__(self, capacity_pages: int, max_sequences: int) -> None:
        self.capacity_pages, self.granted_pages = capacity_pages, 0
        # A minimum grant makes the limit on sequences follow from the limit on pages.
        self._least_pages = -(-capacity_pages // max_sequences)
        self._grants: dict[str, dict[Sequence, int]] = {}  # By tenant, the oldest first.
        self._held: Counter[str] = Counter()

    def held_by(self, tenant: str) -> int:
        return self._held[tenant]

    def slots_of(self, sequence: Sequence) -> int:
        return min(self._pages_of(sequence) * PAGE_SLOTS, sequence.limit_slots)

    def make_room(self, sequence: Sequence) -> list[Sequence] | None:
        """The sequences to preempt so that this one can start, often none. None if it must be refused."""
        pages = self._pages_ahead(sequence, LEAN_SLOTS)
        lacking = self.granted_pages + pages - self.capacity_pages
        if lacking <= 0:
            return []
        ours, held = self._held[sequence.job.tenant] + pages, self._held.copy()
        most = max(_CLEARLY_MORE * ours, _LARGE_SHARE * self.capacity_pages)
        newest_first = {tenant: reversed(grants.items()) for tenant, grants in self._grants.items()}
        victims = []
        while lacking > 0:
            ((tenant, theirs),) = held.most_common(1)
            if theirs <= most:
                return None
            victim, freed = next(newest_first[tenant])
            victims.append(victim)
            held[tenant], lacking = theirs - freed, lacking - freed
        return victims

    @property
    def _ahead_slots(self) -> int:
        is_roomy = self.granted_pages + AMPLE_SLOTS // PAGE_SLOTS < _AMPLE_BELOW * self.capacity_pages
        return AMPLE_SLOTS if is_roomy else LEAN_SLOTS

    def is_short(self, sequence: Sequence) -> bool:
        """Whether `grow` has anything to do, which for most tokens it has not."""
        return self.slots_of(sequence) < min(sequence.reach + self._ahead_slots, sequence.limit_slots)

    def grow(self, sequence: Sequence) -> bool:
        """Grant what its text needs, and slots for its drafts. False if someone must be preempted first."""
        pages = self._pages_of(sequence)
        most = pages + self.capacity_pages - self.granted_pages
        if most < pages_for(len(sequence.text)) or (
            most < self._pages_ahead(sequence, LEAN_SLOTS) and self._is_outweighed(sequence.job.tenant)
        ):
            return False
        if (more := min(self._pages_ahead(sequence, self._ahead_slots), most) - pages) > 0:
            self._grants.setdefault(sequence.job.tenant, {})[sequence] = pages + more
            self._held[sequence.job.tenant] += more
            self.granted_pages += more
        return True

    def victim(self) -> Sequence:
        """Whom to preempt so that another can grow."""
        ((tenant, _),) = self._held.most_common(1)
        return next(reversed(self._grants[tenant]))

    def release(self, sequence: Sequence) -> None:
        tenant = sequence.job.tenant
        pages = self._grants[tenant].pop(sequence)
        self._held[tenant] -= pages
        self.granted_pages -= pages
        if not self._grants[tenant]:
            del self._grants[tenant], self._held[tenant]

    def _is_outweighed(self, tenant: str) -> bool:
        """Whether another tenant holds clearly more. That one is preempted, so that this one can draft."""
        return max(self._held.values(), default=0) > _CLEARLY_MORE * (
            self._held[tenant] + pages_for(LEAN_SLOTS)
        )

    def _pages_of(self, sequence: Sequence) -> int:
        grants = self._grants.get(sequence.job.tenant)
        return grants.get(sequence, 0) if grants else 0

    def _pages_ahead(self, sequence: Sequence, slots: int) -> int:
        wanted = pages_for(min(sequence.reach + slots, sequence.limit_slots))
        return min(max(wanted, self._least_pages), self.capacity_pages)


class Preempted:
    """Preempted sequences, waiting for pages. They hold none, and no stage knows of them."""

    def __init__(self) -> None:
        # By tenant. The newest request is preempted first, so the last entry is the oldest request.
        self._waiting: dict[str, dict[Sequence, None]] = {}

    def __len__(self) -> int:
        return sum(map(len, self._waiting.values()))

    def __iter__(self) -> Iterator[Sequence]:
        return (sequence for waiting in self._waiting.values() for sequence in waiting)

    def __contains__(self, sequence: Sequence) -> bool:
        return sequence in self._waiting.get(sequence.job.tenant, ())

    def bars(self, tenant: str) -> bool:
        """Whether a new request must be refused: a tenant's admitted streams go before its new ones."""
        return tenant in self._waiting or len(self) >= MAX_SEQUENCES

    def add(self, sequence: Sequence) -> None:
        self._waiting.setdefault(sequence.job.tenant, {})[sequence] = None

    def remove(self, sequence: Sequence) -> None:
        del self._waiting[sequence.job.tenant][sequence]
        if not self._waiting[sequence.job.tenant]:
            del self._waiting[sequence.job.tenant]

    def next_of_each(self, held_by: Callable[[str], int]) -> list[Sequence]:
        """Each tenant's oldest request, starting with the tenant that holds the fewest pages."""
        return [next(reversed(self._waiting[tenant])) for tenant in sorted(self._waiting, key=held_by)]
