"""Serves one parsed request, in any dialect: admits its choices, streams their tokens, and ends the reply.

What must always hold: a refusal comes before the 200. After the 200, the client gets either a complete reply
or an error with the committed prefix. However the request ends, every stream is closed.
"""

import asyncio
import time
import traceback
from collections.abc import Awaitable, Coroutine, Iterable, Iterator, Sequence
from functools import partial
from typing import TypeVar

import structlog
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from relay.front.coordinators import AtOnce, Stream
from relay.front.monitoring.request_metrics import ChoiceTimer, RequestMetrics
from relay.front.reply.choice import PIECE_TOKENS, Choice, Piece
from relay.front.reply.receipts import Receipt
from relay.front.reply.replay import INSIDE_A_CALL, NO_TOKENS_TO_CHECK, REPLAY_TERMS, check_replay, replay_of
from relay.front.reply.replies import Reply
from relay.front.reply.send_buffer import SendBuffer
from relay.front.reply.writers import EventWriter, WholeWriter, Writer
from relay.front.request.admission import AdmissionControl
from relay.front.request.parsed_request import ParsedRequest
from relay.front.tools.checks import SchemaCheck
from relay.gateway.errors import ApiError, bad_field, error_for, not_serving
from relay.gateway.fairness import time_sliced
from relay.gateway.interface import Progress, StreamError
from relay.gateway.protocol.messages import Keys
from relay.placement.terms import Reason, Terms

CHECK_BEFORE_STATUS_S = 20.0  # Proxies give up after 30.

Result = TypeVar("Result")

log = structlog.get_logger()


