"""Takes apart the tensors that a file stores as one, so that each of `Config.shapes` has its own.

No weight is read or moved: a part is the stored tensor, with a note of which rows to take.
"""

import math

from relay.model.config import Config
from relay.model.errors import CheckpointError
from relay.model.stored import KINDS, WIDENED_TO, Cut, StoredTensor

Tensors = dict[str, StoredTensor]
Parts = tuple[
    tuple[str, int], ...
]  # A stored tensor's rows are runs of these: a role, and its count of rows.


def fusions(config: Config, layer: int) -> dict[str, Parts]:
    """By their names in GGUF, those that this layer may have."""
    known: dict[str, Parts] = {}
    if config.experts_of(layer):
        rows = 1 if config.biased else config.mlp_width  # gpt-oss has them in turns.
        known["ffn_gate_up_exps"] = ("ffn_gate_exps", rows), ("ffn_up_exps", rows)
    if (net := config.delta_net) and config.is_recurrent(layer):
        group, keys = net.value_heads // net.key_heads, ("attn_qkv", net.key_width)
        known["ssm_in"] = (
            keys,
            keys,
            ("attn_qkv", group * net.value_width),
            ("attn_gate", group * net.value_width),
        )
        known["ssm_ba"] = ("ssm_beta", group), ("ssm_alpha", group)
        known["attn_qkv_gate"] = ("attn_qkv", net.channels), ("attn_gate", net.output_width)
        known["ssm_beta_alpha"] = ("ssm_beta", net.value_heads), ("ssm_alpha", net.value_heads)
    elif latent := config.latent:
        known["attn_kv_b"] = ("attn_k_b", latent.plain_width), ("attn_v_b", latent.value_width)
    elif config.gated_attention:
        known["attn_q"] = ("attn_q", config.head_width), ("attn_gate", config.head_width)
    suffixes = ("weight", "bias")[: 1 + config.biased]
    return {f"blk.{layer}.{role}.{suffix}": parts for role, parts in known.items() for suffix in suffixes}


def unfuse(config: Config, stored: Tensors) -> Tensors:
    """Also flattens what `Config.shapes` has as a vector. Raises CheckpointError."""
    tensors, shapes = dict(stored), config.shapes
    for layer in range(config.layers):
        for name, parts in fusions(config, layer).items():
            if whole := tensors.pop(name, None):
                for role in dict(parts):
                    own = name.replace(name.split(".")[2], role)
                    # Some of DeepSeek's GGUF files keep the whole for older readers.
                    if own in tensors and not config.latent:
                        raise CheckpointError(f"the model has both {name} and {own}, which is part of it")
                    tensors[own] = _part(name, whole, parts, role, shapes[own])
    for name in tensors.keys() & shapes.keys():
        if shapes[name] == (math.prod(tensors[name].shape),) and _is_in_our_order(
            config, name, tensors[name]
        ):
            tensors[name] = tensors[name]._replace(shape=shapes[name])
    return tensors


def _is_in_our_order(config: Config, name: str, vector: StoredTensor) -> bool:
    """MLX turns a convolution, and nothing else shows that it has changed the norms as well."""
    *outer, last = vector.shape
    if config.delta_net and name.endswith("ssm_conv1d.weight") and outer:
        return last == config.delta_net.taps
    if config.experts and name.endswith("_exps.bias") and outer:
        return outer == [config.experts.count]
    return math.prod(outer) == 1


def _part(name: str, whole: StoredTensor, parts: Parts, role: str, shape: tuple[int, ...]) -> StoredTensor:
    spans, period, is_turned = [], 0, role == "attn_k_b"  # That one is applied to queries, so backwards.
    for part, rows in parts:
        spans += [(period, period + rows)] if part == role else []
        period += rows
    cut = Cut(period, tuple(spans), 1 if len(shape) == 1 or whole.transposed else shape[-1 - is_turned])
    fits = len(shape) == 1 or whole.shape[-1] == shape[-1 - is_turned]
    if not fits or math.prod(whole.shape) * cut.taken_rows != math.prod(shape) * period:
        raise CheckpointError(
            f"{name} in {whole.extents[0].file} is {whole.shape}, which does not fit the model"
        )
    if is_turned and KINDS[whole.kind].weights > 1:
        whole = whole._replace(kind=WIDENED_TO, widened_from=whole.widened_from or whole.kind)
    return whole._replace(shape=shape, cut=cut, transposed=whole.transposed or is_turned)
