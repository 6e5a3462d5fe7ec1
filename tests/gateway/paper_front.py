"""A front's models and streams in virtual time, over pools whose coordinators only say that they are well."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from relay.control.node_config import NodeConfig, NodeConfigFile, PoolConfig
from relay.front.models import registry
from relay.front.streams.coordinator_table import Home, Spec
from relay.front.streams.dispatcher import Front
from relay.front.streams.pending_requests import HeldStream
from relay.gateway.protocol.messages import Standing
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.timing import HEARTBEAT_S
from tests.gateway.paper_cells import conversation

POOLS = "old", "new"


class PaperFront:
    """It stands in for its own `Coordinators`, and for the clock."""

    def __init__(self, folder: Path) -> None:
        self.front, self.out_of_time, self._now_s = Front(Home(FrontTiming())), asyncio.Event(), 1000.0
        # The pool that has the model's name, by the coordinators' node config.
        self.coordinators_name = "old"
        self._specs = {pool: Spec(f"weights={pool}", 2**31) for pool in POOLS}
        self._node_config = NodeConfigFile(folder / "orders.json")
        self._models = registry.Models(self._node_config, Mock(), self, Mock())
        self._models._open = {pool: SimpleNamespace(spec=spec) for pool, spec in self._specs.items()}

    def time(self) -> float:
        return self._now_s

    monotonic = time

    def follow(self, node_config: NodeConfig, specs: dict[str, Spec]) -> None:
        self.front.table.follow(node_config.pools, specs, self._now_s)

    def is_up(self, spec: Spec) -> bool:
        return any(cell.is_up(self._now_s) for cell in self.front.table.serving(spec))

    def run_for(
        self, seconds: float, *, named: str | None = None, is_cut_off: bool = False, is_ready: bool = True
    ) -> None:
        """`named` is the pool that has the model's name, if the agent has any news."""
        if named:
            pools = (PoolConfig(pool, pool, ("main",) * (pool == named), ("coordinator",)) for pool in POOLS)
            self._node_config.write(NodeConfig(pools=tuple(pools), names=("main",)))
        for _ in range(round(seconds / HEARTBEAT_S)):
            self._now_s += HEARTBEAT_S
            if named:
                self._node_config.date(self._now_s)
            for cell in () if is_cut_off else self.front.table.linked:
                self.front.receive(
                    cell.coordinators["coordinator"],
                    [
                        Standing(
                            cell.spec.fingerprint,
                            is_ready=is_ready,
                            is_named=cell.order.id == self.coordinators_name,
                        )
                    ],
                    self._now_s,
                )
            self.front.tick(self._now_s)
            self._models._look()

    def ask(self) -> HeldStream:
        spec = asyncio.run(asyncio.wait_for(self._models.named(None), 60)).spec
        stream = HeldStream((), conversation(0, 5), [], since_s=self._now_s, spec=spec)
        self.front.open(stream, self._now_s)
        return stream


def pool_of(stream: HeldStream) -> str | None:
    """That it has been sent to."""
    return stream.cell.order.id if stream.cell else None


@pytest.fixture
def cut_off(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> PaperFront:
    """It was serving the old pool."""
    monkeypatch.setattr(registry, "time", front := PaperFront(tmp_path))
    front.run_for(3, named="old")
    front.run_for(11, is_cut_off=True)
    return front
