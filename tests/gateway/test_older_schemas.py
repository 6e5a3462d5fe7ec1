"""A schema in an older draft's words, or with JavaScript's patterns, is served, and all of it is enforced."""

import json
import math

import pytest

from relay.front.tools.checks import flaw_under_schema, schema_question
from relay.front.tools.schemas import held_schema
from relay.gateway.errors import ApiError
from relay.grammar.schema import Schema
from relay.grammar.states import read

TUPLE, OPEN_BOUND = {"items": [{}]}, {"minimum": 0, "exclusiveMinimum": True}


def is_delivered(schema: dict, value: object) -> bool:
    held, text = held_schema(schema, "response_format", "its schema"), json.dumps(value)
    state = read(Schema(held, keeps_order=False).start(), text.encode())
    return bool(state and state.may_end) and not flaw_under_schema(schema_question(text, held))


@pytest.mark.parametrize(
    ("schema", "valid", "invalid"),
    [
        ({"pattern": r"^[\w-.]+@[+-\d]$"}, "a-b.c@-", "a,b@,"),
        ({"pattern": r"^[a-c\s-[]{2}$"}, "b[", "dd"),
        ({"pattern": "^{[a-z]{2}}$"}, "{ab}", "{a}"),
        ({"pattern": "^a[^]b$"}, "a\nb", "ab"),
        ({"patternProperties": {r"^[\w-.]$": False}}, {",": 1}, {"-": 1}),
        ({"properties": {"a": {"required": True}, "b": {"required": False}}}, {"a": 1}, {"b": 1}),
        ({"properties": {"a": {"required": True, "properties": {"b": {"required": True}}}}}, {"a": 1}, {}),
        ({"required": ["a", "a"]}, {"a": 1}, {}),
        ({"type": "integer", **OPEN_BOUND}, 12.0, 0),
        ({"$schema": "http://json-schema.org/draft-04/schema#", **OPEN_BOUND}, 1, 0),
    ],
)
def test_it_means_what_its_writer_meant(schema, valid, invalid):
    assert is_delivered(schema, valid) and not is_delivered(schema, invalid)


@pytest.mark.parametrize("older", [TUPLE, OPEN_BOUND])
@pytest.mark.parametrize(
    ("newer", "valid", "invalid"),
    [
        ({"contains": {"const": 1}}, [1], [2]),
        ({"if": {"minimum": 0}, "then": {"maximum": 0}}, 0, 1),
        ({"propertyNames": {"maxLength": 1}}, {"a": 1}, {"ab": 1}),
        ({"dependentRequired": {"a": ["b"]}}, {"b": 1}, {"a": 1}),
        ({"unevaluatedProperties": False}, {}, {"a": 1}),
    ],
)
def test_one_older_keyword_does_not_switch_off_the_newer_ones(older, newer, valid, invalid):
    schema = {"properties": {"old": older, "new": newer}}

    assert is_delivered(schema, {"new": valid}) and not is_delivered(schema, {"new": invalid})


def test_a_schema_that_no_one_draft_would_check_whole_is_refused():
    with pytest.raises(ApiError, match="its schema is invalid"):
        is_delivered({"properties": {"old": TUPLE, "new": {"not": {"prefixItems": [False]}}}}, {})


@pytest.mark.parametrize(
    ("draft", "newer", "valid", "invalid"),
    [
        ("07", {"dependentRequired": {"a": ["b"]}}, {"b": 1}, {"a": 1}),
        ("06", {"if": {"minimum": 0}, "then": {"maximum": 0}}, 0, 1),
        ("04", {"contains": OPEN_BOUND}, [1], [0]),
    ],
)
def test_naming_an_older_draft_does_not_switch_off_a_newer_keyword(draft, newer, valid, invalid):
    schema = {"$schema": f"http://json-schema.org/draft-{draft}/schema#", **newer}

    assert is_delivered(schema, valid) and not is_delivered(schema, invalid)


def test_a_bound_of_infinity_is_none():
    schema = {"minimum": 1, "maximum": math.inf, "exclusiveMinimum": -math.inf}

    assert is_delivered(schema, 1) and not is_delivered(schema, 0)


@pytest.mark.parametrize(
    ("draft", "older", "valid", "invalid"),
    [
        ("07", {"$id": "#/properties/a", "type": "string"}, "a", 1),
        ("04", {"allOf": [{"$ref": "#s"}], "definitions": {"s": {"id": "#s", "const": "a"}}}, "a", "b"),
        ("07", {"items": [{"minimum": 1}], "prefixItems": [{"maximum": 1}]}, [1, 5], [0]),
        ("07", {"items": [{}], "additionalItems": False}, [1], [1, 1]),
        ("07", {"dependencies": {"a": ["b"]}}, {"b": 1}, {"a": 1}),
        ("07", {"$ref": "#/definitions/text", "maxLength": 2}, "hello", 1),
    ],
)
def test_nor_does_a_newer_keyword_switch_off_the_named_draft(draft, older, valid, invalid):
    schema = {"$schema": f"http://json-schema.org/draft-{draft}/schema#", "unevaluatedProperties": False}
    schema |= {"properties": {"a": older}, "definitions": {"text": {"type": "string"}}}

    assert is_delivered(schema, {"a": valid})
    assert not is_delivered(schema, {"a": invalid}) and not is_delivered(schema, {"b": 1})


@pytest.mark.parametrize(
    "part",
    [
        {"oneOf": [{"type": "string", "nullable": True}, {"type": "null"}]},
        {"$ref": "#/definitions/text", "type": "object", "nullable": True},
    ],
)
def test_nullable_takes_no_value_away(part):
    schema = {"$schema": "http://json-schema.org/draft-07/schema#", "items": part}
    schema["definitions"] = {"text": {"type": "string"}}

    assert is_delivered(schema, ["a", None]) and not is_delivered(schema, [1])
