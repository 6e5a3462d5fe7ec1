"""Llama, and Mistral, which may add a sliding window to every layer. GGUF calls both `llama`."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.config import Config, SlidingWindow


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    if fields["model_type"] != "mistral" or not (positions := fields.get("sliding_window", 4096)):
        return config
    return replace(config, window=SlidingWindow(positions, tuple(range(config.layers)), config.rope))


LLAMA = Architecture(
    gguf_name="llama",
    model_types=("llama", "mistral"),
    from_gguf=lambda config, _: config,
    from_hugging_face=_from_hugging_face,
    gguf_adjacent_pairs=True,
)
