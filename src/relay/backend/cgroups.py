"""The limits on memory of this process's container, of which the machine's own figures say nothing."""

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
    """Our control group and each above it, in either version. A container may see its own as the top."""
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
            folder = root / "sys/fs/cgroup" / top / group
            with suppress(OSError, ValueError):  # Where there is no limit, the file is missing or says "max".
                yield Group(folder, int((folder / name).read_text()))
