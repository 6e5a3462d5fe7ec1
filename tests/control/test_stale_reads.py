"""A node's view goes back only if etcd has lost its history, and not for one stale read."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from relay.control.etcd.bodies import Range
from relay.control.etcd.client import Etcd

pytestmark = pytest.mark.untimed


@pytest.mark.parametrize(("read", "believed"), [((7, 11), 11), ((2, 2), 2)], ids=["stale", "lost"])
def test_an_earlier_revision_is_believed_only_if_it_is_read_twice(read: tuple[int, ...], believed: int):
    async def first_view() -> int:
        replies = [msgspec.convert({"header": {"revision": each}}, Range) for each in read]
        endpoint, views = Mock(call=AsyncMock(side_effect=replies)), asyncio.Queue()
        endpoint.watch = lambda *_: asyncio.Event().wait()
        mirroring = asyncio.create_task(Etcd(["a"], lambda _: endpoint).mirror(b"/", 10, views.put_nowait))
        try:
            return (await asyncio.wait_for(views.get(), 600)).revision
        finally:
            mirroring.cancel()

    assert asyncio.run(first_view()) == believed
