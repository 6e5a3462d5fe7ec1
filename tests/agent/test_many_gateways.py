"""Among many gateways few call all the others, and no member of etcd trusts a disk from before a reboot."""

import asyncio
from collections import Counter
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from relay.agent.etcd import member
from relay.agent.host.state_folder import StateFolder
from relay.agent.roster import gossip
from relay.agent.roster.etcd_seats import SEATS
from relay.cluster.catching_up import CatchUp
from relay.cluster.joining.messages import EtcdState
from relay.cluster.roster import Gateway, Roster

NAMES = [f"site-{number:02}" for number in range(60)]


def roster_of(names: list[str]) -> Roster:
    return Roster(gateways={name: Gateway(1, name, f"https://{name}:2") for name in names}, etcd_stamp=1)


@pytest.mark.long
@pytest.mark.parametrize(("name", "called_again"), [(NAMES[0], NAMES[1:]), (NAMES[30], NAMES[:SEATS])])
def test_while_etcd_is_down_only_the_first_few_gateways_keep_calling_all(name, called_again, tmp_path: Path):
    (folder := StateFolder(tmp_path)).save_roster(roster_of(NAMES))
    calls = Counter[str]()

    def answer(address, _path, _kind, ours):
        calls[address] += 1
        return replace(ours, standing=replace(ours.standing, name=address))

    rule = CatchUp(name, is_new=True, needs_company=False)
    gossiper = gossip.Gossiper(folder, name, rule, Mock(ask=answer), Mock(replicas={}), Mock())

    async def run() -> None:
        running = asyncio.create_task(gossiper.run())
        while min(calls[each] for each in called_again) < 3:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        running.cancel()

    asyncio.run(run())

    assert sorted(address for address, count in calls.items() if count >= 3) == called_again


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
