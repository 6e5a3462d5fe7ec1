"""The model and its drafters, played back from traces. A draw's seed says which trace it belongs to."""

import numpy as np

from experiments.traced.record import Trace
from relay.speculation.interface import Candidates


class Played:
    """`Layers` that compute nothing."""

    count, width, row_bytes, vocabulary, context = 2, 1, 512, 4096, 8192
    taps = ()
    efficient_rows, max_sequences, is_recurrent = 1, 4096, False
    capacity_pages, used_pages, page_bytes = 10**6, 0, 2**14

    def __init__(self, traces: list[Trace]) -> None:
        self._traces = {trace.request.seed: trace for trace in traces}

    def sequences_in(self, capacity_pages):
        return self.max_sequences

    def open(self, limit_slots, keys):
        return 0, 0

    def embed(self, tokens):
        return np.zeros((len(tokens), 1), np.float32)

    def encode_rows(self, states):
        return bytes(len(states) * self.row_bytes)

    def decode_rows(self, encoded):
        return np.zeros((len(encoded) // self.row_bytes, 1), np.float32)

    def run(self, rows, states):
        return states

    def run_by_layer(self, rows, x):
        return iter([1])

    def refresh(self, keys):
        return list(keys)

    def attached(self, keys):
        return [], []

    def reachable(self, keys, is_stored):
        return 0

    def resumable(self, sequence, length):
        return length

    def pin(self, keys):
        return {}

    def recall(self, sequence, start, stop):
        return np.zeros((stop - start, 1), np.float32)

    def read_taps(self, sequences, slots):
        return np.zeros((len(slots), self.row_bytes // 4 + 4), np.uint8)

    def sample(self, states, draws):
        traces = [self._traces[draw.sampling.seed] for draw in draws]
        tokens = [t.output[draw.position - len(t.prompt)] for t, draw in zip(traces, draws, strict=True)]
        return tokens, [None] * len(tokens)

    def close(self, *_):
        pass

    def cache_pages(self, *_):
        return []

    rewind = settle = conclude = unpin = close


class PlayedDrafter:
    """A `Drafter`, charged as the real one is."""

    description = "played back"
    taps, lead_in_rows, levels_ahead = (0,), 0, 0

    def __init__(self, traces: list[Trace], draft_share: float, note_share: float) -> None:
        self.draft_share, self.note_share = draft_share, note_share
        self._choices = list(map(np.concatenate, zip(*(t.choices[:2] for t in traces), strict=True)))
        starts = np.cumsum([0, *(len(trace.output) for trace in traces)])
        self._offsets = {
            t.request.seed: int(at) - len(t.prompt) for at, t in zip(starts, traces, strict=False)
        }

    def draft(self, *arguments):
        indices = [self._offsets[draw.sampling.seed] + draw.position for draw in arguments[-1]]
        tokens, probabilities = (column.take(indices, axis=0, mode="clip") for column in self._choices)
        return Candidates(tokens, probabilities)

    def note(self, *_):
        pass

    skip = absorb = note
