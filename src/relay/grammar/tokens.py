"""Reads a vocabulary's tokens with states, and finds the token that replaces a refused one. It needs no mask.

1. The model's own draw stands if the text can still become valid.
2. If it leaves the text unsettled, it is tentative. Should the model be refused before the text settles, the
   trial is dropped, and its first token counts as refused. That is the caller's part.
3. A refused token gives way to the best canonical one, which never lengthens a value that the model finished.
   Where the state lets nothing replace it, the output is at a dead end.

What must always hold: each answer depends on the arguments alone. Of equal scores, the first text wins.
"""

import heapq
import re
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import lru_cache, partial
from itertools import filterfalse, islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.grammar.lookahead import END_OF_TURN
from relay.grammar.quotes import NO_TAGS, Tags
from relay.grammar.states import DEAD_END, DeadEnd, State, canonical_ahead, literal, read
from relay.grammar.work import UNITS_PER_TOKEN, bounded

MAX_TRIES = 200  # After so many refusals at one place, only the shortest tokens are tried.
MAX_CACHED_STEMS = 256
MAX_OPTIONS = 24
_LAYOUT = b' \t\r\n{}[],:"'
UNITS_PER_SEARCH = 2 * UNITS_PER_TOKEN

Scores = NDArray[np.float32]

# Then the token that a model knows best holds both the end of the forced text and its choice after that.
_ENDS_INSIDE_A_WORD = re.compile(rb"[ \w\x80-\xff]")


class _Span(NamedTuple):
    """Places in the sorted vocabulary."""

    start: int
    stop: int


class _Finish(NamedTuple):
    kept: bytes  # Of the token, before the end of the value.
    rest: State


