"""Structured output: from the many fields that ask for it to one grammar, which the last stage enforces."""

from collections.abc import Iterator
from typing import NamedTuple

import pydantic_core

from relay.front.body.bodies import GenerationBody, JsonObject, StructuredOutputs
from relay.front.gbnf.lark import to_lark
from relay.front.gbnf.syntax import is_gbnf
from relay.front.tools.schemas import held_schema
from relay.gateway.errors import bad_field
from relay.grammar import forms
from relay.grammar.lark.grammars import choice_grammar, regex_grammar
from relay.grammar.spec import Grammar

_ANY_OBJECT: JsonObject = {"type": "object"}


class OutputConstraint(NamedTuple):
    field: str  # To blame if the grammar is bad.
    grammar: Grammar
    answer: forms.Answer | None = None  # If the answer is JSON.

    @property
    def schema(self) -> bytes | None:
        """A finished answer is checked against this."""
        return self.answer.schema if self.answer else None

    @property
    def is_any_object(self) -> bool:
        return self.schema == forms.schema_text(_ANY_OBJECT)


# The fields of vLLM's older versions and of llama.cpp, each with its name in `structured_outputs`.
_SYNONYMS = {
    "guided_json": "json",
    "guided_regex": "regex",
    "guided_choice": "choice",
    "guided_grammar": "grammar",
    "json_schema": "json",
    "grammar": "grammar",
}


def constraint_of(body: GenerationBody) -> OutputConstraint | None:
    asked = [*_in_response_format(body)]
    if body.structured_outputs:
        asked += _in_structured_outputs(body.structured_outputs, "structured_outputs")
    for field, name in _SYNONYMS.items():
        if (value := getattr(body, field)) not in (None, ""):
            asked += _in_structured_outputs(StructuredOutputs.of({name: value}), field)
    if len(asked) > 1:
        raise bad_field(asked[1].field, "a request may constrain its output in only one way")
    if not asked:
        return None
    if answer := asked[0].answer:
        return asked[0]._replace(grammar=Grammar(forms.encode(forms.Form(answer, steers=body.steer))))
    return asked[0]


def _in_response_format(body: GenerationBody) -> Iterator[OutputConstraint]:
    if (form := body.response_format) is None or form.type == "text":
        return
    if form.type == "json_schema" and form.json_schema is None:
        raise bad_field("response_format", "its field 'json_schema' is required")
    schema = form.json_schema.definition if form.json_schema else form.definition
    is_strict = bool(form.json_schema and form.json_schema.strict)
    yield _json("response_format", _ANY_OBJECT if schema is None else schema, is_strict=is_strict)


def _in_structured_outputs(asked: StructuredOutputs, field: str) -> Iterator[OutputConstraint]:
    if asked.json_schema is not None:
        yield _json(field, _schema(asked.json_schema, field))
    if asked.json_object:
        yield _json(field, _ANY_OBJECT)
    if asked.regex is not None:
        yield OutputConstraint(field, Grammar(lark=regex_grammar(asked.regex)))
    if asked.choice is not None:
        yield OutputConstraint(field, Grammar(lark=choice_grammar(asked.choice)))
    if asked.grammar is not None:
        yield OutputConstraint(field, Grammar(lark=_lark(asked.grammar, field)))


def _json(field: str, schema: JsonObject, *, is_strict: bool = False) -> OutputConstraint:
    answer = forms.Answer(held_schema(schema, field, "its schema"), is_strict)
    return OutputConstraint(field, Grammar(), answer)


def _schema(given: JsonObject | str, field: str) -> JsonObject:
    try:
        schema = pydantic_core.from_json(given) if isinstance(given, str) else given
    except ValueError as error:
        raise bad_field(field, f"the schema is not JSON: {error}") from None
    if not isinstance(schema, dict):
        raise bad_field(field, "the schema must be a JSON object")
    return schema


def _lark(grammar: str, field: str) -> str:
    try:
        return to_lark(grammar) if is_gbnf(grammar) else grammar
    except (ValueError, OverflowError, RecursionError) as error:
        raise bad_field(field, f"this is neither Lark nor GBNF: {error}") from None
