"""A removed machine stays out, even where an agent hangs, and can take little of a gateway's time."""

import gzip
import http.client
import signal
from collections.abc import Iterator
from contextlib import closing, suppress
from typing import NamedTuple

import msgspec
import pytest

from relay.cluster.joining.messages import JoinRequest
from relay.transport.strangers import MAX_REQUESTS_BYTES
from relay.transport.tcp import split_address
from tests.agent.links import takes_link
from tests.gateway.readings import TIMEOUT_S
from tools.machines import Machine, Machines

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("removed")]


class Cluster(NamedTuple):
    machines: Machines
    gateway: Machine
    stage: Machine

    def spare(self, label: str) -> Machine:
        """One that is off, and whose certificate is still good."""
        spare = self.machines.join(label, self.gateway.token())
        self.machines.wait_until(lambda: spare.name in self.gateway.nodes())
        spare.power_off()
        return spare

    def remove(self, machine: Machine) -> None:
        done = self.gateway.operate("remove", machine.name)
        assert done.returncode == 0, done.stderr


@pytest.fixture(scope="module")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with closing(Machines(tmp_path_factory.mktemp("machines"))) as machines:
        gateway = machines.serve("toy", "--stages=1", "--rings=1", "--no-worker", "--suspect-after-s=30")
        stage = machines.join("stage", gateway.token())
        machines.wait_until(gateway.is_serving)
        yield Cluster(machines, gateway, stage)


def connection_of(machine: Machine) -> http.client.HTTPSConnection:
    credentials = machine.folder.worker
    host, port = split_address(credentials.gateways()[0])
    link = http.client.HTTPSConnection(
        host, port, timeout=TIMEOUT_S, context=credentials.control_server_context()
    )
    link.connect()
    link.auto_open = 0
    return link


def answers_on(link: http.client.HTTPSConnection, tries: int) -> int:
    """How many requests for a page that anyone may read are answered before the connection ends."""
    answered = 0
    with suppress(OSError, http.client.HTTPException):
        while answered < tries:
            link.request("GET", "/authority")
            link.getresponse().read()
            answered += 1
    return answered


def test_a_worker_whose_agent_hangs_refuses_a_removed_machine(running: Cluster) -> None:
    spare = running.spare("unheard")
    assert takes_link(running.gateway, running.stage, spare, "worker")
    running.stage.process.send_signal(signal.SIGSTOP)
    try:
        running.remove(spare)

        running.machines.wait_until(lambda: not takes_link(running.gateway, running.stage, spare, "worker"))
        assert spare.name not in running.stage.folder.worker.removed()
        assert running.gateway.is_serving()
    finally:
        running.stage.process.send_signal(signal.SIGCONT)


def test_a_connection_from_before_a_removal_gets_one_more_answer(running: Cluster) -> None:
    spare = running.spare("connected")
    with closing(connection_of(spare)) as link:
        assert answers_on(link, tries=3) == 3

        running.remove(spare)

        assert answers_on(link, tries=3) <= 1  # None if it has been idle for long.


def test_a_removed_machine_may_send_no_more_than_a_stranger_and_is_still_told_why(running: Cluster) -> None:
    spare = running.spare("talkative")
    padding = {f"X-Padding-{number}": "x" * 4096 for number in range(MAX_REQUESTS_BYTES // 4096 + 1)}

    def status_of_a_long_request() -> int | None:
        with closing(connection_of(spare)) as link, suppress(OSError, http.client.HTTPException):
            link.request("GET", "/authority", headers=padding)
            return link.getresponse().status
        return None

    assert status_of_a_long_request() == 200
    running.remove(spare)

    assert status_of_a_long_request() is None
    running.machines.reboot(spare)
    assert "has been removed" in spare.refusal()


def test_a_compressed_body_is_not_inflated(running: Cluster) -> None:
    body = gzip.compress(msgspec.json.encode(JoinRequest(b"")) + b" " * 2**20)
    with closing(connection_of(running.stage)) as link:
        link.request("POST", "/enrol", body, {"Content-Encoding": "gzip"})

        assert link.getresponse().status == 400  # Inflated, it would be too large.
