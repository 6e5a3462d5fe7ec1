"""What a range of a model's layers asks of the worker that runs it: memory, and work for each row."""

from typing import NamedTuple

from relay.backend.drafter_slots import sketch_slot_words, slot_words
from relay.backend.footprint import (
    DRAFTER_STATES,
    end_bytes,
    layer_bytes,
    layer_slot_bytes,
    least_cache_bytes,
    row_bytes,
    slot_bytes,
    work_in_layers,
)
from relay.backend.interface import PAGE_SLOTS
from relay.backend.work import is_tiny, layer_work, output_work
from relay.grammar.lark.memory import least_grammar_bytes, most_grammar_bytes
from relay.model.checkpoint import Checkpoint
from relay.model.draft_model import DraftModel
from relay.speculation.drafters.distilled.file import roomy_shape

PROCESS_BYTES = 400 * 10**6
GRAMMARS_IN_PROCESS_BYTES = (
    110 * 10**6
)  # This much of that is for grammars. A small vocabulary needs no more.
GRAMMAR_SHARE = 1 / 8  # Of what a ring's end has left after its weights.
LEAST_PAGES = 512  # A worker with room for fewer is not used.
RETRIEVAL_SHARE = 0.12  # Of an even stage's work, with the draft trees.
DRAFT_RUNS = (
    1.5  # Of a trained drafter, for each row of a stage: it runs accepted rows again, and in small passes.
)
# Of a ring's rows. The others are prompts', which meet neither the output matrix nor a drafter.
DECODED_SHARE = 0.8
SCHEDULING_WORK = 16 * 10**6  # For each row, what the first stage's Python takes beyond the others'.
# A ring's speed is its number of streams. So its KV cache comes before a drafter until it holds a few long
# contexts, and before one that is yet to be distilled until it holds 300 streams of 1,750 tokens. But a draft
# model that the operator has named comes before all but the least cache.
ROOMY_CAPACITY_PAGES, AMPLE_CAPACITY_PAGES = 2**12, 2**15


class End(NamedTuple):
    """What the first or the last stage carries besides its layers."""

    weight_bytes: int = 0
    slot_bytes: int = 0
    work_in_layers: float = 0


class DrafterMemory(NamedTuple):
    """What a drafter needs. A stage that lacks it does without."""

    weight_bytes: int = 0  # On the first stage...
    slot_bytes: int = 0  # ...as is this.
    taps: frozenset[int] = frozenset()  # The layers whose output each slot keeps for it...
    tap_bytes: int = 0  # ...in this much each.
    after_pages: int = ROOMY_CAPACITY_PAGES  # A KV cache up to this size comes first.


class Footprint(NamedTuple):
    layer_bytes: tuple[int, ...] = ()  # Each layer's weights. In a quantized file they differ.
    layer_slot_bytes: tuple[int, ...] = ()  # One slot of each layer's KV cache.
    stage_slot_bytes: int = 0  # A stage also keeps its output for each slot.
    process_bytes: int = 0  # The interpreter, the kernels and a step's scratch space.
    first: End = End()  # The embedding, retrieval's sketches, and the work of drafting.
    last: End = End()  # The output matrix.
    scheduling_layers: float = 0  # The first stage's work even when it does not draft.
    grammar_bytes: tuple[int, int] = (0, 0)  # The least that grammars need, and the most that they can use.
    drafter: DrafterMemory = DrafterMemory()
    at_an_end_bytes: int = 0  # Once only, for a stage that is both ends.

    def fixed_bytes(self, layers: range) -> int:
        """All but the KV cache and the drafter."""
        ends = self._ends(layers)
        ends_bytes = sum(end.weight_bytes for end in ends) + self.at_an_end_bytes * bool(ends)
        return self.process_bytes + sum(self.layer_bytes[layers.start : layers.stop]) + ends_bytes

    def slot_bytes(self, layers: range) -> int:
        ends = sum(end.slot_bytes for end in self._ends(layers))
        return sum(self.layer_slot_bytes[layers.start : layers.stop]) + self.stage_slot_bytes + ends

    def pages_in(self, memory_bytes: int, layers: range) -> int:
        """The KV cache that fits. A drafter gets only what a small cache leaves."""
        alone, beside = (each._pages_in(memory_bytes, layers) for each in (self, self.with_drafter()))
        first = min(alone, self.drafter.after_pages)
        return max(first, beside) if self.has_room_for_drafter(memory_bytes, layers, beside) else first

    def _pages_in(self, memory_bytes: int, layers: range) -> int:
        """A ring's ends keep memory for grammars, if that leaves them enough."""
        left_bytes = memory_bytes - self.fixed_bytes(layers)
        page_bytes = max(PAGE_SLOTS * self.slot_bytes(layers), 1)
        spare_bytes = left_bytes - LEAST_PAGES * page_bytes
        if self._ends(layers) and spare_bytes >= self._kept_for_grammars(0):
            left_bytes -= min(self._kept_for_grammars(left_bytes), spare_bytes)
        return left_bytes // page_bytes

    def with_grammars(self) -> "Footprint":
        """As if the least that grammars need were weights, which a stage cannot do without."""
        kept_bytes = self.at_an_end_bytes + self._kept_for_grammars(0)
        return self._replace(at_an_end_bytes=kept_bytes, grammar_bytes=(0, 0))

    def _kept_for_grammars(self, left_bytes: int) -> int:
        least_bytes, most_bytes = self.grammar_bytes
        wanted_bytes = min(max(int(GRAMMAR_SHARE * left_bytes), least_bytes), most_bytes)
        return max(wanted_bytes - GRAMMARS_IN_PROCESS_BYTES, 0)

    def left_for_grammars(self, memory_bytes: float, layers: range, pages: int) -> float:
        loaded = self.with_drafter() if self.has_room_for_drafter(memory_bytes, layers, pages) else self
        return max(memory_bytes - loaded.needed_bytes(layers, pages), 0) + GRAMMARS_IN_PROCESS_BYTES

    def needed_bytes(self, layers: range, pages: int) -> int:
        return self.fixed_bytes(layers) + pages * PAGE_SLOTS * self.slot_bytes(layers)

    def has_room_for_drafter(self, memory_bytes: float, layers: range, pages: int) -> bool:
        """Beside this KV cache, and what grammars need."""
        whole = self.with_drafter()
        asks_nothing = whole.needed_bytes(layers, pages) == self.needed_bytes(layers, pages)
        return asks_nothing or whole.with_grammars().needed_bytes(layers, pages) <= memory_bytes

    def with_drafter(self) -> "Footprint":
        first, drafter = self.first, self.drafter
        return self._replace(
            first=first._replace(
                weight_bytes=first.weight_bytes + drafter.weight_bytes,
                slot_bytes=first.slot_bytes + drafter.slot_bytes,
            ),
            layer_slot_bytes=tuple(
                own + drafter.tap_bytes * (at in drafter.taps) for at, own in enumerate(self.layer_slot_bytes)
            ),
            drafter=DrafterMemory(),
        )

    def work_in_layers(self, layers: range) -> float:
        ends = sum(end.work_in_layers for end in self._ends(layers))
        return len(layers) + ends + self.scheduling_layers * (0 in layers)

    def without_drafting(self) -> "Footprint":
        return self._replace(first=self.first._replace(work_in_layers=0), drafter=DrafterMemory())

    def _ends(self, layers: range) -> list[End]:
        ends = (self.first, 0), (self.last, len(self.layer_bytes) - 1)
        return [end for end, index in ends if index in layers]


