"""Follows one sequence's grammar along its committed tokens and its drafts, within its tenant's means.

A stage works on grammars between its steps, so every stream waits for that work. It mostly takes microseconds
a token, but a hostile grammar can take a tenth of a second, and keep the megabytes that it built meanwhile.
So work is charged to its tenant. One in debt waits, and one that holds too much has some of it forgotten, to
be rebuilt from the text. So is whatever a helper of the `GrammarPool` has lost, or has no room for. That only
ever delays a token; it never changes one. Tenants may be many, so all together have a share and a debt too.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, TypeVar
from weakref import WeakKeyDictionary

import structlog

from relay.grammar.engines import engines_of
from relay.grammar.interface import GetScores, GrammarState, TrialDropped
from relay.grammar.lark.grammars import MAX_REPLAY_TOKENS, REPLAY_TOKENS, grammars_of, next_run
from relay.grammar.lark.memory import FULL, OVERFULL
from relay.grammar.lark.pool import GrammarPool, HelperDied, MustWait, StateLost
from relay.grammar.lark.states import LarkState
from relay.grammar.lark.turns import HelperTurns
from relay.grammar.spec import Grammar
from relay.grammar.states import GrammarError
from relay.grammar.work import time_limit
from relay.model.checkpoint import Checkpoint

QUICK_S = 0.0003  # This much of each piece of work is quick, and the rest slow.
QUICK_SHARE, SLOW_SHARE = 0.5, 0.2  # The share of a stage's time that one tenant may take with each.
MAX_DEBT_S = 0.3
DRAFTING_DEBT_SHARE = 1 / 3  # Of any debt that is allowed. The rest is kept for committed tokens.
HELD_SHARE = 0.5  # For slow work, between all the tenants that are waiting off their debts.
# For all work. A step can spend 2 s on grammars, and one more piece of work, before it must go on.
JOINT_SHARE, MAX_JOINT_DEBT_S = 0.8, 0.5
SHUT_OUT_S = 2.0  # A tenant that the joint debt has made wait raises the price of all work for this long.
# The slow work whose results one tenant's sequences may keep. llguidance does not tell its memory, but fills
# about 100 MB in a second. Copying a long parse is slow too, but is left out: each copy frees the last.
MAX_KEPT_S = 1.5
MAX_WORK_S = 2.0  # Of the stage's own processor time, for one token. The count of work allows under half.
MAX_RUN_S = 0.005  # Of catching up in the stage's own process, before its tenant's debt is looked at again.

_TOO_COSTLY = "following it takes too much time, memory or stack"

T = TypeVar("T")

log = structlog.get_logger()


class Clocks(NamedTuple):
    wall_s: Callable[[], float]
    processor_s: Callable[[], float]


@dataclass(slots=True, eq=False)
class Place:
    """A grammar's state after some output, with the states after each next token that has been tried."""

    state: GrammarState
    children: dict[int, "Place"] = field(default_factory=dict)
    forced: tuple[int, ...] | None = None  # The state's, once they have been wanted for drafts.
    last: int | None = None  # The token before it, if drafts have been wanted.


