"""Holds each machine's call for news until there is some, so that an idle machine seldom calls."""

import asyncio
import hashlib
from collections.abc import Callable
from contextlib import suppress

import msgspec

from relay.cluster.joining.messages import NEWS_HELD_S, News

LOOK_S = 0.2


class NewsDesk:
    def __init__(self, sources: Callable[[], object]) -> None:
        """`sources` gives what any machine's news is made from, so that one look serves all who wait."""
        self._sources, self._changed = sources, asyncio.Event()

    async def watch(self) -> None:
        """For ever."""
        last = None
        while True:
            if last != (last := self._sources()):
                self._changed.set()
                self._changed = asyncio.Event()
            await asyncio.sleep(LOOK_S)

    async def answer(self, news: Callable[[], News], last_tag: str, hold_s: float) -> tuple[bytes, str]:
        """The news and its tag, once that is not `last_tag` or the time is up."""
        body, tag = _tagged(news())
        with suppress(TimeoutError):
            async with asyncio.timeout(hold_s if hold_s < NEWS_HELD_S else NEWS_HELD_S):
                while tag == last_tag:
                    await self._changed.wait()
                    body, tag = _tagged(news())
        return body, tag


def _tagged(news: News) -> tuple[bytes, str]:
    body = msgspec.json.encode(news)
    return body, f'"{hashlib.sha256(body).hexdigest()[:32]}"'
