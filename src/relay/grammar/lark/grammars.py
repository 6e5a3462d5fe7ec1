"""Structured output: which tokens a grammar allows next, by way of llguidance.

A grammar is text in llguidance's Lark dialect. What must always hold: what it allows is a function of the
output so far, however that was replayed. A feature for which no test shows this is refused.

Nothing here can be interrupted, so a client's grammar is run only in a process that can be killed: a stage's
`pool`, or a gateway's process pool.

Gateways import this module, so it must not import Numba.
"""

import functools
import json
import re
import time
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple

import numpy as np
from llguidance import LLMatcher, LLTokenizer, TokenizerWrapper, regex_to_lark
from tokenizers import Tokenizer

from relay.grammar.interface import mask_of
from relay.grammar.lark.parser import Alphabet, Lookahead, Parser, matcher_of
from relay.grammar.lark.schema_numbers import rounded_keyword
from relay.grammar.lark.states import REVIEWED, LarkState, NotAllowed
from relay.grammar.lark.thoughts import BeforeAnswer
from relay.grammar.quotes import Tags
from relay.grammar.states import GrammarError as GrammarError
from relay.model.checkpoint import Checkpoint
from relay.model.token_bytes import TAGS, hidden_tokens, tag_tokens, token_bytes_of
from relay.model.token_table import token_table_of

MAX_GRAMMAR_BYTES = 128 * 2**10
MAX_COMPILE_S = 0.25  # Of processor time, with the first mask. Each end of a ring does the same work.
# A stream that catches up takes its tokens in runs. Each copies the whole parse, so they grow while quick.
REPLAY_TOKENS, MAX_REPLAY_TOKENS, QUICK_RUN_S = 32, 4096, 0.05
MAX_FORCED_TOKENS = 32
_COMPILED_GRAMMARS = 16  # Each keeps its lexers, which a hostile one fills with several megabytes.

# Strings, regexes, special tokens by name, and comments: where anything may be written.
_FREE_TEXT = re.compile(r'"(?:\\.|[^"\\])*"|(?:#|//)[^\n]*|/(?:\\.|[^/\\])+/|<(?!\[)[^<>\s]+>', re.DOTALL)
# A rule's options but those allowed here, tokens by number, and llguidance's own options and format.
_REFUSED = re.compile(r"\b(?!(?:capture|stop_capture|suffix)\b)\w+\s*=|<\[|%llguidance(?!\s*\{\s*\})|\A\s*\{")
# Outside free text, any of these means that llguidance may see free text elsewhere than we do.
_UNREAD = re.compile(r'["/<\\]|[^ -~\t\r\n]')
_SCHEMA = re.compile(r"%json\s*(?=\{)")


def regex_grammar(pattern: str) -> str:
    return f"start: /{regex_to_lark(pattern, '')}/"


def choice_grammar(choices: Sequence[str]) -> str:
    texts = (json.dumps(each, ensure_ascii=False).replace("\x7f", "\\u007f") for each in choices)
    return "start: CHOICE\nCHOICE: " + " | ".join(texts)


class _ParsedState(LarkState):
    def __init__(
        self,
        grammars: "Grammars",
        parser: Parser,
        lookahead: Lookahead,
        place: BeforeAnswer,
        *,
        is_reviewed: bool,
    ) -> None:
        super().__init__(grammars.end_tokens, is_reviewed=is_reviewed)
        self._grammars, self._parser, self._lookahead, self._place = grammars, parser, lookahead, place

    @functools.cached_property
    def allowed(self) -> bytes:
        if self._place.is_thinking:
            return self._grammars.any_text
        return self._parser.mask() if (tag := self._place.due_tag) is None else mask_of([tag])

    @functools.cached_property
    def forced(self) -> tuple[int, ...]:
        return tuple(self._parser.forced()[:MAX_FORCED_TOKENS])

    def _after(self, tokens: Sequence[int]) -> LarkState:
        if not tokens:
            return self
        taken = list(takewhile(lambda token: token not in self.end_tokens, tokens))
        if self.is_reviewed and not self._parser.takes(taken):
            raise NotAllowed("a token cannot come there")
        place, shown = self._place.after(taken)
        parser = self._parser.after(lambda _: [shown])
        if len(taken) == len(tokens):
            lookahead = self._lookahead.after(shown)
            return _ParsedState(self._grammars, parser, lookahead, place, is_reviewed=self.is_reviewed)
        if self.is_reviewed and not parser.may_end():
            raise NotAllowed("a token cannot come there")
        return _Ended(self.end_tokens, is_reviewed=False)


class _Ended(LarkState):
    @property
    def allowed(self) -> bytes:
        return mask_of(self.end_tokens)

    @property
    def forced(self) -> tuple[int, ...]:
        return ()

    def _after(self, tokens: Sequence[int]) -> LarkState:
        return self


class Vocabulary(NamedTuple):
    """All that grammars need of a model, in a form that can be sent to another process."""

    tokenizer_json: str
    size: int
    end_tokens: tuple[int, ...]

    @staticmethod
    def of(checkpoint: Checkpoint) -> "Vocabulary":
        config = checkpoint.config
        return Vocabulary(checkpoint.tokenizer_json(), config.vocabulary, tuple(config.end_of_text))


