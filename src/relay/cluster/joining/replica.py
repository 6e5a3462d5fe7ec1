"""One machine's copy of a cluster's files, of which a worker holds only the tensors that it has yet to pack.

The files have their true names and sizes, with holes, so they open as any checkpoint does. Nothing records
what has been fetched: a piece is there if its checksum says so. That one rule resumes a broken transfer
and mends a damaged disk. Nothing is written before it has been checked.
"""

import io
import math
import mmap
import os
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

import msgspec
import structlog
from msgspec import Struct

from relay.cluster.joining.client import ControlServers, NoAnswerError, NotFoundError, first_to_answer
from relay.cluster.joining.manifest import File, Piece, Progress
from relay.cluster.joining.messages import ClusterSpec
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint
from relay.model.gguf.file import supplement_of
from relay.model.gguf.missing_fields import MissingFieldsError
from relay.model.stored import Extent
from relay.options import ServingOptions, listed
from relay.transport.tls import Credentials

CONNECTIONS = 4
MAX_BAD_COPIES = 3  # Of one piece, besides one for each gateway.
RETRY_S = 1.0
GIVE_UP_S = 300.0  # Without any gateway answering.
DETOUR_S = 60.0  # Then the gateways are tried again.
LOG_EVERY_S = LOOK_EVERY_S = 0.25
SPEC_HEADER = "Relay-Spec"  # Two specs may each have a file of one name.
INTERRUPTED = "the transfer was interrupted"

log = structlog.get_logger()

Named = tuple[str, Piece]  # A piece, and its file's name.
Detour = Callable[[str, Piece], bytes]  # Another way to a sound piece. Raises NoAnswerError.
_DETOUR = "another worker"  # In place of a gateway's address.
_Result = TypeVar("_Result")


class NoSoundCopyError(UserError):
    """The gateways that answer have lost a file, or have another in its place."""


class UnwantedError(UserError):
    """Nobody waits for what was being fetched any more."""


class CannotWriteError(UserError):
    """The disk is full, most likely."""


class Replica(Struct, frozen=True):
    """Where a machine keeps each file of the cluster spec. The agent saves this for its nodes to read."""

    spec: ClusterSpec
    paths: dict[str, str]
    is_whole: bool
    is_original: bool = False  # The operator gave them to this machine, which fetches none.
    origins: dict[str, str] = {}  # The operator's own files, where those are not the ones in `paths`.
    is_vetted: bool = False  # An original has passed the checks for a new model. See `agent.pools.vetting`.

    @classmethod
    def load(cls, path: Path) -> "Replica":
        return msgspec.json.decode(path.read_bytes(), type=cls)

    @classmethod
    def found_at(cls, path: Path) -> "Replica | None":
        try:
            return cls.load(path)
        except (OSError, ValueError, msgspec.DecodeError):  # The record only saves fetching the files again.
            return None

    def path(self, name: str) -> Path:
        return Path(self.paths[name])

    @property
    def originals(self) -> dict[str, str]:
        return self.paths | self.origins

    def original(self, name: str) -> Path:
        return Path(self.origins.get(name) or self.paths[name])

    @property
    def serving(self) -> ServingOptions:
        files: dict[str, Any] = {option: self.path(name) for option, name in self.spec.file_options.items()}
        given = {option: value for option, value in self.spec.options.items() if value is not None}
        return ServingOptions(**given, **files)

    def names(self, checkpoint: Checkpoint) -> tuple[str, ...]:
        return tuple(listed(self.serving.served_model_name)) or (checkpoint.name,)

    def open(self) -> Checkpoint:
        """Raises CheckpointError. Tensors are checked as they are read, and all the rest now."""
        for name, file in self._needed:
            if not file.is_at(self.path(name), but_for_weights=True):
                raise CheckpointError(f"{self.original(name)} has changed or gone")
        try:
            return open_checkpoint(self.path(self.spec.model), self.spec.digests)
        except MissingFieldsError as error:  # They belong beside the operator's file, and not our copy.
            raise MissingFieldsError(error.missing, supplement_of(self.original(self.spec.model))) from None

    def is_intact(self) -> bool:
        """But for any drafter. It may read every file."""
        return all(file.is_still_at(self.path(name)) for name, file in self._needed)

    @property
    def _needed(self) -> list[tuple[str, File]]:
        return [(name, file) for name, file in self.spec.files.items() if not self.spec.only_drafts(name)]


