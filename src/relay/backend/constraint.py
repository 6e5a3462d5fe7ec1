"""Follows one sequence's grammar along its committed tokens and its drafts, within its tenant's means.

A stage works on grammars between its steps, so every stream waits for that work. It mostly takes microseconds
a token, but a hostile grammar can take a tenth of a second, and keep the megabytes that it built meanwhile.
So work is charged to its tenant. One in debt waits, and one that holds too much has some of it forgotten, to
be rebuilt from the text. That only ever delays a token; it never changes one.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakKeyDictionary

from relay.backend.grammar import REPLAY_TOKENS, Grammars, GrammarState, grammars_of
from relay.model.checkpoint import Checkpoint

QUICK_S = 0.0003  # This much of each piece of work is quick, and the rest slow.
QUICK_SHARE, SLOW_SHARE = 0.5, 0.2  # The share of a stage's time that one tenant may take with each.
MAX_DEBT_S = 0.3
# The slow work whose results one tenant's sequences may keep. llguidance does not tell its memory, but fills
# about 100 MB in a second.
MAX_KEPT_S = 1.5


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
        self._kept_s: WeakKeyDictionary[Constraint, float] = WeakKeyDictionary()

    def prepare(self, layers: range) -> None:
        """Indexing the vocabulary takes seconds and up to 150 MB, so only the ends of a ring do it."""
        if layers.start == 0 or layers.stop == self._checkpoint.config.layers:
            grammars_of(self._checkpoint)

    @property
    def grammars(self) -> Grammars:
        return grammars_of(self._checkpoint)

    def reach(self, constraint: "Constraint", work: Callable[[], GrammarState]) -> Place | None:
        """Do the work and compute the mask, unless the tenant must wait. Raises GrammarError."""
        now_s = self._clocks.wall_s()
        if (repaid_s := max(now_s, self._repaid_s.get(constraint.tenant, now_s))) > now_s + MAX_DEBT_S:
            return None
        began_s = self._clocks.processor_s()
        try:
            state = work()
            _ = state.mask, state.forced
            return Place(state)
        finally:
            spent_s = self._clocks.processor_s() - began_s
            slow_s = max(0, spent_s - QUICK_S)
            if constraint.tenant not in self._repaid_s:
                self._repaid_s = {each: at_s for each, at_s in self._repaid_s.items() if at_s > now_s}
            debt_s = (spent_s - slow_s) / QUICK_SHARE + slow_s / SLOW_SHARE
            self._repaid_s[constraint.tenant] = repaid_s + debt_s
            if slow_s:
                self._keep(constraint, slow_s)

    def _keep(self, constraint: "Constraint", slow_s: float) -> None:
        """If its tenant now keeps too much, the costliest of its other sequences forget theirs."""
        kept_s = self._kept_s
        kept_s[constraint] = kept_s.get(constraint, 0) + slow_s
        others = {each: cost_s for each, cost_s in kept_s.items() if each.tenant == constraint.tenant}
        excess_s = sum(others.values()) - MAX_KEPT_S
        del others[constraint]
        while excess_s > 0 and others:
            costliest = max(others, key=others.__getitem__)
            excess_s -= others.pop(costliest)
            del kept_s[costliest]
            costliest.forget()


class Constraint:
    """Its methods return None if the tenant must wait, and raise GrammarError if the grammar gives up."""

    def __init__(self, constraints: Constraints, tenant: str, grammar: str, prompt_length: int) -> None:
        self._constraints, self.tenant, self._grammar = constraints, tenant, grammar
        self._prompt_length = self._length = prompt_length
        self._place: Place | None = None  # After the first `_length` tokens of the text.
        self.by_slot: dict[int, Place] = {}  # For a draft tree, which must manage without any that are gone.

    def forget(self) -> None:
        self._place, self.by_slot = None, {}

    def at(self, text: Sequence[int]) -> Place | None:
        """The place after this text, prompt first. Work done before a wait is kept."""
        if self._place is None or len(text) < self._length:
            self._length, grammars = self._prompt_length, self._constraints.grammars
            self._place = self._constraints.reach(self, lambda: grammars.start(self._grammar))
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
        return self._constraints.reach(self, lambda: place.state.after(tokens))
