"""Which of an output's tokens wrote its text, and not a thought, a call or the marks between them.

Responses reports log-probabilities with each piece of text, which the parser may release tokens later.
"""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from relay.backend.interface import Logprobs
from relay.front.tools.parts import Delta


class Written(NamedTuple):
    start: int  # In the whole output. A token with only a part of a character has no length.
    stop: int
    token: int
    logprobs: Logprobs | None  # None for one that was resumed.


class TextTokens:
    def __init__(self) -> None:
        self._unread, self._read_chars = "", 0
        self._is_in_text = False
        self._pending: deque[Written] = deque()
        self._found: deque[tuple[int, list[Written]]] = deque()  # Each delta's length, and its tokens.

    def add(self, token: int, logprobs: Logprobs | None, decoded: str, deltas: Iterable[Delta]) -> None:
        """With the characters that the token completed, and what the parser then released."""
        start = self._read_chars + len(self._unread)
        self._pending.append(Written(start, start + len(decoded), token, logprobs))
        self._unread += decoded
        for delta in deltas:
            if delta.kind == "text":
                self._found.append((len(delta.text), [*self._tokens_of(delta.text)]))
            self._is_in_text = delta.kind == "text"

    def take(self, chars: int) -> Iterator[tuple[int, Logprobs]]:
        """Those of the next so many characters of text."""
        while chars > 0 and self._found:
            length, tokens = self._found.popleft()
            chars -= length
            yield from ((each.token, each.logprobs) for each in tokens if each.logprobs)

    def forget_found(self) -> None:
        self._found.clear()

    @property
    def held(self) -> int:
        """How many of the last tokens may yet turn out to have written text."""
        return len(self._pending)

    def score_held(self, scores: Sequence[Logprobs]) -> None:
        """`scores` end with the last token's."""
        pairs = zip(self._pending, scores[len(scores) - self.held :], strict=True)
        self._pending = deque(each._replace(logprobs=score) for each, score in pairs)

    def _tokens_of(self, text: str) -> Iterator[Written]:
        if text not in self._unread:
            text = text.removeprefix("\n")  # The parser's own, between two texts.
        at = 0 if self._is_in_text and self._unread.startswith(text) else max(self._unread.rfind(text), 0)
        start, self._unread = self._read_chars + at, self._unread[at + len(text) :]
        self._read_chars = start + len(text)
        while self._pending and self._pending[0].start < self._read_chars:
            if (each := self._pending.popleft()).stop > start or each.start == start:
                yield each
