"""Tells a model's own *tags*, such as `</think>`, from text that only *quotes* them.

What must always hold: where the vocabulary has a token for a tag, only that token is the tag. Ordinary tokens
that spell it are text. The one exception is the end of a thought that was opened in ordinary tokens.
The recognizer and Lark ask `is_quote`, and the parser asks its `Scanner`. See journal/marks-are-tokens.md.
"""

from collections.abc import Mapping, Sequence


class _Ordinary(int):
    """A byte with which some tag begins, in an ordinary token. To all but `is_quote` it is a plain byte."""

    tags: tuple[bytes, ...]


def is_quote(byte: int, text: bytes) -> bool:
    """Whether the text begins with a tag that has a token, and this first byte comes from another token."""
    return type(byte) is _Ordinary and text.startswith(byte.tags)


class Tags:
    """Those that one vocabulary has tokens for."""

    def __init__(self, by_token: Mapping[int, str]) -> None:
        self.tokens = {text.encode(): token for token, text in by_token.items()}
        self._own = frozenset(by_token)
        self._ordinary = {tag[0]: _Ordinary(tag[0]) for tag in self.tokens}
        for byte in self._ordinary.values():
            byte.tags = tuple(tag for tag in self.tokens if tag[0] == byte)

    def bytes_of(self, token: int, text: bytes) -> Sequence[int]:
        """The token's text, as states must read it."""
        if token in self._own or self._ordinary.keys().isdisjoint(text):
            return text
        return [self._ordinary.get(byte, byte) for byte in text]

    def first_in(self, text: bytes) -> int | None:
        """The token of the tag that the text begins with."""
        return next((token for tag, token in self.tokens.items() if text.startswith(tag)), None)


NO_TAGS = Tags({})
