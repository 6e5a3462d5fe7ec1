"""A distilled drafter with random weights."""

import numpy as np

from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.file import DrafterFile, Label, Shape


def random_drafter(model: Checkpoint, readout_tokens: int) -> DrafterFile:
    shape, rng = Shape(1, (16, 48), readout_tokens, 20, 3, 5), np.random.default_rng(0)
    tensors = {
        name: rng.standard_normal(size, np.float32) / np.float32(size[-1] ** 0.5) + name.endswith("_scale")
        for name, size in shape.tensors(model.config).items()
    }
    tokens = rng.permutation(model.config.vocabulary)[:readout_tokens].astype(np.int32)
    return DrafterFile(Label(model.digest(), shape, 0.5, 1), tokens, tensors)
