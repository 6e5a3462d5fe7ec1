"""A call for an update is held until there is one."""

import asyncio

from relay.agent.roster.long_poll import LongPolls
from relay.cluster.joining.messages import POLL_HELD_S, ClusterUpdate


def test_a_caller_that_has_the_latest_update_is_held_until_a_machine_is_removed():
    removed: list[str] = []

    def update() -> ClusterUpdate:
        return ClusterUpdate(["gateway:1"], list(removed), None)

    async def story() -> None:
        watching = asyncio.create_task((polls := LongPolls(update)).watch())
        _, tag = await polls.answer(update, "", POLL_HELD_S)
        held = asyncio.create_task(polls.answer(update, tag, POLL_HELD_S))
        for _ in range(5):
            await asyncio.sleep(0)
        assert not held.done()
        removed.append("perth-1")
        assert b"perth-1" in (await held)[0]
        watching.cancel()

    asyncio.run(story())
