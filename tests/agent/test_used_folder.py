"""A state folder that Relay 0.6 or 0.7 has used opens whole, and no earlier or later release's is misread.

That in `old_folders/0.6` was made by running that version:

    relay serve PLACE/main --max-queue-s 200 --kv-disk-gb 5, and two of `relay join`
    relay remove, of one of those, and relay token --revoke
    relay keys import, for acme, bolt and leaked; relay tenants set acme --weight 3
    relay model add PLACE/small --name small
    relay config set max-queue-s=10, and then kv-disk-gb=0 --model main
    five requests, relay keys revoke of leaked's key, and relay usage --strict --json > usage.json

That in `old_folders/0.7` was made likewise, by commit b12e870e. There the machine that was removed was a
gateway that had served, and the first was restarted between requests, so the accounts have three usage logs.

Both models were copies of the toy. Each folder is here without its private keys, its etcd and those files.
"""

import fcntl
import json
import shutil
from contextlib import closing
from datetime import timedelta
from pathlib import Path

import httpx
import pytest
from msgspec.structs import replace

from relay.agent.host.default_folders import claimed_folder
from relay.agent.host.state_folder import Identity, StateFolder
from relay.agent.roster.witness import encrypted_parts
from relay.cluster.joining.token import pin_of
from relay.errors import UserError
from relay.migrations.encrypted import decrypt_copy
from relay.migrations.folder import migrate
from relay.model.checkpoint import TOY
from relay.system.disk import FORMAT, MARK
from relay.system.processes import Ports
from relay.transport import certificates
from relay.transport.certificates import Authority
from tests.agent.machines import machines as machines
from tests.agent.machines import status_for
from tests.agent.used_folder import USED, copied
from tools.machines import WAIT_TIMEOUT_S, Machines

of_each_release = pytest.mark.parametrize("used", USED, ids=lambda path: path.name)


def key_of(tenant: str) -> str:
    return f"sk-{tenant}-0123456789abcdef"


def put_back_models(place: Path, folder: StateFolder) -> None:
    for name in "main", "small":
        shutil.copytree(TOY, place / name)
    for replica in folder.replicas():
        shutil.copytree(replica.original(replica.spec.model), replica.path(replica.spec.model))


def put_back_secrets(first: StateFolder, worker: StateFolder, ports: Ports) -> None:
    """With new private keys, and ports that are free."""
    identity, roster = first.identity, first.roster
    assert identity
    nodes, pin = Authority.at(first.node_authority), pin_of(Authority.at(first.control_server_authority).pem)
    first.save_identity(replace(identity, pin=pin))
    (other,), machines = roster.workers - {identity.name}, dict(roster.machines)
    for name, folder in (identity.name, first), (other, worker):
        certificates.write_key(folder.worker.key, key := certificates.new_key())
        machines[name] = certificates.key_digest(key.public_key())
    nodes.issue(worker.worker, other, "worker", timedelta(days=1))
    worker.save_identity(Identity(other, pin, is_gateway=False))
    address, peer, coordinator = (f"127.0.0.1:{ports.reserve()}" for _ in range(3))
    record = replace(
        roster.gateways[identity.name], address=address, peer_url=f"https://{peer}", coordinator=coordinator
    )
    first.save_roster(replace(roster, machines=machines, gateways={identity.name: record}))


@pytest.mark.long
@of_each_release
def test_it_serves_with_its_keys_revocations_settings_models_and_usage(
    machines: Machines, tmp_path: Path, used: Path
) -> None:
    folder = copied(tmp_path, used)
    before = folder.roster
    put_back_models(tmp_path, folder)
    with closing(Ports()) as ports:
        put_back_secrets(folder, StateFolder(tmp_path / "worker"), ports)
        first = machines.serve(str(tmp_path / "main"), "--max-queue-s=200", "--kv-disk-gb=5")
        machines.wait_until(lambda: status_for(first, key_of("acme")) is not None)
        machines.join("worker", first.token())

        def status_of(path: str, **options: object) -> int:
            headers = {"x-api-key": key_of("bolt")}
            method, url = "POST" if options else "GET", first.url + path
            return httpx.request(
                method, url, headers=headers, timeout=60, trust_env=False, **options
            ).status_code

        def printed(*words: str) -> object:
            done = first.operate(*words, "--json")
            assert done.returncode == 0, done.stderr
            return json.loads(done.stdout)

        machines.wait_until(lambda: all(status_of(f"/health?model={x}") == 200 for x in ("main", "small")))

        assert printed("usage", "--strict") == json.loads((used / "usage.json").read_text())
        assert [status_for(first, key_of(each)) for each in ("acme", "bolt", "leaked")] == [200, 200, 401]
        for model in "main", "small":
            assert status_of("/v1/completions", json={"model": model, "prompt": "a", "max_tokens": 2}) == 200

    after = folder.roster
    assert after.catalog.pools == before.catalog.pools and after.machines.keys() == before.machines.keys()
    assert (
        (after.removed, after.revoked) == (before.removed, before.revoked) and after.removed and after.revoked
    )
    assert after.catalog.settings.options.max_queue_s == 10 and folder.keys.tenant("acme").weight == 3
    assert first.has_said("--kv-disk-gb=0 holds")


