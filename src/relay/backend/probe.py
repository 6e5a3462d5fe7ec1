"""Proves this machine's arithmetic, by running every kernel on a tiny fixed model."""

import functools
import hashlib
import tempfile
from pathlib import Path

import numpy as np

from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.backend.sampler import noise
from relay.model.checkpoint import open_checkpoint, write_random_checkpoint

ROWS = 50
SAMPLING = Sampling(seed=1, temperature=0.9, top_p=0.9, top_k=30, min_p=0.001, logprobs=2)
ADJUSTED = Sampling(
    seed=2,
    presence_penalty=2,
    frequency_penalty=1,
    repetition_penalty=3,
    logit_bias=((3, 4.0), (5, 3.0)),
    stop_tokens=(3,),
    stop_from=ROWS // 2,
)


@functools.cache
def probe_arithmetic() -> str:
    with tempfile.TemporaryDirectory() as folder:
        checkpoint = open_checkpoint(write_random_checkpoint(Path(folder), layers=2, context=ROWS))
        model = LayerRange(checkpoint, range(2), capacity_slots=2 * ROWS)
    sequence, _ = model.open(ROWS, [])
    slots, backs = np.arange(ROWS, dtype=np.int32), np.ones(ROWS, np.int32)
    backs[-1] = 2
    states = model.run(Rows(np.full(ROWS, sequence, np.int32), slots, backs), model.embed(slots))
    model.rewind(sequence, ROWS - 1, [ROWS - 1])
    draws = [Draw(SAMPLING, position) for position in range(ROWS)]
    history = [token // 2 for token in range(ROWS)]
    adjusted = [Draw(ADJUSTED, at, history[at:], history[:at], allowed=b"\xfb" * 6) for at in range(ROWS)]
    results = states.tobytes(), noise(draws, model.vocabulary).tobytes(), model.sample(states, draws)
    return hashlib.sha256(repr((results, model.sample(states, adjusted))).encode()).hexdigest()[:16]