class Constraints:
    """One worker's grammars, and what each tenant has spent on them."""

    def __init__(self, checkpoint: Checkpoint, clocks: Clocks, pool: GrammarPool | None = None) -> None:
        """Without a pool, grammars run in this process with no hard limit, as a simulation needs."""
        self._checkpoint, self.clocks, self._pool = checkpoint, clocks, pool
        self._engines = engines_of(checkpoint)  # Now, while no layers take memory and no stream waits.
        self._repaid_s: dict[str, float] = {}  # When each tenant's spending will have been earned back.
        self._all_repaid_s = -math.inf
        self._shut_out_s: dict[str, float] = {}  # When the joint debt last made each wait, the latest last.
        self._kept_s: WeakKeyDictionary[Constraint, float] = WeakKeyDictionary()
        self.turns: HelperTurns[Constraint] = HelperTurns()

    def prepare(self, layers: range, room_bytes: float) -> None:
        """Indexing the vocabulary takes seconds and much memory, so only the ends of a ring do it."""
        is_an_end = layers.start == 0 or layers.stop == self._checkpoint.config.layers
        if not self._pool:
            _ = is_an_end and grammars_of(self._checkpoint)
        elif not self._pool.prepare(room_bytes if is_an_end else 0) and is_an_end:
            log.warning(
                "these layers leave no memory for regexes and Lark or GBNF grammars: raise --memory-gb"
            )

    def start(self, tenant: str, grammar: Grammar) -> GrammarState:
        start_lark = partial(self._pool.start, tenant) if self._pool else None
        return self._engines.start(grammar, tenant, start_lark)

    @property
    def _is_full(self) -> bool:
        return self._pool is not None and self._pool.is_full

    def has_room_for(self, constraint: "Constraint") -> bool:
        if not constraint.needs_helper:
            return True
        return not self._is_full or self.turns.is_due(constraint, self.clocks.wall_s())

    def has_time_to_spare(self, constraint: "Constraint") -> bool:
        """Whether work for its drafts would make no committed token wait, for time or for memory."""
        if constraint.needs_helper and self._is_full:
            return False
        tenant, now_s = constraint.tenant, self.clocks.wall_s()
        debt_s, joint_debt_s = self._repaid_s.get(tenant, now_s) - now_s, self._all_repaid_s - now_s
        return max(debt_s / MAX_DEBT_S, joint_debt_s / MAX_JOINT_DEBT_S) <= DRAFTING_DEBT_SHARE

    def reach(self, constraint: "Constraint", work: Callable[[], GrammarState | None]) -> Place | None:
        """Do the work and compute the mask, unless the tenant must wait. Raises GrammarError, StateLost."""
        constraint.asked_s = now_s = self.clocks.wall_s()
        if constraint.needs_helper:
            self.turns.note_work(constraint, now_s)
        if self._repaid_s.get(constraint.tenant, now_s) > now_s + MAX_DEBT_S:
            return None
        if self._all_repaid_s > now_s + MAX_JOINT_DEBT_S:
            self._shut_out_s.pop(constraint.tenant, None)
            self._shut_out_s[constraint.tenant] = now_s
            return None
        began_s, following_s = self.clocks.processor_s(), 0.0
        try:
            with time_limit(MAX_WORK_S if self._pool else math.inf):
                if not (state := work()):
                    return None
                _, following_s = state.mask and state.forced, state.following_s
            if state.fullness > FULL:
                self._make_room(state, constraint, now_s)
            return Place(state)
        except MustWait:
            return None
        finally:
            helpers_s, waited_s = self._pool.take_bill() if self._pool else ({}, 0.0)
            own_s = self.clocks.processor_s() - began_s
            self._all_repaid_s = max(now_s, self._all_repaid_s) + max(own_s, waited_s) / JOINT_SHARE
            spent_s = own_s + helpers_s.pop(constraint.tenant, 0)
            for tenant, late_s in helpers_s.items():
                self._charge(tenant, late_s, now_s)
            self._charge(constraint.tenant, spent_s, now_s)
            # Waking a helper takes the stage's time too, but a busy machine must not make work look slow.
            self._repaid_s[constraint.tenant] += max(0, waited_s - spent_s) / QUICK_SHARE
            if (built_s := spent_s - following_s - QUICK_S) > 0:
                self._keep(constraint, built_s)

    def _make_room(self, state: GrammarState, asker: "Constraint", now_s: float) -> None:
        assert self._pool, "only a helper can be full"
        leaving: list[Constraint] = []
        if self.turns.should_replace(state.helper, now_s):
            self._pool.replace(state.helper)
            leaving = self.turns.held_by(state.helper)
        elif state.fullness > OVERFULL and (other := self.turns.next_to_leave(state.helper, but=asker)):
            leaving = [other]
        for each in leaving:
            self._kept_s.pop(each, None)
            if each is not asker:  # That one still has its answer, and will find its state lost.
                each.forget()

    def _charge(self, tenant: str, spent_s: float, now_s: float) -> None:
        if tenant not in self._repaid_s:
            self._repaid_s = {each: at_s for each, at_s in self._repaid_s.items() if at_s > now_s}
        slow_s = max(0, spent_s - QUICK_S)
        held = sum(at_s > now_s + MAX_DEBT_S for at_s in self._repaid_s.values()) if slow_s else 0
        debt_s = (spent_s - slow_s) / QUICK_SHARE + slow_s * max(1 / SLOW_SHARE, held / HELD_SHARE)
        debt_s = max(debt_s, spent_s * self._rivals(now_s) / HELD_SHARE)
        self._repaid_s[tenant] = max(now_s, self._repaid_s.get(tenant, now_s)) + debt_s

    def _rivals(self, now_s: float) -> int:
        """If any tenant is being shut out, how many want time. Those that ask first must leave it a share."""
        shut_out_s = self._shut_out_s
        while shut_out_s and shut_out_s[oldest := next(iter(shut_out_s))] < now_s - SHUT_OUT_S:
            del shut_out_s[oldest]
        if not shut_out_s:
            return 0
        return len(shut_out_s.keys() | {each for each, at_s in self._repaid_s.items() if at_s > now_s})

    def _keep(self, constraint: "Constraint", slow_s: float) -> None:
        """If its tenant now keeps too much, the costliest of its other sequences forget theirs.

        One that is rebuilding is spared and goes first, or two could undo each other's work for ever.
        """
        kept_s = self._kept_s
        kept_s[constraint] = kept_s.get(constraint, 0) + slow_s
        others = {each: cost_s for each, cost_s in kept_s.items() if each.tenant == constraint.tenant}
        excess_s = sum(others.values()) - MAX_KEPT_S
        spared = max((each for each in others if each.is_rebuilding), key=others.__getitem__, default=None)
        others = {each: cost_s for each, cost_s in others.items() if each not in (constraint, spared)}
        while excess_s > 0 and others:
            costliest = max(others, key=others.__getitem__)
            excess_s -= others.pop(costliest)
            del kept_s[costliest]
            costliest.forget()
            costliest.waits_for = spared


