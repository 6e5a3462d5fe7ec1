"""Where the documents make an exception to a promise. Those about stored pages are in `test_time`."""

from contextlib import closing
from pathlib import Path

import pytest

from tests.agent.machines import import_keys, power_off, status_for
from tests.control.pool_world import FIRST, World, needs
from tests.known_issues.marks import known_issue
from tools.machines import Machines

pytestmark = pytest.mark.long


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
        import_keys(first, "sk-kept-0123456789 alice\n")
        second = machines.join("b", token, "--gateway", "--site=b")
        machines.wait_until(lambda: status_for(second, "sk-kept-0123456789") == 200)
        power_off(machines, first)
        power_off(machines, second)

        machines.reboot(second)
        machines.wait_until(lambda: second.has_said("too few gateways are up to know"))

        assert status_for(second, "sk-kept-0123456789") == 503
