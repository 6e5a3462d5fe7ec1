"""Where the documents make an exception to a promise. Those about stored pages are in `test_time`."""

import json
from contextlib import closing
from pathlib import Path

import pytest

from tests.agent.machines import import_keys, power_off, status_for
from tests.control.pool_world import FIRST, World, needs
from tests.gateway.calls import TAGGED, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO
from tests.gateway.sdks import MOST_TOKENS, SCHEMA, THINKING, lead_in
from tests.known_issues.marks import known_issue
from tools.machines import Machines

pytestmark = pytest.mark.long


@pytest.mark.untimed
@known_issue("T306")
def test_a_message_that_is_resumed_inside_a_call_sends_only_what_follows(gateway_for) -> None:
    gateway = gateway_for(TAGGED)
    gateway.says(lead_in(gateway) + written(TAGGED, [("sh", {"cmd": "early " + "and so on " * 20})]))
    body = {"messages": HELLO, "tools": [{"name": "sh", "input_schema": SCHEMA}], "max_tokens": MOST_TOKENS}
    body |= {"stream": True, "seed": 1, "resume": {"token_ids": gateway.tokens[:-30]}, **THINKING}

    lines = gateway.http.post("/v1/messages", json=body).raise_for_status().text.splitlines()

    deltas = (json.loads(line.removeprefix("data:"))["delta"] for line in lines if "partial_json" in line)
    assert "early" not in "".join(each["partial_json"] for each in deltas)


@pytest.mark.untimed
@known_issue("T306")
def test_a_stream_of_over_an_hour_outlasts_the_replacement_of_its_model() -> None:
    world = World(0, [2] * 7, needs(2, rings=1))
    world.gateways["g-0"].streams.append((FIRST.id, 3900))

    world.ask("g-0", "b", needs(2, rings=1))
    world.run_for(3800)

    assert world.cut == 0


@known_issue("T306")
def test_a_gateway_with_keys_answers_503_while_it_catches_up(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=1", "--rings=1", "--site=a")
        token = first.token("--gateway")
        import_keys(first, "sk-kept alice\n")
        second = machines.join("b", token, "--gateway", "--site=b")
        machines.wait_until(lambda: status_for(second, "sk-kept") == 200)
        power_off(machines, first)
        power_off(machines, second)

        machines.reboot(second)
        machines.wait_until(lambda: second.has_said("too few gateways are up to know"))

        assert status_for(second, "sk-kept") == 503
