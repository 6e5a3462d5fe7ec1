"""Real worker processes whose arithmetic goes wrong, or whose computing thread hangs."""

from pathlib import Path

import httpx
import pytest

from relay.testbed.cluster.local import WAIT_TIMEOUT_S, local_cluster
from relay.testbed.cluster.options import Options

pytestmark = pytest.mark.long

# Stands in for bad hardware: each worker looks for a file named after its process and a fault.
HARDWARE = """
import os, pathlib, sys, threading
if "worker" in sys.orig_argv:
    from relay.backend.layers import LayerRange
    sound_run, folder = LayerRange.run, pathlib.Path(__file__).parent

    def run(self, rows, states):
        outputs = sound_run(self, rows, states)
        if (folder / f"{os.getpid()}.hang").exists():
            threading.Event().wait()
        if (glitch := folder / f"{os.getpid()}.nan").exists():
            glitch.unlink()
            outputs[0, 0] = float("nan")
        return outputs

    LayerRange.run = run
"""


def test_a_nan_is_logged_and_counted_and_a_hung_worker_replaced(tmp_path: Path, monkeypatch) -> None:
    (tmp_path / "sitecustomize.py").write_text(HARDWARE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with local_cluster(Options(profile="lan", stages=2, spares=0, suspect_after_s=30)) as cluster:
        victim = next(node for node in cluster.nodes() if node.name == cluster.stage(1))

        def tokens(tenant: str) -> list[int]:
            body = {"prompt": "def f(", "max_tokens": 20, "seed": 1, "return_token_ids": True, "user": tenant}
            reply = httpx.post(f"{cluster.url}/v1/completions", json=body, timeout=WAIT_TIMEOUT_S)
            return reply.raise_for_status().json()["choices"][0]["token_ids"]

        def counted() -> bool:
            lines = httpx.get(f"{cluster.url}/metrics").text.splitlines()
            return any(
                line.startswith("relay:stage_non_finite_steps") and line.endswith(" 1.0") for line in lines
            )

        expected = tokens("sound")
        (tmp_path / f"{victim.pid}.nan").touch()
        assert tokens("glitch") == expected
        cluster.wait_until(lambda: counted() and "non-finite" in cluster.log(victim.name).read_text())

        (tmp_path / f"{victim.pid}.hang").touch()
        assert tokens("hang") == expected
        assert "has hung" in cluster.log(victim.name).read_text()
