"""Whether a lone gateway waits for another machine follows from what its cluster serves."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from relay.agent import startup
from relay.agent.host.state_folder import StateFolder
from relay.agent.serve.command import ServeCommand
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.joining.messages import Layout
from relay.cluster.roster import Roster
from relay.control.changes.precedence import commanded
from relay.control.changes.recipes import note_recipe, recipe_of
from relay.options import ApiOptions, ComputeOptions, NodeOptions, ServingOptions
from relay.system.processes import LOOPBACK, PORT_BLOCKS, Ports
from relay.system.terminal import Notes
from tools.random_model import write_random_checkpoint


@pytest.fixture
def ports() -> Iterator[Ports]:
    """Held through both starts, since the second takes the ports of the first again."""
    with closing(Ports()) as ports:
        yield ports


@pytest.mark.parametrize(
    ("stages", "rings", "set_stages", "has_worker", "waits"),
    [
        (2, None, 1, False, False),
        (1, None, 2, True, True),
        (1, 2, 1, False, False),
        (1, 2, 1, True, True),
        (2, None, 2, False, True),
    ],
)
def test_not_from_its_flags(
    tmp_path: Path,
    ports: Ports,
    stages: int,
    rings: int | None,
    set_stages: int,
    has_worker: bool,
    waits: bool,
) -> None:
    def expects_others() -> bool:
        with startup.serve(command, ApiOptions(), node, ComputeOptions(), None, Notes(), Mock()) as agent:
            return agent.machine.expects_others

    folder, model = StateFolder(tmp_path / "state"), write_random_checkpoint(tmp_path / "model")
    node = NodeOptions(state_dir=folder.path, advertise=LOOPBACK, node_port=ports.reserve(PORT_BLOCKS) + 1)
    command = ServeCommand(str(model), ServingOptions(), Layout(stages, rings, (), ports.reserve(), ()))
    expects_others()
    catalog = folder.roster.catalog
    [first], pool = catalog.pools.values(), Pool(Phase.OPEN, catalog.last_stamp + 1, "b", ("model",))
    recipe = recipe_of(first.spec, catalog).with_flags({"stages": set_stages})
    notes = commanded(["stages"], 0, pool.stamp).awaiting(pool.id).merge(note_recipe("b", recipe, catalog))
    change = Roster({"worker": ""} if has_worker else {}, catalog=Catalog({pool.id: pool}, settings=notes))
    folder.save_roster(folder.roster.merge(change))

    assert expects_others() == waits
