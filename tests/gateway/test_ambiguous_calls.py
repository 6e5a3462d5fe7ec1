"""Outputs whose tokens do not show what the model meant are read as the manual says."""

import pytest

from tests.gateway.calls import TAGGED, TEXT, XML
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.delivery import call_of, delivered


def test_a_whole_call_that_an_answer_quotes_is_a_call(gateway_for):
    answer = f"A call would look like this:\n{call_of(TAGGED, {'p': 'a'})}"

    assert delivered(gateway_for(TAGGED), answer, TEXT, "auto") == [{"p": "a"}]


@pytest.mark.parametrize(("schema", "value"), [({}, 12), ({"type": ["string", "integer"]}, 12), (TEXT, "12")])
def test_digits_in_tags_are_a_number_unless_their_parameter_is_only_a_string(gateway_for, schema, value):
    assert delivered(gateway_for(XML), call_of(XML, {"p": "12"}), schema, "auto") == [{"p": value}]
