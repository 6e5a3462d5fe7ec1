"""The toy model and its tokenizer."""

from random import Random

import numpy as np

from relay.backend.sampler import unpack_mask
from relay.grammar.lark.grammars import (
    GrammarState,
)
from tools.simulator.models import toy_checkpoint

TOY = toy_checkpoint()
TOKENIZER = TOY.tokenizer()
TOKENS = 40


def walk(state: GrammarState, rng: Random) -> tuple[list[int], list[bytes]]:
    """Random tokens that the grammar allows, and the mask before each."""
    tokens, masks = [], []
    for _ in range(2 * TOKENS):
        masks.append(state.mask)
        tokens.append(int(rng.choice(np.flatnonzero(unpack_mask(state.mask, TOY.config.vocabulary)))))
        state = state.after(tokens[-1:])
    return tokens, masks
