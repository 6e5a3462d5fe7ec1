"""Keeps a gateway's files of API keys and its roster in step, and says which keys its API takes.

An edit is synced, and then saved in the roster, before it is shared or lets anybody in. The API is told its
keys from memory, so a deletion holds here even when the disk is full.
"""

import asyncio
import fcntl
import os
import signal
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

from relay.agent.gossip import Gossiper
from relay.agent.state_folder import StateFolder
from relay.control.joining.keyring import Keyring, by_digest
from relay.control.joining.keys_file import Edit, Flaw, Kind
from relay.control.joining.roster import Roster
from relay.disk import write_whole

LOOK_EVERY_S = 0.1
SETTLE_S = 0.5  # A file that has changed more lately than this may be half written.
REMOTE_KINDS = ("nfs", "cifs", "smb")  # Of file system.


class Contents(NamedTuple):
    text: str
    written_ns: int

    @classmethod
    def of(cls, path: Path) -> Self:
        try:
            with path.open("rb") as file:
                return cls(file.read().decode(errors="replace"), os.fstat(file.fileno()).st_mtime_ns)
        except FileNotFoundError:
            return cls("", 0)


class WatchedKeys:
    """One file of keys."""

    def __init__(
        self, path: Path, kind: Kind, folder: StateFolder, gossiper: Gossiper, say: Callable[[str], None]
    ) -> None:
        self._path, self._kind, self._folder, self._gossiper, self._say = path, kind, folder, gossiper, say
        self._taken = self._saved = folder.keys_file(kind)
        self._seen, self._seen_s = Contents("", 0), 0.0
        self._settled: Contents | None = None
        self._edit: Edit | None = None  # What `_settled` meant.
        self._is_unsaved = False
        self._shown: tuple[Keyring, Contents] | None = None  # The keys that the file was last in step with.
        self._failure = ""
        self._tenants: tuple[object, dict[str, str]] = None, {}  # With what they were worked out from.

    @property
    def tenants(self) -> dict[str, str]:
        """For an API that was given this file, by each key's digest."""
        keys = self._gossiper.roster.api_keys
        if (sources := (keys, self._taken, self._edit)) != self._tenants[0]:
            self._tenants = sources, by_digest(self._accepted(keys))
        return self._tenants[1]

    def _accepted(self, keys: Keyring) -> dict[str, str]:
        if self._edit is None or self._settled is None:
            return {}
        if self._kind == Kind.STATE:  # A deletion holds here even before it is saved.
            with_edit = keys.merge(self._edit.change).shared
            return {key: tenant for key, tenant in keys.shared.items() if key in with_edit}
        listed = self._taken.still_in(self._settled.text)
        return {key: tenant for key, tenant in listed.items() if not keys.record(key).is_deleted}

    def begin(self) -> None:
        """Take what was edited while this machine was off."""
        with suppress(OSError):
            self._gossiper.merge(Roster(api_keys=self._taken.known))  # In case the roster alone is old.
        with suppress(OSError):
            self._seen = Contents.of(self._path)
        self._try_to_look()

    async def run(self) -> None:
        """For ever."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            self._try_to_look()

    def _try_to_look(self) -> None:
        try:
            self._look()
        except OSError as error:
            if self._failure != (failure := error.strerror or str(error)):
                self._failure = failure
                self._say(f"{self._path} is out of step with the API keys ({failure}); trying again")
        else:
            self._failure = ""

    def _look(self) -> None:
        if (contents := Contents.of(self._path)) != self._seen:
            self._seen, self._seen_s = contents, time.monotonic()
        if self._seen_s and time.monotonic() < self._seen_s + SETTLE_S:
            return
        is_finished = self._edit and self._edit.flaw == Flaw.OPEN and not _is_open_for_writing(self._path)
        if contents != self._settled or self._edit is None or is_finished:
            is_open = contents.text != self._taken.text and _is_open_for_writing(self._path)
            self._settled, self._edit = contents, self._taken.edit(*contents, self._kind, is_open=is_open)
            self._is_unsaved = True
            self._explain(self._edit)
        if self._is_unsaved:
            if self._edit.change.records:
                _sync(self._path)
                self._gossiper.record(Roster(api_keys=self._edit.change))
            self._taken, self._is_unsaved = self._edit.taken, False
        try:
            self._write_back(contents, self._edit.flaw)
        finally:
            if self._saved is not self._taken:
                self._folder.save_keys_file(self._kind, self._taken)
                self._saved = self._taken

    def _explain(self, edit: Edit) -> None:
        if edit.flaw:
            self._say(
                f"{self._path} {edit.flaw.value}, so only its whole new lines count, and no key is deleted"
            )
        for tenant in edit.refused:
            self._say(
                f"{self._path} has a deleted key, which stays deleted; give {tenant or 'its owner'} a new one"
            )
        for tenant in edit.spared:
            self._say(
                f"{self._path} was edited from an old copy, so it deletes no key that another gateway added; "
                f"to delete that of {tenant or 'no tenant'}, open it again"
            )

    def _write_back(self, contents: Contents, flaw: Flaw | None) -> None:
        """Show the operator what other gateways have changed, unless they are in the middle of a line."""
        keys, taken = self._gossiper.roster.api_keys, self._taken
        is_left_alone = flaw and (flaw.may_be_finished or self._kind != Kind.STATE)
        if is_left_alone or self._shown == (keys, contents):
            return
        if self._kind == Kind.STATE:
            if (text := taken.rewritten(keys)) != contents.text and not self._replace(contents, text):
                return
        else:
            text = contents.text + _append(self._path, taken.notes(keys))
        if text != contents.text:  # Should the operator write just now, we will see that as the next edit.
            contents = self._seen = self._settled = Contents(text, self._path.stat().st_mtime_ns)
        self._taken, self._shown = taken.holding(*contents, keys), (keys, contents)
        self._edit = Edit(Keyring(), self._taken, None, [])

    def _replace(self, contents: Contents, text: str) -> bool:
        """Unless the operator has written meanwhile, which a slow disk leaves time for."""
        if _is_open_for_writing(target := self._path.resolve()):
            return False
        write_whole(draft := target.with_name(f".{target.name}-next"), text.encode())
        if Contents.of(target) != contents or _is_open_for_writing(target):
            draft.unlink()
            return False
        draft.replace(target)
        _sync(target)
        return True


def _is_open_for_writing(path: Path) -> bool:
    """As during `slow-command > api-keys`. Linux grants no lease on such a file. Elsewhere we cannot tell."""
    if sys.platform == "linux":
        try:
            with path.open("rb") as file:
                fcntl.fcntl(
                    file, fcntl.F_SETSIG, signal.SIGURG
                )  # A writer who came just now would send SIGIO.
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        except OSError as error:
            return isinstance(error, BlockingIOError) and _is_local(path)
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


def _append(path: Path, text: str) -> str:
    """Returns what was appended, which is nothing if the file is not ours to write."""
    with suppress(OSError):
        if text:
            with path.open("a") as file:
                file.write(text)
            _sync(path)
            return text
    return ""


def _sync(path: Path) -> None:
    """Or a power cut could bring back an earlier text, which would look like a new edit."""
    for each in (path, path.parent, path.resolve().parent):
        with suppress(OSError):  # Not every file system can, and the roster has the edit in any case.
            descriptor = os.open(each, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
