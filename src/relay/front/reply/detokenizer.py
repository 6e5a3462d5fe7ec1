"""Incremental detokenization of one choice, with its stop tokens, stop strings and length limit.

What must always hold: the text released and the finish reason depend only on the tokens taken so far, however
they were grouped. So replaying a client's tokens restores a stream exactly, including a half-finished
character or a possible stop string that was being held back.
"""

import codecs
from collections.abc import Callable, Sequence, Set
from typing import Literal, NamedTuple

from relay.front.request.stop_criteria import StopCriteria

FinishReason = Literal["stop", "length"]

_Utf8Decoder = codecs.getincrementaldecoder("utf-8")


class Outlook(NamedTuple):
    """All that decides the text of a choice's next tokens, if it has no stop strings."""

    bytes_of: Callable[[int], bytes]
    stop_tokens: Set[int]
    room: int  # For tokens before its last.
    unfinished: bytes  # The start of a character.


class Detokenizer:
    def __init__(
        self, token_bytes: Sequence[bytes], stop_criteria: StopCriteria, unskipped: Sequence[bytes] = ()
    ) -> None:
        """`unskipped` has the bytes of special tokens too, for the stops that hold one."""
        self._unskipped = unskipped or token_bytes
        self._skipped: list[tuple[int, int]] = []  # Where such tokens lie in the text that is held back.
        self.tokens: list[int] = []
        self.decoded_chars = 0
        self.finish_reason: FinishReason | None = None if stop_criteria.max_tokens else "length"
        self.stop_string: str | None = None  # The one that ended the choice, if any did.
        self._stop_token: int | None = None
        self._token_bytes = token_bytes
        self._stop_criteria = stop_criteria
        self._decoder = _Utf8Decoder("replace")
        self._stops = StringFinder(stop_criteria.stops)
        self._released = bytearray()

    @property
    def text(self) -> str:
        """All that has been released."""
        return self._released.decode()

    @property
    def stop_reason(self) -> str | int | None:
        """The client's own stop that ended the choice, if any did."""
        return self._stop_token if self.stop_string is None else self.stop_string

    @property
    def cut_off(self) -> str:
        """The text of that stop, unless it was released."""
        if self._stop_criteria.keep_stop or (stop := self.stop_reason) is None:
            return ""
        return stop if isinstance(stop, str) else self._unskipped[stop].decode(errors="replace")

    @property
    def has_stop_strings(self) -> bool:
        return bool(self._stop_criteria.stops)

    def outlook(self) -> Outlook:
        criteria, (unfinished, _) = self._stop_criteria, self._decoder.getstate()
        room = criteria.max_tokens - len(self.tokens) - 1
        return Outlook(self._token_bytes.__getitem__, criteria.stop_tokens, room, unfinished)

    def take_one(self, token: int) -> str:
        self.tokens.append(token)
        token_bytes = self._token_bytes[token]
        if token in self._stop_criteria.stop_tokens:
            self.finish_reason = "stop"
            self._stop_token = token if token in self._stop_criteria.chosen_tokens else None
            token_bytes = token_bytes if self._stop_criteria.keep_stop and self._stop_token == token else b""
        elif len(self.tokens) == self._stop_criteria.max_tokens:
            self.finish_reason = "length"
        is_skipped = not token_bytes and self.finish_reason != "stop"
        return self._release(
            token_bytes, self._unskipped[token].decode(errors="replace") if is_skipped else ""
        )

    def take_all(self, tokens: Sequence[int]) -> str | None:
        """As `take_one` for each. If any of them might end the choice, it takes none, and returns None."""
        criteria = self._stop_criteria
        is_short = len(self.tokens) + len(tokens) < criteria.max_tokens
        if criteria.stops or not (is_short and criteria.stop_tokens.isdisjoint(tokens)):
            return None
        self.tokens += tokens
        return self._release(b"".join(map(self._token_bytes.__getitem__, tokens)))

    def cut_short(self) -> str:
        """End as if `max_tokens` had been reached. Returns the text that was being held back."""
        self.finish_reason = "length"
        return self._release(b"")

    def _release(self, token_bytes: bytes, skipped: str = "") -> str:
        text = self._decoder.decode(token_bytes, final=self.finish_reason is not None)
        self.decoded_chars += len(text)
        if self._stop_criteria.stops:
            if skipped and any(skipped in each for each in self._stop_criteria.stops):
                start = len(self._stops.held) + len(text)
                self._skipped.append((start, start + len(skipped)))
                text += skipped
            text = self._until_stop(text)
        self._released += text.encode()
        return text

    def _until_stop(self, text: str) -> str:
        may_stop = len(self.tokens) > self._stop_criteria.min_tokens
        before, self.stop_string, _ = self._stops.feed(text, may_match=may_stop)
        if self.stop_string is not None:
            self.finish_reason = "stop"
            return self._shown(before) + self.stop_string * self._stop_criteria.keep_stop
        return self._shown(before + self._stops.held if self.finish_reason else before)

    def _shown(self, released: str) -> str:
        if not self._skipped:
            return released
        shown, size = released, len(released)
        for start, stop in reversed(self._skipped):
            shown = shown[:start] + shown[stop:]
        self._skipped = [(max(start - size, 0), stop - size) for start, stop in self._skipped if stop > size]
        return shown


class Scanned(NamedTuple):
    before: str  # The text that can be released: up to the match, or up to what may yet begin one.
    match: str | None = None
    after: str = ""


class StringFinder:
    """Finds the first of some strings in a text that arrives in pieces, in linear time."""

    def __init__(self, wanted: Sequence[str]) -> None:
        self._wanted = wanted
        self.held = ""  # It may turn out to be the start of a match.
        # Where in `held` each string could still begin. These only move on, so no place is tried twice.
        self._starts = [0] * len(wanted)

    def feed(self, piece: str, *, may_match: bool = True) -> Scanned:
        """Unless it `may_match`, a string that ends in this piece is passed over."""
        text = self.held + piece
        pairs = list(zip(self._wanted, self._starts, strict=True))
        # The string that ends first wins, as it would if the text came a character at a time.
        matches = [(at + len(each), at) for each, start in pairs if (at := text.find(each, start)) >= 0]
        if matches and may_match:
            end, start = min(matches)
            self.held, self._starts = "", [0] * len(self._wanted)
            return Scanned(text[:start], text[start:end], text[end:])
        starts = [_possible_start(each, text, start) for each, start in pairs]
        cut = min(starts, default=len(text))
        self.held, self._starts = text[cut:], [start - cut for start in starts]
        return Scanned(text[:cut])


def _possible_start(wanted: str, text: str, at: int) -> int:
    """The first place, from `at` on, where the rest of `text` is a beginning of `wanted`, but not all."""
    at = max(at, len(text) - len(wanted) + 1)
    while (at := text.find(wanted[0], at)) >= 0:
        if wanted.startswith(text[at:]):
            return at
        at += 1
    return len(text)