class RequestHandler(Response):
    """It is a `Response` only so that FastAPI hands it the connection."""

    def __init__(
        self,
        request: ParsedRequest,
        choices: Sequence[Choice],
        reply: Reply,
        check_schema: SchemaCheck,
        admissions: AdmissionControl,
        metrics: RequestMetrics,
        arrived_s: float,
    ) -> None:
        super().__init__()
        self._request, self._choices, self._reply = request, choices, reply
        self._check_schema = check_schema
        self._admissions, self._metrics, self._arrived_s = admissions, metrics, arrived_s
        self._streams: dict[int, Stream] = {}  # Those that are open, by choice.
        self._is_room_known = bool(request.room_slots)
        self._checking: asyncio.Task[None] | None = None  # Of resumed tokens that are generated again.
        self._outcome = "disconnected"

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        self._receipt: Receipt = scope["receipt"]
        self._receipt.on_parsed(self._request, self._choices, self._reply)
        try:
            with self._admissions.counting(self._request):
                async with asyncio.TaskGroup() as tasks:
                    serving = tasks.create_task(_until_cancelled(self._serve(scope, receive, send)))
                    # The body has been read, so the next message says that the reply or the client has gone.
                    await receive()
                    if self._outcome == "disconnected":
                        serving.cancel()
        finally:
            self._close_streams()
            self._account()

    async def _serve(self, scope: Scope, receive: Receive, send: Send) -> None:
        keys = scope["keys"]
        if refusal := await self._for_each_choice(self._admit(choice, keys) for choice in self._choices):
            await refusal.response()(scope, receive, send)
            return
        self._receipt.on_admitted()
        buffer = SendBuffer(send, self._admissions.unsent_bytes, self._request.tenant, scope.get("outlet"))
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(buffer.deliver())
                await self._write(buffer)
        finally:
            buffer.release()

    async def _write(self, buffer: SendBuffer) -> None:
        writer: Writer
        if self._request.options.stream:
            writer = EventWriter(self._reply, self._choices, buffer)
            self._receipt.sent_tokens = writer.sent_tokens
        else:
            writer = WholeWriter(self._reply, buffer)
        error = await self._for_each_choice(self._relay(each, writer, buffer) for each in self._choices)
        self._receipt.on_generated()
        if isinstance(writer, EventWriter):
            if not error:  # A client may leave as soon as it has the last token.
                self._outcome = "complete"
            # An ending that waited behind a slow reader's backlog would keep a stopping front.
            if not await self._is_sent_in_time(buffer) and writer.rewind():
                error = error_for(Reason.SHUTDOWN)
                self._outcome = error.code
        if error:
            await writer.fail(error)
        else:
            await self._reply.settle()
            await writer.finish(lambda: _keeping_alive(writer, self._receipt.settle()))
            self._outcome = "complete"
        buffer.close()

    async def _is_sent_in_time(self, buffer: SendBuffer) -> bool:
        """False if the front must exit first."""
        if buffer.sent_bytes == buffer.put_bytes:
            return True
        sending = asyncio.create_task(buffer.all_sent())
        waits = sending, asyncio.create_task(self._admissions.cluster.out_of_time.wait())
        try:
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            return sending.done()
        finally:
            for each in waits:
                each.cancel()

    async def _for_each_choice(self, steps: Iterable[Coroutine[None, None, None]]) -> ApiError | None:
        """Run one coroutine for each choice. The first failure cancels the rest, and is returned."""
        try:
            async with asyncio.TaskGroup() as tasks:
                for step in steps:
                    tasks.create_task(step)
        except ExceptionGroup as failures:
            self._close_streams()
            error = self._explain(failures.exceptions[0])
            # A stream's client has been sent a part of this answer, and could only resume it.
            may_draw_again = self._request.is_drawn_afresh and not self._request.options.stream
            error.should_retry |= may_draw_again and error.depends_on_the_seed
            self._outcome = error.code
            for failure in (failures, *failures.exceptions):
                _break_cycles(failure)
            return error
        return None

    def _explain(self, failure: Exception) -> ApiError:
        if isinstance(failure, ApiError):
            return failure
        if isinstance(failure, StreamError):
            if failure.reason is Reason.UNAVAILABLE and failure.problem:
                return not_serving(failure.problem, to_operator=False)
            if failure.reason is Reason.TOO_LARGE and self._request.has_begun:  # It once had room.
                return error_for(Reason.CACHE_TOO_SMALL)
            return error_for(failure.reason, failure.retry_after_s)
        # Even after a mistake of ours, the client is owed its prefix.
        log.error("request failed", request_id=self._reply.id, exc_info=failure)
        return ApiError(
            500, "internal_error", f"The gateway failed. Its log has more, under {self._reply.id}."
        )

    async def _admit(self, choice: Choice, keys: Keys) -> None:
        resumed = self._request.resumed
        async for part in time_sliced(_in_parts(Progress(resumed, (), ())), self._request.tenant):
            choice.pass_over(part)
        if (taken := len(choice.output.tokens)) < len(resumed):
            raise bad_field("resume", f"this request would have ended after {taken} of these tokens")
        if self._request.is_by_tokens_alone:
            if choice.calls and not choice.has_ended:
                raise bad_field("resume", INSIDE_A_CALL)
            await self._begin_check(choice, keys, trusted=0)
        elif self._request.scored_tokens and not self._request.has_fingerprint:
            raise bad_field("resume", NO_TOKENS_TO_CHECK, "fingerprint_mismatch")
        elif unscored := _unscored(choice):
            await self._begin_check(choice, keys, trusted=len(resumed) - unscored)
        else:
            await self._start(choice, keys)

    async def _begin_check(self, choice: Choice, keys: Keys, trusted: int) -> None:
        """Generates the resumed tokens again, but for the first so many."""
        resumed, self._reply.is_vouched_for = self._request.resumed, not self._request.is_by_tokens_alone
        job = replay_of(choice.job, resumed, is_scored=bool(_unscored(choice)))
        self._streams[choice.index] = await self._admissions.cluster.start(
            job, resumed[:trusted], keys, self._receipt.item(choice), REPLAY_TERMS
        )
        self._checking = asyncio.create_task(self._start_once_checked(choice, keys, trusted))
        # A long check goes on after the 200, so that the client hears keep-alives.
        left_s = self._arrived_s + CHECK_BEFORE_STATUS_S - time.monotonic()
        if (await asyncio.wait([self._checking], timeout=max(left_s, 0)))[0]:
            self._checking.result()

    async def _start_once_checked(self, choice: Choice, keys: Keys, trusted: int) -> None:
        scores = await check_replay(self._streams[choice.index], self._request.resumed[trusted:])
        if choice.text_tokens and _unscored(choice):
            choice.text_tokens.score_held(scores)
        self._streams.pop(choice.index).close()
        self._reply.is_vouched_for = True
        await self._start(choice, keys)

    async def _start(self, choice: Choice, keys: Keys) -> None:
        if not choice.has_ended or self._awaits_prefill(choice):
            item, terms = self._receipt.item(choice), Terms(room_slots=self._request.room_slots)
            stream = await self._admissions.cluster.start(
                choice.job, self._request.resumed, keys, item, terms
            )
            self._streams[choice.index] = stream
            self._note_room(stream)
            choice.cached_tokens = min(stream.cached_tokens, choice.input_tokens)

    def _note_room(self, stream: Stream) -> None:
        if stream.room_slots and not self._is_room_known:
            self._is_room_known = True
            self._reply.on_began_under(self._admissions.began_under(self._request, stream.room_slots))

    def _awaits_prefill(self, choice: Choice) -> bool:
        """Even if it asks for no token."""
        return self._request.warms_cache or choice.job.sampling.prompt_logprobs is not None

    async def _relay(self, choice: Choice, writer: Writer, buffer: SendBuffer) -> None:
        if self._checking:
            await _keeping_alive(writer, self._checking, None if choice.has_ended else choice)
        if choice.index not in self._streams:  # It asked for nothing, or resumed from all there is.
            await self._pass_on(choice, Progress((), (), ()), writer)
            return
        stream = self._streams[choice.index]
        timer = ChoiceTimer(self._metrics, len(choice.job.prompt), self._arrived_s)
        progress = await self._first_progress(choice, stream, writer, buffer)
        write_if_plain = partial(_write_if_plain, choice, writer, buffer, timer)
        while True:
            for number, part in enumerate(_in_parts(progress)):
                if number:
                    await asyncio.sleep(0)
                buffer.check_share()
                # If it was queued, these were not known when the reply began.
                self._note_room(stream)
                choice.cached_tokens = min(stream.cached_tokens, choice.input_tokens)
                piece = await self._pass_on(choice, part, writer)
                timer.lap(len(piece.tokens), choice.finish_reason, time.monotonic())
                if choice.finish_reason is not None:
                    self._streams.pop(choice.index).finish()
                    return
            with writer.text_run(choice, timer) as run:
                progress = await _next_progress(stream, writer, run.write if run else write_if_plain)

    async def _pass_on(self, choice: Choice, progress: Progress, writer: Writer) -> Piece:
        piece = await choice.checked(
            choice.take(progress), lambda question: _keeping_alive(writer, self._check_schema(question))
        )
        writer.put(choice, piece)
        if piece.tokens:
            self._receipt.on_tokens()
        if choice.error:
            raise choice.error
        return piece

    async def _first_progress(
        self, choice: Choice, stream: Stream, writer: Writer, buffer: SendBuffer
    ) -> Progress:
        """If the prompt is to be scored, that comes with the first token, and is written before it."""
        progress = await stream.read(writer.wait_s)
        if not self._awaits_prefill(choice):
            return progress
        while not progress.tokens:
            if progress.is_out_of_room:  # While its first token is tentative.
                raise StreamError(Reason.TOO_LARGE)
            writer.put(choice, Piece((), (), (), (), (), is_prompt=True))
            progress = await stream.read(writer.wait_s)
        if choice.job.sampling.prompt_logprobs is None:
            return progress
        async for piece in time_sliced(choice.scored_prompt(progress.prompt_logprobs), self._request.tenant):
            buffer.check_share()
            writer.put(choice, piece)
        return progress

    def _close_streams(self) -> None:
        if self._checking:
            self._checking.cancel()
        while self._streams:
            self._streams.popitem()[1].close()

    def _account(self) -> None:
        self._metrics.count_outcome(self._outcome)
        self._receipt.outcome = self._outcome
        log.info(
            "request ended",
            request_id=self._receipt.request_id,
            outcome=self._outcome,
            tenant=self._request.tenant,
            prompt_tokens=self._request.prompt_tokens,
            completion_tokens=sum(len(choice.output.tokens) for choice in self._choices),
            duration_s=round(time.monotonic() - self._arrived_s, 3),
        )