class Fetcher:
    """Fills in a replica from whichever gateways answer. Every method blocks, and raises UserError."""

    def __init__(
        self,
        replica: Replica,
        control_servers: ControlServers,
        gateways: Callable[[], Sequence[str]],
        detour: Detour | None = None,
        is_unwanted: Callable[[], bool] = lambda: False,
    ) -> None:
        self._detour, self._is_unwanted, self._unwanted_s = detour, is_unwanted, -math.inf
        self._replica, self._control_servers, self._gateways = replica, control_servers, gateways
        self._supplied: set[Named] = set()
        self._source: str | None = None  # The gateway that is answering.
        self._failed_s: dict[str, float] = {}  # When each last did.
        self._silent_s: dict[str, float] = {}  # Likewise, by giving no answer.
        self._choosing = threading.Lock()
        self.cancelled = False

    def lay_out(self, progress: Progress) -> None:
        """Fetch all but the tensors, or all if the replica is to be whole."""
        pieces, spec = [], self._replica.spec
        for name, file in spec.files.items():
            if file.has_tensors:
                _make_sparse(self._replica.path(name), file.size_bytes)
                pieces += [
                    (name, each) for each in file.pieces if self._replica.is_whole or not each.is_tensor
                ]
            elif not spec.only_drafts(name):
                self._replace(name, file, progress)
        self._fill(pieces, self._replica.path, progress)
        with suppress(NoSoundCopyError):  # The worker says that it does without.
            for name in filter(spec.only_drafts, spec.files):
                self._replace(name, spec.files[name], progress)

    def supply(self, extents: Iterable[Extent], progress: Progress) -> None:
        """Have these ranges of the files, which must be ranges of tensors."""
        wanted = self._pieces(extents)
        self._fill([named for named in wanted if named not in self._supplied], self._replica.path, progress)
        self._supplied.update(wanted)

    def supply_if_room(self, extents: Iterable[Extent], progress: Progress) -> None:
        """Whatever finds none is left to `open`."""
        if lacking := [each for each in extents if not self._has(each)]:
            size_bytes = sum(each.stop - each.start for each in lacking)
            if shutil.disk_usage(lacking[0].file).free > size_bytes:
                with suppress(CannotWriteError):
                    self.supply(lacking, progress)

    def open(self, extent: Extent) -> io.BufferedIOBase:
        """A range of a tensor: in its file if it has been supplied, and otherwise fetched into memory."""
        if self._has(extent):
            return extent.open()
        stream = io.BytesIO()
        stream.writelines(self._side_by_side(self._content, self._pieces([extent])))
        stream.seek(0)
        return stream

    def pass_on(self, name: str, start: int) -> bytes:
        """A piece for another worker, from our disk or by one call. Nothing if that fails, and no error."""
        file = self._replica.spec.files.get(name)
        for piece in (each for each in (file.pieces if file else ()) if each.start == start):
            with suppress(NoAnswerError, UserError, OSError):
                content = piece.read(self._replica.path(name))
                return content if piece.matches(content) else self._ask(self._choose_source(), name, piece)
        return b""

    def _side_by_side(self, work: Callable[[Named], _Result], pieces: Sequence[Named]) -> Iterator[_Result]:
        """A piece may take minutes, so those under way are not waited for once they are unwanted."""
        threads, is_wanted = ThreadPoolExecutor(CONNECTIONS), True
        try:
            for result in [threads.submit(work, each) for each in pieces]:
                while (is_wanted := not self._is_unwanted()) and not wait([result], LOOK_EVERY_S).done:
                    pass
                if not is_wanted:
                    self._unwanted_s = time.monotonic()
                    raise UnwantedError(INTERRUPTED)
                yield result.result()
        finally:
            threads.shutdown(wait=is_wanted, cancel_futures=True)

    def _has(self, extent: Extent) -> bool:
        return self._supplied.issuperset(self._pieces([extent]))

    def _content(self, named: Named) -> bytes:
        name, piece = named
        content = piece.read(self._replica.path(name))
        return content if piece.matches(content) else self._download(name, piece)

    def release(self, extents: Sequence[Extent]) -> None:
        """Give their room on disk back, where the file system can. `supply` would fetch them again."""
        self._supplied.difference_update(pieces := self._pieces(extents))
        for name, piece in pieces:  # One at a time, since making a hole holds the GIL.
            _make_hole(self._replica.path(name), piece)

    def _pieces(self, extents: Iterable[Extent]) -> list[Named]:
        names = {Path(path): name for name, path in self._replica.paths.items()}
        files = self._replica.spec.files
        return [
            (names[path], piece)
            for path, start, stop in extents
            for piece in files[names[path]].within(start, stop)
        ]

    def _replace(self, name: str, file: File, progress: Progress) -> None:
        """A running worker may be watching this file, so it changes all at once."""
        path = self._replica.path(name)
        if not file.is_at(path):
            part = path.with_name(f".{path.name}.part")
            _make_sparse(part, file.size_bytes)
            self._fill([(name, piece) for piece in file.pieces], lambda _: part, progress)
            part.replace(path)

    def _fill(self, pieces: Sequence[Named], path_of: Callable[[str], Path], progress: Progress) -> None:
        done_bytes, all_bytes = 0, sum(piece.size_bytes for _, piece in pieces)
        for size_bytes in self._side_by_side(partial(self._ensure, path_of), pieces):
            done_bytes += size_bytes
            progress(done_bytes, all_bytes)

    def _ensure(self, path_of: Callable[[str], Path], named: Named) -> int:
        name, piece = named
        path = path_of(name)
        if self.cancelled:
            raise UserError(INTERRUPTED)
        if not piece.is_in(path):
            if path.is_symlink():
                raise UserError(f"{path.resolve()} differs from the cluster's {name}; leave out --model")
            _write(path, piece.start, self._download(name, piece))
        return piece.size_bytes

    def _download(self, name: str, piece: Piece) -> bytes:
        began_s, bad_copies = time.monotonic(), 0
        while not self.cancelled and self._unwanted_s < began_s:
            gateways, address = self._gateways(), self._choose_source()
            try:
                content = self._ask(address, name, piece)
            except NoAnswerError as error:
                if address != _DETOUR and time.monotonic() > began_s + GIVE_UP_S:
                    raise UserError(f"no gateway has sent {name} for {GIVE_UP_S:g} s ({error})") from None
                time.sleep(RETRY_S)
            else:
                if piece.matches(content):
                    return content
                if (bad_copies := bad_copies + 1) >= MAX_BAD_COPIES + len(gateways):
                    raise NoSoundCopyError(
                        f"{name} is corrupted: bytes {piece.start} to {piece.stop} from {address} fail their "
                        "checksum, and were not kept. Restore the file on that machine"
                    )
                self._on_failure(address)
        raise UserError(INTERRUPTED)

    def _ask(self, address: str, name: str, piece: Piece) -> bytes:
        wanted = {"Range": f"bytes={piece.start}-{piece.stop - 1}", SPEC_HEADER: self._replica.spec.id}
        try:
            if self._detour and address == _DETOUR:
                return self._detour(name, piece)
            content = self._control_servers.send(address, f"files/{quote(name)}", headers=wanted)
            if content and content.count(0) == len(content) and not piece.matches(content):
                raise NoAnswerError(f"{address} is still fetching it too")
        except NotFoundError:
            return b""
        except NoAnswerError:
            self._on_failure(address)
            self._silent_s[address] = time.monotonic()
            raise
        return content

    def _on_failure(self, address: str) -> None:
        self._failed_s[address] = time.monotonic()
        self._source = None if self._source == address else self._source

    def _is_cut_off(self) -> bool:
        """Whether every gateway has been silent since the detour last was."""
        since_s = max(time.monotonic() - DETOUR_S, self._silent_s.get(_DETOUR, -math.inf))
        return all(self._silent_s.get(each, -math.inf) > since_s for each in self._gateways())

    def _choose_source(self) -> str:
        """A piece may take long on any link, so it is a small call that tells which gateways are alive."""
        with self._choosing:
            if self._detour and self._is_cut_off():
                return _DETOUR
            if not (source := self._source):
                gateways = sorted(self._gateways(), key=lambda each: self._failed_s.get(each, 0))
                alive = gateways[1:] and first_to_answer(gateways, self._greet)
                source = self._source = alive or gateways[0]
            return source

    def _greet(self, address: str) -> None:
        self._control_servers.send(address, "update")


