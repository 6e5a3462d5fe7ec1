"""A whole cluster can be told to stop at once."""

from contextlib import closing
from pathlib import Path

import pytest

from relay.agent.agent import DRAIN_LIMIT_S
from tools.machines import Machines

pytestmark = pytest.mark.long


def test_no_machine_waits_for_a_planner_that_has_stopped_too(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=2", "--suspect-after-s=5")
        both = first, machines.join("second", first.token("--gateway"), "--gateway")
        machines.wait_until(lambda: all(each.has_said("Serving at") for each in both))

        for machine in both:
            machine.process.terminate()

        machines.wait_until(lambda: all(each.process.poll() == 0 for each in both), DRAIN_LIMIT_S / 6)
