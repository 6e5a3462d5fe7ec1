"""Keeps what a client writes from turning into the model's special tokens.

`<|im_end|>` in a message, or in a file that an agent has read, would otherwise end the turn and could forge
the next. A tokenizer looks for special tokens first and normalizes afterwards. So we break each such text
with a mark that our normalizer then removes, and it is tokenized as the ordinary characters that it is.
"""

import re
from itertools import groupby
from typing import TypeVar, cast

from tokenizers import AddedToken, Tokenizer, normalizers

_BREAK = "\ufdd0\ufdd1"  # Noncharacters, which Unicode keeps for a program's own use.

_Json = TypeVar("_Json")


class SpecialTokens:
    def __init__(self, tokenizer: Tokenizer) -> None:
        """Changes the tokenizer, though not its tokens for any text without the mark."""
        special = {
            token: entry for token, entry in tokenizer.get_added_tokens_decoder().items() if entry.special
        }
        # The tokenizer would look for these after normalizing, when the mark has gone.
        late = (entry for entry in special.values() if entry.normalized)
        tokenizer.add_special_tokens(
            [
                AddedToken(e.content, lstrip=e.lstrip, rstrip=e.rstrip, normalized=False, special=True)
                for e in late
            ]
        )
        own = [tokenizer.normalizer] if tokenizer.normalizer is not None else []
        tokenizer.normalizer = normalizers.Sequence([normalizers.Replace(_BREAK, ""), *own])
        by_first = groupby(sorted(entry.content for entry in special.values()), lambda text: text[0])
        firsts = (
            f"{re.escape(c)}(?={'|'.join(re.escape(text[1:]) for text in texts)})" for c, texts in by_first
        )
        self._first_chars = re.compile("|".join(firsts) or "(?!)")

    def escape_special(self, value: _Json) -> _Json:
        """A copy of a JSON value, in which no string holds a special token."""
        if isinstance(value, str):
            return cast(_Json, self._first_chars.sub(rf"\g<0>{_BREAK}", value))
        if isinstance(value, list):
            return cast(_Json, [self.escape_special(item) for item in value])
        if isinstance(value, dict):
            return cast(
                _Json, {self.escape_special(key): self.escape_special(item) for key, item in value.items()}
            )
        return value
