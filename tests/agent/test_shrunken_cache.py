"""An answer that is resumed under a cache of another size is the same answer, whatever etcd forgot."""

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


def context_of(machines: Machines, machine: Machine, above: int = 0) -> int:
    """A ring that restarts with other memory may serve at its old size, and then pause to be resized."""
    seen: list[int] = []

    def has_it() -> bool:
        health = httpx.get(f"{machine.url}/health", timeout=None, trust_env=False).json()
        seen.append(health.get("max_model_len", 0))
        return seen[-1] > above

    machines.wait_until(has_it)
    return seen[-1]


@pytest.fixture
def model(tmp_path: Path) -> Path:
    model = shutil.copytree(TOY, tmp_path / "long", ignore=shutil.ignore_patterns("sibling", "drafter*"))
    config = json.loads((model / "config.json").read_text()) | {"max_position_embeddings": CONTEXT}
    (model / "config.json").write_text(json.dumps(config))
    return model


def test_a_new_setting_does_not_make_a_cut_answer_look_finished(machines: Machines, model: Path) -> None:
    large = machines.serve(str(model), "--speculation=off", "--memory-gb=1")
    machines.wait_until(lambda: large.has_said(f"Context: {CONTEXT:,}"))
    power_off(machines, large)
    small = machines.serve(str(model), "--speculation=off", f"--memory-gb={SMALL_GB}", "--max-queue-s=200")
    machines.wait_until(small.is_serving)
    room = context_of(machines, small)
    assert room < CONTEXT
    body = {"prompt": [5] * (room - 8), "max_tokens": 100, "seed": 1, "allowed_token_ids": [5]}

    reply = httpx.post(
        f"{small.url}/v1/completions",
        json=body | {"resume": {"token_ids": [5]}},
        timeout=None,
        trust_env=False,
    ).json()

    assert reply["error"]["code"] == "cache_too_small"

    # So does the next resume, and one whose prompt no longer fits. Neither is the client's mistake.
    for prompt_tokens in room - 8, room + 8:
        again = body | {"prompt": [5] * prompt_tokens, "resume": reply["error"]["committed"]}
        refusal = httpx.post(f"{small.url}/v1/completions", json=again, timeout=None, trust_env=False)
        assert (refusal.status_code, refusal.json()["error"]["code"]) == (503, "cache_too_small")

    def chat(**fields: object) -> dict:
        body = {"messages": [{"role": "user", "content": " self" * words}], "seed": 1, "ignore_eos": True}
        return httpx.post(
            f"{small.url}/v1/chat/completions", json=body | fields, timeout=None, trust_env=False
        ).json()

    words = 100
    words += room - 8 - chat(max_tokens=1)["usage"]["prompt_tokens"]
    first = chat(return_token_ids=True)
    (whole,) = first["choices"]
    tokens_alone = {"token_ids": whole["token_ids"][:2]}
    resume = tokens_alone | {"system_fingerprint": first["system_fingerprint"]}
    (rest,) = chat(return_token_ids=True, resume=resume)["choices"]
    assert (rest["token_ids"], rest["finish_reason"]) == (whole["token_ids"][2:], "length")
    assert chat(resume=tokens_alone)["error"]["code"] == "cache_too_small"


def test_a_cut_prompt_is_resumed_as_it_was_cut_under_a_larger_cache(machines: Machines, model: Path) -> None:
    def ask(machine: Machine, **fields: object) -> httpx.Response:
        return httpx.post(f"{machine.url}/v1/completions", json=body | fields, timeout=None, trust_env=False)

    small = machines.serve(str(model), "--speculation=off", f"--memory-gb={SMALL_GB}")
    machines.wait_until(small.is_serving)
    body = {
        "prompt": list(range(100, 199)),
        "truncate_prompt_tokens": -1,
        "max_tokens": context_of(machines, small) - 50,
    }
    body |= {"seed": 1, "return_token_ids": True, "stop": " "}
    reply = ask(small, min_tokens=8).json()
    (whole,) = reply["choices"]
    tokens_alone = {"token_ids": whole["token_ids"][:2]}
    resume = {"min_tokens": 8, "resume": tokens_alone | {"system_fingerprint": reply["system_fingerprint"]}}
    assert ask(small, **resume).json()["choices"][0]["token_ids"] == whole["token_ids"][2:]
    power_off(machines, small)
    large = machines.serve(str(model), "--speculation=off", "--memory-gb=0.48", "--max-queue-s=200")
    machines.wait_until(large.is_serving)
    assert body["max_tokens"] + 99 < context_of(machines, large, above=body["max_tokens"] + 50) < CONTEXT

    (rest,) = ask(large, **resume).json()["choices"]

    assert (rest["prompt_token_ids"], rest["token_ids"]) == (body["prompt"][-50:], whole["token_ids"][2:])
    assert ask(large, min_tokens=8, resume=tokens_alone).status_code == 400


def test_the_last_of_two_gateways_cuts_a_prompt_as_the_other_did(machines: Machines, model: Path) -> None:
    def ask(machine: Machine, **fields: object) -> dict:
        url = f"{machine.url}/v1/completions"
        return httpx.post(url, json=body | fields, timeout=None, trust_env=False).json()

    first = machines.serve(str(model), "--speculation=off", "--no-worker")
    machines.wait_until(lambda: first.operate("token").returncode == 0)
    second = machines.join("second", first.token("--gateway"), "--gateway", f"--memory-gb={SMALL_GB}")
    machines.wait_until(lambda: first.is_serving() and second.is_serving())
    body = {
        "prompt": list(range(100, 199)),
        "truncate_prompt_tokens": -1,
        "max_tokens": context_of(machines, first) - 50,
    }
    body |= {"seed": 1, "return_token_ids": True, "stop": " ", "min_tokens": 8}
    reply = ask(first)
    tokens = reply["choices"][0]["token_ids"]
    resume = {"token_ids": tokens[:2], "system_fingerprint": reply["system_fingerprint"]}
    power_off(machines, first)

    assert ask(second, resume=resume)["choices"][0]["token_ids"] == tokens[2:]
    assert ask(second)["choices"][0]["token_ids"] == tokens
