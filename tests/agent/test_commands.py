"""A command succeeds only if all of it is done and saved, and two at once break no rule that each keeps."""

import resource
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import psutil
import pytest

from tests.agent.changing import NO_WORKER, SIBLING
from tests.agent.machines import is_whole, keys_on_disk, list_each_other
from tests.agent.machines import machines as machines
from tools.machines import WAIT_TIMEOUT_S, Machine, Machines

pytestmark = pytest.mark.long


def gateways(machines: Machines, count: int, *options: str) -> list[Machine]:
    first = machines.serve("toy", "--rings=1")
    token = first.token("--gateway")
    found = [first, *(machines.join(f"g{n}", token, "--gateway", *options) for n in range(1, count))]
    machines.wait_until(lambda: is_whole(found))
    return found


def new_key(gateway: Machine, *words: str) -> str:
    made = gateway.operate("keys", "create", *words)
    assert made.returncode == 0, made.stderr
    return made.stdout.strip()


def call(gateway: Machine, path: str, **body: object) -> Callable[[], int | None]:
    """As a command makes it, but without the time that one takes to start. None if it broke off."""
    url, identity = gateway.folder.gateway.gateways()[0], gateway.folder.gateway.control_server_context()

    def status() -> int | None:
        try:
            with httpx.Client(verify=identity, timeout=WAIT_TIMEOUT_S, trust_env=False) as http:
                return http.post(f"https://{url}/{path}", json=body).status_code
        except httpx.TransportError:
            return None

    return status


def at_once(calls: Sequence[Callable[[], int | None]]) -> list[int | None]:
    with ThreadPoolExecutor() as threads:
        return list(threads.map(lambda each: each(), calls))


def test_a_revocation_that_is_only_in_memory_is_not_confirmed_by_a_second_try(
    machines: Machines, tmp_path: Path
) -> None:
    [only] = gateways(machines, 1)
    (kept := tmp_path / "kept").write_text(new_key(only, "kept"))
    new_key(only, "leaked")
    agent, revoke = psutil.Process(only.process.pid), ("keys", "revoke", f"--not-in={kept}")
    _, most = agent.rlimit(resource.RLIMIT_FSIZE)

    agent.rlimit(resource.RLIMIT_FSIZE, (0, most))
    for flags in ["--yes"], ["--yes"], []:
        ended = only.operate(*revoke, *flags)
        assert ended.returncode == 1 and "cannot save it" in ended.stderr
    agent.rlimit(resource.RLIMIT_FSIZE, (most, most))

    assert only.operate(*revoke, "--yes").returncode == 0
    assert keys_on_disk(only) == {"kept"}


def test_a_gateway_that_was_cut_off_does_not_claim_to_have_revoked_all_of_a_tenants_keys(
    machines: Machines,
) -> None:
    *others, behind = gateways(machines, 3, *NO_WORKER)
    *their_agents, its_agent = (psutil.Process(each.process.pid) for each in (*others, behind))
    new_key(behind, "leaver")
    machines.wait_until(lambda: keys_on_disk(behind))
    its_agent.suspend()
    for each in others:  # Each waits for a call to it to fail, so that no later one lies in its socket.
        assert each.operate("keys", "list").returncode == 0
    new_key(others[0], "leaver")
    for agent in their_agents:
        agent.suspend()
    its_agent.resume()

    with ThreadPoolExecutor() as threads:
        revoking = threads.submit(call(behind, "admin/keys/revoke", tenant="leaver"))
        machines.wait_until(lambda: not keys_on_disk(behind))
        for agent in their_agents:
            agent.resume()
        assert revoking.result() == 503

    machines.wait_until(lambda: call(behind, "admin/keys/revoke", tenant="leaver")() == 200)
    assert sum(not keys_on_disk(each) for each in (*others, behind)) >= 2


def test_two_commands_at_once_leave_a_model_and_a_gateway(machines: Machines) -> None:
    pair = first, second = gateways(machines, 2)
    machines.wait_until(lambda: list_each_other(pair, pair))  # The new model needs the spare.
    assert first.operate("model", "add", str(SIBLING), "--name=small").returncode == 0

    names = zip(pair, ("toy", "small"), strict=True)
    removals = [call(each, "admin/models/remove", name=name, wait=False) for each, name in names]
    assert set(at_once(removals)) == {200, 409}
    machines.wait_until(lambda: len(second.folder.roster.catalog.live) == 1 and is_whole(pair))

    drains = [call(each, "admin/drain", node=f"{each.name}-gateway") for each in pair]
    assert set(at_once(drains)) == {200, 409}


def test_of_two_gateways_that_remove_each_other_one_stays(machines: Machines) -> None:
    pair = first, second = gateways(machines, 2)

    statuses = at_once([call(first, "remove", node=second.name), call(second, "remove", node=first.name)])

    assert statuses.count(200) == 1
    stays, goes = pair if statuses[0] == 200 else pair[::-1]
    assert "has been removed" in goes.refusal()
    assert stays.folder.roster.removed == {goes.name}
    machines.wait_until(stays.is_serving)
