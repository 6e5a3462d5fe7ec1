"""Puts a client's grammar where a model writes its answer: after any thought.

llguidance sees only characters. So where tags have tokens, the recognizer's states follow all that comes
before the answer too, and llguidance is not shown the inside of a thought.
"""

import json
import re
from collections.abc import Sequence
from typing import NamedTuple, cast

from relay.grammar.calls.formats import THOUGHTS, CallFormat, Reasoning, around_thought
from relay.grammar.calls.pieces import either
from relay.grammar.calls.prose import Thought, whole_thought
from relay.grammar.quotes import Tags
from relay.grammar.states import END, State, literal, read

_FIRST_LINE = "// thought {} {}\n"
_FIRST_LINES = re.compile(_FIRST_LINE.format(*(f"({'|'.join(each)})" for each in (THOUGHTS, CallFormat))))


def as_answer(grammar: str, header: str, reasoning: Reasoning, form: CallFormat) -> str:
    """The `header` opens the answer. Before that, the model may think freely."""
    if header:
        grammar = f"start: {_literal(header)} rest\nrest: {_nested(grammar)}"
    if not (marks := THOUGHTS.get(reasoning)):
        return grammar
    before, after = around_thought(marks, form)
    thinking = f"thought {_literal(after)}"
    start = f"{thinking} rest"
    if marks.begin:  # Lazy, or a grammar that begins with any text would take the thought for that.
        start = f"(opening {thinking})? rest\nopening[lazy]: {_literal(before + marks.begin)}"
    rules = f"start: {start}\nthought[lazy]: /(?s:.*)/ {_literal(marks.end)}\nrest: {_nested(grammar)}"
    return _FIRST_LINE.format(reasoning, form) + rules


class BeforeAnswer(NamedTuple):
    """Where the output is, for as long as its tokens matter and not only its text."""

    tags: Tags
    token_bytes: Sequence[bytes]
    state: State | None

    @staticmethod
    def start(grammar: str, tags: Tags, token_bytes: Sequence[bytes]) -> "BeforeAnswer":
        found = _FIRST_LINES.match(grammar)
        if not found or (marks := THOUGHTS[cast(Reasoning, found[1])]).end.encode() not in tags.tokens:
            return BeforeAnswer(tags, token_bytes, None)
        before, after = around_thought(marks, CallFormat(found[2]))
        header = literal(marks.answer.encode(), END)
        thought = whole_thought(marks, literal(after.encode(), header))
        state = either(literal(before.encode(), thought), header) if marks.begin else thought
        return BeforeAnswer(tags, token_bytes, state)

    @property
    def is_thinking(self) -> bool:
        """In a thought that only its own token ends."""
        return isinstance(self.state, Thought) and not self.state.is_spelled

    @property
    def due_tag(self) -> int | None:
        return self.tags.first_in(self.state.ahead()) if self.state else None

    def after(self, tokens: Sequence[int]) -> tuple["BeforeAnswer", list[int]]:
        """With those of the tokens that llguidance is to see."""
        place, shown = self, []
        for token in tokens:
            was_thinking = place.is_thinking
            if place.state and token < len(self.token_bytes):
                text = self.tags.bytes_of(token, self.token_bytes[token])
                place = place._replace(state=read(place.state, text))
            if not (was_thinking and place.is_thinking):
                shown.append(token)
        return place, shown


def _nested(grammar: str) -> str:
    return f"%lark {{\n{grammar}\n}}"


def _literal(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
