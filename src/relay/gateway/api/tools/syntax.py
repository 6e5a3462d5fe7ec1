"""The forms in which models write reasoning and tool calls, and what one request's output may hold."""

from enum import StrEnum
from typing import Literal

from msgspec import Struct

THINK, END_THINK = "<think>", "</think>"
CALL, END_CALL = "<tool_call>", "</tool_call>"
FUNCTION, END_FUNCTION = "<function=", "</function>"
PARAMETER, END_PARAMETER = "<parameter=", "</parameter>"


class CallFormat(StrEnum):
    # Hermes, Qwen 2.5 and Qwen 3: <tool_call>{"name": ..., "arguments": {...}}</tool_call>
    TAGGED_JSON = "tagged_json"
    # Qwen3-Coder and Qwen 3.5: <tool_call><function=f><parameter=p>value</parameter></function></tool_call>
    XML = "xml"
    # Llama 3: the whole reply is {"name": ..., "parameters": {...}}
    BARE_JSON = "bare_json"


# Whether the output begins with reasoning: never, if it opens with THINK, or because the prompt did.
Reasoning = Literal["none", "possible", "open"]
# The JSON types that each parameter of each tool may have. XML does not show whether 12 is a string.
ParameterTypes = dict[str, dict[str, frozenset[str]]]


class Syntax(Struct, frozen=True):
    reasoning: Reasoning = "none"
    calls: CallFormat | None = None  # None if no tool may be called.
    tools: ParameterTypes = {}
    one_call: bool = False  # The output ends with its first call.
    min_indent: int = 0  # The output ends before a line that is indented less. For fill-in.


def format_of(template: str) -> CallFormat | None:
    """The one that a chat template writes past calls in, if we can read it."""
    if "tools" not in template:
        return None
    if CALL in template and FUNCTION in template:
        return CallFormat.XML
    if CALL in template and not any(other in template for other in ("<arg_key>", "invoke name")):
        return CallFormat.TAGGED_JSON
    if "<|start_header_id|>" in template and '"parameters": ' in template:
        return CallFormat.BARE_JSON
    return None
