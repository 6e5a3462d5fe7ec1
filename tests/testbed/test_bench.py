"""`relay bench` and `python -m tools chaos --check`, as a user runs them."""

import json
import re
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from relay.cli import build_app
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.synthetic import find_workload
from relay.testbed.traffic.workload import resized
from tools.__main__ import app as tools

pytestmark = pytest.mark.long

SMALL = ["--workload=storm", "--streams=3", "--concurrency=2", "--max-tokens=40"]


def test_a_run_is_measured_and_its_record_can_be_judged_alone(cluster: LocalCluster, tmp_path: Path) -> None:
    result = CliRunner().invoke(build_app(), ["bench", *SMALL, f"--url={cluster.url}", f"--out={tmp_path}"])

    assert result.exit_code == 0, result.output
    assert "exact 3/3" in result.stdout.splitlines()[-1]
    (comparison,) = json.loads((tmp_path / "results.json").read_text())
    assert comparison["arms"][0]["figures"]["peak_concurrency"] == 2
    assert list(tmp_path.glob("*.png"))

    (record,) = tmp_path.glob("*.jsonl")
    assert CliRunner().invoke(tools, ["chaos", f"--check={record}"]).exit_code == 0
    record.write_text(record.read_text().replace('"end":"complete"', '"end":"truncated"', 1))
    judged = CliRunner().invoke(tools, ["chaos", f"--check={record}"])
    assert (judged.exit_code, "silent_end" in judged.stdout) == (1, True)


def test_one_output_that_differs_fails_the_run(cluster: LocalCluster, tmp_path: Path) -> None:
    reference = tmp_path / "reference.json"
    reference.write_text(json.dumps({"id": "storm-0001-table", "token_ids": [1] * 40}))
    arguments = [*SMALL, f"--url={cluster.url}", f"--reference={reference}", f"--out={tmp_path}"]

    result = CliRunner().invoke(build_app(), ["bench", *arguments])

    assert result.exit_code == 1
    assert "wrong_token: storm-0001-table" in result.stdout
    assert "exact 2/3" in result.stdout.splitlines()[-1]


def test_behind_api_keys_each_tenant_is_still_its_own(tmp_path: Path) -> None:
    tenants = {request.tenant for request in find_workload("storm", 0, 3, None)}
    assert len(tenants) > 1
    keys = tmp_path / "keys"
    keys.write_text("".join(f"key-of-the-tenant-{tenant} {tenant}\n" for tenant in tenants))

    with local_cluster(
        Options(profile="lan", stages=1, spares=0, suspect_after_s=30, api_keys=keys)
    ) as guarded:
        arguments = [*SMALL, f"--url={guarded.url}", f"--api-keys={keys}", f"--out={tmp_path}"]
        result = CliRunner().invoke(build_app(), ["bench", *arguments])
        log = guarded.log(guarded.front()).read_text()

    assert result.exit_code == 0, result.output
    assert set(re.findall(r'tenant"?[=:] ?"?(\w+)', log)) == tenants


def test_a_reference_file_also_judges_the_laps_of_a_sustained_load(tmp_path: Path) -> None:
    (request,) = find_workload("storm", 0, 1, 2)
    reference = tmp_path / "reference.json"
    reference.write_text(json.dumps({"id": request.id, "token_ids": [1, 1]}))
    lap, copy = replace(request, id=f"{request.id}@3"), resized([request], 2)[1]

    oracle = prepared_oracle(None, [lap, copy], reference)

    assert oracle.expected(lap).token_ids == [1, 1] != oracle.expected(copy).token_ids
