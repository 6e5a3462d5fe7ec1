"""Outputs whose tokens do not show what the model meant are read as the manual says.

Each reading is wrong for one of two meanings. So the tests first show that both have the same tokens.
"""

import pytest

from tests.gateway.calls import TAGGED, TEXT, WITH_TAGS, XML, tool
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO, called, prompt
from tests.gateway.delivery import call_of, delivered


def test_where_a_tag_has_no_token_a_quote_has_the_tokens_of_a_call_and_so_is_one(gateway_for):
    model, answer = gateway_for(TAGGED).model, f"Like this:\n{call_of(TAGGED, {'p': 'a'})}"

    assert not model.tags and model.encode(model.escaped(answer)) == model.encode(answer)
    assert delivered(gateway_for(TAGGED), answer, TEXT, "auto") == [{"p": "a"}]


@pytest.mark.parametrize("form", WITH_TAGS)
def test_the_templates_with_tags_write_digits_alike_as_a_string_and_as_a_number(gateway_for, form):
    def after_call_with(value: object) -> str:
        messages = [*HELLO, {"role": "assistant", "tool_calls": [called("a", {"p": value})]}]
        messages.append({"role": "tool", "tool_call_id": "a", "content": "Done."})
        return prompt(gateway_for(form).model, messages=messages, tools=[tool("open")])

    assert after_call_with("12") == after_call_with(12) != after_call_with(13)


@pytest.mark.parametrize(("schema", "value"), [({}, 12), ({"type": ["string", "integer"]}, 12), (TEXT, "12")])
def test_digits_in_tags_are_a_number_unless_their_parameter_is_only_a_string(gateway_for, schema, value):
    assert delivered(gateway_for(XML), call_of(XML, {"p": "12"}), schema, "auto") == [{"p": value}]
