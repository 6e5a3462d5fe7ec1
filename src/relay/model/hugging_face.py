"""Opens a checkpoint folder in Hugging Face's layout, sharded or not."""

import json
import math
import re
from pathlib import Path
from typing import Any

from tokenizers import Tokenizer

from relay.disk import NAME_PATTERN
from relay.model.architectures import for_hugging_face
from relay.model.architectures.architecture import Architecture, Fields, read_rope, rope_fields, rotary_share
from relay.model.architectures.yarn import with_yarn
from relay.model.config import Config
from relay.model.errors import CheckpointError, unsupported
from relay.model.fused import Tensors, fusions, unfuse
from relay.model.gguf_tokenizer import from_tiktoken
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

SPECIAL_TOKENS = ("bos_token", "eos_token", "pad_token", "unk_token")
INDEX, TIKTOKEN = "model.safetensors.index.json", "tiktoken.model"
SMALL_FILES = (
    "config.json",
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "chat_template.jinja",
    TIKTOKEN,
    INDEX,
)
MAX_HEADER_BYTES = 100 * 2**20
QUANTIZATIONS = {"fp8", "float-quantized", "mxfp4"}

Listing = dict[str, tuple[Extent, Fields]]  # By a tensor's name, its file's header and its entry there.


def read_folder(folder: Path) -> Source:
    fields, tokenizer_fields = read_json(folder / "config.json"), read_json(folder / "tokenizer_config.json")
    if not fields:
        raise unsupported(f"{folder}, which has no config.json,")
    architecture = for_hugging_face(fields.get("model_type"))
    generation = read_json(folder / "generation_config.json")
    ends = _end_of_text(fields, fields.get("text_config", {}), generation)
    added = tokenizer_fields.get("added_tokens_decoder", {})
    # Some configs name no such token, and gpt-oss's first ones left out the one that ends a call.
    lacking = {"<|call|>", None if ends else _token_text(tokenizer_fields.get("eos_token") or "")}
    more = (int(token) for token, entry in added.items() if entry["content"] in lacking)
    config = read_config(fields, tuple(sorted({*ends, *more})))
    is_kimi = fields["model_type"] == "kimi_k2" and not (folder / "tokenizer.json").is_file()
    listing = list_folder(folder, TIKTOKEN if is_kimi else "tokenizer.json")
    small = [Extent.whole(folder / name) for name in SMALL_FILES if (folder / name).is_file()]
    return Source(
        config,
        find_all(listing, architecture, config),
        (*small, *sorted({header for header, _ in listing.values()})),
        lambda: (
            from_tiktoken((folder / TIKTOKEN).read_bytes(), added, config.vocabulary)
            if is_kimi
            else _tokenizer(folder / "tokenizer.json")
        ),
        _chat_template(folder, tokenizer_fields),
        {name: _token_text(tokenizer_fields[name]) for name in SPECIAL_TOKENS if tokenizer_fields.get(name)},
        has_head="mtp.fc.weight" in listing or f"model.layers.{config.layers}.eh_proj.weight" in listing,
        generation=generation,
    )


def list_folder(folder: Path, *also_needed: str) -> Listing:
    shards = sorted(set(read_json(folder / INDEX).get("weight_map", {}).values())) or ["model.safetensors"]
    for name in (*shards, *also_needed):
        if "/" in name or not re.match(NAME_PATTERN, name):
            raise CheckpointError(f"{folder / INDEX} names {name!r}, which is no file of that folder")
        if not (folder / name).is_file():
            raise unsupported(f"{folder}, which has no {name},")
    return {name: entry for shard in shards for name, entry in _list_tensors(folder / shard).items()}


def read_config(fields: Fields, end_of_text: tuple[int, ...]) -> Config:
    """Read the fields of a `config.json`. Of a multimodal model, only those of its text model."""
    architecture = for_hugging_face(fields.get("model_type"))
    fields = {**architecture.defaults, **fields, **fields.get("text_config", {})}
    stored = fields.get("quantization_config") or {}
    if stored and not QUANTIZATIONS & {stored.get("quant_method"), stored.get("format")}:
        raise unsupported(f"the quantization {stored.get('format') or stored.get('quant_method')!r}")
    heads = fields["num_attention_heads"]
    activation = fields.get("hidden_activation") or fields.get("hidden_act", "silu")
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
        context=fields["max_position_embeddings"],
        end_of_text=end_of_text,
        norm_epsilon=float(fields.get("rms_norm_eps", 1e-6)),
        rope=read_rope(fields),
        tied=fields.get("tie_word_embeddings", False),
        activation="silu" if activation == "silu" else "gelu_tanh",
    )
    config = with_yarn(architecture.from_hugging_face(common, fields), rope_fields(fields))
    for feature in ("mlp_bias", "use_sliding_window", *["attention_bias"] * (not config.qkv_bias)):
        if fields.get(feature):
            raise unsupported(feature)
    if rotary_share(fields) != 1 and not config.rotary_width:
        raise unsupported("rotating only part of a head")
    return config


def _list_tensors(file: Path) -> Listing:
    with file.open("rb") as stream:
        header_bytes = int.from_bytes(stream.read(8), "little")
        if header_bytes > MAX_HEADER_BYTES:
            raise CheckpointError(f"{file} is not a safetensors file")
        if 8 + header_bytes > file.stat().st_size:
            raise cut_short(file)
        entries = json.loads(stream.read(header_bytes))
    header = Extent(file, 0, 8 + header_bytes)
    return {name.replace("language_model.", "", 1): (header, entry) for name, entry in entries.items()}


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
        tensor = locate(listing, theirs) if listing.keys() & {theirs, f"{theirs}_blocks"} else None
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


def read_json(file: Path) -> dict[str, Any]:
    return dict(json.loads(file.read_bytes())) if file.is_file() else {}


def _tokenizer(file: Path) -> Tokenizer:
    tokenizer = Tokenizer.from_file(str(file))
    # A fine-tuned model's tokenizer may keep these from training, and would silently change prompts.
    tokenizer.no_truncation()
    tokenizer.no_padding()
    return tokenizer


def _end_of_text(*configs: dict[str, Any]) -> tuple[int, ...]:
    given = [config["eos_token_id"] for config in configs if config.get("eos_token_id") is not None]
    return tuple(sorted({token for ids in given for token in (ids if isinstance(ids, list) else [ids])}))


def _chat_template(folder: Path, tokenizer_fields: dict[str, Any]) -> str | None:
    if (file := folder / "chat_template.jinja").is_file():
        return file.read_text(encoding="utf-8")
    template = tokenizer_fields.get("chat_template")
    if isinstance(template, list):
        return next((entry["template"] for entry in template if entry["name"] == "default"), None)
    return template


def _token_text(token: str | dict[str, str]) -> str:
    return token if isinstance(token, str) else token["content"]
