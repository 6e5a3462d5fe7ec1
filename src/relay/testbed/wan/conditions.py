"""The conditions between each two cities, in a file that every process maps, so any may change them."""

import itertools
import mmap
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple


class Conditions(NamedTuple):
    """Of one direction. The names are a profile's."""

    delay_ms: float
    jitter_ms: float
    link_mbit_s: float
    loss_percent: float
    loss_burst: float


class Table:
    def __init__(self, path: Path, cities: int) -> None:
        self._cities = cities
        with path.open("a+b") as file:
            file.truncate(8 * len(Conditions._fields) * cities**2)
            self._values = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")

    def get(self, source: int, target: int) -> Conditions:
        start = self._start(source, target)
        return Conditions(*self._values[start : start + len(Conditions._fields)])

    def set(self, sources: Sequence[int], targets: Sequence[int], **changes: float) -> None:
        for source, target, name in itertools.product(sources, targets, changes):
            self._values[self._start(source, target) + Conditions._fields.index(name)] = changes[name]

    def _start(self, source: int, target: int) -> int:
        return (source * self._cities + target) * len(Conditions._fields)
