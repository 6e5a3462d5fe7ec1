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

from relay.durable import replacing

Value = TypeVar("Value")

REMEMBERED_FROM_BYTES = 32 * 2**20  # Smaller files are hashed in a few hundredths of a second.
_CHECKSUM_BYTES = 32


def cache_folder(name: str) -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "relay", name)


def remembered(files: Iterable[Path], key: object, kind: type[Value], derive: Callable[[], Value]) -> Value:
    """What `derive` returns, which must depend only on the files' contents and on `key`."""
    # Any write to a file changes its stamp, since no program can set `ctime` back.
    stats = [file.stat() for file in sorted(set(files))]
    stamps = [(each.st_ino, each.st_size, each.st_mtime_ns, each.st_ctime_ns) for each in stats]
    if sum(each.st_size for each in stats) < REMEMBERED_FROM_BYTES:
        return derive()
    kept = cache_folder("digests") / hashlib.sha256(repr((kind, key, stamps)).encode()).hexdigest()
    with suppress(msgspec.DecodeError):
        return msgspec.msgpack.decode(read_checked(kept) or b"", type=kind)
    write_checked(kept, msgspec.msgpack.encode(value := derive()))
    return value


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
