"""Loads a range's layers into the form that `forward` takes."""

import math
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby, islice
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from relay.backend import weight_cache
from relay.backend.cache.key_balance import balance_of, has_centres, has_factors
from relay.backend.cores import cores
from relay.backend.footprint import kv_number_bytes, packed_bytes
from relay.backend.interface import SEGMENT_POSITIONS, Floats
from relay.backend.kernels.attention_scratch import Attention
from relay.backend.kernels.delta_net import DeltaNetWeights
from relay.backend.kernels.experts import Router
from relay.backend.kernels.feed_forward import EXPERTS, MLP, FeedForward
from relay.backend.kernels.forward import (
    ATTENTION,
    DELTA_NET,
    FEED_FORWARD,
    LATENT,
    MATRICES,
    MIXER_OUT,
    MIXER_WITHIN,
    Weights,
)
from relay.backend.kernels.products import MATRIX
from relay.backend.kernels.self_attention import AttentionWeights
from relay.backend.matrix import Matrix, is_packed, tile_for
from relay.backend.rotary import rotary
from relay.backend.tensors import read_floats
from relay.backend.tiles.attention import attention_tiles
from relay.backend.tiles.byte_attention import BLOCK_POSITIONS, SEGMENT_BLOCKS
from relay.backend.tiles.compiler import Processor
from relay.model.checkpoint import Checkpoint
from relay.model.config import Activation, Config, DeltaNet, Experts
from relay.model.stored import Extent

assert SEGMENT_POSITIONS == BLOCK_POSITIONS * SEGMENT_BLOCKS
MAX_PIECE = 256
MAX_LOADING_THREADS = 8  # Each may hold one stored matrix in memory.
MAX_GROUP_HEADS = 16  # Latent attention's heads are shared out to threads in such groups.
MIXER_ROLES = {
    ATTENTION: ("attn_q", "attn_k", "attn_v", "attn_gate", "", "", "", "attn_output"),
    DELTA_NET: ("attn_qkv", "ssm_beta", "ssm_alpha", "attn_gate", "", "", "", "ssm_out"),
    LATENT: ("attn_q_a", "attn_kv_a_mqa", "", "", "attn_q_b", "attn_k_b", "attn_v_b", "attn_output"),
}


def load_weights(
    checkpoint: Checkpoint, layers: range, kept: list[int], processor: Processor
) -> tuple[Weights, list[Matrix]]:
    """Returns the weights and their matrices. Keep both: the weights hold only the matrices' addresses.

    The outputs of the layers in `kept` are written to the cache, in that order.
    """
    config = checkpoint.config
    places = {
        name: (index, place)
        for index, layer in enumerate(layers)
        for place, role in enumerate(_roles(config, layer))
        if (name := f"blk.{layer}.{role}.weight") in checkpoint.tensors
    }
    matrices = _load_matrices(checkpoint, list(places), processor)
    records = np.zeros((len(layers), MATRICES), MATRIX)
    for at, matrix in zip(places.values(), matrices, strict=True):
        records[at] = matrix.record[0]
    recurrent = [layer for layer in layers if config.is_recurrent(layer)]
    attending = [layer for layer in layers if layer not in recurrent]
    terms = config.query_width * has_centres(config)  # See `kernels.balance`.
    weights = Weights(
        attention=_attention_weights(checkpoint, attending, processor),
        delta_net=_delta_net_weights(checkpoint, recurrent),
        feed_forward=_feed_forward(checkpoint, layers, records["outputs"][:, FEED_FORWARD:]),
        epsilon=config.norm_epsilon,
        projected_width=int(records["outputs"][:, :MIXER_WITHIN].sum(axis=1).max()) + terms,
        matrices=records,
        mixers=np.array([_mixer(config, layer) for layer in layers]),
        mixed_widths=np.array(
            [checkpoint.tensors[name].shape[1] for name, at in places.items() if at[1] == MIXER_OUT]
        ),
        places=_places([layer in recurrent for layer in layers]),
        kept_at=np.array([kept.index(layer) if layer in kept else 0 for layer in layers]),
        is_kept=np.array([layer in kept for layer in layers]),
        mixer_gains=_vectors(checkpoint, layers, "attn_norm.weight"),
        post_mixer_gains=_vectors(checkpoint, layers, "post_attention_norm.weight"),
        mlp_gains=_vectors(checkpoint, layers, "ffn_norm.weight"),
        post_mlp_gains=_vectors(checkpoint, layers, "post_ffw_norm.weight"),
    )
    return weights, matrices


