"""Gemma 4's text model: Gemma 3, whose layers without a window have fewer and wider heads.

Its mixture runs beside the MLP. E2B and E4B are refused: each of their layers reads the token, and the later
ones read an earlier layer's keys, and a stage has neither (journal/gemma-4-and-mistral-3.md).
"""

from msgspec.structs import replace

from relay.model.architectures.architecture import (
    ROPE,
    Architecture,
    Fields,
    layers_of_type,
    read_rope,
    rope_type,
)
from relay.model.architectures.gemma3 import (
    FULL_ATTENTION_EVERY,
    GEMMA3,
    LOCAL_THETA,
    as_gemma,
    windowed_layers,
)
from relay.model.config import UNTURNED, Config, Experts, Rope, SlidingWindow
from relay.model.entries import assumed, harmless
from relay.model.errors import unsupported

GLOBAL_HEAD_WIDTH = 512
Heads = tuple[int, int]  # A layer's key heads, and their width.


def _gemma4(config: Config, window: SlidingWindow, logit_cap: float | None) -> Config:
    if config.layers - 1 in window.layers:  # `transformers` would take its window away, and llama.cpp not.
        raise unsupported("a Gemma 4 whose last layer has a sliding window")
    config = as_gemma(config, window, score_divisor_squared=1)
    return replace(config, value_norm=True, scaled_outputs=True, logit_cap=logit_cap or None)


def _with_experts(config: Config, count: int, used: int, shared_width: int) -> Config:
    return replace(config, experts=Experts(count, used, True, shared_width, normed_apart=True))


def _refuse_small_models(fields: Fields, embeddings_field: str, sharing_field: str) -> None:
    if fields.get(embeddings_field):
        raise unsupported("a Gemma 4 with an embedding for each layer, as E2B and E4B have,")
    if fields.get(sharing_field):
        raise unsupported("a Gemma 4 whose layers share their keys and values, as E2B's and E4B's do,")


def _the_one(heads: list[Heads]) -> Heads:
    if len(set(heads)) != 1:
        raise unsupported("a Gemma 4 without two kinds of layer, each with heads of one shape,")
    return heads[0]


def _from_gguf(config: Config, fields: Fields) -> Config:
    _refuse_small_models(fields, "embedding_length_per_layer_input", "attention.shared_kv_layers")
    layers = tuple(at for at in range(config.layers) if fields["attention.sliding_window_pattern"][at])
    counts, width = fields["attention.head_count_kv"], fields["attention.key_length_swa"]
    if config.rotary_width or fields.get("rope.dimension_count_swa", width) != width:
        raise unsupported("a Gemma 4 that rotates only the start of a head")
    heads = _the_one([(counts[at] if isinstance(counts, list) else counts, width) for at in layers])
    rope = Rope(fields.get("rope.freq_base_swa", LOCAL_THETA))
    if count := fields.get("expert_count"):
        config = _with_experts(config, count, fields["expert_used_count"], fields["feed_forward_length"])
    window = SlidingWindow(fields["attention.sliding_window"], layers, rope, heads)
    return _gemma4(config, window, fields.get("final_logit_softcapping"))


def _heads_of_layers(config: Config, fields: Fields, windowed: tuple[int, ...]) -> list[Heads]:
    """Google's files have two fields for the layers without a window. `transformers` lists each layer."""
    counted = fields.get("num_global_key_value_heads")
    wide = {"head_dim": fields.get("global_head_dim", GLOBAL_HEAD_WIDTH)}
    wide |= {"num_key_value_heads": counted} if counted and fields.get("attention_k_eq_v") else {}
    usual = {at: wide for at in range(config.layers) if at not in windowed}
    listed = {int(at): own for at, own in (fields.get("per_layer_config", usual) or {}).items()}
    if others := {name for own in listed.values() for name in own} - {"head_dim", "num_key_value_heads"}:
        raise unsupported(f"a per_layer_config with the field {min(others)!r}")
    return [
        (own.get("num_key_value_heads", config.key_heads), own.get("head_dim", config.head_width))
        for own in (listed.get(at, {}) for at in range(config.layers))
    ]


def _full_rope(fields: Fields, head_width: int) -> Rope:
    """A `proportional` one has a whole head's frequencies, of which only the quickest turn."""
    if (kind := rope_type(fields)) != "proportional":
        raise unsupported(f"a Gemma 4 with the rotary scaling {kind!r}")
    turned = int(fields.get(f"{ROPE}partial_rotary_factor", 1) * head_width // 2)
    divisors = tuple(1.0 if pair < turned else UNTURNED for pair in range(head_width // 2))
    return Rope(float(fields[f"{ROPE}rope_theta"]), divisors)


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    _refuse_small_models(fields, "hidden_size_per_layer_input", "num_kv_shared_layers")
    usual = tuple(at for at in windowed_layers(config, FULL_ATTENTION_EVERY) if at != config.layers - 1)
    listed = layers_of_type(config, fields, "sliding_attention")
    layers = usual if listed is None else listed
    heads = _heads_of_layers(config, fields, layers)
    key_heads, head_width = _the_one([each for at, each in enumerate(heads) if at not in layers])
    config = replace(config, key_heads=key_heads, head_width=head_width)
    config = replace(
        config, rope=_full_rope(fields, head_width), keys_as_values=fields.get("attention_k_eq_v", False)
    )
    if fields.get("enable_moe_block"):
        config = _with_experts(
            config, fields["num_experts"], fields["top_k_experts"], fields["intermediate_size"]
        )
    else:
        config = replace(config, mlp_width=fields["intermediate_size"])
    rope, own_heads = read_rope(fields, f"{ROPE}sliding_attention."), _the_one([heads[at] for at in layers])
    window = SlidingWindow(fields["sliding_window"], layers, rope, own_heads)
    return _gemma4(config, window, fields.get("final_logit_softcapping"))


GEMMA4 = Architecture(
    gguf_name="gemma4",
    model_types=("gemma4_text", "gemma4", "gemma4_unified_text", "gemma4_unified"),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    defaults={"num_key_value_heads": 4, "head_dim": 256, "tie_word_embeddings": True},
    default_rope={"rope_type": "proportional", "partial_rotary_factor": 0.25, "rope_theta": 1e6},
    known={
        **assumed("gelu_pytorch_tanh", "hidden_activation"),
        **assumed("vision", "use_bidirectional_attention"),  # Only among an image's tokens.
        **harmless("audio_config", "vision_*"),
        **harmless("attention.value_length_swa", "expert_used_count", "top_k_experts"),
        **harmless("vocab_size_per_layer_input", "use_double_wide_mlp"),  # Of the parts that are refused.
    },
    names={
        **GEMMA3.names,
        "layer_output_scale.weight": "layer_scalar",
        "ffn_gate_inp": "router.proj",
        "ffn_gate_inp.scale": "router.scale",
        "ffn_down_exps.scale": "router.per_expert_scale",
        **{
            f"ffn_{part}_exps": f"experts.{{expert}}.{part}_proj"
            for part in ("gate", "up", "gate_up", "down")
        },
        "pre_ffw_norm_2": "pre_feedforward_layernorm_2",
        **{f"post_ffw_norm_{branch}": f"post_feedforward_layernorm_{branch}" for branch in (1, 2)},
    },
    reads_own_rope=True,
    may_lack_values=True,
)
