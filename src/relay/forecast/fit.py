"""Whether a model fits some like machines, and how the planner would split it among them."""

from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS, pages_for
from relay.cluster.plan import Member, Peer
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import affordable_pages, fitting_order, split


class Fit(NamedTuple):
    ranges: list[range]
    kv_cache_tokens: int
    fixed_bytes: list[int]  # What each stage takes beside its KV cache...
    token_bytes: list[int]  # ...and for each token of that.


def fit(settings: Settings, memory_bytes: int) -> Fit | None:
    workers = [
        Member(Peer(f"machine-{at}", 0, "site", ""), "worker", 0, "", memory_bytes=memory_bytes)
        for at in range(settings.stages)
    ]
    if not fitting_order(workers, settings) or not (ranges := split(workers, settings)):
        return None
    pages = min(affordable_pages(workers[0], layers, settings) for layers in ranges)
    alone, beside = settings.footprint, settings.footprint.with_drafter()
    loaded = [
        (beside if alone.has_room_for_drafter(memory_bytes, each, pages) else alone, each) for each in ranges
    ]
    return Fit(
        ranges,
        pages * PAGE_SLOTS,
        [footprint.fixed_bytes(layers) for footprint, layers in loaded],
        [footprint.slot_bytes(layers) for footprint, layers in loaded],
    )


def fewest_stages(settings_for: Callable[[int], Settings], memory_bytes: int, tokens: int) -> int | None:
    """That hold the model, and a KV cache of so many tokens."""
    alone = settings_for(1)
    least = max(1, sum(alone.footprint.layer_bytes) // memory_bytes)
    for stages in range(least, len(alone.stops) + 1):
        if (found := fit(settings_for(stages), memory_bytes)) and found.kv_cache_tokens >= tokens:
            return stages
    return None


def least_bytes(settings: Settings, tokens: int) -> int:
    """For the largest run of layers that cannot be split, with a KV cache of so many tokens."""
    runs = (range(*ends) for ends in pairwise([0, *settings.stops]))
    return max(settings.footprint.needed_bytes(layers, pages_for(tokens)) for layers in runs)
