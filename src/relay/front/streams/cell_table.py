"""The pools in a front's node config: which of them it has links to, and in which each stream should run.

A *cell* is one of several pools that give the same tokens. A conversation hashes to an order of the cells,
the same on every front, and runs in the first that has the least against it. See journal/cells.md.

What must always hold: the cells of one spec's streams all have that spec's fingerprint.
"""

import math
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from typing import NamedTuple, TypeVar

from relay.control.node_config import PoolConfig
from relay.front.streams.coordinator_table import Coordinator, CoordinatorTable, Home, Spec
from relay.placement.affinity import by_weight
from relay.placement.router import PREFILL_WEIGHT, SLACK_STREAMS

CROWDED_RATIO = 1.1  # Of a cell's streams for each ring, over the mean. `SLACK_STREAMS` more are allowed.
CHEAP_TOKENS = 1024  # So short a text loses little by leaving its cache.

Choice = TypeVar("Choice")


class Wish(NamedTuple):
    """What bears on the choice of a stream's cell."""

    conversation: bytes
    tokens: int
    is_popular: bool  # Many streams open as it does, so each cell may as well have that prefix.
    tried: Container[CoordinatorTable]  # Since its last token.
    is_running: bool = False  # It would pass the requests that wait there.


class CellDrawbacks(NamedTuple):
    """What counts against a cell, for one stream, gravest first."""

    is_unreachable: bool
    is_down: bool
    is_too_small: bool
    was_tried: bool
    is_unnamed: bool  # It is coming up, or retiring.
    is_full: bool  # The wait for a place is longer than a prefill elsewhere is worth.
    is_late: bool  # Its coordinator cannot keep up.
    is_crowded: bool  # It has more than its share, and this stream has little to lose.

    @property
    def has_room(self) -> bool:
        return not any(self._replace(is_unnamed=False, is_late=False, is_crowded=False))


