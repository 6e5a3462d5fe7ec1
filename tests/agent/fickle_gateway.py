"""A stand-in for a gateway whose files change."""

from pathlib import Path

import pytest

from relay.agent.pools import following
from relay.agent.specs import model_files
from relay.cluster.joining.client import NoAnswerError
from relay.cluster.joining.messages import ClusterSpec
from tests.agent.model_files import Gateway
from tools.random_model import write_random_checkpoint


class FickleGateway(Gateway):
    def __init__(self) -> None:
        super().__init__()
        self.withholds, self.has_withheld, self.holes = False, False, 0

    def ask(self, *_: object) -> ClusterSpec:
        return self.replica.spec

    ask_any = ask

    def send(self, address: str, route: str, headers: dict[str, str]) -> bytes:
        if self.withholds or route.removeprefix("files/") not in self.replica.paths:
            self.has_withheld = True
            raise NoAnswerError("the cluster has no such file")
        content, self.holes = super().send(address, route, headers), self.holes - 1
        return bytes(len(content)) if self.holes >= 0 else content

    def serve_next(self, folder: Path, name: str) -> ClusterSpec:
        return self.serve(write_random_checkpoint(folder / name, layers=len(name)))


@pytest.fixture
def gateway(monkeypatch: pytest.MonkeyPatch) -> FickleGateway:
    gateway = FickleGateway()
    for module in model_files, following:
        monkeypatch.setattr(module, "ControlServers", lambda _: gateway)
    return gateway
