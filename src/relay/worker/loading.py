"""Loads what a seat needs: its layers, and the drafter that belongs at its end of the model."""

import time
from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Layers, Rows
from relay.backend.layers import LayerRange
from relay.backend.synthetic import like_middle_layer
from relay.model.checkpoint import Checkpoint
from relay.ring.messages import Cost
from relay.speculation.heads import Heads
from relay.speculation.interface import Drafter, LateHead

_TIMED_ROWS = 128
_TIMINGS = 5


class Loaded(NamedTuple):
    layers: Layers
    early_head: Drafter | None = None
    late_head: LateHead | None = None


def load(
    checkpoint: Checkpoint, heads: Heads | None, layers: range, capacity_pages: int, *, poison: bool = False
) -> Loaded:
    last = layers.stop == checkpoint.config.layers
    late = heads if last and layers.start > 0 else None  # A ring of one has no trips to save.
    # The early head reads the output of the layers that it was fitted to, and is of no use after others.
    early = heads if heads and not last and layers == range(heads.early_layers) else None
    planes = early.planes if early else 0
    checkpoint.supply(checkpoint.extents(layers, ends=bool(early or late)))
    loaded = LayerRange(checkpoint, layers, capacity_pages * PAGE_SLOTS, extra_planes=planes, poison=poison)
    return Loaded(loaded, early.early(loaded) if early else None, late.late(loaded) if late else None)


def time_one_layer(checkpoint: Checkpoint) -> Cost:
    """What a layer costs this machine, at best: the planner sizes layer ranges by it."""
    layers = LayerRange(like_middle_layer(checkpoint), range(1, 2), _TIMED_ROWS)
    most = min(_TIMED_ROWS, layers.context)
    sequence, _ = layers.open(most, [])

    def seconds(count: int) -> float:
        slots = np.arange(count, dtype=np.int32)
        rows = Rows(np.full_like(slots, sequence), slots, np.ones_like(slots))
        states = np.random.default_rng(0).standard_normal((count, layers.width), np.float32)
        began_s = time.perf_counter()
        layers.run(rows, states)
        return time.perf_counter() - began_s

    one_s, many_s = (min(seconds(count) for _ in range(_TIMINGS)) for count in (1, most))
    return Cost(one_s, max(many_s - one_s, 0) / most)
