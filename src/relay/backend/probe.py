"""Checks this machine's arithmetic, by hashing what the kernels compute for a small random model.

The hash is part of a node's fingerprint, so a machine that computes other bits cannot join a cluster.
"""

import functools
import hashlib
import itertools
import math

import numpy as np
from msgspec.structs import asdict, replace

from relay.backend.footprint import has_integer_cache, is_16_bit
from relay.backend.interface import SEGMENT_POSITIONS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.backend.sampler import noise
from relay.backend.synthetic import RandomCheckpoint
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.model.config import Config, Latent
from relay.model.stored import INT8, KINDS

ROWS = 50
SAMPLING = Sampling(seed=1, temperature=0.9, top_p=0.9, top_k=30, min_p=0.001, logprobs=2)
ADJUSTED = Sampling(
    seed=2,
    presence_penalty=2,
    frequency_penalty=1,
    repetition_penalty=3,
    logit_bias=((3, 4.0), (5, 3.0)),
    stop_tokens=(3,),
    stop_from=ROWS // 2,
)


def fingerprint(checkpoint: Checkpoint) -> str:
    """`weights-arithmetic`: two workers that show the same one compute the same bits."""
    return f"{checkpoint.loaded_digest()}-{probe_arithmetic(checkpoint)}"


@functools.cache
def warm() -> None:
    """Load every kernel now, compiling them the first time, so that no step waits for that."""
    probe_arithmetic(open_checkpoint())


def probe_arithmetic(checkpoint: Checkpoint) -> str:
    """The hash, for a model of this one's architecture and types. No real weights are read."""
    kinds = sorted({tensor.packed_kind for tensor in checkpoint.tensors.values() if len(tensor.shape) > 1})
    return _probe(shrink(checkpoint.config, kinds), kinds)


def shrink(config: Config, kinds: list[str]) -> Config:
    """A tiny model with every option of this one, and a width that each of its types allows."""
    width = (
        256 if is_16_bit(config) or any(KINDS[kind].weights == 256 for kind in kinds if kind != INT8) else 32
    )
    head_width = config.head_width + (width - config.value_width) * bool(config.latent)
    heads = width // math.gcd(width, head_width)
    experts, net = config.experts, config.delta_net
    experts = experts and replace(experts, shared_width=width * bool(experts.shared_width))
    # An option that lists layers might name neither of the two that are left, so it is given the first.
    listing = [name for name, value in asdict(config).items() if name.endswith("_layers") and value]
    return replace(
        config,
        **dict.fromkeys(listing, (0,)),
        layers=2,
        width=width,
        mlp_width=width,
        heads=heads,
        key_heads=1,
        head_width=head_width,
        dense_width=width * bool(config.dense_width),
        latent=config.latent and Latent(width, width, width),
        vocabulary=64,
        context=ROWS + SEGMENT_POSITIONS * has_integer_cache(config),
        window=config.window and replace(config.window, positions=ROWS // 2, layers=(0,)),
        experts=experts and replace(experts, count=4, used=2, groups=min(experts.groups, 2), groups_used=1),
        delta_net=net and replace(net, key_heads=2, value_heads=width // 8, key_width=32, value_width=16),
    )


def _probe(config: Config, kinds: list[str]) -> str:
    turns, count = itertools.cycle(kinds), config.context
    model = LayerRange(RandomCheckpoint(config, lambda _: next(turns)), range(2), capacity_slots=2 * count)
    sequence, _ = model.open(count, [])
    slots, parent_offsets = np.arange(count, dtype=np.int32), np.ones(count, np.int32)
    parent_offsets[-1] = 2
    rows = Rows(np.full(count, sequence, np.int32), slots, parent_offsets)
    states = model.run(rows, model.embed(slots % config.vocabulary))[-ROWS:]
    model.rewind(sequence, count - 1, [count - 1])
    draws = [Draw(SAMPLING, position) for position in range(ROWS)]
    history = [token // 2 for token in range(ROWS)]
    adjusted = [Draw(ADJUSTED, at, history[at:], history[:at], allowed=b"\xfb" * 6) for at in range(ROWS)]
    results = states.tobytes(), noise(draws, model.vocabulary).tobytes(), model.sample(states, draws)
    return hashlib.sha256(repr((results, model.sample(states, adjusted))).encode()).hexdigest()[:16]
