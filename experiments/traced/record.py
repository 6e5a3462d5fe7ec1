"""Record what the model and its drafter say along each request's true path.

python -m experiments.traced.record OUT.npz WORKLOAD [STREAMS]
"""

import functools
import multiprocessing
import os
import sys
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.distilled.file import read_drafter
from relay.speculation.interface import Candidates, Feedback, Hints
from relay.speculation.prompt_lookup.ngram import hints_along
from relay.testbed.traffic.synthetic import find_workload
from relay.testbed.traffic.workload import Request
from relay.worker.loading import load

SEED = 7  # Of the workloads made for tuning.


class Trace(NamedTuple):
    """Choices at index i are drafts at output[i]."""

    request: Request
    prompt: list[int]
    output: list[int]
    choices: Candidates


@functools.cache
def _parts():
    checkpoint = open_checkpoint()
    file, config = read_drafter(checkpoint), checkpoint.config
    ranges = range(cut := file.label.shape.first_layers), range(cut, config.layers)
    first, rest = (load(checkpoint, file, layers, config.context // 8) for layers in ranges)
    return checkpoint.tokenizer(), whole_model(checkpoint), first, rest


def _record(request: Request) -> dict[str, np.ndarray]:
    tokenizer, whole, first, rest = _parts()
    prompt = tokenizer.encode(request.prompt).ids
    sampling = Sampling(request.seed, request.temperature, request.top_p)
    text = np.array(prompt + decode(whole, prompt, sampling, request.max_tokens), np.int32)
    slots = np.arange(len(text), dtype=np.int32)
    ours, theirs = (part.layers.open(len(text), [])[0] for part in (first, rest))
    rows = Rows(np.full_like(slots, ours), slots, np.ones_like(slots))
    states = first.layers.run(rows, first.layers.embed(text))
    finals = rest.layers.run(rows._replace(sequences=np.full_like(slots, theirs)), states)
    first.drafter.note(rows, text, states)
    followers, lengths = hints_along(text)
    drafts, fed = [], 0
    for last in range(len(prompt) - 1, len(text) - 1):
        one = slice(last, last + 1)
        hints, draws = Hints(followers[one], lengths[one]), [Draw(sampling, last + 1)]
        drafts.append(
            first.drafter.draft(Rows(*(c[one] for c in rows)), text[one], states[one], hints, draws)
        )
        if (
            drafts[-1].tokens[0, 0] != text[last + 1] or last - fed > 16
        ):  # Feedback comes with the correction.
            new = slice(fed, last + 1)
            first.drafter.absorb(Feedback(rows.sequences[new], slots[new], finals[new, None]))
            fed = last + 1
    for part, sequence in ((first, ours), (rest, theirs)):
        part.layers.close(sequence)
    return {
        "text": text,
        "tokens": np.concatenate([each.tokens for each in drafts]),
        "probabilities": np.concatenate([each.probabilities for each in drafts]),
    }


def record(path: Path, workload: str, streams: int | None = None, processes: int | None = None) -> None:
    requests = find_workload(workload, SEED, streams, None)
    with multiprocessing.get_context("spawn").Pool(processes or os.cpu_count()) as pool:
        recorded = pool.map(_record, requests, chunksize=2)
    arrays = {
        f"{number}.{name}": array for number, each in enumerate(recorded) for name, array in each.items()
    }
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savez(path, requests=np.frombuffer(msgspec.json.encode(requests), np.uint8), **arrays)


@functools.cache
def read(path: Path) -> list[Trace]:
    file, traces = np.load(path), []
    for number, request in enumerate(msgspec.json.decode(file["requests"].tobytes(), type=list[Request])):
        text, split = file[f"{number}.text"].tolist(), -request.max_tokens
        choices = Candidates(file[f"{number}.tokens"], file[f"{number}.probabilities"])
        traces.append(Trace(request, text[:split], text[split:], choices))
    return traces


if __name__ == "__main__":
    record(Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:]))