def _mixer(config: Config, layer: int) -> int:
    return DELTA_NET if config.is_recurrent(layer) else LATENT if config.latent else ATTENTION


def _roles(config: Config, layer: int) -> list[str]:
    """Those of the matrices that a layer may have, in the order that `forward` takes them."""
    suffixes = "_shexp" if config.experts_of(layer) else "", "_exps"
    mlps = [f"ffn_{part}{suffix}" for suffix in suffixes for part in ("gate", "up", "down")]
    return [*MIXER_ROLES[_mixer(config, layer)], *mlps, "ffn_gate_inp"]


def _places(kinds: list[bool]) -> NDArray[np.int64]:
    """Each layer's index among those of its kind."""
    return np.array([kinds[:index].count(kind) for index, kind in enumerate(kinds)], np.int64)


def _vectors(checkpoint: Checkpoint, layers: Sequence[int], role: str) -> Floats:
    """A row for each layer: zeros if it has no such vector, and empty if none has."""
    names = {
        at: name for at, layer in enumerate(layers) if (name := f"blk.{layer}.{role}") in checkpoint.tensors
    }
    width = max((checkpoint.tensors[name].shape[0] for name in names.values()), default=0)
    vectors = np.zeros((len(layers), width), np.float32)
    for at, name in names.items():
        vectors[at] = read_floats(checkpoint, name)
    return vectors


def _feed_forward(checkpoint: Checkpoint, layers: range, outputs: NDArray[np.int64]) -> FeedForward:
    config, experts = checkpoint.config, checkpoint.config.experts or Experts(1, 1, False)
    used, choosing = experts.used * bool(config.experts), (experts.groups, experts.groups_used)
    corrections = _vectors(checkpoint, layers, "exp_probs_b.bias")
    return FeedForward(
        activation=get_args(Activation).index(config.activation),
        router=Router(used, experts.normalised, *choosing, float(experts.scale), corrections),
        shared_gates=_vectors(checkpoint, layers, "ffn_gate_inp_shexp.weight"),
        inner_floats=3 * int(max(outputs[:, MLP].max(), used * outputs[:, EXPERTS].max())),
    )


def _attention_weights(checkpoint: Checkpoint, layers: list[int], processor: Processor) -> AttentionWeights:
    config, window = checkpoint.config, checkpoint.config.window
    windowed = [config.is_windowed(layer) for layer in layers]
    factors, centres = (
        np.zeros((len(layers), config.key_width * has(config)), np.float32)
        for has in (has_factors, has_centres)
    )
    for at, layer in enumerate(layers if has_factors(config) else ()):
        balance = balance_of(checkpoint, layer)
        factors[at], centres[at] = balance.factors.ravel(), balance.centres.ravel()[: centres.shape[1]]
    return AttentionWeights(
        shape=_attention(config, processor),
        window=window.positions if window else config.context,
        epsilon=config.norm_epsilon,
        gated=config.gated_attention,
        rotary=rotary(config, config.rope).table,
        window_rotary=rotary(config, window.rope if window else config.rope).table,
        ones=np.ones(config.value_width, np.float32),
        windowed=np.array(windowed, bool),
        rotated=np.array([layer not in config.unrotated_layers for layer in layers], bool),
        first_heads=_places(windowed) * config.key_heads,
        sinks=_vectors(checkpoint, layers, "attn_sinks.weight"),
        query_gains=_vectors(checkpoint, layers, f"attn_{'q_a' if config.latent else 'q'}_norm.weight"),
        key_gains=_vectors(checkpoint, layers, f"attn_{'kv_a' if config.latent else 'k'}_norm.weight"),
        key_factors=factors,
        key_centres=centres,
    )


