"""Opens a checkpoint folder in Hugging Face's layout, sharded or not."""

import math
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from relay.model.architectures import for_hugging_face
from relay.model.architectures.architecture import ROPE, Architecture, Fields, read_rope
from relay.model.architectures.yarn import with_folders_yarn
from relay.model.config import Activation, Config, Few
from relay.model.entries import Known, TrackedEntries, harmless, typed
from relay.model.errors import CheckpointError, unsupported
from relay.model.folder_tokenizer import FALLBACK_FILES, TOKENIZER_FILES, FolderTokenizer
from relay.model.fused import Tensors, fusions, unfuse
from relay.model.known import CONFIG_FIELDS, FOLDER_TENSORS
from relay.model.stored import (
    BYTE_KINDS,
    FLOAT_KINDS,
    WIDENED_TO,
    Extent,
    Scales,
    Source,
    StoredTensor,
    cut_short,
    stored_at,
)
from relay.system.disk import NAME_PATTERN
from relay.system.user_files import read_json

INDEX, UNSHARDED = "model.safetensors.index.json", "model.safetensors"
GENERATION = "generation_config.json"
SMALL_FILES = ("config.json", GENERATION, *TOKENIZER_FILES, INDEX)
# Old versions of `transformers` wrote their own defaults into `config.json`, whatever its maker meant.
LIBRARY_DEFAULTS = {"temperature": 1, "top_k": 50, "top_p": 1, "repetition_penalty": 1}
LATER_SETTINGS = ("min_p", "presence_penalty", "max_new_tokens")  # They wrote none of these.
MTP_LAYER = re.compile(r"model\.layers\.(\d+)\.eh_proj\.weight")
MAX_HEADER_BYTES = 100 * 2**20
# Each tool has its own name for FP8.
FP8_LABELS = ("fp8", "fbgemm_fp8", "float-quantized", "naive-quantized", "fp8_per_channel_per_token")
ACTIVATIONS: dict[str, Activation] = {
    **dict.fromkeys(("silu", "swish"), "silu"),
    **dict.fromkeys(("gelu_pytorch_tanh", "gelu_python_tanh", "gelu_new", "gelu_fast"), "gelu_tanh"),
}

Listing = Mapping[str, tuple[Extent, Fields]]  # By a tensor's name, its file's header and its entry there.


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


def read_folder(folder: Path) -> Source:
    if not (fields := read_json(folder / "config.json")):
        raise unsupported(f"{folder}, which has no config.json,")
    architecture, config = for_hugging_face(fields.get("model_type")), read_config(fields, ())
    tokenizer = FolderTokenizer(folder, may_be_tiktoken=fields["model_type"] == "kimi_k2")
    listing = list_folder(folder, tokenizer.file_name)
    generation = read_json(folder / GENERATION) or _generation_in_config(fields)
    listed = _end_of_text(fields, _nested(fields, "text_config"), generation)
    config = replace(
        config,
        end_of_text=tokenizer.end_tokens(listed, config.vocabulary),
        tied=config.tied and "lm_head.weight" not in listing,  # Merged fine-tunes have their own after all.
    )
    small = [Extent.whole(f) for name in (*SMALL_FILES, *FALLBACK_FILES) if (f := folder / name).is_file()]
    return Source(
        config,
        _all_tensors(listing, architecture, config),
        (*small, *sorted({header for header, _ in listing.values()})),
        lambda: tokenizer.build(config.vocabulary),
        tokenizer.chat_templates,
        tokenizer.special_tokens,
        has_head="mtp.fc.weight" in listing or f"model.layers.{config.layers}.eh_proj.weight" in listing,
        generation=generation,
    )


def _generation_in_config(fields: Fields) -> Fields:
    """Where it was kept before it had a file of its own."""
    has_their_defaults = fields.get("top_k") == LIBRARY_DEFAULTS["top_k"]
    unmeant = {**LIBRARY_DEFAULTS, **dict.fromkeys(LATER_SETTINGS), "do_sample": not has_their_defaults}
    return {name: fields[name] for name, usual in unmeant.items() if fields.get(name, usual) != usual}


