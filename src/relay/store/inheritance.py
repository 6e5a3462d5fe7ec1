"""Brings a stage the files of its *predecessor*: the machine that had the same layers before it.

The stage asks, and has one question under way at a time. It is offered names, the newest first, and claims
those that it lacks. Files travel sealed and keep their ages, so neither side needs their texts, a damaged one
fails its check when it is read, and none outlives its expiry. Nothing waits for any of this.

The two may be in different cities, on the path that the rows take. So a stage asks only while it has no
stream, and then leaves the path free for half of the time.

A predecessor's pages are believed, as they were while it had the stage. That ends after a day.
"""

import math
from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta, Struct

from relay.fields import Count
from relay.store.files import (
    EXPIRY_S,
    MAX_FILES_AT_ONCE,
    Fetch,
    Fetched,
    FileIndex,
    SealedFile,
    Update,
    file_bytes,
)
from relay.store.outlets import PARCEL_BYTES

MAX_OFFERED_FILES = 2**18  # Of every scope. Noting their names holds up a step for some 30 ms.
MAX_FILE_BYTES = 16 * 2**20  # So that a parcel fits in a frame.
FIRST_TIMEOUT_S, LONGEST_TIMEOUT_S = 2.0, 60.0

_FileName = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\.page\Z")]
_Age = Annotated[float, Meta(ge=0, le=EXPIRY_S)]
_AT_ONCE = Meta(max_length=MAX_FILES_AT_ONCE)


class Claim(Struct, frozen=True, tag=True):
    """Asks for the `wanted` files, or with none, for more names."""

    turn: Count
    prefix: Annotated[str, Meta(max_length=32)]  # Of the names of the stage's files.
    start: Count  # How far the offers have come.
    wanted: Annotated[tuple[_FileName, ...], _AT_ONCE] = ()


class Bequest(Struct, frozen=True, tag=True):
    turn: Count
    offered: Annotated[tuple[tuple[_FileName, _Age], ...], _AT_ONCE] = ()  # With their ages.
    is_last_offer: bool = False
    files: Annotated[tuple[tuple[_FileName, _Age, bytes], ...], _AT_ONCE] = ()


class Heir:
    """The stage's side."""

    def __init__(self, files: FileIndex, prefix: str, page_bytes: int, now_s: float) -> None:
        self._files, self._prefix, self._file_bytes = files, prefix, file_bytes(page_bytes)
        self._turn = self._start = 0
        self._has_seen_all = self._file_bytes > MAX_FILE_BYTES
        self._offered: dict[str, float] = {}  # With when each was last used.
        self._claim: Claim | None = None  # That which is under way.
        self._unwritten: list[SealedFile] = []
        self._claimed_s = self._due_s = -math.inf
        self._timeout_s, self._give_up_s = FIRST_TIMEOUT_S, now_s + EXPIRY_S

    @property
    def is_done(self) -> bool:
        """Safe to read from another thread."""
        return self._has_seen_all and not (self._offered or self._unwritten)

    @property
    def wake_s(self) -> float:
        return math.inf if self.is_done or self._files.is_busy else self._due_s

    def outgoing(self, now_s: float) -> list[Claim | Update]:
        """Call at `wake_s`."""
        if now_s >= self._give_up_s:  # Whatever it had has expired.
            self._has_seen_all, self._offered, self._unwritten, self._claim = True, {}, [], None
            return []
        if self._unwritten:
            unwritten, self._unwritten = self._unwritten, []
            return [*self._files.update([], now_s, unwritten)]
        if self._claim:
            self._timeout_s = min(2 * self._timeout_s, LONGEST_TIMEOUT_S)
        elif (wanted := self._next_parcel()) or not self._has_seen_all:
            self._claim = Claim(self._turn, self._prefix, self._start, wanted)
        else:
            return []
        self._claimed_s, self._due_s = now_s, now_s + self._timeout_s
        return [self._claim]

    def _next_parcel(self) -> tuple[str, ...]:
        self._offered = {
            name: used_s
            for name, used_s in self._offered.items()
            if self._files.would_keep(name, self._file_bytes, used_s)
        }
        return tuple(self._offered)[: max(PARCEL_BYTES // self._file_bytes, 1)]

    def receive(self, bequest: Bequest, now_s: float) -> None:
        if not (claim := self._claim) or bequest.turn != claim.turn:
            return
        self._claim, self._turn = None, self._turn + 1
        self._due_s = now_s + min(now_s - self._claimed_s, LONGEST_TIMEOUT_S)
        if claim.wanted:
            given = {name: (age_s, contents) for name, age_s, contents in bequest.files}
            self._unwritten = [
                SealedFile(name, given[name][1], now_s - given[name][0])
                for name in claim.wanted
                if name in given and len(given[name][1]) == self._file_bytes
            ]
            for name in claim.wanted:
                del self._offered[name]
        else:
            ours = (each for each in bequest.offered if each[0].startswith(self._prefix))
            self._offered = {name: now_s - age_s for name, age_s in ours}
            self._start += MAX_FILES_AT_ONCE
            self._has_seen_all = bequest.is_last_offer or self._start >= MAX_OFFERED_FILES


class Estate:
    """The predecessor's side, whatever layers it now has. Each heir is known by its connection's number."""

    def __init__(self, files: FileIndex) -> None:
        self._files = files
        self._names: dict[int, Sequence[str]] = {}  # By heir, as they were when it first asked.
        self._fetches: dict[Fetch, tuple[int, int]] = {}  # With the heir, and its turn.

    def receive(self, claim: Claim, heir: int, now_s: float) -> Bequest | Fetch | None:
        """A claim that cannot be met just now will come again."""
        if not self._files.is_listed or any(heir == other for other, _ in self._fetches.values()):
            return None
        if claim.wanted:
            fetch = Fetch([name for name in claim.wanted if name in self._files], MAX_FILE_BYTES)
            self._fetches[fetch] = heir, claim.turn
            return fetch
        if heir not in self._names:
            self._names[heir] = self._files.newest(MAX_OFFERED_FILES)
        names, stop = self._names[heir], claim.start + MAX_FILES_AT_ONCE
        ours = (name for name in names[claim.start : stop] if name.startswith(claim.prefix))
        offered = tuple((name, self._files.age_s(name, now_s)) for name in ours if name in self._files)
        return Bequest(claim.turn, offered, is_last_offer=stop >= len(names))

    def on_fetched(self, fetched: Fetched, now_s: float) -> tuple[int, Bequest]:
        heir, turn = self._fetches.pop(fetched.fetch)
        kept = ((name, contents) for name, contents in fetched.files.items() if name in self._files)
        files = tuple((name, self._files.age_s(name, now_s), contents) for name, contents in kept)
        return heir, Bequest(turn, files=files)

    def disconnect(self, heir: int) -> None:
        self._names.pop(heir, None)
