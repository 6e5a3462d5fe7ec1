"""A drafter's readout: its best tokens under each request's own noise, from a shortlist of the vocabulary.

The whole output matrix would cost more than the drafter's layers. An EAGLE-3 head ships with a shortlist. For
other drafters it is the commonest tokens, and any others that the ring's text has lately held, so it follows
a change of language. A distilled drafter has counted the commonest. Otherwise they are the first, which a BPE
tokenizer learned first.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from relay.backend.footprint import COMMON_TOKENS, RECENT_TOKENS
from relay.backend.formats import BLOCK, FORMATS, PANEL, Bytes, pack, widen
from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels import gumbel
from relay.backend.kernels.thread_pool import threads
from relay.backend.matrix import Matrix
from relay.backend.sampler import allowed_tokens, padded, settings
from relay.backend.tensors import Table
from relay.model.checkpoint import Checkpoint

MIN_ROUNDED_BYTES = 2**20  # A list of floats this large is kept in eight bits.
BATCH_LOGITS = 2**21


class Shortlist:
    def __init__(self, kind: str, rows: Bytes, vocabulary: int, ids: Ints, *, is_fixed: bool = False) -> None:
        """`rows` are a whole output matrix's, as stored; or, if the list `is_fixed`, just those of its `ids`.

        `vocabulary` is the served model's. Members of a family pad the same tokens to different sizes.
        """
        # Tokens below `_known` may join the list, in its last `_recent` places.
        self._known = 0 if is_fixed else min(len(rows), vocabulary)
        self._recent = -(-len(ids) * RECENT_TOKENS // (COMMON_TOKENS + RECENT_TOKENS))
        self._stored_kind, self._rows, self._count, self._admitted = kind, rows, len(ids), 0
        is_large = len(ids) * rows.shape[1] >= MIN_ROUNDED_BYTES and rows.shape[1] % (4 * BLOCK) == 0
        self._kind = "Q8_0" if kind not in FORMATS and is_large else kind
        self._matrix = Matrix.pack(self._kind, self._rounded(rows if is_fixed else rows[ids]))
        self._ids = np.pad(ids, (0, -len(ids) % PANEL))
        self._places = np.full(vocabulary, len(ids), np.int32)  # Past the end, if a token is not listed.
        self._places[ids] = np.arange(len(ids))

    @staticmethod
    def of(owner: Checkpoint, vocabulary: int, commonest: Ints | None = None) -> "Shortlist":
        """From the `owner`'s output matrix."""
        name = owner.config.output_name
        rows = Table(owner, name).rows
        first = np.arange(min(len(rows), vocabulary, COMMON_TOKENS + RECENT_TOKENS), dtype=np.int32)
        ids = first if commonest is None else commonest
        return Shortlist(owner.tensors[name].kind, rows, vocabulary, ids)

    def _rounded(self, rows: Bytes) -> Bytes:
        return rows if self._kind == self._stored_kind else widen(self._stored_kind, rows)

    def lists(self, tokens: Ints) -> NDArray[np.bool_]:
        return self._places[tokens] < self._count

    def admit(self, tokens: Ints) -> None:
        """List these tokens, in place of those that were admitted longest ago."""
        if not len(new := tokens[(tokens < self._known) & ~self.lists(tokens)]):
            return
        new = np.unique(new)[: self._recent]
        places = self._count - 1 - (self._admitted + np.arange(len(new))) % self._recent
        self._admitted += len(new)
        self._places[self._ids[places]] = self._count
        self._ids[places], self._places[new] = new, places
        for panel in np.unique(places // PANEL).tolist():
            stored = self._rows[self._ids[panel * PANEL :][:PANEL]]
            self._matrix.packed[panel] = pack(self._kind, self._rounded(stored))

    def top_k(
        self, states: Floats, hinted: Ints, boosts: Floats, draws: Sequence[Draw], count: int
    ) -> tuple[Ints, Floats]:
        """The best tokens for each normed state, and their probabilities. A `hinted` one gains its boost."""
        tokens, probabilities = (
            np.empty((len(draws), count), np.int32),
            np.empty((len(draws), count), np.float32),
        )
        most_rows = max(1, BATCH_LOGITS // self._count)
        for some in (slice(start, start + most_rows) for start in range(0, len(draws), most_rows)):
            logits = np.empty((len(draws[some]), padded(self._count)), np.float32)
            self._matrix.multiply(states[some], logits)
            rows = np.flatnonzero(self.lists(hinted[some]))
            logits[rows, self._places[hinted[some][rows]]] += boosts[some][rows]
            for row, draw in enumerate(draws[some]):
                self._adjust(logits[row, : self._count], draw)
            how = settings(draws[some])
            gumbel.rank(logits, self._count, self._ids, how, tokens[some], probabilities[some], threads())
        return tokens, probabilities

    def _adjust(self, logits: Floats, draw: Draw) -> None:
        for token, bias in draw.sampling.logit_bias:
            logits[self._places[token] :][:1] += bias
        if (allowed := allowed_tokens(draw, len(self._places))) is not None:
            logits[~allowed[self._ids[: self._count]]] = -np.inf
