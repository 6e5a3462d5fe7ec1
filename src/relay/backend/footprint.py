"""How much memory a range of layers takes, and its rows on the wire.

It needs no Numba, so planners use it.
"""

import math
from typing import NamedTuple

from relay.backend.drafter_slots import slot_words
from relay.backend.formats import PANEL, panel_bytes
from relay.backend.interface import PAGE_SLOTS
from relay.model.checkpoint import Checkpoint
from relay.model.config import EMBEDDING, Config

# Up to this width, rows and the KV cache stay in float32: there is little to save. The toy is such a model.
MAX_FLOAT32_WIDTH = 128
# How many rows must share each read of a matrix, for a step to be efficient.
DENSE_ROWS, EXPERT_ROWS = 64, 32
MAX_SEQUENCES = 4096
COMMON_TOKENS, RECENT_TOKENS = 32768, 4096  # Of a drafter's `shortlist`.
DRAFTER_STATES = 8192  # The most hidden states that a trained drafter keeps, for all its sequences.
# An agent's next turn may rewrite this much of the end of its last, and then recomputes no more than 512 rows
# that it had sent. Snapshots are a little closer than that, since a sequence's last page may go uncached.
REWRITTEN_SLOTS, SNAPSHOT_SLOTS = 4096, 480
STATES_A_SEQUENCE = 3  # Its working state, its anchor, and a snapshot that waits to become the anchor.
LOG_ENTRIES_A_STATE = 16
# A recurrent or windowed layer needs the same for a sequence of any length, and gets this share of what full
# attention does. A window gets more, if a short sequence would otherwise count as longer than it is.
BOUNDED_SHARE, SHORT_SEQUENCE_SLOTS, LEAST_WINDOWS = 1 / 3, 1024, 32


def is_16_bit(config: Config) -> bool:
    """Whether rows between layers are bfloat16, and the KV cache by default 16-bit integers."""
    return config.width > MAX_FLOAT32_WIDTH


def number_bytes(config: Config) -> int:
    return 2 if is_16_bit(config) else 4


def kv_number_bytes(config: Config) -> int:
    """Of one number of a key or a value. Smaller ones than float32 are integers."""
    return 1 if config.kv_cache_dtype == "int8" else number_bytes(config)


def has_integer_cache(config: Config) -> bool:
    return kv_number_bytes(config) < 4


def row_bytes(config: Config) -> int:
    return config.width * number_bytes(config)


def head_bytes(config: Config) -> int:
    """What one head's key takes, or its value. Integers have a scale."""
    return config.head_width * kv_number_bytes(config) + 4 * has_integer_cache(config)


def page_heads(config: Config, layer_count: int) -> int:
    """The KV heads that a page has room for, over all its layers.

    With integers, the count is rounded up to an odd number. Otherwise one head's pages would lie a power of
    two apart, and evict each other from the processor's cache.
    """
    return layer_count * config.key_heads | has_integer_cache(config)


