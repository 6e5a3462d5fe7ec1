"""The files in deploy/ name only metrics and options that exist."""

import re
from configparser import RawConfigParser
from pathlib import Path

import httpx
import typer

from relay.cli import build_app
from tests.gateway.readings import TIMEOUT_S

ROOT = Path(__file__).parents[2]


def test_the_dashboard_and_the_alerts_ask_only_for_metrics_that_a_gateway_has(cluster):
    text = (ROOT / "deploy/dashboard.json").read_text() + (ROOT / "deploy/alerts.yaml").read_text()
    asked = {name.removesuffix("_bucket") for name in re.findall(r"\b(?:vllm|relay):\w+", text)}

    served = re.findall(r"# TYPE (\S+)", httpx.get(f"{cluster.url}/metrics", timeout=TIMEOUT_S).text)

    assert asked and asked - set(served) == set()


def test_every_variable_is_an_option_of_serve_or_join():
    files = [ROOT / "Dockerfile", ROOT / "deploy/compose.yaml", ROOT / "deploy/relay@.service"]
    commands = typer.main.get_command(build_app(["serve", "join"])).commands.values()

    named = {name.lower() for file in files for name in re.findall(r"RELAY_(\w+)", file.read_text())}

    assert named and named - {option.name for command in commands for option in command.params} == set()


def test_systemd_leaves_a_process_that_is_killed_for_memory_to_the_agent():
    (unit := RawConfigParser(strict=False)).read(ROOT / "deploy/relay@.service")

    assert unit["Service"].get("OOMPolicy") == "continue"
