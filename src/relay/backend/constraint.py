"""Follows one sequence's grammar along its committed tokens and its drafts, within its tenant's time.

A stage works on grammars between its steps, so every stream waits for that work. Most of it takes
microseconds, and is not charged. A hostile grammar can take a tenth of a second for each token, so slow work
is charged to its tenant, and a tenant in debt waits. That only ever delays a token; it never changes one.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from relay.backend.grammar import REPLAY_TOKENS, Grammars, GrammarState, grammars_of
from relay.model.checkpoint import Checkpoint

FREE_S = 0.0003  # This much of each piece of work is not charged.
TENANT_SHARE = 0.2  # The share of a stage's time that one tenant's grammars may take.
MAX_CREDIT_S = 0.1


class Clocks(NamedTuple):
    wall_s: Callable[[], float]
    processor_s: Callable[[], float]


@dataclass(slots=True, eq=False)
class Place:
    """A grammar's state after some output, with the states after each next token that has been tried."""

    state: GrammarState
    children: dict[int, "Place"] = field(default_factory=dict)


class Constraints:
    """One worker's grammars, and what each tenant has spent on them."""

    def __init__(self, checkpoint: Checkpoint, clocks: Clocks) -> None:
        self._checkpoint, self._clocks = checkpoint, clocks
        self._repaid_s: dict[str, float] = {}  # When each tenant's spending will have been earned back.

    def prepare(self, layers: range) -> None:
        """Indexing the vocabulary takes seconds and up to 150 MB, so only the ends of a ring do it."""
        if layers.start == 0 or layers.stop == self._checkpoint.config.layers:
            grammars_of(self._checkpoint)

    @property
    def grammars(self) -> Grammars:
        return grammars_of(self._checkpoint)

    def reach(self, tenant: str, work: Callable[[], GrammarState]) -> Place | None:
        """Do the work and compute the mask, unless the tenant must wait. Raises GrammarError."""
        if tenant in self._repaid_s and self._is_in_debt(tenant):
            return None
        began_s = self._clocks.processor_s()
        try:
            state = work()
            _ = state.mask, state.forced
            return Place(state)
        finally:
            if (spent_s := self._clocks.processor_s() - began_s - FREE_S) > 0:
                self._charge(tenant, spent_s)

    def _is_in_debt(self, tenant: str) -> bool:
        return self._repaid_s[tenant] - self._clocks.wall_s() > MAX_CREDIT_S / TENANT_SHARE

    def _charge(self, tenant: str, spent_s: float) -> None:
        now_s = self._clocks.wall_s()
        self._repaid_s = {each: at_s for each, at_s in self._repaid_s.items() if at_s > now_s}
        self._repaid_s[tenant] = self._repaid_s.get(tenant, now_s) + spent_s / TENANT_SHARE


class Constraint:
    """Its methods return None if the tenant must wait, and raise GrammarError if the grammar gives up."""

    def __init__(self, constraints: Constraints, tenant: str, grammar: str, prompt_length: int) -> None:
        self._constraints, self._tenant, self._grammar = constraints, tenant, grammar
        self._prompt_length = self._length = prompt_length
        self._place: Place | None = None  # After the first `_length` tokens of the text.

    def at(self, text: Sequence[int]) -> Place | None:
        """The place after this text, prompt first. Work done before a wait is kept."""
        if self._place is None or len(text) < self._length:
            self._length, grammars = self._prompt_length, self._constraints.grammars
            self._place = self._constraints.reach(self._tenant, lambda: grammars.start(self._grammar))
        while self._place and self._length < len(text):
            if place := self._place.children.get(text[self._length]):
                self._length += 1
            elif place := self._after(
                self._place, tokens := text[self._length : self._length + REPLAY_TOKENS]
            ):
                self._length += len(tokens)
            else:
                return None
            self._place = place
        return self._place

    def child(self, place: Place, token: int) -> Place | None:
        """The place after one more token, which `place` must allow."""
        if token not in place.children and (found := self._after(place, [token])):
            place.children[token] = found
        return place.children.get(token)

    def _after(self, place: Place, tokens: Sequence[int]) -> Place | None:
        return self._constraints.reach(self._tenant, lambda: place.state.after(tokens))
