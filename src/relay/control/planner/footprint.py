"""What a range of a model's layers asks of the worker that runs it: memory, and work for each row."""

from typing import NamedTuple

from relay.backend.footprint import (
    DRAFTER_STATES,
    end_bytes,
    layer_bytes,
    layer_slot_bytes,
    least_cache_bytes,
    multiplied_weights,
    row_bytes,
    slot_bytes,
    work_in_layers,
)
from relay.backend.grammar_memory import least_grammar_bytes, most_grammar_bytes
from relay.backend.interface import PAGE_SLOTS
from relay.model.checkpoint import Checkpoint, Config
from relay.model.draft_model import DraftModel

PROCESS_BYTES = 400 * 10**6
GRAMMARS_IN_PROCESS_BYTES = (
    110 * 10**6
)  # This much of that is for grammars. A small vocabulary needs no more.
GRAMMAR_SHARE = 1 / 8  # Of what a ring's end has left after its weights.
LEAST_PAGES = 512  # A worker with room for fewer is not used.
DRAFTING_SHARE = 0.2  # Of an even stage's work: a distilled drafter and the draft trees.
DRAFT_RUNS = (
    1.5  # Of a trained drafter, for each row of a stage: it runs accepted rows again, and in small passes.
)
# A prompt's rows and skipped drafts never meet the output matrix, and it has no attention to pay for.
OUTPUT_SHARE = 0.25
# Scheduling a row takes one core as long as eight take to multiply it by this many (journal/busy-ring.md).
SCHEDULING_WEIGHTS = 9 * 10**6
# Below this a step's time goes on overheads and not on weights, so layers are shared evenly.
MIN_WEIGHED_LAYER_WEIGHTS = 10**6


class End(NamedTuple):
    """What the first or the last stage carries besides its layers."""

    weight_bytes: int = 0
    slot_bytes: int = 0
    work_in_layers: float = 0


class Footprint(NamedTuple):
    layer_bytes: tuple[int, ...] = ()  # Each layer's weights. In a quantized file they differ.
    layer_slot_bytes: tuple[int, ...] = ()  # One slot of each layer's KV cache.
    stage_slot_bytes: int = 0  # A stage also keeps its output for each slot.
    process_bytes: int = 0  # The interpreter, the kernels and a step's scratch space.
    first: End = End()  # The embedding and the drafter.
    last: End = End()  # The output matrix.
    scheduling_layers: float = 0  # The first stage's work even when it does not draft.
    grammar_bytes: tuple[int, int] = (0, 0)  # The least that grammars need, and the most that they can use.

    def fixed_bytes(self, layers: range) -> int:
        """All but the KV cache."""
        ends = sum(end.weight_bytes for end in self._ends(layers))
        return self.process_bytes + sum(self.layer_bytes[layers.start : layers.stop]) + ends

    def slot_bytes(self, layers: range) -> int:
        ends = sum(end.slot_bytes for end in self._ends(layers))
        return sum(self.layer_slot_bytes[layers.start : layers.stop]) + self.stage_slot_bytes + ends

    def pages_in(self, memory_bytes: int, layers: range) -> int:
        """The KV cache that fits. A ring's ends keep memory for grammars, if that leaves them enough."""
        left_bytes = memory_bytes - self.fixed_bytes(layers)
        page_bytes = max(PAGE_SLOTS * self.slot_bytes(layers), 1)
        spare_bytes = left_bytes - LEAST_PAGES * page_bytes
        if self._ends(layers) and spare_bytes >= self._kept_for_grammars(0):
            left_bytes -= min(self._kept_for_grammars(left_bytes), spare_bytes)
        return left_bytes // page_bytes

    def with_grammars(self) -> "Footprint":
        """As if the least that grammars need were weights, which a stage cannot do without."""
        kept_bytes, ends = self._kept_for_grammars(0), (self.first, self.last)
        first, last = (end._replace(weight_bytes=end.weight_bytes + kept_bytes) for end in ends)
        return self._replace(first=first, last=last)

    def _kept_for_grammars(self, left_bytes: int) -> int:
        least_bytes, most_bytes = self.grammar_bytes
        wanted_bytes = min(max(int(GRAMMAR_SHARE * left_bytes), least_bytes), most_bytes)
        return max(wanted_bytes - GRAMMARS_IN_PROCESS_BYTES, 0)

    def left_for_grammars(self, memory_bytes: float, layers: range, pages: int) -> float:
        used_bytes = self.fixed_bytes(layers) + pages * PAGE_SLOTS * self.slot_bytes(layers)
        return max(memory_bytes - used_bytes, 0) + GRAMMARS_IN_PROCESS_BYTES

    def work_in_layers(self, layers: range) -> float:
        ends = sum(end.work_in_layers for end in self._ends(layers))
        return len(layers) + ends + self.scheduling_layers * (0 in layers)

    def without_drafting(self) -> "Footprint":
        return self._replace(first=self.first._replace(work_in_layers=0))

    def _ends(self, layers: range) -> list[End]:
        ends = (self.first, 0), (self.last, len(self.layer_bytes) - 1)
        return [end for end, index in ends if index in layers]


