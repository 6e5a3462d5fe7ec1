"""A drafter's readout: its best tokens under each request's own noise, from a shortlist of the vocabulary.

The whole output matrix would cost more than the drafter's layers. An EAGLE-3 head ships with a shortlist. For
other drafters it is the commonest tokens, and any others that the tenant's text has lately held, so it
follows a change of language. A distilled drafter has counted the commonest. Otherwise they are the first,
which a BPE tokenizer learned first.

What must always hold: a token that one tenant brought is listed for that tenant alone. Otherwise another
could tell from its own drafts which rare tokens had been sent.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from relay.backend.footprint import COMMON_TOKENS, RECENT_TOKENS
from relay.backend.formats import BLOCK, PANEL, Bytes
from relay.backend.interface import Draw, Floats, Ints, Tenants
from relay.backend.kernels import gumbel
from relay.backend.kernels.thread_pool import threads
from relay.backend.matrix import Matrix, panels_of
from relay.backend.sampler import allowed_tokens, padded, replacement_scores, settings
from relay.backend.tensors import Table
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.model.checkpoint import Checkpoint
from relay.model.stored import KINDS

MIN_ROUNDED_WEIGHTS = 2**18  # A list this large is kept as `INT8`, which is the quickest type.
BATCH_LOGITS = 2**21
_UNLISTED = -100.0  # The score of a token that is not on the list, if a grammar looks for one.


class Shortlist:
    def __init__(
        self,
        kind: str,
        rows: Bytes,
        vocabulary: int,
        ids: Ints,
        *,
        is_fixed: bool = False,
        processor: Processor = NATIVE,
    ) -> None:
        """`rows` are a whole output matrix's, as stored; or, if the list `is_fixed`, just those of its `ids`.

        `vocabulary` is the served model's. Members of a family pad the same tokens to different sizes.
        """
        # Tokens below `_known` may join the list, in its last `_recent` places.
        self._known = 0 if is_fixed else min(len(rows), vocabulary)
        self._recent = -(-len(ids) * RECENT_TOKENS // (COMMON_TOKENS + RECENT_TOKENS))
        self._kind, self._rows, self._count, self._admitted = kind, rows, len(ids), 0
        self._is_rotated = _is_worth_rounding(kind, len(ids), rows.shape[1])
        self._matrix = Matrix.pack(kind, rows if is_fixed else rows[ids], processor, rotated=self._is_rotated)
        self._ids = np.pad(ids, (0, -len(ids) % PANEL))
        self._places = np.full(vocabulary, len(ids), np.int32)  # Past the end, unless listed for everyone.
        self._places[ids] = np.arange(len(ids))
        self._own_places: dict[tuple[int, int], int] = {}  # Of the admitted, by tenant and token.
        self._owners = np.zeros(self._recent, np.int64)  # Their tenants, from the list's last place back.

    @staticmethod
    def of(
        owner: Checkpoint, vocabulary: int, commonest: Ints | None = None, processor: Processor = NATIVE
    ) -> "Shortlist":
        """From the `owner`'s output matrix."""
        name = owner.config.output_name
        rows = Table(owner, name).rows
        first = np.arange(min(len(rows), vocabulary, COMMON_TOKENS + RECENT_TOKENS), dtype=np.int32)
        ids = first if commonest is None else commonest
        return Shortlist(owner.tensors[name].kind, rows, vocabulary, ids, processor=processor)

    def lists(self, tokens: Ints, tenants: Tenants = None) -> NDArray[np.bool_]:
        return self._places_of(tokens, _numbers(tenants, len(tokens))) < self._count

    def _places_of(self, tokens: Ints, tenants: NDArray[np.int64]) -> Ints:
        places = self._places[tokens]
        for row in np.flatnonzero(places == self._count).tolist() if self._own_places else ():
            places[row] = self._own_places.get((int(tenants[row]), int(tokens[row])), self._count)
        return places

    def admit(self, tokens: Ints, tenants: Tenants = None) -> None:
        """List each token for its tenant, in place of those that were admitted longest ago."""
        if not (is_new := (tokens < self._known) & ~self.lists(tokens, tenants)).any():
            return
        pairs = zip(_numbers(tenants, len(tokens))[is_new].tolist(), tokens[is_new].tolist(), strict=True)
        places = np.array([self._list(*pair) for pair in sorted(set(pairs))[: self._recent]])
        for panel in np.unique(places // PANEL).tolist():
            stored = self._rows[self._ids[panel * PANEL :][:PANEL]]
            self._matrix.packed[panel] = panels_of(self._kind, stored, rotated=self._is_rotated)

    def _list(self, tenant: int, token: int) -> int:
        """Returns its place."""
        turn = self._admitted % self._recent
        place = self._count - 1 - turn
        if self._admitted < self._recent:
            self._places[self._ids[place]] = self._count
        else:
            del self._own_places[int(self._owners[turn]), int(self._ids[place])]
        self._ids[place], self._owners[turn], self._own_places[tenant, token] = token, tenant, place
        self._admitted += 1
        return place

    def top_k(
        self,
        states: Floats,
        hinted: Ints,
        boosts: Floats,
        draws: Sequence[Draw],
        count: int,
        tenants: Tenants = None,
    ) -> tuple[Ints, Floats]:
        """The best tokens for each normed state, and their probabilities. A `hinted` one gains its boost."""
        tokens, probabilities = (
            np.empty((len(draws), count), np.int32),
            np.empty((len(draws), count), np.float32),
        )
        most_rows, numbers = max(1, BATCH_LOGITS // self._count), _numbers(tenants, len(draws))
        hinted_places, owners = self._places_of(hinted, numbers), self._owners[: self._admitted][::-1]
        for some in (slice(start, start + most_rows) for start in range(0, len(draws), most_rows)):
            logits = np.empty((len(draws[some]), padded(self._count)), np.float32)
            self._matrix.multiply(states[some], logits)
            logits[:, self._count - len(owners) : self._count][owners != numbers[some, None]] = -np.inf
            rows = np.flatnonzero(hinted_places[some] < self._count)
            logits[rows, hinted_places[some][rows]] += boosts[some][rows]
            for row, (draw, tenant) in enumerate(zip(draws[some], numbers[some].tolist(), strict=True)):
                self._adjust(logits[row, : self._count], draw, tenant)
            reviewed = {row: logits[row].copy() for row, draw in enumerate(draws[some]) if draw.forecast}
            how = settings(draws[some])
            gumbel.rank(logits, self._count, self._ids, how, tokens[some], probabilities[some], threads())
            for row, kept in reviewed.items():
                self._forecast(kept, draws[some][row], tokens[some][row], probabilities[some][row])
        return tokens, probabilities

    def _forecast(self, logits: Floats, draw: Draw, tokens: Ints, probabilities: Floats) -> None:
        """Turn what the model may draw into what its grammar would make of that."""
        assert draw.forecast

        def get_scores() -> Floats:
            scaled = np.full(len(self._places), _UNLISTED, np.float32)
            listed = logits[: self._count]
            scaled[self._ids[: self._count]] = (listed - listed.max()) / (draw.sampling.temperature or 1)
            return replacement_scores(scaled, draw, None)

        followers = draw.forecast(dict(zip(tokens.tolist(), probabilities.tolist(), strict=True)), get_scores)
        probabilities[:] = 0
        tokens[: len(followers)], probabilities[: len(followers)] = [*followers], [*followers.values()]

    def _adjust(self, logits: Floats, draw: Draw, tenant: int) -> None:
        for token, bias in draw.sampling.logit_bias:
            logits[self._own_places.get((tenant, token), self._places[token]) :][:1] += bias
        if (allowed := allowed_tokens(draw, len(self._places))) is not None:
            logits[~allowed[self._ids[: self._count]]] = -np.inf


def _is_worth_rounding(kind: str, tokens: int, row_bytes: int) -> bool:
    width = row_bytes // KINDS[kind].size_bytes * KINDS[kind].weights
    return tokens * width >= MIN_ROUNDED_WEIGHTS and width % BLOCK == 0


def _numbers(tenants: Tenants, rows: int) -> NDArray[np.int64]:
    return np.zeros(rows, np.int64) if tenants is None else tenants
