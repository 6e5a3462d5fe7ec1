"""The limits of this process's container, of which the machine's own figures say nothing."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple


class Group(NamedTuple):
    folder: Path
    limit_bytes: int

    def used_bytes(self) -> int:
        """By all its processes. Files that are only cached do not count, since the kernel drops those."""
        try:
            counts = dict(line.split() for line in (self.folder / "memory.stat").read_text().splitlines())
        except OSError:
            return 0
        return int(counts.get("anon") or counts.get("total_rss") or 0)


def limited_groups(root: Path) -> Iterator[Group]:
    """Those that limit our memory."""
    for folder, is_unified in _groups(root, "memory"):
        with suppress(OSError, ValueError):  # Where there is no limit, the file is missing or says "max".
            yield Group(
                folder, int((folder / ("memory.max" if is_unified else "memory.limit_in_bytes")).read_text())
            )


def cpu_quotas(root: Path) -> Iterator[float]:
    """In cores."""
    for folder, is_unified in _groups(root, "cpu"):
        names = ["cpu.max"] if is_unified else ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
        with suppress(OSError, ValueError):
            quota_us, period_us = (
                int(word) for name in names for word in (folder / name).read_text().split()
            )
            if quota_us > 0:
                yield quota_us / period_us


def _groups(root: Path, controller: str) -> Iterator[tuple[Path, bool]]:
    """Our control group and each above it, and whether it is of version 2.

    A container may see its own as the top.
    """
    try:
        lines = (root / "proc/self/cgroup").read_text().splitlines()
    except OSError:
        return
    for line in lines:
        _, controllers, path = line.split(":", 2)
        if controllers and controller not in controllers.split(","):
            continue
        own, top = Path(path.lstrip("/")), root / "sys/fs/cgroup" / (controller if controllers else "")
        yield from ((top / group, not controllers) for group in (own, *own.parents))
