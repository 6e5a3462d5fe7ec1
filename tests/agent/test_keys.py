"""`relay keys` and `/admin/keys` on real gateways."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import httpx
import pytest

from relay.cluster.keys.keyring import digest_of, id_of
from relay.system.processes import RELAY
from tests.agent.machines import import_keys, power_off, revoke_key, status_for, voters
from tests.agent.machines import machines as machines
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long


def from_afar(gateway: Machine, key: str, *words: str) -> subprocess.CompletedProcess[str]:
    command, environment = [*RELAY, *words, f"--url={gateway.url}"], os.environ | {"RELAY_API_KEY": key}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def call(gateway: Machine, key: str, method: str, path: str, body: object = None) -> httpx.Response:
    return httpx.request(method, gateway.url + path, json=body, headers={"x-api-key": key}, trust_env=False)


def create(gateway: Machine, *words: str) -> str:
    made = gateway.operate("keys", "create", *words)
    assert (made.returncode, made.stderr, made.stdout.count("\n")) == (0, "", 1), made.stderr
    return made.stdout.strip()


def test_only_an_admin_key_changes_the_cluster(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    machines.wait_until(lambda: status_for(first, "none") == 200)
    assert call(first, "", "POST", "/admin/keys", {"tenant": "thief", "admin": True}).status_code == 403
    assert "never had a key" in first.operate("keys", "revoke", "-", given="sk-none-0123456789").stderr
    admin, operator = create(first, "ops", "--admin"), create(first, "operator")
    machines.wait_until(lambda: status_for(first, operator) == 200 and status_for(first, "none") == 401)

    for key, status in ("none", 401), (operator, 403):
        for method, path in ("GET", "keys"), ("POST", "keys"), ("DELETE", f"keys/{id_of(digest_of(admin))}"):
            assert call(first, key, method, f"/admin/{path}", {"tenant": "thief"}).status_code == status
        refusal = from_afar(first, key, "keys", "create", "thief")
        assert (refusal.returncode, refusal.stdout, refusal.stderr.count("\n")) == (1, "", 1)
    for path in "%2e%2e/update", "keys/%2e%2e%2f%2e%2e%2fspec", "nothing":
        assert call(first, admin, "GET", f"/admin/{path}").json()["error"]["code"] == "not_found"
    for body in {"tenant": "two words"}, {"tenant": ""}, {"tenant": "a", "is_admin": True}, []:
        assert call(first, admin, "POST", "/admin/keys", body).json()["error"]["code"] == "invalid_value"

    made = call(first, admin, "POST", "/admin/keys", {"tenant": "alice", "note": "laptop"}).json()
    bobs = from_afar(first, admin, "keys", "create", "bob").stdout.strip()
    assert call(first, admin, "DELETE", f"/admin/keys/{made['id']}").json()["revoked"]
    assert from_afar(first, admin, "keys", "revoke", "--tenant=bob").returncode == 1
    assert [status_for(first, key) for key in (made["key"], bobs)] == [401, 200]
    assert from_afar(first, admin, "keys", "revoke", "--tenant=bob", "--yes").returncode == 0
    listed = json.loads(from_afar(first, admin, "keys", "list", "--json").stdout)
    assert {each["tenant"]: each["revoked"] for each in listed} == {
        "alice": True,
        "bob": True,
        "operator": False,
        "ops": False,
    }
    assert status_for(first, bobs) == 401

    # What is piped in ends the key that was meant, or is refused.
    for given in f"Bearer {operator}", f'"{operator}"', f"{operator},operator", f"// {operator} operator":
        assert "(line 1)" in first.operate("keys", "revoke", "-", given=given).stderr
    assert first.operate("keys", "revoke", "-", given=id_of(digest_of(operator))).returncode == 0
    machines.wait_until(lambda: status_for(first, operator) == 401)


def test_a_joiner_beyond_loopback_lets_nobody_in_and_locks_no_other_gateway(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker", "--host=0.0.0.0")

    machines.wait_until(lambda: second.has_said("relay keys create TENANT") and status_for(second, "none"))

    assert [status_for(each, "none") for each in (first, second)] == [200, 401]


def test_a_gateway_on_loopback_demands_a_key_once_another_has_a_file(
    machines: Machines, tmp_path: Path
) -> None:
    (file := tmp_path / "own").write_text(
        "sk-first-0123456789 alice\nsk-second-0123456789 bob\nsk-third-0123456789 carol\n"
    )
    first = machines.serve("toy", "--no-worker", f"--api-keys={file}")
    second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
    machines.wait_until(lambda: status_for(second, "none"))
    assert [status_for(second, key) for key in ("", "none", "sk-first-0123456789")] == [401] * 3
    machines.wait_until(lambda: second.has_said("relay keys create TENANT"))

    # A key of a file can be revoked though the cluster never had it, and no import brings it back.
    assert second.operate("keys", "revoke", "-", given="sk-third-0123456789\n").returncode == 0
    machines.wait_until(lambda: status_for(first, "sk-third-0123456789") == 401)
    assert "(line 3)" in first.operate("keys", "import", str(file)).stderr
    import_keys(first, "sk-first-0123456789 alice\nsk-second-0123456789 bob\n")
    machines.wait_until(lambda: status_for(second, "sk-second-0123456789") == 200)

    # A line that is taken out ends its key only there, and the command that is still needed is named.
    file.write_text(text := "sk-first-0123456789 alice\nsk-third-0123456789 carol\n")
    command = f"relay keys revoke {id_of(digest_of('sk-second-0123456789'))}"
    machines.wait_until(lambda: first.has_said(command))
    assert [status_for(each, "sk-second-0123456789") for each in (first, second)] == [401, 200]
    status = subprocess.check_output([*RELAY, "status", f"--url={first.url}"], text=True)
    assert command in status
    assert revoke_key(first, "sk-second-0123456789").returncode == 0
    machines.wait_until(lambda: status_for(second, "sk-second-0123456789") == 401)

    (stray := second.folder.path / "api-keys").write_text("sk-stray-0123456789 eve\n")
    machines.wait_until(lambda: second.has_said(f"relay keys import {stray}"))
    assert status_for(second, "sk-stray-0123456789") == 401
    assert file.read_text() == text

    # A tenant's keys include those that only the file has.
    file.write_text(f"{text}sk-fourth-0123456789 alice\n")
    machines.wait_until(lambda: status_for(first, "sk-fourth-0123456789") == 200)
    done = first.operate("keys", "revoke", "--tenant=alice", "--yes")
    assert done.returncode == 0 and id_of(digest_of("sk-fourth-0123456789")) in done.stdout
    machines.wait_until(lambda: status_for(first, "sk-fourth-0123456789") == 401)


def test_many_keys_reach_a_newcomer_and_a_worker_and_come_back_from_that(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    import_keys(first, "".join(f"key-of-the-tenant-{number} tenant\n" for number in range(5000)))
    second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
    worker = machines.join("worker", first.token())
    machines.wait_until(lambda: status_for(second, "none"))
    assert {status_for(second, f"key-of-the-tenant-{number}") for number in range(0, 5000, 100)} == {200}
    machines.wait_until(
        lambda: len(list(worker.folder.encrypted_keys.glob("??"))) == 256 == len(second.folder.keys.shards)
    )

    files = [*first.folder.keys_folder.iterdir(), *worker.folder.encrypted_keys.iterdir()]
    before = {file: file.stat().st_ino for file in files}
    assert revoke_key(second, "key-of-the-tenant-0").returncode == 0
    machines.wait_until(lambda: sum(file.stat().st_ino != before[file] for file in files) == 2)

    for gateway in first, second:
        power_off(machines, gateway)
    for gateway in first, second:
        for file in gateway.folder.keys_folder.iterdir():
            file.unlink()
        machines.reboot(gateway)
    machines.wait_until(
        lambda: status_for(first, "key-of-the-tenant-1") == status_for(second, "key-of-the-tenant-1") == 200
    )
    machines.wait_until(lambda: first.folder.keys.count_in_use() == 4999)
    assert status_for(first, "key-of-the-tenant-0") == status_for(second, "key-of-the-tenant-0") == 401


def test_a_gateway_whose_agent_hangs_still_learns_of_keys_and_revocations(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    _, hung = (machines.join(each, first.token("--gateway"), "--gateway", "--no-worker") for each in "ab")
    machines.wait_until(lambda: len(voters(first)) == 3 and status_for(hung, "none") == 200)
    os.kill(hung.process.pid, signal.SIGSTOP)

    key = create(first, "alice")
    machines.wait_until(lambda: [status_for(hung, each) for each in ("none", key)] == [401, 200])
    assert revoke_key(first, key).returncode == 0
    machines.wait_until(lambda: status_for(hung, key) == 401)


def test_a_lone_gateway_writes_its_keys_again_if_they_are_deleted_while_it_runs(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    import_keys(first, "sk-first-0123456789 alice\nsk-second-0123456789 bob\n")
    assert revoke_key(first, "sk-second-0123456789").returncode == 0
    before = first.folder.keys

    shutil.rmtree(first.folder.keys_folder)

    machines.wait_until(lambda: first.folder.keys == before)
