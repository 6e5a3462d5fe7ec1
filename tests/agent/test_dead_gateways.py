"""A machine that fetches the model does not wait for dead gateways in turn."""

import threading
from pathlib import Path

from relay.cluster.joining.client import NoAnswerError
from relay.cluster.joining.replica import Fetcher, Replica
from relay.model.checkpoint import TOY
from tests.agent.model_files import Gateway


class OneOfThree(Gateway):
    """Calls to the other two hang until they are released."""

    def __init__(self) -> None:
        super().__init__()
        self.released, self.waited_out = threading.Event(), 0

    def send(self, address: str, route: str, headers: dict[str, str] | None = None) -> bytes:
        if address != "live":
            self.waited_out += not self.released.wait(30)
            raise NoAnswerError(address)
        return super().send(address, route, headers) if headers else b""


def test_the_files_are_fetched_while_calls_to_the_first_gateways_still_hang(tmp_path: Path):
    spec = (gateways := OneOfThree()).serve(TOY)
    replica = Replica(spec, {name: str(tmp_path / name) for name in spec.files}, is_whole=True)

    Fetcher(replica, gateways, lambda: ["dead", "dead too", "live"]).lay_out(lambda *_: None)

    gateways.released.set()
    assert gateways.waited_out == 0
    for name in spec.files:
        assert replica.path(name).read_bytes() == gateways.replica.path(name).read_bytes()
