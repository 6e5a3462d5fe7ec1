"""A model as far as its `config.json` or its GGUF header tells: shapes and types, and no weights."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from relay.model.checkpoint import Checkpoint, model_in, open_checkpoint, reading
from relay.model.config import EMBEDDING, OUTPUT, Config
from relay.model.errors import unsupported
from relay.model.gguf.file import read_gguf
from relay.model.hugging_face import read_config, shards_of, stated_kinds
from relay.model.stored import INT8, KINDS, Extent, Source, StoredTensor
from relay.system.user_files import read_json

CONFIG = "config.json"
LABEL = "hf_quant_config.json"  # NVIDIA's tool may name the weights' type only there.


def open_outline(path: Path) -> Checkpoint:
    """A GGUF file, which may end after its header; a `config.json`; or a folder. Raises CheckpointError."""
    with reading(path := path.expanduser().absolute()):
        path = model_in(path)
        if path.suffix == ".json":
            return _from_config(path)
        if not path.is_dir():
            return Checkpoint(path, read_gguf(path, has_weights=False))
        if all((path / shard).is_file() for shard in shards_of(path)):
            return open_checkpoint(path)
        return _from_config(path / CONFIG)


def _from_config(file: Path) -> Checkpoint:
    if not (fields := read_json(file)):
        raise unsupported(f"{file.parent}, which has no {file.name},")
    label = read_json(file.with_name(LABEL)).get("quantization", {}) if file.name == CONFIG else {}
    if label.get("quant_algo") and not fields.get("quantization_config"):
        fields["quantization_config"] = {"quant_algo": label["quant_algo"]}
    config, kinds = read_config(fields, ()), stated_kinds(fields)

    def kind_of(name: str, shape: tuple[int, ...]) -> str:
        is_plain = len(shape) == 1 or name in (EMBEDDING, OUTPUT) or "_inp" in name
        return kinds.plain if is_plain else kinds.experts if "_exps" in name else kinds.matrices

    named = file.parent if file.name == CONFIG else file.with_suffix("")
    return Checkpoint(named, shapes_alone(config, kind_of, file))


def shapes_alone(config: Config, kind_of: Callable[[str, tuple[int, ...]], str], file: Path) -> Source:
    """Tensors of these types, which take the room that they would in a file, but are not in it."""
    tensors = {}
    for name, shape in config.shapes.items():
        is_rotated = (kind := kind_of(name, shape)) == INT8
        kind = "BF16" if is_rotated else kind
        size_bytes = math.prod(shape) // KINDS[kind].weights * KINDS[kind].size_bytes
        tensors[name] = StoredTensor(kind, shape, (Extent(file, 0, size_bytes),), rotated=is_rotated)
    return Source(config, tensors, (), _no_tokenizer, {}, {})


def _no_tokenizer() -> NoReturn:
    raise LookupError("a model of shapes alone has no tokenizer")
