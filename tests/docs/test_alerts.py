"""The rules in deploy/alerts.yaml, as Prometheus itself evaluates them."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

DEPLOY = Path(__file__).parents[2] / "deploy"


def pool(model: str, name: str, *, is_named: bool = True, rings: tuple[int, ...] = (1,)) -> dict[str, int]:
    labels = f'instance="a",model_name="{model}",pool="{name}"'
    series = {f'relay:ring_up{{{labels},ring="{number}"}}': is_up for number, is_up in enumerate(rings)}
    return series | {f"relay:pool_named{{{labels}}}": int(is_named)}


@pytest.mark.skipif(not shutil.which("promtool"), reason="Prometheus is not installed")
@pytest.mark.parametrize(
    ("series", "alerts"),
    [
        (pool("one", "1") | pool("two", "2"), []),
        (pool("one", "1") | pool("two", "2", rings=(0,)), ["RelayNoRing", "RelayRingDown"]),
        (pool("one", "1") | pool("two", "2", rings=()), ["RelayNoRing"]),
        (pool("one", "1") | pool("one", "2", rings=(0,)), ["RelayRingDown"]),
        (pool("one", "1") | pool("two", "2", is_named=False, rings=()), []),
        (pool("one", "1", rings=()), ["RelayNoRing"]),
        ({}, ["RelayNoRing"]),
    ],
    ids=["sound", "a model is down", "a model has no ring", "a cell", "one is added", "the only", "no pool"],
)
def test_each_model_and_each_pools_ring_is_watched_by_itself(tmp_path, series, alerts):
    given = [{"series": name, "values": f"{value}x5"} for name, value in series.items()]
    given.append({"series": 'up{job="relay",instance="a"}', "values": "1x5"})
    check = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "4m",
        "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in alerts],
    }
    tests = [{"interval": "1m", "input_series": given, "promql_expr_test": [check]}]
    (file := tmp_path / "t.yaml").write_text(
        json.dumps({"rule_files": [f"{DEPLOY}/alerts.yaml"], "tests": tests})
    )

    run = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)

    assert run.returncode == 0, run.stdout + run.stderr


def test_no_query_takes_two_pools_rings_for_one():
    text = (DEPLOY / "dashboard.json").read_text() + (DEPLOY / "alerts.yaml").read_text()
    groupings = [labels.split(", ") for labels in re.findall(r"by \((.*?)\)", text)]

    assert {"pool" in labels for labels in groupings if "ring" in labels} == {True}
