"""Fits the weights of `relay.speculation.drafters.retrieval`, and compares it with the designs that lost.

    python -m experiments.retrieval MODEL:FIRST_LAYERS ...

Each model continues fresh code, and each design is fitted to all of them together. *Tokens a trip* is the
median request's, if every draft with a survival of `PRICE` or more were sent at once.
"""

import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch.nn import functional

from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.backend.sampler import noise
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.retrieval import WINDOW
from relay.speculation.prompt_lookup.ngram import hints_along
from relay.testbed.traffic.synthetic import find_workload

SEED, REQUESTS, TOKENS, PRICE, STEPS = 7, 32, 260, 0.02, 250
TOP, FEEDBACK_LAG = 8, 3
OFFSET = 8.0  # Added to every vote's logarithm, which makes the fit quicker.


class Text(NamedTuple):
    tokens: np.ndarray
    states: np.ndarray  # The first stage's, for all but the last token.
    top: np.ndarray  # For each output token, the model's likeliest...
    top_probabilities: np.ndarray
    draws: list[Draw]


def normed(x):
    return x / np.sqrt(np.square(x).mean(1, keepdims=True))


KEYS = {
    "the token alone": lambda text: np.unique(text.tokens)[None] == text.tokens[:-1, None],
    "normed states": lambda text: normed(text.states),
    "standardised states": lambda text: normed(
        (text.states - text.states[1:].mean(0)) / text.states[1:].std(0)
    ),
    "signs": lambda text: text.states > 0,
}


def write(model: str):
    path, cut = model.rsplit(":", 1)
    checkpoint = open_checkpoint(Path(path))
    ranges, tokenizer = (range(int(cut)), range(int(cut), checkpoint.config.layers)), checkpoint.tokenizer()
    first, rest = (LayerRange(checkpoint, layers, 2**16) for layers in ranges)
    requests = find_workload("fresh", SEED, REQUESTS, TOKENS)
    texts = [tokenizer.encode(request.prompt).ids for request in requests]
    states, tops, draws = ([[] for _ in texts] for _ in range(3))

    def run(owners, slots, tokens):
        rows = Rows(np.array(owners), np.array(slots), np.ones(len(slots)))
        for owner, state in zip(
            owners, middle := first.run(rows, first.embed(np.int32(tokens))), strict=True
        ):
            states[owner].append(state)
        return rest.run(rows, middle)

    for stage in first, rest:  # Both number them alike.
        owners = [stage.open(len(text) + TOKENS, [])[0] for text in texts]
    finals = np.stack([run([at] * len(texts[at]), range(len(texts[at])), texts[at])[-1] for at in owners])
    for _ in range(TOKENS):
        now = [
            Draw(Sampling(r.seed, r.temperature, r.top_p), len(t))
            for r, t in zip(requests, texts, strict=True)
        ]
        drawn, likeliest = (
            rest.sample(finals, now)[0],
            torch.tensor(rest.sampler.logits(finals)).softmax(1).topk(TOP),
        )
        finals = run(owners, list(map(len, texts)), drawn)
        for at in owners:
            texts[at].append(drawn[at])
            draws[at].append(now[at])
            tops[at].append((likeliest.indices[at].numpy(), likeliest.values[at].numpy()))
    for at in owners:
        top, probabilities = map(np.stack, zip(*tops[at], strict=True))
        text = Text(np.int32(texts[at]), np.stack(states[at][:-1]), top, probabilities, draws[at])
        known = np.unique([*text.tokens, *top.flat])
        yield text, known, np.concatenate([noise([draw], first.vocabulary)[:, known] for draw in text.draws])


