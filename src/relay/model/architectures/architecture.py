"""What defines an architecture: how it differs from Llama, in GGUF files and in Hugging Face folders."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

import msgspec

from relay.model.config import Config, Llama3Scaling, Rope
from relay.model.errors import unsupported

Fields = Mapping[str, Any]

HUGGING_FACE_NAMES = {
    "token_embd": "model.embed_tokens",
    "output_norm": "model.norm",
    "output": "lm_head",
    "attn_norm": "input_layernorm",
    "attn_q": "self_attn.q_proj",
    "attn_k": "self_attn.k_proj",
    "attn_v": "self_attn.v_proj",
    "attn_q_norm": "self_attn.q_norm",
    "attn_k_norm": "self_attn.k_norm",
    "attn_output": "self_attn.o_proj",
    "ffn_norm": "post_attention_layernorm",
    "ffn_gate": "mlp.gate_proj",
    "ffn_up": "mlp.up_proj",
    "ffn_down": "mlp.down_proj",
}


@dataclass(frozen=True)
class Architecture:
    gguf_name: str  # Its `general.architecture`.
    model_types: tuple[str, ...]  # Its `model_type` in `config.json`.
    # Each takes a `Config` filled in as for Llama, and the file's own metadata. It returns the adjusted
    # `Config`.
    from_gguf: Callable[[Config, Fields], Config]
    from_hugging_face: Callable[[Config, Fields], Config]
    defaults: Fields = field(default_factory=dict)  # For what either kind of file may leave out.
    names: Mapping[str, str] = field(default_factory=dict)  # Tensor names that differ from those above.
    gguf_roles: Mapping[str, str] = field(default_factory=dict)  # Ours, for those that GGUF names otherwise.
    gguf_adjacent_pairs: bool = False  # llama.cpp's converter permutes this one's Q and K weights.
    gains_less_one: bool = False  # Its RMSNorm multiplies by `1 + weight`, as Gemma's does.
    transposed_experts: bool = False  # In a folder, unless they are quantized.

    def hugging_face_name(self, name: str) -> str | None:
        """None if it has no such tensor. Some of `names` are whole: they have no `.weight` to add."""
        index, own = name.split(".", 2)[1:] if name.startswith("blk.") else (None, name)
        role, _, suffix = own.partition(".")
        stem = self.names.get(role) or HUGGING_FACE_NAMES.get(role)
        theirs = self.names.get(own) or (stem and f"{stem}.{suffix}")
        return theirs and (f"model.layers.{index}.{theirs}" if index else theirs)


def rope_fields(fields: Fields, layer_type: str = "full_attention") -> Fields:
    """From `config.json`, as `transformers` wrote it before version 5 or since."""
    rope = fields.get("rope_parameters") or fields.get("rope_scaling") or {}
    return rope.get(layer_type) or rope


def rotary_share(fields: Fields) -> float:
    """How much of each head is rotated."""
    return float(rope_fields(fields).get("partial_rotary_factor") or fields.get("partial_rotary_factor") or 1)


def read_rope(fields: Fields, layer_type: str = "full_attention") -> Rope:
    rope = rope_fields(fields, layer_type)
    theta = float(rope.get("rope_theta") or fields.get("rope_theta", 10_000))
    match rope.get("rope_type") or rope.get("type", "default"):
        case "default" | "yarn":  # `with_yarn` comes later.
            return Rope(theta)
        case "linear":
            return Rope(theta, (float(rope["factor"]),))
        case "llama3":
            return Rope(theta, msgspec.convert(rope, Llama3Scaling))
        case other:
            raise unsupported(f"the rotary scaling {other!r}")
