"""Opens a GGUF file, or one in several parts."""

import re
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from msgspec.structs import replace
from tokenizers import Tokenizer

from relay.model.architectures import for_gguf
from relay.model.architectures.architecture import Architecture, Fields
from relay.model.architectures.yarn import with_gguf_yarn
from relay.model.chat_templates import DEFAULT, by_name
from relay.model.config import OUTPUT, Config, Rope
from relay.model.end_tokens import end_tokens
from relay.model.entries import TrackedEntries, harmless, typed
from relay.model.errors import CheckpointError, lacks_field, unsupported
from relay.model.fused import Tensors, unfuse
from relay.model.gguf.header import Header, read_header
from relay.model.gguf.missing_fields import SUFFIX, refuse_missing, with_supplied
from relay.model.gguf.tokenizer import build_tokenizer, special_tokens
from relay.model.gguf.vocabulary import CONTROL, vocabulary_in
from relay.model.known import GGUF_OTHER_FIELDS, GGUF_SHAPE_FIELDS
from relay.model.stored import Extent, Source, StoredTensor

ROPE_DIVISORS = "rope_freqs.weight"
SAMPLING_NAMES = {"temp": "temperature", "penalty_repeat": "repetition_penalty"}
HEAD_PREFIXES = ("mtp-", "eagle3-", "dflash-", "dspark-")  # As llama.cpp's converter names drafting heads.
ACCESSORIES = ("imatrix", "mmproj", "clip-vision")  # Of `general.type`.
FOR_EACH_LAYER = ("attention.head_count", "attention.head_count_kv", "feed_forward_length")
BLOCK_TENSOR = re.compile(r"blk\.(\d+)\.(\w+)(.*)")
PART_NAME = re.compile(r"(.*)-\d{5}-of-(\d{5})\.gguf")


def model_name(path: Path) -> str:
    """The same for each of its parts."""
    return match[1] if (match := PART_NAME.fullmatch(path.name)) else path.name.removesuffix(".gguf")


def supplement_of(path: Path) -> Path:
    return path.with_name(model_name(path) + SUFFIX)


def only_gguf_in(folder: Path) -> Path | None:
    """A repository may keep a model's parts in a folder of their own."""
    files = _models_among(folder.glob("*.gguf")) or _models_among(folder.glob("[!.]*/*.gguf"))
    files = [file for file in files if not file.name.startswith(HEAD_PREFIXES)] or files
    models = {str(file.with_name(model_name(file)).relative_to(folder)): file for file in files}
    if len(models) > 1:
        raise CheckpointError(f"{folder} holds several models ({', '.join(models)}); name one's file")
    return next(iter(models.values()), None)


def _models_among(files: Iterable[Path]) -> list[Path]:
    """macOS leaves a hidden namesake beside each file that it copies."""
    visible = (file for file in sorted(files) if not file.name.startswith("."))
    return [file for file in visible if "mmproj" not in file.name and not _is_accessory(file)]


def _is_accessory(file: Path) -> bool:
    """An importance matrix, or a projector of images."""
    try:
        fields = read_header(file).fields
    except CheckpointError:  # Opening it as a model will say what is wrong.
        return False
    return fields.get("general.type") in ACCESSORIES or fields.get("general.architecture") == "clip"


def read_gguf(path: Path) -> Source:
    """`path` may be any of the parts."""
    fields, tensors, header_extents = read_parts(path)
    architecture = for_gguf(fields["general.architecture"])
    refuse_missing(fields, supplement_of(path))
    config = read_config(architecture, fields, tensors)
    if divisors := tensors.pop(ROPE_DIVISORS, None):
        config = with_divisors(config, divisors)
        header_extents += divisors.extents
    has_head = f"blk.{config.layers}.nextn.eh_proj.weight" in tensors
    blocks = int(fields[f"{architecture.gguf_name}.block_count"])
    tensors = unfuse(config, own_layers(tensors, architecture, config.layers, blocks))
    # A tensor that we would not use means arithmetic that we do not have.
    if extra := tensors.keys() - config.shapes.keys():
        raise unsupported(f"a model with the tensor {min(extra)}")
    if missing := config.shapes.keys() - tensors.keys():
        raise CheckpointError(f"{path} lacks the tensor {min(missing)}")
    if architecture.gguf_adjacent_pairs:
        if config.rotary_width or config.qk_norm:
            raise unsupported("a Llama that norms its heads, or rotates only part of them,")
        tensors = with_adjacent_pairs(tensors)

    def tokenizer() -> Tokenizer:
        # Read again: a vocabulary is tens of megabytes of strings, and workers never need it.
        return build_tokenizer(vocabulary_in(read_header(header_extents[0].file).fields))

    named = {DEFAULT: fields.get("tokenizer.chat_template"), **under("tokenizer.chat_template.", fields)}
    templates = by_name(named, path)
    specials = special_tokens(vocabulary_in(fields))
    return Source(
        config, tensors, header_extents, tokenizer, templates, specials, has_head, _sampling(fields)
    )


def _sampling(fields: Fields) -> Fields:
    """As in the `generation_config.json` that they came from, before they were rounded to float32."""
    return {
        SAMPLING_NAMES.get(name, name): round(value, 6) if isinstance(value, float) else value
        for name, value in under("general.sampling.", fields).items()
    }


def read_config(architecture: Architecture, fields: Fields, tensors: Tensors) -> Config:
    prefix = f"{architecture.gguf_name}."
    TrackedEntries(fields).refuse_other_fields(harmless(f"{prefix}*"), GGUF_OTHER_FIELDS)
    shape = TrackedEntries(_with_lists_collapsed(under(prefix, fields)), architecture.defaults)
    with shape.naming_faults():
        config = architecture.from_gguf(common_config(shape, vocabulary_in(fields), tensors), shape)
        config = with_gguf_yarn(config, shape)
    shape.refuse_other_fields(GGUF_SHAPE_FIELDS, architecture.known)
    return config


