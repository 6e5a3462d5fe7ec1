"""A machine that can write no file at all, not even in memory."""

import asyncio
from contextlib import closing, suppress
from pathlib import Path

import pytest

from relay.agent.host.state_folder import Identity, StateFolder
from relay.errors import UserError
from relay.system.processes import wait_until
from relay.system.terminal import Notes
from tests.agent.fickle_gateway import FickleGateway
from tests.agent.fickle_gateway import gateway as gateway
from tests.agent.model_files import folder as folder
from tests.agent.model_files import join
from tests.agent.operations import full_disks
from tests.known_issues.marks import known_issue
from tools.machines import Machines


@known_issue("H353")
def test_a_front_takes_up_a_new_model(gateway: FickleGateway, folder: StateFolder, tmp_path: Path) -> None:
    """It answers 503 for a model until it has taken it up."""
    folder.node_authority.rmdir()
    folder.save_identity(Identity("front", b"", is_gateway=False, is_front=True))
    files = join(folder, gateway.serve_next(tmp_path, "old"))
    spec = gateway.serve_next(tmp_path, "next")

    with full_disks(), suppress(UserError, OSError):
        asyncio.run(files.adopt(spec, Notes()))
    folder.overflow.clear()

    assert spec.id in files.replicas


@pytest.mark.long
@known_issue("H549")
def test_the_only_gateway_serves_after_a_restart(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=1")
        machines.wait_until(first.is_serving)
        first.command = ["sh", "-c", 'ulimit -f 0 && exec "$@"', "sh", *first.command]

        machines.reboot(first)

        assert wait_until(first.is_serving, 45)
