"""Real machines with no spare: a ring shrinks and grows back, though one of them cannot write to its disk."""

import resource
from contextlib import closing
from pathlib import Path

import pytest

from tests.gateway.readings import Reading, connect, reference
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long


def stages(gateway: Machine) -> list[str]:
    return [name for name, node in gateway.nodes().items() if node.role == "stage"]


def test_a_machine_with_a_full_disk_takes_a_removed_ones_layers_and_a_drained_ones(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=2", "--rings=1", "--no-worker", "--suspect-after-s=5")
        full, lost = (machines.join(label, first.token()) for label in ("full", "lost"))

        def serves_on(*workers: Machine) -> None:
            names = sorted(each.name for each in workers)
            machines.wait_until(lambda: sorted(stages(first)) == names and first.is_serving())
            with connect(first.url) as http:
                assert Reading(http, max_tokens=20).until().tokens == reference(20)

        serves_on(full, lost)
        worker = full.child("worker")
        assert worker
        worker.rlimit(resource.RLIMIT_FSIZE, (0, 0))
        lost.power_off()
        assert first.operate("remove", lost.name).returncode == 0
        serves_on(full)

        late = machines.join("late", first.token())
        serves_on(full, late)

        assert first.operate("drain", late.name).returncode == 0
        serves_on(full)
        assert worker.is_running()
        assert "nor can its ring do without it" in first.operate("drain", full.name).stderr
