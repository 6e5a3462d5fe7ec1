"""llguidance's parser as a value that never changes, and a bound on the one loop of its that has none.

To compute a mask, llguidance first spells out all the text that the grammar forces next. A hundred bytes of
grammar can force gigabytes, and the call cannot be interrupted. So a `Lookahead` goes first, a byte at a
time. What must always hold: no mask is computed in a state whose forced text has not been measured.
"""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple

from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper

from relay.grammar.lark.states import REVIEWED
from relay.grammar.states import GrammarError

MAX_FORCED_BYTES = 8 * 2**10  # In one run, with no choice between them.
MAX_LOOKAHEAD_S = 0.1  # Of processor time. A byte takes 3 microseconds, unless the grammar is ambiguous.
# A grammar's streams share one lexer, a cache of all that they have visited. At a limit it would take
# every new byte for forbidden, and not always say so. So it has none: the process that it runs in has limits.
_NEVER = 2**60
_limits = partial(
    LLParserLimits,
    max_lexer_states=_NEVER,
    initial_lexer_fuel=_NEVER,
    step_lexer_fuel=_NEVER,
    max_grammar_size=100_000,
    verbose_errors=False,
)
# A character at a time, each option of a choice is an item, and a mask has some for every token.
_LIMITS, _REVIEWED_LIMITS = _limits(), _limits(max_items_in_row=20_000, step_max_items=_NEVER)
_BYTES = 255  # No UTF-8 has the byte 255, with which llguidance marks special tokens.


def matcher_of(tokenizer: LLTokenizer, grammar: str) -> LLMatcher:
    limits = _REVIEWED_LIMITS if grammar.startswith(REVIEWED) else _LIMITS
    return LLMatcher(tokenizer, grammar, log_level=0, limits=limits)


class Parser:
    """Its methods raise GrammarError."""

    def __init__(self, matcher: LLMatcher, latest_tokens: Sequence[int] = ()) -> None:
        self._matcher, self.latest_tokens = _checked(matcher), latest_tokens

    def mask(self) -> bytes:
        mask = self._matcher.compute_bitmask()
        _checked(self._matcher)
        return mask

    def takes(self, tokens: list[int]) -> bool:
        count = self._matcher.validate_tokens(tokens)
        _checked(self._matcher)
        return count == len(tokens)

    def may_end(self) -> bool:
        return self._matcher.is_accepting()

    def forced(self) -> list[int]:
        return self._matcher.compute_ff_tokens()

    def after(self, runs: Callable[[LLMatcher], Iterable[list[int]]]) -> "Parser":
        """After these runs of tokens. `runs` may look at the matcher, which takes each run as it comes."""
        matcher, taken = self._matcher.deep_copy(), []
        for run in runs(matcher):
            matcher.consume_tokens(run)
            taken += run
        return Parser(matcher, taken)


def _checked(matcher: LLMatcher) -> LLMatcher:
    if matcher.is_error():
        raise GrammarError(matcher.get_error().partition("\n")[0][:500])
    return matcher


class Alphabet:
    """A vocabulary of *letters*: single bytes, and then the model's special tokens."""

    bos_token_id = None

    def __init__(self, tokens: Sequence[bytes], special: Sequence[int], end: int) -> None:
        self._bytes_of, self._letter_of = tokens, {token: n for n, token in enumerate(special, _BYTES)}
        self.tokens = [*(bytes([byte]) for byte in range(_BYTES)), *(tokens[token] for token in special)]
        self.special_token_ids, self.eos_token_id = [*self._letter_of.values()], self._letter_of[end]
        self.tokenizer = LLTokenizer(TokenizerWrapper(self), slices=[])

    def __call__(self, text: bytes) -> list[int]:
        return list(text)

    def spell(self, token: int) -> Sequence[int]:
        return [self._letter_of[token]] if token in self._letter_of else self._bytes_of[token]


class Lookahead(NamedTuple):
    """The same grammar, over letters and forcing nothing, stopped at the output's next choice."""

    alphabet: Alphabet
    parser: Parser
    lead: int  # How many letters it is ahead of the output.

    @staticmethod
    def start(alphabet: Alphabet, grammar: str) -> "Lookahead":
        unforced = f'{grammar}\n%llguidance {{"no_forcing": true}}'
        return Lookahead(alphabet, Parser(matcher_of(alphabet.tokenizer, unforced)), 0)._on([])

    def after(self, tokens: Sequence[int]) -> "Lookahead":
        """The grammar must allow the tokens. Raises GrammarError if too much is forced after them."""
        letters = [letter for token in tokens for letter in self.alphabet.spell(token)]
        if len(letters) <= self.lead:
            return Lookahead(self.alphabet, self.parser, self.lead - len(letters))
        return self._on(letters[self.lead :])

    def _on(self, chosen: list[int]) -> "Lookahead":
        parser = self.parser.after(lambda matcher: chain([chosen], _forced_letters(matcher)))
        return Lookahead(self.alphabet, parser, len(parser.latest_tokens) - len(chosen))


def _forced_letters(matcher: LLMatcher) -> Iterator[list[int]]:
    until_s = time.thread_time() + MAX_LOOKAHEAD_S
    for count in range(1, MAX_FORCED_BYTES + 2):
        if matcher.is_stopped() or matcher.is_accepting():
            return
        allowed = int.from_bytes(matcher.compute_bitmask(), "little")
        if allowed.bit_count() != 1 or matcher.is_error():
            return
        if count % 8 == 0 and time.thread_time() > until_s:
            raise GrammarError("the text that it forces is too costly to follow")
        yield [allowed.bit_length() - 1]
    raise GrammarError(f"it forces more than {MAX_FORCED_BYTES} bytes in a row")
