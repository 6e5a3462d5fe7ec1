"""A node's own files: written whole or not at all, and in a folder that one process has to itself.

Relay deletes only what it made. It works only in a folder that it found empty, and even there it removes
nothing but by a name that it would have given. A name that came from outside leads nowhere but down.
"""

import errno
import fcntl
import os
import re
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Generic, TypeVar

from relay.errors import UserError
from relay.system import unsaved
from relay.system.durable import make_folder, replacing, sync_folder

LOOK_EVERY_S = 0.25
MARK, LOCK, FETCHED = "made-by-relay", "in-use", "files"
LOGS, KV_CACHE = "logs", "kv-cache"
BARRIER = "lock"  # An empty folder, which stops the builds that check no format. See `migrations`.
# Of a state folder. A build that raises it writes the number into MARK before it converts anything.
FORMAT = 2
_PART = r"(?!\.\.?(/|\Z))[^/\x00-\x1f]+"
NAME_PATTERN = rf"\A{_PART}(/{_PART})*\Z"  # A relative path with no `.`, `..` or control character.
_EARLIER_MARKS = ("tls/worker/node-key.pem", "tls/etcd/node-key.pem")  # Of `serve` and `join`, and of `up`.
# The file has gone, is another user's, or is on a file system that takes no writes.
_NOTHING_TO_SYNC = (errno.ENOENT, errno.EACCES, errno.EPERM, errno.EINVAL, errno.EROFS)

Value = TypeVar("Value")


class Watched(Generic[Value]):
    """A small file's parsed contents, read again when it changes. A missing file counts as empty."""

    def __init__(self, path: Path, parse: Callable[[str], Value]) -> None:
        self._path, self._parse = path, parse
        self._text, self._value = "", parse("")
        self._look_s = 0.0
        self._has_looked = False  # Until then no thread may count on another's look.

    def look_again(self) -> None:
        """Check the file at the next call, however soon that is."""
        self._look_s = 0.0

    def __call__(self) -> Value:
        if (now_s := time.monotonic()) >= self._look_s or not self._has_looked:
            self._look_s = now_s + LOOK_EVERY_S
            try:
                text = self._read()
            except OSError:  # Out of descriptors, say, which tells nothing of the file.
                text = self._text
            if text != self._text:
                self._text, self._value = text, self._parse(text)
            self._has_looked = True
        return self._value

    def publish(self, text: str) -> None:
        """On a full disk, this process and the nodes that it runs see it all the same. Raises OSError."""
        try:
            write_whole(self._path, text.encode())
        except OSError:
            unsaved.hold(self._path, text)
        else:
            unsaved.hold(self._path, None)
        self.look_again()

    def _read(self) -> str:
        if (text := unsaved.text_of(self._path)) is not None:
            return text
        try:
            return self._path.read_text(errors="replace")
        except (FileNotFoundError, PermissionError):
            return ""


class FolderInUseError(UserError):
    """Another process has claimed the folder."""


def state_home() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state") / "relay"


def inside(root: Path, name: str) -> Path:
    """Where a file that a peer or a model has named belongs. Raises UserError if that is not under `root`."""
    path = root / name
    if not re.match(NAME_PATTERN, name) or not path.parent.resolve().is_relative_to(root.resolve()):
        raise UserError(f"the name {name!r} leads out of {root}")
    return path


def write_whole(path: Path, content: bytes, *, keep_existing: bool = False) -> None:
    """Write a private file, in a private folder if it has none yet."""
    if path.is_file() and path.read_bytes() == content:
        return sync_folder(path.parent)  # The last write may have failed at this step.
    make_folder(path.parent)
    with replacing(path, keep_existing=keep_existing) as file:
        file.write(content)


