"""An answer that is resumed after the cache has shrunk is not called finished, whatever etcd forgot."""

import json
import shutil
from pathlib import Path

import httpx
import pytest

from relay.model.checkpoint import TOY
from tests.agent.machines import machines as machines
from tests.agent.machines import power_off
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

CONTEXT = 16_384
SMALL_GB = 0.45  # Of memory. It holds about 10,000 of the toy's tokens.


def context_of(machine: Machine) -> int:
    return int(httpx.get(f"{machine.url}/health", timeout=None, trust_env=False).json()["max_model_len"])


def test_a_new_setting_does_not_make_a_cut_answer_look_finished(machines: Machines, tmp_path: Path) -> None:
    model = shutil.copytree(TOY, tmp_path / "long", ignore=shutil.ignore_patterns("sibling", "drafter*"))
    config = json.loads((model / "config.json").read_text()) | {"max_position_embeddings": CONTEXT}
    (model / "config.json").write_text(json.dumps(config))
    large = machines.serve(str(model), "--speculation=off", "--memory-gb=1")
    machines.wait_until(lambda: large.has_said(f"Context: {CONTEXT:,}"))
    power_off(machines, large)
    small = machines.serve(str(model), "--speculation=off", f"--memory-gb={SMALL_GB}", "--max-queue-s=200")
    machines.wait_until(small.is_serving)
    room = context_of(small)
    assert room < CONTEXT
    body = {"prompt": [5] * (room - 8), "max_tokens": 100, "seed": 1, "ignore_eos": True}

    reply = httpx.post(
        f"{small.url}/v1/completions",
        json=body | {"resume": {"token_ids": [5]}},
        timeout=None,
        trust_env=False,
    ).json()

    assert reply["error"]["code"] == "cache_too_small"
