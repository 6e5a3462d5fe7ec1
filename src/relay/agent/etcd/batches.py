"""Lets many nodes' calls share one call to etcd, so that its load grows with the gateways.

The slower etcd is, the more calls share the next. So an overload does not feed itself.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Mapping
from typing import Generic, TypeVar

from relay.control.etcd.bodies import EtcdError

Question = TypeVar("Question", bound=Hashable)
Answer = TypeVar("Answer")


class Batches(Generic[Question, Answer]):
    """One is under way at a time. A caller joins the next, so its answer is never older than its question."""

    def __init__(
        self, send: Callable[[list[Question]], Awaitable[Mapping[Question, Answer]]], pause_s: float = 0
    ) -> None:
        self._send, self._pause_s = send, pause_s
        self._next: dict[Question, asyncio.Future[Answer | EtcdError]] = {}
        self._sending: asyncio.Task[None] | None = None

    async def ask(self, question: Question) -> Answer:
        """Raises EtcdError."""
        answered = self._next.setdefault(question, asyncio.get_running_loop().create_future())
        if not self._sending or self._sending.done():
            self._sending = asyncio.create_task(self._send_all())
        if isinstance(answer := await asyncio.shield(answered), EtcdError):
            raise EtcdError(*answer.args)
        return answer

    async def _send_all(self) -> None:
        while self._next:
            batch, self._next = self._next, {}
            answers: Mapping[Question, Answer] = {}
            failure = EtcdError("etcd left this call unanswered")
            try:
                answers = await self._send(list(batch))
            except EtcdError as error:
                failure = error
            finally:
                for question, answered in batch.items():
                    answered.set_result(answers.get(question, failure))
            await asyncio.sleep(self._pause_s)
