"""Many nodes' watches, served from one on etcd."""

import asyncio
import json
from collections.abc import AsyncGenerator

from relay.agent.etcd.watches import KEPT_LINES, SharedWatches


class Etcd:
    """It has one event at each revision."""

    def __init__(self) -> None:
        self.revision, self.open_watches = 0, 0
        self.shared = SharedWatches(self._watch)

    async def _watch(self, body: bytes, pool: str) -> AsyncGenerator[bytes, None]:
        revision = json.loads(body)["create_request"]["start_revision"]
        self.open_watches += 1
        try:
            while True:
                while revision <= self.revision:
                    event = {"kv": {"key": "YQ==", "mod_revision": str(revision)}}
                    yield json.dumps({"result": {"events": [event]}}).encode() + b"\n"
                    revision += 1
                await asyncio.sleep(0)
        finally:
            self.open_watches -= 1

    def watch(self, revision: int) -> AsyncGenerator[bytes, None]:
        request = {"create_request": {"key": "YQ==", "start_revision": revision}}
        return self.shared.watch(json.dumps(request).encode(), "pool")

    async def advance_to(self, revision: int) -> None:
        self.revision = revision
        for _ in range(5):
            await asyncio.sleep(0)


async def revisions(watch: AsyncGenerator[bytes, None]) -> list[int]:
    lines = (await anext(watch, b"")).splitlines()
    return [int(json.loads(line)["result"]["events"][0]["kv"]["mod_revision"]) for line in lines]


def test_each_reader_gets_every_event_from_its_own_revision_and_the_last_to_leave_ends_the_watch():
    async def story() -> None:
        await (etcd := Etcd()).advance_to(5)
        first, later, earlier = etcd.watch(3), etcd.watch(5), etcd.watch(2)
        assert (await revisions(first), await revisions(later), etcd.open_watches) == ([3, 4, 5], [5], 1)
        assert await revisions(earlier) == [2, 3, 4, 5]
        await first.aclose()
        await etcd.advance_to(7)
        assert await revisions(later) == await revisions(earlier) == [6, 7]
        await later.aclose()
        await earlier.aclose()
        await etcd.advance_to(8)
        assert etcd.open_watches == 0

    asyncio.run(story())


def test_a_reader_that_falls_too_far_behind_is_ended_and_never_skips_an_event():
    async def story() -> None:
        await (etcd := Etcd()).advance_to(1)
        assert await revisions(slow := etcd.watch(1)) == [1]
        await etcd.advance_to(KEPT_LINES + 2)
        assert await revisions(slow) == []

    asyncio.run(story())
