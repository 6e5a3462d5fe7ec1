"""Writes a `transformers` model to GGUF as llama.cpp's converter does, with the `gguf` library's names."""

import itertools

import gguf
import numpy as np
import torch

from relay.backend.synthetic import random_rows

# By `model_type`: its name in `gguf.MODEL_ARCH`, and whether llama.cpp's converter permutes its Q and K.
ARCHITECTURES = {
    "llama": ("LLAMA", True),
    "smollm3": ("SMOLLM3", True),
    "qwen2": ("QWEN2", False),
    "qwen3": ("QWEN3", False),
    "qwen3_moe": ("QWEN3MOE", False),
    "gemma3_text": ("GEMMA3", False),
}
PLAIN_TOKENIZER = {
    "tokenizer.ggml.model": "llama",
    "tokenizer.ggml.token_type": [1] * 101,
    "tokenizer.ggml.scores": [0.0] * 101,
    "tokenizer.ggml.add_bos_token": False,
}


def write_gguf(path, model, kinds=("F32",), parts=1, fields=None, **options):
    """Its matrices take the `kinds` in turn. The model is left with the weights that were stored."""
    known_as, is_permuted = ARCHITECTURES[model.config.model_type]
    config, architecture = model.config, gguf.MODEL_ARCH[known_as]
    tensors, turns = list(_tensors(model, architecture)), itertools.cycle(kinds)
    most = -(-len(tensors) // parts) if parts > 1 else 0
    writer = gguf.GGUFWriter(path, gguf.MODEL_ARCH_NAMES[architecture], split_max_tensors=most, **options)
    head_width = model.model.layers[0].self_attn.head_dim
    _describe(writer, config, head_width)
    add_fields(writer, fields or {})
    for name, weights in tensors:
        if is_permuted and name.split(".")[-2] in ("attn_q", "attn_k"):
            weights = weights.unflatten(0, (-1, 2, head_width // 2)).transpose(1, 2)
            shape = weights.numel() // config.hidden_size, config.hidden_size
        else:
            shape = tuple(weights.shape)
        kind = gguf.GGMLQuantizationType[next(turns) if len(shape) > 1 and "_inp" not in name else "F32"]
        stored = _quantize(weights.reshape(shape).numpy(), kind, name)
        weights.copy_(torch.tensor(gguf.dequantize(stored, kind)).reshape(weights.shape))
        writer.add_tensor(
            name, stored + 1 if "gemma" in config.model_type and "norm" in name else stored, raw_dtype=kind
        )
    finish(writer)


def add_fields(writer, fields):
    for name, value in fields.items():
        writer.add_key_value(name, value, gguf.GGUFValueType.get_type(value))


def copy_gguf(source, path, fields):
    """With these fields changed. Those that are None are left out."""
    reader = gguf.GGUFReader(source)
    writer = gguf.GGUFWriter(path, reader.fields["general.architecture"].contents())
    for name, field in reader.fields.items():
        if not name.startswith(("GGUF.", "general.architecture")) and name not in fields:
            writer.add_key_value(name, field.contents(), *field.types)
    add_fields(writer, {name: value for name, value in fields.items() if value is not None})
    for tensor in reader.tensors:
        writer.add_tensor(tensor.name, tensor.data, raw_dtype=tensor.tensor_type)
    finish(writer)
    return path


def finish(writer):
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def _quantize(values, kind, name):
    if kind.name.endswith("_K") or kind.name.startswith(
        "IQ"
    ):  # The library can only decode these, so draw them already quantized.
        return random_rows(kind.name, values.shape, name).reshape(*values.shape[:-1], -1)
    return np.ascontiguousarray(gguf.quantize(values, kind))


def _tensors(model, architecture):
    """Views of the model's own weights."""
    names = gguf.get_tensor_name_map(architecture, model.config.num_hidden_layers)
    for name, weights in model.named_parameters():
        layer = f"blk.{name.split('.')[2]}" if "layers" in name else None
        if name.endswith("experts.gate_up_proj"):
            yield from zip(
                (f"{layer}.ffn_{part}_exps.weight" for part in ("gate", "up")),
                weights.data.chunk(2, 1),
                strict=True,
            )
        elif name.endswith("experts.down_proj"):
            yield f"{layer}.ffn_down_exps.weight", weights.data
        else:
            yield names.get_name(name, (".weight", ".bias")), weights.data
    rope = model.config.rope_parameters
    if rope.get("rope_type") == "llama3":
        scaled = model.model.rotary_emb.inv_freq
        yield "rope_freqs.weight", rope["rope_theta"] ** -(torch.arange(len(scaled)) / len(scaled)) / scaled


def _describe(writer, config, head_width):
    rope = config.rope_parameters.get("full_attention", config.rope_parameters)
    writer.add_block_count(config.num_hidden_layers)
    writer.add_context_length(config.max_position_embeddings)
    writer.add_embedding_length(config.hidden_size)
    writer.add_feed_forward_length(config.intermediate_size)
    writer.add_head_count(config.num_attention_heads)
    writer.add_head_count_kv(config.num_key_value_heads)
    writer.add_key_length(head_width)
    writer.add_layer_norm_rms_eps(config.rms_norm_eps)
    writer.add_rope_freq_base(rope["rope_theta"])
    writer.add_token_list([f"t{token}" for token in range(config.vocab_size)])
    writer.add_eos_token_id(2)
    writer.add_chat_template("{{ eos_token }}")
    if config.model_type == "gemma3_text":
        writer.add_sliding_window(config.sliding_window)
        writer.add_rope_scaling_type(gguf.RopeScalingType.LINEAR)
        writer.add_rope_scaling_factor(rope["factor"])
    if config.model_type == "qwen3_moe":
        writer.add_expert_count(config.num_experts)
        writer.add_expert_used_count(config.num_experts_per_tok)
        writer.add_expert_feed_forward_length(config.moe_intermediate_size)
