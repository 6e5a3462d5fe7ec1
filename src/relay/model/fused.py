"""Takes apart the tensors that a file stores as one, so that each of `Config.shapes` has its own.

No weight is read or moved: a part is a list of extents of the stored tensor.
"""

import math
from typing import NamedTuple

from relay.model.config import Config
from relay.model.errors import CheckpointError
from relay.model.stored import StoredTensor

Tensors = dict[str, StoredTensor]


class Fusion(NamedTuple):
    """A stored tensor's rows are `repeats` runs of these parts. Parts of one role are joined in order."""

    repeats: int
    parts: tuple[tuple[str, int], ...]  # Each one's role, and its count of rows.


def fusions(config: Config, layer: int) -> dict[str, Fusion]:
    """By their roles in GGUF, those that this layer may have."""
    known = {}
    if experts := config.experts:
        halves = ("ffn_gate_exps", config.mlp_width), ("ffn_up_exps", config.mlp_width)
        known["ffn_gate_up_exps"] = Fusion(experts.count, halves)
    if (net := config.delta_net) and config.is_recurrent(layer):
        group, keys = net.value_heads // net.key_heads, ("attn_qkv", net.key_width)
        values = ("attn_qkv", group * net.value_width), ("attn_gate", group * net.value_width)
        known["ssm_in"] = Fusion(net.key_heads, (keys, keys, *values))
        known["ssm_ba"] = Fusion(net.key_heads, (("ssm_beta", group), ("ssm_alpha", group)))
        known["attn_qkv_gate"] = Fusion(1, (("attn_qkv", net.channels), ("attn_gate", net.output_width)))
        known["ssm_beta_alpha"] = Fusion(1, (("ssm_beta", net.value_heads), ("ssm_alpha", net.value_heads)))
    elif config.gated_attention:
        known["attn_q"] = Fusion(
            config.heads, (("attn_q", config.head_width), ("attn_gate", config.head_width))
        )
    return known


def unfuse(config: Config, stored: Tensors) -> Tensors:
    """Also flattens what `Config.shapes` has as a vector. Raises CheckpointError."""
    tensors, shapes = dict(stored), config.shapes
    for layer in range(config.layers):
        for role, fusion in fusions(config, layer).items():
            if whole := tensors.pop(name := f"blk.{layer}.{role}.weight", None):
                for part in dict(fusion.parts):
                    own = f"blk.{layer}.{part}.weight"
                    tensors[own] = _part(name, whole, fusion, part, shapes[own])
    for name in tensors.keys() & shapes.keys():
        if shapes[name] == (math.prod(tensors[name].shape),):
            tensors[name] = tensors[name]._replace(shape=shapes[name])
    return tensors


def _part(name: str, whole: StoredTensor, fusion: Fusion, role: str, shape: tuple[int, ...]) -> StoredTensor:
    (extent, *others), run_rows = whole.extents, sum(rows for _, rows in fusion.parts)
    if others or (math.prod(whole.shape[:-1]), whole.shape[-1]) != (fusion.repeats * run_rows, shape[-1]):
        raise CheckpointError(f"{name} in {extent.file} is {whole.shape}, which does not fit the model")
    row_bytes, extents, start = whole.size_bytes // (fusion.repeats * run_rows), [], extent.start
    for part, rows in fusion.parts:
        if part == role:
            starts = range(start, extent.stop, run_rows * row_bytes)
            extents += [extent._replace(start=at, stop=at + rows * row_bytes) for at in starts]
        start += rows * row_bytes
    return whole._replace(shape=shape, extents=tuple(extents))
