"""Carries every packet that leaves one city: `python -m relay.testbed.wan.carrier TABLE SOURCE DEVICE...`.

A device is the descriptor of a city's tun interface. The process ends when its input closes. It passes
about 50,000 packets a second.
"""

import itertools
import mmap
import os
import select
import sys
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import NamedTuple

from relay.testbed.emulator.network import Line

_MAX_READS = 64  # Then the packets that are due get their turn.
_MAX_PACKET_BYTES = 2048
_REFRESH_S = 0.02
_LAST_ADDRESS_BYTE = 19  # Of an IPv4 header. It numbers the city, from one.
CITY_ADDRESSES_APART = 100  # A city has other addresses, to move to.


class LineConditions(NamedTuple):
    """Of one direction. The names are a profile's."""

    delay_ms: float
    jitter_ms: float
    link_mbit_s: float
    loss_percent: float
    loss_burst: float


class LineTable:
    """The conditions between each two cities, in a file that every process maps, so any may change them."""

    def __init__(self, path: Path, cities: int) -> None:
        self._cities = cities
        with path.open("a+b") as file:
            file.truncate(8 * len(LineConditions._fields) * cities**2)
            self._values = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")

    def get(self, source: int, target: int) -> LineConditions:
        start = self._start(source, target)
        return LineConditions(*self._values[start : start + len(LineConditions._fields)])

    def set(self, sources: Sequence[int], targets: Sequence[int], **changes: float) -> None:
        for source, target, name in itertools.product(sources, targets, changes):
            self._values[self._start(source, target) + LineConditions._fields.index(name)] = changes[name]

    def _start(self, source: int, target: int) -> int:
        return (source * self._cities + target) * len(LineConditions._fields)


class Carrier:
    def __init__(self, table: LineTable, source: int, devices: list[int]) -> None:
        self._table, self._source, self._devices = table, source, devices
        self._lines = [Line(0, 0, 1, Random()) for _ in devices]
        self._flying: list[deque[tuple[float, bytes]]] = [deque() for _ in devices]

    def run(self) -> None:
        refresh_s = 0.0
        while True:
            if (now_s := time.monotonic()) >= refresh_s:
                self._refresh()
                refresh_s = now_s + _REFRESH_S
            wake_s = min([refresh_s, *(flying[0][0] for flying in self._flying if flying)])
            readable, _, _ = select.select([self._devices[self._source], 0], [], [], max(wake_s - now_s, 0))
            if 0 in readable:
                return
            self._take(time.monotonic())
            self._deliver(time.monotonic())

    def _refresh(self) -> None:
        for target, line in enumerate(self._lines):
            now = self._table.get(self._source, target)
            line.delay_s, line.jitter_s = now.delay_ms / 1e3, now.jitter_ms / 1e3
            line.bytes_per_s = now.link_mbit_s * 1e6 / 8
            line.loss_share, line.loss_burst = now.loss_percent / 100, int(now.loss_burst)

    def _take(self, now_s: float) -> None:
        with suppress(BlockingIOError):
            for _ in range(_MAX_READS):
                packet = os.read(self._devices[self._source], _MAX_PACKET_BYTES)
                target = packet[_LAST_ADDRESS_BYTE] % CITY_ADDRESSES_APART - 1
                if packet[0] >> 4 == 4 and 0 <= target < len(self._lines):
                    line = self._lines[target]
                    if line.has_room(now_s) and not line.loses():
                        self._flying[target].append((line.book(len(packet), now_s), packet))

    def _deliver(self, now_s: float) -> None:
        """Only a line's first packet is looked at, so jitter never reorders."""
        for flying, device in zip(self._flying, self._devices, strict=True):
            while flying and flying[0][0] <= now_s:
                os.write(device, flying.popleft()[1])


if __name__ == "__main__":
    path, source, *devices = sys.argv[1:]
    Carrier(LineTable(Path(path), len(devices)), int(source), list(map(int, devices))).run()