def _all_tensors(listing: Listing, architecture: Architecture, config: Config) -> Tensors:
    tracked = TrackedEntries(listing)
    tensors = find_all(tracked, architecture, config)
    heads = [int(match[1]) for name in listing if (match := MTP_LAYER.fullmatch(name))]
    of_heads = harmless(*(f"model.layers.{layer}.*" for layer in heads if layer >= config.layers))
    if unused := tracked.unaccounted(of_heads, FOLDER_TENSORS):
        raise unsupported(f"a model with the tensor {unused[0]!r}")
    return tensors


def shards_of(folder: Path) -> list[str]:
    shards = typed("weight_map", read_json(folder / INDEX).get("weight_map", {}), dict[str, str])
    return sorted(set(shards.values())) or [UNSHARDED]


def list_folder(folder: Path, *also_needed: str) -> Listing:
    shards = shards_of(folder)
    for name in (*shards, *also_needed):
        if "/" in name or not re.match(NAME_PATTERN, name):
            raise CheckpointError(f"{folder / INDEX} names {name!r}, which is no file of that folder")
        if not (folder / name).is_file():
            raise unsupported(f"{folder}, which has no {name},")
    if UNSHARDED not in shards and (folder / UNSHARDED).is_file():
        raise CheckpointError(f"{folder} holds two models: {UNSHARDED}, and the one that {INDEX} lists")
    listing: dict[str, tuple[Extent, Fields]] = {}
    for name, entry in (each for shard in shards for each in _list_tensors(folder / shard)):
        if name in listing and name != "__metadata__":
            raise CheckpointError(f"{folder} holds the tensor {name!r} twice")
        listing[name] = entry
    return listing


def read_config(given: Fields, end_of_text: tuple[int, ...], known: Known = CONFIG_FIELDS) -> Config:
    """Read the fields of a `config.json`. Of a multimodal model, only those of its text model."""
    architecture = for_hugging_face(given.get("model_type"))
    fields = TrackedEntries(_flattened(given, architecture), architecture.defaults)
    if fields["model_type"] not in architecture.model_types:
        raise unsupported(f"a {fields['model_type']} within a {given['model_type']}")
    with fields.naming_faults():
        _check_quantization(fields)
        config = architecture.from_hugging_face(_common_config(fields, end_of_text), fields)
        config = with_folders_yarn(config, fields)
    fields.refuse_other_fields(known, architecture.known)
    return config


def _check_quantization(fields: Fields) -> None:
    labels = [fields.get(f"quantization_config.{name}") for name in ("quant_algo", "format", "quant_method")]
    is_readable = any(str(label).lower() in (*FP8_LABELS, "mxfp4") for label in labels)
    if any(name.startswith("quantization_config.") for name in fields) and not is_readable:
        raise unsupported(f"the quantization {next(filter(None, labels), None)!r}")


def _common_config(fields: Fields, end_of_text: tuple[int, ...]) -> Config:
    if (activation := fields.get("hidden_act", "silu")) not in ACTIVATIONS:
        raise unsupported(f"the activation {activation!r}")
    heads = typed("num_attention_heads", fields["num_attention_heads"], Few)
    return Config(
        layers=fields["num_hidden_layers"],
        width=fields["hidden_size"],
        mlp_width=fields.get("moe_intermediate_size") or fields["intermediate_size"],
        heads=heads,
        key_heads=fields.get("num_key_value_heads") or heads,
        head_width=fields.get("head_dim") or fields["hidden_size"] // heads,
        vocabulary=fields["vocab_size"],
        context=_context(fields),
        end_of_text=end_of_text,
        norm_epsilon=float(fields.get("rms_norm_eps", 1e-6)),
        rope=read_rope(fields),
        tied=fields.get("tie_word_embeddings", False),
        activation=ACTIVATIONS[activation],
    )


