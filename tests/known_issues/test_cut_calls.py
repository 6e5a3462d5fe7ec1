"""A call that was cut on one release, and is resumed on the next."""

import json

from tests.gateway.calls import TAGGED, tool, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO
from tests.known_issues.marks import known_issue


@known_issue("W1042")
def test_a_call_that_was_cut_on_the_last_release_is_refused_or_joins(gateway_for):
    arguments = {"cmd": "rm -r the/build/of/last/week"}
    (gateway := gateway_for(TAGGED)).says(written(TAGGED, [("f", arguments)]))
    resumed = gateway.tokens[:-12]
    _, _, streamed = gateway.model.decode(resumed).partition('"arguments": ')  # As 0.5 did.
    body = {"messages": HELLO, "tools": [tool(required=["cmd"])], "stream": True, "seed": 1}

    reply = gateway.http.post("/v1/chat/completions", json=body | {"resume": {"token_ids": resumed}})

    chunks = (json.loads(line[6:]) for line in reply.text.splitlines() if line.startswith("data: {"))
    calls = (call for each in chunks for call in each["choices"][0]["delta"].get("tool_calls", ()))
    rest = "".join(call["function"]["arguments"] for call in calls)
    assert reply.status_code == 400 or streamed + rest == json.dumps(arguments)