def footprint_of(
    checkpoint: Checkpoint,
    stages: int,
    *,
    speculating: bool = True,
    draft_model: DraftModel | None = None,
    is_distilled: bool = False,
) -> Footprint:
    """`is_distilled` if the model has a distilled drafter already."""
    config, unit = checkpoint.config, layer_work(checkpoint)
    embedding_bytes, output_bytes = end_bytes(checkpoint)
    first, last = End(embedding_bytes), End(output_bytes, 0, DECODED_SHARE * output_work(checkpoint) / unit)
    drafter = DrafterMemory()
    if speculating and stages > 1 and draft_model:
        drafter = _draft_model(draft_model, checkpoint)
        work = DRAFT_RUNS * work_in_layers(draft_model.checkpoint.config, config)
        first = End(embedding_bytes, 4 * sketch_slot_words(config), work)
    elif speculating and stages > 1:
        drafter = _distilled(checkpoint, ROOMY_CAPACITY_PAGES if is_distilled else AMPLE_CAPACITY_PAGES)
        distilled = DECODED_SHARE * roomy_shape(config, 1).draft_work(config) / unit
        work = distilled if is_distilled else RETRIEVAL_SHARE * config.layers / stages
        first = End(embedding_bytes, 4 * sketch_slot_words(config), work)
    if is_tiny(config):  # Its layers are shared evenly.
        first, last = first._replace(work_in_layers=0), last._replace(work_in_layers=0)
    return Footprint(
        layer_bytes=tuple(
            layer_bytes(checkpoint, at) + least_cache_bytes(config, at) for at in range(config.layers)
        ),
        layer_slot_bytes=tuple(layer_slot_bytes(config, at) for at in range(config.layers)),
        stage_slot_bytes=slot_bytes(config, range(0)),
        process_bytes=PROCESS_BYTES,
        first=first,
        last=last,
        scheduling_layers=0 if is_tiny(config) else SCHEDULING_WORK / unit,
        grammar_bytes=(least_grammar_bytes(config.vocabulary), most_grammar_bytes(config.vocabulary)),
        drafter=drafter,
    )


def _draft_model(draft: DraftModel, served: Checkpoint) -> DrafterMemory:
    config, tensors = draft.checkpoint.config, draft.checkpoint.tensors
    borrowed_bytes = 0 if config.output_name in tensors else end_bytes(served)[1]
    weight_bytes = sum(tensor.size_bytes for tensor in tensors.values()) + borrowed_bytes
    weight_bytes += DRAFTER_STATES * 4 * config.width
    weight_bytes += sum(least_cache_bytes(config, layer) for layer in range(config.layers))
    taps = frozenset(draft.taps) - {served.config.layers - 1}  # The last layer's output is kept anyway.
    after_pages = {
        "named": LEAST_PAGES,
        "own": ROOMY_CAPACITY_PAGES,
        "found": max(ROOMY_CAPACITY_PAGES, served.config.context // PAGE_SLOTS + 1),
    }[draft.origin]
    beyond_sketch_bytes = max(
        slot_bytes(config, range(config.layers)) - 4 * sketch_slot_words(served.config), 0
    )
    return DrafterMemory(weight_bytes, beyond_sketch_bytes, taps, row_bytes(served.config), after_pages)


def _distilled(checkpoint: Checkpoint, after_pages: int) -> DrafterMemory:
    """Its memory in each slot takes the place of retrieval's."""
    config, (_, output_bytes) = checkpoint.config, end_bytes(checkpoint)
    words = sum(slot_words(config)) - sketch_slot_words(config)
    return DrafterMemory(output_bytes, 4 * words, after_pages=after_pages)
