"""From what a chat asks of its tools and its answer, to its grammar and to how its output is read."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from relay.front.body.bodies import Function, GenerationBody
from relay.front.prompt.conversation import Rendered
from relay.front.request.structured_output import OutputConstraint, constraint_of
from relay.front.tools.schemas import held_schema, of_arguments, with_nulls
from relay.front.tools.syntax import Syntax
from relay.gateway.errors import bad_field
from relay.grammar import forms
from relay.grammar.calls.formats import MARKS, THOUGHTS, CallFormat, around_thought
from relay.grammar.calls.heads import Tool
from relay.grammar.calls.parameters import Parameter, parameter_types
from relay.grammar.lark.thoughts import as_answer
from relay.grammar.spec import Grammar
from relay.grammar.states import GrammarError

MAX_TOOLS_BYTES = 8 * 2**20  # As the parser keeps them. A `$ref` can repeat a long list any number of times.


class ToolUse(NamedTuple):
    """What `tool_choice` and `parallel_tool_calls` ask."""

    tools: Sequence[Function]  # Those that the model may call.
    barred: frozenset[str]  # The names of those that it only sees.
    must_call: bool
    is_parallel: bool
    is_named: bool  # One call of one tool is asked for.

    @property
    def has_strict_tool(self) -> bool:
        return any(tool.strict for tool in self.tools)

    def holds(self, tool: Function) -> bool:
        """Whether its calls are guided by its schema, and checked against it."""
        return tool.strict or self.must_call


def constraint_of_chat(body: GenerationBody, use: ToolUse, rendered: Rendered) -> OutputConstraint | None:
    asked, form = constraint_of(body), rendered.call_format
    if use.must_call or (not asked and use.has_strict_tool):
        reasoning = rendered.before_forced if use.must_call else rendered.reasoning
        calls = _calls("forced" if use.must_call else "optional", use, form)
        reply = forms.Form(None, calls, reasoning, form, body.steer)
        return OutputConstraint("tools", Grammar(forms.encode(reply)))
    if not asked:
        return None
    header = THOUGHTS[rendered.reasoning].answer if rendered.reasoning in THOUGHTS else ""
    reply = forms.Form(
        asked.answer and replace(asked.answer, header=header),
        _calls("for_answer", use, form) if use.tools else None,
        rendered.before_forced,
        form,
        body.steer,
    )
    lark = asked.grammar.lark and as_answer(asked.grammar.lark, header, rendered.before_forced, form)
    return asked._replace(grammar=Grammar(forms.encode(reply) if reply.answer or reply.calls else b"", lark))


def _calls(kind: forms.CallsKind, use: ToolUse, form: CallFormat) -> forms.Calls:
    tools = tuple(_held(each, form) if use.holds(each) else Tool(each.name) for each in use.tools)
    return forms.Calls(kind, tools, is_single=use.is_named or not use.is_parallel)


def _held(function: Function, form: CallFormat) -> Tool:
    tool = Tool(function.name, _schema(function), function.strict, _parameters(function, form))
    try:
        tool.arguments()
    except GrammarError as error:
        raise bad_field("tools", f"no call can be held to the schema of '{tool.name}': {error}") from None
    return tool


def _schema(function: Function) -> bytes:
    return held_schema(function.parameters, "tools", f"the schema of '{function.name}'")


def _parameters(function: Function, form: CallFormat) -> dict[str, Parameter]:
    return parameter_types(with_nulls(function.parameters)) if MARKS[form].parameter else {}


def syntax_of_chat(use: ToolUse, rendered: Rendered, constraint: OutputConstraint | None) -> Syntax | None:
    if not use.tools and rendered.reasoning == "none":
        return None
    form, thought = rendered.call_format, THOUGHTS.get(rendered.reasoning)
    types = {tool.name: _parameters(tool, form) for tool in use.tools}
    tools_bytes = sum(len(name) + each.size_bytes for tool in types.values() for name, each in tool.items())
    if tools_bytes > MAX_TOOLS_BYTES:
        raise bad_field("tools", "their schemas unfold into too many parameters and values")
    is_lark = bool(constraint and constraint.grammar.lark)
    return Syntax(
        rendered.reasoning,
        form if use.tools else None,
        types,
        barred=use.barred,
        must_call=use.must_call,
        calls_or_answer=bool(constraint and constraint.answer),  # A client's own grammar may write calls.
        answer_is_any_object=bool(constraint and constraint.is_any_object),
        schemas={tool.name: of_arguments(_schema(tool)) for tool in use.tools if use.holds(tool)},
        one_call=not use.is_parallel,
        after_thought=around_thought(thought, form)[1] if thought and is_lark else None,
        tools_bytes=tools_bytes,
    )
