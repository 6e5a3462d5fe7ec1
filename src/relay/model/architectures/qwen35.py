"""Qwen3.5's text model, dense or MoE, and Qwen3-Next: Gated DeltaNet in three layers of four.

The fourth has Qwen3's attention, with a gate, and with only part of each head rotated.
"""

import dataclasses

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields, layers_of_type, rotary_share
from relay.model.architectures.qwen3_moe import QWEN3_MOE
from relay.model.config import Config, DeltaNet
from relay.model.entries import assumed, harmless
from relay.model.errors import unsupported

FULL_ATTENTION_EVERY = 4


def _hybrid(
    config: Config, net: DeltaNet, marks: list[bool] | None, period: int, shared_width: int
) -> Config:
    """If the file marks no layers as recurrent, all are but one in each `period`."""
    marks = marks or [(layer + 1) % period > 0 for layer in range(config.layers)]
    return replace(
        config,
        qk_norm=True,
        gated_attention=True,
        delta_net=net,
        recurrent_layers=tuple(layer for layer in range(config.layers) if marks[layer]),
        experts=config.experts and replace(config.experts, shared_width=shared_width),
    )


def _from_gguf(config: Config, fields: Fields, tiled: bool = True) -> Config:
    value_heads = fields["ssm.time_step_rank"]
    net = DeltaNet(
        key_heads=fields["ssm.group_count"],
        value_heads=value_heads,
        key_width=fields["ssm.state_size"],
        value_width=fields["ssm.inner_size"] // value_heads,
        taps=fields["ssm.conv_kernel"],
        tiled=tiled,
    )
    return _hybrid(
        QWEN3_MOE.from_gguf(config, fields) if fields.get("expert_count") else config,
        net,
        fields.get("attention.recurrent_layers"),
        fields.get("full_attention_interval", FULL_ATTENTION_EVERY),
        fields.get("expert_shared_feed_forward_length") or fields.get("feed_forward_length", 0),
    )


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    net = DeltaNet(
        key_heads=fields["linear_num_key_heads"],
        value_heads=fields["linear_num_value_heads"],
        key_width=fields["linear_key_head_dim"],
        value_width=fields["linear_value_head_dim"],
        taps=fields["linear_conv_kernel_dim"],
    )
    if config.activation != "silu":
        raise unsupported("a recurrent layer with another activation than SiLU")
    if not fields["norm_topk_prob"] and fields["model_type"] != "qwen3_next":
        raise unsupported("a Qwen3.5 without norm_topk_prob")
    config = replace(config, rotary_width=int(config.head_width * rotary_share(fields)))
    recurrent = layers_of_type(config, fields, "linear_attention")
    return _hybrid(
        QWEN3_MOE.from_hugging_face(config, fields) if fields.get("num_experts") else config,
        net,
        None if recurrent is None else [layer in recurrent for layer in range(config.layers)],
        fields.get("full_attention_interval", FULL_ATTENTION_EVERY),
        fields.get("shared_expert_intermediate_size", 0),
    )


QWEN35 = Architecture(
    gguf_name="qwen35",
    model_types=("qwen3_5_text", "qwen3_5"),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    defaults={"head_dim": 256, "partial_rotary_factor": 0.25, "norm_topk_prob": True},
    known={
        **QWEN3_MOE.known,
        # For images. A text's tokens have the same position in every section.
        **harmless("rope_parameters.mrope_section", "rope_parameters.mrope_interleaved"),
        **harmless("mrope_section", "mrope_interleaved", "rope.dimension_sections"),
        **assumed(True, "attn_output_gate"),
        **assumed("swish", "output_gate_type"),  # That of the recurrent layers.
    },
    names={
        **QWEN3_MOE.names,
        "ffn_gate_inp_shexp": "mlp.shared_expert_gate",
        **{f"ffn_{part}_shexp": f"mlp.shared_expert.{part}_proj" for part in ("gate", "up", "down")},
        "attn_qkv": "linear_attn.in_proj_qkv",
        "attn_gate": "linear_attn.in_proj_z",
        "ssm_beta": "linear_attn.in_proj_b",
        "ssm_alpha": "linear_attn.in_proj_a",
        "ssm_in": "linear_attn.in_proj_qkvz",
        "ssm_ba": "linear_attn.in_proj_ba",
        "ssm_conv1d": "linear_attn.conv1d",
        "ssm_norm": "linear_attn.norm",
        "ssm_out": "linear_attn.out_proj",
        "ssm_a": "linear_attn.A_log",
        "ssm_dt.bias": "linear_attn.dt_bias",
    },
    gguf_roles={"post_attention_norm": "ffn_norm"},
    gains_less_one=True,
)
QWEN35_MOE = dataclasses.replace(
    QWEN35, gguf_name="qwen35moe", model_types=("qwen3_5_moe_text", "qwen3_5_moe")
)
QWEN3_NEXT = dataclasses.replace(
    QWEN35,
    gguf_name="qwen3next",
    model_types=("qwen3_next",),
    from_gguf=lambda config, fields: _from_gguf(config, fields, tiled=False),
)
