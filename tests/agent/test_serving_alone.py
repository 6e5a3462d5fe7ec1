"""`relay serve` on one machine: where its model comes from, who may call it, and what it says if stuck."""

import hashlib
import json
import re
import shutil
import subprocess
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import psutil
import pytest

from experiments.own_etcd import running_etcd
from relay.control import keys
from relay.model.checkpoint import TOY
from relay.system.processes import LOOPBACK, RELAY
from relay.transport.tls import Credentials, trusting
from tests.agent.machines import is_in, revoke_key
from tests.gateway.readings import TIMEOUT_S, Reading, connect, reference, request
from tools.certificates import issue
from tools.machines import Machines

pytestmark = pytest.mark.long

REPOSITORY, COMMIT = "someone/toy", "c" * 40


class Hub(BaseHTTPRequestHandler):
    """As much of the Hugging Face Hub as a download takes. Its one repository is the toy's folder."""

    def do_GET(self) -> None:
        self.wfile.write(self.do_HEAD())

    def do_HEAD(self) -> bytes:
        path, files = self.path.partition("?")[0], [file for file in TOY.iterdir() if file.is_file()]
        if "/resolve/" in path:
            content = (TOY / path.rpartition("/")[2]).read_bytes()
        elif "/tree/" in path:
            entries = [
                {"type": "file", "path": f.name, "size": f.stat().st_size, "oid": COMMIT} for f in files
            ]
            content = json.dumps(entries).encode()
        else:
            siblings = [{"rfilename": file.name} for file in files]
            content = json.dumps({"id": REPOSITORY, "sha": COMMIT, "siblings": siblings}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("ETag", f'"{hashlib.sha256(content).hexdigest()}"')
        self.send_header("X-Repo-Commit", COMMIT)
        self.end_headers()
        return content


@contextmanager
def running_hub() -> Iterator[str]:
    with ThreadingHTTPServer((LOOPBACK, 0), Hub) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://{LOOPBACK}:{server.server_port}"
        finally:
            server.shutdown()


def test_a_hub_id_is_downloaded_and_then_served_offline_over_https_with_keys_that_reload(
    tmp_path: Path,
) -> None:
    site = issue(tmp_path / "tls", "site")
    https = [f"--ssl-certfile={site.certificate}", f"--ssl-keyfile={site.key}"]
    environment = {"HF_HOME": str(tmp_path / "hub"), "HF_HUB_OFFLINE": "0", "NO_PROXY": LOOPBACK}
    with running_hub() as hub, closing(Machines(tmp_path, environment | {"HF_ENDPOINT": hub})) as machines:
        assert "--stages must be from 1 to 8" in machines.serve(REPOSITORY, "--stages=9").refusal()

    with closing(Machines(tmp_path, environment | {"HF_ENDPOINT": hub})) as machines:
        machine = machines.serve(REPOSITORY, "--host=0.0.0.0", *https)
        machines.wait_until(lambda: machine.has_said("Serving at https://"))
        key, operators_key = re.findall(r"relay-[0-9a-f]{32}", machine.log.read_text())
        url, trust = machine.url.replace("http:", "https:"), trusting(site.authority.read_bytes())

        def status_of(path: str, key: str) -> int:
            return httpx.get(
                url + path, headers={"x-api-key": key}, verify=trust, trust_env=False
            ).status_code

        headers = {"Authorization": f"Bearer {key}"}
        with httpx.Client(base_url=url, headers=headers, verify=trust, timeout=TIMEOUT_S) as http:
            assert Reading(http, model=REPOSITORY, max_tokens=20).until().tokens == reference(20)
        assert [status_of("/status", each) for each in ("none", key, operators_key)] == [401, 403, 200]

        fresh = machine.operate("keys", "create", "bob").stdout.strip()
        assert revoke_key(machine, key).returncode == 0
        machines.wait_until(lambda: [status_of("/v1/models", each) for each in (fresh, key)] == [200, 401])
        machines.wait_until(machine.folder.plans.exists)
        stored = b"".join(file.read_bytes() for file in machine.folder.path.rglob("*") if file.is_file())
        assert not any(each.encode() in stored for each in (key, operators_key, fresh))

        machines.reboot(machine)
        machines.wait_until(lambda: machine.has_said("Serving at https://"))
        assert not re.search(r"relay-[0-9a-f]{32}", machine.log.read_text())
        assert [status_of("/v1/models", each) for each in (fresh, key)] == [200, 401]


def test_a_model_that_does_not_fit_says_so_in_the_terminal_the_status_and_the_503(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        machine = machines.serve("toy", "--memory-gb=0.001")

        machines.wait_until(lambda: machine.has_said("GB more than its workers offer"))

        status = subprocess.run([*RELAY, "status", f"--url={machine.url}"], capture_output=True, text=True)
        assert "the model does not fit" in status.stdout
        with connect(machine.url) as http:
            refusal = http.post("/v1/completions", json=request())
        assert (refusal.status_code, "Retry-After" in refusal.headers) == (503, True)
        assert "the model does not fit" in refusal.json()["error"]["message"]


@pytest.mark.parametrize(
    ("content", "advice"),
    [
        (slice(2**20), "cut short"),
        (b"version https://git-lfs.github.com/spec/v1\noid sha256:0\nsize 1\n", "LFS"),
    ],
    ids=["truncated", "pointer"],
)
def test_a_file_that_is_not_all_there_gets_a_line_of_advice(
    content: slice | bytes, advice: str, tmp_path: Path
) -> None:
    weights = shutil.copytree(TOY, tmp_path / "model") / "model.safetensors"
    weights.write_bytes(weights.read_bytes()[content] if isinstance(content, slice) else content)

    with closing(Machines(tmp_path)) as machines:
        machine = machines.serve(str(weights.parent))

        assert advice in machine.refusal()
        assert not machine.has_said("Traceback")
        assert "no gateway has started" in machine.operate("token").stderr


def test_an_etcd_of_the_operators_own_can_be_used(tmp_path: Path, credentials: Credentials) -> None:
    with running_etcd(tmp_path, credentials) as etcd, closing(Machines(tmp_path)) as machines:
        etcd.members[0].kill()
        outside = [f"--etcd={','.join(etcd.endpoints)}", f"--etcd-tls-dir={credentials.directory}"]

        machine = machines.serve("toy", *outside)

        machines.wait_until(machine.is_serving)
        assert is_in(etcd, machine, keys.plan_key(0), member=1)
        assert not machine.folder.etcd.exists()


def test_serving_again_with_other_settings_takes_a_joiner_along(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--rings=1")
        second = machines.join("second", first.token())
        machines.wait_until(lambda: first.is_serving() and len(first.nodes()) == 3)

        first.command += ["--stages=2", "--speculation=off"]
        machines.reboot(first)

        machines.wait_until(lambda: first.is_serving() and second.name in first.nodes())
        assert second.has_said("settings have changed")
        assert "--speculation=off" in psutil.Process(first.nodes()[second.name].pid).cmdline()
        with connect(first.url) as http:
            assert Reading(http, max_tokens=20).until().tokens == reference(20)
