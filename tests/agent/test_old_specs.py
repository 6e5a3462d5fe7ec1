"""The one spec in a state folder of Relay 0.3 or 0.4 becomes a pool, with no file fetched again.

Those in `old_folders/*/spec-of-*` were made by running each version, as `relay serve MODEL --stages 2
--speculation off --served-model-name mine,also --max-queue-s 200` and `relay join --gateway`.
"""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.agent.serve.command import ServeCommand
from relay.agent.serve.plan import Planner
from relay.agent.specs import model_files
from relay.cluster.joining.messages import Layout
from relay.cluster.joining.replica import Replica
from relay.cluster.roster import EtcdChoice
from relay.migrations.folder import migrate
from relay.model.checkpoint import TOY
from relay.options import ServingOptions
from relay.system.terminal import Terminal
from tests.agent.model_files import Gateway, join

FOLDERS = Path(__file__).with_name("old_folders")

pytestmark = pytest.mark.parametrize("version", ["0.3", "0.4"])


def migrated(version: str, name: str, to: Path) -> StateFolder:
    folder = StateFolder(shutil.copytree(FOLDERS / version / f"spec-of-{name}", to / name))
    served = folder.path / "replica.json"
    record = served.read_text().replace('"STATE', f'"{folder.path}').replace('"MODEL', f'"{TOY}')
    served.write_text(record)
    if (model := Replica.load(served).path("model/toy")) != TOY:
        shutil.copytree(TOY, model)
    for _ in range(2):
        migrate(folder.path, None, print)
    return folder


def test_every_gateway_makes_the_same_pool_with_the_same_settings(version: str, tmp_path: Path) -> None:
    first, second = (migrated(version, name, tmp_path) for name in ("first", "second"))
    catalog, [own], [copy] = first.roster.catalog, first.replicas(), second.replicas()

    assert catalog == second.roster.catalog and len(first.roster.machines) == 3
    assert list(map(catalog.names_of, catalog.live)) == [("mine", "also")]
    assert (catalog.settings.options.max_queue_s, copy.serving.speculation) == (200, "off")
    assert own.spec == copy.spec and (own.is_original, copy.is_original) == (True, False)


def test_the_same_command_asks_for_no_change(version: str, tmp_path: Path) -> None:
    folder, serving = (
        migrated(version, "first", tmp_path),
        ServingOptions(speculation="off", served_model_name="mine,also", max_queue_s=200),
    )
    command = ServeCommand("toy", serving, Layout(2, None, (), 8000, ()))

    plan = Planner(command, folder, Terminal()).plan(folder.roster)

    assert plan.catalog.pools == folder.roster.catalog.pools
    assert plan.catalog.settings.chosen == folder.roster.catalog.settings.chosen


def test_a_joiner_fetches_nothing(version: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    folder, gateway = migrated(version, "second", tmp_path), Gateway()
    folder.node_authority.mkdir(parents=True)
    monkeypatch.setattr(model_files, "ControlServers", lambda _: gateway)

    [replica] = join(folder, folder.replicas()[0].spec).replicas.values()

    assert replica.is_intact() and gateway.sent == []


def test_an_operators_etcd_that_only_the_spec_names_is_kept(version: str, tmp_path: Path) -> None:
    folder = StateFolder(shutil.copytree(FOLDERS / version / "spec-of-second", tmp_path / "second"))
    folder.save_roster(replace(folder.roster, etcd_choice=EtcdChoice()))
    served = folder.path / "replica.json"
    served.write_text(served.read_text().replace('"etcd":[]', '"etcd":["http://etcd.example:2379"]'))

    migrate(folder.path, None, print)

    assert folder.roster.etcd_choice.urls == ("http://etcd.example:2379",)
