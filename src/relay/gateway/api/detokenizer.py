"""One choice's output as text, and where it ends.

What must always hold: the text released and the finish reason are a function of the tokens taken so
far, however they were grouped. So taking a client's tokens again restores a stream exactly, with the
half-finished character and the possible stop string that were being held back.
"""

import codecs
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

FinishReason = Literal["stop", "length"]

_Utf8Decoder = codecs.getincrementaldecoder("utf-8")


@dataclass(frozen=True, slots=True)
class Ending:
    """When a choice is complete."""

    max_tokens: int
    stop_tokens: frozenset[int] = frozenset()
    stops: tuple[str, ...] = ()
    keep_stop: bool = False


class Detokenizer:
    def __init__(self, spellings: Sequence[bytes], ending: Ending) -> None:
        self.tokens: list[int] = []
        self.offsets: list[int] = []  # Where in the text each token begins.
        self.finish_reason: FinishReason | None = None
        self._spellings = spellings
        self._ending = ending
        self._decoder = _Utf8Decoder("replace")
        self._decoded_chars = 0
        self._released: list[str] = []
        self._held = ""  # It may turn out to be the start of a stop string.

    @property
    def text(self) -> str:
        """All that has been released."""
        return "".join(self._released)

    def take(self, tokens: Sequence[int]) -> tuple[Sequence[int], str]:
        """Returns those of `tokens` that belong to the output, and the text that they release."""
        start = len(self.tokens)
        for token in tokens:
            if self.finish_reason is not None:
                break
            self._released.append(self._take_one(token))
        return self.tokens[start:], "".join(self._released[start:])

    def _take_one(self, token: int) -> str:
        self.tokens.append(token)
        self.offsets.append(self._decoded_chars)
        spelling = self._spellings[token]
        if token in self._ending.stop_tokens:
            self.finish_reason, spelling = "stop", b""
        elif len(self.tokens) == self._ending.max_tokens:
            self.finish_reason = "length"
        decoded = self._decoder.decode(spelling, final=self.finish_reason is not None)
        self._decoded_chars += len(decoded)
        return self._release(self._held + decoded) if self._ending.stops else decoded

    def _release(self, text: str) -> str:
        stops = self._ending.stops
        # The stop string that ends first wins, as it would if the text came a character at a time.
        matches = [(at + len(stop), at) for stop in stops if (at := text.find(stop)) >= 0]
        if matches:
            self.finish_reason = "stop"
            end, start = min(matches)
            return text[: end if self._ending.keep_stop else start]
        cut = len(text) if self.finish_reason else min(_possible_start(stop, text) for stop in stops)
        self._held = text[cut:]
        return text[:cut]


def _possible_start(stop: str, text: str) -> int:
    """The first place from which the rest of `text` is a beginning of `stop`."""
    at = max(0, len(text) - len(stop))
    while (at := text.find(stop[0], at)) >= 0:
        if stop.startswith(text[at:]):
            return at
        at += 1
    return len(text)
