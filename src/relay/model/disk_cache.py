"""A folder for what is slow to derive from a checkpoint. Anything in it may be deleted at any time.

A file appears there whole or not at all, so any number of processes may write the same one at once.
"""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO


def cache_folder(name: str) -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "relay", name)


@contextmanager
def replacing(file: Path) -> Iterator[IO[bytes]]:
    """Write `file` under another name, and rename it on success. Raises OSError."""
    file.parent.mkdir(parents=True, exist_ok=True)
    descriptor, name = tempfile.mkstemp(".partial", dir=file.parent)
    try:
        with os.fdopen(descriptor, "wb") as stream:
            yield stream
        Path(name).replace(file)
    finally:
        Path(name).unlink(missing_ok=True)
