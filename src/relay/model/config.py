"""A model's configuration: its sizes, and the options of its decoder layer that its architecture chose.

Tensors go by their GGUF names, which say what a tensor does whatever the architecture.
"""

import math
from typing import Literal

from msgspec import Struct

from relay.model.errors import unsupported

WIDTH_MULTIPLE = 16
EMBEDDING, OUTPUT_NORM, OUTPUT = "token_embd.weight", "output_norm.weight", "output.weight"

Shapes = dict[str, tuple[int, ...]]


class Llama3Scaling(Struct, frozen=True):
    """Llama 3's stretch of the slow rotary frequencies."""

    factor: float
    low_freq_factor: float
    high_freq_factor: float
    original_max_position_embeddings: int


class Rope(Struct, frozen=True):
    theta: float = 10_000.0
    scaling: Llama3Scaling | tuple[float, ...] | None = None  # Or divisors: one, or one for each frequency.


class SlidingWindow(Struct, frozen=True):
    """In these layers a row attends only to the last `positions`, its own included."""

    positions: int
    layers: tuple[int, ...]
    rope: Rope


class Experts(Struct, frozen=True):
    """Each row goes through the `used` MLPs, of `count`, that a router scores highest."""

    count: int
    used: int
    normalised: bool  # Their shares sum to one.


# An option for only some layers is a tuple of indices named `*_layers`, as `backend.probe` expects.
# Defaults are left out of a checkpoint's digest, so a new option does not rename existing models.
class Config(Struct, frozen=True, omit_defaults=True):
    layers: int
    width: int  # `hidden_size`, in Hugging Face's words.
    mlp_width: int  # `intermediate_size`; of one expert, if there are several.
    heads: int  # `num_attention_heads`.
    key_heads: int  # `num_key_value_heads`.
    head_width: int  # `head_dim`.
    vocabulary: int  # `vocab_size`.
    context: int  # `max_position_embeddings`.
    end_of_text: tuple[int, ...]  # `eos_token_id`.
    norm_epsilon: float = 1e-5
    rope: Rope = Rope()
    tied: bool = True  # The embedding is the LM head too.
    qkv_bias: bool = False
    qk_norm: bool = False  # Each head's queries and keys are normed before they are rotated.
    post_norms: bool = False  # What attention and the MLP add to a row is normed first.
    activation: Literal["silu", "gelu_tanh"] = "silu"
    scaled_embedding: bool = False  # By the square root of the width.
    score_divisor_squared: float | None = None  # Gemma's `query_pre_attn_scalar`; by default `head_width`.
    window: SlidingWindow | None = None
    experts: Experts | None = None

    def __post_init__(self) -> None:
        normed_width = self.head_width if self.qk_norm else 0
        if any(width % WIDTH_MULTIPLE for width in (self.width, self.mlp_width, normed_width)):
            raise unsupported(f"a width that is no multiple of {WIDTH_MULTIPLE}")
        if min(self.layers, self.key_heads, self.head_width) < 1 or self.heads % self.key_heads:
            raise unsupported(f"{self.layers} layers of {self.heads} heads and {self.key_heads} key heads")
        if self.experts and not 0 < self.experts.used <= self.experts.count:
            raise unsupported(f"using {self.experts.used} experts of {self.experts.count}")

    @property
    def query_width(self) -> int:
        return self.heads * self.head_width

    @property
    def key_width(self) -> int:
        """Numbers in one row's keys, and in its values."""
        return self.key_heads * self.head_width

    @property
    def layer_shapes(self) -> Shapes:
        """One layer's tensors. A matrix is `(outputs, inputs)`."""
        width, outputs = self.width, {"q": self.query_width, "k": self.key_width, "v": self.key_width}
        suffix, stack = ("_exps", (self.experts.count,)) if self.experts else ("", ())
        return {
            "attn_norm.weight": (width,),
            **{f"attn_{name}.weight": (size, width) for name, size in outputs.items()},
            **{f"attn_{name}.bias": (size,) for name, size in outputs.items() if self.qkv_bias},
            **{f"attn_{name}_norm.weight": (self.head_width,) for name in "qk" if self.qk_norm},
            "attn_output.weight": (width, self.query_width),
            "ffn_norm.weight": (width,),
            **({"ffn_gate_inp.weight": (*stack, width)} if stack else {}),
            f"ffn_gate{suffix}.weight": (*stack, self.mlp_width, width),
            f"ffn_up{suffix}.weight": (*stack, self.mlp_width, width),
            f"ffn_down{suffix}.weight": (*stack, width, self.mlp_width),
            **{f"post_{name}_norm.weight": (width,) for name in ("attention", "ffw") if self.post_norms},
        }

    def shapes_of(self, layers: range, *, ends: bool = False) -> Shapes:
        """The tensors that these layers need. `ends` adds the embedding and the LM head, for a drafter."""
        first, last = ends or 0 in layers, ends or self.layers - 1 in layers
        layer, table = self.layer_shapes, (self.vocabulary, self.width)
        return {
            **({EMBEDDING: table} if first else {}),
            **{f"blk.{index}.{name}": layer[name] for index in layers for name in layer},
            **({OUTPUT_NORM: (self.width,), self.output_name: table} if last else {}),
        }

    @property
    def shapes(self) -> Shapes:
        return self.shapes_of(range(self.layers))

    @property
    def output_name(self) -> str:
        return EMBEDDING if self.tied else OUTPUT

    @property
    def layer_weights(self) -> int:
        return sum(map(math.prod, self.layer_shapes.values()))

    @property
    def weights(self) -> int:
        return sum(map(math.prod, self.shapes.values()))
