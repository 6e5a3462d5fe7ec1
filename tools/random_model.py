"""Writes tiny models with random weights, for the simulator and for tests.

The weights come from a hash, so they are the same on every machine and under every NumPy.
"""

import hashlib
import json
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import save_file
from tokenizers import Tokenizer, decoders, models

from relay.model.architectures import for_hugging_face
from relay.model.architectures.architecture import Architecture
from relay.model.config import Config, Shapes
from relay.model.fused import fusions
from relay.model.hugging_face import read_config

END_OF_TEXT = "<|endoftext|>"
CHARACTERS = " \nabcdefghijklmnopqrstuvwxyz0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
HYBRID = {  # Qwen3.5, whose first three layers of four are recurrent.
    "model_type": "qwen3_5_text",
    "head_dim": 16,
    "linear_num_key_heads": 1,
    "linear_num_value_heads": 2,
    "linear_key_head_dim": 16,
    "linear_value_head_dim": 16,
    "linear_conv_kernel_dim": 4,
}
WINDOWED = {"model_type": "gemma3_text", "head_dim": 16, "sliding_window": 23, "sliding_window_pattern": 3}

SINKS = {  # gpt-oss.
    "model_type": "gpt_oss",
    "head_dim": 16,
    "sliding_window": 23,
    "num_local_experts": 4,
    "num_experts_per_tok": 2,
    "rope_parameters": {"rope_type": "default", "rope_theta": 10_000},
}
CORRECTED = {  # GLM-4.5.
    "model_type": "glm4_moe",
    "first_k_dense_replace": 1,
    "moe_intermediate_size": 16,
    "n_routed_experts": 4,
    "n_shared_experts": 1,
    "num_experts_per_tok": 2,
    "n_group": 1,
    "topk_group": 1,
    "norm_topk_prob": True,
    "routed_scaling_factor": 1.5,
}
LATENT = CORRECTED | {"model_type": "deepseek_v3", "qk_rope_head_dim": 8, "qk_nope_head_dim": 16}
LATENT |= {"q_lora_rank": 16, "kv_lora_rank": 32, "v_head_dim": 16}

LayerKinds = Literal["attention", "hybrid", "windowed", "sinks", "corrected", "latent"]
FIELDS: dict[LayerKinds, dict[str, object]] = {
    "attention": {},
    "hybrid": HYBRID,
    "windowed": WINDOWED,
    "sinks": SINKS,
    "corrected": CORRECTED,
    "latent": LATENT,
}


def write_random_checkpoint(
    folder: Path,
    seed: int = 0,
    layers: int = 4,
    width: int = 32,
    vocabulary: int = 64,
    context: int = 2048,
    kinds: LayerKinds = "attention",
    characters: Sequence[str] = CHARACTERS,
    **others: int,
) -> Path:
    """Write a Hugging Face folder, and return it. Token 0 ends the text; each other is one character.

    `others` are fields of its `config.json`.
    """
    fields = {
        "model_type": "llama",
        "num_hidden_layers": layers,
        "hidden_size": width,
        "intermediate_size": 2 * width,
        "num_attention_heads": 2,
        "num_key_value_heads": 1,
        "vocab_size": vocabulary,
        "max_position_embeddings": context,
        "eos_token_id": 0,
        "rms_norm_eps": 1e-6,
        **FIELDS[kinds],
        **others,
    }
    shapes = _stored_shapes(read_config(fields, (0,)), for_hugging_face(str(fields["model_type"])))
    tokenizer_fields = {
        "eos_token": END_OF_TEXT,
        "chat_template": "{% for m in messages %}{{ m.content }}\n{% endfor %}",
    }
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "config.json").write_text(json.dumps(fields))
    (folder / "tokenizer_config.json").write_text(json.dumps(tokenizer_fields))
    _tokenizer(vocabulary, characters).save(str(folder / "tokenizer.json"))
    save_file({name: _tensor(seed, name, shapes[name]) for name in shapes}, folder / "model.safetensors")
    return folder


def _stored_shapes(config: Config, architecture: Architecture) -> Shapes:
    shapes = config.shapes
    stored: Shapes = {}
    for name, parts in (each for layer in range(config.layers) for each in fusions(config, layer).items()):
        role = name.split(".")[2]
        if role in ("attn_q", "attn_kv_b") or config.biased:  # These are always stored fused.
            own = [shapes.pop(name.replace(role, part)) for part, _ in parts]
            count, inputs = sum(map(math.prod, own)), own[-1][-1]
            shapes[name] = (count,) if name.endswith("bias") else (count // inputs, inputs)
    for name, shape in shapes.items():
        theirs = architecture.hugging_face_name(name) or name
        if "{expert}" in theirs:
            stored |= {theirs.format(expert=expert): shape[1:] for expert in range(shape[0])}
        elif config.experts and name.endswith("_exps.weight"):  # They are transposed.
            stored[theirs] = config.experts.count, shape[-1], math.prod(shape[:-1]) // config.experts.count
        else:
            stored[theirs] = shape
    return stored


def _tensor(seed: int, name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    noise = hashlib.shake_128(f"{seed} {name}".encode()).digest(2 * math.prod(shape))
    uniform = np.frombuffer(noise, "<i2").reshape(shape) / 2**15
    # Large enough that the next token depends on the whole path, so that a wrong slot shows.
    scaled = 1 + uniform / 4 if len(shape) == 1 else uniform * 3 / math.sqrt(shape[1])
    return np.asarray(scaled - 5 * name.endswith("A_log"), np.float32)  # So a state lasts for tens of rows.


def _tokenizer(vocabulary: int, characters: Sequence[str]) -> Tokenizer:
    pieces = [END_OF_TEXT, *characters, *map(chr, range(0x100, 0x100 + vocabulary))][:vocabulary]
    tokenizer = Tokenizer(models.BPE({piece: token for token, piece in enumerate(pieces)}, []))
    tokenizer.decoder = decoders.Fuse()
    tokenizer.add_special_tokens([END_OF_TEXT])
    return tokenizer
