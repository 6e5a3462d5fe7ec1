"""Real faults on real processes. Each drill also checks that its fault landed on streams in flight."""

from pathlib import Path

import pytest

from relay.testbed.cluster.options import Options
from relay.testbed.traffic.load import Load
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.workload import Request
from tools.chaos.drills import find_drill
from tools.chaos.findings import Findings
from tools.chaos.runs import Chaos

pytestmark = pytest.mark.long

STAGES = 2
# Hot enough that drafts are mostly wrong, so a stream lasts many trips however quick the machine.
REQUESTS = [
    Request(f"r{seed}", 0, f"t{seed % 2}", "def main():\n" * 20, 120, 1.5, 1.0, seed) for seed in range(6)
]


def drilled(spec: str, out: Path, *, standby: bool = False) -> Findings:
    options = Options(profile="near", stages=STAGES, gateways=2, standby=standby, spares=0 if standby else 1)
    chaos = Chaos(Load(REQUESTS), prepared_oracle(None, REQUESTS), out, print)

    findings = chaos.drill(options, find_drill(spec, STAGES))

    assert findings.breaches == []
    assert findings.ends["complete"] == len(REQUESTS)
    return findings


@pytest.mark.parametrize(
    ("spec", "standby"),
    [("kill:0", False), ("kill:1", True), ("mute:0", False), ("no-spare:1", False), ("planner:1", False)],
)
def test_streams_end_complete_and_exact(spec: str, standby: bool, tmp_path: Path) -> None:
    assert drilled(spec, tmp_path, standby=standby).replaced


def test_streams_end_complete_and_exact_through_a_third_node_when_a_hop_is_cut_one_way(
    tmp_path: Path,
) -> None:
    assert drilled("one-way:0", tmp_path).forwarded
