"""A model's tokens as bytes, made once for the detokenizer and both grammar engines."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from tokenizers import Tokenizer

from relay.model.checkpoint import Checkpoint
from relay.model.token_bytes import hidden_tokens, tag_tokens, token_bytes_of


class TokenTable(NamedTuple):
    texts: Sequence[bytes]
    hidden: frozenset[int]
    tags: dict[int, str]


@lru_cache(maxsize=2)
def token_table_of(checkpoint: Checkpoint) -> TokenTable:
    """Reading a large vocabulary takes a second. Raises CheckpointError."""
    tokenizer = Tokenizer.from_str(checkpoint.tokenizer_json())
    texts = token_bytes_of(tokenizer, checkpoint.config.vocabulary)
    tags = tag_tokens(tokenizer, len(texts), checkpoint.config.end_of_text)
    return TokenTable(tuple(texts), frozenset(hidden_tokens(tokenizer)), tags)
