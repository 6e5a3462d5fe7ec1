"""Grammars, in llguidance's Lark, that make a model call tools in its own format with valid arguments."""

import json
import math
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any

from llguidance import LLMatcher, regex_to_lark

from relay.gateway.api.bodies import Function
from relay.gateway.api.tools import lenient
from relay.gateway.api.tools.checks import flaw_in_schema
from relay.gateway.errors import ApiError, bad_field
from relay.grammar.calls.formats import (
    AFTER_BARE_NAME,
    BARE_NAME,
    BEFORE_BARE_NAME,
    MARKS,
    PYTHON_TAG,
    PYTHON_WORDS,
    START_OVER,
    THOUGHTS,
    CallFormat,
    Marks,
    Reasoning,
    around_thought,
)
from relay.grammar.calls.parameters import (
    MAX_DEPTH,
    MAX_VARIANTS,
    NOTES,
    Schema,
    constants,
    takes_anything,
    types_of,
    variants,
)
from relay.grammar.lark.grammars import MAX_GRAMMAR_BYTES, json_rule
from relay.grammar.lark.schema_numbers import subschemas
from relay.grammar.lark.schema_rules import MAX_RULES_BYTES, MAX_SPELLED, MAX_UNORDERED, Spellings, each_once

_ANY = "/(?s:.*)/"
_SPACES = r"/[ \t\r\n]*/"
_REGEX_PART = re.compile(r"\\.|\[(?:\\.|[^\]\\])*+\]|.", re.DOTALL)
_WORDS = {None: "null", True: "boolean", False: "boolean"}
_BARE_TYPES = {
    "integer": "/-?(0|[1-9][0-9]*)/",
    "number": r"/-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?/",
    "array": r"/\[(?s:.*)\]/",
    "object": r"/\{(?s:.*)\}/",
}
_PARAMETER_NAME = '/[^\\n<>"]+/'
# What a grammar for an XML string can honour, or need not.
_STRING_KEYWORDS = {"type", "minLength", "maxLength", "pattern", *NOTES}
# Likewise for a list of XML parameters, which never has any but those that are declared.
_OBJECT_KEYWORDS = {"type", "additionalProperties", "unevaluatedProperties", "$defs", "definitions", *NOTES}
# With any of these left over, a call may need a parameter that none of its schema's `variants` names.
_NAMING_KEYWORDS = {"if", "not", "dependencies", "dependentRequired", "dependentSchemas", "minProperties"}
_NAMING_KEYWORDS |= {"$ref", "$dynamicRef", "allOf", "anyOf", "oneOf"}
_DEFINITIONS = ("$defs", "definitions")
# Subschemas, in several tools that are not strict. Twice as many may not compile in the time allowed.
MAX_GUIDED = 300


class _Spelled(Function):
    """A tool, with the spellings for which its grammar has room beside the others'."""

    spellings: Spellings


def forced_calls(
    form: CallFormat, tools: Sequence[Function], *, one: bool, instead: str | None = None
) -> str:
    """Calls and nothing else; or what a grammar `instead` allows, and then no call is forced."""
    marks, other = MARKS[form], f" | instead\ninstead: {_nested(instead)}" if instead else ""
    calls = f"{_literal(marks.begin + marks.call)} call {'' if one else _more(marks)} {_literal(marks.end)}"
    return f"start: {calls}{other}\n{_call_rules(form, tools, is_forced=instead is None)}"


def optional_calls(form: CallFormat, tools: Sequence[Function], *, bars_others: bool = False) -> str:
    """Any text, but a call is valid from its *lead* on: the text that shows it to be no prose or answer.

    Only a strict tool's arguments are guided. A grammar takes parameters in one order, which any other
    tool need not keep. It `bars_others` if the model sees tools that it may not call.
    """
    marks, is_whole_reply = MARKS[form], form is CallFormat.BARE_JSON
    leads = _bare_leads(tools, bars_others) if is_whole_reply else _marked_leads(form, tools, bars_others)
    rests: dict[str, list[str]] = {}
    for lead, rest in leads:
        rests.setdefault(lead, []).append(rest)
    lazy = "".join(f"lead_{number}[lazy]: {lead}\n" for number, lead in enumerate(rests))
    call = " | ".join(f"lead_{number} ({' | '.join(each)})" for number, each in enumerate(rests.values()))
    others = "" if marks.call else f"{_more(marks)} {_literal(marks.end)}"
    start = f"{call} | {_ANY}" if is_whole_reply else f"(({call}) {others})* {_ANY}"
    return f"start: {start}\n{lazy}{_call_rules(form, tools, is_forced=False)}"


