"""What one request's output may hold, and so how it is read."""

from msgspec import Struct

from relay.grammar.calls.formats import CallFormat, Reasoning
from relay.grammar.calls.parameters import Parameter


class Syntax(Struct, frozen=True):
    reasoning: Reasoning = "none"
    calls: CallFormat | None = None  # None if no tool may be called.
    tools: dict[str, dict[str, Parameter]] = {}  # Those that may be called.
    barred: frozenset[str] = frozenset()  # The model sees these too, but a call of one is an error.
    must_call: bool = False  # Then so is a call of a tool that does not exist, which is else the client's.
    calls_or_answer: bool = False  # A grammar allows calls alone, or a JSON answer alone.
    answer_is_any_object: bool = False  # That answer has no schema.
    schemas: dict[str, bytes] = {}  # In JSON, for the tools whose calls must keep them.
    one_call: bool = False  # Nothing after its first call is passed on, and a second ends the output.
    after_thought: str | None = None  # If a grammar forces this, any more white space is the answer's own.
    tools_bytes: int = 0  # About how much memory `tools` takes.
    min_indent: int = 0  # The output ends before a line that is indented less. For fill-in.
