"""An agent keeps starting a child, whatever went wrong with the last start."""

import asyncio
import errno
from contextlib import closing
from pathlib import Path
from unittest.mock import DEFAULT, Mock

import pytest

from relay.agent.host.child import Child, Event
from relay.system.processes import ProcessGroup

pytestmark = pytest.mark.untimed


def test_a_start_that_finds_no_descriptor_is_reported_and_tried_again(tmp_path: Path) -> None:
    events, on_failure = list[Event](), Mock()

    def on_event(event: Event) -> None:
        events.append(event)
        child.is_wanted &= event["event"] != "running"

    with closing(ProcessGroup()) as group:
        spawn = Mock(wraps=group.spawn, side_effect=[OSError(errno.EMFILE, "Too many open files"), DEFAULT])
        child = Child("worker", Mock(spawn=spawn), tmp_path, {})
        asyncio.run(child.keep(["echo", '{"event": "running"}'], on_event, on_failure))

    assert [each["event"] for each in events] == ["starting", "ended", "starting", "running"]
    assert "Too many open files" in events[1]["reason"]
    assert not on_failure.called  # That would have the model's files checked.
