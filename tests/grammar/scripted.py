"""Decoding with trials, for a model that copies a text while it can, and is random otherwise."""

import zlib
from collections.abc import Sequence

import numpy as np

from relay.grammar.states import DeadEnd, State
from relay.grammar.tokens import Tokens

PIECES = [
    '{"',
    '":',
    '",',
    '"}',
    ' "',
    "},",
    "],",
    '["',
    '"]',
    "\\u",
    "\\u00",
    "e-",
    ".0",
    "00",
    '": "',
    '", "',
]
PIECES += ["true", "false", "null", "ab", "é", "\n  ", "5,", "0}", '!",', "cats"]
TEXTS = [b"<end>", b"<mark>", *(bytes([byte]) for byte in range(256)), *(each.encode() for each in PIECES)]
END, MARK = 0, 1
TOKENS = Tokens(TEXTS, [END, MARK], [END])
MAX_TOKENS = 400

_LEANING = np.array([2.5 * (each[:1] in b'"]},') for each in TEXTS], np.float32)


def text_of(tokens: Sequence[int]) -> bytes:
    return b"".join(TEXTS[each] for each in tokens if each != END)


def scores_after(text: bytes, meant: bytes) -> np.ndarray:
    scores = np.random.default_rng(zlib.crc32(text)).standard_normal(len(TEXTS), np.float32) + _LEANING
    if meant.startswith(text):
        fitting = [token for token, each in enumerate(TEXTS) if meant.startswith(each, len(text))] or [END]
        scores[fitting] += [100 + 10 * len(TEXTS[each]) for each in fitting]
    return scores


def decode(state: State, meant: bytes, resumed: Sequence[int] = ()) -> list[int]:
    """At a dead end, the output stops without its `END`, and without the tentative tokens."""
    output, fork, final = [*resumed], None, len(resumed)
    for token in resumed:
        state = TOKENS.after(state, token)
    while len(output) < MAX_TOKENS and output[-1:] != [END]:
        scores = scores_after(text_of(output), meant)
        is_closed = state.may_end and text_of(output)[-1:] in (b"}", b"]")
        token = END if is_closed and not meant.startswith(text_of(output)) else int(scores.argmax())
        if TOKENS.settles(state, token):
            fork = len(output), state, scores, token
        if (after := TOKENS.after(state, token)) is None:
            length, state, scores, refused = fork
            del output[length:]
            try:
                after = TOKENS.after(state, token := TOKENS.best_canonical(state, scores, refused))
            except DeadEnd:
                return output[:final]
        output.append(token)
        state, final = after, len(output) if after.is_settled else fork[0] if fork else final
    return output
