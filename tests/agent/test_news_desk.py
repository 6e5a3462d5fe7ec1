"""A call for news is held until there is some."""

import asyncio

from relay.agent.roster.long_poll import NewsDesk
from relay.cluster.joining.messages import NEWS_HELD_S, News


def test_a_caller_that_has_the_latest_news_is_held_until_a_machine_is_removed():
    removed: list[str] = []

    def news() -> News:
        return News(["gateway:1"], list(removed), None)

    async def story() -> None:
        watching = asyncio.create_task((desk := NewsDesk(news)).watch())
        _, tag = await desk.answer(news, "", NEWS_HELD_S)
        held = asyncio.create_task(desk.answer(news, tag, NEWS_HELD_S))
        for _ in range(5):
            await asyncio.sleep(0)
        assert not held.done()
        removed.append("perth-1")
        assert b"perth-1" in (await held)[0]
        watching.cancel()

    asyncio.run(story())
