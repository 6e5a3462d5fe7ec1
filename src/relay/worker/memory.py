"""How much memory a worker may use: no more than it is told to, and no more than its container allows."""

import math
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from relay.options import MEMORY_SHARE


def usable_bytes(memory_gb: float | None, root: Path = Path("/")) -> int:
    limit_bytes = min(_cgroup_limits(root), default=math.inf)
    if memory_gb:
        return int(min(memory_gb * 1e9, limit_bytes))
    return int(MEMORY_SHARE * min(psutil.virtual_memory().total, limit_bytes))


def _cgroup_limits(root: Path) -> Iterator[int]:
    """Of our control group and each above it, in either version. A container may see its own as the top."""
    try:
        lines = (root / "proc/self/cgroup").read_text().splitlines()
    except OSError:
        return
    for line in lines:
        _, controllers, path = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        top, name = ("memory", "memory.limit_in_bytes") if controllers else ("", "memory.max")
        own = Path(path.lstrip("/"))
        for group in (own, *own.parents):
            with suppress(OSError, ValueError):  # Where there is no limit, the file is missing or says "max".
                yield int((root / "sys/fs/cgroup" / top / group / name).read_text())
