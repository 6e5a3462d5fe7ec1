"""What was confirmed outlives a power cut that drops every unsynced write (P8, P201, P410, P456)."""

import asyncio
import json
import os
import shutil
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from threading import Event

import httpx
import psutil
import pytest

from relay.accounts.database import FILE, Database, sync
from relay.errors import UserError
from relay.gateway.errors import ApiError
from relay.migrations.accounts.folder import migrate_accounts
from tests.agent.disks import Disk
from tests.agent.disks import disk as disk
from tests.agent.machines import import_keys, power_off, revoke_key, status_for
from tests.agent.machines import machines as machines
from tests.agent.usage_log_agents import Agents
from tests.gateway.billing import accounts_in, report_of, save, total
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

ACCOUNTS_OF_0_5 = Path(__file__).parents[1] / "migrations" / "old_accounts" / "0.5.tar.xz"
KEPT, LEAKED = "sk-kept-0123456789abcdef", "sk-leaked-0123456789abcdef"


def cut_power(machines: Machines, machine: Machine, disk: Disk) -> None:
    """And bring it back. Its processes are stopped first, so that none sees the disk fail."""
    for each in (agent := psutil.Process(machine.process.pid), *agent.children(recursive=True)):
        with suppress(psutil.Error):
            each.suspend()
    disk.cut_power()
    power_off(machines, machine)
    disk.power_on()
    machines.reboot(machine)


def is_answered(machine: Machine, key: str = "") -> bool:
    body, headers = {"prompt": "def f(", "max_tokens": 2, "ignore_eos": True}, {"x-api-key": key}
    reply = httpx.post(
        f"{machine.url}/v1/completions", json=body, headers=headers, timeout=600, trust_env=False
    )
    return reply.is_success or bool(reply.json()["error"].get("committed", {}).get("token_ids"))


def whole_total(gateway: Machine) -> int | None:
    """Of requests."""
    done = gateway.operate("usage", "--json", "--strict")
    return None if done.returncode else sum(row["requests"] for row in json.loads(done.stdout))


def test_a_cut_drops_what_was_not_synced_and_nothing_else(disk):
    for name in "synced", "written":
        with (disk.path / name).open("wb", buffering=0) as file:
            file.write(b"text")
            if name == "synced":
                os.fsync(file.fileno())
    disk.cut_power()
    disk.power_on()

    assert [each.name for each in disk.path.iterdir() if each.is_file() and each.read_bytes()] == ["synced"]


def test_usage_that_a_coordinator_has_called_saved_is_on_its_disk(disk):
    async def story() -> None:
        running = asyncio.create_task((accounts := accounts_in(disk.path / "accounts")).run())
        for number in range(20):
            await save(accounts, report_of(str(number)))
        disk.cut_power()
        running.cancel()

    asyncio.run(story())
    disk.power_on()

    with closing(Database(disk.path / "accounts")) as database:
        assert total(database).requests == 20


def test_usage_that_a_gateway_says_it_has_is_on_its_disk_whoever_wrote_it(disk):
    async def story() -> dict[str, int]:
        agents = Agents(disk.path, ["only"])
        with closing(Database(disk.path / "only")):  # As its coordinator, which keeps the file open.
            sync(disk.path / "only")
            agents.serve("only", "request")
            said = await agents.of["only"].copies.usage_logs_at("only")
            disk.cut_power()
        return said.versions

    said = asyncio.run(story())
    disk.power_on()

    with closing(Database(disk.path / "only")) as database:
        assert database.versions() == said != {}


def test_no_request_is_lost_with_a_gateways_power_if_its_front_is_elsewhere(disk, machines):
    gateway = machines.serve("toy", "--speculation=off")
    front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    answered, is_over = list[bool](), Event()

    def ask() -> None:
        while not is_over.is_set():
            answered.append(is_answered(front))

    with ThreadPoolExecutor() as threads:
        clients = [threads.submit(ask) for _ in range(8)]
        try:
            machines.wait_until(lambda: sum(answered) > 50)
            cut_power(machines, gateway, disk)
        finally:
            is_over.set()
    assert [each.exception() for each in clients] == [None] * 8

    machines.wait_until(lambda: whole_total(gateway) == sum(answered))


def test_a_folder_that_was_just_restored_keeps_all_that_it_has_confirmed(disk, machines, tmp_path: Path):
    gateway = machines.serve("toy", "--speculation=off")
    machines.wait_until(gateway.is_serving)
    import_keys(gateway, f"{KEPT} kept\n{LEAKED} leaked\n")
    machines.wait_until(lambda: status_for(gateway, "none") == 401 and is_answered(gateway, KEPT))
    gateway.process.terminate()
    assert gateway.process.wait(600) == 0
    subprocess.run(["tar", "-C", disk.path, "-cf", backup := tmp_path / "backup.tar", "."], check=True)
    for each in disk.path.iterdir():
        shutil.rmtree(each) if each.is_dir() else each.unlink()
    subprocess.run(["tar", "-C", disk.path, "-xf", backup], check=True)
    machines.reboot(gateway)
    machines.wait_until(lambda: status_for(gateway, LEAKED) == 200)
    assert revoke_key(gateway, LEAKED).returncode == 0

    cut_power(machines, gateway, disk)

    machines.wait_until(lambda: status_for(gateway, KEPT) == 200 or gateway.process.poll() is not None)
    assert [status_for(gateway, each) for each in (KEPT, LEAKED)] == [200, 401]
    machines.wait_until(lambda: whole_total(gateway) == 1)


def test_old_accounts_that_a_full_disk_cannot_open_stop_the_start_until_there_is_room(disk):
    shutil.unpack_archive(ACCOUNTS_OF_0_5, disk.path)
    with closing(sqlite3.connect((folder := disk.path / "accounts") / FILE)) as sql:
        sql.execute(
            "PRAGMA integrity_check"
        ).fetchall()  # As any look does, it leaves no log beside the file.
    disk.fill()

    with pytest.raises(UserError, match="make room"):
        migrate_accounts(folder)

    disk.make_room()
    migrate_accounts(folder)
    with closing(Database(folder)) as database:
        assert total(database).requests == 14


def test_accounts_that_are_damaged_on_a_full_disk_are_restored_from_their_spare_once_there_is_room(disk):
    async def story() -> None:
        (agents := Agents(disk.path, ["only"])).serve("only", "request")
        await (folder := agents.of["only"].folder).close()
        with (folder.path / FILE).open("r+b") as file:
            file.write(b"rubbish" * 100)
        disk.fill()
        with pytest.raises(ApiError, match="make room"):
            await folder.use(Database.versions)

        disk.make_room()
        assert await agents.requests_by("only") == 1

    asyncio.run(story())
