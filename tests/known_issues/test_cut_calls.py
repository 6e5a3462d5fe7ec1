"""What a client that repairs JSON can make of a call that was cut."""

from tests.gateway.calls import TAGGED, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO
from tests.known_issues.marks import known_issue


@known_issue("W932")
def test_a_chat_does_not_name_a_cut_call_whose_tool_requires_nothing(gateway_for):
    (gateway := gateway_for(TAGGED)).says(written(TAGGED, [("clean", {"only": "the/build/of/last/week"})]))
    body = {"messages": HELLO, "tools": [{"function": {"name": "clean"}}], "stream": True}

    reply = gateway.http.post("/v1/chat/completions", json=body | {"max_tokens": len(gateway.tokens) - 12})

    assert "clean" not in reply.raise_for_status().text