class Tokens:
    """A vocabulary in the order of its bytes, so that all tokens with one beginning are a span.

    Each method may raise TooCostly.
    """

    def __init__(
        self, texts: Sequence[bytes], hidden: Collection[int], ends: Sequence[int], tags: Tags = NO_TAGS
    ) -> None:
        self.ends, self._tags = tuple(ends), tags
        self._texts = list(texts)
        for token in (*hidden, *ends):
            if token < len(texts):
                self._texts[token] = b""
        order = sorted((token for token, text in enumerate(self._texts) if text), key=self._texts.__getitem__)
        self._order = np.array(order, dtype=np.intp)
        self._sorted = [self._texts[token] for token in order]
        self.layout = frozenset(token for token in order if not self._texts[token].strip(_LAYOUT))
        self._by_next_byte = lru_cache(MAX_CACHED_STEMS)(self._split)

    def after(self, state: State, token: int) -> State | None:
        """The state after the model's own draw, or None if that is refused."""
        if text := self._text(token):
            return bounded(UNITS_PER_TOKEN, read, state, text)
        if token in self.ends:
            return state if bounded(UNITS_PER_TOKEN, lambda: state.may_end) else None
        return state if state.takes_any_text else None

    def settles(self, state: State, token: int) -> bool:
        """Whether the text before the token is final: the state is settled, or the token finishes a value."""
        return state.is_settled or bounded(UNITS_PER_TOKEN, self._finish, state, token) is not None

    def best_canonical(self, state: State, scores: Scores, refused: int) -> int:
        """The token that replaces `refused`. A score of -inf bars a token. Raises DeadEnd.

        Where nothing can follow a finished output, it ends even if that is barred.
        """
        return bounded(UNITS_PER_SEARCH, self._best_canonical, state, scores, refused)

    def ahead(self, state: State) -> list[int]:
        """The tokens that canonical text likely goes on with, to be drafted."""
        text, tokens = bounded(UNITS_PER_TOKEN, canonical_ahead, state)[0], []
        last = text[-1:]
        while text and (place := next(self._beginnings_of(text), None)) is not None:
            tokens.append(int(self._order[place]))
            text = text[len(self._sorted[place]) :]
        return tokens[:-1] if _ENDS_INSIDE_A_WORD.match(last) else tokens

    def options(self, state: State) -> list[int]:
        """If canonical text has only a few ways to go on, the token that each likely begins with."""
        return bounded(UNITS_PER_TOKEN, self._options, state)

    def _options(self, state: State) -> list[int]:
        forced, chooser = canonical_ahead(state)
        if len(choices := chooser.choices()) > MAX_OPTIONS:
            return []
        steps = ((bytes([byte]), read(chooser, bytes([byte]), canonical=True)) for byte in choices)
        texts = (forced + byte + canonical_ahead(after)[0] for byte, after in steps if after)
        places = (next(self._beginnings_of(text), None) for text in texts)
        return [int(self._order[place]) for place in dict.fromkeys(places) if place is not None]

    def _text(self, token: int) -> Sequence[int]:
        return self._tags.bytes_of(token, self._texts[token]) if token < len(self._texts) else b""

    def _quotes_a_tag(self, state: State, place: int) -> bool:
        """Whether a token whose text is canonical begins to spell out a tag that is due."""
        text = self._text(int(self._order[place]))
        return not isinstance(text, bytes) and not ((after := read(state, text)) and after.is_settled)

    def _finish(self, state: State, token: int) -> _Finish | None:
        """The last value that the token finishes, or `DEAD_END` if it is refused and may not be replaced."""
        text, last = self._text(token) or END_OF_TURN, None
        for at, byte in enumerate(text):
            rest, after = state.finished(byte), state.step(byte, False)
            if rest is not None and (rest is not DEAD_END or after is None):
                last = _Finish(bytes(text[:at]), rest)
            if after is None:
                break
            state = after
        return last

    def _best_canonical(self, state: State, scores: Scores, refused: int) -> int:
        finish = self._finish(state, refused)
        kept, rest = finish or _Finish(b"", state.stopped())
        if rest is DEAD_END:
            raise DeadEnd('the model left its schema where only "steer": true lets Relay choose a token')
        canonical = literal(kept, rest)
        place = self._search(canonical, scores)
        if place is not None and len(self._sorted[place]) <= len(kept) and state.stopped() is DEAD_END:
            raise DeadEnd("no token ends the value where the model did")
        candidates = [] if place is None else [int(self._order[place])]
        if canonical.may_end:
            candidates[:0] = self.ends
        if not candidates:
            raise DeadEnd("no text that the schema allows can follow")
        return max(candidates, key=scores.__getitem__)

    def _search(self, state: State, scores: Scores) -> int | None:
        (forced, chooser), is_quote = canonical_ahead(state), partial(self._quotes_a_tag, state)
        # A model that was refused has no view on how forced text is split, and short pieces mislead it.
        unbarred = (place for place in self._beginnings_of(forced) if scores[self._order[place]] > -np.inf)
        longest = [_Span(place, place + 1) for place in islice(filterfalse(is_quote, unbarred), 1)]
        if longest and not _ENDS_INSIDE_A_WORD.match(forced[-1:]):
            return longest[0].start  # Just what was drafted.
        spans = [*self._branches(forced, chooser)]
        best = _Best(self._order, scores, [*longest, *_joined(spans)])
        for _ in range(MAX_TRIES):
            if (place := best.peek()) is None:
                return None
            text = self._sorted[place]
            if (wrong := _refused_beginning(chooser, text[len(forced) :])) is not None:
                best.discard(self._beginning_with(forced + wrong))
            elif is_quote(place):
                best.discard(_Span(place, place + 1))
            else:
                return place
        firsts = (at for at, _ in spans if len(self._sorted[at]) == len(forced) + 1)
        shortest = [_Span(at, at + 1) for at in filterfalse(is_quote, firsts)]
        return _Best(self._order, scores, [*longest, *shortest]).peek()

    def _branches(self, text: bytes, state: State) -> Iterator[_Span]:
        """The tokens that go on beyond the text with a byte that is canonical in the state after it."""
        spans = self._by_next_byte(text)
        for byte in state.choices() if spans else ():
            if byte in spans and (after := state.step(byte, True)) is not None and after.is_settled:
                yield spans[byte]

    def _split(self, text: bytes) -> dict[int, _Span]:
        """The tokens that go on beyond the text, by their next byte."""
        spans = {}
        start, stop = bisect_left(self._sorted, text + b"\0"), self._beginning_with(text).stop
        while start < stop:
            beginning = self._sorted[start][: len(text) + 1]
            span = spans[beginning[-1]] = self._beginning_with(beginning)
            start = span.stop
        return spans

    def _beginning_with(self, text: bytes) -> _Span:
        start, stem = bisect_left(self._sorted, text), text.rstrip(b"\xff")
        if not stem:
            return _Span(start, len(self._sorted))
        return _Span(start, bisect_left(self._sorted, stem[:-1] + bytes([stem[-1] + 1]), start))

    def _beginnings_of(self, text: bytes) -> Iterator[int]:
        """The places of the tokens that the text begins with, longest first."""
        found: list[int] = []
        start = 0
        for size in range(1, len(text) + 1):
            start = bisect_left(self._sorted, beginning := text[:size], start)
            if start == len(self._sorted) or not self._sorted[start].startswith(beginning):
                break
            found += range(start, bisect_left(self._sorted, beginning + b"\0", start))
        return reversed(found)


class _Best:
    """The best scores in some spans, from which parts are discarded."""

    def __init__(self, order: NDArray[np.intp], scores: Scores, spans: Iterable[_Span]) -> None:
        self._heap: list[tuple[float, int, int, Scores]] = []
        for start, stop in spans:
            self._add(start, scores.take(order[start:stop]))

    def peek(self) -> int | None:
        return self._heap[0][1] if self._heap else None

    def discard(self, span: _Span) -> None:
        """The span holds the best place."""
        _, _, start, values = heapq.heappop(self._heap)
        self._add(start, values[: max(span.start - start, 0)])
        self._add(span.stop, values[span.stop - start :])

    def _add(self, start: int, values: Scores) -> None:
        if len(values) and (score := float(values[at := int(values.argmax())])) > -np.inf:
            heapq.heappush(self._heap, (-score, start + at, start, values))


def _joined(spans: list[_Span]) -> Iterator[_Span]:
    """Those that touch become one."""
    starts, stops = {each.start for each in spans}, {each.stop for each in spans}
    return map(_Span, sorted(starts - stops), sorted(stops - starts))


def _refused_beginning(state: State, text: bytes) -> bytes | None:
    for at, byte in enumerate(text):
        after = state.step(byte, True)
        if after is None or not after.is_settled:
            return text[: at + 1]
        state = after
    return None
