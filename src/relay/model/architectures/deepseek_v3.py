"""DeepSeek V3 and R1, Kimi K2 and GLM-4.7-Flash: latent attention, and experts after a few plain layers."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.architectures.qwen3_moe import QWEN3_MOE
from relay.model.config import Config, Experts, Latent
from relay.model.entries import assumed, harmless
from relay.model.errors import unsupported

SIGMOID = 2  # Of GGUF's `expert_gating_func`.
# By their names in `config.json`, the fields of a GGUF file.
EXPERT_FIELDS = {
    "n_routed_experts": "expert_count",
    "num_experts_per_tok": "expert_used_count",
    "norm_topk_prob": "expert_weights_norm",
    "n_shared_experts": "expert_shared_count",
    "n_group": "expert_group_count",
    "topk_group": "expert_group_used_count",
    "routed_scaling_factor": "expert_weights_scale",
    "first_k_dense_replace": "leading_dense_block_count",
    "intermediate_size": "feed_forward_length",
}
EXPERTS_KNOWN = {**assumed("noaux_tc", "topk_method"), **assumed(1, "moe_layer_freq")}


def experts_from_hugging_face(config: Config, fields: Fields) -> Config:
    if fields.get("scoring_func", "sigmoid") != "sigmoid":
        raise unsupported("DeepSeek V2's router")
    experts = Experts(
        count=fields["n_routed_experts"],
        used=fields["num_experts_per_tok"],
        normalised=bool(fields["norm_topk_prob"]),
        shared_width=config.mlp_width * int(fields["n_shared_experts"] or 0),
        corrected=True,
        groups=fields["n_group"] or 1,
        groups_used=fields["topk_group"] or 1,
        scale=fields["routed_scaling_factor"] or 1.0,
    )
    leading = min(fields.get("first_k_dense_replace") or 0, config.layers)
    kinds = fields.get("mlp_layer_types") or ["dense"] * leading
    dense = tuple(layer for layer, kind in enumerate(kinds[: config.layers]) if kind == "dense")
    return replace(config, experts=experts, dense_layers=dense, dense_width=fields["intermediate_size"])


def experts_from_gguf(config: Config, fields: Fields) -> Config:
    renamed = {name: fields.get(own) for name, own in EXPERT_FIELDS.items()}
    router = "sigmoid" if fields.get("expert_gating_func", SIGMOID) == SIGMOID else "softmax"
    return experts_from_hugging_face(config, renamed | {"scoring_func": router})


def _with_latent(config: Config, latent: Latent, rank: int, rotated: int) -> Config:
    if not latent.query_rank:
        raise unsupported("latent attention whose queries are not compressed")
    widths = {"head_width": rank + rotated, "rotary_width": rotated}
    return replace(
        config, latent=latent, key_heads=1, score_divisor_squared=latent.plain_width + rotated, **widths
    )


def _from_gguf(config: Config, fields: Fields) -> Config:
    keys, values = (
        fields.get(f"attention.{name}_length_mla") or fields[f"attention.{name}_length"]
        for name in ("key", "value")
    )
    rotated = fields["rope.dimension_count"]
    latent = Latent(fields.get("attention.q_lora_rank", 0), keys - rotated, values)
    config = experts_from_gguf(config, fields)
    return _with_latent(config, latent, fields["attention.kv_lora_rank"], rotated)


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    if not fields.get("rope_interleave", True):
        raise unsupported("latent attention without rope_interleave")
    latent = Latent(fields["q_lora_rank"], fields["qk_nope_head_dim"], fields["v_head_dim"])
    config = experts_from_hugging_face(config, fields)
    if fields["model_type"] == "glm4_moe_lite" and "rms_norm_eps" not in fields:
        config = replace(config, norm_epsilon=1e-5)
    return _with_latent(config, latent, fields["kv_lora_rank"], fields["qk_rope_head_dim"])


DEEPSEEK_V3 = Architecture(
    gguf_name="deepseek2",
    model_types=("deepseek_v3", "kimi_k2", "glm4_moe_lite"),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    defaults={"head_dim": 64},  # The width over the heads means nothing here, and may be odd.
    # They were published with code of their own, which `transformers` now has.
    known={**EXPERTS_KNOWN, **harmless("auto_map")},
    names={
        **QWEN3_MOE.names,
        **{f"ffn_{part}_shexp": f"mlp.shared_experts.{part}_proj" for part in ("gate", "up", "down")},
        **{f"attn_{part}": f"self_attn.{part}_proj" for part in ("q_a", "q_b", "kv_b")},
        **{f"attn_{part}_norm": f"self_attn.{part}_layernorm" for part in ("q_a", "kv_a")},
        "attn_kv_a_mqa": "self_attn.kv_a_proj_with_mqa",
        "exp_probs_b.bias": "mlp.gate.e_score_correction_bias",
    },
)
