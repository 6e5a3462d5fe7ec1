"""What a ring's ends cost for each row, in the model's layers: as measured, and as the planner counts them.

    python -m experiments.end_costs MODEL [--quantize q8_0] [--threads 1] [--rows 48] [--context 300]

Each row is of another stream. The drafter has the shape that `relay distill` gives, and random weights.
"""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.backend.work import layer_work, output_work
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import DrafterFile, Label
from relay.speculation.drafters.distilled.training.network import initial_weights
from relay.speculation.drafters.distilled.training.recipe import choose_shape
from relay.speculation.interface import Hints

LAYERS, REPEATS = 2, 15


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--quantize")
    for name, default in {"threads": 1, "rows": 48, "context": 300}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    asked = parser.parse_args()
    set_threads(asked.threads)
    model, count, rng = (
        open_checkpoint(asked.model).quantized(asked.quantize),
        asked.rows,
        np.random.default_rng(0),
    )
    config, shape = model.config, choose_shape(model.config, LAYERS)
    layers = LayerRange(model, range(LAYERS), count * (asked.context + 32), for_drafter=True)
    weights = {name: x.numpy() for name, x in initial_weights(config, shape).items()}
    listed = np.arange(shape.readout_tokens, dtype=np.int32)
    drafter = DistilledDrafter(DrafterFile(Label("", shape, 0, 0), listed, weights), layers)

    sequences = np.array([layers.open(asked.context + 1, [])[0] for _ in range(count)], np.int32)
    for slot in range(asked.context + 1):
        rows = Rows(sequences, np.full_like(sequences, slot), np.ones_like(sequences))
        tokens = rng.choice(listed[:2000], count)
        states = layers.run(rows, inputs := layers.embed(tokens))
        drafter.note(rows, tokens, states)
    draws, hints = (
        [Draw(Sampling(seed, 0.7), 1) for seed in range(count)],
        Hints(tokens, np.ones_like(tokens)),
    )
    parts: dict[str, Callable[[], object]] = {
        "layers": lambda: layers.run(rows, inputs),
        "output": lambda: layers.sample(states, draws),
        "note": lambda: drafter.note(rows, tokens, states),
        "pass": lambda: drafter.predict(rows, tokens, states, hints),
        "draft": lambda: drafter.draft(rows, tokens, states, hints, draws),
    }
    timings = np.median([[_seconds(part) for part in parts.values()] for _ in range(REPEATS)], axis=0)
    layer_s = timings[0] / LAYERS
    output, note, passed, draft = timings[1:] / layer_s
    print(f"a layer takes {1e6 * layer_s / count:.0f} µs a row")
    print(f"output: {output:.2f} layers, counted as {output_work(model) / layer_work(model):.2f}")
    print(f"note: {note:.2f}, counted as {drafter.note_share:.2f}")
    print(f"draft: {draft:.2f} (the pass {passed:.2f}), counted as {drafter.draft_share:.2f}")


def _seconds(part: Callable[[], object]) -> float:
    began_s = time.perf_counter()
    part()
    return time.perf_counter() - began_s


if __name__ == "__main__":
    main()