def _unscored(choice: Choice) -> int:
    """How many of the resumed tokens may have scores that the client has yet to be sent."""
    return choice.text_tokens.held if choice.text_tokens and not choice.has_ended else 0


def _write_if_plain(
    choice: Choice, writer: Writer, buffer: SendBuffer, timer: ChoiceTimer, progress: Progress
) -> bool:
    """For a choice that can have no `TextRun`. Like that, it spares waking the choice's task."""
    buffer.check_share()
    if len(tokens := progress.tokens) > PIECE_TOKENS:
        return False
    if (text := choice.take_if_text(progress)) is not None:
        writer.put(choice, Piece.of_text(tokens, text))
    elif piece := choice.take_if_plain(progress):
        writer.put(choice, piece)
    else:
        return False
    timer.lap(len(tokens), None, time.monotonic())
    return True


async def _keeping_alive(writer: Writer, work: Awaitable[Result], waiting: Choice | None = None) -> Result:
    """With empty chunks of the choice that is `waiting`, since some clients count only events."""
    doing = asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([doing], timeout=writer.wait_s))[0]:
            if waiting:
                writer.put(waiting, Piece((), (), (), (), ()))
            else:
                writer.keep_alive()
        return doing.result()
    finally:
        doing.cancel()


async def _next_progress(stream: Stream, writer: Writer, at_once: AtOnce) -> Progress:
    """The next that needs the choice's own task, or none if it is time for a keep-alive."""
    while True:
        # With the first token comes the count of those that were cached.
        progress = await stream.read(
            writer.wait_s, at_once if stream.has_begun else None, lambda: writer.wait_s
        )
        if progress.tokens or progress.is_out_of_room or not writer.wait_s:
            return progress


async def _until_cancelled(work: Coroutine[None, None, None]) -> None:
    try:
        await work
    except asyncio.CancelledError as cancelled:
        _break_cycles(cancelled)


def _break_cycles(error: BaseException | None) -> None:
    """A `TaskGroup`'s errors form reference cycles, which would keep a whole reply in memory."""
    while error:
        traceback.clear_frames(error.__traceback__)
        error = error.__context__


def _in_parts(progress: Progress) -> Iterator[Progress]:
    """Cut progress into parts of `PIECE_TOKENS`. Empty progress gives one empty part."""
    for start in range(0, max(len(progress.tokens), 1), PIECE_TOKENS):
        part = slice(start, start + PIECE_TOKENS)
        trace = () if start else progress.trace
        tokens, logprobs = progress.tokens[part], progress.logprobs[part]
        yield Progress(tokens, logprobs, trace, (), progress.is_out_of_room, progress.steered)