class CellTable:
    def __init__(self, home: Home) -> None:
        self.home = home
        # By id. A question goes to the first that will do: our own coordinator's, and not one soon to close.
        self.cells: dict[str, CoordinatorTable] = {}
        self.linked: list[CoordinatorTable] = []
        self._serving: dict[Spec, list[CoordinatorTable]] = {}
        self._mean_streams: dict[Spec, float] = {}  # For each ring.
        self._busy_s = -math.inf

    def follow(self, pools: Sequence[PoolConfig], specs: Mapping[str, Spec], now_s: float) -> None:
        """`specs` are those that have been loaded, by their replicas."""
        known, self.cells = self.cells, {}
        is_change = bool(known) or any(spec.is_settled for spec in specs.values())
        own = self.home.address
        for pool in sorted(pools, key=lambda each: (own not in each.coordinators, not each.names)):
            if spec := specs.get(pool.replica):
                if (cell := known.get(pool.id)) is None or cell.spec is not spec:
                    cell = CoordinatorTable(PoolConfig(pool.id, pool.replica), spec, self.home)
                    self.wake(now_s)  # Its caches may be the largest, and so set the context.
                if is_change and pool.names and not cell.order.names:
                    cell.named_s = now_s
                if all(each.names for each in pools):
                    cell.lacks_spares_until_s = min(
                        cell.lacks_spares_until_s, now_s + self.home.timing.stall_s
                    )
                else:
                    cell.lacks_spares_until_s = math.inf
                self.cells[pool.id], cell.order, spec.names = cell, pool, pool.names or spec.names
        self.regroup()

    def regroup(self) -> None:
        """Call when a spec has settled its fingerprint."""
        specs = dict.fromkeys([*(cell.spec for cell in self.cells.values()), *self._serving])
        self._serving = {
            spec: [each for each in self.cells.values() if _serves(each, spec)] for spec in specs
        }

    def forget(self, spec: Spec) -> None:
        """It has left the node config, and its last request has ended."""
        self._serving.pop(spec, None)

    def serving(self, spec: Spec | None) -> list[CoordinatorTable]:
        """With no spec, those that can be asked about keys and the like."""
        return self._serving.get(spec, []) if spec else self.linked

    def wake(self, now_s: float) -> None:
        """Call while any cell may be needed."""
        self._busy_s = now_s

    def tick(self, in_use: Container[CoordinatorTable], now_s: float) -> None:
        """An idle front has links to one cell of each spec that serves, however many there are."""
        is_awake, wanted = now_s - self._busy_s < self.home.timing.idle_s, set[CoordinatorTable]()
        for spec, cells in self._serving.items():
            for cell in (each for each in cells if each.spec is spec):
                wanted.add(cell)
                if not is_awake and (cell.is_dialling(now_s) or cell.is_up(now_s)):
                    break
        wanted.update(
            cell for cell in self.linked if cell in in_use and self.cells.get(cell.order.id) is cell
        )
        for cell in self.linked:
            if cell not in wanted:
                cell.unlink()
        self.linked = [cell for cell in self.cells.values() if cell in wanted]
        for cell in self.linked:
            cell.tick(now_s)
        self._mean_streams.clear()

    def choose(self, cells: Sequence[CoordinatorTable], wish: Wish, now_s: float) -> CoordinatorTable:
        weights = {cell.order.id: cell.order.machines for cell in cells}
        in_order = (self.cells[each] for each in by_weight(wish.conversation, weights))
        return _first_with_least(in_order, lambda cell: self.drawbacks(cell, wish, now_s))

    def drawbacks(self, cell: CoordinatorTable, wish: Wish, now_s: float) -> CellDrawbacks:
        """One that is only now being dialled is hoped to be well, unless it is new."""
        is_known, load = cell.is_coming_up(now_s) or not cell.is_dialling(now_s), cell.load
        share = CROWDED_RATIO * self._streams_a_ring(cell.spec, now_s) + SLACK_STREAMS
        has_little_to_lose = wish.is_popular or wish.tokens < CHEAP_TOKENS
        wait_s = load.wait_for(is_running=wish.is_running)
        return CellDrawbacks(
            is_unreachable=is_known and cell.best(now_s) is None,
            is_down=is_known and not cell.is_up(now_s),
            is_too_small=0 < cell.most_slots <= wish.tokens,
            was_tried=cell in wish.tried,
            is_unnamed=not cell.order.names,
            is_full=wait_s > self.home.timing.lag_s + prefill_s(cell, wish.tokens),
            is_late=cell.is_late,
            is_crowded=has_little_to_lose and load.streams + cell.unreported > share * load.rings > 0,
        )

    def _streams_a_ring(self, spec: Spec, now_s: float) -> float:
        if spec not in self._mean_streams:
            up = [cell for cell in self.serving(spec) if cell.is_up(now_s)]
            rings = sum(cell.load.rings for cell in up)
            self._mean_streams[spec] = sum(cell.load.streams + cell.unreported for cell in up) / max(rings, 1)
        return self._mean_streams[spec]

    def are_all_late(self, now_s: float) -> bool:
        """Of those that are up. While only some are, new streams go to the others."""
        return {cell.is_late for cell in self.linked if cell.is_up(now_s)} == {True}

    def cache_slots(self, spec: Spec) -> list[int]:
        """Of each ring that sets the context, as last heard."""
        return [slots for cell in self.serving(spec) if cell.standing for slots in cell.standing.cache_slots]

    def regrown_slots(self, spec: Spec) -> int:
        return max((cell.standing.regrown_slots for cell in self.serving(spec) if cell.standing), default=0)

    def ring_count(self, spec: Spec) -> int:
        return sum(cell.standing.rings for cell in self.serving(spec) if cell.standing)


def coordinator_to_ask(
    cells: Iterable[CoordinatorTable], now_s: float, *, is_about_model: bool
) -> Coordinator | None:
    """About a model, one that can vouch for its context."""
    if not (coordinators := [coordinator for cell in cells if (coordinator := cell.best(now_s))]):
        return None
    if is_about_model:
        return min(coordinators, key=lambda each: (not each.cell.is_up(now_s), -each.cell.most_slots))
    return _first_with_least(coordinators, lambda each: each.cell.drawbacks(each, now_s))


def prefill_s(cell: CoordinatorTable, tokens: int) -> float:
    """What it is worth, not to compute so many again."""
    return PREFILL_WEIGHT * tokens * cell.load.row_s


def _serves(cell: CoordinatorTable, spec: Spec) -> bool:
    """A spec's successor does too, if it differs only in what decides no token."""
    other = cell.spec
    has_same_tokens = spec.is_settled and other.is_settled and spec.fingerprint == other.fingerprint
    return other is spec or (has_same_tokens and not set(cell.order.names).isdisjoint(spec.names))


def _first_with_least(choices: Iterable[Choice], drawbacks: Callable[[Choice], tuple[bool, ...]]) -> Choice:
    """As `min`, but it looks no further than one with none."""
    seen = {}
    for choice in choices:
        seen[choice] = drawbacks(choice)
        if not any(seen[choice]):
            break
    return min(seen, key=seen.__getitem__)
