"""A range of a checkpoint's layers on the CPU, with their cache: Relay's own implementation of `Layers`."""

from collections.abc import Callable, Sequence
from functools import cached_property

import numpy as np

from relay.backend.interface import Draw, Floats, Ints, Logprobs, Rows
from relay.backend.kernels.dense import pack
from relay.backend.kernels.forward import Weights, forward
from relay.backend.kernels.jit import aligned
from relay.backend.kernels.thread_pool import set_threads, threads
from relay.backend.kv_cache import PagedCache
from relay.backend.rotary import rotary_table
from relay.backend.sampler import Sampler
from relay.model.checkpoint import Checkpoint

__all__ = ["LayerRange", "set_threads", "warm"]


class LayerRange:
    """See `Layers` for what each method promises.

    The cache's planes from `count` on are the `extra_planes`, for a drafter to write and attend over.
    """

    def __init__(
        self,
        checkpoint: Checkpoint,
        layers: range,
        capacity_slots: int,
        *,
        extra_planes: int = 0,
        poison: bool = False,
    ) -> None:
        config = checkpoint.config
        assert 0 <= layers.start < layers.stop <= config.layers and layers.step == 1, layers
        self.checkpoint, self.layers = checkpoint, layers
        self.count, self.width = len(layers), config.width
        self.vocabulary, self.context = config.vocabulary, config.context
        self.weights = _load_weights(checkpoint, layers)
        self.cache = PagedCache(config, len(layers) + extra_planes, capacity_slots, poison)
        # The ends of the model need these, and must not wait for the disk in their first step.
        if layers.start == 0:
            self.embedding = checkpoint.embedding()
        if layers.stop == config.layers:
            self.sampler = Sampler(checkpoint)

    @cached_property
    def embedding(self) -> Floats:
        return self.checkpoint.embedding()

    @cached_property
    def sampler(self) -> Sampler:
        return Sampler(self.checkpoint)

    @property
    def capacity_pages(self) -> int:
        return self.cache.pool.capacity

    @property
    def used_pages(self) -> int:
        return self.cache.pool.used

    def open(self, limit_slots: int, keys: Sequence[bytes]) -> tuple[int, int]:
        return self.cache.open(limit_slots, keys)

    def close(self, sequence: int) -> None:
        self.cache.close(sequence)

    def embed(self, tokens: Ints) -> Floats:
        return self.embedding.take(tokens, axis=0)

    def run(self, rows: Rows, states: Floats) -> Floats:
        rows = kernel_rows(rows)
        assert states.shape == (len(rows.slots), self.width), states.shape
        outputs = np.array(states, np.float32, order="C")
        self.cache.reach(rows)
        forward(self.weights, self.cache.slots, rows, outputs, threads())
        return outputs

    def recall(self, sequence: int, start: int, stop: int) -> Floats:
        return self.cache.recall(sequence, start, stop)

    def rewind(self, sequence: int, length: int, moved: Sequence[int]) -> None:
        self.cache.rewind(sequence, length, moved)

    def seal(self, sequence: int, first_page: int, keys: Sequence[bytes]) -> None:
        self.cache.seal(sequence, first_page, keys)

    def forget(self, keys: Sequence[bytes]) -> None:
        for key in keys:
            self.cache.pool.forget(key)

    def export_pages(self, keys: Sequence[bytes]) -> tuple[list[bytes], bytes]:
        return self.cache.export_pages(keys)

    def import_pages(self, keys: Sequence[bytes], contents: bytes) -> None:
        self.cache.import_pages(keys, contents)

    def sample(self, states: Floats, draws: Sequence[Draw]) -> tuple[list[int], list[Logprobs | None]]:
        return self.sampler.sample(states, draws)


def kernel_rows(rows: Rows) -> Rows:
    """A copy in the one form that kernels are compiled for. A read-only array would compile them anew."""
    columns = np.array(rows, np.int32)
    return Rows(columns[0], columns[1], columns[2])


def warm() -> None:
    """Load every kernel now, compiling them the first time, so that no step waits for that."""
    from relay.backend.probe import probe_arithmetic  # It imports this module.

    probe_arithmetic()


def _load_weights(checkpoint: Checkpoint, layers: range) -> Weights:
    config = checkpoint.config

    def stack(arrange: Callable[[Floats], Floats], *names: str) -> Floats:
        """Join the named tensors of each layer. Only one layer's are in memory twice."""
        stacked = None
        for index, layer in enumerate(layers):
            tensors = [checkpoint.tensor(f"model.layers.{layer}.{name}") for name in names]
            joined = arrange(np.concatenate(tensors))
            stacked = aligned(len(layers), *joined.shape) if stacked is None else stacked
            stacked[index] = joined
        assert stacked is not None
        return stacked

    no_bias = np.zeros((len(layers), 1, config.heads * config.head_width + 2 * config.key_width), np.float32)
    biases = [f"self_attn.{name}_proj.bias" for name in "qkv"]
    return Weights(
        epsilon=config.norm_epsilon,
        rotary=rotary_table(config),
        attention_gains=stack(np.asarray, "input_layernorm.weight"),
        qkv=stack(pack, *(f"self_attn.{name}_proj.weight" for name in "qkv")),
        qkv_bias=stack(np.atleast_2d, *biases) if config.qkv_bias else no_bias,
        attention_out=stack(pack, "self_attn.o_proj.weight"),
        mlp_gains=stack(np.asarray, "post_attention_layernorm.weight"),
        gate_up=stack(pack, "mlp.gate_proj.weight", "mlp.up_proj.weight"),
        down=stack(pack, "mlp.down_proj.weight"),
    )
