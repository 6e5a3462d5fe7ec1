"""Keeps a gateway's files of API keys and its roster in step, and says which keys its API takes.

An edit is synced, and then saved in the roster, before it is shared or lets anybody in. Only a deletion
does not wait for room on the disk: the API and the other gateways are told of it from memory.
"""

import asyncio
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

from msgspec.structs import replace

from relay.agent.gossip import Gossiper
from relay.agent.state_folder import StateFolder
from relay.agent.writers import Writers
from relay.control.joining.keyring import Keyring, by_digest, digest_of, parse
from relay.control.joining.keys_file import Edit, Flaw, Kind
from relay.control.joining.roster import Roster
from relay.disk import swap, write_whole

LOOK_EVERY_S = 0.1
SETTLE_S = 0.5  # A file that has changed more lately than this may be half written.
LACKED_S = (
    5.0  # One that never rests is not being built again, if none of its keys has come back for so long.
)
RECENT_NS = 60 * 10**9  # A file of this age is no backup, even if the clock has since been set back.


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
        self._taken = self._saved = folder.keys_file(kind, path)
        self._writers = Writers(path)
        self._seen, self._seen_s = Contents("", 0), 0.0
        self._restless_s = 0.0  # Since when it has not rested.
        self._lacked_s: dict[str, float] = {}  # Since when it has lacked each key, in that time.
        self._awaited: set[str] | None = None  # As `_edit` was told.
        self._settled: Contents | None = None
        self._edit: Edit | None = None  # What `_settled` meant.
        self._is_unsaved = False
        self._deleted: set[str] = set()  # Digests of the keys that edits deleted since we were last level.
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
            with_edit = set(keys.merge(self._edit.change).shared)
            if self._awaited and not self._edit.flaw:
                with_edit -= self._awaited
            return {key: tenant for key, tenant in keys.shared.items() if key in with_edit}
        listed = self._taken.still_in(self._settled.text)
        return {key: tenant for key, tenant in listed.items() if not keys.record(key).is_deleted}

    def begin(self) -> None:
        """Take what was edited while this machine was off."""
        with suppress(OSError):
            self._gossiper.merge(Roster(api_keys=self._taken.known))  # In case the roster alone is old.
        with suppress(OSError):
            self._seen = Contents.of(self._path)
        is_first = not self._taken.versions
        self.look(time.monotonic())
        lacked = self._gossiper.roster.api_keys.shared.keys() - self._taken.listed.keys()
        others = [key for key in lacked if digest_of(key) not in self._taken.known.withheld]
        if others and is_first and self._kind == Kind.SERVE:
            self._say(
                f"{self._path} was not read here before, so it deletes no key, and other gateways still "
                f"take {len(others)} that it lacks; to delete those, edit {self._folder.api_keys}"
            )

    async def run(self) -> None:
        """For ever."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            self.look(time.monotonic())

    def look(self, now_s: float) -> None:
        try:
            self._look(now_s)
        except OSError as error:
            if self._failure != (failure := error.strerror or str(error)):
                self._failure = failure
                self._say(f"{self._path} is out of step with the API keys ({failure}); trying again")
        else:
            self._failure = ""

    def _look(self, now_s: float) -> None:
        self._writers.keep_up()
        if (contents := Contents.of(self._path)) != self._seen:
            self._on_change(contents, now_s)
        awaited = None
        if self._seen_s and now_s < self._seen_s + SETTLE_S:
            if now_s < self._restless_s + SETTLE_S:
                return
            awaited = {key for key, since_s in self._lacked_s.items() if now_s < since_s + LACKED_S}
        is_finished = self._edit and self._edit.flaw == Flaw.OPEN and not self._writers.are_any()
        if (contents, awaited) != (self._settled, self._awaited) or self._edit is None or is_finished:
            self._read(contents, awaited)
        assert self._edit
        self._delete_again(self._edit)
        if self._is_unsaved:
            if self._edit.change != Keyring():
                _sync(self._path)
                self._share(self._edit.change)
            self._taken, self._is_unsaved = self._edit.taken, False
        if self._gossiper.is_level:
            self._upgrade()
        try:
            if awaited is None:
                self._write_back(contents, self._edit.flaw)
        finally:
            if self._saved is not self._taken:
                self._folder.save_keys_file(self._kind, self._taken, self._path)
                self._saved = self._taken

    def _upgrade(self) -> None:
        keys = self._gossiper.roster.api_keys
        if keys.old_stamp and not keys.is_final:
            with suppress(OSError):  # It holds, and is saved later.
                self._gossiper.merge(Roster(api_keys=Keyring(keys.old_stamp, keys.old_text, is_final=True)))
        if (change := keys.upgrade(has_compared=self._kind == Kind.SERVE)).is_upgraded:
            self._share(change)

    def _delete_again(self, edit: Edit) -> None:
        """An edit that was made without knowing that a key had been brought back is outranked by that.

        A joiner's own file is left out: if the state folder is an old copy, its edit may be from before.
        """
        if not self._deleted or self._kind == Kind.JOIN or not self._gossiper.is_level:
            return
        deleted, self._deleted = self._deleted, set()
        keys = self._gossiper.roster.api_keys
        relisted = edit.taken.listed.keys() if self._kind == Kind.SERVE else ()  # Relay relists in STATE.
        back = [key for key in keys.shared.keys() - relisted if digest_of(key) in deleted]
        if records := {digest_of(key): keys.record(key).deleted() for key in back}:
            _sync(self._path)
            self._share(Keyring(records=records))

    def _read(self, contents: Contents, awaited: set[str] | None) -> None:
        if self._taken.written_ns > (now_ns := time.time_ns()):  # Or no edit would seem later than that.
            self._taken = replace(self._taken, written_ns=now_ns - RECENT_NS)
        # A writer who has just finished has left another text than the one that we read.
        is_open = self._writers.are_any() or Contents.of(self._path) != contents
        is_open &= contents.text != self._taken.text
        last, self._edit = (
            self._edit,
            self._taken.edit(*contents, self._kind, is_open=is_open, awaited=awaited),
        )
        repeated = last.change.deletions if last and self._is_unsaved else {}  # For want of room on the disk.
        self._deleted |= self._edit.change.deletions.keys() - repeated.keys()
        self._settled, self._awaited, self._is_unsaved = contents, awaited, True
        if awaited is None or not (last and last.flaw):
            self._explain(self._edit)

    def _on_change(self, contents: Contents, now_s: float) -> None:
        if now_s >= self._seen_s + SETTLE_S:
            self._restless_s, self._lacked_s = now_s, {}
        lacked = self._taken.listed.keys() - (present := parse(contents.text)).keys()
        is_being_built = any(key in present for key in self._lacked_s)
        self._lacked_s = {key: now_s if is_being_built else self._lacked_s.get(key, now_s) for key in lacked}
        self._seen, self._seen_s = contents, now_s

    def _share(self, change: Keyring) -> None:
        try:
            self._gossiper.record(Roster(api_keys=change))
        except OSError:
            self._gossiper.merge(Roster(api_keys=Keyring(records=change.deletions)))
            raise

    def _explain(self, edit: Edit) -> None:
        if edit.flaw:
            self._say(
                f"{self._path} {edit.flaw.value}, so only its whole new lines count, and no key is deleted"
            )
        way_back = "" if self._kind == Kind.STATE else ", or do as the comment that Relay appends there says"
        for tenant in edit.refused:
            self._say(
                f"{self._path} has a deleted key, which stays deleted; "
                f"give {tenant or 'its owner'} a new one{way_back}"
            )
        for tenant in edit.unshared:
            self._say(
                f"{self._path} predates the last edit under Relay 0.3, which may have deleted the key of "
                f"{tenant or 'no tenant'}; to share that key all the same, add it to {self._folder.api_keys}"
            )
        for tenant in edit.forgotten:
            self._say(
                f"{self._path} had lost the key of {tenant or 'no tenant'} before this edit, so that is not "
                f"deleted, and other gateways may take it; to delete it, edit {self._folder.api_keys}"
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
        if self._writers.are_any():
            return False
        target = self._path.resolve()
        write_whole(draft := target.with_name(f".{target.name}-next"), text.encode())
        if Contents.of(target) != contents or self._writers.are_any():
            draft.unlink()
            return False
        if not swap(draft, target):
            draft.replace(target)
        elif Contents.of(draft) != contents or Writers(draft).are_any():  # They wrote at the last moment.
            draft.replace(target)
            return False
        draft.unlink(missing_ok=True)
        _sync(target)
        return True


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
