"""The one way to write a whole file. It is not in `disk`, whose clock the state machines may not import."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO


@contextmanager
def replacing(path: Path, mode: int = 0o600, *, keep_existing: bool = False) -> Iterator[IO[bytes]]:
    """Write a file under another name, which it changes for `path` on success. Raises OSError.

    After a power cut the file is the old one or the new one, and the new one if the block had ended.
    """
    descriptor, name = tempfile.mkstemp(".partial", dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            yield file
            file.flush()
            os.fsync(descriptor)
        with suppress(FileExistsError):
            path.hardlink_to(name) if keep_existing else Path(name).replace(path)
    finally:
        Path(name).unlink(missing_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
