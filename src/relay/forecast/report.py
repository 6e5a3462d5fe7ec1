"""Puts a forecast together."""

import math
from dataclasses import dataclass, replace
from functools import cache, partial

from msgspec import Struct, structs

from relay.backend.footprint import max_sequences
from relay.backend.layers import set_threads
from relay.coordinator.pool_facts import planning_of
from relay.errors import UserError
from relay.forecast.fit import Fit, fewest_stages, fit, least_bytes
from relay.forecast.speed import Ring
from relay.forecast.timing import time_shape
from relay.model.checkpoint import Checkpoint
from relay.model.draft_model import DraftModel
from relay.options import ServingOptions
from relay.worker.memory import Budget, usable_bytes

KEPT_SHARE = 0.5  # Of a lone stream's speed. A ring whose streams get less is overloaded.
TIMING_SHARE = 0.6  # Of the memory that a worker could use here, for the timed weights.


@dataclass(frozen=True, kw_only=True)
class Question:
    model: Checkpoint
    draft: DraftModel | None
    serving: ServingOptions
    memory_bytes: int
    machines: int | None  # None asks for the fewest.
    streams: int
    context: int
    wire_s: float
    threads: int


class Forecast(Struct, frozen=True, kw_only=True):
    """If the model does not fit, what follows `fewest_machines` is of a ring of that many, if any will do."""

    model: str
    fits: bool
    machines: int | None
    memory_gb: float
    streams: int
    context: int
    threads: int
    fewest_machines: int | None
    least_memory_gb: float  # With less, no number of machines will do.
    stages: int | None = None
    layers: list[int] = []  # How many each stage has.
    weights_gb: list[float] = []  # With all else that each needs beside its KV cache.
    kv_cache_gb: list[float] = []
    kv_cache_tokens: int = 0
    max_model_len: int = 0
    one_stream_tokens_per_s: float | None = None  # No speed is given if this machine is too small to time it.
    stream_tokens_per_s: float | None = None  # With all the streams on one ring.
    total_tokens_per_s: float | None = None
    wanted_tokens_per_s: float | None = None
    rings: int | None = None  # That give each stream the wanted speed. None if no number does.


def forecast(question: Question) -> Forecast:
    """Raises UserError."""
    model, serving, context = question.model, question.serving, question.context
    longest = min(serving.max_model_len or model.config.context, model.config.context)
    if context > longest:
        raise UserError(f"the model's context is {longest:,} tokens, so --context can be no more")
    if context > (serving.kv_cache_tokens or context):
        raise UserError(f"--kv-cache-tokens cannot hold one stream of --context, which is {context:,}")
    memory_bytes = Budget.of(question.memory_bytes, int(serving.kv_disk_gb * 1e9), model.config).planned_bytes
    settings_for = cache(partial(planning_of, model, serving, question.draft))
    fewest = fewest_stages(settings_for, memory_bytes, context)
    stages = min(question.machines, len(model.config.stage_starts)) if question.machines else fewest
    found = fit(settings_for(stages), memory_bytes) if stages else None
    fits = found is not None and found.kv_cache_tokens >= context
    answer = Forecast(
        model=model.title,
        fits=fits,
        machines=question.machines or fewest,
        memory_gb=question.memory_bytes / 1e9,
        streams=question.streams,
        context=context,
        threads=question.threads,
        fewest_machines=fewest,
        least_memory_gb=round(least_bytes(settings_for(len(model.config.stage_starts)), context) / 1e9, 2),
    )
    if not fits:
        found = fit(settings_for(fewest), memory_bytes) if fewest else None
    if not found:
        return answer
    plain = planning_of(model, replace(serving, speculation="off"), None, len(found.ranges))
    ranges = (fit(plain, memory_bytes) or found).ranges
    return _with_speeds(_with_memory(answer, found, longest), question, ranges)


def _with_memory(answer: Forecast, found: Fit, longest: int) -> Forecast:
    return structs.replace(
        answer,
        stages=len(found.ranges),
        layers=[len(layers) for layers in found.ranges],
        weights_gb=[round(each / 1e9, 2) for each in found.fixed_bytes],
        kv_cache_gb=[round(each * found.kv_cache_tokens / 1e9, 2) for each in found.token_bytes],
        kv_cache_tokens=found.kv_cache_tokens,
        max_model_len=min(found.kv_cache_tokens, longest),
    )


def _with_speeds(answer: Forecast, question: Question, ranges: list[range]) -> Forecast:
    set_threads(question.threads)
    model, streams, context = question.model, question.streams, question.context
    if not (timings := time_shape(model, context, int(TIMING_SHARE * usable_bytes(None)))):
        return answer
    ring = Ring(model.config, timings, ranges, question.wire_s)
    room = min(answer.kv_cache_tokens // context, max_sequences(model.config, answer.kv_cache_tokens))
    alone, running = ring.tokens_per_s(1, context), min(streams, room)  # The others wait their turn.
    total = running * ring.tokens_per_s(running, context)
    wanted = question.serving.min_stream_speed or KEPT_SHARE * alone
    on_each = ring.most_streams(wanted, context, running)
    return structs.replace(
        answer,
        one_stream_tokens_per_s=_rounded(alone),
        stream_tokens_per_s=_rounded(total / streams),
        total_tokens_per_s=_rounded(total),
        wanted_tokens_per_s=_rounded(wanted),
        rings=math.ceil(streams / on_each) if on_each else None,
    )


def _rounded(speed: float) -> float:
    return float(f"{speed:.3g}")