def _context(fields: Fields) -> int:
    """Qwen's models for a million tokens attend plainly within their first chunk, and we go no further."""
    context, chunks = fields["max_position_embeddings"], fields.get("dual_chunk_attention_config")
    if chunks:
        return int(
            min(context, chunks["chunk_size"], chunks.get("original_max_position_embeddings") or context)
        )
    return int(context)


def _flattened(given: Fields, architecture: Architecture) -> Fields:
    """Nested fields get dotted names, so that each is accounted for. Rotation's are all under `ROPE`."""
    fields = dict(given)
    fields |= _take(fields, "text_config")
    # `transformers` has written the second since version 5. Given both, it drops even the second's theta.
    older, newer = _take(fields, "rope_scaling"), _take(fields, "rope_parameters")
    of_windows = _take(newer, "sliding_attention") if architecture.rope_by_layer_type else {}
    newer = _of_full_layers(older, newer) if architecture.rope_by_layer_type else newer
    if newer and any(newer.get(name) != value for name, value in older.items()):
        raise CheckpointError(
            "the model's rope_scaling differs from the rope_parameters beside it, and programs disagree on "
            "which counts. Move its fields into rope_parameters, with rope_type in place of type"
        )
    rope = newer or older or dict(architecture.default_rope)
    nested = {
        f"{ROPE}sliding_attention.": of_windows,
        ROPE: rope,
        "quantization_config.": _take(fields, "quantization_config"),
    }
    return fields | {prefix + name: value for prefix, each in nested.items() for name, value in each.items()}


def _of_full_layers(older: Fields, newer: Fields) -> dict[str, Any]:
    """`transformers` passes over these two forms in silence, where other programs obey them."""
    if "type" in older and "rope_type" not in older:
        raise CheckpointError("programs disagree on the type in this model's rope_scaling; call it rope_type")
    own = _nested(newer, "full_attention")
    overruled = ("full_attention", "rope_type", "rope_theta") if own else ()
    if stray := [name for name, value in newer.items() if value and name not in overruled]:
        raise CheckpointError(
            f"the field '{ROPE}{stray[0]}', set to {newer[stray[0]]!r}, is not supported: in this model it "
            "must be under full_attention or sliding_attention"
        )
    return own


def _nested(fields: Fields, name: str) -> dict[str, Any]:
    return dict(typed(name, fields.get(name) or {}, dict[str, Any]))


def _take(fields: dict[str, Any], name: str) -> dict[str, Any]:
    nested = _nested(fields, name)
    fields.pop(name, None)
    return nested


def _list_tensors(file: Path) -> list[tuple[str, tuple[Extent, Fields]]]:
    with file.open("rb") as stream:
        header_bytes = int.from_bytes(stream.read(8), "little")
        if header_bytes > MAX_HEADER_BYTES:
            raise CheckpointError(f"{file} is not a safetensors file")
        if 8 + header_bytes > file.stat().st_size:
            raise cut_short(file)
        try:
            entries = msgspec.json.decode(stream.read(header_bytes), type=dict[str, dict[str, Any] | None])
        except msgspec.DecodeError as error:
            raise CheckpointError(f"{file} is not a safetensors file, or is damaged: {error}") from None
    header = Extent(file, 0, 8 + header_bytes)
    return [
        (name.replace("language_model.", "", 1), (header, entry or {})) for name, entry in entries.items()
    ]


def find_all(listing: Listing, architecture: Architecture, config: Config) -> Tensors:
    fused = (name for layer in range(config.layers) for name in fusions(config, layer))
    found = {name: _find(listing, architecture, config, name) for name in (*config.shapes, *fused)}
    tensors = unfuse(config, {name: tensor for name, tensor in found.items() if tensor})
    if missing := [name for name in config.shapes if name not in tensors]:
        raise CheckpointError(f"the model lacks the tensor {architecture.hugging_face_name(missing[0])}")
    return tensors


