"""Finds the first of some strings in a text that arrives in pieces, at a cost linear in the text."""

from collections.abc import Sequence
from typing import NamedTuple


class Found(NamedTuple):
    before: str  # All that has not been released yet, up to the match; or as much as cannot begin one.
    match: str | None = None
    after: str = ""


class StringFinder:
    def __init__(self, wanted: Sequence[str]) -> None:
        self._wanted = wanted
        self.held = ""  # It may turn out to be the start of a match.
        # Where in `held` each string could still begin. These only move on, so no place is tried twice.
        self._starts = [0] * len(wanted)

    def feed(self, piece: str) -> Found:
        text = self.held + piece
        pairs = list(zip(self._wanted, self._starts, strict=True))
        # The string that ends first wins, as it would if the text came a character at a time.
        if matches := [(at + len(each), at) for each, start in pairs if (at := text.find(each, start)) >= 0]:
            end, start = min(matches)
            self.held, self._starts = "", [0] * len(self._wanted)
            return Found(text[:start], text[start:end], text[end:])
        starts = [_possible_start(each, text, start) for each, start in pairs]
        cut = min(starts, default=len(text))
        self.held, self._starts = text[cut:], [start - cut for start in starts]
        return Found(text[:cut])


def _possible_start(wanted: str, text: str, at: int) -> int:
    """The first place, from `at` on, where the rest of `text` is a beginning of `wanted`."""
    at = max(at, len(text) - len(wanted))
    while (at := text.find(wanted[0], at)) >= 0:
        if wanted.startswith(text[at:]):
            return at
        at += 1
    return len(text)
