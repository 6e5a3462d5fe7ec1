"""Structured output: which tokens a grammar allows next, by way of llguidance.

A grammar is text in llguidance's Lark dialect, or its JSON. What it allows is a function of the output
so far, so a constrained request is still a function of its prompt, seed and settings.

Gateways import this module, so it must not import Numba.
"""

import functools
import json
import time
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper, regex_to_lark

from relay.model.checkpoint import Checkpoint
from relay.model.token_bytes import token_bytes_of

MAX_GRAMMAR_BYTES = 128 * 2**10
MAX_COMPILE_S = 0.25  # Of processor time, with the first mask. A stage does the same work between steps.
MAX_REPLAY_S = 2.0
REPLAY_TOKENS = 32  # Taken at a time, when a resumed stream catches up.
MAX_FORCED_TOKENS = 32
_COMPILED_GRAMMARS = 64
_LIMITS = LLParserLimits(max_lexer_states=20_000, max_grammar_size=100_000, verbose_errors=False)


class GrammarError(ValueError):
    """A grammar is invalid, or too costly. The message is for the client."""


def json_grammar(schema: Mapping[str, object]) -> str:
    return f"start: {json_rule(schema)}"


def json_rule(schema: Mapping[str, object], *, lenient: bool = False) -> str:
    """The body of a Lark rule. If `lenient`, keywords that cannot be enforced are passed over."""
    # As `json.dumps` does it. Free whitespace lets a small model ramble, and forces fewer tokens.
    spacing = {"item_separator": ", ", "key_separator": ": ", "whitespace_flexible": False}
    return f"%json {json.dumps({**schema, 'x-guidance': {**spacing, 'lenient': lenient}})}"


def regex_grammar(pattern: str) -> str:
    return f"start: /{regex_to_lark(pattern, '')}/"


def choice_grammar(choices: Sequence[str]) -> str:
    return "start: CHOICE\nCHOICE: " + " | ".join(json.dumps(each, ensure_ascii=False) for each in choices)


class _Origin(NamedTuple):
    compile: Callable[[], LLMatcher]
    end_tokens: frozenset[int]


_Path = tuple["_Path", list[int]] | None  # The output so far: the path before, and the latest tokens.


class GrammarState:
    """A grammar after some output. It never changes, so each node of a draft tree can hold one."""

    def __init__(
        self, matcher: LLMatcher, origin: _Origin, path: _Path = None, *, has_ended: bool = False
    ) -> None:
        self._matcher, self._origin, self._path = matcher, origin, path
        self.end_tokens = origin.end_tokens
        self._has_ended = has_ended  # After end-of-text, only end-of-text is allowed.

    @functools.cached_property
    def mask(self) -> bytes:
        """A bit for each token, the lowest first, set if it may come next. Raises GrammarError."""
        if self._has_ended:
            return sum(1 << token for token in self.end_tokens).to_bytes(
                max(self.end_tokens) // 8 + 1, "little"
            )
        mask = self._matcher.compute_bitmask()
        if self._renewed_after(self._matcher):
            mask = self._matcher.compute_bitmask()
        _check(self._matcher)
        return mask

    @functools.cached_property
    def forced(self) -> tuple[int, ...]:
        """The next tokens, as far as the grammar leaves no choice."""
        return () if self._has_ended else tuple(self._matcher.compute_ff_tokens()[:MAX_FORCED_TOKENS])

    def allows(self, token: int) -> bool:
        """Raises GrammarError."""
        mask = self.mask
        return token >> 3 < len(mask) and bool(mask[token >> 3] >> (token & 7) & 1)

    def few(self, most: int) -> list[int]:
        """All the tokens that it allows, if there are no more than `most`. Raises GrammarError."""
        octets = np.frombuffer(self.mask, np.uint8)
        if np.count_nonzero(octets) > most:
            return []
        tokens = [8 * at + bit for at in np.flatnonzero(octets).tolist() for bit in range(8)]
        allowed = list(filter(self.allows, tokens))
        return allowed if len(allowed) <= most else []

    def after(self, tokens: Sequence[int]) -> "GrammarState":
        """The state after these tokens. Raises GrammarError, also if they are not allowed."""
        if self._has_ended or not tokens:
            return self
        end = next((index for index, token in enumerate(tokens) if token in self.end_tokens), None)
        taken = list(tokens[:end])
        (matcher := self._matcher.deep_copy()).consume_tokens(taken)
        if self._renewed_after(matcher):
            (matcher := self._matcher.deep_copy()).consume_tokens(taken)
        _check(matcher)
        return GrammarState(matcher, self._origin, (self._path, taken), has_ended=end is not None)

    def _renewed_after(self, tried: LLMatcher) -> bool:
        """Begin again with an empty lexer, if `tried` failed because ours is full or has given up.

        Copies share one lexer, which keeps every state that any stream has visited. A string with a
        `maxLength` has states for each character, so ordinary use fills it.
        """
        if not (tried.is_error() and "lexer error" in tried.get_error()):
            return False
        self._matcher = self._origin.compile()
        self._matcher.consume_tokens(_tokens_on(self._path))
        return True


