"""What a change of model or settings still gets wrong, most of it when the change meets a fault."""

import asyncio
from contextlib import suppress
from pathlib import Path

import pytest

from relay.agent.state_folder import StateFolder
from relay.errors import UserError
from relay.terminal import Notes
from tests.agent.fickle_gateway import FickleGateway
from tests.agent.fickle_gateway import gateway as gateway
from tests.agent.model_files import folder as folder
from tests.agent.model_files import join
from tests.agent.operations import full_disks
from tests.agent.operations import site as site
from tests.control.pool_world import TICK_S, World, needs
from tests.gateway.paper_front import cut_off as cut_off
from tests.known_issues.marks import known_issue

pytestmark = pytest.mark.untimed


@known_issue("H307")
def test_a_replacement_begins_with_its_rings_if_there_are_spares_for_them() -> None:
    world = World(0, [2] * 8, needs(2, rings=2))
    pool = world.ask("g-0", "b", needs(2, rings=2))

    while pool not in world.catalog.current:
        world.run_for(TICK_S)

    assert len(world.sight_of("g-0").posted_to(pool)) >= 4


@known_issue("H353")
def test_a_front_with_a_full_disk_takes_up_a_new_model(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    """It answers 503 for a model until it has taken it up."""
    folder.node_authority.rmdir()  # So it is no gateway, and needs no weights.
    files = join(folder, gateway.serve_next(tmp_path, "old"))
    spec = gateway.serve_next(tmp_path, "next")

    with full_disks(), suppress(UserError, OSError):
        asyncio.run(files.adopt(spec, Notes()))

    assert spec.id in files.replicas
