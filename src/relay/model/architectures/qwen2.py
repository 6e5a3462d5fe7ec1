"""Qwen2 and Qwen2.5: Llama, with biases on the queries, keys and values."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.config import Config
from relay.model.entries import assumed, harmless

# They mean nothing without `use_sliding_window`, which is refused.
UNUSED_WINDOW = harmless("sliding_window", "max_window_layers")


def _adapt(config: Config, _: Fields) -> Config:
    return replace(config, qkv_bias=True)


QWEN2 = Architecture(
    gguf_name="qwen2",
    model_types=("qwen2",),
    from_gguf=_adapt,
    from_hugging_face=_adapt,
    known={**UNUSED_WINDOW, **assumed(True, "attention_bias", "qkv_bias")},
)
