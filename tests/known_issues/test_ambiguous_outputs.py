"""Outputs whose tokens do not show what the model meant."""

import pytest

from tests.gateway.calls import TAGGED, TEXT, XML
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.delivery import FAILS, call_of, delivered
from tests.known_issues.marks import known_issue


@known_issue("W422")
@pytest.mark.parametrize(
    ("schema", "value"),
    [
        (TEXT | {"maxLength": 5}, "one two three"),
        ({"enum": ["warning", "error"]}, "notice"),
        ({"type": "array", "maxItems": 2}, [1, 2, 3]),
        ({"type": "array", "items": {"type": "integer", "maximum": 9}}, [450, None]),
    ],
)
def test_a_value_that_its_schema_does_not_allow_is_not_replaced(gateway_for, schema, value):
    found = delivered(gateway_for(TAGGED), call_of(TAGGED, {"p": value}), schema, "required")

    assert found in (FAILS, [{"p": value}])


@known_issue("W930")
@pytest.mark.parametrize(
    "text", ['print("} done")', 'a 27" monitor' + "\nand a mouse" * 40], ids=["brace", "long"]
)
def test_a_bare_quote_that_reads_as_the_end_of_its_string_cuts_no_text(gateway_for, text):
    call = call_of(TAGGED, {"p": "@"}).replace("@", text)

    assert delivered(gateway_for(TAGGED), call, TEXT, "required") == FAILS


@known_issue("W1041")
def test_no_slip_drops_an_objects_later_members(gateway_for):
    schema = {"type": "object", "properties": {"path": TEXT, "dry": {}}, "required": ["path"]}
    call = call_of(TAGGED, {"p": 777}).replace("777", '{"path": "a", dry: true}')

    assert delivered(gateway_for(TAGGED), call, schema, "strict") == FAILS


@known_issue("W1090")
def test_a_slip_that_looks_like_an_ending_changes_no_array(gateway_for):
    call = call_of(TAGGED, {"p": 777}).replace("777", "[1 << 2, 3]")
    schema = {"type": "array", "items": {"type": "integer"}}

    assert delivered(gateway_for(TAGGED), call, schema, "strict") == FAILS


@known_issue("H485")
def test_a_forced_call_in_tags_may_be_followed_by_long_prose(gateway_for):
    text = call_of(XML, {"p": "ls"}) + "\nThis lists the folder, to show which files to change." * 10

    assert delivered(gateway_for(XML), text, TEXT, "required") == [{"p": "ls"}]
