"""What an operator expects of any server: options from the environment, closed ports, and plain answers."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import httpx
import psutil
import pytest
import typer

from relay.agent.host.state_folder import StateFolder
from relay.cli import build_app
from relay.model.checkpoint import TOY
from relay.system.processes import LOOPBACK, PORT_BLOCKS, RELAY, Ports, ProcessGroup, wait_until
from relay.testbed.cluster import probes
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import TIMEOUT_S
from tools.machines import WAIT_TIMEOUT_S

pytestmark = pytest.mark.long


def relay(*arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*RELAY, *arguments], env=os.environ | environment, capture_output=True, text=True)


def test_one_machine_serves_by_its_environment_alone_says_what_fits_and_opens_no_port(tmp_path: Path) -> None:
    config = shutil.copytree(TOY, tmp_path / "model") / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"max_position_embeddings": 2**17}))
    with closing(Ports()) as ports, closing(ProcessGroup()) as group:
        port, log, folder = ports.reserve(), tmp_path / "log", StateFolder(tmp_path / "state")
        options = {
            "MODEL": config.parent,
            "PORT": port,
            "NODE_PORT": ports.reserve(PORT_BLOCKS) + 1,
            "THREADS": 1,
        }
        options |= {"STATE_DIR": folder.path, "MEMORY_GB": 0.7}
        environment = {f"RELAY_{name}": str(value) for name, value in options.items()}
        agent = psutil.Process(group.spawn([*RELAY, "serve"], log, environment).pid)
        assert wait_until(lambda: "Serving at" in log.read_text(), WAIT_TIMEOUT_S), log.read_text()

        with httpx.Client(base_url=f"http://{LOOPBACK}:{port}", timeout=TIMEOUT_S) as http:
            context = http.get("/v1/models").json()["data"][0]["max_model_len"]
            assert http.post("/tokenize", json={"prompt": "a"}).json()["max_model_len"] == context < 2**17
        assert f"Context: {context:,} tokens" in log.read_text()
        assert "more machine" not in log.read_text()
        sockets = [each for one in (agent, *agent.children(recursive=True)) for each in one.net_connections()]
        assert {each.laddr.ip for each in sockets if each.status == psutil.CONN_LISTEN} == {LOOPBACK}
        assert "--advertise" in relay("token", **environment).stderr
        assert "is ready" in relay("status", f"--url={LOOPBACK}:{port}/v1/").stdout


@pytest.mark.parametrize("name", ["serve", "join"])
def test_every_option_is_read_from_the_environment(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    command = typer.main.get_command(build_app()).commands[name]
    context = command.make_context(name, [], resilient_parsing=True)

    for option in (each for each in command.params if each.param_type_name == "option"):
        monkeypatch.setenv("RELAY_" + option.opts[0].removeprefix("--").replace("-", "_").upper(), "given")
        assert option.resolve_envvar_value(context) == "given", option.opts


def test_the_model_may_be_given_as_vllm_takes_it() -> None:
    assert "there is no model at /absent.gguf" in relay("serve", "--model=/absent.gguf").stderr
    assert "say which model" in relay("serve").stderr


def test_with_nowhere_to_keep_kernels_it_says_so_in_one_line() -> None:
    # Root may write anywhere, so Numba is told to try only the home, and that is no folder.
    homeless = {"NUMBA_CACHE_LOCATOR_CLASSES": "UserWideCacheLocator", "XDG_CACHE_HOME": "/dev/null/cache"}

    said = relay("serve", "toy", **homeless).stderr

    assert "set XDG_CACHE_HOME" in said and "Traceback" not in said


@pytest.mark.parametrize("command", ["serve", "join", "worker", "gateway", "front"])
def test_nothing_that_serves_loads_the_testbed(command: str) -> None:
    loaded = subprocess.run(
        [sys.executable, "-v", "-m", "relay", command, "--help"], capture_output=True
    ).stderr

    assert f"'relay.cli.{command}'".encode() in loaded and b"relay.testbed" not in loaded


@pytest.mark.parametrize(
    ("options", "reason"),
    [({"profile": "lan,mtu_bytes=1000"}, "no datagram is answered"), ({"tcp_only": True}, "--tcp-only")],
)
def test_the_status_says_why_each_link_is_on_tcp(options: dict, reason: str) -> None:
    with local_cluster(Options(**{"profile": "lan", "stages": 2, "spares": 0} | options)) as cluster:
        assert wait_until(lambda: len(probes.status(cluster.url).links) == 3, WAIT_TIMEOUT_S)

        said = relay("status", f"--url={cluster.url}").stdout

    assert f"sydney-1 > melbourne-1 is on TCP: {reason}" in said
