"""What an operator meant by a file of API keys, and what the file should say next. No I/O.

An edit is the difference from the text that was last taken, and is made to the keys as they were then known.
So it touches no other key, and means the same if an old disk makes it again. Only a whole, new text deletes.
"""

import re
from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from relay.control.joining.keyring import OPERATOR, Key, Keyring, digest_of, lines_for, parse

VERSIONS_REMEMBERED = 1000
SHORT_DIGEST_CHARS = 16
BLOCK_BYTES = 4096  # A full disk, a power cut or a killed writer leaves a whole number of these.
UNGUESSABLE_CHARS = 20
NS_PER_MS = 10**6
NOTE = "# Relay refuses a key above, which has been deleted. Its SHA-256 begins "

_RUBBISH = re.compile(r"[\x00-\x08\x0e-\x1f]")  # A power cut leaves zeros.


class Kind(Enum):
    STATE = auto()  # `api-keys` in the state folder, which Relay keeps the same as the cluster's keys.
    SERVE = auto()  # That of `serve --api-keys`. It is the operator's, and the other gateways take its keys.
    JOIN = auto()  # That of `join --api-keys`. The other gateways hear only of its deletions.


class Flaw(Enum):
    EMPTY = "is missing or empty (to delete every key, leave a comment in it)"
    TORN = "is cut short or damaged"
    OLDER = "is an earlier copy of itself"
    UNFINISHED = "does not end with a line break, and so may be half written"
    OPEN = "is still open for writing"

    @property
    def may_be_finished(self) -> bool:
        return self in (Flaw.UNFINISHED, Flaw.OPEN)


class Edit(NamedTuple):
    change: Keyring
    taken: "KeysFile"  # To remember, once the change is on disk.
    flaw: Flaw | None
    refused: list[str]  # The tenants of deleted keys that it tried to bring back.
    spared: Sequence[str] = ()  # The tenants of keys that it lacks, but may be older than.


