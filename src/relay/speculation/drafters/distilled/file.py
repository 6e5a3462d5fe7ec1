"""A model's drafter on disk: one safetensors file, which names the weights that it was fitted to.

`Shape.tensors` is the one list of a drafter's weights. Training builds its parameters from it, and loading
checks a file against it, since the kernels that will index those tensors check nothing.
"""

import itertools
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save

from relay.backend.drafter_slots import HEAD_WIDTH, QUERIES_A_HEAD, attention_heads
from relay.backend.work import CACHED_BYTE, DRAWN_LOGIT, INT8_WEIGHT, is_tiny, layer_work
from relay.model.checkpoint import Checkpoint, CheckpointError, Config
from relay.system.durable import replacing

FILE_NAME = "drafter.safetensors"
WEIGHT_LIMIT = 0.15  # Of the model's weights, tables included.
READOUT_TOKENS = 8192  # Twice as many hit no more: a rare token that can be foreseen is a hint.

# Attention looks back over a sliding window. Half of a head's key comes from the row, and half from its
# parent.
WINDOW = 256
CORRECTION_WINDOW = 512  # In slots, give or take a page.
EPSILON = 1e-5
# In radians a position. Each half of a head is rotated by itself, as two runs of this many columns.
ROTARY_SPEEDS = 10_000.0 ** -np.linspace(0, 1, HEAD_WIDTH // 4, endpoint=False)

# The *knobs*: numbers that the network outputs for each row, to steer its residual correction.
KNOBS = 4
GATE = 0  # The log-odds of how much of the correction to take.
SHARPEN, MAX_LOG_SHARPNESS = 1, 4.0  # The logarithm of the score of a key that is just like its own.
NOTHING = 2  # How alike a key must be to weigh as much as making no correction.
RECENCY = 3  # A key's weight falls as its age to this power.

# N-gram matches are classed by length. Each of these begins a class; class 0 is no match.
MATCH_STARTS = (1, 2, 3, 4, 5, 6, 8, 12, 16, 24, 32)

Size = Annotated[int, Meta(ge=1, lt=2**24)]
Tensors = dict[str, NDArray[np.float32]]


def match_classes(lengths: NDArray[np.int32]) -> NDArray[np.int64]:
    return np.searchsorted(MATCH_STARTS, lengths, "right")


class Shape(Struct, frozen=True):
    first_layers: Size  # It was fitted to the output of this many layers, so the planner prefers them.
    mlps: Annotated[tuple[Size, ...], Meta(min_length=1)]  # The width of each block's MLP.
    readout_tokens: Size  # It drafts only this many of the most frequent tokens, and recent n-gram hints.
    coded_tokens: Size  # This many have a narrow code of their own,
    code_width: Size
    wide_tokens: Size  # and this many a full row and a gate as well.

    def tensors(self, config: Config) -> dict[str, tuple[int, ...]]:
        """A matrix is `(outputs, inputs)`. A table's rows are looked up; its last is for all other tokens."""
        width, heads, matches = config.width, attention_heads(config), len(MATCH_STARTS) + 1
        queries = heads * QUERIES_A_HEAD
        vectors = "input_scale token_gain state_gain boost final_scale output_gain"
        shapes = {
            "table.code": (self.coded_tokens + 1, self.code_width),
            "table.wide": (self.wide_tokens + 1, 2 * width),
            "table.match": (matches, 2 * width),
            "table.boost": (matches, 1),
            **dict.fromkeys(vectors.split(), (width,)),
            "widen": (width, self.code_width),
            "note": (2 * heads * HEAD_WIDTH, width),
            **{f"correction.{name}_gain": (width,) for name in ("key", "draft", "error")},
            "correction.knobs": (KNOBS, width),
            "correction.knobs_bias": (KNOBS,),
        }
        for block, mlp in enumerate(self.mlps):
            shapes[f"block{block}.query"] = queries * HEAD_WIDTH, width
            shapes[f"block{block}.gate"] = queries, width
            shapes[f"block{block}.out"] = width, queries * HEAD_WIDTH
            shapes[f"block{block}.up"] = mlp, width
            shapes[f"block{block}.up_bias"] = (mlp,)
            shapes[f"block{block}.down"] = width, mlp
        return shapes

    def weights(self, config: Config) -> int:
        """All that the file holds, the list of tokens included."""
        return sum(map(math.prod, self.tensors(config).values())) + self.readout_tokens

    def run_weights(self, config: Config) -> tuple[int, int]:
        """Those that noting a row runs, and drafting after it. Only one row of a table is run."""
        shapes = self.tensors(config).items()
        run = {name: size[-1] if name.startswith("table.") else math.prod(size) for name, size in shapes}
        inputs = run["input_scale"] + run["token_gain"]  # Both passes run these.
        return run["note"] + inputs, sum(run.values()) - run["note"]

    def draft_work(self, config: Config) -> float:
        """In the units of `backend.work`: its weights, its attention, and its readout."""
        attended_bytes = len(self.mlps) * attention_heads(config) * WINDOW * 4 * HEAD_WIDTH
        readout = self.readout_tokens * (config.width * INT8_WEIGHT + DRAWN_LOGIT)
        return self.run_weights(config)[1] * INT8_WEIGHT + attended_bytes * CACHED_BYTE + readout


def roomy_shape(config: Config, first_layers: int) -> Shape:
    """For any model that is large enough to keep it within `WEIGHT_LIMIT`."""
    readout = min(config.vocabulary, READOUT_TOKENS)
    return Shape(first_layers, (min(2 * config.width, 1536),), readout, readout, 64, 512)


class Shares(NamedTuple):
    """The drafter's costs, each as a share of one model layer's."""

    note: float  # To note a row.
    draft: float  # To draft after a row.


class Label(Struct, frozen=True):
    model: str  # The checkpoint's digest.
    shape: Shape
    hit_rate: float  # Of its first choice, on samples that it was not trained on.
    minutes: float  # That distilling took.

    def describe(self, first_layers: int | None = None) -> str:
        """For people, given how many layers the first stage has."""
        fitted = self.shape.first_layers
        text = f"distilled for {self.minutes:.3g} minutes, hit rate {self.hit_rate:.2f}"
        if first_layers in (None, fitted):
            return text
        return f"{text} after {fitted} layers, but the first stage has {first_layers}"


@dataclass(frozen=True, slots=True)
class DrafterFile:
    label: Label
    tokens: NDArray[np.int32]  # Those of the readout, most frequent first. Tables follow this order.
    tensors: Tensors

    def shares(self, model: Checkpoint) -> Shares:
        """A tiny model runs under the testbed's modelled cost, which goes by the layers' weights alone."""
        config, shape = model.config, self.label.shape
        note, draft = shape.run_weights(config)
        if is_tiny(config):
            return Shares(note / config.layer_weights, draft / config.layer_weights)
        return Shares(note * INT8_WEIGHT / layer_work(model), shape.draft_work(config) / layer_work(model))

    def save(self, path: Path) -> None:
        """Atomically, since a running worker may be watching the path."""
        contents: dict[str, NDArray[Any]] = {
            name: tensor.astype(np.float16) for name, tensor in self.tensors.items()
        }
        label = {"relay": msgspec.json.encode(self.label).decode()}
        with replacing(path, 0o644) as file:
            file.write(save({**contents, "tokens": self.tokens}, label))


def is_drafter(path: Path) -> bool:
    """Whether `relay distill` made it, for whichever model."""
    try:
        with safe_open(path, "numpy") as file:
            return "relay" in (file.metadata() or {})
    except SafetensorError:
        return False


def unused_name_beside(path: Path) -> Path:
    names = (path.with_name(f"{path.name}.{number}") for number in itertools.count(1))
    return next(name for name in names if not (name.exists() or name.is_symlink()))


def keep_copy(path: Path) -> Path:
    """A drafter can cost days. Returns where the copy is."""
    with replacing(copy := unused_name_beside(path), 0o644) as file:
        file.write(path.read_bytes())
    return copy


def default_path(checkpoint: Checkpoint) -> Path:
    """A GGUF file's drafter bears its name, since several models may share its folder."""
    path = checkpoint.path
    return path / FILE_NAME if path.is_dir() else path.with_name(f"{checkpoint.name}.{FILE_NAME}")


def read_drafter(checkpoint: Checkpoint, path: Path | None = None) -> DrafterFile | None:
    """By default the one beside the checkpoint. None if there is no such file. Raises CheckpointError."""
    if not (path := path or default_path(checkpoint)).exists():
        return None
    try:
        with safe_open(path, "numpy") as file:
            label = msgspec.json.decode((file.metadata() or {})["relay"], type=Label)
            tensors = {name: file.get_tensor(name) for name in label.shape.tensors(checkpoint.config)}
            tokens = file.get_tensor("tokens").astype(np.int32)
    except (OSError, SafetensorError, KeyError, TypeError, msgspec.DecodeError) as error:
        raise CheckpointError(f"cannot read the drafter at {path}: {error!r}") from error
    if label.model != checkpoint.digest():
        raise CheckpointError(f"{path} was fitted to other weights than {checkpoint.name}'s")
    drafter = DrafterFile(
        label, tokens, {name: tensor.astype(np.float32) for name, tensor in tensors.items()}
    )
    if not _is_sound(drafter, checkpoint.config):
        raise CheckpointError(f"the drafter at {path} is damaged")
    return drafter


def fitted_layers(checkpoint: Checkpoint, path: Path | None) -> int | None:
    """How many layers the drafter would like on the first stage. None if there is no good drafter."""
    try:
        drafter = read_drafter(checkpoint, path)
    except CheckpointError:
        return None  # Workers say why.
    return drafter.label.shape.first_layers if drafter else None


def _is_sound(drafter: DrafterFile, config: Config) -> bool:
    shape, tokens = drafter.label.shape, drafter.tokens
    return (
        shape.first_layers < config.layers
        and {name: tensor.shape for name, tensor in drafter.tensors.items()} == shape.tensors(config)
        and all(np.isfinite(tensor).all() for tensor in drafter.tensors.values())
        and tokens.shape == np.unique(tokens).shape == (shape.readout_tokens,)
        and 0 <= tokens.min() <= tokens.max() < config.vocabulary
    )
