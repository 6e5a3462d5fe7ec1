"""Counters and histograms that add up over a front's processes, whichever of them is scraped.

They lie in memory that is shared by fork. Each process writes only its own row, so none takes a lock, and one
that replaces another goes on from its counts. Prometheus's own way to do this needs a disk with room.
"""

import mmap
from bisect import bisect_left
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import accumulate

from prometheus_client.utils import floatToGoString

MAX_CELLS, NAME_BYTES = 2**15, 128  # Enough for 200 models' names. Any beyond those go uncounted.


class SharedCounts:
    def __init__(self, processes: int = 1) -> None:
        self._names = [mmap.mmap(-1, MAX_CELLS * NAME_BYTES) for _ in range(processes)]
        self._values = [memoryview(mmap.mmap(-1, MAX_CELLS * 8)).cast("d") for _ in range(processes)]
        self.become(0)

    def become(self, process: int) -> None:
        """Call after the fork, before any cell is asked for."""
        self.values, self._own_names = self._values[process], self._names[process]
        self._cells = {name: cell for cell, name in enumerate(_names_in(self._own_names))}

    def cell(self, name: str) -> int:
        """Its index in `values`."""
        if (cell := self._cells.get(name)) is None:
            if len(self._cells) == MAX_CELLS - 1:
                return MAX_CELLS - 1
            cell = self._cells[name] = len(self._cells)
            self._own_names[cell * NAME_BYTES : (cell + 1) * NAME_BYTES] = name.encode().ljust(NAME_BYTES)
        return cell

    def add(self, name: str, amount: float = 1) -> None:
        self.values[self.cell(name)] += amount

    def totals(self) -> Mapping[str, float]:
        totals: Counter[str] = Counter()
        for names, values in zip(self._names, self._values, strict=True):
            totals.update(dict(zip(_names_in(names), values, strict=False)))
        return totals


def _names_in(row: mmap.mmap) -> list[str]:
    return row[: row.find(b"\0")].decode().split()


class SharedHistogram:
    def __init__(self, counts: SharedCounts, name: str, meaning: str, bounds: Sequence[float]) -> None:
        self.name, self.meaning, self._bounds, self._values = name, meaning, bounds, counts.values
        self._labels = [*map(floatToGoString, bounds), "+Inf"]
        self._cells = [counts.cell(f"{name}/{label}") for label in self._labels]
        self._sum = counts.cell(name)

    def observe(self, value: float) -> None:
        self._values[self._cells[bisect_left(self._bounds, value)]] += 1
        self._values[self._sum] += value

    def buckets(self, totals: Mapping[str, float]) -> list[tuple[str, float]]:
        counts = accumulate(totals[f"{self.name}/{label}"] for label in self._labels)
        return list(zip(self._labels, counts, strict=True))
