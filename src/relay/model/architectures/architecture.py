"""What defines an architecture: how it differs from Llama, in GGUF files and in Hugging Face folders."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

import msgspec

from relay.model.config import Config, Llama3Scaling, Rope
from relay.model.entries import Known
from relay.model.errors import unsupported

Fields = Mapping[str, Any]
ROPE = "rope_parameters."  # Before each of a `config.json`'s nested fields about rotation.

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
    # `Config`. A field that it does not look up is refused, unless it is in `known` or in `model.known`.
    from_gguf: Callable[[Config, Fields], Config]
    from_hugging_face: Callable[[Config, Fields], Config]
    defaults: Fields = field(default_factory=dict)  # For what either kind of file may leave out.
    default_rope: Fields = field(default_factory=dict)  # For a `config.json` with no `rope_parameters`.
    known: Known = field(default_factory=dict)  # Fields of either kind of file that change nothing.
    names: Mapping[str, str] = field(default_factory=dict)  # Tensor names that differ from those above.
    gguf_roles: Mapping[str, str] = field(default_factory=dict)  # Ours, for those that GGUF names otherwise.
    gguf_adjacent_pairs: bool = False  # llama.cpp's converter permutes this one's Q and K weights.
    gains_less_one: bool = False  # Its RMSNorm multiplies by `1 + weight`, as Gemma's does.
    rope_by_layer_type: bool = False  # Its `rope_parameters` has a table for each kind of layer.
    transposed_experts: bool = False  # In a folder, unless they are quantized.

    def hugging_face_name(self, name: str) -> str | None:
        """None if it has no such tensor. Some of `names` are whole: they have no `.weight` to add."""
        index, own = name.split(".", 2)[1:] if name.startswith("blk.") else (None, name)
        role, _, suffix = own.partition(".")
        stem = self.names.get(role) or HUGGING_FACE_NAMES.get(role)
        theirs = self.names.get(own) or (stem and f"{stem}.{suffix}")
        return theirs and (f"model.layers.{index}.{theirs}" if index else theirs)


def layers_of_type(config: Config, fields: Fields, kind: str) -> tuple[int, ...] | None:
    """By `layer_types`, if it is given. All the others must have full attention."""
    if not (kinds := fields.get("layer_types")):
        return None
    if len(kinds) != config.layers or not set(kinds) <= {kind, "full_attention"}:
        raise unsupported(f"a layer_types that is not {kind} or full_attention for each layer")
    return tuple(layer for layer, each in enumerate(kinds) if each == kind)


def rotary_share(fields: Fields) -> float:
    """How much of each head is rotated."""
    shares = fields.get(f"{ROPE}partial_rotary_factor"), fields.get("partial_rotary_factor")
    return float(shares[0] or shares[1] or 1)


def rope_type(fields: Fields, prefix: str = ROPE) -> str:
    return str(fields.get(f"{prefix}rope_type") or fields.get(f"{prefix}type") or "default")


def read_rope(fields: Fields, prefix: str = ROPE, theta_field: str = "rope_theta") -> Rope:
    theta = float(fields.get(f"{prefix}rope_theta") or fields.get(theta_field, 10_000))
    match rope_type(fields, prefix):
        case "default":
            return Rope(theta)
        case "yarn" if prefix == ROPE:  # `yarn` comes later.
            return Rope(theta)
        case "linear":
            return Rope(theta, (float(fields[f"{prefix}factor"]),))
        case "llama3":
            given = {name: fields[prefix + name] for name in Llama3Scaling.__struct_fields__}
            return Rope(theta, msgspec.convert(given, Llama3Scaling))
        case other:
            raise unsupported(f"the rotary scaling {other!r}")