def check_replaceable(path: Path, kind: str, is_of_kind: Callable[[Path], bool]) -> None:
    """Raises UserError if a command's output would destroy anything but an earlier output of its kind."""
    try:
        is_free = not path.exists() or (path.is_file() and (not path.stat().st_size or is_of_kind(path)))
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}") from None
    if not is_free:
        raise UserError(f"{path} is not {kind}, so it is left alone; move it, or choose another --out")


def remove_digests(folder: Path, *, but_holding: Iterable[Path] = ()) -> None:
    """Delete the folders in it that are named for a digest, as Relay's models and etcd's disks are."""
    places = {place for path in but_holding for place in (path.parent.resolve() / path.name, path.resolve())}
    for each in folder.glob("*"):
        is_in_use = any(place.is_relative_to(each.resolve()) for place in places)
        if re.fullmatch("[0-9a-f]{16}", each.name) and not is_in_use:
            shutil.rmtree(each, ignore_errors=True)


def is_in_a_fetched_model(path: Path) -> bool:
    """Whether it is among a state folder's copies of the model's files, which Relay replaces and deletes."""
    places = path.absolute().parent.resolve() / path.name, path.resolve()
    folders = (folder for place in places for folder in place.parents)
    return any(folder.name == FETCHED and (folder.parent / MARK).exists() for folder in folders)


def adopt(state_dir: Path) -> None:
    """Make the folder if need be, and mark it as Relay's. Raises UserError if it is in other use."""
    is_ours = any((state_dir / name).exists() for name in (MARK, *_EARLIER_MARKS))
    if not is_ours and any(each.is_symlink() or not each.is_dir() for each in state_dir.rglob("*")):
        raise UserError(f"{state_dir} holds files that are not Relay's; give --state-dir an empty folder")
    state_dir.mkdir(parents=True, exist_ok=True)
    (state_dir / MARK).touch()
    stated = (state_dir / MARK).read_bytes().strip()
    if stated.isdigit() and int(stated) > FORMAT:
        raise UserError(f"a later version of Relay has converted {state_dir}; install that version again")


def last_claimed_s(state_dir: Path) -> float:
    """0 if this build never has."""
    lock = state_dir / LOCK
    return lock.stat().st_mtime if lock.exists() else 0.0


def _sync_all(state_dir: Path) -> None:
    """A folder that was just restored or moved may be only in memory, and a start confirms what it reads."""
    paths, dispensable = list(state_dir.parents), {state_dir / LOGS, state_dir / KV_CACHE}
    for folder, folders, files in os.walk(state_dir):
        folders[:] = [name for name in folders if Path(folder, name) not in dispensable]
        paths += [Path(folder), *(Path(folder, name) for name in files)]
    for path in paths:
        if path.is_file() or path.is_dir():
            try:
                sync_folder(path)
            except OSError as error:
                if error.errno not in _NOTHING_TO_SYNC:
                    raise UserError(f"cannot sync {path} ({error.strerror}); repair the disk") from None


@contextmanager
def claimed(state_dir: Path) -> Iterator[Path]:
    """Adopt the state folder, and lock it against other processes. If it is never used, leave no trace."""
    try:
        is_new = not state_dir.exists()
        adopt(state_dir)
        lock = (state_dir / LOCK).open("a")
    except OSError as error:
        raise UserError(
            f"cannot write in {state_dir} ({error.strerror}); choose another --state-dir"
        ) from None
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise FolderInUseError(
                f"another Relay is using {state_dir}; choose another --state-dir"
            ) from None
        os.utime(lock.fileno())  # An operator's commands go to the folder that was last claimed.
        _sync_all(state_dir.resolve())
        try:
            yield state_dir.absolute()
        finally:
            if all(set(files) <= {MARK, LOCK} for _, _, files in os.walk(state_dir)):
                with suppress(OSError):
                    (state_dir / LOCK).unlink()
                    (state_dir / MARK).unlink()
                    shutil.rmtree(state_dir / BARRIER, ignore_errors=True)
                    if is_new:
                        state_dir.rmdir()
