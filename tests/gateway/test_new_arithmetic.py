"""A front takes up new arithmetic once all its coordinators have it, and never within a stream."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock, Mock

import pytest

from relay.control.node_config import NodeConfig, NodeConfigFile, PoolConfig
from relay.front.models import registry
from relay.front.prompt.served_model import ModelFacts
from relay.front.streams.coordinator_table import Home, Spec
from relay.front.streams.dispatcher import Front
from relay.front.streams.pending_requests import HeldStream
from relay.gateway.protocol.messages import Standing
from relay.gateway.protocol.timing import FrontTiming
from tests.gateway.paper_cells import conversation

pytestmark = pytest.mark.untimed

POOL = PoolConfig("pool", "replica", ("main",), ("one", "other"))
BEFORE, AFTER = "weights=w arithmetic=before", "weights=w arithmetic=after"


def hear(front: Front, fingerprints: tuple[str, str], seconds: range) -> None:
    for now_s in seconds:
        front.tick(now_s)
        for coordinator, fingerprint in zip(
            front.table.cells[POOL.id].coordinators.values(), fingerprints, strict=True
        ):
            front.receive(coordinator, [Standing(fingerprint, is_ready=True)], now_s)


@pytest.mark.parametrize(
    ("fingerprints", "tokens", "is_outdated"),
    [
        ((AFTER, AFTER), [], True),
        ((AFTER, AFTER), [7], False),
        ((AFTER, BEFORE), [], False),
        (("weights=other arithmetic=after",) * 2, [], False),
    ],
)
def test_only_once_no_coordinator_and_no_stream_has_the_old(fingerprints, tokens, is_outdated) -> None:
    front, spec = Front(Home(FrontTiming())), Spec("weights=w", 2**31)
    front.table.follow([POOL], {POOL.replica: spec}, 0)
    hear(front, (BEFORE, BEFORE), range(3))
    hear(front, fingerprints, range(3, 30))
    front.open(HeldStream((), conversation(0, 5), tokens, since_s=29, spec=spec, is_accepted=True), 29)

    assert front.is_outdated(spec, 29) == is_outdated


def test_the_model_is_then_opened_afresh(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(registry, "FIRST_PAUSE_S", 0.01)
    front, node_config, clock = Front(Home(FrontTiming())), NodeConfigFile(tmp_path / "orders.json"), [0]
    node_config.write(NodeConfig(pools=(POOL,)))
    coordinators = Mock(front=front, preparing=Counter())
    coordinators.follow = lambda node_config, specs: front.table.follow(node_config.pools, specs, clock[0])
    coordinators.is_outdated = lambda spec: front.is_outdated(spec, clock[0])
    facts = ModelFacts(["main"], "weights=w", "", 64, frozenset(), [], [], None, {}, {}, {})
    preprocessor = Mock(loaded=AsyncMock(return_value=facts))

    async def run() -> None:
        running = asyncio.create_task(
            registry.Models(node_config, lambda _: preprocessor, coordinators, Mock()).run()
        )
        for fingerprint in BEFORE, AFTER:
            while not any(x.usable and x.spec.fingerprint == fingerprint for x in front.table.linked):
                await asyncio.sleep(0.01)
                if front.table.cells:
                    clock[0] += 1
                    hear(front, (fingerprint, fingerprint), range(clock[0], clock[0] + 1))
        await asyncio.sleep(0)
        running.cancel()

    asyncio.run(asyncio.wait_for(run(), 120))

    preprocessor.close.assert_called_once()
