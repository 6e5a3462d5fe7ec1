"""Puts a client's grammar where a model writes its answer: after any thought."""

import json

from relay.grammar.calls.formats import THOUGHTS, CallFormat, Reasoning, around_thought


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
    return f"start: {start}\nthought[lazy]: /(?s:.*)/ {_literal(marks.end)}\nrest: {_nested(grammar)}"


def _nested(grammar: str) -> str:
    return f"%lark {{\n{grammar}\n}}"


def _literal(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
