"""Opens a checkpoint folder in Hugging Face's layout, sharded or not."""

import json
import math
import re
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from relay.model.architectures import for_hugging_face
from relay.model.architectures.architecture import ROPE, Architecture, Fields, read_rope
from relay.model.architectures.yarn import with_folders_yarn
from relay.model.config import Config
from relay.model.entries import Known, TrackedEntries, harmless
from relay.model.errors import CheckpointError, unsupported
from relay.model.folder_tokenizer import FALLBACK_FILES, TOKENIZER_FILES, FolderTokenizer
from relay.model.fused import Tensors, fusions, unfuse
from relay.model.known import CONFIG_FIELDS, FOLDER_TENSORS
from relay.model.stored import (
    BYTE_KINDS,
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
QUANTIZATIONS = {"fp8", "float-quantized", "mxfp4"}

Listing = Mapping[str, tuple[Extent, Fields]]  # By a tensor's name, its file's header and its entry there.


def read_folder(folder: Path) -> Source:
    if not (fields := read_json(folder / "config.json")):
        raise unsupported(f"{folder}, which has no config.json,")
    architecture, config = for_hugging_face(fields.get("model_type")), read_config(fields, ())
    tokenizer = FolderTokenizer(folder, may_be_tiktoken=fields["model_type"] == "kimi_k2")
    listing = list_folder(folder, tokenizer.file_name)
    generation = read_json(folder / GENERATION) or _generation_in_config(fields)
    listed = _end_of_text(fields, fields.get("text_config", {}), generation)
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
    return sorted(set(read_json(folder / INDEX).get("weight_map", {}).values())) or [UNSHARDED]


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
    if for_hugging_face(fields["model_type"]) is not architecture:
        raise unsupported(f"a {fields['model_type']} within a {given['model_type']}")
    method, form = (fields.get(f"quantization_config.{name}") for name in ("quant_method", "format"))
    if any(name.startswith("quantization_config.") for name in fields) and not QUANTIZATIONS & {method, form}:
        raise unsupported(f"the quantization {form or method!r}")
    heads, activation = fields["num_attention_heads"], fields.get("hidden_act", "silu")
    if activation not in ("silu", "gelu_pytorch_tanh"):
        raise unsupported(f"the activation {activation!r}")
    common = Config(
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
        activation="silu" if activation == "silu" else "gelu_tanh",
    )
    config = with_folders_yarn(architecture.from_hugging_face(common, fields), fields)
    fields.refuse_other_fields(known, architecture.known)
    return config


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
    fields = {**given, **given.get("text_config", {})}
    fields.pop("text_config", None)
    # `transformers` has written the second since version 5. Given both, it drops even the second's theta.
    older, newer = (dict(fields.pop(name, None) or {}) for name in ("rope_scaling", "rope_parameters"))
    newer |= newer.pop("full_attention", None) or {}
    if newer and any(newer.get(name) != value for name, value in older.items()):
        raise unsupported("a rope_scaling that is not also in the rope_parameters beside it")
    rope = newer or older or dict(architecture.default_rope)
    nested = {
        f"{ROPE}sliding_attention.": rope.pop("sliding_attention", None) or {},
        ROPE: rope,
        "quantization_config.": fields.pop("quantization_config", None) or {},
    }
    return fields | {prefix + name: value for prefix, each in nested.items() for name, value in each.items()}


def _list_tensors(file: Path) -> list[tuple[str, tuple[Extent, Fields]]]:
    with file.open("rb") as stream:
        header_bytes = int.from_bytes(stream.read(8), "little")
        if header_bytes > MAX_HEADER_BYTES:
            raise CheckpointError(f"{file} is not a safetensors file")
        if 8 + header_bytes > file.stat().st_size:
            raise cut_short(file)
        entries = json.loads(stream.read(header_bytes))
    header = Extent(file, 0, 8 + header_bytes)
    return [(name.replace("language_model.", "", 1), (header, entry)) for name, entry in entries.items()]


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
        if units.kind in ("F32", "F16", "BF16"):
            return _scaled(tensor._replace(kind=WIDENED_TO, widened_from="FP8"), units)
    if tensor.kind in BYTE_KINDS:
        raise CheckpointError(f"{name} is of the type {tensor.kind}, which Relay cannot decode")
    return tensor


def _plain(listing: Listing, name: str) -> StoredTensor:
    if name not in listing:
        raise CheckpointError(f"the model lacks the tensor {name}")
    header, entry = listing[name]
    start = header.stop + entry["data_offsets"][0]
    return stored_at(name, entry["dtype"], tuple(entry["shape"]) or (1,), header.file, start)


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
