"""Starts a request's grammar in the engines that follow it: the recognizer, llguidance, or both."""

import functools
import time
from collections.abc import Callable, Sequence
from weakref import WeakValueDictionary

from relay.grammar import forms
from relay.grammar.interface import GrammarState
from relay.grammar.lark.grammars import REPLAY_TOKENS, grammars_of, next_run
from relay.grammar.lark.states import LarkState
from relay.grammar.quotes import Tags
from relay.grammar.spec import Grammar
from relay.grammar.states import GrammarError
from relay.grammar.tokens import Tokens
from relay.grammar.trials import EitherState, Form
from relay.model.checkpoint import Checkpoint
from relay.model.token_table import token_table_of

MAX_REPLAY_S = 2.0


class Engines:
    def __init__(self, checkpoint: Checkpoint) -> None:
        """Reading a large vocabulary takes seconds."""
        self._checkpoint, table = checkpoint, token_table_of(checkpoint)
        self._tokens = Tokens(table.texts, table.hidden, checkpoint.config.end_of_text, Tags(table.tags))
        self._forms: WeakValueDictionary[tuple[str, bytes], Form] = WeakValueDictionary()

    def start(
        self, grammar: Grammar, tenant: str = "", start_lark: Callable[[str], LarkState] | None = None
    ) -> GrammarState:
        """Before any output. Without `start_lark`, llguidance runs in this process. Raises GrammarError."""
        if not self._checkpoint.config.end_of_text:
            raise GrammarError("this model has no end-of-text token, with which to finish")
        if not grammar.lark:
            return self._form(grammar.form, tenant).start()
        lark = (start_lark or grammars_of(self._checkpoint).start)(grammar.lark)
        return EitherState(self._form(grammar.form, tenant).start(), lark) if grammar.form else lark

    def _form(self, encoded: bytes, tenant: str) -> Form:
        """Tenants share none, so that its speed tells one nothing of another's schemas."""
        if not (form := self._forms.get((tenant, encoded))):
            form = self._forms[tenant, encoded] = Form(self._tokens, forms.start(encoded))
        return form

    def check(self, grammar: Grammar) -> None:
        """For a gateway, before it accepts a request. Slow: call it off the loop. Raises GrammarError."""
        if grammar.lark:
            grammars_of(self._checkpoint).check(grammar.lark)
        self.start(grammar)

    def check_resumed(self, grammar: Grammar, resumed: Sequence[int]) -> None:
        """Likewise, that the tokens follow a grammar which has been checked."""
        state = self.start(grammar)
        began_s, taken, run = time.thread_time(), 0, REPLAY_TOKENS
        while taken < len(resumed):
            before_s = time.thread_time()
            state, taken = state.after(resumed[taken : taken + run]), taken + run
            run = next_run(run, time.thread_time() - before_s)
            if time.thread_time() - began_s > MAX_REPLAY_S:
                raise GrammarError("it is too costly to resume")


@functools.lru_cache(maxsize=2)
def engines_of(checkpoint: Checkpoint) -> Engines:
    return Engines(checkpoint)
