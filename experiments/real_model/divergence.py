"""How far `--quantize` and `--kv-cache-dtype` move a model's predictions: the KL from its stored weights'.

    python experiments/real_model/divergence.py FOLDER [--tokens 4608] [--threads 4] WEIGHTS+CACHE ...

such as `none+int8 q8_0+auto`. The prose is Python's own help topics, and the code is its `argparse`. Every
other position is scored, and those after 4,000 tokens are also shown apart.
"""

import argparse
import inspect
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np

from relay.backend.interface import Floats, Rows
from relay.backend.layers import LayerRange, set_threads
from relay.backend.reference import whole_model
from relay.model.checkpoint import open_checkpoint

TEXTS = {"prose": "\n".join(dict.fromkeys(topics.values())), "code": inspect.getsource(argparse)}
STRIDE, LATE_TOKENS, SCORED_AT_ONCE = 2, 4000, 256


def states_of(model: LayerRange, tokens: list[int]) -> Floats:
    slots, (sequence, _) = np.arange(len(tokens), dtype=np.int32), model.open(len(tokens), [])
    rows = Rows(np.full_like(slots, sequence), slots, np.ones_like(slots))
    states = model.run(rows, model.embed(np.array(tokens, np.int32)))
    model.close(sequence)
    return states[::STRIDE].copy()


def log_probabilities(model: LayerRange, tokens: list[int]) -> Floats:
    states, parts = states_of(model, tokens), []
    for start in range(0, len(states), SCORED_AT_ONCE):
        logits = model.sampler.logits(states[start : start + SCORED_AT_ONCE])
        logits = logits - logits.max(1, keepdims=True)
        parts.append(logits - np.log(np.exp(logits).sum(1, keepdims=True)))
    return np.vstack(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", type=Path)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--tokens", type=int, default=4608)
    parser.add_argument("--threads", type=int, default=4)
    args = parser.parse_args()
    set_threads(args.threads)
    stored = open_checkpoint(args.model)
    for name, text in TEXTS.items():
        tokens = stored.tokenizer().encode(text).ids[: args.tokens]
        true = log_probabilities(whole_model(stored), tokens)
        for variant in args.variants:
            weights, cache = variant.split("+")
            own = log_probabilities(
                whole_model(stored.quantized(None if weights == "none" else weights, cache)), tokens
            )
            divergences = (np.exp(true) * (true - own)).sum(1)
            late = f"{divergences[LATE_TOKENS // STRIDE :].mean():.5f}" if len(tokens) > LATE_TOKENS else "-"
            agreed = (own.argmax(1) == true.argmax(1)).mean()
            print(
                f"{name:6}{variant:12} KL {divergences.mean():.5f}, late {late}, same top {agreed:.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
