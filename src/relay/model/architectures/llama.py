"""Llama; Mistral, which may add a sliding window; and Mixtral, with experts. GGUF calls them all `llama`."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields, layers_of_type
from relay.model.config import Config, Experts, SlidingWindow

MIXTRALS_NAMES = {
    "ffn_gate_inp": "block_sparse_moe.gate",
    "ffn_gate_exps": "block_sparse_moe.experts.{expert}.w1",
    "ffn_up_exps": "block_sparse_moe.experts.{expert}.w3",
    "ffn_down_exps": "block_sparse_moe.experts.{expert}.w2",
}


def with_window_throughout(config: Config, fields: Fields) -> Config:
    """If `config.json` has one."""
    positions, layers = fields.get("sliding_window"), tuple(range(config.layers))
    return replace(config, window=SlidingWindow(positions, layers, config.rope) if positions else None)


def _from_gguf(config: Config, fields: Fields) -> Config:
    if not (count := fields.get("expert_count")):
        return config
    return replace(config, experts=Experts(count, fields["expert_used_count"], normalised=True))


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    if fields["model_type"] != "mistral" or not (positions := fields.get("sliding_window", 4096)):
        return config
    layers = layers_of_type(config, fields, "sliding_attention")
    layers = tuple(range(config.layers)) if layers is None else layers
    return replace(config, window=SlidingWindow(positions, layers, config.rope) if layers else None)


def _mixtral(config: Config, fields: Fields) -> Config:
    experts = Experts(fields["num_local_experts"], fields["num_experts_per_tok"], normalised=True)
    return with_window_throughout(replace(config, experts=experts), fields)


LLAMA = Architecture(
    gguf_name="llama",
    model_types=("llama", "mistral"),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    gguf_adjacent_pairs=True,
)
MIXTRAL = Architecture(
    gguf_name="llama",
    model_types=("mixtral",),
    from_gguf=_from_gguf,
    from_hugging_face=_mixtral,
    defaults={"rope_theta": 1e6, "rms_norm_eps": 1e-5, "num_key_value_heads": 8},
    names=MIXTRALS_NAMES,
    gguf_adjacent_pairs=True,
)
