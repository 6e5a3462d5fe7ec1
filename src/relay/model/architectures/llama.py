"""Llama, and Mistral, which may add a sliding window to its layers. GGUF calls both `llama`."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields, layers_of_type
from relay.model.config import Config, SlidingWindow


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    if fields["model_type"] != "mistral" or not (positions := fields.get("sliding_window", 4096)):
        return config
    layers = layers_of_type(config, fields, "sliding_attention")
    layers = tuple(range(config.layers)) if layers is None else layers
    return replace(config, window=SlidingWindow(positions, layers, config.rope) if layers else None)


LLAMA = Architecture(
    gguf_name="llama",
    model_types=("llama", "mistral"),
    from_gguf=lambda config, _: config,
    from_hugging_face=_from_hugging_face,
    gguf_adjacent_pairs=True,
)