class Constraint:
    """Its methods return None if the tenant must wait, and raise GrammarError if the grammar gives up."""

    def __init__(self, constraints: Constraints, tenant: str, grammar: Grammar, prompt_length: int) -> None:
        self._constraints, self.tenant, self._grammar = constraints, tenant, grammar
        self.needs_helper = bool(grammar.lark)
        self._prompt_length = self._length = prompt_length
        self._place: Place | None = None  # After the first `_length` tokens of the text.
        self.by_slot: dict[int, Place] = {}  # For a draft tree, which must manage without any that are gone.
        self._died_at: int | None = (
            None  # Where in the text the question ended with which a helper last died.
        )
        self._follows_drafts, self._is_too_costly = True, False
        self._run = REPLAY_TOKENS  # How many tokens to take at once, when it is behind.
        self._asked = 1  # How many it last tried to take.
        self._short_until = 0  # Runs do not grow before this place in the text.
        self._forgotten_at = 0  # The furthest that it had come.
        self.asked_s = -math.inf  # When it last wanted work done.
        self.waits_for: Constraint | None = None  # It starts again once that one has been rebuilt.

    @property
    def is_rebuilding(self) -> bool:
        return self._length <= self._forgotten_at

    @property
    def is_catching_up(self) -> bool:
        is_wanted = self._constraints.clocks.wall_s() < self.asked_s + SHUT_OUT_S
        return self.is_rebuilding and self._place is not None and is_wanted

    @property
    def has_time_to_spare(self) -> bool:
        return self._constraints.has_time_to_spare(self)

    @property
    def reached(self) -> tuple[Place | None, int]:
        """The place that it last followed the text to, and the length of the text there."""
        return self._place, self._length

    def if_time_to_spare(self, work: Callable[[], T]) -> T | None:
        """For drafts. None if the work was left undone, or has failed."""
        done: list[T] = []
        if self._follows_drafts and self.has_time_to_spare:
            try:
                self._constraints.reach(self, lambda: done.append(work()))
            except StateLost as loss:
                self._lose_drafts(loss)
            except (GrammarError, TrialDropped):
                return None
        return done[0] if done else None

    def _lose_drafts(self, loss: StateLost) -> None:
        """A draft may never be committed, so it must not end the stream."""
        self._follows_drafts = not isinstance(loss, HelperDied)
        self.forget()

    def forget(self) -> None:
        self._forgotten_at = max(self._forgotten_at, self._length)
        self._place, self.by_slot, self._run = None, {}, REPLAY_TOKENS
        self._constraints.turns.end(self)

    def at(self, text: Sequence[int]) -> Place | None:
        """The place after this text, prompt first. Work done before a wait is kept."""
        for _ in range(2):
            try:
                return self._follow(text)
            except StateLost as loss:
                self._lose(loss)
        return None

    def _lose(self, loss: StateLost) -> None:
        self.forget()
        if isinstance(loss, HelperDied):
            self._note_death()

    def _note_death(self) -> None:
        """One death may be another's doing. Two, with no progress between, are this grammar's.

        If the second was in a long run, short ones show whether only the run was too long.
        """
        if self._died_at is None or self._length > self._died_at:
            self._died_at = self._length + self._asked - 1
        elif self._asked > REPLAY_TOKENS:
            self._short_until = self._died_at + MAX_REPLAY_TOKENS
        else:
            self._is_too_costly = True
            raise GrammarError(_TOO_COSTLY)

    def _start(self) -> None:
        self._length, self._place, self._asked = self._prompt_length, None, 1
        constraints = self._constraints
        if (other := self.waits_for) and other.is_catching_up:
            return
        self.waits_for = None
        if constraints.has_room_for(self):
            self._place = constraints.reach(self, lambda: constraints.start(self.tenant, self._grammar))
        if self._place and self.needs_helper:
            constraints.turns.start(self)

    def _follow(self, text: Sequence[int]) -> Place | None:
        if self._is_too_costly:
            raise GrammarError(_TOO_COSTLY)
        if self._place is None or len(text) < self._length:
            self._start()
        while self._place and self._length < len(text):
            if place := self._place.children.get(text[self._length]):
                self._length += 1
            elif reached := self._after(self._place, text[self._length : self._length + self._run]):
                place, taken = reached
                self._length += taken
                if taken == self._run and self._length >= self._short_until:
                    self._run = next_run(self._run, place.state.following_s)
            else:
                return None
            self._place = place
            if self._died_at is not None and self._length > self._died_at:
                self._died_at = None
        if self._place and self.needs_helper:
            self._constraints.turns.serve(self, self._place.state.helper)
        return self._place

    def child(self, place: Place, token: int) -> Place | None:
        """The place after one more token. None also if `place` does not allow it."""
        if token in place.children or not self._follows_drafts:
            return place.children.get(token)
        state = place.state
        if state.mask is not None and not state.allows(token):
            return None
        try:
            self._asked = 1
            found = self._constraints.reach(
                self, lambda: state.after([token]) if state.allows(token) else None
            )
            if found:
                place.children[token] = found
        except StateLost as loss:
            self._lose_drafts(loss)
        return place.children.get(token)

    def review(self, place: Place, drawn: int, get_scores: GetScores, *, is_refused: bool) -> int | None:
        """The token that follows the model's own draw. It is then among the place's children.

        Raises TrialDropped too.
        """
        if drawn in place.children and not is_refused:
            return drawn
        token = drawn

        def work() -> GrammarState:
            nonlocal token
            token = place.state.review(drawn, get_scores, is_refused=is_refused)
            return place.state.after([token])

        try:
            self._asked = 1
            if not (found := self._constraints.reach(self, work)):
                return None
        except StateLost as loss:
            self._lose(loss)
            return None
        place.children.setdefault(token, found)
        return token

    def _after(self, place: Place, tokens: Sequence[int]) -> tuple[Place, int] | None:
        """The place after some of the tokens, and how many. A helper has limits of its own, and takes all."""
        self._asked = taken = len(tokens)

        def work() -> GrammarState:
            nonlocal taken
            if isinstance(state := place.state, LarkState):
                return state.after(tokens)
            clock = self._constraints.clocks.processor_s
            state, taken, until_s = state.after(tokens[:1]), 1, clock() + MAX_RUN_S
            while taken < len(tokens) and clock() < until_s:
                state, taken = state.after([tokens[taken]]), taken + 1
            return state

        found = self._constraints.reach(self, work)
        return (found, taken) if found else None
