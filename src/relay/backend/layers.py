"""A range of a checkpoint's layers on the CPU, with their cache: Relay's own implementation of `Layers`."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property

import numpy as np

from relay.backend import wire_rows
from relay.backend.cache.hybrid_cache import HybridCache
from relay.backend.cache.kv_cache import PagedCache
from relay.backend.cache.window_cache import WindowCache
from relay.backend.feedback import encode_taps
from relay.backend.footprint import efficient_rows, max_sequences, number_bytes, row_bytes
from relay.backend.formats import Bytes
from relay.backend.interface import PAGE_SLOTS, Draw, Floats, Ints, Logprobs, Rows
from relay.backend.kernels.forward import Step, forward, new_scratch
from relay.backend.kernels.thread_pool import set_threads, threads
from relay.backend.memory import keep_scratch_between_steps
from relay.backend.recurrent_plan import NO_RECURRENCE
from relay.backend.rotary import rotary
from relay.backend.sampler import Sampler
from relay.backend.tensors import Table, embedding_scale
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.backend.weights import load_weights
from relay.model.checkpoint import Checkpoint
from relay.model.config import EMBEDDING, Config

__all__ = ["LayerRange", "set_threads"]

MAX_ROWS_AT_ONCE = 512  # This bounds a step's scratch memory. More would be no faster.
_DOUBLING_SLOTS = 1024  # Attention over this many is taken to double a row's cost. It seldom does.


class LayerRange:
    """See `Layers` for what each method promises.

    If it is `for_drafter`, each slot of its KV cache has room for a drafter's memory too, or with
    `sketches_only` for retrieval's alone. Of the `taps`, it keeps those that are its own. A drafter's own
    layers have no ends: no embedding, and no sampler.
    """

    def __init__(
        self,
        checkpoint: Checkpoint,
        layers: range,
        capacity_slots: int,
        *,
        for_drafter: bool = False,
        sketches_only: bool = False,
        taps: Sequence[int] = (),
        has_ends: bool = True,
        # Fills freed slots with NaN, so that a stale read fails a test at once. Neither its finds nor its
        # cost were measured, and it has no journal entry. Off because it writes every freed page. Turn it on
        # in tests, as the simulator does.
        poison: bool = False,
        processor: Processor = NATIVE,
    ) -> None:
        config = checkpoint.config
        assert 0 <= layers.start < layers.stop <= config.layers and layers.step == 1, layers
        assert for_drafter or not sketches_only
        self.checkpoint, self.layers, self.for_drafter = checkpoint, layers, for_drafter
        self.count, self.width = len(layers), config.width
        self.vocabulary, self.context = config.vocabulary, config.context
        self.row_bytes, self._number_bytes = row_bytes(config), number_bytes(config)
        self.efficient_rows, self.is_recurrent = efficient_rows(config), bool(config.recurrent_layers)
        self.taps = tuple(layer for layer in layers if layer in taps)
        self._kept = list(dict.fromkeys([layers[-1], *self.taps]))
        self.weights, self._matrices = load_weights(checkpoint, layers, self._kept, processor)
        cache = _kind_of_cache(config, layers)
        self.cache = cache(
            config, layers, for_drafter, capacity_slots, poison, len(self._kept), sketches_only
        )
        self.page_bytes = self.cache.page_bytes
        self.max_sequences = max_sequences(config, capacity_slots)
        self._rotaries = {rotary(config, (owner or config).rope) for owner in (config, config.window)}
        self._processor, self._scratch = processor, new_scratch(self.weights, 1, self.width)
        self.rerun_rows = 0  # Those that were run again, for a recurrent state that had been lost.
        self.running_rows = 0.0
        keep_scratch_between_steps()
        # The ends of the model need these, and must not wait for the disk in their first step.
        if has_ends and layers.start == 0:
            _ = self._embedding
        if has_ends and layers.stop == config.layers:
            _ = self.sampler

    @cached_property
    def _embedding(self) -> Table:
        return Table(self.checkpoint, EMBEDDING, embedding_scale(self.checkpoint))

    @cached_property
    def sampler(self) -> Sampler:
        return Sampler(self.checkpoint, self._processor)

    @property
    def capacity_pages(self) -> int:
        return self.cache.pool.capacity

    @property
    def used_pages(self) -> int:
        return self.cache.pool.used

    def sequences_in(self, capacity_pages: int) -> int:
        return max_sequences(self.checkpoint.config, capacity_pages * PAGE_SLOTS)

    def open(self, limit_slots: int, keys: Sequence[bytes]) -> tuple[int, int]:
        return self.cache.open(limit_slots, keys)

    def close(self, sequence: int) -> None:
        self.cache.close(sequence)

    def embed(self, tokens: Ints) -> Floats:
        return self._embedding[tokens]

    def encode_rows(self, states: Floats) -> bytes:
        return wire_rows.encode(states, self._number_bytes)

    def decode_rows(self, encoded: bytes) -> Floats:
        return wire_rows.decode(
            np.frombuffer(encoded, np.uint8).reshape(-1, self.row_bytes), self._number_bytes
        )

    def settle(self, sequence: int, slot: int) -> None:
        self.cache.settle(sequence, slot)

    def resumable(self, sequence: int, length: int) -> int:
        return self.cache.resumable(sequence, length)

    def conclude(self, sequence: int, length: int) -> None:
        if isinstance(self.cache, HybridCache) and (due := self.cache.last_due(sequence, length)):
            self.settle(sequence, length)
            self.run(*due)

    def run(self, rows: Rows, states: Floats, mixer_input: Floats | None = None) -> Floats:
        x = np.array(states, np.float32, order="C")
        for _ in self._run(rows, x, _no_input(x) if mixer_input is None else mixer_input, self.count):
            pass
        return x

    def run_by_layer(self, rows: Rows, x: Floats) -> Iterator[float]:
        return self._run(rows, x, _no_input(x), 1)

    def _run(self, rows: Rows, x: Floats, mixer_input: Floats, stride: int) -> Iterator[float]:
        rows = kernel_rows(rows)
        assert x.shape == (len(rows.slots), self.width), x.shape
        self.cache.reach(rows)
        for table in self._rotaries:
            table.reach(self.cache.furthest_slot)
        parts = -(-len(x) // MAX_ROWS_AT_ONCE)
        for part in range(parts):
            some = slice(part * len(x) // parts, (part + 1) * len(x) // parts)
            own = Rows(rows.sequences[some], rows.slots[some], rows.parent_offsets[some])
            for layers in self._run_part(own, x[some], mixer_input[some], stride):
                yield (part + layers / self.count) / parts

    def _run_part(self, rows: Rows, out: Floats, mixer_input: Floats, stride: int) -> Iterator[int]:
        """Yields how many layers are done, after each `stride` of them."""
        x, recurrence, cache = out, NO_RECURRENCE, self.cache
        if isinstance(cache, HybridCache):
            rows, x = self._with_lost(cache, rows, x)
            recurrence, mixer_input = cache.plan(rows), _no_input(x)
            stride = stride if stride == self.count or cache.may_pause(recurrence, rows) else self.count
        if len(x) > len(self._scratch.normed):
            self._scratch = new_scratch(self.weights, 1 << (len(x) - 1).bit_length(), self.width)
        projected = np.empty((len(x), self.weights.projected_width), np.float32)
        for start in range(0, self.count, stride):
            if start and isinstance(cache, HybridCache):
                cache.resume(recurrence, rows)
            self.running_rows = len(x) * (1 + float(rows.slots.max(initial=0)) / _DOUBLING_SLOTS)
            step = Step(cache.slots, recurrence, rows, x, projected, mixer_input)
            forward(self.weights, step, self._scratch, start, start + stride, threads())
            if x is not out:
                out[:] = x[len(x) - len(out) :]
            yield start + stride

    def _with_lost(self, cache: HybridCache, rows: Rows, x: Floats) -> tuple[Rows, Floats]:
        """Ancestors whose effect on a recurrent state has been lost are run again, ahead of these rows."""
        cache.admit(rows, x)
        lost, inputs = cache.lost(rows)
        if len(inputs) > MAX_ROWS_AT_ONCE:
            self.rerun_rows += len(inputs)
            self.run(lost, np.array(inputs))
            lost, inputs = cache.lost(rows)
        self.rerun_rows += len(inputs)
        return (kernel_rows(Rows(*np.hstack([lost, rows]))), np.vstack([inputs, x])) if inputs else (rows, x)

    def recall(self, sequence: int, start: int, stop: int) -> Floats:
        return self.cache.recall(sequence, start, stop)

    def read_taps(self, sequences: Ints, slots: Ints) -> Bytes:
        outputs = (self.cache.kept_outputs(sequences, slots, self._kept.index(tap)) for tap in self.taps)
        return np.hstack([np.empty((len(slots), 0), np.uint8), *map(encode_taps, outputs)])

    def rewind(self, sequence: int, length: int, moved: Sequence[int]) -> None:
        self.cache.rewind(sequence, length, moved)

    def cache_pages(self, sequence: int, first_page: int, keys: Sequence[bytes]) -> list[bytes]:
        return self.cache.cache_pages(sequence, first_page, keys)

    def refresh(self, keys: Sequence[bytes]) -> list[bytes]:
        return self.cache.refresh(keys)

    def attached(self, keys: Sequence[bytes]) -> tuple[list[bytes], list[bytes]]:
        return self.cache.attached(keys)

    def held_pages(self, keys: Sequence[bytes], is_stored: Callable[[bytes], bool]) -> int:
        return self.cache.held_pages(keys, is_stored)

    def reachable(self, keys: Sequence[bytes], is_stored: Callable[[bytes], bool]) -> int:
        return self.cache.reachable(keys, is_stored)

    def pin(self, keys: Sequence[bytes]) -> dict[bytes, int]:
        return {key: page for key in keys for page in self.cache.pool.hold_prefix([key])}

    def unpin(self, pins: Mapping[bytes, int]) -> None:
        self.cache.pool.release(list(pins.values()))

    def forget(self, keys: Sequence[bytes]) -> None:
        self.cache.forget(keys)

    def export_pages(self, keys: Sequence[bytes]) -> tuple[list[bytes], bytes]:
        return self.cache.export_pages(keys)

    def import_pages(self, keys: Sequence[bytes], contents: bytes) -> None:
        self.cache.import_pages(keys, contents)

    def sample(self, states: Floats, draws: Sequence[Draw]) -> tuple[list[int], list[Logprobs | None]]:
        return self.sampler.sample(states, draws)


def _kind_of_cache(config: Config, layers: range) -> type[PagedCache]:
    if any(map(config.is_recurrent, layers)):
        return HybridCache
    return WindowCache if any(map(config.is_windowed, layers)) else PagedCache


def _no_input(x: Floats) -> Floats:
    return np.empty((len(x), 0), np.float32)


def kernel_rows(rows: Rows) -> Rows:
    """A copy in the one form that kernels are compiled for. A read-only array would compile them anew."""
    columns = np.array(rows, np.int32)
    return Rows(columns[0], columns[1], columns[2])
