"""A schema's numbers are enforced exactly, or the schema is refused."""

import json

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import ApiError
from tests.gateway.conversations import CHECKPOINT, allows, parse

MODEL = ServedModel(CHECKPOINT)
ID = 1234567890123456789


def grammar_for(**fields) -> str | None:
    try:
        return parse(MODEL, **fields).prompts[0].job.sampling.grammar.lark
    except ApiError as refusal:
        assert refusal.status == 400
        return None


@settings(max_examples=300, deadline=None)
@given(st.integers(-(2**65), 2**65) | st.floats(allow_nan=False, allow_infinity=False) | st.floats(0, 1e9))
@example(ID)
@example(971031133.6750821)
def test_a_constant_is_written_exactly_or_refused(number):
    if grammar := grammar_for(guided_json={"const": [number]}):
        assert json.loads(MODEL.grammars.matcher(grammar).compute_ff_bytes()) == [number]


@pytest.mark.parametrize("bound", [2**53 - 1, 2**53, 2**53 + 3, 10**18, ID, 2**63 - 1, 2**63, 2**64 - 1])
@pytest.mark.parametrize(
    ("keyword", "step", "is_exclusive"),
    [("minimum", 1, 0), ("maximum", -1, 0), ("exclusiveMinimum", 1, 1), ("exclusiveMaximum", -1, 1)],
)
@pytest.mark.parametrize("sign", [1, -1])
def test_a_bound_is_kept_exactly_or_refused(bound, keyword, step, is_exclusive, sign):
    nearest = sign * bound + step * is_exclusive
    if grammar := grammar_for(guided_json={"type": "integer", keyword: sign * bound}):
        assert allows(MODEL, grammar, str(nearest)) and not allows(MODEL, grammar, str(nearest - step))


def test_ordinary_numbers_and_those_that_bind_nothing_are_accepted():
    fields = {
        "const": {"type": "integer", "minimum": 0, "maximum": 2**63 - 1, "default": ID},
        "ratio": {"enum": [0.1, 3.141592653589793, 1e-7, 10**18, True], "description": f"%json {ID}"},
    }
    assert grammar_for(guided_json={"type": "object", "properties": fields})


def test_a_schema_inside_a_grammar_is_refused_too():
    assert not grammar_for(guided_grammar=f'start: "#" id\nid: %json\n {{"enum": [{ID}]}}')


def test_a_strict_tool_is_refused_and_any_other_is_not_held_to_a_rounded_number():
    tool = {"name": "f", "parameters": {"properties": {"id": {"enum": [ID]}}, "required": ["id"]}}
    call = f'<tool_call>\n{{"name": "f", "arguments": {{"id": {ID}}}}}\n</tool_call>'

    assert not grammar_for(tools=[{"function": tool | {"strict": True}}], tool_choice="required")
    assert allows(MODEL, grammar_for(tools=[{"function": tool}], tool_choice="required"), call)


@pytest.mark.parametrize("whole", [-7, -1, 0, 1, 10])
@pytest.mark.parametrize("other", ["minimum", "exclusiveMinimum", "maximum", "exclusiveMaximum"])
def test_an_excluded_whole_number_is_not_allowed_however_near_the_other_bound(whole, other):
    excluded, inwards = ("exclusiveMaximum", -1) if "inimum" in other else ("exclusiveMinimum", 1)
    number = {"type": "number", excluded: whole, other: whole + inwards / 2}
    grammar = grammar_for(guided_json={"type": "object", "properties": {"const": number}})

    assert grammar and allows(MODEL, grammar, f'{{"const": {whole + inwards / 4}}}')
    for spelling in (whole, float(whole), *["-0"] * (not whole)):
        assert not allows(MODEL, grammar, f'{{"const": {spelling}}}')
