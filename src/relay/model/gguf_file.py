"""Reads a GGUF file. Tensors are dequantised, and named and laid out as Hugging Face's."""

from pathlib import Path
from typing import Any

import gguf
import numpy as np

from relay.backend.interface import Floats
from relay.model.config import ARCHITECTURES, CheckpointError, Config, unsupported
from relay.model.gguf_tokenizer import build_tokenizer, special_tokens
from relay.model.source import Source

Tensors = dict[str, gguf.ReaderTensor]

# Chat models end a turn with these, which their files do not always list as end-of-text.
END_OF_TURN = ("<|endoftext|>", "<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|end_of_text|>")


def read_gguf(path: Path) -> Source:
    reader = gguf.GGUFReader(path)
    fields = {name: field.contents() for name, field in reader.fields.items()}
    tensors = {tensor.name: tensor for tensor in reader.tensors}
    architecture, tokenizer_fields = fields["general.architecture"], _under("tokenizer.ggml.", fields)
    if architecture not in ARCHITECTURES:
        raise unsupported(f"the architecture {architecture!r}")
    if fields.get("split.count", 1) > 1:
        raise unsupported("a GGUF file in several parts (llama-gguf-split --merge joins them)")
    config = _config(_under(f"{architecture}.", fields), tokenizer_fields, tensors)
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH[architecture.upper()], config.layers)
    stored = {name: names.get_name(name, (".weight", ".bias")) or name for name in config.shapes}
    # A tensor that we would not use means arithmetic that we do not have.
    if extra := tensors.keys() - {*stored.values(), "rope_freqs.weight"}:
        raise unsupported(f"a model with the tensor {min(extra)}")
    if missing := set(stored.values()) - tensors.keys():
        raise CheckpointError(f"{path} lacks the tensor {min(missing)}")

    def tensor(name: str) -> Floats:
        values = _dequantise(tensors[stored[name]])
        interleaved = architecture == "llama" and (".q_proj." in name or ".k_proj." in name)
        return _split_pairs(values, config.head_width) if interleaved else values

    template = fields.get("tokenizer.chat_template")
    return Source(
        config,
        (path,),
        tensor,
        lambda: build_tokenizer(tokenizer_fields),
        template,
        special_tokens(tokenizer_fields),
    )


def _under(prefix: str, fields: dict[str, Any]) -> dict[str, Any]:
    return {name.removeprefix(prefix): value for name, value in fields.items() if name.startswith(prefix)}


def _config(shape: dict[str, Any], tokenizer_fields: dict[str, Any], tensors: Tensors) -> Config:
    if shape.get("rope.scaling.type", "none") != "none":
        raise unsupported(f"the rotary scaling {shape['rope.scaling.type']!r}")
    heads, divisors = shape["attention.head_count"], tensors.get("rope_freqs.weight")
    ends = {
        tokenizer_fields[name]
        for name in ("eos_token_id", "eot_token_id", "eom_token_id")
        if name in tokenizer_fields
    }
    ends |= {token for token, text in enumerate(tokenizer_fields["tokens"]) if text in END_OF_TURN}
    return Config(
        layers=shape["block_count"],
        width=shape["embedding_length"],
        mlp_width=shape["feed_forward_length"],
        heads=heads,
        key_heads=shape.get("attention.head_count_kv", heads),
        head_width=shape.get("attention.key_length", shape["embedding_length"] // heads),
        vocabulary=len(tokenizer_fields["tokens"]),
        context=shape["context_length"],
        end_of_text=tuple(sorted(ends)),
        norm_epsilon=shape["attention.layer_norm_rms_epsilon"],
        rope_theta=shape.get("rope.freq_base", 10_000.0),
        rope_scaling=None if divisors is None else tuple(_dequantise(divisors).tolist()),
        qkv_bias="blk.0.attn_q.bias" in tensors,
        tied="output.weight" not in tensors,
    )


def _dequantise(tensor: gguf.ReaderTensor) -> Floats:
    try:
        return np.array(gguf.dequantize(tensor.data, tensor.tensor_type), np.float32)
    except NotImplementedError:
        raise unsupported(f"the quantisation {tensor.tensor_type.name}") from None


def _split_pairs(values: Floats, head_width: int) -> Floats:
    """llama.cpp rotates neighbouring dimensions together; we pair each head's first half with its second."""
    return values.reshape(-1, head_width // 2, 2, *values.shape[1:]).swapaxes(1, 2).reshape(values.shape)
