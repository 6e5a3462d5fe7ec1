"""Grammars, in llguidance's Lark, that make a model call tools in its own format with valid arguments."""

import json
from collections.abc import Sequence

from llguidance import regex_to_lark

from relay.backend.grammar import json_rule
from relay.gateway.api.bodies import Function
from relay.gateway.api.tools.schemas import Schema, constants, properties, types_of
from relay.gateway.api.tools.syntax import (
    CALL,
    END_CALL,
    END_FUNCTION,
    END_PARAMETER,
    END_THINK,
    FUNCTION,
    PARAMETER,
    THINK,
    CallFormat,
    Reasoning,
)
from relay.gateway.errors import bad_field

_ANY = "/(?s:.*)/"
# What a grammar for an XML string can honour, or need not.
_STRING_KEYWORDS = {
    "type",
    "minLength",
    "maxLength",
    "pattern",
    "title",
    "description",
    "default",
    "examples",
}


def forced_calls(
    form: CallFormat, tools: Sequence[Function], *, one: bool, instead: str | None = None
) -> str:
    """Calls and nothing else; or, if there is a grammar `instead`, what that allows."""
    call = "call" if form is CallFormat.BARE_JSON else f"{_literal(CALL)} call"
    more = "" if one or form is CallFormat.BARE_JSON else f' ("\\n" {call})*'
    other = f" | instead\ninstead: {_nested(instead)}" if instead else ""
    return f"start: {call}{more}{other}\n{_call_rules(form, tools)}"


def optional_calls(form: CallFormat, tools: Sequence[Function]) -> str:
    """Any text, but a call, once begun, is valid."""
    if form is CallFormat.BARE_JSON:
        return f"start: call | /\\s*([^{{\\s](?s:.*))?/\n{_call_rules(form, tools)}"
    return f"start: (lead call)* {_ANY}\nlead[lazy]: {_ANY} {_literal(CALL)}\n{_call_rules(form, tools)}"


def after_reasoning(grammar: str, reasoning: Reasoning) -> str:
    """The model may think freely first."""
    if reasoning == "none":
        return grammar
    thinking = 'thought "\\n\\n"' if reasoning == "open" else f'({_literal(THINK)} thought "\\n\\n")?'
    return f"start: {thinking} rest\nthought[lazy]: {_ANY} {_literal(END_THINK)}\nrest: {_nested(grammar)}"


def _call_rules(form: CallFormat, tools: Sequence[Function]) -> str:
    """Defines `call`: all of one call after its opening tag."""
    names = [f"tool_{number}" for number in range(len(tools))]
    either = f"({' | '.join(names)})"
    if form is not CallFormat.BARE_JSON:
        either = f'"\\n" {either} "\\n" {_literal(END_CALL)}'
    rules = [f"call: {either}"]
    for name, tool in zip(names, tools, strict=True):
        rules += _xml_rules(name, tool) if form is CallFormat.XML else _json_rules(name, tool, form)
    return "\n".join(rules)


def _json_rules(rule: str, tool: Function, form: CallFormat) -> list[str]:
    key = "parameters" if form is CallFormat.BARE_JSON else "arguments"
    schema = {"type": "object", **tool.parameters}
    if "properties" in schema or not tool.parameters:  # Or a small model invents parameters without end.
        schema.setdefault("additionalProperties", False)
    opening = _literal(f'{{"name": {_literal(tool.name)}, "{key}": ')
    arguments = json_rule(schema, lenient=not tool.strict)
    return [f'{rule}: {opening} {rule}_arguments "}}"', f"{rule}_arguments: {arguments}"]


def _xml_rules(rule: str, tool: Function) -> list[str]:
    required, parts, rules = tool.parameters.get("required"), [], []
    for number, (name, schema) in enumerate(properties(tool.parameters).items()):
        opening = _literal(f"{PARAMETER}{name}>\n")
        is_required = isinstance(required, list) and name in required
        parts.append(f'({opening} {rule}_{number} "\\n"){"" if is_required else "?"}')
        rules.append(_xml_value(f"{rule}_{number}", schema, tool))
    opening = _literal(f"{FUNCTION}{tool.name}>\n")
    return [f"{rule}: {opening} {' '.join(parts)} {_literal(END_FUNCTION)}", *rules]


def _xml_value(rule: str, schema: Schema, tool: Function) -> str:
    """A value and its closing tag. Strings are written bare, and all else as JSON."""
    end = f"\n{END_PARAMETER}"
    if values := constants(schema):
        written = (value if isinstance(value, str) else json.dumps(value) for value in values)
        return f"{rule}: {' | '.join(_literal(each + end) for each in written)}"
    if "string" not in types_of(schema, tool.parameters):
        definitions: Schema = {
            key: tool.parameters[key] for key in ("$defs", "definitions") if key in tool.parameters
        }
        value = json_rule({**definitions, **schema}, lenient=not tool.strict)
        return f"{rule}: {rule}_json {_literal(end)}\n{rule}_json: {value}"
    return f"{rule}[lazy]: {_bare_string(schema, tool)} {_literal(END_PARAMETER)}"


def _bare_string(schema: Schema, tool: Function) -> str:
    unmet = schema.keys() - _STRING_KEYWORDS
    if schema.get("anyOf") == [{"type": "string"}, {"type": "null"}]:  # How Pydantic writes `str | None`.
        unmet -= {"anyOf"}
    if tool.strict and unmet:
        problem = f"in this model's format, a strict string parameter cannot have '{min(unmet)}'"
        raise bad_field("tools", problem, "unsupported_parameter")
    least, most = (n if isinstance(n := schema.get(key), int) else None for key in ("minLength", "maxLength"))
    least, pattern = least or 0, schema.get("pattern")
    # The closing tag must not come too soon. Saying just that, by negation, is too costly beside a count.
    # So no `<` is allowed until the value could end.
    if isinstance(pattern, str) and tool.strict:
        before, after = "" if pattern.startswith("^") else _ANY, "" if pattern.endswith("$") else _ANY
        found = regex_to_lark(pattern.removeprefix("^").removesuffix("$"), "dw")
        return f'(/[^<]{{{least},{"" if most is None else most}}}/ & ({before} /{found}/ {after})) "\\n"'
    start = f"[^<]{{{least - 1}}}[^<\\n]" if least else ""
    return f"/{start}(?s:.{{0,{'' if most is None else most - least}}})\\n?/"


def _nested(grammar: str) -> str:
    return f"%lark {{\n{grammar}\n}}"


def _literal(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
