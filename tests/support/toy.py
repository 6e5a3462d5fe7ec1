"""The toy model and its tokenizer."""

import json
from random import Random

import numpy as np

from relay.grammar.interface import GrammarState, unpack_mask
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


def lark_json(schema: dict) -> str:
    """JSON as a client's own Lark asks for it, which llguidance follows."""
    spacing = {"item_separator": ", ", "key_separator": ": ", "whitespace_flexible": False}
    return f"start: %json {json.dumps(schema | {'x-guidance': spacing})}"
