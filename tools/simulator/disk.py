"""A machine's `kv-cache` folder, in memory and in virtual time. It outlasts the machine's workers."""

import errno
from collections import UserDict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from random import Random
from typing import cast

from relay.store.files import DiskAnswer, DiskRequest
from relay.worker.page_files import Folder, answer
from tools.simulator.virtual_time import Clock, Process

TORN_S = 5.0  # A power cut may tear any file that is younger, as if its sync had still been under way.

File = tuple[bytes, float]  # With when it was written or touched.


class _Files(UserDict[str, File]):
    """Keeps their total size, which every write asks for."""

    size_bytes = 0

    def __setitem__(self, name: str, file: File) -> None:
        self.size_bytes += len(file[0]) - len(self.data.get(name, (b"", 0))[0])
        self.data[name] = file

    def __delitem__(self, name: str) -> None:
        self.size_bytes -= len(self.data.pop(name)[0])


class VirtualDisk:
    """Has the methods of `Folder`."""

    def __init__(self, clock: Clock) -> None:
        self.files = _Files()
        self.request_s, self.capacity_bytes = 0.002, 2**40
        self.listing_s = 0.0  # What that takes beyond a request's time.
        self._clock, self.reads = clock, 0
        self._unsynced: set[str] = set()

    def start(
        self, process: Process, on_answer: Callable[[DiskAnswer], None]
    ) -> Callable[[DiskRequest], None]:
        def ask(request: DiskRequest | None) -> None:
            process.after(self.request_s, partial(do, request))

        def do(request: DiskRequest | None) -> None:
            on_answer(answer(cast(Folder, self), request))

        process.after(self.request_s + self.listing_s, partial(do, None))
        return ask

    def restore(self, files: Mapping[str, File]) -> None:
        self.files = _Files(files)

    def lose_power(self, rng: Random) -> None:
        self.damage(rng, 0.3, TORN_S)
        for name in self._unsynced & self.files.keys():
            self.files[name] = b"", self.files[name][1]

    def damage(self, rng: Random, share: float, younger_than_s: float) -> None:
        """Cut files short, zero their ends, flip a bit, or give them another file's contents."""
        names = [*self.files]
        for name, (file, at_s) in self.files.items():
            if file and self._clock.now_s - at_s < younger_than_s and rng.random() < share:
                head, other = file[: rng.randrange(len(file))], self.files[rng.choice(names)][0]
                flipped = head + bytes([file[len(head)] ^ 1]) + file[len(head) + 1 :]
                self.files[name] = rng.choice([head, head.ljust(len(file), b"\0"), flipped, other]), at_s

    def list(self) -> Iterator[tuple[str, int, float]]:
        return ((name, len(file), self._clock.now_s - at_s) for name, (file, at_s) in self.files.items())

    def room_bytes(self) -> int:
        return self.capacity_bytes - self.files.size_bytes

    def read(self, name: str, most_bytes: int) -> bytes:
        self.reads += 1
        return self.files.get(name, (b"", 0))[0][:most_bytes]

    def write(self, name: str, contents: bytes) -> None:
        if len(contents) > self.room_bytes():
            raise OSError(errno.ENOSPC, "the disk is full")
        self.files[name] = contents, self._clock.now_s
        self._unsynced.add(name)

    def sync(self, names: Sequence[str]) -> None:
        self._unsynced.difference_update(names)

    def touch(self, name: str) -> None:
        if name not in self.files:
            raise FileNotFoundError(name)
        self.files[name] = self.files[name][0], self._clock.now_s

    def delete(self, name: str) -> None:
        self.files.pop(name, None)
