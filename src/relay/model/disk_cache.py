"""A folder for what is slow to derive from a checkpoint. Anything in it may be deleted at any time.

A file appears there whole or not at all, so any number of processes may write the same one at once.
"""

import hashlib
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from relay.system.durable import replacing

Value = TypeVar("Value")

REMEMBERED_FROM_BYTES = 32 * 2**20  # Smaller files are hashed in a few hundredths of a second.
_CHECKSUM_BYTES = 32
_MOUNTS = Path("/proc/self/mountinfo")
_IN_MEMORY = (b"tmpfs", b"devtmpfs", b"ramfs", b"hugetlbfs")


def cache_folder(name: str) -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "relay", name)


def remembered(files: Iterable[Path], key: object, kind: type[Value], derive: Callable[[], Value]) -> Value:
    """What `derive` returns, which must depend only on the files' contents and on `key`."""
    files = sorted(set(files))
    if sum(file.stat().st_size for file in files) < REMEMBERED_FROM_BYTES:
        return derive()
    if None in (stamps := [_stamp(file) for file in files]):
        return derive()
    kept = cache_folder("digests") / hashlib.sha256(repr((kind, key, stamps)).encode()).hexdigest()
    with suppress(msgspec.DecodeError):
        return msgspec.msgpack.decode(read_checked(kept) or b"", type=kind)
    write_checked(kept, msgspec.msgpack.encode(value := derive()))
    return value


def _stamp(file: Path) -> tuple[int, ...] | None:
    """What any later change to the file alters, since no program can set `ctime` back. None if nothing does.

    A write through a mapping alters it only if the page was clean. So dirty pages are written out first, and
    a file that lives in memory, whose pages are never cleaned, has no stamp.
    """
    with file.open("rb") as stream:
        if _is_in_memory(os.fstat(stream.fileno()).st_dev):
            return None
        with suppress(OSError):  # Some file systems that cannot be written refuse this.
            os.fsync(stream.fileno())
        stat = os.fstat(stream.fileno())
    return stat.st_ino, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns


def _is_in_memory(device: int) -> bool:
    number = f"{os.major(device)}:{os.minor(device)}".encode()
    mounts = [line.split() for line in _MOUNTS.read_bytes().splitlines()] if _MOUNTS.exists() else []
    return any(mount[2] == number and mount[mount.index(b"-") + 1] in _IN_MEMORY for mount in mounts)


def read_checked(file: Path) -> bytes | None:
    """None if it is missing or damaged."""
    with suppress(OSError):
        contents = file.read_bytes()
        if hashlib.sha256(contents[:-_CHECKSUM_BYTES]).digest() == contents[-_CHECKSUM_BYTES:]:
            return contents[:-_CHECKSUM_BYTES]
    return None


def write_checked(file: Path, contents: bytes) -> None:
    """Without room on disk, nothing is kept."""
    with suppress(OSError):
        file.parent.mkdir(parents=True, exist_ok=True)
        with replacing(file, 0o644) as stream:  # One user may compile the kernels, and another serve.
            stream.write(contents + hashlib.sha256(contents).digest())
