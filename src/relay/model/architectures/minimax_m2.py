"""MiniMax M2: DeepSeek V3's router, and one norm over all of a row's queries, and one over its keys."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields, rotary_share
from relay.model.architectures.deepseek_v3 import SIGMOID
from relay.model.config import Config, Experts
from relay.model.entries import assumed, assumed_of_each_layer, harmless
from relay.model.errors import unsupported


def _minimax(config: Config, count: int, used: int) -> Config:
    experts = Experts(count, used, normalised=True, corrected=True)
    return replace(config, qk_norm=True, whole_qk_norm=True, experts=experts)


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    by_share = int(config.head_width * rotary_share(fields))
    rotated = fields.get("rotary_dim") or by_share
    if rotated != by_share and any(
        name.endswith("partial_rotary_factor") and fields[name] for name in fields
    ):
        raise unsupported("a rotary_dim that differs from the partial_rotary_factor")
    config = replace(config, rotary_width=rotated)
    return _minimax(config, fields["num_local_experts"], fields["num_experts_per_tok"])


MINIMAX_M2 = Architecture(
    gguf_name="minimax-m2",
    model_types=("minimax_m2",),
    from_gguf=lambda config, fields: _minimax(config, fields["expert_count"], fields["expert_used_count"]),
    from_hugging_face=_from_hugging_face,
    defaults={"head_dim": 128, "rope_theta": 5e6},
    known={
        **harmless("auto_map"),  # It was published with code of its own, which `transformers` now has.
        **harmless("mlp_intermediate_size", "shared_moe_mode"),  # Of parts that only MiniMax M1 has.
        **assumed(0, "shared_intermediate_size"),
        **assumed(1, "layernorm_*_alpha", "layernorm_*_beta"),
        **assumed(True, "use_qk_norm", "use_routing_bias", "expert_weights_norm"),
        **assumed("per_layer", "qk_norm_type"),
        **assumed("sigmoid", "scoring_func"),
        **assumed(SIGMOID, "expert_gating_func"),
        **assumed_of_each_layer(1, "attn_type_list"),
    },
    names={
        "ffn_gate_inp": "block_sparse_moe.gate",
        "exp_probs_b.bias": "block_sparse_moe.e_score_correction_bias",
        "ffn_gate_exps": "block_sparse_moe.experts.{expert}.w1",
        "ffn_up_exps": "block_sparse_moe.experts.{expert}.w3",
        "ffn_down_exps": "block_sparse_moe.experts.{expert}.w2",
    },
)