@pytest.mark.long
@pytest.mark.parametrize(
    ("refused", "other"), [("main", "small"), ("small", "main")], ids=["served", "added"]
)
def test_a_model_with_an_adapter_is_refused_until_it_is_given_again_and_the_other_serves(
    refused: str, other: str, machines: Machines, tmp_path: Path
) -> None:
    folder = copied(tmp_path, USED[-1])  # 0.7 went on serving the base that 0.6 had stored.
    put_back_models(tmp_path, folder)
    (adapter := tmp_path / refused / "adapter_config.json").write_text("{}")
    with closing(Ports()) as ports:
        put_back_secrets(folder, StateFolder(tmp_path / "worker"), ports)
        first = machines.serve(str(tmp_path / "main"), "--max-queue-s=200", "--kv-disk-gb=5")
        machines.wait_until(lambda: status_for(first, key_of("acme")) is not None)
        machines.join("worker", first.token())

        def reply_of(model: str) -> httpx.Response:
            body, headers = {"model": model, "prompt": "a", "max_tokens": 2}, {"x-api-key": key_of("bolt")}
            url = f"{first.url}/v1/completions"
            return httpx.post(url, json=body, headers=headers, timeout=WAIT_TIMEOUT_S, trust_env=False)

        machines.wait_until(lambda: reply_of(other).is_success)

        assert (reply := reply_of(refused)).status_code == 503 and "refuses this model" in reply.text
        assert first.has_said(f"{adapter.parent} has a LoRA adapter") and not first.has_said(
            "as it was, since"
        )
        assert '"refused"' in first.operate("model", "list", "--json").stdout

        adapter.unlink()
        assert first.operate("model", "replace", refused, str(adapter.parent), "--yes").returncode == 0
        machines.wait_until(lambda: reply_of(refused).is_success)


@of_each_release
def test_its_workers_copy_has_every_model_setting_key_and_removal(used: Path) -> None:
    first, secret = StateFolder(used / "first"), bytes.fromhex((used / "worker" / "seal-secret").read_text())

    roster, keys, _ = decrypt_copy(encrypted_parts(StateFolder(used / "worker")), secret)

    assert sorted(pool.names for pool in roster.catalog.current.values()) == [("main",), ("small",)]
    assert roster.catalog.settings.options.max_queue_s == 10 and roster.removed and roster.revoked
    assert keys == first.keys and keys.count_in_use() == 2


@of_each_release
def test_a_second_start_converts_nothing(tmp_path: Path, used: Path) -> None:
    folder = copied(tmp_path, used)

    def start() -> dict[Path, bytes]:
        with claimed_folder(folder.path, "serve"):
            migrate(folder.path, None, print)
        return {path: path.read_bytes() for path in folder.path.rglob("*") if path.is_file()}

    assert start() == start()


def test_it_is_left_alone_while_0_6_uses_it_and_afterwards_0_6_cannot_open_it(tmp_path: Path) -> None:
    folder = copied(tmp_path)

    with (folder.path / "lock").open("a") as lock:  # This is how every earlier release starts.
        fcntl.flock(lock, fcntl.LOCK_EX)
        with (
            pytest.raises(UserError, match="an earlier Relay is using"),
            claimed_folder(folder.path, "serve"),
        ):
            pass
    with claimed_folder(folder.path, "serve"):
        pass

    with pytest.raises(IsADirectoryError):
        (folder.path / "lock").open("a")


def test_a_folder_that_has_been_opened_states_a_format_that_07_refuses(tmp_path: Path) -> None:
    (tmp_path / MARK).touch()  # As 0.7 left it. That release takes any format up to 1.

    with claimed_folder(tmp_path, "serve"):
        assert int((tmp_path / MARK).read_text()) == FORMAT > 1


def test_a_folder_of_a_later_format_is_refused(tmp_path: Path) -> None:
    (tmp_path / MARK).write_text(f"{FORMAT + 1}\n")

    with pytest.raises(UserError, match="a later version of Relay"), claimed_folder(tmp_path, "serve"):
        pass

    assert [each.name for each in tmp_path.iterdir()] == [MARK]
