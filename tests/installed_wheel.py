"""Installs a wheel with no pins into a fresh environment of each supported Python, and serves from it.

    make test-wheel

It needs a package index and a minute or two for each Python, so it is a step of CI and not of `make test`.
"""

import importlib.util
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

PYTHONS = ("python3.11", "python3.12", "python3.13")
PROMPT, TOKENS = [5, 6, 7, 5, 6, 7], 32


def install_and_serve(python: str, wheel: str) -> None:
    with tempfile.TemporaryDirectory("-relay") as folder:
        subprocess.run([python, "-m", "venv", f"{folder}/venv"], check=True)
        subprocess.run(
            [f"{folder}/venv/bin/pip", "install", "--quiet", "--only-binary=:all:", wheel], check=True
        )
        subprocess.run([f"{folder}/venv/bin/relay", "--version"], check=True)
        subprocess.run([f"{folder}/venv/bin/python", "-I", Path(__file__).resolve()], cwd=folder, check=True)


def serve() -> None:
    """Runs in the fresh environment."""
    sys.path.append(str(Path(__file__).parents[1]))  # For `tools`. Relay itself must come from the wheel.
    import httpx

    from relay.backend.interface import Sampling
    from relay.backend.reference import decode, whole_model
    from relay.model.checkpoint import TOY, open_checkpoint
    from tools.machines import Machines

    assert "site-packages" in TOY.parts
    assert not any(map(importlib.util.find_spec, ("torch", "matplotlib")))
    body = {"prompt": PROMPT, "seed": 1, "max_tokens": TOKENS, "ignore_eos": True, "return_token_ids": True}
    with closing(Machines(Path.cwd())) as machines:
        first = machines.serve("toy", "--stages=2")
        machines.join("second", first.token())
        machines.wait_until(first.is_serving)
        with httpx.Client(base_url=first.url, timeout=60, trust_env=False) as http:
            served = http.post("/v1/completions", json=body).json()["choices"][0]["token_ids"]
            assert all(http.get(path).is_success for path in ("/", "/metrics", "/status"))
    assert served == decode(whole_model(open_checkpoint()), PROMPT, Sampling(seed=1), TOKENS)
    print(f"Python {sys.version.split()[0]}: two machines served the reference's tokens")


def is_here(python: str) -> bool:
    return subprocess.run(f"{python} -c ''", shell=True, capture_output=True).returncode == 0


if __name__ == "__main__":
    if len(sys.argv) == 1:
        serve()
        sys.exit()
    for python in filter(is_here, PYTHONS) if any(map(is_here, PYTHONS)) else [sys.executable]:
        install_and_serve(python, sys.argv[1])
