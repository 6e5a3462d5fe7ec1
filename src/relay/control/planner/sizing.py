"""How many layers each worker of a ring takes, and how large a cache they can all afford."""

from collections.abc import Sequence
from itertools import accumulate

from relay.backend.interface import PAGE_SLOTS
from relay.control.plan import Member, Seat
from relay.control.planner.settings import Settings
from relay.ring.messages import Cost

TYPICAL_STEP_ROWS = 128
MIN_CAPACITY_PAGES = 512
# Drafters are fitted to the first range, so noise in a measurement must not move its end.
CLEARLY_SLOWER = 1.3


def affordable_pages(worker: Member, layers: int, settings: Settings) -> int:
    if not worker.memory_bytes:
        return settings.capacity_pages
    left_bytes = worker.memory_bytes - layers * settings.layer_bytes
    page_bytes = PAGE_SLOTS * (layers * settings.slot_bytes + settings.draft_bytes)
    return min(settings.capacity_pages, left_bytes // max(1, page_bytes))


def can_hold(worker: Member, layers: int, settings: Settings) -> bool:
    return affordable_pages(worker, layers, settings) >= min(MIN_CAPACITY_PAGES, settings.capacity_pages)


def seat_for(worker: Member, layers: range) -> Seat:
    cost = Cost(len(layers) * worker.layer_cost.step_s, len(layers) * worker.layer_cost.row_s)
    return Seat(worker.peer, layers.start, layers.stop, cost)


def split(workers: Sequence[Member], settings: Settings) -> list[range] | None:
    """The ranges that make the slowest stage quickest, or None if the model does not fit."""
    costs_s = [worker.layer_cost.of(TYPICAL_STEP_ROWS) for worker in workers]
    if min(costs_s) == 0 or max(costs_s) <= CLEARLY_SLOWER * min(costs_s):
        costs_s = [1.0] * len(workers)
    counts = [1] * len(workers)
    for _ in range(settings.layers - len(workers)):
        roomy = [i for i, worker in enumerate(workers) if can_hold(worker, counts[i] + 1, settings)]
        if not roomy:
            return None
        counts[min(roomy, key=lambda i: (counts[i] + 1) * costs_s[i])] += 1
    return [range(stop - count, stop) for count, stop in zip(counts, accumulate(counts), strict=True)]
