"""SmolLM3: Llama, but every fourth layer does not rotate its queries and keys."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.architectures.qwen2 import UNUSED_WINDOW
from relay.model.config import Config
from relay.model.errors import unsupported

UNROTATED_EVERY = 4  # GGUF has no field for it.


def _unrotated_every(config: Config, every: int) -> Config:
    return replace(config, unrotated_layers=tuple(range(every - 1, config.layers, every)))


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    every = fields.get("no_rope_layer_interval", UNROTATED_EVERY)
    rotates = fields.get("no_rope_layers")  # Despite its name, a 1 is a layer that does.
    if rotates is None:
        return _unrotated_every(config, every)
    if len(rotates) < config.layers:
        raise unsupported("a no_rope_layers that does not list every layer")
    return replace(config, unrotated_layers=tuple(at for at in range(config.layers) if not rotates[at]))


SMOLLM3 = Architecture(
    gguf_name="smollm3",
    model_types=("smollm3",),
    from_gguf=lambda config, _: _unrotated_every(config, UNROTATED_EVERY),
    from_hugging_face=_from_hugging_face,
    defaults={"rope_theta": 2e6, "tie_word_embeddings": True, "num_key_value_heads": 4},
    known=UNUSED_WINDOW,
    gguf_adjacent_pairs=True,
)
