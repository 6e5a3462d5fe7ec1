"""Loads every compiled kernel, compiling it the first time, so that no step has to wait for one."""

import fcntl
import hashlib
import os
import sys
from contextlib import closing, suppress
from pathlib import Path

import numpy as np

import relay
from relay.backend import probe
from relay.backend.cores import cores
from relay.backend.feedback import encode_feedback
from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.kernels.forward import forward
from relay.backend.kernels.slots import link_rows
from relay.backend.layers import LayerRange
from relay.backend.tiles.compiler import NATIVE
from relay.model.checkpoint import open_checkpoint
from relay.model.drafter import read_drafter
from relay.processes import ProcessGroup
from relay.speculation.distilled import DistilledDrafter
from relay.speculation.interface import Hints
from relay.speculation.tree import warm as draft_trees


def warm() -> None:
    with suppress(OSError):
        _compile_side_by_side()
    for part in PARTS:
        part()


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
        for process in [group.spawn([sys.executable, "-c", script], log, environment) for script in scripts]:
            process.wait()
        done.touch()


def _warm_drafter() -> None:
    """Kernels do not depend on a model's shape, so the toy's drafter serves for any."""
    toy, zero = open_checkpoint(), np.zeros(1, np.int32)
    if not (file := read_drafter(toy)):
        return
    layers = LayerRange(toy, range(1), PAGE_SLOTS, for_drafter=True)
    drafter, rows = (
        DistilledDrafter(file, layers),
        Rows(zero + layers.open(PAGE_SLOTS, [])[0], zero, zero + 1),
    )
    states = layers.embed(zero)
    layers.cache.reach(rows)
    link_rows(layers.cache.slots, rows, 1)
    drafter.skip(rows)
    drafter.note(rows, zero, states)
    drafter.draft(rows, zero, states, Hints(zero, zero), [Draw(Sampling(seed=0), 1)])
    drafter.absorb(rows.sequences, rows.slots, encode_feedback(states))


PARTS = (probe.warm, draft_trees.warm, _warm_drafter)  # They share few kernels, and take about as long.
