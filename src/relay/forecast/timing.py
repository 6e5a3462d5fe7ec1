"""Times a few layers of a model's shape on this machine, with random weights of the model's own types."""

import math
import statistics
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from relay.backend import weight_cache
from relay.backend.footprint import layer_bytes, layer_slot_bytes, multiplied_weights
from relay.backend.interface import PAGE_SLOTS, Draw, Floats, Rows, Sampling, pages_for
from relay.backend.layers import LayerRange
from relay.backend.synthetic import MAX_TIMED_WEIGHTS, RandomCheckpoint, with_fewer_experts
from relay.model.checkpoint import Checkpoint
from relay.model.config import Config

# More than any processor's cache holds, since a real stage reads its weights from memory.
TIMED_BYTES, TIMED_KV_BYTES = 500 * 10**6, 200 * 10**6
BATCHES = (1, 4, 12, 32, 96)
MIN_TIMINGS, MAX_TIMINGS, TIMING_S = 5, 15, 0.5
# A stage waits between steps, the longer the fewer its streams. A step after a wait can take a third longer.
LONE_PAUSE_S, LEAST_PAUSE_S = 0.15, 0.01
MAX_TIMED_CONTEXT, MAX_TIMED_STREAMS, NARROW_WIDTH = 1024, 32, 256
MAX_HALVINGS = 5  # Of a mixture's experts, on a machine with little memory.
SAMPLING = Sampling(seed=1, temperature=0.8, top_p=0.95)


class Timings(NamedTuple):
    """Seconds for a step of each of `BATCHES` streams, with one row each."""

    layer_s: list[float]  # Of the mean layer, with nothing cached.
    output_s: list[float]  # The output matrix and the sampler.
    lone_slot_s: float  # What a layer of full attention takes more for each cached slot, for one stream...
    slot_s: float  # ...and for each of many.


class _Unbiased(RandomCheckpoint):
    """Large biases make all rows alike. They would choose the same few experts, and so be timed too fast."""

    def read_pieces(self, name: str, count: int) -> Iterator[memoryview]:
        for piece in super().read_pieces(name, count):
            yield memoryview(bytes(piece.nbytes)) if name.endswith(".bias") else piece


def time_shape(model: Checkpoint, context: int, memory_bytes: int) -> Timings | None:
    """None if that takes more memory for weights."""
    if not (random := stand_in(model, memory_bytes)):
        return None
    return Timings(*_time_weights(model, random), *_time_attention(model.config, context))


def stand_in(model: Checkpoint, memory_bytes: int) -> Checkpoint | None:
    """With random weights, and so few experts that its timed layers fit."""
    for halvings in range(MAX_HALVINGS + 1):
        config = with_fewer_experts(model.config, MAX_TIMED_WEIGHTS >> halvings)
        random = _Unbiased(config, lambda name: model.tensors[name].packed_kind)
        timed = config.shapes_of(range(config.layers - _layers_to_time(random), config.layers))
        if sum(random.tensors[name].loaded_bytes for name in timed) <= memory_bytes:
            return random
    return None


def _time_weights(model: Checkpoint, random: Checkpoint) -> tuple[list[float], list[float]]:
    config, count = random.config, _layers_to_time(random)
    layers = _load(random, range(config.layers - count, config.layers), _capacity_slots(config))
    layer_s, output_s = [], []
    for streams in BATCHES:
        timed = min(streams, layers.max_sequences)
        sequences = [layers.open(MAX_TIMINGS + 1, [])[0] for _ in range(timed)]
        states, draws = _states(streams, config.width), [Draw(SAMPLING, at) for at in range(streams)]
        step_s, sampling_s = _mean_s(
            max(LONE_PAUSE_S / streams, LEAST_PAUSE_S),
            _stepper(layers, sequences, 0),
            lambda _: layers.sample(states, draws),  # noqa: B023
        )
        layer_s.append(step_s / count * streams / timed)
        output_s.append(sampling_s)
        for sequence in sequences:
            layers.close(sequence)
    if config != model.config:  # Its own experts are more, so a step reads more of them.
        reading_s = [
            layer_s[0] * _weights_read(model.config, streams) / _weights_read(config, 1)
            for streams in BATCHES
        ]
        layer_s = list(map(max, layer_s, reading_s))
    return layer_s, output_s


def _load(random: Checkpoint, layers: range, capacity_slots: int) -> LayerRange:
    try:
        return LayerRange(random, layers, capacity_slots)
    finally:
        weight_cache.delete_those_in_use()


def _layers_to_time(model: Checkpoint) -> int:
    config = model.config
    count = math.ceil(TIMED_BYTES / layer_bytes(model, config.layers - 1))
    other_kind = config.window.layers if config.window and config.window.heads else config.recurrent_layers
    if other_kind:  # As many of each kind as the whole has.
        period = round(config.layers / max(config.layers - len(other_kind), 1))
        count += -count % period
    return config.layers - max(
        start for start in config.stage_starts if start <= max(config.layers - count, 0)
    )


