"""The `kv-cache` folder, and the threads that wait for its disk. Any failure there is only a miss."""

import os
import queue
import shutil
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from relay.store.files import NAME, DiskAnswer, DiskRequest, Found, Listed, Read, Updated, file_bytes

THREADS = 8  # A disk is quick only when it has several reads to do.
KEPT_FREE_SHARE, KEPT_FREE_BYTES = 0.1, 2 * 2**30  # The lesser is left for etcd, logs and everyone else.


class Folder:
    """Of the files in it, it sees only those with names that Relay gives. It follows no link."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def list(self) -> Iterator[tuple[str, int, float]]:
        with suppress(OSError), os.scandir(self._path) as entries:
            for entry in entries:
                with suppress(OSError):  # It has just been deleted.
                    if NAME.fullmatch(entry.name) and entry.is_file(follow_symlinks=False):
                        yield entry.name, entry.stat().st_size, time.time() - entry.stat().st_mtime

    def room_bytes(self) -> int:
        with suppress(OSError):
            total, _, free = shutil.disk_usage(self._path if self._path.exists() else self._path.parent)
            return free - int(min(KEPT_FREE_SHARE * total, KEPT_FREE_BYTES))
        return 0

    def read(self, name: str, most_bytes: int) -> bytes:
        with open(self._path / name, "rb", buffering=0, opener=_private) as file:
            return file.read(most_bytes) or b""

    def write(self, name: str, contents: bytes) -> None:
        self._path.mkdir(mode=0o700, exist_ok=True)
        with open(self._path / name, "wb", opener=_private) as file:
            file.write(contents)

    def sync(self, names: Sequence[str]) -> None:
        """Make these files outlast a power cut."""
        for path in (*(self._path / name for name in names), self._path) if names else ():
            descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def touch(self, name: str) -> None:
        os.utime(self._path / name, ns=(time.time_ns(),) * 2, follow_symlinks=False)

    def delete(self, name: str) -> None:
        if not (self._path / name).is_symlink():
            (self._path / name).unlink()


def _private(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)


def answer(folder: Folder, request: DiskRequest | None) -> DiskAnswer:
    """With no request, list the folder."""
    if isinstance(request, Read):
        pages: list[bytes | None] = [None] * len(request.addresses)
        for index, address in enumerate(request.addresses):
            with suppress(OSError):
                pages[index] = address.decrypt(folder.read(address.name, file_bytes(request.page_bytes) + 1))
        return Found(request, pages)
    if request is None:
        return Listed.of(folder.list(), folder.room_bytes())
    for name in request.deleted:
        with suppress(OSError):
            folder.delete(name)
    written = [address.name for address, _ in request.written]
    lacking = {*written, *request.touched}
    for address, page in request.written:
        with suppress(OSError):
            folder.write(address.name, address.encrypt(page, os.urandom))
            lacking.discard(address.name)
    for name in request.touched:
        with suppress(OSError):  # Somebody has deleted it, as they may.
            folder.touch(name)
            lacking.discard(name)
    with suppress(OSError):
        folder.sync([name for name in written if name not in lacking])
    return Updated(sorted(lacking), folder.room_bytes())


def start_disk(path: Path, on_answer: Callable[[DiskAnswer], None]) -> Callable[[DiskRequest], None]:
    """Returns where to hand requests in. The threads are daemons, so that a hung disk holds up no exit."""
    folder, requests = Folder(path), queue.SimpleQueue[DiskRequest | None]()

    def work() -> None:
        while True:
            on_answer(answer(folder, requests.get()))

    requests.put(None)
    for _ in range(THREADS):
        threading.Thread(target=work, name="disk", daemon=True).start()
    return requests.put
