"""`--speculation fixed:N`, for comparison: the tail's guess, continued from the n-gram index to depth N."""

from collections.abc import Sequence

from relay.speculation.ngram import NgramIndex, append, follow, index_text
from relay.ring.attempt import Attempt
from relay.ring.guessing.guesser import Guesser, Wants
from relay.ring.guessing.odds import prior_of_match
from relay.ring.messages import Verdict


class Fixed(Guesser):
    price = 0.0

    def __init__(self, depth: int) -> None:
        self._depth = depth
        self._indexes: dict[Attempt, NgramIndex] = {}
        # Those with less than the depth in flight, and the tail's guesses for them.
        self._short: dict[Attempt, Sequence[tuple[int, float]]] = {}

    def begin(self, attempt: Attempt) -> None:
        self._indexes[attempt] = index_text(attempt.text, attempt.total)

    def end(self, attempt: Attempt) -> None:
        self._indexes.pop(attempt, None)
        self._short.pop(attempt, None)

    def wants(self, attempt: Attempt) -> Wants:
        return Wants(guess=attempt in self._indexes)

    def learn(self, attempt: Attempt, token: int) -> None:
        if index := self._indexes.get(attempt):
            append(index, token)

    def on_verdict(self, attempt: Attempt, verdict: Verdict) -> None:
        if attempt in self._indexes:
            self._short[attempt] = verdict.guesses

    def fill(self, room: int, backlog_s: float, taken: dict[Attempt, None], now_s: float) -> None:
        for attempt in list(self._short):
            if attempt.root is not None and room > 0:
                if added := self._extend(attempt, attempt.root, self._short.pop(attempt), room):
                    taken[attempt] = None
                room -= added

    def _extend(
        self, attempt: Attempt, leaf: int, late_guesses: Sequence[tuple[int, float]], room: int
    ) -> int:
        path: list[int] = []
        while guesses := attempt.guesses_after(leaf):
            ((token, leaf),) = guesses.items()
            path.append(token)
        # The last token needs no row: nothing is sampled after it.
        depth = min(self._depth, attempt.total - len(attempt.text) - 1)
        tokens = self._propose(attempt, path, late_guesses)[: max(min(depth - len(path), room), 0)]
        for token in tokens:
            leaf = attempt.add_guess(leaf, token)
        return len(tokens)

    def _propose(
        self, attempt: Attempt, path: list[int], late_guesses: Sequence[tuple[int, float]]
    ) -> list[int]:
        tokens, matched = follow(self._indexes[attempt], path, self._depth)
        if not path and late_guesses and late_guesses[0][1] > prior_of_match(matched):
            anchor = [late_guesses[0][0]]
            return anchor + follow(self._indexes[attempt], anchor, self._depth)[0]
        return tokens
