"""Reads a past reply that is nothing but calls, sent as text, as if they had been sent in `tool_calls`.

As text, their tags would reach the model spelled out. It would copy that, and a spelled call is no call.
"""

from collections.abc import Iterator, Sequence
from itertools import takewhile

from relay.front.body.bodies import CalledFunction, Function, FunctionCall, Message
from relay.front.tools.checks import flaw_in_form
from relay.front.tools.parser import OutputParser
from relay.front.tools.parts import Call
from relay.front.tools.schemas import with_nulls
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import MARKS, THOUGHTS, CallFormat, Reasoning
from relay.grammar.calls.parameters import parameter_types


def with_calls_read(
    messages: Sequence[Message], tools: Sequence[Function], form: CallFormat, reasoning: Reasoning
) -> Iterator[Message]:
    """The last message stays as it is. Calls take the ids of the results that follow them, in order."""
    syntax = None  # Few conversations need it, and it unfolds every schema.
    for at, message in enumerate(messages):
        is_past_text = message.role == "assistant" and not message.calls and at + 1 < len(messages)
        thought, rest = _parted(message.text, reasoning) if is_past_text else ("", "")
        if not rest.startswith(MARKS[form].opening[0]):
            yield message
            continue
        syntax = syntax or _syntax(tools, form)
        if not (calls := _only_calls(rest, syntax)):
            yield message
            continue
        results = takewhile(lambda each: each.role in ("tool", "function"), messages[at + 1 :])
        ids = (result.answered_id for result in results)
        read = [_as_sent(call, next(ids, "") or f"call{at}x{n}") for n, call in enumerate(calls)]
        yield Message.model_construct(
            role="assistant", name=message.name, content=thought, reasoning=message.thought, tool_calls=read
        )


def _parted(text: str, reasoning: Reasoning) -> tuple[str, str]:
    """The thought that it begins with, if any, and the rest."""
    text, marks = text.strip(), THOUGHTS.get(reasoning)
    if not marks or not text.startswith(marks.begin):
        return "", text
    thought, end, rest = text.partition(marks.end)
    return thought + end, rest.lstrip()


def _syntax(tools: Sequence[Function], form: CallFormat) -> Syntax:
    has_types = MARKS[form].parameter
    types = {tool.name: parameter_types(with_nulls(tool.parameters)) if has_types else {} for tool in tools}
    return Syntax(calls=form, tools=types, must_call=True)


def _only_calls(text: str, syntax: Syntax) -> list[Call]:
    """None of them, unless each is whole and of a tool that is offered, and there is nothing else."""
    parser = OutputParser(syntax)
    deltas = parser.feed(text, is_last=True)
    calls = parser.parts.finished
    has_more = any(delta.kind in ("text", "reasoning") and delta.text.strip() for delta in deltas)
    is_flawed = len(calls) < parser.parts.calls or any(flaw_in_form(call, syntax) for call in calls)
    return [] if has_more or is_flawed else calls


def _as_sent(call: Call, call_id: str) -> FunctionCall:
    function = CalledFunction.model_construct(name=call.name, arguments=call.arguments)
    return FunctionCall.model_construct(id=call_id, function=function)
