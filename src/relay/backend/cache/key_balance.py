"""What is taken out of a layer's keys before they are rounded to 8 bits. See journal/int8-kv-cache.md.

A head has one scale, which a large bias or a large gain of its norm would take up. So a key loses its
*centre*, the mean of its rotated bias over a segment, whose part of each score is added back in floats. Then
each dimension is multiplied by a power of two, and the query's is divided by it, to make them alike in size.
Both come from the layer's vectors alone, by correctly rounded operations, so every machine finds the same.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from relay.backend.interface import SEGMENT_POSITIONS, Floats
from relay.backend.rotary import rotary
from relay.backend.tensors import read_floats
from relay.model.checkpoint import Checkpoint, CheckpointError
from relay.model.config import Config

MAX_SHIFT = 8  # Factors are from two to the minus this, up to two to this.
LEAST_SQUARE = 2.0**-40
TURNED_MULTIPLE = 16  # Kernels take a head's rotated dimensions in whole vectors.
# The error of a dot product of two rounded heads, over their lengths' product and the root of their width.
ROUNDING_ERROR = 0.0105
MAX_SCORE_ERROR = 0.1  # Attention's weights are then a tenth out, in the worst head.


class Balance(NamedTuple):
    factors: Floats  # [key head, dimension]
    centres: Floats  # Likewise, before the rotation of the segment's first position.
    score_error: float  # What rounding leaves in the worst head, if all else in a projection is near one.


def has_centres(config: Config) -> bool:
    """A norm would scale the bias differently in each row."""
    return config.kv_cache_dtype == "int8" and config.qkv_bias and not config.qk_norm


def has_factors(config: Config) -> bool:
    return config.kv_cache_dtype == "int8" and (config.qkv_bias or config.qk_norm) and not config.latent


def balance_of(checkpoint: Checkpoint, layer: int) -> Balance:
    config = checkpoint.config
    role, width = "_norm.weight" if config.qk_norm else ".bias", config.head_width
    queries, keys = (
        np.resize(read_floats(checkpoint, f"blk.{layer}.attn_{name}{role}"), (config.key_heads, group, width))
        for name, group in (("q", config.heads // config.key_heads), ("k", 1))
    )
    centres, varying = np.zeros_like(keys), LEAST_SQUARE
    query_squares, key_squares = _squares(config, queries), _squares(config, keys)
    if has_centres(config):
        centres, varying = _centres(config, layer, keys), 1.0
        key_squares = np.maximum(key_squares - _squares(config, centres), 0)
    query_squares, key_squares = query_squares + varying, key_squares + varying
    exponents = np.frexp(query_squares.max(1, keepdims=True) / key_squares)[1]
    factors = np.ldexp(np.float32(1), ((exponents + 1) // 4).clip(-MAX_SHIFT, MAX_SHIFT))
    lengths = np.sqrt((query_squares / factors**2).sum(2) * (key_squares * factors**2).sum(2))
    error = ROUNDING_ERROR * lengths.max() / np.sqrt(width * (config.score_divisor_squared or width))
    return Balance(factors[:, 0], centres[:, 0], float(error))


def check_biases(checkpoint: Checkpoint) -> None:
    """Raises CheckpointError if too much of them is left for 8 bits."""
    for layer in range(checkpoint.config.layers if has_centres(checkpoint.config) else 0):
        if balance_of(checkpoint, layer).score_error > MAX_SCORE_ERROR:
            raise CheckpointError(
                f"--kv-cache-dtype int8 would spoil {checkpoint.name}'s answers: the biases of "
                f"layer {layer}'s queries and keys are too large for 8 bits; leave the option out"
            )


def _squares(config: Config, heads: Floats) -> Floats:
    """The two dimensions that RoPE turns into each other each get their mean."""
    first, second, rest = _split(config, heads * heads)
    return np.concatenate([(first + second) / 2] * 2 + [rest], -1)


def _centres(config: Config, layer: int, biases: Floats) -> Floats:
    """Softmax ignores a constant, so dimensions that do not turn need nothing added back, but for a sink."""
    first, second, rest = _split(config, biases)
    if layer in config.unrotated_layers or 2 * first.shape[-1] % TURNED_MULTIPLE:
        return np.zeros_like(biases)
    rope = config.window.rope if config.window and config.is_windowed(layer) else config.rope
    # Kernels rotate a centre by the true table, which gives it any gain.
    turns = rotary(replace(config, context=SEGMENT_POSITIONS, rotary_gain=1.0), rope).table
    cos, sin = turns.cumsum(0)[-1] / SEGMENT_POSITIONS  # Unlike `sum`, it has a fixed order.
    turned = first * cos - second * sin, second * cos + first * sin
    return np.concatenate([*turned, rest * (not config.sinks)], -1)


def _split(config: Config, heads: Floats) -> list[Floats]:
    half = (config.rotary_width or config.head_width) // 2
    return np.split(heads, [half, 2 * half], -1)
