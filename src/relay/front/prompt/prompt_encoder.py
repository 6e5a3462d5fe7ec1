"""Tokenizes a prompt, at the cost of only the parts that its tenant has not sent before.

What must always hold: the tokens are those of the whole text. So a text is cut into *pieces* only where its
tokenizer is sure to cut it, and to treat each side alone:

- At a *mark*, an added token that nothing can overlap. It goes into both pieces, so that each has the
  neighbour that it had in the whole.
- Between two words, if the tokenizer splits by GPT-2's pattern.

A text that has no such place is one piece. See journal/cost-of-a-turn.md.
"""

import re
from array import array
from collections.abc import Callable, Collection, Iterator
from typing import Any

import msgspec
from tokenizers import Tokenizer
from tokenizers.models import WordLevel
from tokenizers.normalizers import Normalizer
from tokenizers.pre_tokenizers import PreTokenizer

from relay.front.prompt.shared_cache import SharedCache
from relay.front.prompt.special_tokens import UNBREAKING

LEAST_PIECE_CHARS = 1024  # A shorter one is joined to the next, and a shorter prompt is not cached.
CACHED_CONTEXTS = 1024
MAX_CACHE_BYTES = 512 * 2**20
_TOKEN_TYPE = "I"
# No match of GPT-2's pattern has a space after a letter, looks behind, or looks ahead from a letter.
_BETWEEN_WORDS = "(?<=[a-z])(?= [a-z])"


class PromptEncoder:
    def __init__(
        self, tokenizer: Tokenizer, template: str, context: int, least_piece_chars: int = LEAST_PIECE_CHARS
    ) -> None:
        """Marks are sought only among the tokens that `template` has. Make this before forking."""
        self._tokenizer, self._least_piece_chars = tokenizer, least_piece_chars
        cuts = [*map(re.escape, _marks(tokenizer, template)), *[_BETWEEN_WORDS] * _splits_words(tokenizer)]
        self._cuts, self._frame = re.compile("|".join(cuts) or "(?!)"), _frame(tokenizer)
        self._cache = SharedCache(
            min(CACHED_CONTEXTS * context * array(_TOKEN_TYPE).itemsize, MAX_CACHE_BYTES)
        )

    def encode(
        self, text: str, tenant: str | None, check_new: Callable[[str], None], *, add_special_tokens: bool
    ) -> list[int]:
        """With no tenant, nothing is cached. `check_new` sees the text that is about to be tokenized."""
        if tenant is None or not self._frame or len(text) < self._least_piece_chars:
            check_new(text)
            return self._tokenize(text, add_special_tokens=add_special_tokens)
        pieces = list(self._pieces(text))
        keys = {piece: msgspec.msgpack.encode((tenant, piece)) for piece, _ in pieces}
        known = {piece: found for piece, key in keys.items() if (found := self._cache.get(key)) is not None}
        new = [piece for piece in keys if piece not in known]
        check_new("".join(new))
        for piece in new:
            known[piece] = array(_TOKEN_TYPE, self._tokenize(piece, add_special_tokens=False)).tobytes()
            self._cache.put(keys[piece], known[piece])
        tokens = array(_TOKEN_TYPE)
        for piece, shares_mark in pieces:
            tokens.frombytes(known[piece])
            if shares_mark:
                tokens.pop()
        before, after = self._frame if add_special_tokens else ([], [])
        return (array(_TOKEN_TYPE, before) + tokens + array(_TOKEN_TYPE, after)).tolist()

    def _pieces(self, text: str) -> Iterator[tuple[str, bool]]:
        """Each, and whether it ends with a mark that the next begins with."""
        start = 0
        while cut := self._cuts.search(text, start + self._least_piece_chars):
            yield text[start : cut.end()], bool(cut[0])
            start = cut.start()
        yield text[start:], False

    def _tokenize(self, text: str, *, add_special_tokens: bool) -> list[int]:
        (encoding,) = self._tokenizer.encode_batch_fast([text], add_special_tokens=add_special_tokens)
        return list(encoding.ids)


def _marks(tokenizer: Tokenizer, template: str) -> list[str]:
    """Added tokens that are taken as such wherever they occur.

    Those that are `normalized` are only sought after the others. White space may be stripped by a neighbour.
    """
    added = [each for each in tokenizer.get_added_tokens_decoder().values() if not each.normalized]
    texts = {each.content for each in added}
    used = (each.content for each in added if each.content in template and not each.single_word)
    return [text for text in used if text and text == text.strip() and not _may_be_overlapped(text, texts)]


def _may_be_overlapped(mark: str, added: Collection[str]) -> bool:
    """By a token that would win, since it begins earlier or is longer."""
    starts = tuple(mark[:length] for length in range(1, len(mark)))
    return any((mark in other and other != mark) or other[1:].endswith(starts) for other in added)


def _splits_words(tokenizer: Tokenizer) -> bool:
    """Whether it uses GPT-2's pattern, and nothing else of it reaches across `_BETWEEN_WORDS`."""
    splits = [step for step in _steps(tokenizer.pre_tokenizer) if step["type"] != "Digits"]
    is_gpt2s = [(step["type"], step.get("use_regex"), step.get("add_prefix_space")) for step in splits] == [
        ("ByteLevel", True, False)
    ]
    harmless = [{"type": "NFC"}, *_steps(UNBREAKING)]
    reaching = (
        each.single_word or re.search("[a-z] ", each.content + " " * each.rstrip)
        for each in tokenizer.get_added_tokens_decoder().values()
    )
    return is_gpt2s and all(step in harmless for step in _steps(tokenizer.normalizer)) and not any(reaching)


def _steps(part: Normalizer | PreTokenizer | None) -> list[dict[str, Any]]:
    """As `tokenizer.json` has them, with sequences flattened."""

    def flattened(step: dict[str, Any]) -> list[dict[str, Any]]:
        inner = step.get("normalizers", step.get("pretokenizers"))
        return [step] if inner is None else [leaf for each in inner for leaf in flattened(each)]

    return [] if part is None else flattened(msgspec.json.decode(part.__getstate__()))


def _frame(tokenizer: Tokenizer) -> tuple[list[int], list[int]] | None:
    """The special tokens that it adds before a text, and after. None if that is not all that it does."""
    probe = Tokenizer(WordLevel({"a": 0}))
    probe.post_processor = tokenizer.post_processor
    framed = probe.encode("a")
    places = [at for at, is_added in enumerate(framed.special_tokens_mask) if not is_added]
    return (framed.ids[: places[0]], framed.ids[places[0] + 1 :]) if len(places) == 1 else None
