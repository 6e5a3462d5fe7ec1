"""Writes a GGUF file with a real model's shape, tokenizer and mix of types, and random weights.

    python -m experiments.large_models.random_gguf qwen3-30b-a3b LLAMA_CPP/models OUT.gguf

Tokenizers come from the `ggml-vocab-*.gguf` files that llama.cpp ships. Blocks are drawn already quantized
and written a tensor at a time, so a small machine can make a large file, and every machine makes the same
one. It is good for measuring speed and memory. Its text is noise.
"""

import argparse
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import gguf
import numpy as np
from gguf import GGMLQuantizationType as Type

DEVIATION = 0.02


class Shape(NamedTuple):
    architecture: str
    tokenizer: str
    layers: int
    width: int
    mlp_width: int  # Of one expert, if there are experts.
    heads: int
    key_heads: int
    context: int
    rope_theta: float
    head_width: int = 128
    experts: int = 0
    experts_used: int = 0
    vocabulary: int = 0  # If the model has more tokens than its tokenizer's file.

    @property
    def is_hybrid(self) -> bool:
        return self.architecture == "qwen35moe"


SHAPES = {
    "llama-3b": Shape("llama", "llama-bpe", 28, 3072, 8192, 24, 8, 131072, 5e5),
    "llama-8b": Shape("llama", "llama-bpe", 32, 4096, 14336, 32, 8, 131072, 5e5),
    "qwen3-14b": Shape("qwen3", "qwen2", 40, 5120, 17408, 40, 8, 40960, 1e6),
    "qwen3-30b-a3b": Shape("qwen3moe", "qwen2", 48, 2048, 768, 32, 4, 262144, 1e7, 128, 128, 8),
    "qwen3.6-35b-a3b": Shape("qwen35moe", "qwen35", 40, 2048, 512, 16, 2, 262144, 1e7, 256, 256, 8, 248320),
}
# Of the 35B's recurrent layers, which are all but each fourth.
KEY_HEADS, VALUE_HEADS, HEAD_WIDTH, TAPS, ATTENTION_EVERY = 16, 32, 128, 4, 4


class Tensor(NamedTuple):
    name: str
    type: Type
    shape: tuple[int, ...]  # The inputs come last.

    @property
    def full_name(self) -> str:
        return self.name if self.name.endswith(("ssm_a", ".bias", "d2t")) else f"{self.name}.weight"

    @property
    def blocks(self) -> int:
        return int(np.prod(self.shape)) // gguf.GGML_QUANT_SIZES[self.type][0]

    @property
    def block_bytes(self) -> int:
        return gguf.GGML_QUANT_SIZES[self.type][1]


def q4_k_m_tensors(shape: Shape, vocabulary: int) -> Iterator[Tensor]:
    yield Tensor("token_embd", Type.Q4_K, (vocabulary, shape.width))
    eighth = shape.layers // 8
    for layer in range(shape.layers):
        # llama.cpp's rule for which layers keep two of their matrices in a finer type.
        favoured = layer < eighth or layer >= 7 * shape.layers // 8 or (layer - eighth) % 3 == 2
        finer = Type.Q6_K if favoured else Type.Q4_K
        is_recurrent = shape.is_hybrid and (layer + 1) % ATTENTION_EVERY
        mixer = recurrent_tensors if is_recurrent else attention_tensors
        for tensor in (*mixer(shape, finer), *mlp_tensors(shape, finer)):
            yield tensor._replace(name=f"blk.{layer}.{tensor.name}")
    yield Tensor("output_norm", Type.F32, (shape.width,))
    yield Tensor("output", Type.Q6_K, (vocabulary, shape.width))


def attention_tensors(shape: Shape, finer: Type) -> Iterator[Tensor]:
    queries, keys = shape.heads * shape.head_width, shape.key_heads * shape.head_width
    yield Tensor("attn_norm", Type.F32, (shape.width,))
    yield Tensor("attn_q", Type.Q4_K, (queries * (1 + shape.is_hybrid), shape.width))  # With its gates.
    yield Tensor("attn_k", Type.Q4_K, (keys, shape.width))
    yield Tensor("attn_v", finer, (keys, shape.width))
    yield Tensor("attn_output", Type.Q4_K, (shape.width, queries))
    if shape.architecture.startswith("qwen3"):
        yield Tensor("attn_q_norm", Type.F32, (shape.head_width,))
        yield Tensor("attn_k_norm", Type.F32, (shape.head_width,))


def recurrent_tensors(shape: Shape, finer: Type) -> Iterator[Tensor]:
    channels, values = (2 * KEY_HEADS + VALUE_HEADS) * HEAD_WIDTH, VALUE_HEADS * HEAD_WIDTH
    yield Tensor("attn_norm", Type.F32, (shape.width,))
    yield Tensor("attn_qkv", finer, (channels, shape.width))
    yield Tensor("attn_gate", Type.Q4_K, (values, shape.width))
    yield from (Tensor(name, Type.Q4_K, (VALUE_HEADS, shape.width)) for name in ("ssm_beta", "ssm_alpha"))
    yield from (Tensor(name, Type.F32, (VALUE_HEADS,)) for name in ("ssm_a", "ssm_dt.bias"))
    yield Tensor("ssm_conv1d", Type.F32, (channels, TAPS))
    yield Tensor("ssm_norm", Type.F32, (HEAD_WIDTH,))
    yield Tensor("ssm_out", Type.Q4_K, (shape.width, values))


