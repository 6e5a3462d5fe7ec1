"""What is billed for the lines that it is given."""

import asyncio
from collections.abc import Awaitable, Callable

import pytest

from relay.accounts.totals import Counts
from tests.gateway.billing import Gateways, gateways


@pytest.fixture
def bill(tmp_path) -> Callable[[Callable[[Gateways], Awaitable[object]]], Counts]:
    async def after(story) -> Counts:
        async with gateways(tmp_path, 3) as cluster:
            await story(cluster)
            return await cluster.bill()

    return lambda story: asyncio.run(after(story))
