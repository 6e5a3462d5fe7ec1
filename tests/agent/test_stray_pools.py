"""A disk of Relay 0.3 or 0.4 that missed the last `relay serve` makes a pool that its cluster never had."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.gossip import Gossiper
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.catching_up import CatchUp
from relay.cluster.roster import Gateway, Roster

EARLIER, LATER = (Pool(Phase.OPEN, stamp, "a", ("main",), is_from_serve=True) for stamp in (1, 2))


def gateway(folder: Path, *pools: Pool, is_level: bool) -> Gossiper:
    folder.mkdir()
    rule = CatchUp(name := folder.name, is_new=is_level, needs_company=False)
    gossiper = Gossiper(StateFolder(folder), name, rule, Mock(), Mock(replicas={}), Mock())
    own = {name: Gateway(1, f"{name}:1", f"https://{name}:2")}
    gossiper.merge(Roster(gateways=own, catalog=Catalog({pool.id: pool for pool in pools})))
    return gossiper


@pytest.mark.parametrize("way", ["it calls", "it is called", "a worker calls it"])
def test_no_worker_is_sent_to_that_pool(way: str, tmp_path: Path) -> None:
    serving, old = (
        gateway(tmp_path / "a", LATER, is_level=True),
        gateway(tmp_path / "b", EARLIER, is_level=False),
    )
    caller, called = (old, serving) if way == "it calls" else (serving, old)

    asyncio.run(called.hear_say(caller.roster) if "worker" in way else called.hear(caller.gossip_for(None)))

    assert called.roster.catalog.merge(caller.roster.catalog).pool_of("a-worker") == LATER.id


def test_a_pool_that_is_being_replaced_still_finishes_its_streams(tmp_path: Path) -> None:
    serving = gateway(tmp_path / "a", EARLIER, LATER, is_level=True)

    asyncio.run(serving.hear(gateway(tmp_path / "b", EARLIER, is_level=False).gossip_for(None)))

    assert serving.roster.catalog.retiring == {EARLIER.id: EARLIER}
