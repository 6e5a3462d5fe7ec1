"""A model's configuration: its sizes, and the options of its decoder layer that its architecture chose.

Tensors go by their GGUF names, which say what a tensor does whatever the architecture.
"""

import math
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

from relay.fields import Tokens
from relay.model.errors import CheckpointError, unsupported

INT8_HEAD_MULTIPLE = 16
WIDTH_MULTIPLE = 16
EMBEDDING, OUTPUT_NORM, OUTPUT = "token_embd.weight", "output_norm.weight", "output.weight"

Shapes = dict[str, tuple[int, ...]]
KvCacheDtype = Literal["auto", "int8"]
Activation = Literal["silu", "gelu_tanh", "clamped"]  # The last is gpt-oss's SwiGLU.

# Kernels check no index, and a model's files are a stranger's. So give every number below a bounded type.
MAX_SIZE = 2**24
Size = Annotated[int, Meta(ge=1, le=MAX_SIZE)]
SizeOrZero = Annotated[int, Meta(ge=0, le=MAX_SIZE)]
Few = Annotated[int, Meta(ge=1, le=2**12)]  # Of what is listed one by one, such as layers.
Layer = Annotated[int, Meta(ge=0, lt=2**12)]
Factor = Annotated[float, Meta(ge=1e-20, le=1e20)]


def bias_of(matrix: str) -> str:
    return matrix.removesuffix("weight") + "bias"


class Llama3Scaling(Struct, frozen=True):
    """Llama 3's stretch of the slow rotary frequencies."""

    factor: Factor
    low_freq_factor: Factor
    high_freq_factor: Factor
    original_max_position_embeddings: Size


class Rope(Struct, frozen=True):
    theta: Factor = 10_000.0
    scaling: Llama3Scaling | tuple[Factor, ...] | None = None  # Or divisors: one, or one for each frequency.


class SlidingWindow(Struct, frozen=True):
    """In these layers a row attends only to the last `positions`, its own included."""

    positions: Size
    layers: tuple[Layer, ...]
    rope: Rope


class Experts(Struct, frozen=True, omit_defaults=True):
    """Each row goes through the `used` MLPs, of `count`, that a router scores highest."""

    count: Few
    used: Few
    normalised: bool  # Their shares sum to one.
    shared_width: SizeOrZero = 0  # Of one more MLP, which every row goes through.
    # As in DeepSeek V3: scores are sigmoids, and a correction is added to them for the choice alone. The
    # choice is among the best `groups_used` of `groups` runs of experts. The shared MLP has no gate.
    corrected: bool = False
    groups: Few = 1
    groups_used: Few = 1
    scale: Factor = 1.0  # Of their shares.

    def __post_init__(self) -> None:
        eligible = self.count // self.groups * self.groups_used
        if self.count % self.groups or not self.used <= eligible <= self.count:
            raise unsupported(f"the mixture {self}")


class Latent(Struct, frozen=True):
    """A mixer with a compressed KV cache: see `backend.kernels.latent_attention`."""

    query_rank: Size  # `q_lora_rank`.
    plain_width: Few  # Of the part of one head's query that is not rotated: `qk_nope_head_dim`.
    value_width: Few  # `v_head_dim`.


class DeltaNet(Struct, frozen=True):
    """A recurrent mixer: see `backend.kernels.delta_net`. Widths are those of one head."""

    key_heads: Few
    value_heads: Few
    key_width: Few
    value_width: Few
    taps: Few  # How many rows its convolution spans.
    tiled: bool = False  # Value heads take the key heads in turn, and not in runs. Qwen3.5's GGUF files do.

    def __post_init__(self) -> None:
        if self.key_heads < 1 or self.value_heads % self.key_heads:
            raise unsupported(f"the recurrent layer {self}")

    @property
    def output_width(self) -> int:
        return self.value_heads * self.value_width

    @property
    def channels(self) -> int:
        """Numbers in one row's queries, keys and values."""
        return 2 * self.key_heads * self.key_width + self.output_width