def layer_slot_bytes(config: Config, layer: int) -> int:
    """What one cached row takes in a layer: its keys and values, or its share of windows or of states."""
    whole_bytes = config.key_heads * 2 * head_bytes(config)
    if config.is_recurrent(layer):
        return -(-state_sizes(config).size_bytes // _slots_a_state(config))
    return math.ceil(whole_bytes * _window_share(config)) if config.is_windowed(layer) else whole_bytes


def slot_bytes(config: Config, layers: range, for_drafter: bool = False) -> int:
    """What one cached row takes in a range: with its output, its place in the tree and pages' spare heads."""
    spare_bytes = has_integer_cache(config) * (1 + bool(config.window)) * 2 * head_bytes(config)
    # Each sequence keeps its rows' inputs since its last snapshot.
    inputs = snapshot_slots(config) / (STATES_A_SEQUENCE * _slots_a_state(config)) if config.delta_net else 0
    words = 2 + math.ceil(inputs * config.width) + for_drafter * sum(slot_words(config))
    return (
        sum(layer_slot_bytes(config, layer) for layer in layers) + spare_bytes + row_bytes(config) + 4 * words
    )


def window_capacity(config: Config, capacity_slots: int) -> int:
    """The slots that a windowed layer has room for: open sequences' windows, and the rest for hits."""
    share = _window_share(config)
    return int(share * capacity_slots) + (REWRITTEN_SLOTS + LEAST_WINDOWS * _window_slots(config)) * (
        share < 1
    )


def _window_slots(config: Config) -> int:
    """What a sequence holds at most, of the rows that it has cached."""
    return config.window.positions + 2 * PAGE_SLOTS if config.window else 0


def _window_share(config: Config) -> float:
    return min(1, max(BOUNDED_SHARE, _window_slots(config) / SHORT_SEQUENCE_SLOTS))


class StateSizes(NamedTuple):
    """Of one recurrent layer, in floats: see `recurrent_plan.Recurrence`."""

    state_shape: tuple[int, int]
    entry_floats: int
    entries: int = LOG_ENTRIES_A_STATE

    @property
    def size_bytes(self) -> int:
        """Of one state, with its share of the log."""
        return 4 * (math.prod(self.state_shape) + self.entries * self.entry_floats)


def state_sizes(config: Config) -> StateSizes:
    net = config.delta_net
    assert net
    floats = (net.taps - 1) * net.channels + net.key_width * net.output_width
    return StateSizes((net.key_heads, floats // net.key_heads), net.channels + 2 * net.value_heads)


def snapshot_slots(config: Config) -> int:
    """How far apart snapshots are. A short context has them closer, or it would have none."""
    return min(SNAPSHOT_SLOTS, PAGE_SLOTS * max(1, config.context // (8 * PAGE_SLOTS)))


def kept_snapshots(config: Config) -> int:
    """How many a sequence leaves in the prefix cache."""
    return -(-min(REWRITTEN_SLOTS, config.context) // snapshot_slots(config)) + 1


def state_capacity(config: Config, capacity_slots: int) -> int:
    """How many states a range holds. The least cache has room for one sequence and all its snapshots."""
    return kept_snapshots(config) + 2 * STATES_A_SEQUENCE + capacity_slots // _slots_a_state(config)


def least_cache_bytes(config: Config, layer: int) -> int:
    """What a layer's states or windows take beyond `slot_bytes`."""
    if config.is_recurrent(layer):
        return state_capacity(config, 0) * state_sizes(config).size_bytes
    return config.is_windowed(layer) * window_capacity(config, 0) * config.key_heads * 2 * head_bytes(config)


def max_sequences(config: Config, capacity_slots: int) -> int:
    """See `Layers.max_sequences`. One more is left room for, as `nan_guard` opens one of its own."""
    if config.recurrent_layers:
        return min(MAX_SEQUENCES, state_capacity(config, capacity_slots) // STATES_A_SEQUENCE - 1)
    if config.window and _window_share(config) < 1:  # Some room is left for rows that are not yet cached.
        return min(
            MAX_SEQUENCES,
            (window_capacity(config, capacity_slots) - REWRITTEN_SLOTS) // _window_slots(config),
        )
    return MAX_SEQUENCES


def _slots_a_state(config: Config) -> int:
    return math.ceil(
        state_sizes(config).size_bytes / (BOUNDED_SHARE * 2 * config.key_width * number_bytes(config))
    )


def layer_bytes(checkpoint: Checkpoint, layer: int) -> int:
    """The size of one layer's weights. In a quantized file, layers differ."""
    return sum(
        packed_bytes(checkpoint, f"blk.{layer}.{name}") for name in checkpoint.config.layer_shapes(layer)
    )


def end_bytes(checkpoint: Checkpoint) -> tuple[int, int]:
    """The sizes of the embedding, if all its rows come to be used, and of the LM head."""
    return checkpoint.tensors[EMBEDDING].loaded_bytes, packed_bytes(checkpoint, checkpoint.config.output_name)


def model_bytes(checkpoint: Checkpoint) -> int:
    layers = range(checkpoint.config.layers)
    return sum(end_bytes(checkpoint)) + sum(layer_bytes(checkpoint, layer) for layer in layers)


def multiplied_weights(config: Config) -> int:
    """How many of one layer's weights a row is multiplied by: its active parameters."""
    idle_experts = config.experts.count - config.experts.used if config.experts else 0
    routed = 1 - len(config.dense_layers) / config.layers
    return config.layer_weights - int(routed * idle_experts * 3 * config.width * config.mlp_width)


def attention_products(config: Config) -> float:
    """How many more multiplications a row has in the mean layer, for each slot of its context."""
    whole = sum(not (config.is_recurrent(at) or config.is_windowed(at)) for at in range(config.layers))
    return 2 * config.heads * config.head_width * whole / config.layers


def work_in_layers(draft: Config, served: Config) -> float:
    """What a row of a draft model costs, its readout included, in the served model's layers."""
    listed = min(draft.vocabulary, COMMON_TOKENS + RECENT_TOKENS)
    weights = draft.layers * multiplied_weights(draft) + listed * draft.width
    return weights / multiplied_weights(served)


def efficient_rows(config: Config) -> int:
    """See `Layers.efficient_rows`. A tiny model needs no batch: its weights stay in the cache."""
    if config.experts:
        return EXPERT_ROWS * config.experts.count // config.experts.used
    return DENSE_ROWS if is_16_bit(config) else 1


def packed_bytes(checkpoint: Checkpoint, name: str) -> int:
    tensor = checkpoint.tensors[name]
    if len(tensor.shape) == 1:
        return 4 * tensor.shape[0]
    *experts, outputs, inputs = tensor.shape
    return math.prod(experts) * -(-outputs // PANEL) * panel_bytes(tensor.packed_kind, inputs)