def _with_lists_collapsed(shape: Fields) -> Fields:
    """Some sizes may be given for each layer, although all are alike."""
    lists = {name: shape[name] for name in FOR_EACH_LAYER if isinstance(shape.get(name), list)}
    return {**shape, **{name: each[0] for name, each in lists.items() if len(set(each)) == 1}}


def read_parts(path: Path) -> tuple[Fields, Tensors, tuple[Extent, ...]]:
    """The model's metadata, all its parts' tensors, and where their headers lie."""
    headers, supplement = _headers(path), supplement_of(path)
    if headers[0].fields.get("general.type") == "adapter":
        raise CheckpointError(
            f"{path} is a LoRA adapter, which Relay cannot apply. Merge it with llama.cpp's "
            "`llama-export-lora -m BASE.gguf --lora ADAPTER.gguf -o MERGED.gguf`, and serve that"
        )
    if "general.architecture" not in headers[0].fields:
        raise lacks_field("general.architecture")
    tensors = {name: tensor for header in headers for name, tensor in header.tensors.items()}
    if len(tensors) < sum(len(header.tensors) for header in headers):
        raise CheckpointError(f"two parts of {path} hold the same tensor")
    extents = [header.extent for header in headers]
    if supplement.is_file():  # So that joiners are sent it.
        extents.append(Extent.whole(supplement))
    return with_supplied(headers[0].fields, supplement), tensors, tuple(extents)


def with_adjacent_pairs(tensors: Tensors) -> Tensors:
    rotated = (name for name in tensors if ".attn_q." in name or ".attn_k." in name)
    return tensors | {name: tensors[name]._replace(adjacent_pairs=True) for name in rotated}


def own_layers(tensors: Tensors, architecture: Architecture, layers: int, blocks: int) -> Tensors:
    """Under our names, and without the blocks after the last layer. Those are heads for drafting."""
    kept = {}
    for name, tensor in tensors.items():
        block = BLOCK_TENSOR.fullmatch(name)
        if not block:
            kept[name] = tensor
        elif int(block[1]) not in range(layers, blocks):
            kept[f"blk.{block[1]}.{architecture.gguf_roles.get(block[2], block[2])}{block[3]}"] = tensor
    return kept


def _headers(path: Path) -> list[Header]:
    header = read_header(path)
    count = typed("split.count", header.fields.get("split.count", 1), int)
    if count <= 1:
        return [header]
    if not (match := PART_NAME.fullmatch(path.name)) or int(match[2]) != count:
        raise CheckpointError(
            f"{path} is one of {count} parts, but is not named NAME-00001-of-{count:05}.gguf"
        )
    parts = [path.with_name(f"{match[1]}-{part:05}-of-{count:05}.gguf") for part in range(1, count + 1)]
    if missing := [part for part in parts if not part.is_file()]:
        raise CheckpointError(f"the model is in {count} parts, and {missing[0]} is missing")
    return [header if part == path else read_header(part) for part in parts]


def under(prefix: str, fields: Fields) -> dict[str, Any]:
    return {name.removeprefix(prefix): value for name, value in fields.items() if name.startswith(prefix)}


def common_config(shape: Fields, tokenizer_fields: Fields, tensors: dict[str, StoredTensor]) -> Config:
    """What all architectures have in common."""
    heads, tokens = shape["attention.head_count"], tokenizer_fields["tokens"]
    head_width = shape.get("attention.key_length", shape["embedding_length"] // heads)
    rotary_width = shape.get("rope.dimension_count", head_width)
    listed = [tokenizer_fields.get(f"{name}_token_id") for name in ("eos", "eot", "eom")]
    listed += tokenizer_fields.get("eos_token_ids", ())
    special = {token for token, kind in enumerate(tokenizer_fields.get("token_type", ())) if kind == CONTROL}
    return Config(
        layers=shape["block_count"] - shape.get("nextn_predict_layers", 0),
        width=shape["embedding_length"],
        mlp_width=shape.get("expert_feed_forward_length") or shape["feed_forward_length"],
        heads=heads,
        key_heads=shape.get("attention.head_count_kv", heads),
        head_width=head_width,
        vocabulary=len(tokens),
        context=shape["context_length"],
        end_of_text=end_tokens(listed, enumerate(tokens), special, len(tokens)),
        norm_epsilon=shape["attention.layer_norm_rms_epsilon"],
        rope=_rope(shape),
        tied=OUTPUT not in tensors,
        qkv_bias=any(name.endswith(".attn_q.bias") for name in tensors),
        qk_norm=any(name.endswith(".attn_q_norm.weight") for name in tensors),
        rotary_width=None if rotary_width == head_width else rotary_width,
    )


def _rope(shape: Fields) -> Rope:
    factor = shape.get("rope.scaling.factor") or shape.get("rope.scale_linear")
    kind = shape.get("rope.scaling.type", "linear")
    if kind not in ("none", "linear", "yarn"):
        raise unsupported(f"the rotary scaling {kind!r}")
    return Rope(shape.get("rope.freq_base", 10_000.0), (factor,) if factor and kind == "linear" else None)


def with_divisors(config: Config, tensor: StoredTensor) -> Config:
    if tensor.kind != "F32":
        raise unsupported(f"{ROPE_DIVISORS} in {tensor.kind}")
    if config.rope.scaling:
        raise unsupported(f"{ROPE_DIVISORS} beside another rotary scaling")
    [contents] = tensor.read(tensor.size_bytes)
    return replace(config, rope=Rope(config.rope.theta, struct.unpack(f"<{tensor.shape[0]}f", contents)))
