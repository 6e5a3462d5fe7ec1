"""How often are the served heads right on a workload, and do their chances say so?

    python experiments/drafters/hit_rates.py WORKLOAD [--model PATH] [--heads FILE] [--trace FILE]

The model writes 512 tokens for each request. The heads then draft each in turn, as on a ring: feedback
catches up only after a wrong draft, or when it is 32 rows behind. With `--rehearsed N` the early head
first drafts after the last N rows of the prompt, which a ring does not do, to have them for hindsight.
"""

import gzip
import json
import time
from itertools import islice
from pathlib import Path

import numpy as np
import typer

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.speculation.distill.lessons import MAX_LAG
from relay.speculation.distill.samples import OUTPUT_TOKENS, Sample, Writer
from relay.speculation.heads import Heads, load_heads
from relay.speculation.interface import Hints
from relay.speculation.ngram import hints_along

AT_ONCE = 20
Trace = dict[str, np.ndarray]  # Each is [request, token] or [request, token, choice].


def straight(sequences: np.ndarray, slots: np.ndarray) -> Rows:
    return Rows(np.broadcast_to(sequences, slots.shape), slots, np.ones_like(slots))


def replay(
    checkpoint: Checkpoint,
    heads: Heads,
    samples: list[Sample],
    samplings: list[Sampling],
    feedback: bool,
    rehearsed: int,
) -> Trace:
    lengths = np.array([len(sample.tokens) for sample in samples])
    capacity = int((lengths + PAGE_SLOTS).sum())
    layers = LayerRange(checkpoint, range(heads.early_layers), capacity, extra_planes=heads.planes)
    early, late = heads.early(layers), heads.late(layers)
    sequences = np.array([layers.open(length, [])[0] for length in lengths])
    rows = straight(sequences.repeat(lengths), np.concatenate([np.arange(length) for length in lengths]))
    tokens = np.concatenate([sample.tokens for sample in samples])
    final = np.concatenate([sample.final for sample in samples]).astype(np.float32)
    hinted, matched = np.concatenate([hints_along(sample.tokens) for sample in samples], axis=1)
    states = layers.run(rows, layers.embed(tokens))
    early.note(rows, tokens, states)

    for end, length, sampling in zip(lengths.cumsum(), lengths, samplings, strict=True):
        at = np.arange(max(end - length, end - OUTPUT_TOKENS - rehearsed), end - OUTPUT_TOKENS)
        asked, hints = straight(rows.sequences[at], rows.slots[at]), Hints(hinted[at], matched[at])
        early.draft(asked, tokens[at], states[at], hints, [Draw(sampling, 0)] * len(at))

    fed, missed, steps = lengths.cumsum() - lengths, np.ones(len(samples), bool), []
    for left in range(OUTPUT_TOKENS, 1, -1):
        at = lengths.cumsum() - left
        caught_up = np.where(missed, at, np.maximum(fed, at - MAX_LAG))
        due, fed = np.concatenate(list(map(np.arange, fed, caught_up))), caught_up
        if feedback:
            early.absorb(rows.sequences[due], rows.slots[due], late.feedback(final[due]))
        draws = list(map(Draw, samplings, (rows.slots[at] + 1).tolist()))
        asked, hints = straight(sequences, rows.slots[at]), Hints(hinted[at], matched[at])
        started_s = time.thread_time()
        drafts = early.draft(asked, tokens[at], states[at], hints, draws)
        row_us = np.full(len(at), (time.thread_time() - started_s) / len(at) * 1e6)
        step = {"token": tokens[at + 1], "ngram": np.where(matched[at], hinted[at], -1), "match": matched[at]}
        for name, choices in ("early", drafts), ("late", late.draft(final[at - 1], tokens[at], draws)):
            step |= {name: choices.tokens, f"{name}_chance": choices.chances}
        steps.append(step | {"lag": at - fed, "row_us": row_us})
        missed = drafts.tokens[:, 0] != step["token"]
    return {name: np.stack([step[name] for step in steps], axis=1) for name in steps[0]}


def summarise(trace: Trace) -> None:
    print(f"{trace['token'].size} tokens; n-gram {(trace['ngram'] == trace['token']).mean():.3f}", end="; ")
    print(f"an early draft takes {trace['row_us'].mean():.0f} us")
    for name in "early", "late":
        right, chances = trace[name] == trace["token"][..., None], trace[f"{name}_chance"]
        print(
            name,
            "right by choice",
            right.mean((0, 1)).round(3),
            "said",
            chances.mean((0, 1)).round(3),
            end=" ",
        )
        tenths = np.minimum(chances[..., 0] * 10, 9).astype(int).ravel()
        error = np.abs(np.bincount(tenths, (chances - right)[..., 0].ravel())).sum() / len(tenths)
        print(f"calibration error {error:.3f}, median request {np.median(right[..., 0].mean(1)):.3f}")


def main(
    workload: Path,
    model: Path | None = None,
    heads: Path | None = None,
    trace: Path | None = None,
    requests: int = 300,
    feedback: bool = True,
    rehearsed: int = 0,
) -> None:
    checkpoint = open_checkpoint(model)
    fitted, tokenizer, parts = load_heads(checkpoint, heads), checkpoint.tokenizer(), []
    assert fitted, "this model has no heads"
    writer = Writer(checkpoint, fitted.early_layers)
    with (gzip.open if workload.suffix == ".gz" else open)(workload, "rb") as file:
        lines = map(json.loads, file.readlines()[:requests])
    while batch := list(islice(lines, AT_ONCE)):
        samplings = [Sampling(line["seed"] % 2**64, line["temperature"], line["top_p"]) for line in batch]
        samples = writer.write([tokenizer.encode(line["prompt"]).ids for line in batch], samplings)
        parts.append(replay(checkpoint, fitted, samples, samplings, feedback, rehearsed))
    whole = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
    summarise(whole)
    if trace:
        np.savez_compressed(trace, **whole)


if __name__ == "__main__":
    typer.run(main)
