"""Every machine goes to a build with a newer protocol, one at a time, and no client notices."""

import pytest

from relay.cluster.protocols import SPOKEN
from tests.agent.machines import import_keys, is_whole, revoke_key, status_for
from tests.agent.machines import machines as machines
from tests.gateway.readings import connect, request
from tests.gateway.stock_clients import KINDS, harmed, stock_load
from tools.later_build import later_build
from tools.machines import Machine

pytestmark = pytest.mark.long

KEY, REVOKED_KEY, TOKENS = "key-of-alice-0123456789", "key-of-bob-0123456789", 40


def fingerprint_at(machine: Machine) -> str:
    with connect(machine.url, KEY) as http:
        return http.post("/v1/completions", json=request(max_tokens=1)).json()["system_fingerprint"]


def newest_protocols(gateway: Machine, machine: Machine) -> list[int]:
    nodes = gateway.nodes()
    names = (machine.name, f"{machine.name}-gateway")
    return [nodes[name].protocol for name in names if name in nodes and nodes[name].health == "healthy"]


def test_no_stock_client_notices_an_upgrade_of_one_machine_at_a_time(machines, tmp_path):
    first = machines.serve("toy", "--stages=2", "--rings=1", "--no-worker", "--site=a", "--layer-step-ms=2")
    gateways = [first]
    gateways += [machines.join(f"g{n}", first.token("--gateway"), "--gateway", "--no-worker") for n in (1, 2)]
    workers = [machines.join(f"w{n}", first.token(), "--site=a", "--layer-step-ms=2") for n in range(3)]
    front = machines.join("front", first.token("--front"), "--front", "--site=a", "--front-processes=1")
    machines.wait_until(lambda: is_whole(gateways) and len(first.nodes()) == 6 and front.is_serving())
    import_keys(first, f"{KEY} alice\n{REVOKED_KEY} bob\n")
    machines.wait_until(lambda: status_for(front, "wrong") == 401)
    build, fingerprint = later_build(tmp_path / "later"), fingerprint_at(front)

    def upgrade(*some: Machine) -> None:
        for each in some:
            machines.upgrade(each, build)
            machines.wait_until(lambda each=each: newest_protocols(first, each) == [SPOKEN.newest + 1])
            machines.wait_until(lambda: is_whole(gateways))

    with stock_load(front.url, len(KINDS), TOKENS, KEY) as calls:
        upgrade(workers[0], first, workers[1])

        assert revoke_key(first, REVOKED_KEY).returncode == 0
        assert gateways[1].operate("config", "set", "max-queue-s=100").returncode == 0
        everyone = *gateways, *workers, front
        machines.wait_until(
            lambda: all(each.folder.node_config().settings.max_queue_s == 100 for each in everyone)
        )
        machines.wait_until(lambda: all(status_for(each, REVOKED_KEY) == 401 for each in gateways))

        upgrade(gateways[1], workers[2], gateways[2])

    assert len(calls) > len(KINDS) and harmed(calls, TOKENS) == []
    machines.upgrade(front, build)
    machines.wait_until(front.is_serving)
    assert fingerprint_at(front) == fingerprint
    assert len(first.folder.roster.catalog.pools) == 1
    assert not any(each.has_said("another version") for each in gateways)


def test_a_build_that_gives_other_tokens_forms_its_own_ring_beside_the_old(machines, tmp_path):
    """Each machine holds a whole ring, and either could be the other's spare."""
    old = machines.serve("toy", "--layer-step-ms=2")
    new = machines.join("new", old.token("--gateway"), "--gateway", "--layer-step-ms=2")
    machines.wait_until(lambda: is_whole([old, new]) and len(old.nodes()) == 4)
    import_keys(old, f"{KEY} alice\n")
    build = later_build(tmp_path / "later", gives_other_tokens=True)

    with stock_load(old.url, len(KINDS), TOKENS, KEY) as calls:
        machines.upgrade(new, build)
        machines.wait_until(new.is_serving)

    assert calls and harmed(calls, TOKENS) == []
    assert all(each.nodes().keys() == {each.name, f"{each.name}-gateway"} for each in (old, new))
    resume = {"token_ids": [5], "system_fingerprint": fingerprint_at(old)}
    for machine, status in ((old, 200), (new, 400)):
        with connect(machine.url, KEY) as http:
            assert http.post("/v1/completions", json=request(resume=resume)).status_code == status

    machines.upgrade(old, build)
    machines.wait_until(lambda: old.is_serving() and len(new.nodes()) == 4)
    assert fingerprint_at(old) == fingerprint_at(new)
