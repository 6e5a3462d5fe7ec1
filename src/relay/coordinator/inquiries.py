"""Runs a gateway's inquiries: sends each round's questions, and waits for the answers."""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import NamedTuple

from relay.cluster.plan import Peer
from relay.placement.inquiry import ASK_AGAIN_S, Inquiry
from relay.placement.record import Ring
from relay.ring.messages import Cached, Job, Lookup

MAX_ASKED_TOKENS = 2**24  # In all that are open. Further requests begin without one.


class _Open(NamedTuple):
    inquiry: Inquiry
    news: asyncio.Event
    task: asyncio.Task[None]


class Inquiries:
    def __init__(
        self, rings: Collection[Ring], send: Callable[[Peer, Lookup], object], now_s: Callable[[], float]
    ) -> None:
        """`rings` is a live view."""
        self._rings, self._send, self._now_s = rings, send, now_s
        self._open: dict[bytes, _Open] = {}
        self._asked_tokens = 0  # In those.

    async def held_tokens(self, job: Job, *, is_resumed: bool) -> dict[int, int]:
        """For its `Route`. Requests with one prompt share an inquiry, which ends by itself.

        A stream that is resumed is in a gap, so no silent ring is asked again for it.
        """
        if not (inquiry := Inquiry.about(job, self._rings, self._now_s())):
            return {}
        if not (running := self._open.get(inquiry.lookup.name)):
            if self._asked_tokens >= MAX_ASKED_TOKENS:
                return {}
            news = asyncio.Event()
            running = _Open(inquiry, news, asyncio.create_task(self._run(inquiry, news, is_resumed)))
            self._open[inquiry.lookup.name] = running
            self._asked_tokens += len(job.prompt)
        await asyncio.shield(running.task)
        return running.inquiry.held_tokens

    def on_answer(self, worker: Peer, answer: Cached) -> None:
        if running := self._open.get(answer.name):
            running.inquiry.on_answer(worker, answer.keys)
            running.news.set()

    async def _run(self, inquiry: Inquiry, news: asyncio.Event, is_resumed: bool) -> None:
        async def ask(workers: list[Peer], wait_s: Callable[[], float]) -> None:
            began_s = asyncio.get_running_loop().time()
            for worker in workers:
                self._send(worker, inquiry.lookup)
            with suppress(TimeoutError):
                while inquiry.awaited:
                    news.clear()
                    async with asyncio.timeout_at(began_s + wait_s()):
                        await news.wait()

        try:
            while workers := inquiry.begin_round():
                await ask(workers, lambda: inquiry.wait_s)
            while not is_resumed and (workers := inquiry.ask_again(self._rings, self._now_s())):
                await ask(workers, lambda: ASK_AGAIN_S)
        finally:
            del self._open[inquiry.lookup.name]
            self._asked_tokens -= len(inquiry.job.prompt)
