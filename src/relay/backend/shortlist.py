"""A drafter's readout: its best tokens under each request's own noise, from a shortlist of the vocabulary.

The whole output matrix would cost more than the drafter's layers. An EAGLE-3 head ships with a shortlist. For
other drafters it is the first tokens, which a BPE tokenizer learned first and so are the commonest, and any
others that the ring's text has lately held. So it follows a change of language.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.footprint import COMMON_TOKENS, RECENT_TOKENS
from relay.backend.formats import BLOCK, FORMATS, PANEL, Bytes, pack, widen
from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels import gumbel
from relay.backend.kernels.thread_pool import threads
from relay.backend.matrix import Matrix
from relay.backend.sampler import BATCH_LOGITS, allowed_tokens, padded, settings

MIN_ROUNDED_BYTES = 2**23  # A list of floats this large is kept in eight bits.


class TopK(NamedTuple):
    tokens: Ints  # Best first.
    chances: Floats


class Shortlist:
    def __init__(self, kind: str, rows: Bytes, vocabulary: int, ids: Ints | None = None) -> None:
        """`rows` are an output matrix's, as stored. With `ids` they are those tokens', and the list is fixed.

        `vocabulary` is the served model's. Members of a family pad the same tokens to different sizes.
        """
        self._known = 0 if ids is not None else min(len(rows), vocabulary)  # Tokens that may join the list.
        if ids is None:
            ids = np.arange(min(self._known, COMMON_TOKENS + RECENT_TOKENS), dtype=np.int32)
        self._stored_kind, self._rows, self._count = kind, rows, len(ids)
        is_large = len(ids) * rows.shape[1] >= MIN_ROUNDED_BYTES and rows.shape[1] % (4 * BLOCK) == 0
        self._kind = "Q8_0" if kind not in FORMATS and is_large else kind
        self._matrix = Matrix.pack(self._kind, self._rounded(rows[: len(ids)]))
        self._ids = np.pad(ids, (0, -len(ids) % PANEL))
        self._places = np.full(
            vocabulary, len(ids), np.int32
        )  # Past the end, for a token that is not listed.
        self._places[ids] = np.arange(len(ids))
        self._admitted = 0

    def _rounded(self, rows: Bytes) -> Bytes:
        return rows if self._kind == self._stored_kind else widen(self._stored_kind, rows)

    def lists(self, tokens: Ints) -> Ints:
        return np.asarray(self._places[tokens] < self._count, np.int32)

    def admit(self, tokens: Ints) -> None:
        """List these tokens, in place of those that were admitted longest ago."""
        new = np.unique(tokens[(tokens < self._known) & (self._places[tokens] == self._count)])[
            :RECENT_TOKENS
        ]
        places = COMMON_TOKENS + (self._admitted + np.arange(len(new))) % RECENT_TOKENS
        self._admitted += len(new)
        self._places[self._ids[places]] = self._count
        self._ids[places], self._places[new] = new, places
        for panel in np.unique(places // PANEL).tolist():
            self._matrix.packed[panel] = pack(
                self._kind, self._rounded(self._rows[self._ids[panel * PANEL :][:PANEL]])
            )

    def top_k(self, states: Floats, hinted: Ints, boosts: Floats, draws: Sequence[Draw], count: int) -> TopK:
        """The best `count` tokens for each normed state. Each row's `hinted` token gains its boost."""
        best = TopK(np.empty((len(draws), count), np.int32), np.empty((len(draws), count), np.float32))
        most_rows = max(1, BATCH_LOGITS // self._count)
        for some in (slice(start, start + most_rows) for start in range(0, len(draws), most_rows)):
            logits = np.empty((len(draws[some]), padded(self._count)), np.float32)
            self._matrix.multiply(states[some], logits)
            for row, draw, token, boost in zip(logits, draws[some], hinted[some], boosts[some], strict=True):
                self._adjust(row[: self._count], draw, token, boost)
            outputs = best.tokens[some], best.chances[some]
            gumbel.rank(logits, self._count, self._ids, settings(draws[some]), *outputs, threads())
        return best

    def _adjust(self, logits: Floats, draw: Draw, hinted: int, boost: float) -> None:
        for token, bias in ((hinted, boost), *draw.sampling.logit_bias):
            logits[self._places[token] :][:1] += bias
        if (allowed := allowed_tokens(draw, len(self._places))) is not None:
            logits[~allowed[self._ids[: self._count]]] = -np.inf