def _capacity_slots(config: Config) -> int:
    """Only what is written takes memory. A recurrent layer's states are a share of the whole."""
    return max(BATCHES) * (2**14 if config.recurrent_layers or config.window else 2 * PAGE_SLOTS)


def _weights_read(config: Config, rows: int) -> float:
    assert config.experts
    expert = 3 * config.width * config.mlp_width
    chosen = config.experts.count * (1 - (1 - config.experts.used / config.experts.count) ** rows)
    return multiplied_weights(config) + (chosen - config.experts.used) * expert


def _time_attention(config: Config, context: int) -> tuple[float, float]:
    """With the model's heads, and hardly any weights."""
    slots = PAGE_SLOTS * pages_for(min(context, MAX_TIMED_CONTEXT))
    width = min(config.width, NARROW_WIDTH)
    narrow = replace(config, width=width, mlp_width=width, vocabulary=width, context=slots + 2 * MAX_TIMINGS)
    narrow = replace(narrow, experts=None, dense_layers=(), dense_width=0, window=None, recurrent_layers=())
    narrow = replace(narrow, indexer=None)  # `attended_slots` counts its work in slots of dense attention.
    stream_bytes = slots * layer_slot_bytes(narrow, 0)
    streams = min(math.ceil(TIMED_KV_BYTES / stream_bytes), MAX_TIMED_STREAMS)
    count = min(math.ceil(TIMED_KV_BYTES / (streams * stream_bytes)), config.layers)
    random = RandomCheckpoint(narrow, lambda _: "BF16")
    layers = _load(random, range(count), 2 * streams * (narrow.context + PAGE_SLOTS))
    filled = _filled(layers, streams, slots, narrow.context)
    empty = [layers.open(narrow.context, [])[0] for _ in range(streams)]

    def slot_s(some: int) -> float:
        more_s = _time_steps(layers, filled[:some], slots) - _time_steps(layers, empty[:some], 0)
        return max(more_s, 0) / (some * count * slots)

    return slot_s(1), slot_s(streams)


def _filled(layers: LayerRange, streams: int, slots: int, limit_slots: int) -> list[int]:
    """Sequences whose pages are all copies of one. To compute each would take minutes for wide heads."""
    first, prompt = layers.open(limit_slots, [])[0], np.arange(PAGE_SLOTS, dtype=np.int32)
    rows = Rows(np.full_like(prompt, first), prompt, np.ones_like(prompt))
    layers.run(rows, _states(PAGE_SLOTS, layers.width))
    _, page = layers.export_pages(layers.cache_pages(first, 0, [b"first"]))
    layers.close(first)
    sequences = []
    for stream in range(streams):
        keys = [b"%d %d" % (stream, at) for at in range(slots // PAGE_SLOTS)]
        layers.import_pages(keys, page * len(keys))
        sequence, cached = layers.open(limit_slots, keys)
        assert cached == slots, (cached, slots)
        sequences.append(sequence)
    return sequences


def _time_steps(layers: LayerRange, sequences: list[int], first_slot: int) -> float:
    return _mean_s(LEAST_PAUSE_S, _stepper(layers, sequences, first_slot))[0]


def _stepper(layers: LayerRange, sequences: list[int], first_slot: int) -> Callable[[int], None]:
    ids = np.array(sequences, np.int32)
    # Each step has its own rows, or a mixture would find the same experts in the processor's cache.
    states = _states((MAX_TIMINGS + 1) * len(ids), layers.width).reshape(-1, len(ids), layers.width)

    def step(at: int) -> None:
        layers.run(Rows(ids, np.full_like(ids, first_slot + at), np.ones_like(ids)), states[at])
        for sequence in sequences:
            layers.settle(sequence, first_slot + at)

    return step


def _mean_s(pause_s: float, *parts: Callable[[int], object]) -> list[float]:
    """Of each part of a step. They take turns, and so drive each other's weights out of the caches."""
    for part in parts:
        part(0)  # This may load kernels.
    steps_s: list[list[float]] = []
    while len(steps_s) < MIN_TIMINGS or (len(steps_s) < MAX_TIMINGS and np.sum(steps_s) < TIMING_S):
        time.sleep(pause_s)
        steps_s.append([_seconds(part, len(steps_s) + 1) for part in parts])
    return [statistics.mean(each) for each in zip(*steps_s, strict=True)]


def _seconds(run: Callable[[int], object], at: int) -> float:
    began_s = time.perf_counter()
    run(at)
    return time.perf_counter() - began_s


def _states(count: int, width: int) -> Floats:
    return np.random.default_rng(0).standard_normal((count, width), np.float32)