def footprint_of(
    checkpoint: Checkpoint, stages: int, *, speculating: bool = True, draft_model: DraftModel | None = None
) -> Footprint:
    config = checkpoint.config
    embedding_bytes, output_bytes = end_bytes(checkpoint)
    first, last = End(embedding_bytes), End(output_bytes, work_in_layers=_output_work(config))
    if speculating and stages > 1:
        drafting = _draft_model(draft_model, checkpoint) if draft_model else _distilled(checkpoint, stages)
        first = drafting._replace(weight_bytes=embedding_bytes + drafting.weight_bytes)
    if is_tiny := config.layer_weights < MIN_WEIGHED_LAYER_WEIGHTS:
        first, last = first._replace(work_in_layers=0), last._replace(work_in_layers=0)
    # Any stage may come to hold its share of the tapped layers. The last layer's output is kept anyway.
    taps = set(draft_model.taps) - {config.layers - 1} if draft_model else set()
    tap_bytes = row_bytes(config) * -(-len(taps) // stages)
    return Footprint(
        layer_bytes=tuple(
            layer_bytes(checkpoint, at) + least_cache_bytes(config, at) for at in range(config.layers)
        ),
        layer_slot_bytes=tuple(layer_slot_bytes(config, at) for at in range(config.layers)),
        stage_slot_bytes=slot_bytes(config, range(0)) + tap_bytes,
        process_bytes=PROCESS_BYTES,
        first=first,
        last=last,
        scheduling_layers=0 if is_tiny else SCHEDULING_WEIGHTS / multiplied_weights(config),
        grammar_bytes=(least_grammar_bytes(config.vocabulary), most_grammar_bytes(config.vocabulary)),
    )


def _output_work(config: Config) -> float:
    # A row is multiplied by a few of a layer's experts, but a step of many rows reads most of them.
    layer_weights = (multiplied_weights(config) + config.layer_weights) / 2
    return OUTPUT_SHARE * config.vocabulary * config.width / layer_weights


def _draft_model(draft: DraftModel, served: Checkpoint) -> End:
    config, tensors = draft.checkpoint.config, draft.checkpoint.tensors
    borrowed_bytes = 0 if config.output_name in tensors else end_bytes(served)[1]
    weight_bytes = sum(tensor.size_bytes for tensor in tensors.values()) + borrowed_bytes
    weight_bytes += DRAFTER_STATES * 4 * config.width
    weight_bytes += sum(least_cache_bytes(config, layer) for layer in range(config.layers))
    return End(
        weight_bytes,
        slot_bytes(config, range(config.layers)),
        DRAFT_RUNS * work_in_layers(config, served.config),
    )


def _distilled(checkpoint: Checkpoint, stages: int) -> End:
    """Room is kept whether or not there is such a drafter, since a running ring may be given one."""
    config, (_, output_bytes) = checkpoint.config, end_bytes(checkpoint)
    memory_bytes = slot_bytes(config, range(0), for_drafter=True) - slot_bytes(config, range(0))
    return End(output_bytes, memory_bytes, DRAFTING_SHARE * config.layers / stages)
