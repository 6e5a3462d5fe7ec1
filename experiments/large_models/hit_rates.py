"""How often is a drafter's first choice right, at each level of depth, and when fed another row's state?

    python -m experiments.large_models.hit_rates MODEL.gguf DRAFTER.gguf ...

The model continues random prompts. At each position the drafter is given the true states so far, and then the
true tokens of the next levels. Give the model itself as a drafter for its own MTP head.
"""

import argparse
from pathlib import Path

import numpy as np

from relay.backend.feedback import decode_taps
from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.model.draft_model import open_draft_model
from relay.speculation import interface
from relay.speculation.drafters.draft_model import TrainedDrafter

STREAMS, PROMPT_TOKENS, LEVELS = 32, 8, 6


def draws_at(position: int) -> list[Draw]:
    return [Draw(Sampling(seed, temperature=0.8), position) for seed in range(STREAMS)]


def write_texts(model: Checkpoint, taps: tuple[int, ...], length: int) -> tuple[np.ndarray, np.ndarray]:
    """Tokens as `[stream, position]`, and the taps' outputs as `[position, stream, tap, column]`."""
    layers = LayerRange(model, range(model.config.layers), STREAMS * (length + 1024), taps=taps)
    handles, states = np.array([layers.open(length, [])[0] for _ in range(STREAMS)], np.int32), []
    texts = np.random.default_rng(0).integers(1000, 30000, (STREAMS, length), np.int32)
    for position in range(length - 1):
        rows = Rows(handles, np.full_like(handles, position), np.ones_like(handles))
        outputs = layers.run(rows, layers.embed(texts[:, position]))
        states.append(decode_taps(layers.read_taps(*rows[:2]), len(set(taps)), layers.width))
        if position + 1 >= PROMPT_TOKENS:
            texts[:, position + 1] = layers.sample(outputs, draws_at(position + 1))[0]
    return texts, np.array(states)


def hit_rates(drafter: TrainedDrafter, texts: np.ndarray, states: np.ndarray) -> np.ndarray:
    committed, none, hits = [[token] for token in texts[:, 0].tolist()], np.zeros(STREAMS, np.int32), []
    for root in range(1, texts.shape[1] - LEVELS):
        for text, token in zip(committed, texts[:, root].tolist(), strict=True):
            text.append(token)
        if drafter.taps:
            drafter.absorb(interface.Feedback(none, none, states[root - 1], committed, [root - 1] * STREAMS))
        for position in range(root + 1, root + 1 + LEVELS if root >= PROMPT_TOKENS else 0):
            paths = list(map(interface.Path, committed, texts[:, root + 1 : position].tolist()))
            hints = interface.Hints(none, none, paths.copy)
            hits.append(
                drafter.draft(None, none, None, hints, draws_at(position)).tokens[:, 0] == texts[:, position]
            )
    return np.reshape(hits, (-1, LEVELS, STREAMS)).mean(axis=(0, 2)).round(3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("drafters", type=Path, nargs="+")
    parser.add_argument("--tokens", type=int, default=48)
    parser.add_argument("--threads", type=int, default=4)
    chosen = parser.parse_args()
    set_threads(chosen.threads)
    model, written = open_checkpoint(chosen.model), {}
    for path in chosen.drafters:
        draft = open_draft_model(path, model)
        written[draft.taps] = texts, states = written.get(draft.taps) or write_texts(
            model, draft.taps, chosen.tokens
        )
        print(f"{path.name}, by level:", *hit_rates(TrainedDrafter(draft, model, 4096), texts, states))
        if draft.taps:
            print(
                "  fed the row before's state:",
                hit_rates(TrainedDrafter(draft, model, 4096), texts, np.roll(states, 1, 0))[0],
            )


if __name__ == "__main__":
    main()
