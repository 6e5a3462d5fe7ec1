"""Among many gateways few call all the others, and no member of etcd trusts a disk from before a reboot."""

import asyncio
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from relay.agent.etcd import member
from relay.agent.host.state_folder import StateFolder
from relay.agent.roster import gossip
from relay.agent.roster.etcd_seats import SEATS
from relay.cluster.catching_up import CatchUp
from relay.cluster.joining.client import ControlServers
from relay.cluster.joining.messages import EtcdState, Gossip
from relay.cluster.protocols import PROTOCOLS_HEADER, SPOKEN
from relay.cluster.roster import Gateway, Roster
from relay.system.processes import LOOPBACK

NAMES = [f"site-{number:02}" for number in range(60)]


def roster_of(names: list[str]) -> Roster:
    return Roster(gateways={name: Gateway(1, name, f"https://{name}:2") for name in names}, etcd_stamp=1)


@pytest.mark.long
@pytest.mark.parametrize(("name", "called_again"), [(NAMES[0], NAMES[1:]), (NAMES[30], NAMES[:SEATS])])
def test_while_etcd_is_down_only_the_first_few_gateways_keep_calling_all(name, called_again, tmp_path: Path):
    (folder := StateFolder(tmp_path)).save_roster(roster_of(NAMES))
    calls = Counter[str]()

    async def answer(address, _path, _kind, ours, _silent_s):
        calls[address] += 1
        return replace(ours, standing=replace(ours.standing, name=address))

    rule = CatchUp(name, is_new=True, needs_company=False)
    gossiper = gossip.Gossiper(folder, name, rule, Mock(ask_at_length=answer), Mock(replicas={}), Mock())

    async def run() -> None:
        running = asyncio.create_task(gossiper.run())
        while min(calls[each] for each in called_again) < 3:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        running.cancel()

    asyncio.run(run())

    assert sorted(address for address, count in calls.items() if count >= 3) == called_again


@pytest.mark.long
@pytest.mark.parametrize("is_cut", [False, True])
def test_a_gateway_is_waited_for_while_its_reply_keeps_coming(is_cut, credentials, tmp_path: Path):
    """As many keys do on a thin link."""

    async def drip(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer):
            head = await reader.readuntil(b"\r\n\r\n")
            ours = msgspec.json.decode(await reader.readexactly(int(head.split()[-1])), type=Gossip)
            body = msgspec.json.encode(replace(ours, standing=replace(ours.standing, name="far")))
            spaces = round(10 * gossip.CATCHING_UP_S) + 5
            fields = f"{PROTOCOLS_HEADER}: {SPOKEN}\r\nContent-Length: {spaces + len(body)}"
            writer.write(f"HTTP/1.1 200 OK\r\n{fields}\r\n\r\n".encode())
            for _ in range(0 if is_cut else spaces):
                writer.write(b" ")
                await asyncio.sleep(0.1)
            writer.write(body)
            await reader.read()

    async def answers() -> bool:
        async with await asyncio.start_server(drip, LOOPBACK, 0, ssl=credentials.server_context()) as server:
            far = Gateway(1, f"{LOOPBACK}:{server.sockets[0].getsockname()[1]}", "https://far:2")
            gateways = roster_of(["near"]).gateways | {"far": far}
            (folder := StateFolder(tmp_path)).save_roster(Roster(gateways=gateways, etcd_stamp=1))
            rule = CatchUp("near", is_new=True, needs_company=False)
            with closing(ControlServers(credentials)) as servers:
                gossiper = gossip.Gossiper(folder, "near", rule, servers, Mock(replicas={}), Mock())
                return await gossiper.answers("far")

    assert asyncio.run(answers()) != is_cut


def test_after_a_reboot_a_member_does_not_start_from_its_disk(tmp_path: Path, monkeypatch):
    folder, boot_id = StateFolder(tmp_path), tmp_path / "boot_id"
    monkeypatch.setattr(member, "BOOT_ID", boot_id)

    def start(boot: str) -> str:
        """The only gateway's member, until it runs etcd. Returns the state that it gives that."""
        boot_id.write_text(boot)
        gossiper = Mock(roster=roster_of(["a"]), etcd_states={}, etcd=EtcdState())
        gossiper.name, flags = "a", dict[str, str]()
        gossiper.roster = replace(gossiper.roster, etcd_stamp=stamps[-1])

        def merge(change: Roster) -> None:
            gossiper.roster = gossiper.roster.merge(change)
            stamps.append(gossiper.roster.etcd_stamp)

        async def run(command: list[str]) -> None:
            flags.update(word.split("=", 1) for word in command[1:])
            raise InterruptedError

        gossiper.merge = merge
        with suppress(ExceptionGroup):
            asyncio.run(member.EtcdMember(folder, gossiper, Mock(), Mock(), Mock(run=run), "", "").run())
        (log := Path(flags["--data-dir"], "member/wal/0.wal")).parent.mkdir(parents=True, exist_ok=True)
        log.touch()
        return flags["--initial-cluster-state"]

    stamps = [1]
    assert [start(boot) for boot in ("one", "one", "two")] == ["new", "existing", "new"]


@pytest.mark.parametrize("name", ["empty", "missing"])
def test_with_no_boot_id_the_time_of_the_boot_tells_it(name: str, tmp_path: Path, monkeypatch):
    (tmp_path / "empty").touch()
    monkeypatch.setattr(member, "BOOT_ID", tmp_path / name)
    monkeypatch.setattr(member.psutil, "boot_time", iter([1.0, 2.0]).__next__)

    assert member.boot_id() != member.boot_id()
