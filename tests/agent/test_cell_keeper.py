"""A change of cells that the first gateway does not record is left to the next for only a while."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from relay.agent.pools import cell_keeper
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.cells import Shape
from relay.cluster.roster import Roster

POOL = Pool(Phase.OPEN, 1, "5bec", ("toy",))
CROWDED = Roster({f"a-{number}": "" for number in range(150)}, catalog=Catalog({POOL.id: POOL}))


@pytest.mark.parametrize(("rank", "recorded_s"), [(0, 0), (1, 6), (2, 8), (3, None)])
def test_each_of_the_first_gateways_records_it_in_its_turn(monkeypatch, rank, recorded_s) -> None:
    change = Catalog({f"{POOL.id}.1": POOL})
    monkeypatch.setattr(cell_keeper, "time", clock := Mock())
    monkeypatch.setattr(cell_keeper, "regrouping", lambda *_: change)
    monkeypatch.setattr(Shape, "of", lambda _: Shape(4))
    gossiper = Mock(roster=CROWDED, answering={}, silent=[], spread=AsyncMock())
    gossiper.name = "a-0"
    controller = Mock(rank=rank, view=AsyncMock(), files=Mock(replicas={POOL.spec: Mock()}))
    keeper = cell_keeper.CellKeeper(gossiper, controller, Mock())

    def records_at(now_s: float) -> bool:
        clock.monotonic.return_value = now_s
        asyncio.run(keeper._look())
        return gossiper.record.called

    assert next(filter(records_at, range(0, 60, 2)), None) == recorded_s
