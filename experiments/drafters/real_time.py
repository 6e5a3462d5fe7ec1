"""How long do the early head's calls really take, on a step like a full ring's?

    python experiments/drafters/real_time.py [--threads N] [--context SLOTS] [--heads FILE]

The streams' memory is far larger than the processor's caches, and each call asks about other streams.
"""

import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import typer

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.model.checkpoint import open_checkpoint
from relay.speculation.distill.corpus import Prompts, read_corpus
from relay.speculation.heads import load_heads
from relay.speculation.interface import Hints
from relay.speculation.ngram import hints_along

STREAMS, STEP_STREAMS, WINDOW_ROWS, STEPS = 300, 90, 2, 60
WRITTEN_ROWS = 256  # Of each stream, that have been drafted after and verified.


def straight(sequences: np.ndarray, slots: np.ndarray) -> Rows:
    return Rows(np.broadcast_to(sequences, slots.shape), slots, np.ones_like(slots))


def took_us(call: Callable[..., object], *arguments: object) -> float:
    started_s = time.perf_counter()
    call(*arguments)
    return (time.perf_counter() - started_s) * 1e6


def main(threads: int = 1, context: int = 1500, heads: Path | None = None) -> None:
    set_threads(threads)
    checkpoint, rng = open_checkpoint(), np.random.default_rng(0)
    fitted, prompts = load_heads(checkpoint, heads), Prompts(read_corpus([]), checkpoint.tokenizer(), None)
    layers = LayerRange(
        checkpoint, range(2), STREAMS * (context + 2 * PAGE_SLOTS), extra_planes=fitted.planes
    )
    early, late, ends = fitted.early(layers), fitted.late(layers), []
    for _ in range(STREAMS):
        tokens = np.resize(np.array(prompts.draw(rng, context), np.int32), context)
        rows = straight(np.array(layers.open(context, [])[0]), np.arange(context))
        states = layers.run(rows, layers.embed(tokens))
        early.note(rows, tokens, states)
        columns = *rows[:2], tokens, states, *hints_along(tokens)
        sequences, slots, tokens, states, *hints = (part[-WRITTEN_ROWS:-WINDOW_ROWS] for part in columns)
        early.draft(
            straight(sequences, slots), tokens, states, Hints(*hints), [Draw(Sampling(0), 0)] * len(slots)
        )
        early.absorb(sequences, slots, late.feedback(states))
        ends.append([part[-WINDOW_ROWS:] for part in columns])
    times = []
    for step in range(STEPS):
        streams = [ends[(step * STEP_STREAMS + index) % STREAMS] for index in range(STEP_STREAMS)]
        sequences, slots, tokens, states, *hints = map(np.concatenate, zip(*streams, strict=True))
        rows, feedback = straight(sequences, slots), late.feedback(states)
        draws = [Draw(Sampling(int(at), 1.0, (1.0, 0.95)[at % 2]), context) for at in sequences]
        note_us = took_us(early.note, rows, tokens, states)
        draft_us = took_us(early.draft, rows, tokens, states, Hints(*hints), draws)
        times.append((note_us, draft_us, took_us(early.absorb, sequences, slots, feedback)))
    note_us, draft_us, absorb_us = np.median(times, axis=0) / (STEP_STREAMS * WINDOW_ROWS)
    print(f"us a row: draft {draft_us:.1f}, note {note_us:.2f}, absorb {absorb_us:.2f}")


if __name__ == "__main__":
    typer.run(main)
