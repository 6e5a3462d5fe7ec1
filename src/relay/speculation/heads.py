"""A model's drafters on disk: one safetensors file, which names the weights it was fitted to."""

from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save_file

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint, CheckpointError
from relay.speculation.early import Early
from relay.speculation.interface import MAX_PLANES, Drafter, Hints, LateHead
from relay.speculation.late import Late
from relay.speculation.parts import Tensors, count_weights, under
from relay.speculation.shape import Shape

FILE_NAME = "heads.safetensors"


class _Label(msgspec.Struct, frozen=True):
    model: str  # The checkpoint's digest.
    shape: Shape


@dataclass(frozen=True, slots=True)
class Heads:
    shape: Shape
    tensors: Tensors

    @property
    def early_layers(self) -> int:
        """The early head reads the output of this many layers."""
        return self.shape.early_layers

    @property
    def planes(self) -> int:
        """The `extra_planes` that the early head's layers need."""
        return MAX_PLANES if self.shape.hindsight else 1

    @property
    def weights(self) -> int:
        return count_weights(self.tensors)

    def early(self, layers: LayerRange) -> Drafter:
        """Its kernels are loaded by the time it returns. That borrows a page of the cache."""
        assert layers.layers == range(self.early_layers), (layers.layers, self.early_layers)
        assert layers.cache.slots.planes.shape[1] == self.planes
        head = Early(under(self.tensors, "early"), self.shape, layers)
        sequence, _ = layers.open(PAGE_SLOTS, [])
        zero = np.zeros(1, np.int32)
        rows = Rows(zero + sequence, zero, zero + 1)
        states = layers.run(rows, layers.embed(zero))
        head.skip(rows)
        head.note(rows, zero, states)
        head.absorb(zero[:0], zero[:0], b"")
        head.draft(rows, zero, states, Hints(zero, zero), [Draw(Sampling(seed=0), 1)])
        layers.close(sequence)
        return head

    def late(self, layers: LayerRange) -> LateHead:
        """Its kernels are loaded by the time it returns."""
        head = Late(under(self.tensors, "late"), self.shape, layers)
        states = np.zeros((1, layers.width), np.float32)
        head.draft(states, np.zeros(1, np.int32), [Draw(Sampling(seed=0), 1)])
        head.feedback(states)
        return head

    def save(self, checkpoint: Checkpoint, path: Path) -> None:
        label = msgspec.json.encode(_Label(checkpoint.digest(), self.shape)).decode()
        save_file(
            {name: tensor.astype(np.float16) for name, tensor in self.tensors.items()}, path, {"relay": label}
        )


def default_path(checkpoint: Checkpoint) -> Path:
    """A GGUF file's heads bear its name, since several models may share its folder."""
    path = checkpoint.path
    return path / FILE_NAME if path.is_dir() else path.with_name(f"{checkpoint.name}.{FILE_NAME}")


def load_heads(checkpoint: Checkpoint, path: Path | None = None) -> Heads | None:
    """By default those beside the checkpoint, if there are any. Raises CheckpointError."""
    if path is None and not (path := default_path(checkpoint)).exists():
        return None
    try:
        with safe_open(path, "numpy") as file:
            label = msgspec.json.decode((file.metadata() or {})["relay"], type=_Label)
            tensors = {name: file.get_tensor(name).astype(np.float32) for name in file.keys()}  # noqa: SIM118
    except (OSError, SafetensorError, KeyError, msgspec.DecodeError) as error:
        raise CheckpointError(f"cannot read the drafters at {path}: {error!r}") from error
    if label.model != checkpoint.digest():
        raise CheckpointError(
            f"{path} was fitted to other weights than {checkpoint.name}: run `relay distill`"
        )
    return Heads(label.shape, tensors)
