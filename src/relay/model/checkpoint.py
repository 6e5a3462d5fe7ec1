"""A model on disk: its shape, its tokenizer and its tensors' bytes, each read only when asked for."""

import copy
import hashlib
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from io import BufferedIOBase
from pathlib import Path

import msgspec
from msgspec.structs import replace
from tokenizers import Tokenizer

from relay.errors import UserError
from relay.model.adapters import refuse_adapter_in
from relay.model.config import INT8_HEAD_MULTIPLE, Config, KvCacheDtype
from relay.model.digests import Digests, tensor_digests
from relay.model.errors import CheckpointError, unsupported
from relay.model.gguf.file import model_name, only_gguf_in, read_gguf
from relay.model.hugging_face import read_folder, shards_of
from relay.model.quantization import QUANTIZATIONS
from relay.model.stored import KINDS, Extent, Source

__all__ = ["TOY", "Checkpoint", "CheckpointError", "Config", "open_checkpoint"]

TOY = Path(__file__).parent / "toy"
HUB_FOLDER = re.compile(r"/models--([^/]+?)--([^/]+)/snapshots/\w+$")
COMMIT = re.compile("[0-9a-f]{40}")
LFS_POINTER = b"version https://git-lfs"


class Checkpoint:
    def __init__(self, path: Path, source: Source, digests: Digests | None = None) -> None:
        self.path = path
        self.name = model_name(path)
        self.config = source.config
        self.tensors = source.tensors
        self.header_extents = source.header_extents
        self.chat_templates, self.generation = source.chat_templates, source.generation
        self.special_tokens, self.has_head = source.special_tokens, source.has_head
        # Called before tensors are read. A joiner, whose files have holes, sets it to fetch them.
        self.supply: Callable[[Sequence[Extent]], None] = lambda _: None
        # With no room on its disk, a joiner then opens them in memory.
        self.open_extent: Callable[[Extent], BufferedIOBase] = Extent.open
        # Like `supply`, but from any thread, and for tensors that may be wanted later.
        self.prefetch: Callable[[Sequence[Extent]], None] = lambda _: None
        # Called once they have been packed on disk. A joiner then makes holes of them again.
        self.release: Callable[[Sequence[Extent]], None] = lambda _: None
        self._source, self._digests = source, digests
        self._packed_tokenizer = b""
        self.quantization: str | None = None
        for name, shape in self.config.shapes.items():
            if self.tensors[name].shape != shape:
                raise CheckpointError(f"{name} in {path} is {self.tensors[name].shape}, not {shape}")
            if (shape[-1] if len(shape) > 1 else 1) % KINDS[self.tensors[name].kind].weights:
                raise CheckpointError(
                    f"the rows of {name} in {path} cannot be blocks of {self.tensors[name].kind}"
                )
        if digests is not None and digests.keys() != self.tensors.keys():
            raise CheckpointError(f"{path} has other tensors than the model that was expected")

    @property
    def title(self) -> str:
        """For messages. A folder from the Hub is named for its commit, which tells people nothing."""
        if cached := HUB_FOLDER.search(str(self.path)):
            return f"{cached[1]}/{cached[2]}"
        if COMMIT.fullmatch(self.name):  # A joiner's copy.
            return f"{self.config.weights / 1e6:,.0f}M@{self.name[:8]}"
        return self.name

    def quantized(self, quantization: str | None, kv_cache_dtype: KvCacheDtype = "auto") -> "Checkpoint":
        """As `--quantize` and `--kv-cache-dtype` serve it. Raises CheckpointError."""
        return self._with_rounded_weights(quantization).with_cache(kv_cache_dtype)

    def with_cache(self, kv_cache_dtype: KvCacheDtype) -> "Checkpoint":
        if kv_cache_dtype == self.config.kv_cache_dtype:
            return self
        if kv_cache_dtype == "int8" and not self.config.allows_int8_cache:
            raise CheckpointError(
                f"--kv-cache-dtype int8 needs heads whose width is a multiple of {INT8_HEAD_MULTIPLE}, "
                f"and {self.name}'s is {self.config.head_width}; leave the option out"
            )
        other = copy.copy(self)
        other.config = replace(self.config, kv_cache_dtype=kv_cache_dtype)
        return other

    def _with_rounded_weights(self, quantization: str | None) -> "Checkpoint":
        """With nothing to round, it is the same model."""
        rounded = QUANTIZATIONS[quantization](self.tensors) if quantization else {}
        if not rounded:
            return self
        other = copy.copy(self)
        other.tensors, other.quantization = self.tensors | rounded, quantization
        return other

    def tokenizer(self) -> Tokenizer:
        try:
            return self._source.tokenizer()
        except CheckpointError:
            raise
        except Exception as error:  # `tokenizers` raises nothing more particular.
            raise CheckpointError(f"cannot read the tokenizer in {self.path}: {error}") from error

    def tokenizer_json(self) -> str:
        """As it was when first asked for, and so as it is in the fingerprint, whatever befalls the file."""
        if not self._packed_tokenizer:
            self._packed_tokenizer = zlib.compress(self.tokenizer().to_str().encode(), level=1)
        return zlib.decompress(self._packed_tokenizer).decode()

    def extents(self, layers: range) -> list[Extent]:
        """With `header_extents`, all that a worker with these layers reads."""
        names = self.config.shapes_of(layers)
        return sorted({extent for name in names for extent in self.tensors[name].extents})

    def read(self, name: str) -> memoryview:
        """A tensor's bytes, checked against its digest. Raises CheckpointError."""
        [contents] = self.read_pieces(name, 1)
        return contents

    def read_pieces(self, name: str, count: int) -> Iterator[memoryview]:
        """Likewise, in equal pieces that overwrite each other. The check comes after the last."""
        tensor, digest = self.tensors[name], hashlib.sha256()
        self.supply(tensor.extents)
        try:
            for piece in tensor.read(tensor.size_bytes // count, self.open_extent):
                digest.update(piece)
                yield piece
        except OSError as error:
            raise CheckpointError(f"cannot read {name} from {self.path}: {error.strerror}") from error
        if digest.hexdigest() != self.digests()[name]:
            raise CheckpointError(f"{name} in {self.path} is damaged, or has changed since it was opened")

    def digests(self) -> Digests:
        """Each tensor's SHA-256. Unless they were given or cached, this reads the whole model."""
        if self._digests is None:
            self._digests = tensor_digests(self._source.tensors)
        return self._digests

    def digest(self) -> str:
        """A short name for the weights and the configuration together, as they are stored."""
        stored = self._source.tensors
        tensors = [(name, stored[name].kind, self.digests()[name]) for name in sorted(stored)]
        return hashlib.sha256(msgspec.json.encode((self._source.config.as_stated(), tensors))).hexdigest()[
            :16
        ]

    def loaded_digest(self) -> str:
        """Likewise as they are loaded, which decides the tokens."""
        cache = self.config.kv_cache_dtype
        return "+".join(
            filter(None, (self.digest(), self.quantization, "" if cache == "auto" else f"kv_{cache}"))
        )


def open_checkpoint(path: Path | None = None, digests: Digests | None = None) -> Checkpoint:
    """Open a Hugging Face folder or a GGUF file; by default the toy. Raises CheckpointError.

    Given another copy's `digests`, the files may have holes in place of the tensors that are never read.
    """
    path = TOY if path is None else path.expanduser().absolute()
    with reading(path):
        if path.is_dir():
            refuse_adapter_in(path)
        path = model_in(path)
        return Checkpoint(path, _read(path), digests)


def model_in(path: Path) -> Path:
    """The path itself, or the GGUF file that is all of a folder's weights."""
    if not path.is_dir() or ((path / "config.json").exists() and any(path.glob("*.safetensors"))):
        return path
    return only_gguf_in(path) or path


@contextmanager
def reading(path: Path) -> Iterator[None]:
    """Whatever goes wrong with a stranger's files becomes a CheckpointError."""
    if not path.exists():
        raise CheckpointError(f"there is no model at {path}")
    try:
        yield
    except CheckpointError:
        raise
    except UserError as error:
        raise CheckpointError(str(error)) from None
    except OSError as error:
        raise CheckpointError(f"cannot read {error.filename or path}: {error.strerror}") from None
    except Exception as error:  # A field of the wrong type can raise almost anything.
        raise CheckpointError(f"the model at {path} has a file that breaks its format: {error}") from error


def _read(path: Path) -> Source:
    shards = shards_of(path) if path.is_dir() else []
    for each in path.iterdir() if path.is_dir() else [path]:
        if each == path or each.name in shards or each.name == "tokenizer.json":
            _refuse_pointer(each)
    if path.is_dir():
        return read_folder(path)
    with path.open("rb") as file:
        if file.read(4) != b"GGUF":
            raise unsupported(f"the file {path.name}")
    return read_gguf(path)


def _refuse_pointer(file: Path) -> None:
    """A clone made without Git LFS has a few lines of text in place of each large file."""
    with file.open("rb") as stream:
        if stream.read(len(LFS_POINTER)) == LFS_POINTER:
            raise CheckpointError(
                f"{file} is a Git LFS pointer, not the file itself: run `git lfs pull` there"
            )