def _bare_leads(tools: Sequence[Function], bars_others: bool) -> Iterator[tuple[str, str]]:
    """Each with what must follow it. An answer may have a name too, so only `"parameters"` shows a call.

    By then it is too late to guide the name. So after a barred call the model starts over.
    """

    def lead(name: str) -> str:
        return f"{_literal(PYTHON_TAG)}? /{BEFORE_BARE_NAME}/ {name} /{AFTER_BARE_NAME}/"

    names = [_literal(tool.name) for tool in tools]
    yield from ((lead(name), f"tool_{number}") for number, name in enumerate(names))
    if bars_others:
        rest = f'": " {json_rule({"type": "object"})} {_literal(START_OVER)} call'
        yield lead(f"(/{BARE_NAME}/ & ~({' | '.join(names)}))"), rest


def _marked_leads(
    form: CallFormat, tools: Sequence[Function], bars_others: bool
) -> Iterator[tuple[str, str]]:
    """Each with what must follow it. The last mark of a call's opening is a lead once a tool's name follows.

    The whole opening is one by itself, so that the name is guided too, where some tools are barred. In JSON
    it always is, from its brace on: no prose has a tag and a brace together by chance.
    """
    marks, before = MARKS[form], _before_name(form)
    whole = _spaced(*(marks.call or marks.begin).replace("\n", "\0\n\0").split("\0"), *before[:1])
    last = _spaced(*(marks.call.split()[-1:] or [*marks.begin.rpartition("]")]), *before, "")
    unwritten = _spaced("", *before[1:]) if before else ""
    names = ["".join(_head(tool, form)).removeprefix("".join(before)) for tool in tools]
    for number, name in enumerate(names):
        first = min((each for each in names if name.startswith(each)), key=len)  # A lead ends at once.
        rest = f"tool_{number} {_literal(marks.end_call)}"
        yield f"{_ANY} {last} {_literal(first)}", f"{_literal(name[len(first) :])} {rest}"
        if bars_others or before:
            yield f"{_ANY} {whole}", f"{unwritten} {_literal(name)} {rest}"


def _spaced(*pieces: str) -> str:
    """With any white space between them, as the parser takes it."""
    return f" {_SPACES} ".join(_literal(each.strip(" ")) for each in pieces)


def _before_name(form: CallFormat) -> list[str]:
    return ["{", '"name"', ": ", '"'] if MARKS[form].named is None else []


def _head(tool: Function, form: CallFormat) -> list[str]:
    """The lexemes of a call after its opening, until it is certain to be one of this tool."""
    marks = MARKS[form]
    if marks.named is not None:
        return [marks.namespace + tool.name + (marks.named if marks.parameter else "")]
    # In JSON's own lexemes. The lexer never backs up, so a longer one would shut out a document.
    named = ["{", '"name"', ": ", _literal(tool.name)]
    return [*named, ", ", '"parameters"'] if form is CallFormat.BARE_JSON else named


def as_answer(grammar: str, reasoning: Reasoning) -> str:
    opening = THOUGHTS[reasoning].answer if reasoning in THOUGHTS else ""
    return f"start: {_literal(opening)} rest\nrest: {_nested(grammar)}" if opening else grammar


def after_reasoning(grammar: str, reasoning: Reasoning, form: CallFormat = CallFormat.TAGGED_JSON) -> str:
    """The model may think freely first."""
    if not (marks := THOUGHTS.get(reasoning)):
        return grammar
    before, after = around_thought(marks, form)
    thinking = f"thought {_literal(after)}"
    start = f"{thinking} rest"
    if marks.begin:  # Lazy, or a grammar that begins with any text would take the thought for that.
        start = f"(opening {thinking})? rest\nopening[lazy]: {_literal(before + marks.begin)}"
    return f"start: {start}\nthought[lazy]: {_ANY} {_literal(marks.end)}\nrest: {_nested(grammar)}"


def _more(marks: Marks) -> str:
    return "" if marks.between is None else f"({_literal(marks.between + marks.call)} call)*"


