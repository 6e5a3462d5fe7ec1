"""Loads what a stage needs: its layers, and on the first stage the drafter."""

import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
import structlog

from relay.backend.footprint import attention_products, multiplied_weights
from relay.backend.interface import PAGE_SLOTS, Layers, Rows
from relay.backend.layers import LayerRange
from relay.backend.nan_guard import plain_value_for
from relay.backend.synthetic import like_middle_layer
from relay.backend.tiles.compiler import NATIVE
from relay.backend.weights import unpacked_extents
from relay.model.checkpoint import Checkpoint, Config
from relay.model.draft_model import usable_draft_model
from relay.options import ServingOptions
from relay.placement.stragglers import TYPICAL_STEP_ROWS
from relay.ring.messages import Cost
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import DrafterFile
from relay.speculation.drafters.draft_model import TrainedDrafter
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.speculation.interface import Drafter

_DEFAULTS = ServingOptions()
_NO_ROOM = "the KV cache needs this machine's memory"
_HOW_TO_MAKE_ROOM = "Give it more --memory-gb, or use more --stages or fewer --kv-cache-tokens"
_TIMED_ROWS = 128
_MIN_TIMINGS, _TIMING_S = 5, 0.3
# Multiply-adds a second on one thread, by the best instructions that it has: journal/quantized-kernels.md.
_THREAD_RATES, _PORTABLE_RATE = {"avx512vnni": 120e9, "avx2": 50e9}, 12e9
_LAYER_OVERHEAD_S = 0.001  # Threads do not shorten this, so they do not matter to a tiny model.

Tell = Callable[[str], object]
Built = TypeVar("Built", bound=Drafter)

log = structlog.get_logger()


class Loaded(NamedTuple):
    layers: Layers
    drafter: Drafter | None = None
    plain_value: float = 1.0  # For `NanGuard`.


def load(
    checkpoint: Checkpoint,
    file: DrafterFile | None,
    layers: range,
    capacity_pages: int,
    serving: ServingOptions = _DEFAULTS,
    *,
    # For tests. `LayerRange` says why it is off.
    poison: bool = False,
    has_room: bool = True,
) -> Loaded:
    """Load a stage. `file` is the model's distilled drafter, if it has one.

    Unless it `has_room` for a drafter beside its KV cache, it drafts only in the ways that need none.
    """
    config = checkpoint.config
    speculates = len(layers) < config.layers and serving.speculation == "adaptive"
    drafts = speculates and layers.start == 0
    draft, drafter, passed_over = None, None, list[str]()
    if speculates:
        draft = usable_draft_model(serving, checkpoint, passed_over.append, checks_tokens=drafts)
    if draft and not has_room:
        passed_over.append(f"passing over {draft.describe()}: {_NO_ROOM}. {_HOW_TO_MAKE_ROOM}")
        draft = None
    if draft and drafts:
        build = partial(TrainedDrafter, draft, checkpoint, capacity_pages)
        if not (drafter := _unless_it_fails(build, "draft model", passed_over.append)):
            draft, has_room = None, False
    for_drafter = drafts and not draft  # A draft model has a KV cache of its own.
    checkpoint.supply(sorted(unpacked_extents(checkpoint, config.shapes_of(layers))))
    taps = draft.taps if draft else (config.layers - 1,)  # A distilled drafter may come at any time.
    loaded = LayerRange(
        checkpoint,
        layers,
        capacity_pages * PAGE_SLOTS,
        for_drafter=for_drafter,
        sketches_only=for_drafter and not has_room,
        taps=taps,
        poison=poison,
    )
    own = _untrained_or_distilled(loaded, file, passed_over) if for_drafter else None
    for why in passed_over:
        _tell(why)
    return Loaded(loaded, drafter or own, plain_value_for(loaded))


def _untrained_or_distilled(layers: LayerRange, file: DrafterFile | None, passed_over: list[str]) -> Drafter:
    """Start-up and `relay status` show its description, so that says why it is not a better one."""
    if file and (distilled := _distilled(file, layers, passed_over.append)):
        return distilled
    retrieval = RetrievalDrafter(layers)
    if passed_over:
        retrieval.description = f"retrieval, untrained, after {passed_over[0]}"
    return retrieval


def newly_distilled(loaded: Loaded, file: DrafterFile) -> DistilledDrafter | None:
    """The drafter in a file that has just appeared, unless the stage has none or was given another kind.

    This leaves the layers alone, so any thread may call it.
    """
    layers, drafter = loaded.layers, loaded.drafter
    if isinstance(layers, LayerRange) and isinstance(drafter, DistilledDrafter | RetrievalDrafter):
        return _distilled(file, layers, _tell)
    return None


def _tell(why: str) -> None:
    log.warning(why, notice=why[0].upper() + why[1:])


def _distilled(file: DrafterFile, layers: LayerRange, tell: Tell) -> DistilledDrafter | None:
    if layers.cache.sketches_only:
        tell(f"passing over the drafter: {_NO_ROOM}. A ring formed with it in place keeps more room")
        return None
    return _unless_it_fails(lambda: DistilledDrafter(file, layers), "drafter", tell)


def _unless_it_fails(build: Callable[[], Built], kind: str, tell: Tell) -> Built | None:
    """A drafter decides no token, so the stage does without one, whatever was wrong with it.

    Building it reads a stranger's files and takes memory, and a joiner may have to fetch the output matrix.
    """
    try:
        return build()
    except Exception as error:
        tell(f"passing over the {kind}: {str(error) or repr(error)}")
        return None


def rate_one_layer(config: Config, threads: int) -> float:
    """About how long a layer takes over a typical step, from what this machine is and not from timing it."""
    rate = next((rate for feature, rate in _THREAD_RATES.items() if NATIVE.has(feature)), _PORTABLE_RATE)
    return _LAYER_OVERHEAD_S + TYPICAL_STEP_ROWS * multiplied_weights(config) / (threads * rate)


def time_one_layer(checkpoint: Checkpoint) -> Cost:
    """What a layer costs this machine, at best. A new ring paces itself by this until it has measured."""
    layers = LayerRange(like_middle_layer(checkpoint), range(1, 2), _TIMED_ROWS)
    most = min(_TIMED_ROWS, layers.context)
    sequence, _ = layers.open(most, [])

    def seconds(count: int) -> float:
        slots = np.arange(count, dtype=np.int32)
        rows = Rows(np.full_like(slots, sequence), slots, np.ones_like(slots))
        states = np.random.default_rng(0).standard_normal((count, layers.width), np.float32)
        began_s = time.perf_counter()
        layers.run(rows, states)
        return time.perf_counter() - began_s

    # A machine is busiest as it starts, so timings are spread over long enough to meet a quiet moment.
    until_s, timings = time.monotonic() + _TIMING_S, [(seconds(1), seconds(most))]
    while len(timings) < _MIN_TIMINGS or time.monotonic() < until_s:
        timings.append((seconds(1), seconds(most)))
    one_s, many_s = map(min, zip(*timings, strict=True))
    row_s, config = max(many_s - one_s, 0) / most, checkpoint.config
    return Cost(one_s, row_s, row_s * attention_products(config) / multiplied_weights(config))
