"""The shape of a model, and which shapes Relay can run."""

import math
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import Struct

ARCHITECTURES = ("llama", "qwen2")
SUPPORTED = "Relay runs Llama and Qwen2 models, from a Hugging Face folder of safetensors or a GGUF file"
WIDTH_MULTIPLE = 16


class CheckpointError(ValueError):
    """A checkpoint is missing, broken or of a kind that Relay does not run. The message is one line."""


def unsupported(what: str) -> CheckpointError:
    return CheckpointError(f"{what} is not supported: {SUPPORTED}")


class Llama3Scaling(Struct, frozen=True):
    """Llama 3's stretch of the slow rotary frequencies."""

    factor: float
    low_freq_factor: float
    high_freq_factor: float
    original_max_position_embeddings: int


class Config(Struct, frozen=True):
    layers: int
    width: int
    mlp_width: int
    heads: int
    key_heads: int
    head_width: int
    vocabulary: int
    context: int
    end_of_text: tuple[int, ...]
    norm_epsilon: float = 1e-5
    rope_theta: float = 10_000.0
    rope_scaling: Llama3Scaling | tuple[float, ...] | None = None  # Or a divisor for each frequency.
    qkv_bias: bool = False
    tied: bool = True  # The embedding is the output matrix too.

    def __post_init__(self) -> None:
        if self.width % WIDTH_MULTIPLE or self.mlp_width % WIDTH_MULTIPLE:
            raise unsupported(f"a width that is no multiple of {WIDTH_MULTIPLE}")

    @property
    def key_width(self) -> int:
        """Floats in one row's keys, and in its values."""
        return self.key_heads * self.head_width

    @property
    def layer_shapes(self) -> dict[str, tuple[int, ...]]:
        """One layer's tensors, by their Hugging Face names."""
        outputs = {"q": self.heads * self.head_width, "k": self.key_width, "v": self.key_width}
        return {
            "input_layernorm.weight": (self.width,),
            **{f"self_attn.{name}_proj.weight": (size, self.width) for name, size in outputs.items()},
            **{f"self_attn.{name}_proj.bias": (size,) for name, size in outputs.items() if self.qkv_bias},
            "self_attn.o_proj.weight": (self.width, outputs["q"]),
            "post_attention_layernorm.weight": (self.width,),
            "mlp.gate_proj.weight": (self.mlp_width, self.width),
            "mlp.up_proj.weight": (self.mlp_width, self.width),
            "mlp.down_proj.weight": (self.width, self.mlp_width),
        }

    @property
    def shapes(self) -> dict[str, tuple[int, ...]]:
        """All the model's tensors."""
        layer = self.layer_shapes
        return {
            "model.embed_tokens.weight": (self.vocabulary, self.width),
            **{f"model.layers.{index}.{name}": layer[name] for index in range(self.layers) for name in layer},
            "model.norm.weight": (self.width,),
            **({} if self.tied else {"lm_head.weight": (self.vocabulary, self.width)}),
        }

    @property
    def layer_weights(self) -> int:
        return sum(map(math.prod, self.layer_shapes.values()))

    @property
    def weights(self) -> int:
        return sum(map(math.prod, self.shapes.values()))


def slot_bytes(config: Config, layer_count: int, extra_planes: int = 0) -> int:
    """What one cached row takes in a range of layers: keys, values, its output and its place in the tree."""
    return 4 * ((layer_count + extra_planes) * 2 * config.key_width + config.width + 2)


def from_hugging_face(fields: Mapping[str, Any], end_of_text: tuple[int, ...]) -> Config:
    """Read the fields of a `config.json`."""
    if fields.get("model_type") not in ARCHITECTURES:
        raise unsupported(f"the architecture {fields.get('model_type')!r}")
    if fields.get("hidden_act", "silu") != "silu":
        raise unsupported(f"the activation {fields['hidden_act']!r}")
    for feature in ("attention_bias", "mlp_bias", "use_sliding_window", "quantization_config"):
        if fields.get(feature):
            raise unsupported(feature)
    rope = fields.get("rope_parameters") or fields.get("rope_scaling") or {}
    heads = fields["num_attention_heads"]
    return Config(
        layers=fields["num_hidden_layers"],
        width=fields["hidden_size"],
        mlp_width=fields["intermediate_size"],
        heads=heads,
        key_heads=fields.get("num_key_value_heads") or heads,
        head_width=fields.get("head_dim") or fields["hidden_size"] // heads,
        vocabulary=fields["vocab_size"],
        context=fields["max_position_embeddings"],
        end_of_text=end_of_text,
        norm_epsilon=float(fields.get("rms_norm_eps", 1e-6)),
        rope_theta=float(rope.get("rope_theta") or fields.get("rope_theta", 10_000)),
        rope_scaling=_rope_scaling(rope),
        qkv_bias=fields["model_type"] == "qwen2",
        tied=fields.get("tie_word_embeddings", False),
    )


def _rope_scaling(rope: Mapping[str, Any]) -> Llama3Scaling | None:
    kind = rope.get("rope_type") or rope.get("type", "default")
    if kind not in ("default", "llama3"):
        raise unsupported(f"the rotary scaling {kind!r}")
    return msgspec.convert(rope, Llama3Scaling) if kind == "llama3" else None
