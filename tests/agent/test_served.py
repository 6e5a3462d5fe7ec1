"""What `relay serve` asks for as it starts, by its state folder alone."""

from pathlib import Path

from relay.agent.model_files import ModelFiles
from relay.agent.served import ask_for, spec_to_serve
from relay.agent.state_folder import StateFolder
from relay.control.joining.catalog import Catalog, Phase, Pool
from relay.control.joining.messages import Layout
from relay.control.joining.roster import Roster
from relay.model.checkpoint import open_checkpoint
from relay.options import ServingOptions
from relay.terminal import Terminal


def test_the_way_back_from_a_lost_model_is_open_while_the_first_pool_is_still_retiring(
    tmp_path: Path,
) -> None:
    folder, layout = StateFolder(tmp_path), Layout(1, None, (), 8000, ())
    replica = spec_to_serve(folder, open_checkpoint(), ServingOptions(), layout, Terminal())
    ask_for(replica, ("toy",), folder, ModelFiles(folder), Terminal())
    lost = Pool(Phase.OPEN, replica.spec.stamp + 1, "b", ("toy",))
    folder.save_roster(folder.roster.merge(Roster(catalog=Catalog({lost.id: lost}))))

    ask_for(replica, ("toy",), folder, ModelFiles(folder), Terminal())

    assert [each.spec for each in folder.roster.catalog.current.values()] == [replica.spec.id]
