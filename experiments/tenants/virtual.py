"""Weights in virtual time: the speed of one tenant's streams among 200 others.

    python -m experiments.tenants.virtual TRACES.npz [WEIGHT]

TRACES.npz is `steady`, from `experiments.traced.record`.
"""

import multiprocessing
import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from experiments.traced.record import read
from experiments.traced.ring import Ring
from experiments.traced.sweep import shipped_shares
from relay.backend.cores import cores
from relay.ring.messages import Submit
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import load_profile

OTHERS = 200
HEAVY_STREAMS = 5, 10, 20, 50, 100


def heavy_among(streams: int) -> list[int]:
    """They arrive evenly among the others."""
    return [round((number + 0.5) * (OTHERS + streams) / streams - 0.5) for number in range(streams)]


class WeightedRing(Ring):
    heavy: list[int]
    weight: float

    def _post(self, at_s, index, message) -> None:
        if isinstance(message, Submit) and message.ticket in self.heavy:
            message = replace(message, job=replace(message.job, tenant="heavy", weight=self.weight))
        super()._post(at_s, index, message)


def speeds(traces: Path, streams: int, mode: str, weight: float) -> np.ndarray:
    chosen = read(traces)[: OTHERS + streams]
    ring = WeightedRing(chosen, load_profile("harbourline"), SpeculationConfig.parse(mode), shipped_shares())
    ring.heavy, ring.weight = heavy_among(streams), weight
    arrivals = [each for _, each in sorted(ring.run().arrivals.items())]
    return np.array([sum(count for _, count in each[1:]) / (each[-1][0] - each[0][0]) for each in arrivals])


def main(traces: Path, weight: float = 4) -> None:
    for streams in HEAVY_STREAMS:
        with multiprocessing.Pool(min(cores(), 3)) as pool:
            arms = ("off", 1), ("adaptive", 1), ("adaptive", weight)
            off, plain, weighted = pool.starmap(speeds, [(traces, streams, *arm) for arm in arms])
        heavy = np.isin(np.arange(len(off)), heavy_among(streams))
        ours, theirs = np.median(weighted[heavy]), np.median(weighted[~heavy])
        print(
            f"{streams:3} heavy streams: {ours:.2f} tokens a second, {ours / theirs:.2f} times the others'"
            f" ({np.median(plain[heavy]) / np.median(plain[~heavy]):.2f} with no weights)."
            f" They keep {theirs / np.median(plain[~heavy]):.3f}."
            f" The slowest 1% have {np.percentile(weighted, 1) / np.percentile(off, 1):.2f} of off"
            f" ({np.percentile(plain, 1) / np.percentile(off, 1):.2f})."
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(float, sys.argv[2:]))
