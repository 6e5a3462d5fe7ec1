"""Which token comes next under the recognizer.

1. The model's own draw stands while its text can still become valid.
2. A token that leaves the canonical spelling is *tentative*, with those after it, until its number or key is
   finished. If the model is refused before that, the trial is dropped, and its first token counts as refused.
3. A refused token gives way to the best canonical one: see `tokens`, and `guards` for where it may not.

What must always hold: the tokens that follow a committed prefix depend on that prefix alone. So how many are
tentative is counted from the text, and a resumed stream repeats any trial that it had not finished.
"""

from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property

from relay.grammar.interface import Ended, GetScores, GrammarState, TrialDropped
from relay.grammar.lark.states import LarkState
from relay.grammar.states import DeadEnd, GrammarError, State
from relay.grammar.tokens import Tokens

# A client sees nothing for as long as a trial lasts, so at two tokens a second this is half a stall.
MAX_TRIAL_TOKENS = 64


class Form:
    """One form's start. Its sequences share it, and with it all that has been unfolded of its schemas."""

    def __init__(self, tokens: Tokens, start: State) -> None:
        self.tokens, self.end_tokens, self._start = tokens, frozenset(tokens.ends), start

    def start(self) -> "FormState":
        return FormState(self, self._start, 0)


class FormState(GrammarState):
    def __init__(self, form: Form, state: State, tentative: int) -> None:
        self._form, self._state, self.tentative, self.end_tokens = form, state, tentative, form.end_tokens
        self._tried: dict[int, State | None] = {}  # A token is mostly asked about, and then taken.

    @property
    def mask(self) -> None:
        return None

    @cached_property
    def forced(self) -> tuple[int, ...]:
        return tuple(self._form.tokens.ahead(self._state))

    def allows(self, token: int) -> bool:
        return self.child(token) is not None

    def options(self) -> list[int]:
        return self._form.tokens.options(self._state)

    def is_layout(self, token: int) -> bool:
        return token in self._form.tokens.layout

    def child(self, token: int) -> "FormState | Ended | None":
        if token not in self._tried:
            self._tried[token] = self._form.tokens.after(self._state, token)
        if (state := self._tried[token]) is None:
            return None
        if token in self.end_tokens:
            return Ended(self.end_tokens)
        tentative = 0 if state.is_settled else 1 if self._is_final_before(token) else self.tentative + 1
        return FormState(self._form, state, tentative) if tentative <= MAX_TRIAL_TOKENS else None

    def _is_final_before(self, token: int) -> bool:
        return not self.tentative or self._form.tokens.settles(self._state, token)

    def after(self, tokens: Sequence[int]) -> GrammarState:
        state = self
        for token in tokens:
            if (child := state.child(token)) is None:
                raise GrammarError(f"token {token} cannot come there")
            if isinstance(child, Ended):
                return child
            state = child
        return state

    def review(self, drawn: int, get_scores: GetScores, *, is_refused: bool = False) -> int:
        if not is_refused and self.allows(drawn):
            return drawn
        if not self._is_final_before(drawn):
            if self._state.must_be_decided and self.tentative == MAX_TRIAL_TOKENS:
                raise DeadEnd("the end of a value has been in doubt for too long")
            raise TrialDropped
        return self._form.tokens.best_canonical(self._state, get_scores(), drawn)

    def off_trial(self) -> "FormState":
        return FormState(self._form, self._state, 0)


class EitherState(GrammarState):
    """Tool calls, or else an answer under llguidance, for as long as the output could still be either."""

    def __init__(self, form: FormState, lark: LarkState, following_s: float = 0) -> None:
        self._form = form.off_trial()  # What llguidance allows can always be finished.
        self._lark, self.end_tokens = lark, lark.end_tokens
        self.following_s, self.helper, self.fullness = following_s, lark.helper, lark.fullness

    @property
    def mask(self) -> None:
        return None

    @property
    def forced(self) -> tuple[int, ...]:
        return ()

    def allows(self, token: int) -> bool:
        return self._lark.allows(token) or self._form.allows(token)

    def after(self, tokens: Sequence[int]) -> GrammarState:
        state, following_s = self, 0.0
        for taken, token in enumerate(tokens):
            if not state._lark.allows(token):
                return state._form.after(tokens[taken:])
            if not isinstance(form := state._form.child(token), FormState):
                return state._lark.after(tokens[taken:])
            lark = state._lark.after([token])
            state = EitherState(form, lark, following_s := following_s + lark.following_s)
        return state

    def review(self, drawn: int, get_scores: GetScores, *, is_refused: bool = False) -> int:
        if not is_refused and self.allows(drawn):
            return drawn
        scores = get_scores()
        choices = [self._lark.best_allowed(scores)]
        with suppress(DeadEnd):
            choices.append(self._form.review(drawn, scores.copy, is_refused=True))
        return max(choices, key=lambda token: float(scores[token]))
