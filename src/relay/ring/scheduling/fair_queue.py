"""Tenants take turns at something, in proportion to their weights: start-time fair queueing. No I/O.

A tenant's *tag* is the work that it has been given, over its weight. The tenant with the lowest goes next. A
newcomer's tag is that of the last to be served, so it has saved nothing up, but passes those who flood.

What must always hold: tenants that keep waiting get work in proportion to their weights, to within one item
each. No call visits every tenant or item, but to forget idle tenants once their number has doubled.
"""

from bisect import bisect_left, insort
from collections.abc import Container, Hashable, Iterator, KeysView
from dataclasses import dataclass, field
from itertools import count
from typing import Generic, TypeVar

Item = TypeVar("Item", bound=Hashable)
Rank = tuple[float, ...]  # The lowest goes first.

_FEW_IDLE = 64


@dataclass(slots=True)
class _Tenant(Generic[Item]):
    name: str
    weight: float
    tag: float
    serial: int  # Among equal tags, the earliest goes first.
    items: list[tuple[Rank, Item]] = field(default_factory=list)  # Sorted.
    head_start: float = 0  # Until its first turn.

    @property
    def turn(self) -> tuple[float, int, str]:
        return self.tag - self.head_start, self.serial, self.name


class FairQueue(Generic[Item]):
    def __init__(self) -> None:
        self._tenants: dict[str, _Tenant[Item]] = {}  # Those that are waiting.
        self._turns: list[tuple[float, int, str]] = []  # Theirs, sorted.
        self._weight = 0.0  # Theirs, together.
        self._items: dict[Item, tuple[_Tenant[Item], Rank]] = {}
        self._idle_tags: dict[str, float] = {}  # Or a tenant with one item at a time would always go next.
        self._most_idle = _FEW_IDLE
        self._served_tag = self._newcomers_tag = 0.0
        self._serials = count()

    def __len__(self) -> int:
        return len(self._items)

    def __contains__(self, item: Item) -> bool:
        return item in self._items

    @property
    def tenants(self) -> KeysView[str]:
        return self._tenants.keys()

    def count_of(self, tenant: str) -> int:
        return len(self._tenants[tenant].items) if tenant in self._tenants else 0

    def add(
        self, item: Item, tenant: str, weight: float = 1, priority: Rank = (), head_start: float = 0
    ) -> None:
        """`priority` orders a tenant's own items, and then their arrival does. Its latest weight holds.

        A tenant that was not waiting has its first turn earlier by `head_start`, and no later turn.
        """
        assert weight > 0 and item not in self._items, weight
        if (own := self._tenants.get(tenant)) is None:
            tag = max(self._idle_tags.pop(tenant, 0), self._newcomers_tag)
            own = self._tenants[tenant] = _Tenant(tenant, 0, tag, next(self._serials), head_start=head_start)
            insort(self._turns, own.turn)
        self._weight, own.weight = self._weight + weight - own.weight, weight
        rank = (*priority, next(self._serials))
        insort(own.items, (rank, item))
        self._items[item] = own, rank

    def discard(self, item: Item) -> None:
        if item not in self._items:
            return
        own, rank = self._items.pop(item)
        del own.items[bisect_left(own.items, (rank,))]
        if not own.items:
            del self._tenants[own.name], self._turns[bisect_left(self._turns, own.turn)]
            self._weight = self._weight - own.weight if self._tenants else 0
            self._remember(own)

    def head(self, but_tenants: Container[str] = (), but_items: Container[Item] = ()) -> Item | None:
        """Whose turn it is. It stays in the queue."""
        return next((item for item in self._by_tenant(but_tenants) if item not in but_items), None)

    def _by_tenant(self, but_tenants: Container[str]) -> Iterator[Item]:
        for _, _, name in self._turns:
            if name not in but_tenants:
                yield from (item for _, item in self._tenants[name].items)

    def serve(self, item: Item, work: float) -> None:
        """It has had a turn, of this much work. It stays until it is discarded."""
        own = self._items[item][0]
        self._served_tag = max(self._served_tag, own.tag)  # One that was passed over saves nothing up either.
        # Or endless newcomers would all have one tag, and starve every tenant that had been served once. This
        # is half the pace of an even share, so that in a steady queue it is the served tag that leads.
        drift = work / (2 * max(self._weight, own.weight))
        self._newcomers_tag = max(self._newcomers_tag + drift, self._served_tag)
        self._retag(own, self._served_tag + work / own.weight)

    def pop(self) -> Item:
        """Serve and discard the head, where every item is the same work."""
        item = next(self._by_tenant(()))
        self.serve(item, 1)
        self.discard(item)
        return item

    def charge(self, tenant: str, work: float) -> None:
        """For work that a waiting tenant has had out of turn. A refund, negative, passes no newcomer."""
        if own := self._tenants.get(tenant):
            self._retag(own, max(own.tag + work / own.weight, min(own.tag, self._newcomers_tag)))

    def _retag(self, own: _Tenant[Item], tag: float) -> None:
        del self._turns[bisect_left(self._turns, own.turn)]
        own.tag, own.serial, own.head_start = tag, next(self._serials), 0
        insort(self._turns, own.turn)

    def _remember(self, idle: _Tenant[Item]) -> None:
        """Use counts against a tenant only for as long as others have been waiting."""
        if not self._tenants:
            return self._idle_tags.clear()
        self._idle_tags[idle.name] = idle.tag
        if len(self._idle_tags) > self._most_idle:
            self._idle_tags = {
                name: tag for name, tag in self._idle_tags.items() if tag > self._newcomers_tag
            }
            self._most_idle = 2 * len(self._idle_tags) + _FEW_IDLE
