"""What is left to read after a failure among real processes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options

pytestmark = pytest.mark.long

FAILING = """
def test_it(tmp_path):
    (tmp_path / "worker.log").write_text("the first words\\n" + "more\\n" * 100 + "the last words\\n")
    assert "told" == "billed"
"""


@pytest.mark.parametrize("processes", [0, 1])
def test_a_failed_run_ends_with_the_logs_and_then_the_assertion(processes: int, tmp_path: Path) -> None:
    (tmp_path / "test_it.py").write_text(FAILING)
    command = [sys.executable, "-m", "pytest", "-p", "tests.support.failures", "--tb=short", f"-n{processes}"]
    root = {"PYTHONPATH": str(Path(__file__).parents[2])}

    run = subprocess.run(
        [*command, "--basetemp=base"], cwd=tmp_path, env=os.environ | root, capture_output=True, text=True
    )

    ending = run.stdout.rpartition("1 failed")[2]
    assert "the first words" not in ending
    assert 0 < ending.index("the last words") < ending.index("assert 'told' == 'billed'")


def test_a_local_cluster_keeps_its_logs_if_its_block_fails(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))

    with (
        pytest.raises(LookupError) as failure,
        local_cluster(Options(profile="lan", stages=1, spares=0)) as up,
    ):
        up.stage(1)

    kept = Path(failure.value.__notes__[0].split()[-1])
    assert not up.state_dir.exists() and (kept / "logs-sydney-1.log").read_text()
