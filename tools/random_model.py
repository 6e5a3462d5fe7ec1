"""Writes tiny models with random weights, for the simulator and for tests.

The weights come from a hash, so they are the same on every machine and under every NumPy.
"""

import hashlib
import json
import math
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import save_file
from tokenizers import Tokenizer, decoders, models

from relay.model.architectures import for_hugging_face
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

LayerKinds = Literal["attention", "hybrid", "windowed"]
FIELDS: dict[LayerKinds, dict[str, object]] = {"attention": {}, "hybrid": HYBRID, "windowed": WINDOWED}


def write_random_checkpoint(
    folder: Path,
    seed: int = 0,
    layers: int = 4,
    width: int = 32,
    vocabulary: int = 64,
    context: int = 2048,
    kinds: LayerKinds = "attention",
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
        **FIELDS[kinds],
        **others,
    }
    config, architecture = read_config(fields, (0,)), for_hugging_face(str(fields["model_type"]))
    shapes = {architecture.hugging_face_name(name) or name: shape for name, shape in config.shapes.items()}
    if config.gated_attention:  # Attention's gates are stored with its queries.
        shapes |= {name: (2 * shape[0], width) for name, shape in shapes.items() if "q_proj" in name}
    tokenizer_fields = {
        "eos_token": END_OF_TEXT,
        "chat_template": "{% for m in messages %}{{ m.content }}\n{% endfor %}",
    }
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "config.json").write_text(json.dumps(fields))
    (folder / "tokenizer_config.json").write_text(json.dumps(tokenizer_fields))
    _tokenizer(vocabulary).save(str(folder / "tokenizer.json"))
    save_file({name: _tensor(seed, name, shapes[name]) for name in shapes}, folder / "model.safetensors")
    return folder


def _tensor(seed: int, name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    noise = hashlib.shake_128(f"{seed} {name}".encode()).digest(2 * math.prod(shape))
    uniform = np.frombuffer(noise, "<i2").reshape(shape) / 2**15
    # Large enough that the next token depends on the whole path, so that a wrong slot shows.
    scaled = 1 + uniform / 4 if len(shape) == 1 else uniform * 3 / math.sqrt(shape[1])
    return np.asarray(scaled - 5 * name.endswith("A_log"), np.float32)  # So a state lasts for tens of rows.


def _tokenizer(vocabulary: int) -> Tokenizer:
    pieces = [END_OF_TEXT, *CHARACTERS, *map(chr, range(0x100, 0x100 + vocabulary))][:vocabulary]
    tokenizer = Tokenizer(models.BPE({piece: token for token, piece in enumerate(pieces)}, []))
    tokenizer.decoder = decoders.Fuse()
    tokenizer.add_special_tokens([END_OF_TEXT])
    return tokenizer
