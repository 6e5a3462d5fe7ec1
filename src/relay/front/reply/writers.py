"""The two ways in which a reply leaves: as server-sent events, or whole.

A stream of events ends in its dialect's last event or in an error. It never just ends: clients would take
that for success.
"""

import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import NamedTuple

from relay.front.monitoring.request_metrics import ChoiceTimer
from relay.front.reply.blocks import Extent
from relay.front.reply.choice import Choice, Piece
from relay.front.reply.replies import Reply
from relay.front.reply.send_buffer import WRITE_BYTES, SendBuffer
from relay.front.reply.text_run import TextRun
from relay.gateway.errors import ApiError
from relay.gateway.fairness import time_sliced

KEEP_ALIVE_S = 5.0
SMALL_BODY_BYTES = 16 * 2**10  # The kernel takes this much at once, however slow the client.
_UNBUFFERED = {"cache-control": "no-cache", "x-accel-buffering": "no"}  # Or nginx holds tokens back.

Billing = Callable[[], Awaitable[None]]  # Bills for all that is committed.


class _Checkpoint(NamedTuple):
    """A place between two events, and each choice's streamed scores, committed tokens and blocks there."""

    offset_bytes: int
    choices: Sequence[tuple[int, int, Extent]]
    reply: Extent


class EventWriter:
    def __init__(self, reply: Reply, choices: Sequence[Choice], buffer: SendBuffer) -> None:
        self._reply, self._choices, self._buffer = reply, choices, buffer
        self._checkpoints: deque[_Checkpoint] = deque()  # Among the bytes that wait for a slow reader.
        buffer.open(200, {"content-type": "text/event-stream; charset=utf-8", **_UNBUFFERED, **reply.headers})
        buffer.put(reply.first_events())
        self._runs: set[TextRun] = set()

    @property
    def wait_s(self) -> float:
        """How long it can wait for tokens. It goes by bytes sent, since a token may release none."""
        return max(0.0, self._buffer.put_s + KEEP_ALIVE_S - time.monotonic())

    def put(self, choice: Choice, piece: Piece) -> None:
        choice.streamed_scores += len(piece.tokens) if piece.is_prompt else 0
        events = self._reply.events(choice, piece)
        if kept_bytes := self._reply.bytes_kept_for(piece):
            self._buffer.hold(kept_bytes)
        if not events and not self.wait_s:
            events = self._reply.events(choice, Piece((), (), (), (), ()))
        tokens = 0 if piece.is_prompt else len(piece.tokens)
        if events:
            self._send(events, choice, tokens)
        else:
            self._buffer.note_unsent(choice.index, tokens)

    @contextmanager
    def text_run(self, choice: Choice, timer: ChoiceTimer) -> Iterator[TextRun | None]:
        """If the choice can have one just now. Until the block ends, only that may take its tokens."""
        if not (choice.is_bare and (template := self._reply.text_template(choice))):
            yield None
            return
        self._runs.add(run := TextRun(choice, template, self._buffer, timer))
        try:
            yield run
        finally:
            self._runs.remove(run)
            run.catch_up()

    def _send(self, events: bytes, choice: Choice, tokens: int) -> None:
        buffer = self._buffer
        if choice.has_ended or not buffer.put_if_clear(events, choice.index, tokens):
            buffer.put(events, choice.index, tokens)
        if buffer.put_bytes > buffer.taken_bytes:
            self._keep_checkpoint()

    def keep_alive(self) -> None:
        """With a comment, since an event would tell of an ending that has yet to be checked."""
        if not self.wait_s:
            self._buffer.put(b": keep-alive\n\n")

    def sent_tokens(self, choice: Choice) -> int:
        return choice.committed_tokens - self._buffer.unsent_tokens(choice.index)

    def rewind(self) -> bool:
        """Drop what a slow reader has not been sent, as if it had never been committed. False if none was."""
        self._forget_sent()
        if not self._checkpoints:
            return False
        offset_bytes, choices, of_reply = self._checkpoints[0]
        self._reply.blocks.rewind(of_reply)
        self._buffer.truncate(offset_bytes)
        for choice, (scores, tokens, extent) in zip(self._choices, choices, strict=True):
            choice.streamed_scores, choice.committed_tokens = scores, tokens
            choice.committed_blocks.rewind(extent)
        return True

    def _keep_checkpoint(self) -> None:
        self._forget_sent()
        last_bytes = self._checkpoints[-1].offset_bytes if self._checkpoints else self._buffer.taken_bytes
        if self._buffer.put_bytes - last_bytes >= WRITE_BYTES:
            for run in self._runs:
                run.catch_up()
            choices = [
                (each.streamed_scores, each.committed_tokens, each.committed_blocks.extent)
                for each in self._choices
            ]
            self._checkpoints.append(_Checkpoint(self._buffer.put_bytes, choices, self._reply.blocks.extent))

    def _forget_sent(self) -> None:
        while self._checkpoints and self._checkpoints[0].offset_bytes < self._buffer.taken_bytes:
            self._checkpoints.popleft()

    async def finish(self, bill: Billing) -> None:
        """Call it, or `fail`, once the events so far have been sent."""
        await bill()
        self._buffer.put(self._reply.last_events())

    async def fail(self, error: ApiError) -> None:
        self._buffer.put(self._reply.error_events(error, await self._reply.committed()))


class WholeWriter:
    """It sends nothing until the end. Clients take any 200 for success, whatever its body says."""

    wait_s = KEEP_ALIVE_S

    def __init__(self, reply: Reply, buffer: SendBuffer) -> None:
        self._reply, self._buffer = reply, buffer

    def put(self, choice: Choice, piece: Piece) -> None:
        self._buffer.hold(self._reply.keep(choice, piece))

    def text_run(self, choice: Choice, timer: ChoiceTimer) -> AbstractContextManager[None]:
        return nullcontext()

    def keep_alive(self) -> None:
        """Nothing can be sent before the status."""

    async def finish(self, bill: Billing) -> None:
        self._buffer.release()  # What was kept is counted again as it is put.
        await self._respond(200, {}, self._reply.whole(), bill)

    async def fail(self, error: ApiError) -> None:
        parts = self._reply.whole_error(error, await self._reply.committed())
        self._buffer.release()
        await self._respond(error.status, error.headers, parts)

    async def _respond(
        self, status: int, headers: Mapping[str, str], parts: Iterable[bytes], bill: Billing | None = None
    ) -> None:
        """A body is of use only whole. So it is billed just before its end is sent, and no earlier."""
        buffer, end = self._buffer, b""
        async for part in time_sliced(filter(None, parts), buffer.tenant):
            buffer.put(end)
            end = part
        length = buffer.put_bytes + len(end)
        content = {"content-type": "application/json", "content-length": str(length)}
        head = status, {**headers, **content, **self._reply.headers}
        if length > SMALL_BODY_BYTES:
            buffer.put(end[:-1])
            end = end[-1:]
            buffer.open(*head)
            await buffer.all_sent()
        if bill:
            await bill()
        buffer.open(*head)
        buffer.put(end)


Writer = EventWriter | WholeWriter  # Made once every choice has been admitted.
