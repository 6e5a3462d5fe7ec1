"""How often is the served drafter right on a workload, does it say so, and how long does it take?

    python -m experiments.drafters.hit_rates WORKLOAD [--model PATH] [--drafter FILE] [--first-layers N]

The model writes an answer to each request. The drafter then drafts each token in turn, all requests together
as on a ring: feedback catches up only after a wrong draft, or when it is 32 rows behind.
"""

import time
from pathlib import Path

import numpy as np
import typer

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import read_drafter
from relay.speculation.drafters.distilled.training.examples import MAX_LAG
from relay.speculation.interface import Feedback, Hints
from relay.speculation.prompt_lookup.ngram import hints_along
from relay.testbed.traffic.synthetic import find_workload


def straight(sequences: np.ndarray, slots: np.ndarray) -> Rows:
    return Rows(np.broadcast_to(sequences, slots.shape), slots, np.ones_like(slots))


def write(
    first: LayerRange, rest: LayerRange, prompts: list[list[int]], samplings: list[Sampling], count: int
):
    """Each text, and both ranges' outputs for its rows. The rows stay in the first range's cache."""
    texts, states = [list(prompt) for prompt in prompts], []
    for text in texts:
        (sequence, _), _ = (layers.open(len(text) + count, []) for layers in (first, rest))
        rows = straight(np.array(sequence), np.arange(len(text)))
        states.append(rest.run(rows, first.run(rows, first.embed(np.array(text))))[-1])
    for _ in range(count):
        rows = straight(np.arange(len(texts)), np.array([len(text) for text in texts]))
        drawn, _ = rest.sample(np.array(states), list(map(Draw, samplings, rows.slots.tolist())))
        states = rest.run(rows, first.run(rows, first.embed(np.array(drawn))))
        texts = [[*text, token] for text, token in zip(texts, drawn, strict=True)]
    outputs = ([layers.recall(at, 0, len(text)) for at, text in enumerate(texts)] for layers in (first, rest))
    return [np.array(text, np.int32) for text in texts], *map(np.concatenate, outputs)


def main(
    workload: str,
    model: Path | None = None,
    drafter: Path | None = None,
    first_layers: int | None = None,
    requests: int = 100,
    tokens: int = 500,
    threads: int = 1,
) -> None:
    set_threads(threads)
    checkpoint, asked = open_checkpoint(model), find_workload(workload, 0, requests, None)
    file, tokenizer = read_drafter(checkpoint, drafter), checkpoint.tokenizer()
    prompts = [tokenizer.encode(request.prompt).ids for request in asked]
    samplings = [Sampling(request.seed % 2**64, request.temperature, request.top_p) for request in asked]
    cut, capacity = (
        first_layers or file.label.shape.first_layers,
        sum(len(p) + tokens + PAGE_SLOTS for p in prompts),
    )
    first = LayerRange(checkpoint, range(cut), capacity, for_drafter=True)
    rest = LayerRange(checkpoint, range(cut, checkpoint.config.layers), capacity)
    texts, states, finals = write(first, rest, prompts, samplings, tokens)

    lengths, text, served = (
        np.array([len(each) for each in texts]),
        np.concatenate(texts),
        DistilledDrafter(file, first),
    )
    rows = straight(np.arange(requests).repeat(lengths), np.concatenate(list(map(np.arange, lengths))))
    hinted, matched = np.concatenate(list(map(hints_along, texts)), axis=1)
    served.note(rows, text, states)
    fed, missed, steps = lengths.cumsum() - tokens - 1, np.ones(requests, bool), []
    for left in range(tokens + 1, 1, -1):
        at = lengths.cumsum() - left
        caught_up = np.where(missed, at, np.maximum(fed, at - MAX_LAG))
        due, fed = np.concatenate(list(map(np.arange, fed, caught_up))), caught_up
        served.absorb(Feedback(rows.sequences[due], rows.slots[due], finals[due, None]))
        draws, began_s = list(map(Draw, samplings, (rows.slots[at] + 1).tolist())), time.perf_counter()
        asking = straight(rows.sequences[at], rows.slots[at])
        choices = served.draft(asking, text[at], states[at], Hints(hinted[at], matched[at]), draws)
        right, copied = choices.tokens == text[at + 1, None], (hinted[at] == text[at + 1]) & (matched[at] > 0)
        steps.append((right, choices.probabilities, copied, (time.perf_counter() - began_s) / requests))
        missed = ~right[:, 0]
    right, probabilities, copied, row_s = map(np.array, zip(*steps, strict=True))
    print(f"{workload}: n-gram {copied.mean():.3f}; right by choice", right.mean((0, 1)).round(3), end="; ")
    print(
        f"said {probabilities[..., 0].mean():.3f}; median request {np.median(right[..., 0].mean(0)):.3f}",
        end="; ",
    )
    print(f"{np.median(row_s) * 1e6:.1f} us a row")


if __name__ == "__main__":
    typer.run(main)
