"""What an operator meant by a file of API keys, and what the file should say next. No I/O.

An edit is the difference from the text that was last taken, and is made to the keys as they were then known.
So it touches no other key, and means the same if an old disk makes it again.

A missing line is a deletion only if the text's author had that line before them. So the text must be of the
same file, whole, no older than the last one, and not begun before the line arrived from another gateway.
"""

import re
from collections.abc import Sequence, Set
from enum import Enum, auto
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from relay.control.joining.arrivals import Arrival, brought_by, unseen_by, version_in, with_version
from relay.control.joining.keyring import (
    BYTE_ORDER_MARK,
    OPERATOR,
    Key,
    Keyring,
    digest_of,
    lines_for,
    parse,
    short_digest,
)

VERSIONS_REMEMBERED = 1000
BLOCK_BYTES = 4096  # A full disk, a power cut or a killed writer leaves a whole number of these.
UNGUESSABLE_CHARS = 20
NS_PER_MS = 10**6
NOTE = "# Relay refuses a key above, which has been deleted. Its SHA-256 begins "
WAY_BACK = "# To bring that key back, take out the line above and keep this one. It is about deletion "

_RUBBISH = re.compile(r"[\x00-\x08\x0e-\x1f]")  # A power cut leaves zeros.


class Kind(Enum):
    STATE = auto()  # `api-keys` in the state folder, which Relay keeps the same as the cluster's keys.
    SERVE = auto()  # That of `serve --api-keys`. It is the operator's, and the other gateways take its keys.
    JOIN = auto()  # That of `join --api-keys`. The other gateways hear only of its deletions.


class Flaw(Enum):
    EMPTY = "is missing or empty (to delete every key, leave a comment in it)"
    TORN = "is cut short or damaged"
    OLDER = "is an earlier copy, or bears an earlier time than the last"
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
    unshared: Sequence[str] = ()  # The tenants of keys that Relay 0.3 may have deleted since it was written.
    forgotten: Sequence[str] = ()  # The tenants of keys that the file had already lost when it was edited.


