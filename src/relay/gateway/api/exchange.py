"""One request's life: admission, its tokens on their way out, and its end.

What must always hold: a refusal comes before the 200; after it, the client gets a complete reply or
an error with the committed prefix; and however the exchange ends, every stream is closed.
"""

import asyncio
import time
from collections.abc import Coroutine, Iterable

import structlog
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from relay.gateway.api.parsing import Choice, Order
from relay.gateway.api.replies import Piece, Reply
from relay.gateway.api.writers import EventOutlet, Outlet, WholeOutlet
from relay.gateway.errors import ApiError, error_for
from relay.gateway.interface import Cluster, Stream, StreamError
from relay.gateway.monitoring.request_metrics import RequestMetrics, Stopwatch

KEEP_ALIVE_S = 5.0

log = structlog.get_logger()


class Exchange(Response):
    """A response only in that FastAPI hands it the connection."""

    def __init__(self, order: Order, reply: Reply, cluster: Cluster, metrics: RequestMetrics) -> None:
        super().__init__()
        self._order = order
        self._reply = reply
        self._cluster = cluster
        self._metrics = metrics
        self._arrived_s = time.monotonic()
        self._streams: dict[int, Stream] = {}  # Those that are open, by choice.
        self._outcome = "disconnected"

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                serving = tasks.create_task(self._serve(scope, receive, send))
                # The body has been read, so the next message says that the reply or the client has gone.
                await receive()
                serving.cancel()
        finally:
            self._close_streams()
            self._account()

    async def _serve(self, scope: Scope, receive: Receive, send: Send) -> None:
        choices = self._order.choices
        if refusal := await self._for_each_choice(self._admit(choice) for choice in choices):
            await refusal.response()(scope, receive, send)
            return
        outlet = (EventOutlet if self._order.body.stream else WholeOutlet)(self._order, self._reply, send)
        await outlet.open()
        if error := await self._for_each_choice(self._relay(choice, outlet) for choice in choices):
            await outlet.fail(error)
            return
        self._outcome = "complete"
        await outlet.finish()

    async def _for_each_choice(self, steps: Iterable[Coroutine[None, None, None]]) -> ApiError | None:
        """Run their steps side by side. If one fails they all do."""
        try:
            async with asyncio.TaskGroup() as tasks:
                for step in steps:
                    tasks.create_task(step)
        except ExceptionGroup as failures:
            self._close_streams()
            error = self._explain(failures.exceptions[0])
            self._outcome = error.code
            return error
        return None

    def _explain(self, failure: Exception) -> ApiError:
        if isinstance(failure, StreamError):
            return error_for(failure.reason)
        # Even after a mistake of ours, the client is owed its prefix.
        log.error("request failed", request_id=self._reply.id, exc_info=failure)
        return ApiError(
            500, "internal_error", f"The gateway failed. Its log has more, under {self._reply.id}."
        )

    async def _admit(self, choice: Choice) -> None:
        if choice.transcript.finish_reason is None:
            committed = tuple(choice.transcript.tokens)  # Those that it resumes from.
            self._streams[choice.index] = await self._cluster.start(choice.job, committed)

    async def _relay(self, choice: Choice, outlet: Outlet) -> None:
        transcript = choice.transcript
        if choice.index not in self._streams:  # The tokens that it resumed from were all there is.
            await outlet.put(choice, Piece())
            return
        stream = self._streams[choice.index]
        stopwatch = Stopwatch(self._metrics, len(choice.job.prompt), self._arrived_s)
        while transcript.finish_reason is None:
            progress = await stream.read(KEEP_ALIVE_S)
            tokens, text = transcript.take(progress.tokens)
            stopwatch.lap(len(tokens), transcript.finish_reason, time.monotonic())
            if transcript.finish_reason is not None:
                self._streams.pop(choice.index).close()  # The ring should not wait for a slow reader.
            logprobs = progress.logprobs[: len(tokens)]
            await outlet.put(choice, Piece([*tokens], text, [*logprobs], [*progress.trace]))

    def _close_streams(self) -> None:
        while self._streams:
            self._streams.popitem()[1].close()

    def _account(self) -> None:
        self._metrics.count_outcome(self._outcome)
        choices = self._order.choices
        log.info(
            "request ended",
            request_id=self._reply.id,
            outcome=self._outcome,
            tenant=choices[0].job.tenant,
            prompt_tokens=self._order.prompt_tokens,
            completion_tokens=sum(len(choice.transcript.tokens) for choice in choices),
            duration_s=round(time.monotonic() - self._arrived_s, 3),
        )
