"""Small models with random weights, wide enough for every stored type and for 16-bit rows."""

import itertools

from msgspec.structs import replace

from relay.backend.synthetic import RandomCheckpoint
from relay.model.checkpoint import Checkpoint
from relay.model.config import Config, DeltaNet, Experts, Latent, Rope, SlidingWindow
from relay.model.stored import INT8, KINDS

PLAIN = Config(
    layers=2,
    width=256,
    mlp_width=256,
    heads=4,
    key_heads=2,
    head_width=64,
    vocabulary=70,
    context=1400,
    end_of_text=(),
)
# Between them, these use every option.
CONFIGS = {
    "biased": replace(PLAIN, qkv_bias=True, tied=False, unrotated_layers=(1,)),
    "experts": replace(PLAIN, qk_norm=True, key_heads=1, heads=8, head_width=32, experts=Experts(5, 2, True)),
    "windowed": replace(
        PLAIN,
        qk_norm=True,
        post_norms=True,
        activation="gelu_tanh",
        scaled_embedding=True,
        score_divisor_squared=50,
        window=SlidingWindow(21, (0,), Rope(500)),
    ),
    "hybrid": replace(
        PLAIN,
        qk_norm=True,
        gated_attention=True,
        rotary_width=16,
        experts=Experts(3, 2, True, shared_width=256),
        delta_net=DeltaNet(2, 8, 16, 32, taps=4),
        recurrent_layers=(0,),
    ),
    "recurrent": replace(
        PLAIN, delta_net=DeltaNet(2, 4, 48, 64, taps=3, tiled=True), recurrent_layers=(0, 1)
    ),
    "sinks": replace(
        PLAIN,
        qkv_bias=True,
        biased=True,
        sinks=True,
        activation="clamped",
        experts=Experts(5, 2, True),
        window=SlidingWindow(21, (0,), Rope()),
    ),
    "corrected": replace(
        PLAIN,
        qk_norm=True,
        whole_qk_norm=True,
        rotary_width=32,
        rotary_gain=1.2,
        stated_context=16,
        experts=Experts(5, 2, False, corrected=True),
    ),
    "latent": replace(
        PLAIN,
        heads=32,
        key_heads=1,
        head_width=272,
        rotary_width=16,
        latent=Latent(256, 256, 16),
        experts=Experts(9, 3, True, 256, corrected=True, groups=3, groups_used=2, scale=2.5),
        dense_layers=(0,),
        dense_width=512,
    ),
}
BYTE_CONFIGS = {
    f"{name}-int8": replace(CONFIGS[name], kv_cache_dtype="int8") for name in ("sinks", "hybrid", "latent")
}
EVERY_CONFIG = CONFIGS | BYTE_CONFIGS


def mixed(config: Config) -> Checkpoint:
    """Its matrices take all the types in turn."""
    kinds = itertools.cycle([*KINDS, INT8])
    return RandomCheckpoint(config, lambda _: next(kinds))
