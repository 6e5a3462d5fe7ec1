"""A model on disk: its shape, its tokenizer and its tensors, each read only when asked for.

Gateways import this module, so it must not import Numba.
"""

import hashlib
from pathlib import Path

import msgspec
from tokenizers import Tokenizer

from relay.backend.interface import Floats
from relay.model.config import CheckpointError, Config, slot_bytes, unsupported
from relay.model.hugging_face import read_folder
from relay.model.random_model import write_random_checkpoint
from relay.model.source import Source

__all__ = [
    "TOY",
    "Checkpoint",
    "CheckpointError",
    "Config",
    "open_checkpoint",
    "slot_bytes",
    "write_random_checkpoint",
]

TOY = Path(__file__).parent / "toy"


class Checkpoint:
    def __init__(self, path: Path, source: Source) -> None:
        self.path = path
        self.name = path.name.removesuffix(".gguf")
        self.config = source.config
        self.chat_template = source.chat_template
        self.special_tokens = source.special_tokens
        self._source = source
        self._shapes = source.config.shapes

    def tokenizer(self) -> Tokenizer:
        return self._source.tokenizer()

    def tensor(self, name: str) -> Floats:
        """Read one of `config.shapes`."""
        tensor = self._source.tensor(name)
        if tensor.shape != self._shapes[name]:
            raise CheckpointError(f"{name} in {self.path} is {tensor.shape}, not {self._shapes[name]}")
        return tensor

    def embedding(self) -> Floats:
        return self.tensor("model.embed_tokens.weight")

    def output_matrix(self) -> Floats:
        return self.embedding() if self.config.tied else self.tensor("lm_head.weight")

    def output_gains(self) -> Floats:
        return self.tensor("model.norm.weight")

    def digest(self) -> str:
        """Names the weights and the shape. It streams through the files, holding none in memory."""
        digest = hashlib.sha256(msgspec.json.encode(self.config))
        for file in self._source.weight_files:
            with file.open("rb") as stream:
                digest.update(hashlib.file_digest(stream, "sha256").digest())
        return digest.hexdigest()[:16]

    def fingerprint(self) -> str:
        """`weights-arithmetic`: two workers that show the same one compute the same bits."""
        from relay.backend.probe import probe_arithmetic  # It needs Numba.

        return f"{self.digest()}-{probe_arithmetic()}"


def open_checkpoint(path: Path | None = None) -> Checkpoint:
    """Open a Hugging Face folder or a GGUF file; by default the toy. Raises CheckpointError."""
    path = TOY if path is None else path.expanduser().absolute()
    if not path.exists():
        raise CheckpointError(f"there is no model at {path}")
    try:
        return Checkpoint(path, _read(path))
    except CheckpointError:
        raise
    except (OSError, ValueError, LookupError) as error:
        raise CheckpointError(f"cannot read the model at {path}: {error!r}") from error


def _read(path: Path) -> Source:
    if path.is_dir():
        return read_folder(path)
    with path.open("rb") as file:
        if file.read(4) != b"GGUF":
            raise unsupported(f"the file {path.name}")
    from relay.model.gguf_file import read_gguf  # Slow to import, and most nodes never need it.

    return read_gguf(path)
