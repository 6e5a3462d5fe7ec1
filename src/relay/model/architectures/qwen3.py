"""Qwen3: Llama, with a norm on each head's queries and keys."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.architectures.qwen2 import UNUSED_WINDOW
from relay.model.config import Config
from relay.model.entries import assumed


def _adapt(config: Config, _: Fields) -> Config:
    return replace(config, qk_norm=True)


QWEN3 = Architecture(
    gguf_name="qwen3",
    model_types=("qwen3",),
    from_gguf=_adapt,
    from_hugging_face=_adapt,
    defaults={"head_dim": 128},
    known={**UNUSED_WINDOW, **assumed(True, "use_qk_norm")},
)
