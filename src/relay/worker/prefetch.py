"""Fetches layers to a joiner's disk while its stage serves, so that a new split need not wait for them.

Nothing depends on them being there: a load fetches whatever it lacks.
"""

import math
import shutil
import threading
import time
from collections.abc import Callable, Sequence

import structlog

from relay.backend.weight_cache import SPARE_DISK_BYTES
from relay.backend.weights import unpacked_extents
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint

# Layers that are only likely to be needed wait for this long, so that stages which are loading get theirs
# first, and spares have time to join.
LIKELY_AFTER_S = 30.0
RETRY_S = 30.0

log = structlog.get_logger()


def fetch_layer(checkpoint: Checkpoint, layer: int) -> None:
    """If the disk has room to spare for it. Raises UserError or OSError."""
    extents = sorted(unpacked_extents(checkpoint, checkpoint.config.shapes_of(range(layer, layer + 1))))
    size_bytes = sum(each.stop - each.start for each in extents)
    if extents and shutil.disk_usage(extents[0].file).free >= size_bytes + SPARE_DISK_BYTES:
        checkpoint.prefetch(extents)


class Prefetcher:
    def __init__(self, fetch: Callable[[int], None]) -> None:
        self._fetch = fetch
        self._fetched: set[int] = set()
        self._thread: threading.Thread | None = None
        self._likely_s = math.inf  # From when likely layers are fetched.

    def keep(self, needed: Sequence[int], likely: Sequence[int], now_s: float) -> bool:
        """Call often. Returns whether it has those that are needed."""
        self._likely_s = min(self._likely_s, now_s + LIKELY_AFTER_S) if likely else math.inf
        wanted = [*needed, *(likely if now_s >= self._likely_s else ())]
        lacking = [layer for layer in wanted if layer not in self._fetched]
        if lacking and not (self._thread and self._thread.is_alive()):
            self._thread = threading.Thread(
                target=self._try, args=(lacking[0],), name="prefetch", daemon=True
            )
            self._thread.start()
        return self._fetched.issuperset(needed)

    def _try(self, layer: int) -> None:
        try:
            self._fetch(layer)
            self._fetched.add(layer)
        except (UserError, OSError) as error:
            log.warning("cannot prefetch", layer=layer, reason=str(error))
            time.sleep(RETRY_S)
