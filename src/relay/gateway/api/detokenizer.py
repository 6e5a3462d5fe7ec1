"""One choice's output as text, and where it ends.

What must always hold: the text released and the finish reason are a function of the tokens taken so
far, however they were grouped. So taking a client's tokens again restores a stream exactly, with the
half-finished character and the possible stop string that were being held back.
"""

import codecs
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from relay.gateway.api.stop_strings import StringFinder

FinishReason = Literal["stop", "length"]

_Utf8Decoder = codecs.getincrementaldecoder("utf-8")


class Ending(Struct, frozen=True):
    """When a choice is complete."""

    max_tokens: int
    stop_tokens: frozenset[int] = frozenset()
    stops: tuple[str, ...] = ()
    keep_stop: bool = False
    min_tokens: int = 0  # Stop strings within these do not count. The ring draws no stop token there.


class Detokenizer:
    def __init__(self, token_bytes: Sequence[bytes], ending: Ending) -> None:
        self.tokens: list[int] = []
        self.decoded_chars = 0
        self.finish_reason: FinishReason | None = None if ending.max_tokens else "length"
        self.stop_string: str | None = None  # That ended it.
        self._token_bytes = token_bytes
        self._ending = ending
        self._decoder = _Utf8Decoder("replace")
        self._stops = StringFinder(ending.stops)
        self._released = bytearray()

    @property
    def text(self) -> str:
        """All that has been released."""
        return self._released.decode()

    def take(self, tokens: Sequence[int]) -> tuple[Sequence[int], str]:
        """Returns those of `tokens` that belong to the output, and the text that they release."""
        start = len(self.tokens)
        text = "".join(self.take_one(token) for token in tokens if self.finish_reason is None)
        return self.tokens[start:], text

    def take_one(self, token: int) -> str:
        self.tokens.append(token)
        spelling = self._token_bytes[token]
        if token in self._ending.stop_tokens:
            self.finish_reason, spelling = "stop", b""
        elif len(self.tokens) == self._ending.max_tokens:
            self.finish_reason = "length"
        text = self._decoder.decode(spelling, final=self.finish_reason is not None)
        self.decoded_chars += len(text)
        if self._ending.stops and len(self.tokens) > self._ending.min_tokens:
            text = self._until_stop(text)
        self._released += text.encode()
        return text

    def _until_stop(self, text: str) -> str:
        before, self.stop_string, _ = self._stops.feed(text)
        if self.stop_string is not None:
            self.finish_reason = "stop"
            return before + self.stop_string if self._ending.keep_stop else before
        return before + self._stops.held if self.finish_reason else before