class KeysFile(Struct, frozen=True):
    """A file as it was last taken."""

    text: str = ""
    written_ns: int = 0
    known: Keyring = Keyring()  # The cluster's keys, when the file was last seen to hold this text.
    versions: tuple[str, ...] = ()  # Digests of the texts that it has held. Empty until it is first read.
    arrivals: tuple[Arrival, ...] = ()  # Those of which no edit has yet shown a trace, oldest first.
    outdated: str = ""  # The digest of the last text that lacked those, since an editor may save it again.
    is_inherited: bool = False  # Relay 0.3 may have shared this file, but kept no record of whether it did.
    held_elsewhere: frozenset[str] = frozenset()  # The `traces` of the operator's files at other paths.
    lost: frozenset[str] = frozenset()  # Digests of the keys that an operator's file lacks through a flaw.
    doubted: str = ""  # The digest of a new text whose flaw was its time. If it is touched, it is meant.

    @classmethod
    def of_last_version(cls, keys: Keyring, kind: Kind) -> "KeysFile":
        """Relay 0.3 kept the state folder's text in the roster."""
        text = keys.old_text if kind == Kind.STATE else ""
        return cls(text, keys.old_stamp * NS_PER_MS, keys, is_inherited=kind == Kind.SERVE)

    @property
    def listed(self) -> dict[str, str]:
        return _listed(self.text)

    @property
    def traces(self) -> set[str]:
        """Digests of its texts, and of the keys in the last, by which a copy at another path is known."""
        return {*self.versions, *map(short_digest, parse(self.text))}

    def still_in(self, text: str) -> dict[str, str]:
        """The keys that were taken, less any that a flawed text lacks."""
        present = parse(text)
        return {key: tenant for key, tenant in self.listed.items() if key in present}

    def edit(
        self,
        text: str,
        written_ns: int,
        kind: Kind,
        *,
        is_open: bool = False,
        awaited: Set[str] | None = None,
    ) -> Edit:
        """If the file keeps changing, `awaited` are the keys that it lacks, but that may yet be appended."""
        if self.is_inherited and self._succeeds_last_version(text, written_ns):
            last = replace(self, text=self.known.old_text, is_inherited=False)
            return last._withholding(last.edit(text, written_ns, kind, is_open=is_open, awaited=awaited))
        flaw, before = Flaw.OPEN if is_open else self._flaw_in(text, written_ns), self.listed
        if not flaw and (forgotten := self._lost_before(text)):
            last = replace(self, text=_without(self.text, forgotten.keys()), lost=frozenset())
            edit = last.edit(text, written_ns, kind, awaited=awaited)
            return edit._replace(forgotten=sorted(forgotten.values()))
        lost, doubted = self._losses(flaw if kind != Kind.STATE else None, text)
        may_add = kind == Kind.JOIN or not self._predates_last_version(written_ns)
        if flaw:
            added = {key: name for key, name in _listed(_whole_lines(text)).items() if key not in before}
            text, written_ns = _extended(self.text, lines_for(added)), self.written_ns
        arrivals = self.arrivals if flaw or text == self.text else self._unseen_by(text)
        digest, (text, spared) = short_digest(text), self._keeping(arrivals, text)
        if awaited:
            text = _extended(
                text, lines_for({key: before[key] for key in (before.keys() & awaited) - parse(text).keys()})
            )
        after = _listed(text)
        records = {key: self.known.record(key).deleted() for key in before.keys() - after.keys()}
        may_revive = not flaw and awaited is None and self._may_revive(text, written_ns, kind)
        refused, unshared = [], []
        for key in (key for key, tenant in after.items() if before.get(key) != tenant):
            is_carried_over = key in before or (not before and short_digest(key) in self.held_elsewhere)
            if self.known.record(key).is_deleted and (is_carried_over or not may_revive):
                refused.append(after[key])
            elif not may_add:
                unshared += [after[key]] * (key not in self.known.shared)
            elif record := self._addition(key, after[key], kind, may_revive=may_revive):
                records[key] = record
        change = Keyring(records={digest_of(key): record for key, record in records.items()})
        taken = self.holding(text, written_ns, self.known.merge(change))
        return Edit(
            change,
            replace(
                taken,
                arrivals=arrivals,
                outdated=digest if spared else self.outdated,
                lost=lost,
                doubted=doubted,
            ),
            flaw,
            refused,
            spared,
            unshared,
        )

    def holding(self, text: str, written_ns: int, known: Keyring) -> "KeysFile":
        """Once Relay has written this text."""
        versions = tuple(dict.fromkeys([short_digest(text), *self.versions]))[:VERSIONS_REMEMBERED]
        version = version_in(text) if version_in(text) != version_in(self.text) else ""
        arrival = Arrival.between(self.listed, _listed(text), version)
        arrivals = (*self.arrivals, arrival) if self.text and arrival.lines else self.arrivals
        taken = KeysFile(text, written_ns, known, versions, arrivals[-VERSIONS_REMEMBERED:], self.outdated)
        return replace(taken, held_elsewhere=self.held_elsewhere)

    def rewritten(self, keys: Keyring) -> str:
        """The text with exactly these keys. Comments stay, and so does the order."""
        if (listed := self.listed) == keys.shared:
            return self.text
        lines = (line for line in self.text.splitlines() if not line.startswith((NOTE, WAY_BACK)))
        text = "".join(line + "\n" for line in lines if parse(line).items() <= keys.shared.items())
        present = parse(text)
        added = lines_for({key: name for key, name in keys.shared.items() if key not in present})
        if added and (version_in(text) or not listed or listed.keys() & keys.shared.keys()):
            text = with_version(text, short_digest(self.text + added))
        return text + added

    def notes(self, keys: Keyring) -> str:
        """What to append to an operator's own file. Each note cancels the line of a deleted key.

        Whoever takes out its first line by hand leaves a text that the file has never held, unlike a tool
        that writes its own text again.
        """
        notes = "".join(
            f"{NOTE}{short_digest(key)}\n{WAY_BACK}{short_digest(f'{self.text}{key}{self.written_ns}')}\n"
            for key in self.listed
            if keys.record(key).is_deleted
        )
        return _extended(self.text, notes).removeprefix(self.text)

    def _withholding(self, edit: Edit) -> Edit:
        """Its deletions wait for a gateway that is level, since this disk may be an old copy."""
        withheld = frozenset(edit.change.deletions)
        records = {digest: key for digest, key in edit.change.records.items() if digest not in withheld}
        change = Keyring(records=records, withheld=withheld)
        return edit._replace(change=change, taken=replace(edit.taken, known=self.known.merge(change)))

    def _losses(self, flaw: Flaw | None, text: str) -> tuple[frozenset[str], str]:
        """The next `lost` and `doubted`. A text that only lacks its last line break may be meant so."""
        if flaw is None:
            return frozenset(), ""
        if flaw.may_be_finished or (flaw == Flaw.TORN and self.text.startswith((text + "\n", text + "\r\n"))):
            return self.lost, self.doubted
        is_new = flaw == Flaw.OLDER and short_digest(text) not in self.versions
        lost = frozenset(map(short_digest, self.listed.keys() - parse(text).keys()))
        return lost, short_digest(text) if is_new else ""

    def _lost_before(self, text: str) -> dict[str, str]:
        """The keys that this text lacks only because its author began from a flawed one.

        Whoever lists one of them had the file as it was. And whoever lists no key at all, or gives a tenant
        a new one, or replaces the only key, means the old to go.
        """
        before, after = self.listed, parse(text)
        lost = {key: tenant for key, tenant in before.items() if short_digest(key) in self.lost}
        if not after or lost.keys() & after.keys() or short_digest(text) == self.doubted:
            return {}
        renewed = {
            tenant for key, tenant in after.items() if (tenant or len(before) == 1) and key not in before
        }
        return {key: tenant for key, tenant in lost.items() if tenant not in renewed}

    def _unseen_by(self, text: str) -> tuple[Arrival, ...]:
        """The arrivals that came after this text was begun."""
        before, after, version = self.listed, _listed(text), version_in(text)
        unseen = unseen_by(self.arrivals, after, version)
        if not unseen or any(self.known.record(key).is_deleted for key in after):
            return unseen
        unseen = tuple(each for each in unseen if each.version)
        if version or short_digest(text) == self.outdated:
            return unseen
        # It is from before the first version line, or from a writer of whole files, who means what is absent.
        lines, earlier = _lines(text), _lines(self.text)
        only_lacks_them = (
            lines <= earlier and before.keys() - after.keys() <= brought_by(unseen, before).keys()
        )
        is_written_afresh = not (lines & earlier or before.keys() & after.keys())
        return () if is_written_afresh or only_lacks_them else unseen

    def _keeping(self, arrivals: Sequence[Arrival], text: str) -> tuple[str, list[str]]:
        """The text with the lines of these arrivals put back, and the tenants of those that it lacked."""
        after = _listed(text)
        lacked = dict(brought_by(arrivals, self.listed).items() - after.items())
        if not lacked:
            return text, []
        text = _without(text, lacked.keys())
        version = next((each.version for each in reversed(arrivals) if each.version), "")
        return with_version(text, version) + lines_for(lacked), sorted(lacked.values())

    def _succeeds_last_version(self, text: str, written_ns: int) -> bool:
        """An edit of what Relay 0.3 last shared is later, and has one of its keys or all its tenants."""
        old, new = parse(self.known.old_text), parse(text)
        is_akin = bool(old.keys() & new.keys()) or set(old.values()) == set(new.values())
        return is_akin and written_ns >= self.written_ns

    def _predates_last_version(self, written_ns: int) -> bool:
        """Relay 0.3 recorded no deletions, so any key of such a text that the cluster lacks may be one."""
        is_earlier = written_ns < self.written_ns or not self.text
        return is_earlier and 0 < written_ns < self.known.old_stamp * NS_PER_MS

    def _may_revive(self, text: str, written_ns: int, kind: Kind) -> bool:
        """Relay rewrites the state folder's file, so a deleted key there may be from an editor's old buffer.

        A joiner's first text was written without knowing what the cluster has deleted. So may any text that
        has been read before, at whatever path.
        """
        is_new = short_digest(text) not in {*self.versions, *self.held_elsewhere}
        is_informed = kind == Kind.SERVE or (kind == Kind.JOIN and bool(self.text))
        return is_informed and written_ns > self.written_ns and is_new

    def _flaw_in(self, text: str, written_ns: int) -> Flaw | None:
        if text == self.text:
            return None
        if not text.replace(BYTE_ORDER_MARK, "").strip():
            return Flaw.EMPTY
        is_short = self._lacks_the_end(text) or (bool(self.text) and not text.endswith("\n"))
        if _RUBBISH.search(text) or (is_short and len(text.encode()) % BLOCK_BYTES == 0):
            return Flaw.TORN
        is_earlier = bool(self.text) and written_ns < self.written_ns
        if is_earlier or (short_digest(text) in self.versions and self._undoes_a_swap(text)):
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
            if (key in listed or self.known.record(key).is_deleted) and self._lacks_the_end(text):
                return False
            if not tenant and key not in listed and len(key) < max([UNGUESSABLE_CHARS, *map(len, listed)]):
                return False
            if tenant and any(each != tenant and each.startswith(tenant) for each in tenants):
                return False
            if tenant in listed.values():
                return True
        return not self._lacks_the_end(text)

    def _addition(self, secret: str, tenant: str, kind: Kind, *, may_revive: bool) -> Key | None:
        last = self.known.record(secret)
        if kind == Kind.JOIN:
            return Key(last.generation + 1) if last.is_deleted else None
        if may_revive and digest_of(secret) in self.known.withheld and not self.known.is_upgraded:
            last = last.deleted()  # As it will be, so this must bring it back.
        if (last.secret, last.tenant) == (secret, tenant):
            return None
        return Key(last.generation | 1, last.revision + 1, tenant, secret)


def _listed(text: str) -> dict[str, str]:
    cancelled = {line.removeprefix(NOTE).strip() for line in text.splitlines() if line.startswith(NOTE)}
    return {
        key: name for key, name in parse(text).items() if not cancelled or short_digest(key) not in cancelled
    }


def _without(text: str, keys: Set[str]) -> str:
    return "".join(line + "\n" for line in text.splitlines() if not parse(line).keys() & keys)


def _lines(text: str) -> set[str]:
    return {" ".join(line.split()) for line in text.replace(BYTE_ORDER_MARK, "").splitlines()} - {""}


def _whole_lines(text: str) -> str:
    return _RUBBISH.split(text, maxsplit=1)[0].rpartition("\n")[0]


def _extended(text: str, lines: str) -> str:
    return text + "\n" * bool(text and lines and not text.endswith("\n")) + lines
