"""A schema's numbers are enforced exactly. Inside a Lark grammar, one that would be rounded is refused."""

import json
import math

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from relay.front.prompt.served_model import ServedModel
from relay.gateway.errors import ApiError
from relay.grammar.spec import Grammar
from tests.gateway.conversations import CHECKPOINT, allows, parse

MODEL = ServedModel(CHECKPOINT)
ID = 1234567890123456789


def grammar_for(**fields) -> Grammar | None:
    try:
        return parse(MODEL, **fields).prompts[0].job.sampling.grammar
    except ApiError as refusal:
        assert refusal.status == 400
        return None


def in_a_grammar(schema: dict) -> Grammar | None:
    return grammar_for(guided_grammar=f"start: %json {json.dumps(schema)}")


@settings(max_examples=300, deadline=None)
@given(st.integers(-(2**65), 2**65) | st.floats(allow_nan=False, allow_infinity=False) | st.floats(0, 1e9))
@example(ID)
@example(971031133.6750821)
def test_a_constant_is_written_exactly(number):
    grammar, in_lark = grammar_for(guided_json={"const": [number]}), in_a_grammar({"const": [number]})
    other = (
        number + 1 if isinstance(number, int) else math.nextafter(number, -math.copysign(1, number) * 1e308)
    )

    assert allows(MODEL, grammar, json.dumps([number])) and not allows(MODEL, grammar, json.dumps([other]))
    assert not in_lark or not allows(MODEL, in_lark, json.dumps([other]))


@pytest.mark.parametrize("bound", [2**53 - 1, 2**53, 2**53 + 3, 10**18, ID, 2**63 - 1, 2**63, 2**64 - 1])
@pytest.mark.parametrize(
    ("keyword", "step", "is_exclusive"),
    [("minimum", 1, 0), ("maximum", -1, 0), ("exclusiveMinimum", 1, 1), ("exclusiveMaximum", -1, 1)],
)
@pytest.mark.parametrize("sign", [1, -1])
def test_a_bound_is_kept_exactly(bound, keyword, step, is_exclusive, sign):
    nearest, schema = sign * bound + step * is_exclusive, {"type": "integer", keyword: sign * bound}
    for grammar in (grammar_for(guided_json=schema), *filter(None, [in_a_grammar(schema)])):
        assert allows(MODEL, grammar, str(nearest)) and not allows(MODEL, grammar, str(nearest - step))


def test_ordinary_numbers_and_those_that_bind_nothing_are_accepted():
    fields = {
        "const": {"type": "integer", "minimum": 0, "maximum": 2**63 - 1, "default": ID},
        "ratio": {"enum": [0.1, 3.141592653589793, 1e-7, 10**18, True], "description": f"%json {ID}"},
    }
    assert in_a_grammar({"type": "object", "properties": fields})


def test_a_schema_inside_a_grammar_is_refused_if_it_would_be_rounded():
    assert not grammar_for(guided_grammar=f'start: "#" id\nid: %json\n {{"enum": [{ID}]}}')


@pytest.mark.parametrize("is_strict", [False, True])
def test_a_tool_is_held_to_a_number_that_a_double_would_round(is_strict):
    schema = {"properties": {"id": {"enum": [ID]}}, "required": ["id"]}
    tools = [{"function": {"name": "f", "parameters": schema, "strict": is_strict}}]
    call = f'<tool_call>\n{{"name": "f", "arguments": {{"id": {ID}}}}}\n</tool_call>'

    grammar = grammar_for(tools=tools, tool_choice="required")

    assert allows(MODEL, grammar, call) and not allows(MODEL, grammar, call.replace(str(ID), str(ID + 1)))


@pytest.mark.parametrize("whole", [-7, -1, 0, 1, 10])
@pytest.mark.parametrize("other", ["minimum", "exclusiveMinimum", "maximum", "exclusiveMaximum"])
def test_an_excluded_whole_number_is_not_allowed_however_near_the_other_bound(whole, other):
    excluded, inwards = ("exclusiveMaximum", -1) if "inimum" in other else ("exclusiveMinimum", 1)
    number = {"type": "number", excluded: whole, other: whole + inwards / 2}
    grammar = grammar_for(guided_json={"type": "object", "properties": {"const": number}})

    assert grammar and allows(MODEL, grammar, f'{{"const": {whole + inwards / 4}}}')
    for spelling in (whole, float(whole), *["-0"] * (not whole)):
        assert not allows(MODEL, grammar, f'{{"const": {spelling}}}')