class Grammars:
    """Compiles grammars for one model's tokens, and keeps the latest."""

    def __init__(self, vocabulary: Vocabulary, token_bytes: Sequence[bytes] = ()) -> None:
        """Give `token_bytes` if this process has them already."""
        self.end_tokens = frozenset(vocabulary.end_tokens)
        self.start = functools.lru_cache(_COMPILED_GRAMMARS)(self._start)
        if self.end_tokens:
            tokens = _TokenizerForGrammars(vocabulary, token_bytes)
            self._tokenizer = LLTokenizer(TokenizerWrapper(tokens), eos_token=sorted(self.end_tokens))
            self._alphabet = Alphabet(tokens.tokens, tokens.special_token_ids, tokens.eos_token_id)
            self._tags, self._token_bytes = tokens.tags, tokens.tokens
            has_text = np.array([bool(each) for each in tokens.tokens])
            has_text[tokens.special_token_ids] = False
            self.any_text = np.packbits(has_text, bitorder="little").tobytes()  # The mask inside a thought.

    def matcher(self, grammar: str) -> LLMatcher:
        return matcher_of(self._tokenizer, grammar)

    def _start(self, grammar: str) -> LarkState:
        """Before any output. Raises GrammarError."""
        if len(grammar.encode()) > MAX_GRAMMAR_BYTES:
            raise GrammarError(f"it is longer than {MAX_GRAMMAR_BYTES} bytes")
        syntax = _FREE_TEXT.sub(lambda text: " " * len(text[0]), grammar)
        if refused := _REFUSED.search(syntax):
            raise GrammarError(f"Relay does not support '{refused[0].strip()}' in a grammar")
        if stray := _UNREAD.search(syntax):
            raise GrammarError(f"it has a stray {stray[0]!r}")
        for opening in _SCHEMA.finditer(syntax):
            _check_numbers(grammar, opening.end())
        parser = Parser(self.matcher(grammar))
        lookahead, is_reviewed = Lookahead.start(self._alphabet, grammar), grammar.startswith(REVIEWED)
        place = BeforeAnswer.start(grammar, self._tags, self._token_bytes)
        state = _ParsedState(self, parser, lookahead, place, is_reviewed=is_reviewed)
        if not (is_reviewed or any(state.allowed)):
            raise GrammarError("it allows no output")
        return state

    def check(self, grammar: str) -> None:
        """Compile it afresh, to see what that costs. Raises GrammarError."""
        began_s = time.thread_time()
        self._start(grammar)
        if time.thread_time() - began_s > MAX_COMPILE_S:
            raise GrammarError("it is too costly to compile; make it smaller")


def next_run(tokens: int, took_s: float) -> int:
    """How many tokens to replay next, after so many have taken this long."""
    return min(2 * tokens, MAX_REPLAY_TOKENS) if took_s < QUICK_RUN_S else max(tokens // 2, REPLAY_TOKENS)


def _check_numbers(grammar: str, schema_start: int) -> None:
    try:
        keyword = rounded_keyword(grammar, schema_start)
    except (ValueError, ArithmeticError, RecursionError):
        raise GrammarError("a schema in it is not JSON, or is too deep") from None
    if keyword:
        raise GrammarError(f"a number in '{keyword}' has too many digits to be enforced exactly")


@functools.lru_cache(maxsize=2)
def grammars_of(checkpoint: Checkpoint) -> Grammars:
    """The first call takes up to a second."""
    return Grammars(Vocabulary.of(checkpoint), token_table_of(checkpoint).texts)


class _TokenizerForGrammars:
    """Shows llguidance the detokenizer's bytes, so that a grammar constrains what a client gets.

    llguidance's own reading would take every added token for a special one, `<tool_call>` included.
    """

    bos_token_id = None

    def __init__(self, vocabulary: Vocabulary, token_bytes: Sequence[bytes]) -> None:
        self._tokenizer = Tokenizer.from_str(vocabulary.tokenizer_json)
        self._tokenizer.encode_special_tokens = True  # As plain text.
        ends = vocabulary.end_tokens
        self.tokens = list(token_bytes) or token_bytes_of(self._tokenizer, vocabulary.size)
        special = {*ends, *hidden_tokens(self._tokenizer)}
        self.special_token_ids = sorted(token for token in special if token < len(self.tokens))
        self.eos_token_id = ends[0]
        self._bytes = {
            each[0]: t for t, each in enumerate(self.tokens) if len(each) == 1 and t not in special
        }

        self.tags = Tags(tag_tokens(self._tokenizer, vocabulary.size, ends))

    def __call__(self, text: str) -> list[int]:
        tags, tokens = self.tags.tokens, []
        for part in filter(None, TAGS.split(text) if tags else [text]):
            tokens += [tags[part.encode()]] if part.encode() in tags else self._spell(part)
        return tokens

    def _spell(self, text: str) -> list[int]:
        """Tokens that spell exactly this. Some tokenizers add a leading space, but not after a newline."""
        wanted = text.encode()
        for lead in ("", "\n"):
            tokens = self._tokenizer.encode(lead + text, add_special_tokens=False).ids
            for skipped in range(3 if lead else 1):
                if b"".join(self.tokens[token] for token in tokens[skipped:]) == wanted:
                    return list(tokens[skipped:])
        return [self._bytes[byte] for byte in wanted if byte in self._bytes]
