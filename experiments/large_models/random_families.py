"""As `random_gguf`, for the large open families: real widths and all the experts, in fewer layers if asked.

    python -m experiments.large_models.random_families deepseek-v3 LLAMA_CPP/models OUT.gguf --layers 3

llama.cpp ships none of their tokenizers, so Llama 3's stands in, padded to each one's vocabulary. gpt-oss has
the types that it is published in, and the others those of Q4_K_M. With `--layers`, at most one is dense.
"""

import argparse
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import gguf
import numpy as np
from gguf import GGMLQuantizationType as Type

from experiments.large_models import random_gguf
from experiments.large_models.random_gguf import DEVIATION, Tensor
from relay.model.architectures import for_gguf
from relay.model.config import OUTPUT, Config
from relay.model.gguf.file import read_config


class Family(NamedTuple):
    architecture: str
    vocabulary: int
    fields: dict[str, Any]


def sizes(
    layers: int, width: int, heads: int, key_heads: int, key: int, value: int, rotated: int
) -> dict[str, Any]:
    return {
        "block_count": layers,
        "context_length": 131072,
        "embedding_length": width,
        "attention.head_count": heads,
        "attention.head_count_kv": key_heads,
        "attention.key_length": key,
        "attention.value_length": value,
        "attention.layer_norm_rms_epsilon": 1e-5,
        "rope.dimension_count": rotated,
    }


def experts(count: int, used: int, width: int, dense_layers: int = 0, dense_width: int = 0) -> dict[str, Any]:
    shared = {"expert_shared_count": 1, "expert_weights_norm": True, "expert_weights_scale": 2.5}
    return {
        "expert_count": count,
        "expert_used_count": used,
        "expert_feed_forward_length": width,
        "feed_forward_length": dense_width or width,
        **(shared | SIGMOID | {"leading_dense_block_count": dense_layers} if dense_layers else {}),
    }


def yarn(theta: float, factor: float) -> dict[str, Any]:
    scaling = {"type": "yarn", "factor": factor, "original_context_length": 4096}
    return {"rope.freq_base": theta} | {f"rope.scaling.{name}": value for name, value in scaling.items()}


SIGMOID = {"expert_gating_func": 2}
GPT_OSS = yarn(150_000.0, 32.0) | {"attention.sliding_window": 128}
LATENT = {
    "attention.q_lora_rank": 1536,
    "attention.kv_lora_rank": 512,
    "attention.key_length_mla": 192,
    "attention.value_length_mla": 128,
    "rope.scaling.yarn_log_multiplier": 0.1,
}
GROUPS = {"expert_group_count": 8, "expert_group_used_count": 4}
FAMILIES = {
    "gpt-oss-20b": Family(
        "gpt-oss", 201088, sizes(24, 2880, 64, 8, 64, 64, 64) | experts(32, 4, 2880) | GPT_OSS
    ),
    "gpt-oss-120b": Family(
        "gpt-oss", 201088, sizes(36, 2880, 64, 8, 64, 64, 64) | experts(128, 4, 2880) | GPT_OSS
    ),
    "glm-4.6": Family(
        "glm4moe", 151552, sizes(92, 5120, 96, 8, 128, 128, 64) | experts(160, 8, 1536, 3, 12288)
    ),
    "minimax-m2": Family(
        "minimax-m2", 200064, sizes(62, 3072, 48, 8, 128, 128, 64) | experts(256, 8, 1536) | SIGMOID
    ),
    "deepseek-v3": Family(
        "deepseek2",
        129280,
        sizes(61, 7168, 128, 1, 576, 512, 64)
        | experts(256, 8, 2048, 3, 18432)
        | LATENT
        | GROUPS
        | yarn(1e4, 40.0),
    ),
    "kimi-k2": Family(
        "deepseek2",
        163840,
        sizes(61, 7168, 64, 1, 576, 512, 64)
        | experts(384, 8, 2048, 1, 18432)
        | LATENT
        | dict.fromkeys(GROUPS, 1)
        | yarn(5e4, 32.0),
    ),
}


def config_of(family: Family) -> Config:
    fields = {f"{family.architecture}.{name}": value for name, value in family.fields.items()}
    optional = ["blk.0.attn_q.bias", "blk.0.attn_q_norm.weight"] if family.architecture == "glm4moe" else []
    present: Any = dict.fromkeys([OUTPUT, *optional])
    return read_config(
        for_gguf(family.architecture), fields | {"tokenizer.ggml.tokens": [""] * family.vocabulary}, present
    )


def tensors(family: Family) -> Iterator[Tensor]:
    config, roles = config_of(family), for_gguf(family.architecture).gguf_roles
    for name, shape in config.shapes.items():
        for theirs, ours in roles.items():
            name = name.replace(ours, theirs)
        stacked = (family.fields["expert_count"], shape[0] // family.fields["expert_count"])
        yield Tensor(
            name.removesuffix(".weight"),
            type_of(name, shape, config),
            stacked if "_exps.bias" in name else shape,
        )


def type_of(name: str, shape: tuple[int, ...], config: Config) -> Type:
    if len(shape) == 1 or "gate_inp" in name:
        return Type.F32
    if config.sinks:
        return Type.MXFP4 if "_exps" in name else Type.Q8_0
    if shape[-1] % 256:
        return Type.Q5_0
    is_finer = ("ffn_down" in name or "attn_v." in name) and int(name.split(".")[1]) % 2 == 0
    return Type.Q6_K if is_finer or name == OUTPUT else Type.Q4_K


def draw(tensor: Tensor, rng: np.random.Generator) -> np.ndarray:
    if tensor.name.endswith(".bias"):
        return DEVIATION * rng.standard_normal(tensor.shape, np.float32)
    if tensor.type not in (Type.MXFP4, Type.Q8_0, Type.Q5_0):
        return random_gguf.draw(tensor, rng)
    blocks = rng.integers(256, size=(tensor.blocks, tensor.block_bytes), dtype=np.uint8)
    if tensor.type == Type.MXFP4:
        blocks[:, 0] = 119 + blocks[:, 0] % 2
    else:
        blocks.view(np.float16)[:, 0] = DEVIATION / (74 if tensor.type == Type.Q8_0 else 9.2)
    return blocks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", choices=FAMILIES)
    parser.add_argument("vocabularies", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--layers", type=int)
    chosen = parser.parse_args()
    family = FAMILIES[chosen.family]
    if chosen.layers:
        family.fields["block_count"] = chosen.layers
        if "leading_dense_block_count" in family.fields:
            family.fields["leading_dense_block_count"] = 1
    writer = gguf.GGUFWriter(chosen.out, family.architecture)
    for name, value in family.fields.items():
        kind = gguf.GGUFValueType.UINT32 if type(value) is int else gguf.GGUFValueType.get_type(value)
        writer.add_key_value(f"{family.architecture}.{name}", value, kind)
    stand_in = random_gguf.SHAPES["llama-8b"]._replace(vocabulary=family.vocabulary)
    random_gguf.add_tokenizer(writer, stand_in, chosen.vocabularies)
    random_gguf.write_tensors(writer, list(tensors(family)), draw)


if __name__ == "__main__":
    main()
