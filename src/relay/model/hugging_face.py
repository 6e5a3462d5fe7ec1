"""Reads a checkpoint folder in Hugging Face's layout, sharded or not."""

import json
import math
import os
from pathlib import Path
from typing import Any

import numpy as np
from tokenizers import Tokenizer

from relay.backend.interface import Floats
from relay.model.config import CheckpointError, from_hugging_face, unsupported
from relay.model.source import Source

SPECIAL_TOKENS = ("bos_token", "eos_token", "pad_token", "unk_token")
STORED_AS = {"F32": "<f4", "F16": "<f2", "BF16": "<u2"}
MAX_HEADER_BYTES = 100 * 2**20


def read_folder(folder: Path) -> Source:
    fields, tokenizer_fields = _json(folder / "config.json"), _json(folder / "tokenizer_config.json")
    if not fields:
        raise unsupported(f"{folder}, which has no config.json,")
    config = from_hugging_face(fields, _end_of_text(fields, _json(folder / "generation_config.json")))
    shards = _json(folder / "model.safetensors.index.json").get("weight_map", {})
    files = tuple(folder / name for name in sorted(set(shards.values())) or ["model.safetensors"])
    for needed in (*files, folder / "tokenizer.json"):
        if not needed.is_file():
            raise unsupported(f"{folder}, which has no {needed.name},")
    return Source(
        config,
        files,
        lambda name: _tensor(folder / shards.get(name, files[0].name), name),
        lambda: _tokenizer(folder / "tokenizer.json"),
        _chat_template(folder, tokenizer_fields),
        {name: _token_text(tokenizer_fields[name]) for name in SPECIAL_TOKENS if tokenizer_fields.get(name)},
    )


def _json(file: Path) -> dict[str, Any]:
    return dict(json.loads(file.read_bytes())) if file.is_file() else {}


def _tokenizer(file: Path) -> Tokenizer:
    tokenizer = Tokenizer.from_file(str(file))
    # A fine-tuned model's file may keep these from its training. They would change a prompt in silence.
    tokenizer.no_truncation()
    tokenizer.no_padding()
    return tokenizer


def _tensor(file: Path, name: str) -> Floats:
    """The safetensors library reads bfloat16 only through `ml_dtypes`, which takes a second to import."""
    try:
        with file.open("rb") as stream:
            header_bytes = int.from_bytes(stream.read(8), "little")
            entry = json.loads(stream.read(min(header_bytes, MAX_HEADER_BYTES)))[name]
            stream.seek(entry["data_offsets"][0], os.SEEK_CUR)
            stored = np.fromfile(stream, STORED_AS[entry["dtype"]], math.prod(entry["shape"]))
        if entry["dtype"] == "BF16":
            stored = (stored.astype(np.uint32) << 16).view(np.float32)
        return np.asarray(stored, np.float32).reshape(entry["shape"])
    except (OSError, ValueError, KeyError) as error:
        raise CheckpointError(f"cannot read {name} from {file}: {error!r}") from error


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
