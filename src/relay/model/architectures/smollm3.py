"""SmolLM3: Llama, but every fourth layer does not rotate its queries and keys."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.architectures.qwen2 import UNUSED_WINDOW
from relay.model.config import Config
from relay.model.errors import unsupported

UNROTATED_EVERY = 4


def _adapt(config: Config, fields: Fields, listing_field: str) -> Config:
    """Whatever its name, that field is true for a layer that does rotate. Early GGUF files lack it."""
    every, rotates = fields.get("no_rope_layer_interval", UNROTATED_EVERY), fields.get(listing_field)
    if rotates is None:
        return replace(config, unrotated_layers=tuple(range(every - 1, config.layers, every)))
    if len(rotates) < config.layers:
        raise unsupported(f"a {listing_field} that does not list every layer")
    return replace(config, unrotated_layers=tuple(at for at in range(config.layers) if not rotates[at]))


SMOLLM3 = Architecture(
    gguf_name="smollm3",
    model_types=("smollm3",),
    from_gguf=lambda config, fields: _adapt(config, fields, "attention.rope_pattern"),
    from_hugging_face=lambda config, fields: _adapt(config, fields, "no_rope_layers"),
    defaults={"rope_theta": 2e6, "tie_word_embeddings": True, "num_key_value_heads": 4},
    known=UNUSED_WINDOW,
    gguf_adjacent_pairs=True,
)
