"""Loads every compiled kernel, compiling it the first time, so that no step has to wait for one."""

import numpy as np

from relay.backend import probe
from relay.backend.drafter.feedback import encode_feedback
from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.model.checkpoint import open_checkpoint
from relay.model.drafter import read_drafter
from relay.speculation.distilled import DistilledDrafter
from relay.speculation.interface import Hints
from relay.speculation.tree import warm as draft_trees


def warm() -> None:
    probe.warm()
    draft_trees.warm()
    _warm_drafter()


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
    states = layers.run(rows, layers.embed(zero))
    drafter.skip(rows)
    drafter.note(rows, zero, states)
    drafter.draft(rows, zero, states, Hints(zero, zero), [Draw(Sampling(seed=0), 1)])
    drafter.absorb(rows.sequences, rows.slots, encode_feedback(states))
