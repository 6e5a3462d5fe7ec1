"""A cluster on real packets, where this machine allows network namespaces."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest

from relay.system.processes import wait_until
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.workload import Request
from relay.testbed.wan.network import packet_cluster
from tests.support.namespaces import has_namespaces

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(not has_namespaces(), reason="needs root, iproute2 and network namespaces"),
]

HOLD_A_WAN = """
from relay.testbed.profile import load_profile
from relay.testbed.wan.network import running_wan
with running_wan(load_profile("lan")) as wan:
    input(wan.places.wan + "\\n")
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_namespaces_end_with_the_process_that_made_them(number: signal.Signals) -> None:
    command = [sys.executable, "-c", HOLD_A_WAN]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
        namespaces = list(Path("/run/netns").glob(f"{holder.stdout.readline().strip()}-*"))
        assert len(namespaces) == 4
        holder.send_signal(number)
    assert wait_until(lambda: not any(map(Path.exists, namespaces)), 60)


def test_a_ring_on_lossy_packets_is_exact_and_reports_its_links() -> None:
    requests = [Request(f"r{seed}", 0, "t", "def main():\n" * 100, 60, 1.0, 1.0, seed) for seed in range(4)]
    oracle = prepared_oracle(None, requests)
    options = Options(profile="lan,loss_percent=3", stages=2, spares=0, suspect_after_s=600)
    with packet_cluster(options) as (cluster, _):
        gateways = Gateways((cluster.url,))
        with start_traffic(gateways, Load(requests)) as traffic:
            records = traffic.records()

        def has_lost_datagrams() -> bool:
            status = gateways.status()
            return bool(status) and sum(link.figures["lost_packets"] > 0 for link in status.links) == 2

        cluster.wait_until(has_lost_datagrams)

    assert [record.token_ids for record in records] == [oracle.expected(r.request).token_ids for r in records]
