"""What a worker's disk holds: a file for each page, and an index that decides which of them stay.

One hash of a page's key and its *scope* (the model, its arithmetic and the layers) gives both the file's name
and the secret that encrypts it. So a file cannot be read without its tenant and its text, and one that is
torn, damaged, or put under another's name fails its check. Nothing need ever be repaired.

What must always hold: the files, with those being written, take no more than the limit.
"""

import heapq
import math
import re
from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass
from hashlib import blake2b
from itertools import islice
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

EXPIRY_S = 24 * 3600.0  # Since a page was last used.
NAME = re.compile(r"[0-9a-f]{32}\.page")
NONCE_BYTES, _TAG_BYTES, _BLOCK_BYTES = 12, 16, 4096
# A disk may hold millions of files, and no step runs while this many are sorted or chosen for deletion.
MAX_FILES_AT_ONCE = 4096
ENTRY_BYTES = 380  # What a file takes of memory, in the index. See journal/stage-memory-drift.md.
# *Extras* are the windows and states that only a turn which rewrites a text's end needs. They can be several
# times as large as the text's pages, so in a full store they get at most this share, and age so much faster.
EXTRAS_SHARE, EXTRAS_AGEING = 0.25, 8
MAX_UNLISTED_MISSES = 2**16  # After so many, no more files are looked for until the disk has been listed.


class Address(NamedTuple):
    name: str
    secret: bytes

    @classmethod
    def of(cls, scope: bytes, key: bytes) -> "Address":
        digest = blake2b(key, key=scope, digest_size=48).digest()
        return cls(f"{digest[:16].hex()}.page", digest[16:])

    def encrypt(self, page: bytes | memoryview, random_bytes: Callable[[int], bytes]) -> bytes:
        nonce = random_bytes(NONCE_BYTES)
        return nonce + AESGCM(self.secret).encrypt(nonce, page, None)

    def decrypt(self, file: bytes) -> bytes | None:
        try:
            return AESGCM(self.secret).decrypt(file[:NONCE_BYTES], memoryview(file)[NONCE_BYTES:], None)
        except (InvalidTag, ValueError):
            return None


def file_bytes(page_bytes: int) -> int:
    return NONCE_BYTES + page_bytes + _TAG_BYTES


