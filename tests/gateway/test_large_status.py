"""The status of a cluster whose cells different gateways hold."""

import asyncio

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from relay.cli.status import status as print_status
from relay.control.node_config import PoolConfig
from relay.front.monitoring.gathering import gather_status
from relay.gateway.errors import ApiError
from relay.gateway.protocol.messages import Answer, Ask
from relay.gateway.status import Node, PoolSummary, RingSummary, Status

CELLS = ["a", *(f"a.{number}" for number in range(1, 7))]


def status_of(cell: str) -> Status:
    health = {("a.1", 5): "suspected"}
    nodes = [
        Node(
            f"{cell}-{n}", "stage", "perth", "x:1", health.get((cell, n), "healthy"), n // 4, n % 4, pool=cell
        )
        for n in range(96)
    ]
    rings = [RingSummary(ring, ring + 1, "serving", None, pool=cell) for ring in range(24)]
    return Status("toy", True, 0, nodes, rings, pools=[PoolSummary(cell, "toy", True, None)])


class Coordinators:
    """Our own holds the first cell, and no gateway of the last answers."""

    pools = tuple(PoolConfig(cell, "", ("toy",), is_held=cell == "a") for cell in CELLS)

    async def ask(self, ask: Ask, own_coordinator: bool) -> Answer:
        cell = ask.query.removeprefix("pool=") or "a"
        return Answer(0, 503 if cell == "a.6" else 200, "", msgspec.json.encode(status_of(cell)))

    async def tenant_of(self, *_: object) -> None:
        return None


def gathered(pool: str | None) -> Status:
    return asyncio.run(gather_status(Coordinators(), (), pool))


def test_every_cell_is_described_and_one_that_is_out_of_reach_is_named():
    status = gathered(None)
    assert (status.ready, len(status.rings), len(status.nodes)) == (True, 6 * 24, 6 * 96)
    assert [pool.id for pool in status.pools if pool.problem] == ["a.6"]


def test_one_cell_can_be_asked_for_alone():
    status = gathered("a.3")
    assert ({node.pool for node in status.nodes}, status.all_pools) == ({"a.3"}, CELLS)


@pytest.mark.parametrize(("pool", "code"), [("b", 404), ("a.6", 503)])
def test_a_cell_that_is_unknown_or_out_of_reach_is_an_error(pool, code):
    with pytest.raises(ApiError) as refusal:
        gathered(pool)
    assert refusal.value.status == code


def test_a_large_cluster_fits_on_a_screen_and_its_troubles_are_listed(capsys):
    document = msgspec.json.encode(gathered(None))

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(body=document)

    async def ask() -> None:
        async with RawTestServer(answer) as front:
            await asyncio.to_thread(print_status, str(front.make_url("")))

    asyncio.run(ask())

    printed = capsys.readouterr().out
    assert len(printed.splitlines()) < 25
    assert "a.1-5 " in printed and "a.1-6 " not in printed and "a.6 is not serving" in printed
