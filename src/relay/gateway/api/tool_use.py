"""From what a chat asks of its tools and its answer, to its grammar and to how its output is read."""

from collections.abc import Sequence
from typing import NamedTuple

from relay.gateway.api.bodies import Function, GenerationBody
from relay.gateway.api.conversation import Rendered
from relay.gateway.api.replies import encode
from relay.gateway.api.structured_output import OutputConstraint, constraint_of
from relay.gateway.api.tools import checks, grammars
from relay.gateway.api.tools.syntax import Syntax
from relay.gateway.errors import bad_field
from relay.grammar.calls.formats import MARKS, THOUGHTS, around_thought
from relay.grammar.calls.parameters import parameter_types

MAX_TOOLS_BYTES = 8 * 2**20  # As the parser keeps them. A `$ref` can repeat a long list any number of times.


class ToolUse(NamedTuple):
    """What `tool_choice` and `parallel_tool_calls` ask."""

    tools: Sequence[Function]  # Those that the model may call.
    barred: frozenset[str]  # The names of those that it only sees.
    must_call: bool
    is_parallel: bool
    is_named: bool  # One call of one tool is asked for.

    @property
    def bars_some(self) -> bool:
        return bool(self.tools and self.barred)

    @property
    def is_restricted(self) -> bool:
        return self.bars_some or any(tool.strict for tool in self.tools)


def constraint_of_chat(body: GenerationBody, use: ToolUse, rendered: Rendered) -> OutputConstraint | None:
    tools, form, answer = use.tools, rendered.call_format, constraint_of(body)
    reasoning = rendered.before_forced if answer or use.must_call else rendered.reasoning
    answer = answer and answer._replace(grammar=grammars.as_answer(answer.grammar, rendered.reasoning))
    if tools and (answer or use.must_call):
        one = not use.is_parallel or use.is_named
        instead = answer.grammar if answer and not use.must_call else None
        grammar = grammars.forced_calls(form, tools, one=one, instead=instead)
        answer = (answer if answer and instead else OutputConstraint("tools", ""))._replace(grammar=grammar)
    elif use.is_restricted:
        answer = OutputConstraint("tools", grammars.optional_calls(form, tools, bars_others=use.bars_some))
    return answer and answer._replace(grammar=grammars.after_reasoning(answer.grammar, reasoning, form))


def syntax_of_chat(use: ToolUse, rendered: Rendered, constraint: OutputConstraint | None) -> Syntax | None:
    tools = use.tools
    if not tools and rendered.reasoning == "none":
        return None
    is_xml = MARKS[rendered.call_format].parameter
    types = {tool.name: parameter_types(tool.parameters) if is_xml else {} for tool in tools}
    tools_bytes = sum(len(name) + each.size_bytes for tool in types.values() for name, each in tool.items())
    if tools_bytes > MAX_TOOLS_BYTES:
        raise bad_field("tools", "their schemas unfold into too many parameters and values")
    form = rendered.call_format if tools else None
    must_call, thought = use.must_call, THOUGHTS.get(rendered.reasoning)
    is_answer_forced = constraint is not None and constraint.field != "tools"
    return Syntax(
        rendered.reasoning,
        form,
        types,
        only_known_tools=must_call or use.is_restricted,
        may_start_over=use.bars_some and not (must_call or is_answer_forced),
        must_call=must_call,
        calls_or_answer=bool(constraint and constraint.is_json),  # A client's own grammar may write calls.
        answer_is_any_object=bool(constraint and constraint.is_any_object),
        schemas={tool.name: encode(tool.parameters) for tool in tools if _is_checked(tool, must_call)},
        one_call=not use.is_parallel,
        after_thought=around_thought(thought, rendered.call_format)[1]
        if thought and is_answer_forced
        else None,
        tools_bytes=tools_bytes,
    )


def _is_checked(tool: Function, must_call: bool) -> bool:
    """Whether its calls are held to its schema. Only a strict tool is refused for one that is invalid."""
    if not (tool.strict or must_call):
        return False
    if (flaw := checks.flaw_in_schema(tool.parameters)) and tool.strict:
        raise bad_field("tools", f"the schema of '{tool.name}' is invalid: {flaw}")
    return flaw is None
