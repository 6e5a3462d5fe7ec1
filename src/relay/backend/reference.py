"""The unsplit, non-speculative decoder, whose tokens every other way of running the model must equal."""

import functools
import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
from msgspec.structs import replace

from relay.backend.cache.key_balance import check_biases
from relay.backend.cores import cores
from relay.backend.footprint import model_bytes, slot_bytes
from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.backend.probe import warm
from relay.grammar.engines import engines_of
from relay.grammar.interface import GrammarState, TrialDropped
from relay.grammar.states import DeadEnd
from relay.grammar.trials import MAX_TRIAL_TOKENS
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.model.config import KvCacheDtype

PROCESS_BYTES = 300 * 2**20  # Besides the weights and the cache.


class Task(NamedTuple):
    """The arguments of one `decode`."""

    prompt: Sequence[int]
    sampling: Sampling
    max_tokens: int


def whole_model(checkpoint: Checkpoint) -> LayerRange:
    """All the layers, with room for one sequence."""
    return LayerRange(checkpoint, range(checkpoint.config.layers), checkpoint.config.context + PAGE_SLOTS)


def decode(
    model: LayerRange,
    prompt: Sequence[int],
    sampling: Sampling,
    max_tokens: int,
    *,
    to_dead_end: bool = False,
) -> list[int]:
    """Generate `max_tokens` tokens, one at a time, ignoring end-of-text.

    There are fewer only if the context ends while some are tentative. Raises GrammarError, except that
    `to_dead_end` gives the tokens that a client would have before `invalid_output`.
    """
    start = engines_of(model.checkpoint).start(sampling.grammar) if sampling.grammar else None
    most_tokens = max(max_tokens, min(max_tokens + MAX_TRIAL_TOKENS, model.context - len(prompt)))
    output: list[int] = []
    grammar, unread, refused = start, prompt, None
    sequence, _ = model.open(len(prompt) + most_tokens, [])
    try:
        while len(output) - _tentative(grammar) < max_tokens and len(output) < most_tokens:
            draw = Draw(sampling, len(prompt) + len(output), prompt, output)
            if grammar:
                review = functools.partial(grammar.review, is_refused=refused == len(output))
                draw = replace(draw, allowed=grammar.mask, review=None if grammar.mask else review)
            try:
                unread = _next_token(model, sequence, unread, draw)
            except TrialDropped:
                assert start
                if refused == (fork := len(output) - _tentative(grammar)):
                    raise DeadEnd("the token that replaced a trial leads nowhere too") from None
                del output[fork:]
                grammar, unread, refused = start.after(output), [*prompt, *output], len(output)
                model.close(sequence)
                sequence, _ = model.open(len(prompt) + most_tokens, [])
                continue
            grammar = grammar and grammar.after(unread)
            output += unread
    except DeadEnd:
        if not to_dead_end:
            raise
    finally:
        model.close(sequence)
    return output[: min(len(output) - _tentative(grammar), max_tokens)]


def _tentative(grammar: GrammarState | None) -> int:
    return grammar.tentative if grammar else 0


def _next_token(model: LayerRange, sequence: int, unread: Sequence[int], draw: Draw) -> list[int]:
    slots = np.arange(draw.position - len(unread), draw.position, dtype=np.int32)
    rows = Rows(np.full_like(slots, sequence), slots, np.ones_like(slots))
    states = model.run(rows, model.embed(np.array(unread, np.int32)))
    return model.sample(states[-1:], [draw])[0]


def decode_all(
    path: Path | None,
    tasks: Sequence[Task],
    processes: int | None = None,
    quantize: str | None = None,
    kv_cache_dtype: KvCacheDtype = "auto",
) -> Iterator[list[int]]:
    """Decode each task alone, and yield their tokens in order. By default on all cores that memory allows."""
    checkpoint = open_checkpoint(path).quantized(quantize, kv_cache_dtype)
    check_biases(checkpoint)
    # Do this once here, so that the processes need not each compile kernels and pack weights.
    warm()
    whole_model(checkpoint)
    longest = max((len(task.prompt) + task.max_tokens for task in tasks), default=0)
    processes = min(processes or _affordable_processes(checkpoint, longest), max(1, len(tasks)))
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        yield from pool.map(functools.partial(_decode_task, path, quantize, kv_cache_dtype), tasks)


def _affordable_processes(checkpoint: Checkpoint, longest: int) -> int:
    config = checkpoint.config
    # Large weights are mapped, so the processes share them.
    free_bytes = int(psutil.virtual_memory().available) - model_bytes(checkpoint)
    each_bytes = PROCESS_BYTES + longest * slot_bytes(config, range(config.layers))
    return max(1, min(cores(), free_bytes // each_bytes))


@functools.cache
def _model_of_this_process(
    path: Path | None, quantize: str | None, kv_cache_dtype: KvCacheDtype
) -> LayerRange:
    return whole_model(open_checkpoint(path).quantized(quantize, kv_cache_dtype))


def _decode_task(
    path: Path | None, quantize: str | None, kv_cache_dtype: KvCacheDtype, task: Task
) -> list[int]:
    return decode(_model_of_this_process(path, quantize, kv_cache_dtype), *task, to_dead_end=True)
