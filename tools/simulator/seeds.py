"""Runs many seeds on many cores, and says how to replay each one that fails."""

import functools
import gc
import multiprocessing
import os
import traceback
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from relay.system.processes import NODE_ENVIRONMENT
from relay.worker.warm import warm
from tools.random_model import LayerKinds
from tools.simulator.changes.run import ChangeRun, Tally
from tools.simulator.liveness import LivenessRun, Service
from tools.simulator.random_run import Coverage, play_seed


class Clean(NamedTuple):
    coverage: Coverage | Service | Tally
    digest: int  # Of every frame read, change in etcd and token streamed, with their times.


def try_seed(
    seed: int, kinds: LayerKinds = "attention", *, liveness: bool = False, changes: bool = False
) -> Clean | str:
    """What the run saw, or else why it failed."""
    _settle()
    gc.disable()  # One collection at the end costs a quarter of what collections along the way would.
    try:
        if changes:
            changing = ChangeRun(seed)
            return Clean(changing.play(), changing.clock.digest)
        if liveness:
            run = LivenessRun(seed, kinds=kinds)
            return Clean(run.play(), run.sim.clock.digest)
        return Clean(*play_seed(seed, kinds, lambda _: None))
    except Exception as error:  # Any crash of the code under test is a finding.
        where = traceback.extract_tb(error.__traceback__)[-1].name
        replay = f"python -m tools simulate --seed {seed}" + f" --layers {kinds}" * (kinds != "attention")
        replay += " --liveness" * liveness + " --changes" * changes
        return f"{type(error).__name__} in {where}: {error}\n  replay: {replay}"
    finally:
        gc.enable()
        gc.collect()


@functools.cache
def _settle() -> None:
    warm()
    gc.freeze()  # Or each collection would walk Numba's heap.


def try_seeds(
    seeds: range,
    processes: int | None,
    kinds: LayerKinds = "attention",
    *,
    liveness: bool = False,
    changes: bool = False,
) -> Iterator[Clean | str]:
    warm()  # Or each process would compile the kernels for itself.
    os.environ.update(NODE_ENVIRONMENT)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        yield from pool.map(
            functools.partial(try_seed, kinds=kinds, liveness=liveness, changes=changes), seeds
        )
