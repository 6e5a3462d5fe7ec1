"""MiniMax M2: DeepSeek V3's router, and one norm over all of a row's queries, and one over its keys."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields, rotary_share
from relay.model.config import Config, Experts


def _minimax(config: Config, count: int, used: int) -> Config:
    experts = Experts(count, used, normalised=True, corrected=True)
    return replace(config, qk_norm=True, whole_qk_norm=True, experts=experts)


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    rotated = fields.get("rotary_dim") or int(config.head_width * rotary_share(fields))
    config = replace(config, rotary_width=rotated)
    return _minimax(config, fields["num_local_experts"], fields["num_experts_per_tok"])


MINIMAX_M2 = Architecture(
    gguf_name="minimax-m2",
    model_types=("minimax_m2",),
    from_gguf=lambda config, fields: _minimax(config, fields["expert_count"], fields["expert_used_count"]),
    from_hugging_face=_from_hugging_face,
    names={
        "ffn_gate_inp": "block_sparse_moe.gate",
        "exp_probs_b.bias": "block_sparse_moe.e_score_correction_bias",
        "ffn_gate_exps": "block_sparse_moe.experts.{expert}.w1",
        "ffn_up_exps": "block_sparse_moe.experts.{expert}.w3",
        "ffn_down_exps": "block_sparse_moe.experts.{expert}.w2",
    },
)
