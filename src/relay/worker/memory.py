"""How much memory a worker may use: no more than it is told to, and no more than its container allows."""

import math
from pathlib import Path
from typing import NamedTuple

import psutil

from relay.backend.cgroups import limited_groups
from relay.backend.footprint import slot_bytes
from relay.backend.interface import PAGE_SLOTS
from relay.model.config import Config
from relay.options import MEMORY_SHARE
from relay.store.files import ENTRY_BYTES

MOST_INDEX_SHARE = 1 / 32  # With more on its disk than this can list, a worker stores less.
INDEX_IN_PROCESS_BYTES = 16 * 10**6  # The planner's `PROCESS_BYTES` has room for this much of it.


def usable_bytes(memory_gb: float | None, root: Path = Path("/")) -> int:
    limit_bytes = min((group.limit_bytes for group in limited_groups(root)), default=math.inf)
    if memory_gb:
        return int(min(memory_gb * 1e9, limit_bytes))
    return int(MEMORY_SHARE * min(psutil.virtual_memory().total, limit_bytes))


class Budget(NamedTuple):
    planned_bytes: int  # For weights, KV cache and grammars.
    stored_files: int  # The most that the index of stored pages may list.

    @classmethod
    def of(cls, memory_bytes: int, disk_bytes: int, config: Config) -> "Budget":
        """Its layers are not yet known, so its pages are taken to be the smallest that they can be."""
        page_bytes = PAGE_SLOTS * min(slot_bytes(config, range(at, at + 1)) for at in range(config.layers))
        wanted_bytes = disk_bytes // page_bytes * ENTRY_BYTES
        index_bytes = max(min(wanted_bytes, int(MOST_INDEX_SHARE * memory_bytes)), INDEX_IN_PROCESS_BYTES)
        return cls(memory_bytes + INDEX_IN_PROCESS_BYTES - index_bytes, index_bytes // ENTRY_BYTES)
