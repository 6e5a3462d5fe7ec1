"""Real machines renew their certificates when they must, and no more often."""

from collections.abc import Iterator
from contextlib import closing
from datetime import timedelta
from pathlib import Path

import psutil
import pytest
from cryptography import x509

from relay.agent.join import enrolment
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.joining.messages import ClusterUpdate
from relay.system.disk import write_whole
from relay.transport.certificates import Authority
from relay.transport.tls import Credentials
from tests.agent.machines import ask, power_off
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with closing(Machines(tmp_path)) as machines:
        yield machines


def reissue(gateway: Machine, worker: Machine, days: float) -> Credentials:
    authority = Authority.at(gateway.folder.node_authority)
    return authority.issue(worker.folder.worker, worker.name, "worker", timedelta(days=days))


def expiry(credentials: Credentials):
    return x509.load_pem_x509_certificate(credentials.certificate.read_bytes()).not_valid_after_utc


def test_a_machine_whose_clock_is_eleven_days_ahead_neither_keeps_renewing_nor_leaks(
    machines: Machines, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:  # To that machine, every new certificate has 19 days left.
        patch.setenv("RELAY_CERTIFICATE_LIFE_S", str(timedelta(days=19).total_seconds()))
        first = machines.serve("toy", "--no-worker")
    worker = machines.join("worker", first.token())
    machines.wait_until(first.is_serving)
    credentials, shown = worker.folder.worker, set()

    for _ in range(6):  # Each poll puts this file right.
        write_whole(credentials.gateways_file, credentials.gateways_file.read_bytes() + b"\n127.0.0.1:1")
        machines.wait_until(lambda: "127.0.0.1:1" not in credentials.gateways_file.read_text().split())
        shown.add(credentials.certificate.read_bytes())
    assert len(shown) <= 2

    power_off(machines, worker)
    with closing(ControlServers(credentials, timeout_s=60)) as control_servers:
        descriptors = []
        for _ in range(20):
            reissue(first, worker, days=30)
            control_servers.ask(first.folder.gateway.gateways()[0], "update", ClusterUpdate)
            descriptors.append(psutil.Process().num_fds())
    assert descriptors[-1] <= descriptors[0]


def test_no_certificate_runs_out_while_one_gateway_is_gone_and_the_others_have_restarted(
    machines: Machines,
) -> None:
    first = machines.serve("toy", "--no-worker")
    second, third = (machines.join(x, first.token("--gateway"), "--gateway", "--no-worker") for x in "bc")
    worker = machines.join("worker", first.token())
    machines.wait_until(lambda: all(each.is_serving() for each in (first, second, third)))
    power_off(machines, third)
    for gateway in (first, second):
        power_off(machines, gateway)
        machines.reboot(gateway)
        machines.wait_until(lambda gateway=gateway: ask(gateway, worker.folder.worker, "spec") == 200)

    ends = expiry(credentials := reissue(first, worker, days=14))
    machines.wait_until(lambda: expiry(credentials) > ends + timedelta(days=15), timeout_s=90)

    # They may have missed a removal, so they do no more than that.
    power_off(machines, worker)
    for days in (16, -1):
        with pytest.raises(NoAnswerError, match="too few gateways"):
            enrolment.renew(reissue(first, worker, days))