class KeysFile(Struct, frozen=True):
    """A file as it was last taken."""

    text: str = ""
    written_ns: int = 0
    known: Keyring = Keyring()  # The cluster's keys, when the file was last seen to hold this text.
    versions: tuple[str, ...] = ()  # Digests of the texts that it has held. Empty until it is first read.
    unseen: frozenset[str] = frozenset()  # Digests of keys that Relay wrote in, and no edit has listed since.

    @property
    def listed(self) -> dict[str, str]:
        return _listed(self.text)

    def still_in(self, text: str) -> dict[str, str]:
        """The keys that were taken, less any that a flawed text lacks."""
        present = parse(text)
        return {key: tenant for key, tenant in self.listed.items() if key in present}

    def edit(self, text: str, written_ns: int, kind: Kind, *, is_open: bool = False) -> Edit:
        flaw, before = Flaw.OPEN if is_open else self._flaw_in(text, written_ns), self.listed
        if flaw:
            added = {key: name for key, name in _listed(_whole_lines(text)).items() if key not in before}
            text, written_ns = _extended(self.text, lines_for(added)), self.written_ns
        unseen = self.unseen if flaw else self.unseen - set(map(_short, _listed(text)))
        spared = self._newer_than(text)
        text = _extended(text, lines_for(spared))
        after = _listed(text)
        if kind == Kind.SERVE and self._was_shared_by_last_version(written_ns):
            before = after
        records = {key: self._deletion(key) for key in before.keys() - after.keys()}
        may_revive = not flaw and self._may_revive(text, written_ns, kind)
        refused = []
        for key in (key for key, tenant in after.items() if before.get(key) != tenant):
            if self.known.record(key).is_deleted and (key in before or not may_revive):
                refused.append(after[key])
            elif record := self._addition(key, after[key], kind):
                records[key] = record
        change = Keyring(records={digest_of(key): record for key, record in records.items()})
        taken = replace(self.holding(text, written_ns, self.known.merge(change)), unseen=unseen)
        return Edit(change, taken, flaw, refused, list(spared.values()))

    def holding(self, text: str, written_ns: int, known: Keyring) -> "KeysFile":
        versions = tuple(dict.fromkeys([_short(text), *self.versions]))[:VERSIONS_REMEMBERED]
        before, after = set(map(_short, self.listed)), set(map(_short, _listed(text)))
        unseen = (self.unseen & after) | (after - before) if self.text else frozenset()
        return KeysFile(text, written_ns, known, versions, unseen)

    def rewritten(self, keys: Keyring) -> str:
        """The text with exactly these keys. Comments stay, and so does the order."""
        if self.listed == keys.shared:
            return self.text
        lines = (line for line in self.text.splitlines() if not line.startswith(NOTE))
        text = "".join(line + "\n" for line in lines if parse(line).items() <= keys.shared.items())
        present = parse(text)
        return text + lines_for({key: name for key, name in keys.shared.items() if key not in present})

    def notes(self, keys: Keyring) -> str:
        """What to append to an operator's own file. Each note cancels the line of a deleted key."""
        notes = "".join(f"{NOTE}{_short(key)}\n" for key in self.listed if keys.record(key).is_deleted)
        return _extended(self.text, notes).removeprefix(self.text)

    def _newer_than(self, text: str) -> dict[str, str]:
        """A text with a deleted key is from an old buffer, which may predate other gateways' keys."""
        before, after = self.listed, _listed(text)
        if not any(self.known.record(key).is_deleted for key in after):
            return {}
        return {key: name for key, name in before.items() if key not in after and _short(key) in self.unseen}

    def _was_shared_by_last_version(self, written_ns: int) -> bool:
        """Then any of its keys that the cluster lacks was deleted on another gateway."""
        return not (self.versions or self.known.records) and 0 < written_ns < self.known.old_stamp * NS_PER_MS

    def _may_revive(self, text: str, written_ns: int, kind: Kind) -> bool:
        """Relay rewrites the state folder's file, so a deleted key there may be from an editor's old buffer.

        A joiner's first text was written without knowing what the cluster has deleted.
        """
        is_informed = kind == Kind.SERVE or (kind == Kind.JOIN and bool(self.versions))
        return is_informed and written_ns > self.written_ns and _short(text) not in self.versions

    def _flaw_in(self, text: str, written_ns: int) -> Flaw | None:
        if text == self.text:
            return None
        if not text.strip():
            return Flaw.EMPTY
        is_short = self._lacks_the_end(text) or (bool(self.text) and not text.endswith("\n"))
        if _RUBBISH.search(text) or (is_short and len(text.encode()) % BLOCK_BYTES == 0):
            return Flaw.TORN
        if _short(text) in self.versions and (written_ns < self.written_ns or self._undoes_a_swap(text)):
            return Flaw.OLDER
        return None if text.endswith("\n") else self._flaw_in_last_line(text)

    def _lacks_the_end(self, text: str) -> bool:
        return not parse(text).keys() >= set(list(self.listed)[-1:])

    def _undoes_a_swap(self, text: str) -> bool:
        """It has a deleted key and lacks a live one, so it is a backup, whatever time it bears."""
        before, after = self.listed.keys(), _listed(text).keys()
        return bool(before - after) and any(self.known.record(key).is_deleted for key in after - before)

    def _flaw_in_last_line(self, text: str) -> Flaw | None:
        """Some tools never end a file with a line break. We believe those that have not so far."""
        is_habit = not self.text.endswith("\n") if self.text else not self.versions
        last, known = text.splitlines()[-1], self.text.splitlines()
        is_cut = last not in known and any(line.startswith(last) for line in known)
        if is_habit and not is_cut:
            return None
        if self.text.startswith(text):
            return Flaw.TORN
        return None if not is_cut and self._ends_plausibly(text) else Flaw.UNFINISHED

    def _ends_plausibly(self, text: str) -> bool:
        """Many editors add no line break, so a last line counts unless it could well be a part of one."""
        listed = self.listed
        tenants = {OPERATOR, *listed.values(), *parse(text).values()}
        for key, tenant in parse(text.splitlines()[-1]).items():
            if not tenant and key not in listed and len(key) < max([UNGUESSABLE_CHARS, *map(len, listed)]):
                return False
            if tenant and any(each != tenant and each.startswith(tenant) for each in tenants):
                return False
            if tenant in listed.values():
                return True
        return not self._lacks_the_end(text)

    def _deletion(self, secret: str) -> Key:
        generation = max(self.known.record(secret).generation, 1)
        return Key(generation + generation % 2)

    def _addition(self, secret: str, tenant: str, kind: Kind) -> Key | None:
        last = self.known.record(secret)
        if kind == Kind.JOIN:
            return Key(last.generation + 1) if last.is_deleted else None
        if (last.secret, last.tenant) == (secret, tenant):
            return None
        return Key(last.generation | 1, last.revision + 1, tenant, secret)


def _listed(text: str) -> dict[str, str]:
    cancelled = {line.removeprefix(NOTE).strip() for line in text.splitlines() if line.startswith(NOTE)}
    return {key: name for key, name in parse(text).items() if not cancelled or _short(key) not in cancelled}


def _whole_lines(text: str) -> str:
    return _RUBBISH.split(text, maxsplit=1)[0].rpartition("\n")[0]


def _extended(text: str, lines: str) -> str:
    return text + "\n" * bool(text and lines and not text.endswith("\n")) + lines


def _short(text: str) -> str:
    return digest_of(text)[:SHORT_DIGEST_CHARS]
