"""`relay drain` returns once a node holds nothing, and refuses what would stop the service."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import httpx
import msgspec
import pytest

from relay.backend.interface import Sampling
from relay.backend.reference import decode, whole_model
from relay.cluster.plan import View
from relay.cluster.protocols import EDITION
from relay.control import keys
from relay.control.etcd.bodies import Range, parse, snapshot_of, under
from relay.model.checkpoint import open_checkpoint
from tests.agent.machines import is_whole, relay
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

PROMPT, TOKENS = list(range(5, 105)), 300


def complete(machine: Machine) -> list[int]:
    body = {"prompt": PROMPT, "seed": 1, "max_tokens": TOKENS, "ignore_eos": True, "return_token_ids": True}
    reply = httpx.post(f"{machine.url}/v1/completions", json=body, timeout=120, trust_env=False)
    return reply.raise_for_status().json()["choices"][0]["token_ids"]


def open_streams(machine: Machine) -> int:
    rings = httpx.get(f"{machine.url}/status", trust_env=False).json()["rings"]
    return sum(ring["report"]["sequences"] for ring in rings if ring["report"])


def refusal(machine: Machine, node: str) -> str:
    ended = machine.operate("drain", node)
    assert ended.returncode == 1
    return ended.stderr


def test_a_gateway_that_has_had_sigterm_is_no_successor(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy")
        flags = "--gateway", "--no-worker", "--front-processes=1", "--shutdown-delay-s=300"
        second = machines.join("second", first.token("--gateway"), *flags)
        machines.wait_until(lambda: is_whole([first, second]))

        second.process.terminate()
        machines.wait_until(lambda: any(each.front_is_stopping for each in view_at(first).gateways))

        assert "no other gateway serves" in refusal(first, f"{first.name}-gateway")


def view_at(gateway: Machine) -> View:
    [pool], credentials = gateway.folder.roster.catalog.live, gateway.folder.gateway
    url = f"https://{credentials.gateways()[0]}/pools/{pool}/{EDITION}/v3/kv/range"
    body, trust = msgspec.json.encode(under(keys.ROOT)), credentials.control_server_context()
    reply = httpx.post(url, content=body, verify=trust, timeout=120, trust_env=False)
    return keys.view_of(snapshot_of(parse(reply.text, Range))) if reply.is_success else View()


def test_a_stage_and_then_a_gateway_are_drained_under_a_stream(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines, ThreadPoolExecutor() as threads:
        slow = "--layer-step-ms=6", "--speculation=off", "--suspect-after-s=5"
        first = machines.serve("toy", "--stages=1", "--rings=1", *slow)
        machines.wait_until(first.is_serving)
        assert "no running node is called nobody" in refusal(first, "nobody")
        assert "no spare could take its stage" in refusal(first, first.name)
        assert "no other gateway serves" in refusal(first, f"{first.name}-gateway")
        second = machines.join("second", first.token("--gateway"), "--gateway", slow[0])
        machines.wait_until(lambda: second.is_serving() and second.name in first.nodes())
        answer = threads.submit(complete, first)
        machines.wait_until(lambda: open_streams(first))

        assert second.operate("drain", first.name).returncode == 0
        drained = second.nodes()[first.name]
        assert (drained.role, drained.health) == ("spare", "draining") and not answer.done()
        assert f"from {first.name}, which was draining" in relay("status", f"--url={second.url}")

        assert second.operate("drain", f"{first.name}-gateway").returncode == 0
        assert answer.result(timeout=1) == decode(whole_model(open_checkpoint()), PROMPT, Sampling(1), TOKENS)
        assert second.is_serving() and not first.is_serving()

        assert "no other gateway serves" in first.operate("remove", second.name).stderr
        assert second.is_serving() and not first.folder.roster.removed
