"""Promises that are not kept on a machine whose `relay` has stopped."""

from contextlib import closing
from pathlib import Path

import pytest

from relay.store.files import EXPIRY_S
from tests.agent.machines import status_for
from tests.known_issues.marks import known_issue
from tests.simulator import stored_pages
from tests.simulator.prompts import text
from tools.machines import Machines

pytestmark = pytest.mark.long


@pytest.mark.untimed
@known_issue("T306")
def test_stored_pages_go_after_a_day_though_their_worker_has_stopped() -> None:
    sim = stored_pages.cluster(stages=1)
    sim.submit(text("own", 400), 1)
    sim.finish()
    sim.run_for(2)
    for name in sim.names:
        sim.crash(name)

    sim.run_for(EXPIRY_S + 60)

    assert not any(disk.files for disk in sim.disks.values())


@known_issue("T306")
def test_a_client_that_knows_one_address_is_answered_while_that_machine_is_upgraded(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=1", "--site=a")
        second = machines.join("b", first.token("--gateway"), "--gateway", "--site=b")
        machines.wait_until(lambda: status_for(second, "") == 200)

        second.process.terminate()
        machines.wait_until(lambda: second.process.poll() is not None)

        assert status_for(second, "") == 200