def _disk_bytes(size_bytes: int) -> int:
    return max(-(-size_bytes // _BLOCK_BYTES), 1) * _BLOCK_BYTES


Files = OrderedDict[str, tuple[int, float]]  # Size on disk and last use, oldest first.


class Update(NamedTuple):
    """A request to the disk, to be done in this order, and synced. Only one is under way at a time."""

    deleted: Sequence[str]
    written: Sequence[tuple[Address, memoryview]]
    touched: Sequence[str]


@dataclass(frozen=True, slots=True, eq=False)
class Read:
    """A request to the disk. Many may be under way, and they end in any order."""

    addresses: Sequence[Address]
    page_bytes: int


class Listed(NamedTuple):
    """The disk's first word, unasked. Its own thread makes the whole index, which then only changes hands."""

    files: Files  # Times are counted from the listing.
    held_bytes: int
    room_bytes: int  # What more it could take. Negative if others need some of it back.

    @classmethod
    def of(cls, found: Iterable[tuple[str, int, float]], room_bytes: int) -> "Listed":
        """From each file's name, size in bytes and age in seconds."""
        unsorted, runs = iter(found), []
        while run := sorted(islice(unsorted, MAX_FILES_AT_ONCE), key=lambda file: -file[2]):
            runs.append(run)
        files = Files()
        for name, size_bytes, age_s in heapq.merge(*runs, key=lambda file: -file[2]):
            files[name] = _disk_bytes(size_bytes), -max(age_s, 0)
        return cls(files, sum(size_bytes for size_bytes, _ in files.values()), room_bytes)


class Updated(NamedTuple):
    unwritten: Sequence[str]
    room_bytes: int


class Found(NamedTuple):
    read: Read
    pages: Sequence[bytes | None]  # None for a file that is missing, or fails its check.


DiskRequest = Update | Read
DiskAnswer = Listed | Updated | Found


class FileIndex:
    """Of every scope, so that another model's pages count towards the limit, and expire too."""

    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes, self._most_bytes, self.held_bytes = limit_bytes, 0, 0
        self.most_files = math.inf  # For the memory that it may take.
        self._extras, self._extras_bytes = OrderedDict[str, int](), 0  # Their sizes, oldest first.
        self.is_busy = True  # Until it has been listed, and then while an update is under way.
        self._is_listed = False
        self.is_clearing = False  # The last update left more to delete.
        self._files, self._listed_s = Files(), 0.0
        self._deleted: dict[str, None] = {}
        self._touched: dict[str, None] = {}

    def __contains__(self, name: str) -> bool:
        return name in self._files

    def may_have(self, name: str) -> bool:
        """Listing a full disk takes seconds, in which streams resume. So until then, only a read tells."""
        if self._is_listed or not self.limit_bytes:
            return name in self._files
        return name not in self._deleted and len(self._deleted) < MAX_UNLISTED_MISSES

    @property
    def due_s(self) -> float:
        """When it next needs an update, even if nothing is to be written."""
        if self._deleted or self._touched or self._is_overfull:
            return -math.inf
        return self._first_expiry_s

    @property
    def _is_overfull(self) -> bool:
        return self.held_bytes > self._most_bytes or len(self._files) > self.most_files

    def room_for_extras(self, page_bytes: int) -> int:
        """How many it would keep if it were full."""
        return int(
            EXTRAS_SHARE * min(self._most_bytes // _disk_bytes(file_bytes(page_bytes)), self.most_files)
        )

    @property
    def _first_expiry_s(self) -> float:
        return self._listed_s + next(iter(self._files.values()))[1] + EXPIRY_S if self._files else math.inf

    def on_answer(self, answer: Listed | Updated, now_s: float) -> None:
        if isinstance(answer, Listed):
            assert not self._files
            self._files, self.held_bytes, self._listed_s = answer.files, answer.held_bytes, now_s
            unwanted, self._deleted, self._is_listed = self._deleted, {}, True
            self.delete(unwanted)
        else:
            self.delete(answer.unwritten)
        self._most_bytes = max(min(self.limit_bytes, self.held_bytes + answer.room_bytes), 0)
        self.is_busy = False

    def touch(self, names: Iterable[str], now_s: float, *, are_extras: bool = False) -> None:
        for name in filter(self._files.__contains__, names):
            self._add(name, self._files[name][0], now_s, is_extra=are_extras)
            self._touched.pop(name, None)
            self._touched[name] = None

    def delete(self, names: Iterable[str]) -> None:
        for name in filter(self.may_have, names):
            self.held_bytes -= self._files.pop(name, (0, 0))[0]
            self._extras_bytes -= self._extras.pop(name, 0)
            self._touched.pop(name, None)
            self._deleted[name] = None

    def update(
        self, pages: Sequence[tuple[Address, memoryview]], now_s: float, extras: Container[str] = ()
    ) -> list[Update]:
        """Make room for these pages, and ask for all that has been decided since the last update."""
        assert not self.is_busy
        for address, page in pages:
            self._add(address.name, file_bytes(len(page)), now_s, is_extra=address.name in extras)
        for _ in range(len(pages) + MAX_FILES_AT_ONCE):
            if not self._must_delete(now_s):
                break
            self.delete([self._next_to_go(now_s)])
        self.is_clearing = self._must_delete(now_s)
        if self._is_overfull:  # There is no room for them yet.
            self.delete(address.name for address, _ in pages)
        written = [(address, page) for address, page in pages if address.name in self._files]
        update = Update(list(self._deleted), written, list(self._touched))
        self._deleted, self._touched, self.is_busy = {}, {}, any(update)
        return [update] if self.is_busy else []

    def _next_to_go(self, now_s: float) -> str:
        oldest = next(iter(self._files))
        if not (self._extras and self._is_overfull):
            return oldest
        extra = next(iter(self._extras))
        age_s, extras_age_s = (now_s - self._listed_s - self._files[name][1] for name in (oldest, extra))
        has_too_many = self._extras_bytes > EXTRAS_SHARE * self.held_bytes
        return extra if has_too_many or EXTRAS_AGEING * extras_age_s >= age_s else oldest

    def _must_delete(self, now_s: float) -> bool:
        return self._is_overfull or now_s >= self._first_expiry_s

    def _add(self, name: str, size_bytes: int, used_s: float, *, is_extra: bool) -> None:
        size_bytes = _disk_bytes(size_bytes)
        self.held_bytes += size_bytes - self._files.pop(name, (0, 0))[0]
        self._files[name] = size_bytes, used_s - self._listed_s
        self._extras_bytes += size_bytes * is_extra - self._extras.pop(name, 0)
        if is_extra:
            self._extras[name] = size_bytes


class Stored(NamedTuple):
    """The pages of one scope that an index has, by their keys."""

    files: FileIndex
    scope: bytes

    def address(self, key: bytes) -> Address:
        return Address.of(self.scope, key)

    def names(self, keys: Iterable[bytes]) -> list[str]:
        return [self.address(key).name for key in keys]

    def has(self, key: bytes) -> bool:
        return self.address(key).name in self.files

    def may_have(self, key: bytes) -> bool:
        return self.files.may_have(self.address(key).name)