def mlp_tensors(shape: Shape, finer: Type) -> Iterator[Tensor]:
    suffix, each = ("_exps", (shape.experts,)) if shape.experts else ("", ())
    yield Tensor("post_attention_norm" if shape.is_hybrid else "ffn_norm", Type.F32, (shape.width,))
    if shape.is_hybrid:
        yield Tensor("ffn_gate_inp_shexp", Type.F32, (shape.width,))
        yield from (
            Tensor(f"ffn_{name}_shexp", Type.Q4_K, (shape.mlp_width, shape.width)) for name in ("gate", "up")
        )
        yield Tensor("ffn_down_shexp", finer, (shape.width, shape.mlp_width))
    if shape.experts:
        yield Tensor("ffn_gate_inp", Type.F32, (shape.experts, shape.width))
    yield Tensor(f"ffn_gate{suffix}", Type.Q4_K, (*each, shape.mlp_width, shape.width))
    yield Tensor(f"ffn_up{suffix}", Type.Q4_K, (*each, shape.mlp_width, shape.width))
    yield Tensor(f"ffn_down{suffix}", finer, (*each, shape.width, shape.mlp_width))


def draw(tensor: Tensor, rng: np.random.Generator) -> np.ndarray:
    """Gains of one, or the bytes of a matrix with a mean of zero and a deviation of about DEVIATION."""
    if tensor.name.endswith("ssm_a"):  # Heads that remember for one token to thousands.
        return -(2 ** -np.linspace(0, 12, *tensor.shape).round()).astype(np.float32)
    if len(tensor.shape) == 1 and "gate_inp" not in tensor.name:
        return np.ones(tensor.shape, np.float32)
    if tensor.type == Type.F32:
        return (0.5 if "conv1d" in tensor.name else DEVIATION) * rng.standard_normal(tensor.shape, np.float32)
    blocks = rng.integers(256, size=(tensor.blocks, tensor.block_bytes), dtype=np.uint8)
    scales = blocks.view(np.float16)
    if tensor.type == Type.Q6_K:
        scales[:, -1] = DEVIATION / (74 * 18.5)
    else:  # In Q4_K, each sub-block's minimum is made equal to its scale, which centres it.
        scales[:, :2] = DEVIATION / (36.5 * 4.6) * np.array([1, 7.5])
        blocks[:, 8:12], blocks[:, 12:16] = blocks[:, 4:8], blocks[:, 12:16] % 16 * 17
    return blocks


def describe(writer: gguf.GGUFWriter, shape: Shape) -> None:
    writer.add_file_type(gguf.LlamaFileType.MOSTLY_Q4_K_M)
    writer.add_block_count(shape.layers)
    writer.add_context_length(shape.context)
    writer.add_embedding_length(shape.width)
    writer.add_feed_forward_length(shape.mlp_width * max(shape.experts_used, 1))
    writer.add_head_count(shape.heads)
    writer.add_head_count_kv(shape.key_heads)
    writer.add_key_length(shape.head_width)
    writer.add_value_length(shape.head_width)
    writer.add_rope_freq_base(shape.rope_theta)
    writer.add_layer_norm_rms_eps(1e-6)
    if shape.experts:
        writer.add_expert_count(shape.experts)
        writer.add_expert_used_count(shape.experts_used)
        writer.add_expert_feed_forward_length(shape.mlp_width)
    if shape.is_hybrid:
        writer.add_expert_shared_feed_forward_length(shape.mlp_width)
        writer.add_rope_dimension_count(shape.head_width // 4)
        writer.add_rope_dimension_sections([11, 11, 10, 0])
        writer.add_ssm_conv_kernel(TAPS)
        writer.add_ssm_state_size(HEAD_WIDTH)
        writer.add_ssm_group_count(KEY_HEADS)
        writer.add_ssm_time_step_rank(VALUE_HEADS)
        writer.add_ssm_inner_size(VALUE_HEADS * HEAD_WIDTH)
        writer.add_full_attention_interval(ATTENTION_EVERY)


def add_tokenizer(writer: gguf.GGUFWriter, shape: Shape, vocabularies: Path) -> int:
    """Returns the size of the vocabulary."""
    fields = gguf.GGUFReader(vocabularies / f"ggml-vocab-{shape.tokenizer}.gguf").fields
    added = range(len(fields["tokenizer.ggml.tokens"].data), shape.vocabulary)
    padding = {
        "tokenizer.ggml.tokens": [f"[PAD{token}]" for token in added],
        "tokenizer.ggml.token_type": [gguf.TokenType.UNUSED.value for _ in added],
    }
    for key, field in fields.items():
        if key.startswith("tokenizer."):
            contents = field.contents()
            writer.add_key_value(key, contents + padding[key] if key in padding else contents, *field.types)
    return max(added.start, added.stop)


def write(shape: Shape, vocabularies: Path, out: Path) -> None:
    writer = gguf.GGUFWriter(out, shape.architecture)
    describe(writer, shape)
    write_tensors(writer, list(q4_k_m_tensors(shape, add_tokenizer(writer, shape, vocabularies))), draw)


def write_tensors(
    writer: gguf.GGUFWriter, tensors: list[Tensor], contents: Callable[..., np.ndarray]
) -> None:
    for tensor in tensors:
        size = tensor.blocks * tensor.block_bytes
        writer.add_tensor_info(tensor.full_name, tensor.shape, np.dtype("f4"), size, tensor.type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_ti_data_to_file()
    rng = np.random.default_rng(0)
    for tensor in tensors:
        writer.write_tensor_data(contents(tensor, rng))
    writer.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("vocabularies", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--layers", type=int, help="Fewer than the real model's, for a quick trial.")
    chosen = parser.parse_args()
    shape = SHAPES[chosen.shape]
    write(shape._replace(layers=chosen.layers or shape.layers), chosen.vocabularies, chosen.out)


if __name__ == "__main__":
    main()
