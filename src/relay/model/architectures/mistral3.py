"""Devstral 2 and Ministral 3: Mistral with YaRN, whose queries grow beyond its original context."""

import dataclasses

from msgspec.structs import replace

from relay.model.architectures.architecture import ROPE, Architecture, Fields
from relay.model.architectures.llama import LLAMA, with_window_throughout
from relay.model.config import Config, QueryGrowth
from relay.model.entries import harmless

OF_IMAGES = harmless("projector_hidden_act", "multimodal_projector_bias", "spatial_merge_size", "vision_*")


def _with_growth(config: Config, fields: Fields, rate_field: str, positions_field: str) -> Config:
    rate = fields.get(rate_field)
    return replace(config, query_growth=QueryGrowth(rate, fields[positions_field]) if rate else None)


def _from_gguf(config: Config, fields: Fields) -> Config:
    return _with_growth(config, fields, "attention.temperature_scale", "rope.scaling.original_context_length")


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    config = with_window_throughout(config, fields)
    return _with_growth(
        config, fields, f"{ROPE}llama_4_scaling_beta", f"{ROPE}original_max_position_embeddings"
    )


MISTRAL3 = Architecture(
    gguf_name="mistral3",
    model_types=("ministral3", "mistral3"),
    from_gguf=_from_gguf,
    from_hugging_face=_from_hugging_face,
    defaults={"head_dim": 128, "rms_norm_eps": 1e-5, "num_key_value_heads": 8},
    default_rope={
        "rope_type": "yarn",
        "rope_theta": 1e6,
        "factor": 16,
        "original_max_position_embeddings": 16_384,
        "mscale": 1,
        "mscale_all_dim": 1,
        "llama_4_scaling_beta": 0.1,
    },
    known={**harmless(f"{ROPE}max_position_embeddings"), **OF_IMAGES},
    gguf_adjacent_pairs=True,
)
# Mistral Small 3.1 and 3.2 are called `mistral3` too, but their text model is a plain Mistral.
MISTRAL_SMALL = dataclasses.replace(LLAMA, model_types=("mistral",), known=OF_IMAGES)
