"""Self-chat: conversations in which the model writes the user's turns and the tools' results too.

A chat model that is left to continue an empty user's turn asks what its own training set asked. So its
answers are like those that it will serve, and nobody's text is read (journal/self-chat.md).
"""

import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from tokenizers import Tokenizer

from relay.backend.interface import Sampling
from relay.grammar.calls.formats import THINK
from relay.speculation.drafters.distilled.training.samples import ROWS, Use, random_sampling
from relay.speculation.drafters.distilled.training.scripts import Passage, Passages

QUESTION_TOKENS, RESULT_TOKENS, QUESTION_TEMPERATURE = 56, 48, 0.9
FORCED_CALL_SHARE = 0.7  # Of questions beside tools. Left to itself, a small model seldom calls one.
# A question's first words are given, or most would be on the same few subjects.
OPENINGS = (
    *("", "", "", "", "What", "What is", "How", "How do", "Why", "Can you", "I", "My", "Which", "Should I"),
    *("Explain", "Describe", "Give me", "Tell me about", "Write a", "Write a short", "Write a Python"),
    *("Write a function", "Implement", "In Python,"),
)
TOOLS = (
    "get_weather(city, unit) Get the forecast for a city.",
    "search_web(query) Search the web.",
    "send_email(to, subject, body) Send an email.",
    "create_event(title, date, time) Add an event to the calendar.",
    "convert_currency(amount, source, target) Convert an amount of money.",
    "find_flights(origin, destination, date) List flights between two cities.",
    "get_order(order_id) Look up a customer's order.",
    "translate(text, language) Translate a text.",
    "run_sql(query) Run a query on the database.",
    "run_python(code) Run Python code, and return what it prints.",
    "shell(command) Run a shell command.",
    "open_file(path) Show a file.",
    "save_file(path, content) Write a file.",
    "replace_text(path, old, new) Change a part of a file.",
    "grep(pattern, folder) Search the files in a folder.",
    "create_ticket(title, description, priority) Report a problem.",
)
_QUESTION, _ANSWER, _NEXT = (f"Chat{part}Words" for part in ("Question", "Answer", "Next"))

Json = dict[str, Any]


class Template(NamedTuple):
    """How the model is served a conversation."""

    prompt: Callable[[list[Json], list[Json]], str]  # For the next reply, from messages and tools.
    call_opening: str  # What a reply that calls a tool begins with.


class Chats:
    def __init__(self, template: Template, tokenizer: Tokenizer, ends: Sequence[int]) -> None:
        self._template, self._tokenizer, self._ends = template, tokenizer, frozenset(ends)

    def passages(
        self, rng: np.random.Generator, temperature: float, request: str = "", tool_count: int = 0
    ) -> Passages:
        """The first question is the `request`, or else the model's own. Only its answer is judged."""
        tools = [_tool(TOOLS[at]) for at in rng.choice(len(TOOLS), tool_count, replace=False)]
        before, after = self._around("user", tools, is_first=True)
        written, use, role = list[int](), Use.JUDGED, "user"
        while True:
            if not request:
                written = yield self._turn(rng, role, written, before, after)
            may_call = bool(tools) and role == "user" and not after.rstrip().endswith(THINK)
            is_forced = may_call and rng.random() < FORCED_CALL_SHARE
            given = (before + request if request else "") + after + self._template.call_opening * is_forced
            sampling = random_sampling(rng, temperature)
            written = yield Passage(self._following(written, given), sampling, use, ROWS, self._ends)
            request, use, role = "", Use.STUDIED, "tool" if is_forced else "user"
            before, after = self._around(role, tools)

    def word_each_kind_of_turn(self) -> None:
        """So that a template which refuses one raises now, and not in the middle of a run."""
        tools = [_tool(TOOLS[0])]
        for role, offered in (("user", []), ("user", tools), ("tool", tools)):
            self._around(role, offered)

    def _turn(
        self, rng: np.random.Generator, role: str, written: list[int], before: str, after: str
    ) -> Passage:
        sampling = Sampling(int(rng.integers(2**63)), QUESTION_TEMPERATURE)
        if role == "tool":
            return Passage(
                self._following(written, before + '{"'), sampling, Use.NONE, RESULT_TOKENS, self._ends
            )
        given = self._following(written, before + rng.choice(OPENINGS))
        stops = self._ends.union(self._encode("?")[-1:], self._encode(after)[:1])
        return Passage(given, sampling, Use.NONE, QUESTION_TOKENS, stops)

    def _around(self, role: str, tools: list[Json], *, is_first: bool = False) -> tuple[str, str]:
        """What the template writes before a message, from the end of the last answer, and after it."""
        earlier = [] if is_first else [_message("user", _QUESTION), _message("assistant", _ANSWER)]
        before, _, after = self._template.prompt([*earlier, _message(role, _NEXT)], tools).rpartition(_NEXT)
        return before.rpartition(_ANSWER)[2], after

    def _following(self, written: list[int], text: str) -> list[int]:
        """The template ends each turn, which the model may have done already."""
        tokens = self._encode(text)
        return tokens[1:] if written[-1:] == tokens[:1] else tokens

    def _encode(self, text: str) -> list[int]:
        tokens: list[int] = self._tokenizer.encode(text, add_special_tokens=False).ids
        return tokens


def _message(role: str, content: str) -> Json:
    return {"role": role, "content": content}


def _tool(signature: str) -> Json:
    name, listed, description = re.split(r"\(|\) ", signature)
    properties = {parameter: {"type": "string"} for parameter in listed.split(", ")}
    parameters = {"type": "object", "properties": properties, "required": [*properties]}
    return {
        "type": "function",
        "function": {"name": name, "description": description, "parameters": parameters},
    }
