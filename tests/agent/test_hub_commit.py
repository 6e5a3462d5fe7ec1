"""A cluster's model changes when its operator says so, and not because a machine restarted."""

import threading
from contextlib import closing
from pathlib import Path

import httpx
import pytest

from relay.model.checkpoint import TOY
from tests.agent.changing import change
from tests.agent.machines import power_off
from tests.model.hub_server import REPOSITORY, Hub
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

NAMES = ("config.json", "model.safetensors", "tokenizer.json", "tokenizer_config.json")
FILES = {name: (TOY / name).read_bytes() for name in NAMES}


def fingerprint_of(machine: Machine) -> str:
    reply = httpx.post(f"{machine.url}/v1/completions", json={"prompt": "a"}, timeout=None, trust_env=False)
    return str(reply.json()["system_fingerprint"])


def test_a_restart_keeps_the_commit_and_only_a_revision_moves_it(tmp_path: Path) -> None:
    def restarted(machine: Machine, model: str) -> Machine:
        power_off(machines, machine)
        machine = machines.serve(model, "--speculation=off")
        machines.wait_until(machine.is_serving)
        return machine

    with Hub() as hub:
        threading.Thread(target=hub.serve_forever, args=(0.01,), daemon=True).start()
        hub.publish(FILES)
        settings = {"HF_ENDPOINT": hub.url, "HF_HUB_CACHE": str(tmp_path / "hub"), "HF_HUB_OFFLINE": "0"}
        with closing(Machines(tmp_path, settings | {"HF_HUB_DISABLE_IMPLICIT_TOKEN": "1"})) as machines:
            origin = machines.serve(REPOSITORY, "--speculation=off")
            machines.wait_until(origin.is_serving)
            first = fingerprint_of(origin)
            hub.publish(FILES | {"generation_config.json": b'{"temperature": 0.5}'})

            origin = restarted(origin, REPOSITORY)
            assert fingerprint_of(origin) == first

            origin = restarted(origin, f"{REPOSITORY}@main")
            assert fingerprint_of(origin) != first and origin.has_said("The last start served the commit")

            second = fingerprint_of(origin)
            hub.publish(FILES | {"generation_config.json": b'{"temperature": 0.25}'})
            origin = restarted(origin, f"{REPOSITORY}@main")
            assert fingerprint_of(origin) == second

            change(origin, "replace", REPOSITORY, REPOSITORY, "--yes")
            assert fingerprint_of(origin) == second
        hub.shutdown()