def _find(listing: Listing, architecture: Architecture, config: Config, name: str) -> StoredTensor | None:
    theirs = architecture.hugging_face_name(name) or ""
    if "{expert}" in theirs and theirs.format(expert=0) not in listing:  # They are stacked in one tensor.
        theirs = theirs.replace("{expert}.", "").removesuffix(".weight")
    if "{expert}" not in theirs:
        less_one = architecture.gains_less_one and name.endswith("norm.weight") and ".ssm_" not in name
        tensor = locate(listing, theirs) if theirs in listing or f"{theirs}_blocks" in listing else None
        is_transposed = architecture.transposed_experts and name.endswith("_exps.weight")
        if tensor and is_transposed and not tensor.scales:
            tensor = tensor._replace(shape=(tensor.shape[0], *tensor.shape[:0:-1]), transposed=True)
        return tensor and tensor._replace(less_one=less_one, logarithm=name.endswith(".ssm_a"))
    assert config.experts
    experts = [locate(listing, theirs.format(expert=expert)) for expert in range(config.experts.count)]
    if len({expert._replace(extents=()) for expert in experts}) > 1:
        raise unsupported(f"experts of several types or shapes in {name}")
    extents = tuple(extent for expert in experts for extent in expert.extents)
    return experts[0]._replace(shape=(len(experts), *experts[0].shape), extents=extents)


def locate(listing: Listing, name: str) -> StoredTensor:
    if f"{name}_blocks" in listing:
        blocks, units = _plain(listing, f"{name}_blocks"), _plain(listing, f"{name}_scales")
        if (blocks.kind, units.kind, blocks.shape) != ("U8", "U8", (*units.shape, 16)):
            raise CheckpointError(f"the blocks and scales of {name} are not MXFP4")
        return _scaled(blocks._replace(kind="MXFP4", shape=(*units.shape[:-1], 32 * units.shape[-1])), units)
    if (tensor := _plain(listing, name)).kind == "F8_E4M3":
        units = _plain(listing, f"{name}_scale" if f"{name}_scale" in listing else f"{name}_scale_inv")
        if units.kind in FLOAT_KINDS:
            return _scaled(tensor._replace(kind=WIDENED_TO, widened_from="FP8"), units)
    if tensor.kind in BYTE_KINDS:
        raise CheckpointError(f"{name} is of the type {tensor.kind}, which Relay cannot decode")
    return tensor


def _plain(listing: Listing, name: str) -> StoredTensor:
    if name not in listing:
        raise CheckpointError(f"the model lacks the tensor {name}")
    header, entry = listing[name][0], typed(name, listing[name][1], _Entry)
    return stored_at(name, entry.dtype, entry.shape or (1,), header.file, header.stop + entry.data_offsets[0])


def _scaled(weights: StoredTensor, units: StoredTensor) -> StoredTensor:
    *stack, outputs, inputs = weights.shape
    down, across = (*units.shape[len(stack) :], 1, 1)[:2]
    if math.prod(units.shape) != math.prod(stack) * down * across:
        raise CheckpointError(f"scales of {units.shape} do not fit weights of {weights.shape}")
    pairs = zip(*(each.extents[0].split(math.prod(stack)) for each in (weights, units)), strict=True)
    scales = Scales(units.kind, (down, across), (outputs, inputs))
    return weights._replace(extents=tuple(extent for pair in pairs for extent in pair), scales=scales)


def _end_of_text(*configs: Fields) -> list[int]:
    given = [config["eos_token_id"] for config in configs if config.get("eos_token_id") is not None]
    tokens = [token for ids in given for token in (ids if isinstance(ids, list) else [ids])]
    if others := [token for token in tokens if not isinstance(token, int)]:
        raise CheckpointError(f"the model's eos_token_id must be whole numbers, not {others[0]!r}")
    return tokens
