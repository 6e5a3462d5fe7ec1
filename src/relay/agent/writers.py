"""Whether anybody has a file open for writing, as during `slow-command > FILE`. Only Linux can tell.

It grants no lease on such a file. But only the file's owner may ask for one, and only a local file system's
answer means anything. For other files, inotify tells of each write and each close.
"""

import ctypes
import fcntl
import os
import signal
import struct
import sys
import weakref
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

REMOTE_KINDS = ("nfs", "cifs", "smb")  # Of file system.
IN_MODIFY, IN_CLOSE_WRITE, IN_CLOSE, IN_OPEN, IN_MOVED_TO, IN_Q_OVERFLOW = 0x2, 0x8, 0x18, 0x20, 0x80, 0x4000
EVENT = struct.Struct("iIII")  # Its watch, its mask, a cookie, and the length of the name that follows.
READ_BYTES = 2**16


class Writers:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._watch: _Watch | None = None

    def are_any(self) -> bool:
        """Without a lease, it knows only of those who have written since the first call."""
        if sys.platform == "linux":
            with suppress(OSError):
                if (is_refused := _is_lease_refused(self._path)) is not None:
                    return is_refused
                self._watch = self._watch or _Watch()
                return self._watch.is_being_written(self._path.resolve())
        return False

    def keep_up(self) -> None:
        """Or the events of a busy folder could crowd out the file's."""
        if self._watch:
            self._watch.is_being_written(self._path.resolve())


class _Watch:
    def __init__(self) -> None:
        self._libc = ctypes.CDLL(None)
        self._descriptor = self._libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor < 0:
            raise OSError("no inotify instance is left")
        weakref.finalize(self, os.close, self._descriptor)
        self._file, self._is_being_written = -1, False
        self._opens: Counter[int] = Counter()  # Not yet closed, as each watch tells it.

    def is_being_written(self, path: Path) -> bool:
        """The folder tells of a file that is made anew, and the file of one that is mounted by itself."""
        wanted = IN_OPEN | IN_MODIFY | IN_CLOSE | IN_MOVED_TO
        folder, file = (
            self._libc.inotify_add_watch(self._descriptor, bytes(each), wanted)
            for each in (path.parent, path)
        )
        if file != self._file:
            del self._opens[self._file]
            self._file, self._is_being_written = file, False
        for watch, mask, name in self._events():
            if mask & IN_Q_OVERFLOW or watch == file or (watch, name) == (folder, os.fsencode(path.name)):
                self._on_event(watch, mask)
        return self._is_being_written

    def _on_event(self, watch: int, mask: int) -> None:
        """A change of the file's time or length needs no open, and then no close follows."""
        if mask & IN_OPEN:
            self._opens[watch] += 1
        if mask & IN_CLOSE:
            self._opens -= Counter([watch])
        if mask & IN_MODIFY and self._opens:
            self._is_being_written = True
        if mask & (IN_CLOSE_WRITE | IN_MOVED_TO | IN_Q_OVERFLOW):
            self._is_being_written = False

    def _events(self) -> Iterator[tuple[int, int, bytes]]:
        with suppress(BlockingIOError):
            while events := os.read(self._descriptor, READ_BYTES):
                at = 0
                while at < len(events):
                    watch, mask, _, length = EVENT.unpack_from(events, at)
                    at += EVENT.size + length
                    yield watch, mask, events[at - length : at].rstrip(b"\0")


def _is_lease_refused(path: Path) -> bool | None:
    """None if that says nothing of writers."""
    with path.open("rb") as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # A writer who came just now would send SIGIO.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        except OSError as error:
            return True if isinstance(error, BlockingIOError) and _is_local(path) else None
    return False


def _is_local(path: Path) -> bool:
    with suppress(OSError):
        return not is_remote(path.stat().st_dev, Path("/proc/self/mountinfo").read_text(errors="replace"))
    return True


def is_remote(device: int, mountinfo: str) -> bool:
    """NFS and SMB refuse a lease whenever their server has given none, though nobody is writing."""
    number = f"{os.major(device)}:{os.minor(device)}"
    mounts = (line.partition(" - ") for line in mountinfo.splitlines())
    return any(ids.split()[2:3] == [number] and kind.startswith(REMOTE_KINDS) for ids, _, kind in mounts)
