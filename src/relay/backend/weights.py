"""Loads a range's layers into the form that `forward` takes."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from relay.backend import weight_cache
from relay.backend.cores import cores
from relay.backend.footprint import is_16_bit, packed_bytes
from relay.backend.interface import Floats
from relay.backend.kernels.attention import Attention
from relay.backend.kernels.forward import ROUTER, Weights
from relay.backend.kernels.products import MATRIX
from relay.backend.matrix import Matrix
from relay.backend.rotary import rotary
from relay.backend.tensors import read_floats
from relay.backend.tiles.attention import attention_tiles
from relay.backend.tiles.compiler import Processor
from relay.backend.tiles.products import product_tile
from relay.model.checkpoint import Checkpoint
from relay.model.config import Config

SEGMENT_POSITIONS = 512  # Small enough that one head's keys and values stay in a core's cache.
MAX_LOADING_THREADS = 8  # Each may hold one stored tensor in memory.


def load_weights(checkpoint: Checkpoint, layers: range, processor: Processor) -> tuple[Weights, list[Matrix]]:
    """Returns the weights and their matrices. Keep both: the weights hold only the matrices' addresses."""
    config, window, experts = checkpoint.config, checkpoint.config.window, checkpoint.config.experts
    matrices = _load_matrices(checkpoint, layers, processor)
    records = np.zeros((len(layers), ROUTER + 1), MATRIX)
    loaded = np.concatenate([matrix.record for matrix in matrices]).reshape(len(layers), -1)
    records[:, : loaded.shape[1]] = loaded

    def vectors(*names: str) -> Floats:
        """Joined, for each layer. Empty if this model has none."""
        present = [name for name in names if name in config.layer_shapes]
        parts = [read_floats(checkpoint, f"blk.{layer}.{name}") for layer in layers for name in present]
        return np.concatenate([np.empty(0, np.float32), *parts]).reshape(len(layers), -1)

    weights = Weights(
        attention=_attention(config, processor),
        window=window.positions if window else config.context,
        epsilon=config.norm_epsilon,
        use_gelu=config.activation == "gelu_tanh",
        experts_used=experts.used if experts else 0,
        normalised_experts=bool(experts and experts.normalised),
        rotary=rotary(config, config.rope).table,
        window_rotary=rotary(config, window.rope if window else config.rope).table,
        matrices=records,
        windowed=np.array([bool(window and layer in window.layers) for layer in layers]),
        attention_gains=vectors("attn_norm.weight"),
        qkv_bias=vectors("attn_q.bias", "attn_k.bias", "attn_v.bias"),
        query_gains=vectors("attn_q_norm.weight"),
        key_gains=vectors("attn_k_norm.weight"),
        post_attention_gains=vectors("post_attention_norm.weight"),
        mlp_gains=vectors("ffn_norm.weight"),
        post_mlp_gains=vectors("post_ffw_norm.weight"),
    )
    return weights, matrices


def _load_matrices(checkpoint: Checkpoint, layers: range, processor: Processor) -> list[Matrix]:
    mlp = ["ffn_gate", "ffn_up", "ffn_down"]
    if checkpoint.config.experts:
        mlp = [*(f"{role}_exps" for role in mlp), "ffn_gate_inp"]
    roles = ["attn_q", "attn_k", "attn_v", "attn_output", *mlp]
    names = [f"blk.{layer}.{role}.weight" for layer in layers for role in roles]
    if max(packed_bytes(checkpoint, name) for name in names) < weight_cache.KEPT_FROM_BYTES:
        return [Matrix.load(checkpoint, name, processor) for name in names]  # Sooner than threads start.
    # Both are cached. Compute them now, or every thread would.
    checkpoint.digests()
    for name in names:
        product_tile(checkpoint.tensors[name].kind, processor)
    weight_cache.sweep()
    with ThreadPoolExecutor(min(cores(), MAX_LOADING_THREADS)) as pool:
        return list(pool.map(lambda name: Matrix.load(checkpoint, name, processor), names))


def _attention(config: Config, processor: Processor) -> Attention:
    return Attention(
        tiles=attention_tiles("F16" if is_16_bit(config) else "F32", config.head_width, processor),
        heads=config.heads,
        key_heads=config.key_heads,
        head_width=config.head_width,
        scale=float(1 / np.sqrt(config.score_divisor_squared or config.head_width)),
        # A narrow model's attention is too little work to share out.
        segment=SEGMENT_POSITIONS if is_16_bit(config) else config.context,
        window=config.context,
        first_head=0,
    )
