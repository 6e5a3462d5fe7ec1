"""Judges again the streams that are not a hollow ring's, in a cluster that has real rings of the toy too.

A stream may have moved between the two kinds. A real ring then goes on from the hollow tokens before it.
"""

import itertools
import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache

from relay.backend.cores import cores
from relay.backend.interface import Sampling
from relay.backend.layers import LayerRange
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint
from tools.scale.outcomes import Outcome
from tools.scale.tokens import answer, first_token


def judge_again(outcomes: Sequence[Outcome]) -> None:
    doubtful = [each for each in outcomes if each.is_wrong]
    with ProcessPoolExecutor(cores(), multiprocessing.get_context("spawn")) as pool:
        for outcome, is_right in zip(doubtful, pool.map(is_real_or_hollow, doubtful), strict=True):
            outcome.is_wrong = not is_right


def is_real_or_hollow(outcome: Outcome) -> bool:
    assert outcome.evidence
    (prompt, length, tokens), at = outcome.evidence, 0
    hollow = answer(first_token(prompt), outcome.seed, length)
    while prompt and (at := at + _agreeing(tokens[at:], hollow[at:])) < len(tokens):
        real = decode(_toy(), [*prompt, *tokens[:at]], Sampling(outcome.seed), len(tokens) - at)
        if not (agreeing := _agreeing(tokens[at:], real)):
            return False
        at += agreeing
    return at == len(tokens) <= length


def _agreeing(some: Sequence[int], others: Sequence[int]) -> int:
    return sum(itertools.takewhile(bool, map(int.__eq__, some, others)))


@cache
def _toy() -> LayerRange:
    return whole_model(open_checkpoint())
