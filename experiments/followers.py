"""Fits the eight weights of `prompt_lookup.followers`, and says how often its drafts are right.

    python -m experiments.followers [MODEL ...]

Each model continues fresh code. The weights are fitted to all of them together.
"""

import sys
from pathlib import Path

import numpy as np

from relay.backend.interface import Sampling
from relay.backend.kernels.gumbel import noise_key
from relay.backend.kernels.jit import kernel
from relay.backend.reference import Task, decode_all
from relay.model.checkpoint import open_checkpoint
from relay.speculation.prompt_lookup.followers import (
    FEATURES,
    FOLLOWER,
    MAX_FOLLOWERS,
    WEIGHTS,
    find_followers,
)
from relay.speculation.prompt_lookup.ngram import append, index_text, longest_match
from relay.speculation.tree.nodes import LONG_MATCH
from relay.testbed.traffic.synthetic import find_workload

SEED, REQUESTS, PROMPT_TOKENS, OUTPUT_TOKENS, TEMPERATURE = 7, 48, 600, 300, 0.8


@kernel
def _walk(index, output, seed, followers, counts, long):
    for at, token in enumerate(output):
        end = index.length[0]
        source, matched = longest_match(index, end)
        long[at] = matched >= LONG_MATCH
        if matched:
            counts[at] = find_followers(index, end, source, noise_key(seed, end), 1.0, followers[at])
        append(index, token)


def examples(tasks, outputs) -> tuple[np.ndarray, ...]:
    """By token and follower: features, which exist and which is right; and by token, if the match is long."""
    parts = []
    for (prompt, sampling, _), output in zip(tasks, map(np.array, outputs), strict=True):
        followers, counts = np.zeros((len(output), MAX_FOLLOWERS), FOLLOWER), np.zeros(len(output), int)
        index, long = index_text(prompt, len(prompt) + len(output)), np.zeros(len(output), bool)
        _walk(index, output, np.uint64(sampling.seed), followers, counts, long)
        exists = np.arange(MAX_FOLLOWERS) < counts[:, None]
        parts.append((followers["features"], exists, exists & (followers["token"] == output[:, None]), long))
    return tuple(map(np.concatenate, zip(*parts, strict=True)))


def chances(weights, features, exists):
    odds = np.exp(features @ weights) * exists
    return odds / (1 + odds.sum(1, keepdims=True))


def fit(features, exists, right):
    """Newton's method."""
    weights = np.zeros(FEATURES)
    for _ in range(30):
        each = chances(weights, features, exists)
        mean = np.einsum("tf,tfi->ti", each, features)
        curvature = np.einsum("tf,tfi,tfj->ij", each, features, features, optimize=True) - mean.T @ mean
        weights += 0.5 * np.linalg.solve(curvature, features[right].sum(0) - mean.sum(0))
    return weights


def sample(model: Path | None):
    checkpoint = open_checkpoint(model)
    tokenizer = checkpoint.tokenizer()
    tasks = [
        Task(
            tokenizer.encode(each.prompt).ids[-PROMPT_TOKENS:],
            Sampling(each.seed, TEMPERATURE),
            OUTPUT_TOKENS,
        )
        for each in find_workload("steady", SEED, REQUESTS, None)
    ]
    return examples(tasks, decode_all(model, tasks, None))


def report(sets: dict[str, tuple[np.ndarray, ...]]) -> None:
    *joined, long = map(np.concatenate, zip(*sets.values(), strict=True))
    print("fitted", fit(*(each[~long] for each in joined)).round(2).tolist())
    for name, (features, exists, right, _) in sets.items():
        order = np.argsort(-chances(np.array(WEIGHTS), features, exists), axis=1, kind="stable")
        hits = np.take_along_axis(right, order, axis=1).mean(0)[:4]
        print(f"{name}: the longest match {right[:, 0].mean():.3f}; shipped, by rank", hits.round(3))


if __name__ == "__main__":
    report({str(model or "toy"): sample(model) for model in [None, *map(Path, sys.argv[1:])]})
