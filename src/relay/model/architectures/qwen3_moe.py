"""Qwen3 MoE: Qwen3, with a mixture of experts in place of each MLP."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.architectures.qwen3 import QWEN3
from relay.model.config import Config, Experts
from relay.model.entries import assumed
from relay.model.errors import unsupported

SOFTMAX = 1  # Of GGUF's `expert_gating_func`.


def _from_gguf(config: Config, fields: Fields) -> Config:
    experts = Experts(fields["expert_count"], fields["expert_used_count"], normalised=True)
    return replace(config, qk_norm=True, experts=experts)


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    if fields.get("mlp_only_layers") or fields.get("decoder_sparse_step", 1) != 1:
        raise unsupported("a mixture of experts with some plain layers")
    count = fields.get("num_experts") or fields["num_local_experts"]
    experts = Experts(count, fields["num_experts_per_tok"], fields.get("norm_topk_prob", False))
    return replace(config, qk_norm=True, experts=experts)


QWEN3_MOE = Architecture(
    gguf_name="qwen3moe",
    model_types=("qwen3_moe",),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    known={**QWEN3.known, **assumed(SOFTMAX, "expert_gating_func"), **assumed(True, "expert_weights_norm")},
    names={
        "ffn_gate_inp": "mlp.gate",
        "ffn_gate_exps": "mlp.experts.{expert}.gate_proj",
        "ffn_up_exps": "mlp.experts.{expert}.up_proj",
        "ffn_gate_up_exps": "mlp.experts.{expert}.gate_up_proj",
        "ffn_down_exps": "mlp.experts.{expert}.down_proj",
    },
)