def _delta_net_weights(checkpoint: Checkpoint, layers: list[int]) -> DeltaNetWeights:
    net = checkpoint.config.delta_net or DeltaNet(1, 1, 1, 1, 1)  # With no such layers, any will do.
    taps = _vectors(checkpoint, layers, "ssm_conv1d.weight").reshape(len(layers), net.channels, net.taps)
    return DeltaNetWeights(
        key_heads=net.key_heads,
        value_heads=net.value_heads,
        tiled=net.tiled,
        epsilon=checkpoint.config.norm_epsilon,
        unit_gains=unit_gains(net),
        taps=taps.swapaxes(1, 2).copy(),
        rates=_vectors(checkpoint, layers, "ssm_a"),
        step_bias=_vectors(checkpoint, layers, "ssm_dt.bias"),
        gains=_vectors(checkpoint, layers, "ssm_norm.weight"),
    )


def unit_gains(net: DeltaNet) -> Floats:
    """After an RMS norm, these give a query the length `1 / sqrt(width)`, and a key the length one."""
    return np.repeat([[1 / net.key_width], [1 / np.sqrt(net.key_width)]], net.key_width, 1).astype(np.float32)


def _load_matrices(checkpoint: Checkpoint, names: list[str], processor: Processor) -> list[Matrix]:
    # A mixer's scores magnify errors, so the products that lead to them are never rough.
    exact = processor._replace(is_rough=False)
    how = {name: processor if "ffn_" in name or "attn_output" in name else exact for name in names}
    if max(packed_bytes(checkpoint, name) for name in names) < weight_cache.KEPT_FROM_BYTES:
        return [Matrix.load(checkpoint, name, how[name]) for name in names]  # Sooner than threads start.
    # Both are cached. Compute them now, or every thread would.
    checkpoint.digests()
    for name in names:
        tile_for(checkpoint.tensors[name].packed_kind, how[name])
    with ThreadPoolExecutor(min(cores(), MAX_LOADING_THREADS)) as pool:
        loaded = pool.map(lambda name: Matrix.load(checkpoint, name, how[name]), names)
        matrices: list[Matrix] = []
        for _, group in groupby(names, lambda name: name.split(".")[1]):
            own = list(group)
            matrices += islice(loaded, len(own))
            stored = {extent for name in own for extent in checkpoint.tensors[name].extents}
            checkpoint.release(sorted(stored - unpacked_extents(checkpoint, own)))
        return matrices


def unpacked_extents(checkpoint: Checkpoint, names: Iterable[str]) -> set[Extent]:
    """What loading these tensors would read of the model's files."""
    unpacked = (name for name in names if not is_packed(checkpoint, name))
    return {extent for name in unpacked for extent in checkpoint.tensors[name].extents}


def rotated_piece(config: Config) -> int:
    """See `Attention.piece`. A latent head's values are the start of its keys, so it must divide both."""
    return (
        math.gcd(config.head_width, config.value_width, MAX_PIECE) if config.kv_cache_dtype == "int8" else 0
    )


def _attention(config: Config, processor: Processor) -> Attention:
    group, number_bytes = config.heads // config.key_heads, kv_number_bytes(config)
    piece = rotated_piece(config)
    return Attention(
        tiles=attention_tiles(number_bytes, config.head_width, config.value_width, processor),
        heads=config.heads,
        key_heads=config.key_heads,
        head_width=config.head_width,
        value_width=config.value_width,
        group=group if group % MAX_GROUP_HEADS else MAX_GROUP_HEADS,
        scale=float(1 / np.sqrt(config.score_divisor_squared or config.head_width)) / (piece or 1),
        piece=piece,
        # A narrow model's attention is too little work to share out.
        segment=SEGMENT_POSITIONS if number_bytes < 4 else config.context,
        window=config.context,
        windowed=False,
        first_head=0,
        sinks=np.empty(0, np.float32),
        turns=np.empty((0, 2, 0), np.float32),
    )
