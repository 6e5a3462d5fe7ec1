"""Brings the served model's states at accepted rows back to the drafter, which is on the first stage.

Each stage keeps the outputs of those of its layers that the drafter *taps*. A window names the slots whose
taps are wanted, and each middle stage adds its own to it. The last stage adds its own, and sends back those
of the rows that it accepts. The first stage reads its own when they come. A prompt's rows carry none, so
the first token never waits for them. See journal/heads.md.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from relay.backend.interface import Layers
from relay.ring.stage_cache import StageCache
from relay.speculation.windows import Verified, Window


def with_taps(layers: Layers, handle: int, window: Window) -> Window:
    """The window as a middle stage hands it on, once its rows have been run."""
    if not layers.taps or not (slots := window.tapped_slots):
        return window
    own = layers.read_taps(np.full(len(slots), handle, np.int32), np.array(slots, np.int32))
    carried = np.frombuffer(window.taps, np.uint8).reshape(len(slots), -1)
    return replace(window, taps=np.hstack([carried, own]).tobytes())


def feed_back(cache: StageCache, accepted: Sequence[tuple[Window, Verified]]) -> bytes:
    """The last stage's `Verdicts.feedback`, for these rows of these windows."""
    if not accepted:
        return b""
    places = [(cache.sequences[row.sequence].handle, row.slot) for _, row in accepted]
    own, pieces = cache.layers.read_taps(*np.array(places, np.int32).T), []
    for (window, row), taps in zip(accepted, own, strict=True):
        if window.taps:
            size_bytes = len(window.taps) // len(slots := window.tapped_slots)
            start = slots.index(row.slot) * size_bytes
            pieces.append(window.taps[start : start + size_bytes])
        pieces.append(taps.tobytes())
    return b"".join(pieces)