def _call_rules(form: CallFormat, tools: Sequence[Function], *, is_forced: bool) -> str:
    """Defines `call`: all of one call after its opening. `tool_0` and so on are what follows each `_head`.

    The longer that is, the fewer spellings it allows. If it is still too long, it guides only what it must.
    """

    def rules(spellings: Spellings, *, guides_all: bool = is_forced) -> Iterator[str]:
        spelled = [_Spelled.model_construct(**dict(each), spellings=spellings) for each in tools]
        return _each_rule(form, spelled, is_forced, guides_all=guides_all)

    guided = [tool.parameters for tool in tools if tool.strict or is_forced]
    is_few = sum(1 for _ in subschemas(guided)) <= MAX_SPELLED
    return (
        (_rules_within(MAX_RULES_BYTES, rules(Spellings.ALL)) if is_few else None)
        or _rules_within(MAX_GRAMMAR_BYTES // 2, rules(Spellings.NUMBERS))
        or _rules_within(MAX_GRAMMAR_BYTES, rules(Spellings.USUAL))
        or "\n".join(rules(Spellings.USUAL, guides_all=False))
    )


def _rules_within(most_bytes: int, rules: Iterable[str]) -> str | None:
    taken: list[str] = []
    for rule in rules:
        taken.append(rule)
        if (most_bytes := most_bytes - len(rule.encode()) - 1) < 0:
            return None
    return "\n".join(taken)


def _each_rule(
    form: CallFormat, tools: Sequence[_Spelled], is_forced: bool, *, guides_all: bool
) -> Iterator[str]:
    names = [f"tool_{number}" for number in range(len(tools))]
    heads = (" ".join(map(_literal, _head(tool, form))) for tool in tools)
    yield f"call: ({' | '.join(map('{} {}'.format, heads, names))}) {_literal(MARKS[form].end_call)}"
    room = MAX_GUIDED if len(tools) > 1 else math.inf
    for name, tool in zip(names, tools, strict=True):
        # Where no check can follow, the grammar holds a forced call to its schema, or has it refused.
        if tool.strict or (is_forced and flaw_in_schema(tool.parameters)):
            yield from _guided_rules(name, tool, form)
        elif guides_all and (size := sum(1 for _ in subschemas(tool.parameters))) <= room:
            yield from _rules_if_possible(name, _without_notes(tool), form) or _free_rules(name, tool, form)
            room -= size
        else:
            yield from _free_rules(name, tool, form)


def _without_notes(tool: _Spelled) -> _Spelled:
    return tool.model_copy(update={"parameters": lenient.without_notes(tool.parameters)})


def _guided_rules(rule: str, tool: _Spelled, form: CallFormat) -> list[str]:
    if MARKS[form].parameter:
        return _xml_rules(rule, tool, MARKS[form])
    return _json_rules(rule, tool, _arguments_schema(tool), form)


def _free_rules(rule: str, tool: _Spelled, form: CallFormat) -> list[str]:
    if MARKS[form].parameter:
        return _free_xml_rules(rule, MARKS[form])
    return _json_rules(rule, tool, {"type": "object"}, form)


def _rules_if_possible(rule: str, tool: _Spelled, form: CallFormat) -> list[str] | None:
    """For a tool that is not strict. What no grammar can express is left to the finished call's check."""
    with suppress(ApiError):
        rules = _guided_rules(rule, tool, form)
        if not LLMatcher.validate_grammar("\n".join([f"start: {rule}", *rules])):
            return rules
    return None


def _has_keyword(tool: _Spelled, keywords: set[str]) -> bool:
    return any(shape.others & keywords for shape in variants(tool.parameters, tool.parameters))


def _arguments_schema(tool: _Spelled) -> Schema:
    schema = {"type": "object", **tool.parameters}
    if not tool.strict and _has_keyword(tool, _NAMING_KEYWORDS):
        return schema
    if ("properties" in schema or not tool.parameters) and "additionalProperties" not in schema:
        return _closed(schema)  # Or a small model invents parameters without end.
    return schema


def _json_rules(rule: str, tool: _Spelled, schema: Schema, form: CallFormat) -> list[str]:
    if (named := MARKS[form].named) is None:
        parts = [": "] if form is CallFormat.BARE_JSON else [", ", '"arguments"', ": "]
        opening, closing = " ".join(map(_literal, parts)), '"}"'
    else:
        opening, closing = " /[0-9]{1,4}/ ".join(map(_literal, named.split("#"))), ""
    arguments = _json_rule(schema, tool)
    return [f"{rule}: {opening} {rule}_arguments {closing}", f"{rule}_arguments: {arguments}"]


def _closed(schema: dict[str, Any]) -> dict[str, Any]:
    """With no parameters but those that it names, itself or in any schema that it combines."""
    own = schema.get("properties", {})
    if not isinstance(own, dict):
        return schema
    names = (name for each in variants(schema, schema) for name in (*each.properties, *sorted(each.required)))
    others: dict[str, Schema] = {name: {} for name in names if name not in own}
    return schema | ({"properties": own | others} if others else {}) | {"additionalProperties": False}


def _json_rule(schema: Schema, tool: _Spelled) -> str:
    if tool.strict:
        return json_rule(schema, spellings=tool.spellings)
    kept = lenient.without_misread_keywords(schema)
    if not (lenient.compiles(kept) or flaw_in_schema(tool.parameters)):
        kept = lenient.enforceable_part(kept)
    return json_rule(kept, lenient=True, spellings=tool.spellings)


def _xml_rules(rule: str, tool: _Spelled, marks: Marks) -> list[str]:
    assert marks.parameter
    (before, between, _, then), shapes = marks.parameter, variants(tool.parameters, tool.parameters)
    takes_others = not tool.strict and _may_have_unnamed_parameters(tool)
    if len(shapes) > MAX_VARIANTS:
        if tool.strict or flaw_in_schema(tool.parameters):
            problem = f"in this model's format, arguments may have {MAX_VARIANTS} shapes at most"
            raise bad_field("tools", problem)
        shapes, takes_others = variants(tool.parameters, tool.parameters, MAX_DEPTH), True  # Its own alone.
    options: list[str] = []
    rules: list[str] = []
    for shape in shapes:
        if tool.strict and (unmet := shape.others - _OBJECT_KEYWORDS):
            problem = f"in this model's format, a strict tool's parameters cannot have '{min(unmet)}'"
            raise bad_field("tools", problem, "unsupported_parameter")
        undeclared = {name: {"type": "string"} for name in sorted(shape.required - shape.properties.keys())}
        members, other = [], ""
        for name, schema in (shape.properties | undeclared).items():
            value = f"{rule}_{len(rules)}"
            members.append(
                (f"{_literal(before + name + between)} {value} {_literal(then)}", name in shape.required)
            )
            rules.append(_xml_value(value, schema, tool, marks))
        if takes_others:
            other = f"{rule}_{len(rules)} {_literal(then)}"
            rules.append(_other_parameter(f"{rule}_{len(rules)}", [*shape.properties, *undeclared], marks))
        options.append(option := f"{rule}_{len(rules)}")
        rules.append(f"{option}: {_xml_list(option, members, other, tool)}")
    return [f"{rule}: {' | '.join(options)}", *rules]


def _xml_list(rule: str, members: list[tuple[str, bool]], other: str, tool: _Spelled) -> str:
    """Each member comes with whether it is required. Any number of an `other` may follow those that are."""
    is_fixed = not other or all(is_required for _, is_required in members)
    if is_fixed or tool.spellings is not Spellings.ALL or len(members) > MAX_UNORDERED:
        parts = (f"({member}){'?' * (not is_required)}" for member, is_required in members)
        return " ".join(['""', *parts, f"({other})*" * bool(other)])
    options, is_ready = each_once(members, rest := f"{rule}_rest")
    return f'{rest}::0\n{rest}::_: {options} | "" %if {is_ready} | {other} {rest}::_ %if {is_ready}'


def _may_have_unnamed_parameters(tool: _Spelled) -> bool:
    if "additionalProperties" not in tool.parameters:
        return _has_keyword(tool, {"patternProperties", *_NAMING_KEYWORDS})
    return tool.parameters["additionalProperties"] is not False or _has_keyword(tool, {"patternProperties"})


def _other_parameter(rule: str, names: list[str], marks: Marks) -> str:
    """One with none of these names. It is a single lexeme, since the lexer never backs up."""
    assert marks.parameter
    before, between, after, _ = marks.parameter
    name = " & ".join([_PARAMETER_NAME, *(f"~{_literal(each)}" for each in names)])
    return f"{rule}[lazy]: {_literal(before)} ({name}) {_literal(between)} {_ANY} {_literal(after.strip())}"


def _free_xml_rules(rule: str, marks: Marks) -> list[str]:
    assert marks.parameter
    before, between, after, then = marks.parameter
    parameter = f"{_literal(before)} {_PARAMETER_NAME} {_literal(between)} {rule}_value {_literal(then)}"
    value = f"{rule}_value[lazy]: {_ANY} {_literal(after.strip())}"
    return [f"{rule}: ({parameter})*", value]


def _xml_value(rule: str, schema: Schema, tool: _Spelled, marks: Marks) -> str:
    """A value and its closing tag. Strings are written bare, and all else as JSON, or in Python's words."""
    assert marks.parameter
    end, types = marks.parameter[2], types_of(schema, tool.parameters)
    if values := constants(schema):
        written = dict.fromkeys(each for value in values for each in _spellings(value, marks))
        return f"{rule}: {' | '.join(_literal(each + end) for each in written)}"
    if takes_anything(schema, tool.parameters):
        return f"{rule}[lazy]: {_ANY} {_literal(end.strip())}"
    words = [word for each, kind in _WORDS.items() if kind in types for word in _spellings(each, marks)]
    if "string" not in types:
        value = _json_rule(_standing_alone(schema, tool.parameters), tool)
        words = [word for word in words if word in PYTHON_WORDS]
        options = " | ".join([f"{rule}_json", *map(_literal, words)])
        return f"{rule}: ({options}) {_literal(end)}\n{rule}_json: {value}"
    # All in one lexeme, since the lexer never backs up. The check holds these to any limits of their own.
    others = [*map(_literal, words), *(regex for kind, regex in _BARE_TYPES.items() if kind in types)]
    newline = _literal(end.removesuffix(end.strip()))
    options = " | ".join([_bare_string(schema, tool, end), *(f"{each} {newline}" for each in others)])
    return f"{rule}[lazy]: ({options}) {_literal(end.strip())}"


def _spellings(value: object, marks: Marks) -> list[str]:
    if isinstance(value, str):
        return [value]
    written = json.dumps(value)
    if isinstance(value, int | float) and not isinstance(value, bool):
        is_whole = value % 1 == 0 and abs(value) < 2**53
        return [written, *([str(int(value)), str(float(value))] if is_whole else [])]
    words = [word for word, meant in PYTHON_WORDS.items() if meant == written and marks.has_python_words]
    return [*dict.fromkeys([written, json.dumps(value, ensure_ascii=False), *words])]


def _standing_alone(schema: Schema, root: Schema) -> Schema:
    """A parameter's schema, with all of its tool's that a `$ref` may point to."""
    definitions = {key: root[key] for key in _DEFINITIONS if key in root}
    alone = {**definitions, **schema}
    if _repointed(alone) == alone:
        return alone
    whole = {key: value for key, value in root.items() if key not in ("$id", "$schema", *_DEFINITIONS)}
    return {**_repointed(alone), "x-tool": _repointed(whole)}


def _repointed(schema: Any) -> Any:
    """Each `$ref` into the tool's schema, but for its definitions, points into the copy under `x-tool`."""
    if isinstance(schema, list):
        return [_repointed(each) for each in schema]
    if not isinstance(schema, dict):
        return schema
    moved = {key: _repointed(each) for key, each in schema.items()}
    if isinstance(reference := schema.get("$ref"), str):
        start, *steps = reference.split("/")
        if start == "#" and not (steps and steps[0] in _DEFINITIONS):
            moved["$ref"] = "/".join(["#", "x-tool", *steps])
    return moved


def _bare_string(schema: Schema, tool: _Spelled, end: str) -> str:
    unmet = schema.keys() - _STRING_KEYWORDS
    if schema.get("anyOf") == [{"type": "string"}, {"type": "null"}]:  # How Pydantic writes `str | None`.
        unmet -= {"anyOf"}
    if tool.strict and unmet:
        problem = f"in this model's format, a strict string parameter cannot have '{min(unmet)}'"
        raise bad_field("tools", problem, "unsupported_parameter")
    least, most = (n if isinstance(n := schema.get(key), int) else None for key in ("minLength", "maxLength"))
    least, pattern = least or 0, schema.get("pattern")
    tag, newline = _literal(end.strip()), end.removesuffix(end.strip())
    if isinstance(pattern, str) and tool.strict:
        found = regex_to_lark(_whole_match(pattern), "dw")
        length = f"/(?s:.{{{least},{'' if most is None else most}}})/"
        return f"({length} & /{found}/ & ~({_ANY} {tag} {_ANY})) {_literal(newline)}"
    value = f"/(?s:.{{{least},{'' if most is None else most}}})/ {_literal(newline)}{'?' * (not least)}"
    return f"(({value}) & ~({_ANY} {tag} {_ANY}))" if least else value


def _whole_match(pattern: str) -> str:
    """A regex for the texts in which the pattern is found. Each of its branches has its own anchors."""
    branches: list[list[str]] = [[]]
    depth = 0
    for part in _REGEX_PART.findall(pattern):
        depth += (part == "(") - (part == ")")
        if part == "|" and not depth:
            branches.append([])
        else:
            branches[-1].append(part)
    for parts in branches:
        parts[:] = parts[1:] if parts[:1] == ["^"] else ["(?s:.*)", *parts]
        parts[:] = parts[:-1] if parts[-1:] == ["$"] else [*parts, "(?s:.*)"]
    return "|".join(map("".join, branches))


def _nested(grammar: str) -> str:
    return f"%lark {{\n{grammar}\n}}"


def _literal(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
