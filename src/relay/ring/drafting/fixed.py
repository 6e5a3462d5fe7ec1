"""`--speculation fixed:N`, for comparison: the tail's draft, continued from the n-gram index to depth N."""

from collections import abc

from relay.ring.drafting.odds import prior_of_match
from relay.ring.drafting.proposer import Proposer, Wants
from relay.ring.messages import Verdict
from relay.ring.sequence import Sequence
from relay.speculation.ngram import NgramIndex, append, follow, index_text


class Fixed(Proposer):
    price = 0.0

    def __init__(self, depth: int) -> None:
        self._depth = depth
        self._indexes: dict[Sequence, NgramIndex] = {}
        # Those with less than the depth in flight, and the tail's drafts for them.
        self._short: dict[Sequence, abc.Sequence[tuple[int, float]]] = {}

    def begin(self, sequence: Sequence) -> None:
        self._indexes[sequence] = index_text(sequence.text, sequence.total)

    def end(self, sequence: Sequence) -> None:
        self._indexes.pop(sequence, None)
        self._short.pop(sequence, None)

    def wants(self, sequence: Sequence) -> Wants:
        return Wants(draft=sequence in self._indexes)

    def learn(self, sequence: Sequence, token: int) -> None:
        if index := self._indexes.get(sequence):
            append(index, token)

    def on_verdict(self, sequence: Sequence, verdict: Verdict) -> None:
        if sequence in self._indexes:
            self._short[sequence] = verdict.drafts

    def fill(self, room: int, backlog_s: float, taken: dict[Sequence, None], now_s: float) -> None:
        for sequence in list(self._short):
            if sequence.root is not None and room > 0:
                if added := self._extend(sequence, sequence.root, self._short.pop(sequence), room):
                    taken[sequence] = None
                room -= added

    def _extend(
        self, sequence: Sequence, leaf: int, late_drafts: abc.Sequence[tuple[int, float]], room: int
    ) -> int:
        path: list[int] = []
        while drafts := sequence.drafts_after(leaf):
            ((token, leaf),) = drafts.items()
            path.append(token)
        # The last token needs no row: nothing is sampled after it.
        depth = min(self._depth, sequence.total - len(sequence.text) - 1)
        tokens = self._propose(sequence, path, late_drafts)[: max(min(depth - len(path), room), 0)]
        for token in tokens:
            leaf = sequence.add_draft(leaf, token)
        return len(tokens)

    def _propose(
        self, sequence: Sequence, path: list[int], late_drafts: abc.Sequence[tuple[int, float]]
    ) -> list[int]:
        tokens, matched = follow(self._indexes[sequence], path, self._depth)
        if not path and late_drafts and late_drafts[0][1] > prior_of_match(matched):
            anchor = [late_drafts[0][0]]
            return anchor + follow(self._indexes[sequence], anchor, self._depth)[0]
        return tokens
