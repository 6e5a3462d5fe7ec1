"""A gateway records no step of a change on what it saw before a pause, and leaves none to nobody."""

import asyncio
from unittest.mock import Mock

import pytest

from relay.agent.pools import pool_controller
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.protocols import EDITION


@pytest.mark.parametrize(("pause_s", "recorded"), [(0, 2), (60, 1)])
def test_a_pause_after_one_step_ends_the_round(monkeypatch, pause_s: float, recorded: int) -> None:
    async def spread() -> None:
        clock.monotonic.return_value += pause_s

    monkeypatch.setattr(pool_controller, "time", clock := Mock(monotonic=Mock(return_value=0.0)))
    pools = (Pool(Phase.STARTING, stamp, "spec", ("name",)) for stamp in (1, 2))
    catalog = Catalog({each.id: each for each in pools})
    steps = {id: Mock(change=catalog.advance([id], Phase.SWITCHING)) for id in catalog.pools}
    monkeypatch.setattr(pool_controller, "Steps", lambda: Mock(decide=lambda *_: steps))
    gossiper = Mock(roster=Mock(catalog=catalog), answering={}, spread=spread)

    asyncio.run(
        pool_controller.PoolController(gossiper, Mock(), Mock(), Mock())._step(Mock(catalog=catalog), 0.0)
    )

    assert gossiper.record.call_count == recorded


@pytest.mark.parametrize(("edition", "looks"), [(EDITION, False), (EDITION - 1, True)])
def test_the_last_gateway_looks_after_the_pools_if_the_first_cannot_see_its_workers(
    edition: int, looks: bool
) -> None:
    gossiper = Mock(answering={name: Mock(edition=edition) for name in "abc"})
    gossiper.name = "d"
    for name, each in gossiper.answering.items():
        each.standing.name = name
    last = pool_controller.PoolController(gossiper, Mock(), Mock(), Mock())
    last.files.unsound = {}

    assert last._has_a_turn() == looks
