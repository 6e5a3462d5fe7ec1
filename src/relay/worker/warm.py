"""Loads every compiled kernel, compiling it the first time, so that no step has to wait for one."""

import fcntl
import hashlib
import os
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import numpy as np

import relay
from relay.backend import probe
from relay.backend.cache import prefault
from relay.backend.cores import cores
from relay.backend.feedback import decode_taps, encode_taps
from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.kernels.forward import forward
from relay.backend.kernels.slots import link_rows
from relay.backend.layers import LayerRange
from relay.backend.nan_guard import non_finite_rows
from relay.backend.tiles.compiler import NATIVE
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import read_drafter
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.speculation.interface import Drafter, Feedback, Hints
from relay.speculation.tree import warm as draft_trees
from relay.system.processes import PYTHON, ProcessGroup


def warm() -> None:
    with suppress(OSError):
        _compile_side_by_side()
    for part in PARTS:
        part()
    prefault.touch(np.zeros(1, np.int64))


def _compile_side_by_side() -> None:
    """Fill Numba's cache, a part in each process, unless it is full. Others who want it meanwhile wait."""
    folder, package = Path(forward.stats.cache_path), Path(relay.__file__).parent  # type: ignore[attr-defined]
    sources = sorted(file for name in ("backend", "speculation") for file in (package / name).rglob("*.py"))
    version = hashlib.sha256(b"".join([repr(NATIVE).encode(), *map(Path.read_bytes, sources)])).hexdigest()
    done = folder / f"compiled-{version[:16]}"
    if cores() == 1 or done.exists():
        return
    with (folder / "compiling").open("w") as lock, closing(ProcessGroup()) as group:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if done.exists():
            return
        scripts = [f"from {__name__} import PARTS; PARTS[{index}]()" for index in range(len(PARTS))]
        environment, log = {"PYTHONPATH": str(package.parent)}, Path(os.devnull)
        # Whatever fails there fails again in this process, where it is seen.
        for process in [group.spawn([*PYTHON, "-c", script], log, environment) for script in scripts]:
            process.wait()
        done.touch()


def _warm_drafter(make: Callable[[LayerRange], Drafter]) -> None:
    """Kernels do not depend on a model's shape, so the toy serves for any."""
    layers = LayerRange(open_checkpoint(), range(1), PAGE_SLOTS, for_drafter=True)
    zero = np.zeros(1, np.int32)
    drafter, rows = make(layers), Rows(zero + layers.open(PAGE_SLOTS, [])[0], zero, zero + 1)
    states = layers.embed(zero)
    layers.cache.reach(rows)
    link_rows(layers.cache.slots, rows, 1)
    drafter.skip(rows)
    drafter.note(rows, zero, states)
    drafter.draft(rows, zero, states, Hints(zero, zero), [Draw(Sampling(seed=0), 1)])
    drafter.absorb(Feedback(rows.sequences, rows.slots, decode_taps(encode_taps(states), 1, layers.width)))
    non_finite_rows(states)


def _warm_distilled() -> None:
    if file := read_drafter(open_checkpoint()):
        _warm_drafter(partial(DistilledDrafter, file))


# They share few kernels.
PARTS = probe.warm, draft_trees.warm, _warm_distilled, partial(_warm_drafter, RetrievalDrafter)
