"""An agent that is out of descriptors ends no child, and keeps starting one that has ended."""

import asyncio
import errno
from contextlib import closing
from pathlib import Path
from unittest.mock import DEFAULT, AsyncMock, Mock

import pytest

from relay.agent.etcd import member
from relay.agent.host.child import Child, Event
from relay.agent.host.state_folder import StateFolder
from relay.cluster.joining.messages import EtcdState
from relay.cluster.roster import Gateway, Roster
from relay.system.processes import ProcessGroup
from tests.support.virtual import in_virtual_time

pytestmark = pytest.mark.untimed

NO_DESCRIPTOR = OSError(errno.EMFILE, "Too many open files")


def test_a_start_that_finds_no_descriptor_is_reported_and_tried_again(tmp_path: Path) -> None:
    events, on_failure = list[Event](), Mock()

    def on_event(event: Event) -> None:
        events.append(event)
        child.is_wanted &= event["event"] != "running"

    with closing(ProcessGroup()) as group:
        spawn = Mock(wraps=group.spawn, side_effect=[NO_DESCRIPTOR, DEFAULT])
        child = Child("worker", Mock(spawn=spawn), tmp_path, {})
        asyncio.run(child.keep(["echo", '{"event": "running"}'], on_event, on_failure))

    assert [each["event"] for each in events] == ["starting", "ended", "starting", "running"]
    assert "Too many open files" in events[1]["reason"]
    assert not on_failure.called  # That would have the model's files checked.


def test_a_member_of_etcd_runs_on_while_its_agent_can_read_no_folder(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    roster = Roster(gateways={"a": Gateway(1, "a:1", "https://a:2")}, etcd_stamp=1)
    (gossiper := Mock(roster=roster, etcd_states={}, etcd=EtcdState())).name = "a"
    gossiper.merge = lambda change: setattr(gossiper, "roster", gossiper.roster.merge(change))
    has_lasted = asyncio.Event()

    async def run_etcd(_command: list[str]) -> None:
        with monkeypatch.context() as shortage:
            shortage.setattr(Path, "glob", Mock(side_effect=NO_DESCRIPTOR))
            await asyncio.sleep(3 * member.TICK_S)
        has_lasted.set()

    async def story() -> None:
        connection, child = Mock(has_quorum=AsyncMock(return_value=False)), Mock(run=run_etcd)
        own = member.EtcdMember(StateFolder(tmp_path), gossiper, Mock(), connection, child, "", "")
        async with asyncio.TaskGroup() as tasks:
            running = tasks.create_task(own.run())
            await has_lasted.wait()
            running.cancel()

    in_virtual_time(story(), member)

    assert has_lasted.is_set()
