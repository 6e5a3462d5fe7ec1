"""`python -m tools scale`, at a size that two cores can run."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.long


@pytest.mark.parametrize(("loss", "gateways"), [("stage", 3), ("gateway", 3), ("gateway", 7)])
def test_no_stream_is_wrong_or_cut_through_a_loss(loss, gateways):
    """Of seven gateways, two reach etcd through the others."""
    sizes = [
        "--rings=2",
        "--streams=60",
        "--seconds=6",
        "--ramp-s=2",
        "--tenants=20",
        f"--gateways={gateways}",
    ]
    command = [sys.executable, "-m", "tools", "scale", *sizes, f"--lose={loss}", "--json"]
    run = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, timeout=900)

    assert run.returncode == 0, run.stdout + run.stderr
    figures = json.loads(run.stdout.splitlines()[-1])
    assert (figures["rings"], figures["machines"], figures["wrong"], figures["cut"]) == (
        2,
        12 + gateways,
        0,
        0,
    )
    assert figures["others"]["streams"] < figures["most_at_once"]  # So the loss did concern some.
    if loss == "gateway":  # A lost stage may concern all: a twin takes a stalled ring's streams.
        assert figures["others"]["streams"] > 0
        assert figures["resumed"]
