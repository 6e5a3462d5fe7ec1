"""A worker's layers come through another if it reaches no gateway, and a slow fetch can be given up."""

import asyncio
import threading
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from relay.cluster.joining.client import NoAnswerError
from relay.cluster.joining.replica import Fetcher, Replica, UnwantedError
from relay.cluster.plan import Peer
from relay.control.host import RealHost
from relay.model.checkpoint import TOY
from relay.model.stored import Extent
from relay.system.processes import LOOPBACK, Ports
from relay.worker.piece_exchange import PieceExchange
from tests.agent.model_files import Gateway
from tools.certificates import issue


class CutOff(Gateway):
    def send(self, address: str, route: str, headers: dict[str, str] | None = None) -> bytes:
        raise NoAnswerError(address)


def empty_replica(gateway: Gateway, folder: Path) -> tuple[Replica, Extent, bytes]:
    """With some of its tensors, and what they should be."""
    spec = gateway.serve(TOY)
    replica = Replica(spec, {name: str(folder / name) for name in spec.files}, is_whole=False)
    Fetcher(replica, gateway, lambda: ["gateway"]).lay_out(lambda *_: None)
    name, file = next((name, file) for name, file in spec.files.items() if file.has_tensors)
    pieces = [each for each in file.pieces if each.is_tensor][:10]
    content = b"".join(each.read(gateway.replica.path(name)) for each in pieces)
    return replica, Extent(replica.path(name), pieces[0].start, pieces[-1].stop), content


@pytest.mark.anyio
@pytest.mark.parametrize("anyio_backend", ["asyncio"])
async def test_layers_come_through_another_worker_which_cannot_alter_them(tmp_path: Path, anyio_backend):
    ours, extent, content = empty_replica(gateway := Gateway(), tmp_path / "ours")
    theirs = Fetcher(empty_replica(gateway, tmp_path / "theirs")[0], gateway, lambda: ["gateway"])
    lies = [b"not the weights"]
    with ExitStack() as stack:
        port = stack.enter_context(closing(Ports())).reserve()
        near, far = (RealHost(issue(tmp_path, name), [], listen_at=(LOOPBACK, port)) for name in "ab")
        serving = PieceExchange(far, "b", lambda *piece: lies.pop() if lies else theirs.pass_on(*piece))
        stack.enter_context(closing(await far.listen(serving.on_request, lambda _: None)))
        asking = PieceExchange(near, "a", lambda *_: b"")
        asking.workers = [Peer("b", 1, "", f"{LOOPBACK}:{port}")]
        fetcher = Fetcher(ours, CutOff(), lambda: ["gateway"], asking.fetch)

        await asyncio.to_thread(fetcher.supply, [extent], lambda *_: None)

    assert extent.file.read_bytes()[extent.start : extent.stop] == content and not lies


def test_pieces_that_are_no_longer_wanted_are_not_waited_for(tmp_path: Path):
    replica, extent, content = empty_replica(gateway := Gateway(), tmp_path)
    has_begun, may_end = threading.Event(), threading.Event()

    class Slow:
        def send(self, address: str, route: str, headers: dict[str, str] | None = None) -> bytes:
            has_begun.set()
            assert may_end.wait(60)
            return gateway.send(address, route, headers)

    fetcher = Fetcher(
        replica, Slow(), lambda: ["gateway"], None, lambda: has_begun.is_set() > may_end.is_set()
    )
    with pytest.raises(UnwantedError):
        fetcher.supply([extent], lambda *_: None)

    may_end.set()
    assert fetcher.open(extent).read() == content
