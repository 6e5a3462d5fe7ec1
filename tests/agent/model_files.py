"""A gateway that serves a model's files, and a joiner that fetches them."""

import asyncio
from pathlib import Path

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.specs.cluster_spec import write_spec
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.joining.messages import ClusterSpec, Layout
from relay.cluster.joining.replica import Replica
from relay.model.checkpoint import open_checkpoint
from relay.options import ServingOptions
from relay.system.terminal import Terminal


class Gateway:
    """Stands in for the network: it sends the files of the model that it was last told to serve."""

    def __init__(self) -> None:
        self.replica: Replica
        self.sent: list[str] = []
        self.is_sound = True

    def serve(self, model: Path) -> ClusterSpec:
        layout = Layout(2, None, (), 8000, ())
        self.replica = write_spec(open_checkpoint(model), ServingOptions(), layout, 0, Terminal())
        self.sent = []
        return self.replica.spec

    def send(self, address: str, route: str, headers: dict[str, str]) -> bytes:
        self.sent.append(name := route.removeprefix("files/"))
        first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
        return self.replica.path(name).read_bytes()[first : last + 1] if self.is_sound else b""

    def close(self) -> None:
        pass


@pytest.fixture
def folder(tmp_path: Path) -> StateFolder:
    """A gateway's, which fetches every tensor."""
    folder = StateFolder(tmp_path / "state")
    folder.node_authority.mkdir(parents=True)
    folder.worker.gateways = lambda: ["gateway:1"]
    return folder


def join(folder: StateFolder, spec: ClusterSpec) -> ModelFiles:
    move(files := ModelFiles(folder), spec)
    return files


def move(files: ModelFiles, spec: ClusterSpec) -> None:
    asyncio.run(files.adopt(spec, Terminal()))
    files.keep_only({spec.id})


def contents(folder: Path) -> dict[str, bytes]:
    return {file.name: file.read_bytes() for file in folder.rglob("*") if file.is_file()}