def _check(matcher: LLMatcher) -> None:
    if matcher.is_error():
        raise GrammarError(matcher.get_error().partition("\n")[0][:500])


def _tokens_on(path: _Path) -> list[int]:
    runs = []
    while path:
        path, run = path
        runs.append(run)
    return [token for run in reversed(runs) for token in run]


class Grammars:
    """Compiles grammars for one model's tokens, and keeps the latest."""

    def __init__(self, checkpoint: Checkpoint) -> None:
        self._end_tokens = frozenset(checkpoint.config.end_of_text)
        self._tokenizer = _tokenizer_for(checkpoint) if self._end_tokens else None
        self.start = functools.lru_cache(_COMPILED_GRAMMARS)(self._start)

    def matcher(self, grammar: str) -> LLMatcher:
        """Raises GrammarError."""
        if self._tokenizer is None:
            raise GrammarError("this model has no end-of-text token, with which to finish")
        if len(grammar.encode()) > MAX_GRAMMAR_BYTES:
            raise GrammarError(f"it is longer than {MAX_GRAMMAR_BYTES} bytes")
        return LLMatcher(self._tokenizer, grammar, log_level=0, limits=_LIMITS)

    def _start(self, grammar: str) -> GrammarState:
        """Before any output. Raises GrammarError."""
        state = GrammarState(self.matcher(grammar), _Origin(lambda: self.matcher(grammar), self._end_tokens))
        if not any(state.mask):
            raise GrammarError("it allows no output")
        return state

    def check(self, grammar: str, resumed: Sequence[int] = ()) -> None:
        """For a gateway, before it accepts a request. Slow: call it off the loop. Raises GrammarError."""
        began_s = time.thread_time()
        self._start(grammar)
        if time.thread_time() - began_s > MAX_COMPILE_S:
            raise GrammarError("it is too costly to compile; make it smaller")
        if resumed:
            self._replay(self.start(grammar), resumed)

    @staticmethod
    def _replay(state: GrammarState, tokens: Sequence[int]) -> None:
        began_s = time.thread_time()
        for first in range(0, len(tokens), REPLAY_TOKENS):
            state = state.after(tokens[first : first + REPLAY_TOKENS])
            if time.thread_time() - began_s > MAX_REPLAY_S:
                raise GrammarError("it is too costly to resume")


@functools.lru_cache(maxsize=2)
def grammars_of(checkpoint: Checkpoint) -> Grammars:
    """The first call takes up to a second."""
    return Grammars(checkpoint)


class _TokenizerForGrammars:
    """Shows llguidance the detokenizer's bytes, so that a grammar constrains what a client gets.

    llguidance's own reading would take every added token for a special one, `<tool_call>` included.
    """

    bos_token_id = None

    def __init__(self, checkpoint: Checkpoint) -> None:
        self._tokenizer = checkpoint.tokenizer()
        self._tokenizer.encode_special_tokens = True  # As plain text.
        added = self._tokenizer.get_added_tokens_decoder()
        ends = checkpoint.config.end_of_text
        self.tokens = token_bytes_of(self._tokenizer, checkpoint.config.vocabulary)
        special = {*ends, *(token for token, entry in added.items() if entry.special)}
        self.special_token_ids = sorted(token for token in special if token < len(self.tokens))
        self.eos_token_id = ends[0]
        self._bytes = {
            each[0]: t for t, each in enumerate(self.tokens) if len(each) == 1 and t not in special
        }

    def __call__(self, text: str) -> list[int]:
        """Tokens that spell exactly this. Some tokenizers add a leading space, but not after a newline."""
        wanted = text.encode()
        for lead in ("", "\n"):
            tokens = self._tokenizer.encode(lead + text, add_special_tokens=False).ids
            for skipped in range(3 if lead else 1):
                if b"".join(self.tokens[token] for token in tokens[skipped:]) == wanted:
                    return list(tokens[skipped:])
        return [self._bytes[byte] for byte in wanted if byte in self._bytes]


def _tokenizer_for(checkpoint: Checkpoint) -> LLTokenizer:
    return LLTokenizer(
        TokenizerWrapper(_TokenizerForGrammars(checkpoint)), eos_token=list(checkpoint.config.end_of_text)
    )
