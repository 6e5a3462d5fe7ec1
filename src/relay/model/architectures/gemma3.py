"""Gemma 3's text model: norms on both sides of attention and the MLP, and a window in five layers of six."""

from msgspec.structs import replace

from relay.model.architectures.architecture import (
    ROPE,
    Architecture,
    Fields,
    layers_of_type,
    read_rope,
    rope_type,
)
from relay.model.config import Config, Rope, SlidingWindow
from relay.model.entries import assumed, harmless
from relay.model.errors import unsupported

FULL_ATTENTION_EVERY = 6
LOCAL_THETA = 10_000.0
LAYERS_OF_27B = 62


def _gemma(config: Config, window: SlidingWindow | None, score_divisor_squared: float) -> Config:
    config = replace(config, qk_norm=True, post_norms=True, activation="gelu_tanh", scaled_embedding=True)
    return replace(config, window=window, score_divisor_squared=score_divisor_squared)


def _windowed(config: Config, period: int) -> tuple[int, ...]:
    return tuple(layer for layer in range(config.layers) if (layer + 1) % period)


def _refuse_yarn(scaling: str | None) -> None:
    if scaling == "yarn":
        raise unsupported("YaRN in Gemma 3, which has it in only some layers,")


def _from_gguf(config: Config, fields: Fields) -> Config:
    _refuse_yarn(fields.get("rope.scaling.type"))
    layers = _windowed(config, fields.get("attention.sliding_window_pattern", FULL_ATTENTION_EVERY))
    positions, rope = (
        fields.get("attention.sliding_window"),
        Rope(fields.get("rope.freq_base_swa", LOCAL_THETA)),
    )
    # The file does not say, so like llama.cpp we know the one exception by its depth.
    divisor = config.width // config.heads if config.layers == LAYERS_OF_27B else config.head_width
    return _gemma(config, SlidingWindow(positions, layers, rope) if positions else None, divisor)


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    _refuse_yarn(rope_type(fields))
    usual = _windowed(config, fields.get("sliding_window_pattern", FULL_ATTENTION_EVERY))
    listed = layers_of_type(config, fields, "sliding_attention")
    layers = usual if listed is None else listed
    rope = read_rope(fields, f"{ROPE}sliding_attention.", "rope_local_base_freq")
    window = SlidingWindow(fields["sliding_window"], layers, rope)
    return _gemma(config, window, fields["query_pre_attn_scalar"])


GEMMA3 = Architecture(
    gguf_name="gemma3",
    model_types=("gemma3_text", "gemma3"),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    defaults={
        "vocab_size": 262_208,
        "num_attention_heads": 8,
        "num_key_value_heads": 4,
        "head_dim": 256,
        "max_position_embeddings": 131_072,
        "rope_theta": 1e6,
        "sliding_window": 4096,
        "query_pre_attn_scalar": 256,
        "tie_word_embeddings": True,
    },
    known={
        **assumed("gelu_pytorch_tanh", "hidden_activation"),
        **harmless("_sliding_window_pattern", "rope_local_base_freq"),
    },
    names={
        "post_attention_norm": "post_attention_layernorm",
        "ffn_norm": "pre_feedforward_layernorm",
        "post_ffw_norm": "post_feedforward_layernorm",
    },
    gains_less_one=True,
    rope_by_layer_type=True,
)
