"""gpt-oss: experts with biases and a clamped SwiGLU, attention sinks, and a window in half the layers."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields, layers_of_type
from relay.model.config import Config, Experts, SlidingWindow
from relay.model.entries import assumed, harmless
from relay.model.errors import unsupported


def _gpt_oss(config: Config, count: int, used: int, positions: int, layers: tuple[int, ...] | None) -> Config:
    layers = tuple(range(0, config.layers, 2)) if layers is None else layers
    window = SlidingWindow(positions, layers, config.rope)
    config = replace(config, qkv_bias=True, biased=True, sinks=True, activation="clamped")
    return replace(config, window=window, experts=Experts(count, used, normalised=True))


def _from_gguf(config: Config, fields: Fields) -> Config:
    experts = fields["expert_count"], fields["expert_used_count"]
    return _gpt_oss(config, *experts, fields["attention.sliding_window"], None)


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    if (fields.get("swiglu_limit", 7), fields.get("swiglu_alpha", 1.702)) != (7, 1.702):
        raise unsupported("a SwiGLU with other constants than gpt-oss's")
    experts = fields["num_local_experts"], fields["num_experts_per_tok"]
    return _gpt_oss(
        config, *experts, fields["sliding_window"], layers_of_type(config, fields, "sliding_attention")
    )


GPT_OSS = Architecture(
    gguf_name="gpt-oss",
    model_types=("gpt_oss",),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    defaults={
        "rope.scaling.yarn_truncate": False,  # The first GGUF files do not say.
        "head_dim": 64,
        "rms_norm_eps": 1e-5,
        "rope_theta": 150_000,
    },
    default_rope={
        "rope_type": "yarn",
        "factor": 32,
        "original_max_position_embeddings": 4096,
        "truncate": False,
    },
    # The last two repeat other fields under OpenAI's own names.
    known={**assumed(True, "attention_bias"), **harmless("experts_per_token", "initial_context_length")},
    names={
        "attn_sinks.weight": "self_attn.sinks",
        "ffn_gate_inp": "mlp.router",
        **{f"ffn_{part}_exps.weight": f"mlp.experts.{part}_proj" for part in ("gate_up", "down")},
        **{f"ffn_{part}_exps.bias": f"mlp.experts.{part}_proj_bias" for part in ("gate_up", "down")},
    },
    gguf_roles={"post_attention_norm": "ffn_norm"},
    transposed_experts=True,
)