def fetcher_of(path: Path, credentials: Credentials) -> Fetcher:
    return Fetcher(Replica.load(path), ControlServers(credentials), credentials.gateways)


def open_replica(
    path: Path,
    credentials: Credentials | None = None,
    detour: Detour | None = None,
    is_unwanted: Callable[[], bool] = lambda: False,
) -> Checkpoint:
    """With a worker's `credentials`, tensors that are not there yet are fetched before they are read."""
    replica = Replica.load(path)
    checkpoint = replica.open()
    if credentials and not replica.is_whole:
        # One of its own for prefetching, which must not hold up a load, nor mislead it as to what is there.
        ahead = Fetcher(replica, ControlServers(credentials), credentials.gateways, detour)
        fetcher = Fetcher(replica, ControlServers(credentials), credentials.gateways, detour, is_unwanted)
        checkpoint.supply = lambda extents: fetcher.supply_if_room(extents, _LoggedProgress())
        checkpoint.open_extent, checkpoint.release = fetcher.open, fetcher.release
        checkpoint.prefetch = lambda extents: ahead.supply_if_room(extents, lambda *_: None)
    return checkpoint


class _LoggedProgress:
    """The agent reads the worker's log, and draws the bar."""

    def __init__(self) -> None:
        self._next_s = 0.0

    def __call__(self, done_bytes: int, total_bytes: int) -> None:
        if done_bytes == total_bytes:
            log.info("fetched", total_bytes=total_bytes)
        elif time.monotonic() > self._next_s:
            self._next_s = time.monotonic() + LOG_EVERY_S
            log.info("fetching", done_bytes=done_bytes, total_bytes=total_bytes)


def _make_sparse(path: Path, size_bytes: int) -> None:
    if not path.is_symlink() and not (path.exists() and path.stat().st_size == size_bytes):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
        os.truncate(path, size_bytes)


def _make_hole(path: Path, piece: Piece) -> None:
    first, last = piece.start + -piece.start % mmap.PAGESIZE, piece.stop - piece.stop % mmap.PAGESIZE
    if first < last and sys.platform == "linux" and not path.is_symlink():
        with suppress(OSError), path.open("r+b") as file:
            mmap.mmap(file.fileno(), last - first, offset=first).madvise(mmap.MADV_REMOVE)


def _write(path: Path, start: int, content: bytes) -> None:
    try:
        with path.open("r+b") as file:
            file.seek(start)
            file.write(content)
            file.flush()
            os.fsync(file.fileno())  # Or after a power cut the machine is late, fetching it again.
    except OSError as error:
        raise CannotWriteError(
            f"cannot write {path} ({error.strerror}); make room, or choose another --state-dir"
        ) from None
