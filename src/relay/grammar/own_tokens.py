"""Which tokens of an output the model drew itself, and which replaced a draw that was refused.

A model that ends `"delete"` by itself must not be given `"delete_all"`. One that was driven to `"delete`
meant nothing by it, and is driven on. The text does not show which it was, but a draw depends only on the
text before it, so a stage that did not see the draws can make them again.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence

from relay.grammar.interface import GetScores, GrammarState
from relay.grammar.states import DeadEnd


class MustRedraw(Exception):
    """The next token depends on draws that were made elsewhere."""


class OwnTokens:
    def __init__(self, start: int = 0, seen_from: int = 0) -> None:
        """The output begins at position `start`. Each draw from `seen_from` on will be noted."""
        self._start, self._seen_from = start, seen_from
        self._replaced: list[int] = []  # Positions, in order.

    def note(self, position: int, drawn: int, token: int) -> None:
        """A position may be noted again, as after a dropped trial."""
        noted = slice(bisect_left(self._replaced, position), bisect_right(self._replaced, position))
        self._replaced[noted] = [position] * (token != drawn)

    def accept(self, state: GrammarState, text: Sequence[int], drawn: int, token: int) -> None:
        """Note the token that the grammar, in this state, has put after the text.

        Raises DeadEnd if it would lengthen a value of the model's own, and MustRedraw if that is not known.
        """
        self.note(len(text), drawn, token)
        if token == drawn or not (is_within := state.value_ended_early(drawn)):
            return
        earlier = bisect_left(self._replaced, len(text))
        if is_within(text[self._replaced[earlier - 1] + 1 if earlier else self._seen_from :]):
            raise DeadEnd("the model finished a value of its own that the schema wants longer")
        if not earlier and self._seen_from > self._start:
            raise MustRedraw

    def review(
        self, state: GrammarState, text: Sequence[int], drawn: int, get_scores: GetScores, *, is_refused: bool
    ) -> int:
        """The state's review, accepted at once."""
        token = state.review(drawn, get_scores, is_refused=is_refused)
        self.accept(state, text, drawn, token)
        return token
