"""`python -m tools scale`, at a size that two cores can run."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from tests.known_issues.marks import known_issue

pytestmark = pytest.mark.long

SIZES = "--rings=2", "--streams=60", "--seconds=6", "--ramp-s=2", "--tenants=20"

Run = subprocess.CompletedProcess[str]


def run_through(loss: str, gateways: int, folder: Path, *options: str, timeout_s: float = 900) -> Run:
    """The nodes' logs stay in `folder`."""
    command = [sys.executable, "-m", "tools", "scale", *SIZES, f"--gateways={gateways}", f"--lose={loss}"]
    command += [*options, f"--state-dir={folder / 'run'}", "--json"]
    root = Path(__file__).parents[2]
    return subprocess.run(command, cwd=root, capture_output=True, text=True, timeout=timeout_s)


def sound_figures(run: Run, gateways: int) -> dict[str, Any]:
    assert run.returncode == 0, run.stdout + run.stderr
    figures = json.loads(run.stdout.splitlines()[-1])
    assert [figures[each] for each in ("rings", "machines", "wrong", "cut")] == [2, 12 + gateways, 0, 0]
    assert 0 < figures["others"]["streams"] < figures["most_at_once"]  # So the loss did concern some.
    return figures


@pytest.mark.parametrize(("loss", "gateways"), [("stage", 3), ("gateway", 3), ("gateway", 7)])
def test_no_stream_is_wrong_or_cut_through_a_loss(loss, gateways, tmp_path):
    """Of seven gateways, two reach etcd through the others."""
    assert sound_figures(run_through(loss, gateways, tmp_path), gateways)["resumed"] or loss == "stage"


@known_issue("H3250", always_shows=False)
def test_seven_gateways_outlast_a_loss_with_all_their_workers_in_one_process(tmp_path):
    """The mark excuses an outage, which needs a busy host. It excuses no wrong token or crash."""
    try:
        run = run_through("gateway", 7, tmp_path, "--hollow-processes=1", timeout_s=400)
    except subprocess.TimeoutExpired as error:
        raise AssertionError("the rings stayed down") from error

    if "Traceback" in run.stderr or any(json.loads(line)["wrong"] for line in run.stdout.splitlines()):
        pytest.fail(run.stdout + run.stderr)
    assert sound_figures(run, 7)["resumed"]


def test_bills_are_exact_through_a_lost_coordinator_with_limits_for_one_tenant_in_ten(tmp_path):
    figures = sound_figures(run_through("coordinator", 3, tmp_path, "--tenants=10000", "--limit-every=10"), 3)

    assert figures["tenants_checked"] and not figures["wrong_bills"]
