"""Are recorded outputs the unsplit model's? It reads each whole, as a prompt, and draws every token again.

    python -m experiments.large_models.replay MODEL.gguf RECORD... [--part 2/4]

That is ten times as quick as `speed --check`, which decodes a token at a time, and it finds any wrong token.
It relies on a row's bits being the same in any batch, which `speed --check` does not.
"""

import argparse
import json
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from experiments.large_models.speed import SAMPLING, Request
from relay.backend.cores import cores
from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.backend.reference import whole_model
from relay.model.checkpoint import open_checkpoint


def redrawn(model: LayerRange, prompt: Sequence[int], sampling: Sampling, output: list[int]) -> list[int]:
    text = np.array([*prompt, *output[:-1]], np.int32)
    sequence, _ = model.open(len(text) + 1, [])
    slots = np.arange(len(text), dtype=np.int32)
    states = model.run(Rows(np.full_like(slots, sequence), slots, np.ones_like(slots)), model.embed(text))
    model.close(sequence)
    draws = [Draw(sampling, len(prompt) + at, prompt, output[:at], None) for at in range(len(output))]
    return model.sample(states[-len(output) :], draws)[0]


def is_exact(model: LayerRange, request: Request) -> bool:
    output, sampling = request["token_ids"], Sampling(request["seed"], **SAMPLING)
    is_whole = len(output) == request["max_tokens"]
    return is_whole and redrawn(model, request["prompt"], sampling, output) == output


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--part", default="1/1", help="2/4 takes the second of every four distinct outputs.")
    chosen = parser.parse_args()
    set_threads(cores())
    model, (first, step) = whole_model(open_checkpoint(chosen.model)), map(int, chosen.part.split("/"))
    lines = [line for record in chosen.records for line in record.read_text().splitlines()]
    distinct = list(dict.fromkeys(lines))[first - 1 :: step]
    verdicts = {line: is_exact(model, json.loads(line)) for line in distinct}
    checked = [verdicts[line] for line in lines if line in verdicts]
    print(f"{sum(checked)} of {len(checked)} exact")
    raise SystemExit(not all(checked))


if __name__ == "__main__":
    main()
