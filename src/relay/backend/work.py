"""What a row costs in each part of a model, in the time that one quantized weight takes to multiply.

Planners use it, so it needs no Numba, and it times nothing: the same model always gets the same split.
`experiments/end_costs.py` holds it against the clock (journal/split-by-costs.md).
"""

import math

from relay.backend.footprint import layer_slot_bytes, multiplied_weights
from relay.model.checkpoint import Checkpoint
from relay.model.config import Config
from relay.model.stored import FLOAT_KINDS, INT8

TYPICAL_CONTEXT = 300  # A longer one makes layers dearer, and the ends of a ring then matter less.
CACHED_BYTE = 8  # Each row reads its own KV cache from memory, whereas a step's rows share the weights.
INT8_WEIGHT = 0.6
_WEIGHT_WORK = {**dict.fromkeys(FLOAT_KINDS, 4.0), INT8: INT8_WEIGHT}  # Any other type's is one.
DRAWN_LOGIT = 64  # Its noise, and the passes over it.
# Below this a step's time goes on overheads and not on weights.
MIN_WEIGHED_LAYER_WEIGHTS = 10**6


def is_tiny(config: Config) -> bool:
    return config.layer_weights < MIN_WEIGHED_LAYER_WEIGHTS


def layer_work(model: Checkpoint) -> float:
    """Of the mean layer."""
    config, middle = model.config, model.config.layers // 2
    shapes = config.layer_shapes(middle)
    largest = max(shapes, key=lambda name: math.prod(shapes[name]))
    # A row is multiplied by a few of a layer's experts, but a step of many rows reads most of them.
    weights = (multiplied_weights(config) + config.layer_weights) / 2
    slot_bytes = sum(layer_slot_bytes(config, at) for at in range(config.layers)) / config.layers
    return (
        weights * _weight_work(model, f"blk.{middle}.{largest}") + TYPICAL_CONTEXT * slot_bytes * CACHED_BYTE
    )


def output_work(model: Checkpoint) -> float:
    """Of the output matrix and the sampler."""
    config = model.config
    return config.vocabulary * (config.width * _weight_work(model, config.output_name) + DRAWN_LOGIT)


def _weight_work(model: Checkpoint, name: str) -> float:
    return _WEIGHT_WORK.get(model.tensors[name].packed_kind, 1)
