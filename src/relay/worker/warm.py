"""Loads every compiled kernel, compiling it the first time, so that no step has to wait for one."""

from relay.backend import layers, probe
from relay.model.checkpoint import open_checkpoint
from relay.speculation.heads import load_heads
from relay.speculation.tree import warm as draft_trees


def warm() -> None:
    probe.warm()
    draft_trees.warm()
    # Kernels do not depend on a model's shape, so the toy's heads serve for any.
    toy = open_checkpoint()
    if heads := load_heads(toy):
        first = layers.LayerRange(
            toy, range(heads.early_layers), toy.config.context, extra_planes=heads.planes
        )
        heads.early(first)
        heads.late(first)