# An option for only some layers is a tuple of indices named `*_layers`, as `backend.probe` expects.
# Defaults are left out of a checkpoint's digest, so a new option does not rename existing models.
class Config(Struct, frozen=True, omit_defaults=True):
    layers: Few
    width: Size  # `hidden_size`, in Hugging Face's words.
    mlp_width: Size  # `intermediate_size`; of one expert, if there are several.
    heads: Few  # `num_attention_heads`.
    key_heads: Few  # `num_key_value_heads`.
    head_width: Few  # `head_dim`.
    vocabulary: Size  # `vocab_size`.
    context: Size  # `max_position_embeddings`.
    end_of_text: Tokens  # `eos_token_id`.
    norm_epsilon: Annotated[float, Meta(ge=0, le=1)] = 1e-5
    rope: Rope = Rope()
    tied: bool = True  # The embedding is the LM head too.
    qkv_bias: bool = False
    qk_norm: bool = False  # Each head's queries and keys are normed before they are rotated.
    post_norms: bool = False  # What attention and the MLP add to a row is normed first.
    activation: Activation = "silu"
    scaled_embedding: bool = False  # By the square root of the width.
    score_divisor_squared: Factor | None = None  # Gemma's `query_pre_attn_scalar`; by default `head_width`.
    window: SlidingWindow | None = None
    experts: Experts | None = None
    rotary_width: Few | None = None  # How much of each head is rotated, if not all.
    rotary_gain: Factor = 1.0  # What is rotated is also multiplied by this.
    stated_context: Size | None = None  # The one in its files, if YaRN has stretched that to `context`.
    unrotated_layers: tuple[Layer, ...] = ()  # Their attention knows nothing of positions.
    gated_attention: bool = False  # Attention's output is multiplied by a sigmoid of another projection.
    delta_net: DeltaNet | None = None
    recurrent_layers: tuple[Layer, ...] = ()  # These have `delta_net` in place of attention.
    whole_qk_norm: bool = False  # `qk_norm` is over all heads at once.
    sinks: bool = False  # Each head has one more score, which takes a share of the softmax and has no value.
    biased: bool = False  # Attention's output, the router and the experts have biases.
    dense_layers: tuple[Layer, ...] = ()  # These have one MLP in place of `experts`...
    dense_width: SizeOrZero = 0  # ...which is this wide.
    latent: Latent | None = None  # Then the one key head is a row's latent, followed by its rotated key.
    head: Literal["eagle3", "mtp"] | None = None  # This is no whole model: see `draft_model`.
    kv_cache_dtype: KvCacheDtype = "auto"  # No file says this: see `Checkpoint.quantized`.

    def __post_init__(self) -> None:
        for field in msgspec.structs.fields(self):
            try:
                msgspec.convert(msgspec.to_builtins(getattr(self, field.name)), field.type)
            except msgspec.ValidationError as error:
                raise CheckpointError(f"the model's {field.name} is out of range: {error}") from None
        widths = [self.width, self.mlp_width, self.head_width if self.qk_norm or self.gated_attention else 0]
        widths += [self.delta_net.key_width, self.delta_net.value_width] if self.delta_net else []
        widths += [self.experts.shared_width] if self.experts else []
        widths += [self.dense_width, *([self.value_width, *astuple(self.latent)] if self.latent else [])]
        if any(width % WIDTH_MULTIPLE for width in widths):
            raise unsupported(f"a width that is no multiple of {WIDTH_MULTIPLE}")
        if self.heads % self.key_heads or self.head_width % 2:
            raise unsupported(f"{self.heads} heads of {self.head_width} with {self.key_heads} key heads")
        if (rotated := self.rotary_width or self.head_width) not in range(2, self.head_width + 1, 2):
            raise unsupported(f"rotating {rotated} of a head's {self.head_width} dimensions")
        for rope in (self.rope, self.window.rope) if self.window else (self.rope,):
            if isinstance(rope.scaling, tuple) and len(rope.scaling) not in (1, rotated // 2):
                raise unsupported(f"{len(rope.scaling)} rotary divisors for {rotated} dimensions")
        if self.window and self.recurrent_layers:
            raise unsupported("a sliding window beside recurrent layers")
        if (self.latent and not self.value_width) or (self.dense_layers and not self.dense_width):
            raise unsupported("a layer with a part of no width")

    def as_stated(self) -> "Config":
        return replace(self, context=self.stated_context or self.context, stated_context=None)

    @property
    def allows_int8_cache(self) -> bool:
        return self.head_width % INT8_HEAD_MULTIPLE == 0

    @property
    def suits_int8_cache(self) -> bool:
        """Whether Relay may choose or advise it. Biases of keys can be too large for 8 bits."""
        return self.allows_int8_cache and not self.qkv_bias

    @property
    def query_width(self) -> int:
        return self.heads * self.head_width

    @property
    def key_width(self) -> int:
        """Numbers in one row's keys, and in its values."""
        return self.key_heads * self.head_width

    @property
    def value_width(self) -> int:
        """Of what one head sums."""
        return self.head_width - (self.rotary_width or self.head_width) if self.latent else self.head_width

    def experts_of(self, layer: int) -> Experts | None:
        return None if layer in self.dense_layers else self.experts

    def is_recurrent(self, layer: int) -> bool:
        return layer in self.recurrent_layers

    def is_windowed(self, layer: int) -> bool:
        return self.window is not None and layer in self.window.layers

    def layer_shapes(self, layer: int) -> Shapes:
        """One layer's tensors. A matrix is `(outputs, inputs)`."""
        attention = self._latent_shapes(self.latent) if self.latent else self._attention_shapes
        return {
            "attn_norm.weight": (self.width,),
            **(self._delta_net_shapes if self.is_recurrent(layer) else attention),
            "ffn_norm.weight": (self.width,),
            **self._feed_forward_shapes(layer),
            **{f"post_{name}_norm.weight": (self.width,) for name in ("attention", "ffw") if self.post_norms},
        }

    @property
    def _attention_shapes(self) -> Shapes:
        outputs = {"q": self.query_width, "k": self.key_width, "v": self.key_width}
        inputs = self.width * (2 if self.head == "eagle3" else 1)
        normed = {name: outputs[name] if self.whole_qk_norm else self.head_width for name in "qk"}
        return {
            **{f"attn_{name}.weight": (size, inputs) for name, size in outputs.items()},
            **{f"attn_{name}.bias": (size,) for name, size in outputs.items() if self.qkv_bias},
            **{f"attn_{name}_norm.weight": (size,) for name, size in normed.items() if self.qk_norm},
            **({"attn_gate.weight": (self.query_width, self.width)} if self.gated_attention else {}),
            **({"attn_sinks.weight": (self.heads,)} if self.sinks else {}),
            "attn_output.weight": (self.width, self.query_width),
            **({"attn_output.bias": (self.width,)} if self.biased else {}),
        }

    def _latent_shapes(self, latent: Latent) -> Shapes:
        query_width = latent.plain_width + self.head_width - self.value_width
        return {
            "attn_q_a.weight": (latent.query_rank, self.width),
            "attn_q_a_norm.weight": (latent.query_rank,),
            "attn_q_b.weight": (self.heads * query_width, latent.query_rank),
            "attn_kv_a_mqa.weight": (self.head_width, self.width),
            "attn_kv_a_norm.weight": (self.value_width,),
            "attn_k_b.weight": (self.heads, self.value_width, latent.plain_width),
            "attn_v_b.weight": (self.heads, latent.value_width, self.value_width),
            "attn_output.weight": (self.width, self.heads * latent.value_width),
        }

    @property
    def _delta_net_shapes(self) -> Shapes:
        net = self.delta_net
        assert net
        return {
            "attn_qkv.weight": (net.channels, self.width),
            "attn_gate.weight": (net.output_width, self.width),
            "ssm_beta.weight": (net.value_heads, self.width),
            "ssm_alpha.weight": (net.value_heads, self.width),
            "ssm_conv1d.weight": (net.channels * net.taps,),
            "ssm_a": (net.value_heads,),
            "ssm_dt.bias": (net.value_heads,),
            "ssm_norm.weight": (net.value_width,),
            "ssm_out.weight": (self.width, net.output_width),
        }

    def _feed_forward_shapes(self, layer: int) -> Shapes:
        def mlp(suffix: str, inner: int, *stack: int) -> Shapes:
            into = {f"ffn_{name}{suffix}.weight": (*stack, inner, self.width) for name in ("gate", "up")}
            return {**into, f"ffn_down{suffix}.weight": (*stack, self.width, inner)}

        if not (experts := self.experts_of(layer)):
            return mlp("", self.dense_width or self.mlp_width)
        routed = {
            "ffn_gate_inp.weight": (experts.count, self.width),
            **mlp("_exps", self.mlp_width, experts.count),
        }
        if self.biased:
            routed |= {bias_of(name): (math.prod(shape[:-1]),) for name, shape in routed.items()}
        if experts.corrected:
            routed["exp_probs_b.bias"] = (experts.count,)
        elif experts.shared_width:
            routed["ffn_gate_inp_shexp.weight"] = (self.width,)
        return routed | mlp("_shexp", experts.shared_width) if experts.shared_width else routed

    def shapes_of(self, layers: range, *, ends: bool = False) -> Shapes:
        """The tensors that these layers need. `ends` adds the embedding and the LM head, for a drafter."""
        first, last = ends or 0 in layers, ends or self.layers - 1 in layers
        first, last = first and not self.head, last and not self.head
        table = self.vocabulary, self.width
        return {
            **({EMBEDDING: table} if first else {}),
            **{f"blk.{at}.{name}": shape for at in layers for name, shape in self.layer_shapes(at).items()},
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
        """In the mean, if layers differ."""
        shapes = (shape for layer in range(self.layers) for shape in self.layer_shapes(layer).values())
        return sum(map(math.prod, shapes)) // self.layers

    @property
    def weights(self) -> int:
        return sum(map(math.prod, self.shapes.values()))