def example(text: Text, known, gumbel, keys, recycling: bool):
    """With `recycling`, a row also votes as the last stage's top tokens did there, as in Token Recycling."""
    x, ranks = np.float32(keys(text)), np.searchsorted(known, text.tokens)
    ages = np.arange(len(x))[-TOKENS:, None] - np.arange(len(x))
    seen, squares = (ages > 0) & (ages <= WINDOW), np.square(x).sum(1)
    distances = squares[-TOKENS:, None] + squares - 2 * x[-TOKENS:] @ x.T
    distances /= (distances * seen).sum(1, keepdims=True) / seen.sum(1, keepdims=True)
    top, (hinted, lengths) = np.zeros((TOKENS, len(known))), hints_along(text.tokens[:-1])
    np.put_along_axis(top, np.searchsorted(known, text.top), text.top_probabilities * recycling, 1)
    match = (known == hinted[-TOKENS:, None]) * np.log1p(lengths[-TOKENS:, None])
    floats = (
        distances.clip(0, 2),
        np.log(ages.clip(1)),
        seen,
        (ages > FEEDBACK_LAG)[:, -TOKENS:],
        gumbel,
        match,
        top,
    )
    return *(torch.tensor(each).float() for each in floats), torch.tensor(ranks[1:])


def log_odds(w, one, rows):
    """Of each known token and then of none, and which of those is right."""
    *by_row, top, followers = one
    distances, log_ages, seen, answered, gumbel, match = (each[rows] for each in by_row)
    votes, right = (OFFSET + 10 * w[0] * distances + w[1] * log_ages).exp() * seen, followers[-TOKENS:][rows]
    tally = ((votes[:, -TOKENS:] * answered) @ top).index_add(1, followers, votes)
    odds = (
        w[2] * (tally + 1e-20).log()
        + w[3] * tally.sum(1, keepdim=True).log()
        + w[4] * gumbel
        + w[5] * match
        + w[6]
    )
    has_votes = tally[torch.arange(len(right)), right] > 0
    return functional.pad(odds.masked_fill(tally == 0, -1e4), (0, 1)), right.where(has_votes, odds.shape[1])


def fit(examples):
    w, rng = torch.tensor([-1, -0.4, 0.8, -0.3, 0.6, 0.3, -3], requires_grad=True), np.random.default_rng(0)
    optimizer = torch.optim.Adam([w])
    for step in range(STEPS):
        optimizer.param_groups[0]["lr"] = 0.06 * (1 - step / STEPS)
        optimizer.zero_grad()
        for at in rng.integers(len(examples), size=6):
            functional.cross_entropy(*log_odds(w, examples[at], rng.integers(TOKENS, size=40))).backward()
        optimizer.step()
    return w.detach()


def judge(w, one) -> tuple[float, float, float]:
    """How often the first draft is right, how often any of four is, and tokens a trip."""
    odds, right = log_odds(w, one, slice(None))
    hits, survival, trips = odds[:, :-1].topk(4).indices == right[:, None], 1.0, 0
    for probability in functional.pad(odds.softmax(1)[:, :-1], (0, 1))[torch.arange(TOKENS), right].tolist():
        if (survival := survival * probability) < PRICE:
            survival, trips = 1.0, trips + 1
    return hits[:, 0].sum().item() / TOKENS, hits.sum().item() / TOKENS, TOKENS / max(trips, 1)


def main(models: list[str]) -> None:
    torch.set_num_threads(1)
    written = {model: list(write(model)) for model in models}
    for name, recycling in *((name, False) for name in KEYS), ("the token alone", True), ("signs", True):
        sets = {model: [example(*each, KEYS[name], recycling) for each in written[model]] for model in models}
        w = fit([one for each in sets.values() for one in each])
        shipped = [10 * w[0], *w[1:6], w[6] + OFFSET * (w[2] + w[3])]
        print(name + ", with recycling" * recycling, [round(float(each), 2) for each in shipped])
        for model, examples in sets.items():
            first, four, speeds = np.array([judge(w, one) for one in examples]).T
            print(f"  {model}: {first.mean():.3f}, {four.mean():.3f}, {np.median(speeds):.2f} tokens a trip")


if __name__ == "__main__":
    main(sys.argv[1:])
