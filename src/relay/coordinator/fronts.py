"""One pool's shell towards the fronts: takes their streams and questions, and sends tokens and answers.

What must always hold: nothing is done for a front until the `Authorizer` has checked it, and when its link
ends, so does all that it began.
"""

import asyncio
from collections.abc import AsyncIterator, Coroutine, Hashable, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, asynccontextmanager, contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Any, Protocol

import structlog
from msgspec.structs import replace

from relay.cluster.protocols import SPOKEN
from relay.cluster.roster import FRONT_SUFFIX, machine_of
from relay.control.fingerprint import differences
from relay.control.host import Host
from relay.coordinator.rings import Reader, Rings
from relay.coordinator.start_queue import StartQueue
from relay.gateway.channel import FROM_FRONT, Backlog, Channel
from relay.gateway.errors import ApiError
from relay.gateway.interface import ADMIN_PREFIX, MAX_ADMIN_BYTES, StreamError
from relay.gateway.protocol.bills import Line
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import (
    Accepted,
    Answer,
    Ask,
    Close,
    Ended,
    Hello,
    Identify,
    Identity,
    Keys,
    Recorded,
    Refusal,
    Report,
    Standing,
    Start,
    Taken,
    ToCoordinator,
    Told,
    Update,
    Waited,
)
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.record import Record
from relay.placement.terms import Reason, Terms
from relay.placement.timing import HeartbeatTimer
from relay.ring.messages import Job, ProtocolError
from relay.transport.connection import Connection

MAX_TICKETS = 2**17  # Open on one link. A front has fewer sockets, and rings take fewer streams.
MAX_UPLOADING_BYTES = 2 * MAX_ADMIN_BYTES  # On one link.
MAX_PLAIN_BODY_BYTES = 64  # Outside /admin, the only body is a number.
MAX_PLAIN_PATH_CHARS = 64
ENDS_A_PASS = 64  # Of a lost front's streams. Thousands in one would hold up tokens and heartbeats.
WAITS_TOLD = 16  # How often in `--max-queue-s` a front hears how long each of its streams has been queued.
PACE_EVERY_S = 0.1  # For a stream whose tokens are being held back.
# With so many streams, tokens between a stream's first and its last are gathered for that long. A frame and a
# wake-up for each ring's step would cost both ends more than the tokens do: journal/front-costs.md.
MANY_STREAMS, GATHER_S = 400, 0.02
MAX_REPLIES_BYTES = 128 * 2**20  # Waiting, for all fronts of all pools.

_REPLIES = Backlog(MAX_REPLIES_BYTES)

log = structlog.get_logger()


class Admitted(Protocol):
    """A stream, as its tenant's account follows it."""

    job: Job  # As it is to run.

    async def check_limits(self) -> None:
        """Raises ApiError."""

    def on_accepted(self, record: Record) -> None: ...

    def let_through(self, tokens: int) -> int:
        """It has so many. Returns how many of those its tenant's limit lets its front have by now."""


class Authorizer(Protocol):
    """All that a coordinator decides about a front's requests. Each method raises ApiError or StreamError."""

    def standing(self) -> Standing: ...

    def tenant_of(self, front: Hello, keys: Keys, path: str) -> str | None: ...

    def grant_for(self, front: Hello, start: Start) -> Grant:
        """The one that it shows, if that is good. Otherwise a new one, if its key is."""

    def admitted(self, front: Hello, start: Start, grant: Grant) -> AbstractContextManager[Admitted]:
        """It counts against its tenant's share until the block ends."""

    async def check_grammar(self, job: Job) -> None: ...

    def on_told(self, lines: Iterable[tuple[Any, Line]]) -> None:
        """Each comes with the stream that `admitted` gave."""

    async def on_report(self, front: Hello, report: Report) -> None:
        """Returns once it is written."""

    async def answer(self, ask: Ask, tenant: str | None) -> Answer:
        """For a caller whom `tenant_of` has let through."""


@dataclass(slots=True)
class _Link:
    name: str
    hello: Hello
    channel: Channel[ToCoordinator]
    silence: HeartbeatTimer
    differs: bool  # In its fingerprint. It is told ours, and nothing else.
    open: dict[int, ExitStack] = field(default_factory=dict)  # By ticket, what is undone as each ends.
    readers: dict[int, Reader] = field(default_factory=dict)
    admitted: dict[int, Admitted] = field(default_factory=dict)
    uploads: dict[int, bytearray] = field(default_factory=dict)
    queued: dict[int, Record] = field(default_factory=dict)  # As far as the front knows.
    paced: dict[int, asyncio.TimerHandle] = field(default_factory=dict)
    gathered: dict[int, None] = field(default_factory=dict)  # Those with tokens that have yet to be sent.
    told_removed: frozenset[str] = frozenset()

    def news_of(self, removed: frozenset[str]) -> tuple[str, ...]:
        """Those that it has yet to be told of."""
        told, self.told_removed = self.told_removed, removed
        return () if removed is told else tuple(sorted(removed - told))

    def end(self, ticket: int) -> None:
        self.readers.pop(ticket, None)
        self.admitted.pop(ticket, None)
        self.uploads.pop(ticket, None)
        self.queued.pop(ticket, None)
        self.gathered.pop(ticket, None)
        if timer := self.paced.pop(ticket, None):
            timer.cancel()
        if stack := self.open.pop(ticket, None):
            stack.close()


class Fronts:
    def __init__(self, host: Host, rings: Rings) -> None:
        self._host, self._rings, self._timing = host, rings, FrontTiming()
        self._links: dict[Connection, _Link] = {}
        self._granted: dict[Hashable, tuple[_Link, int]] = {}  # Each open stream's link and ticket.
        self._waits_told_s = 0.0
        self._gathering: asyncio.TimerHandle | None = None

    @property
    def present(self) -> dict[str, Hello]:
        """By name. The processes of one machine's front have the same."""
        return {link.name: link.hello for link in self._links.values()}

    @property
    def has_own(self) -> bool:
        return self._own_front in self.present

    @property
    def _own_front(self) -> str:
        return machine_of(self._rings.membership.member.peer.name) + FRONT_SUFFIX

    @property
    def are_idle(self) -> bool:
        return not any(link.open for link in self._links.values())

    @asynccontextmanager
    async def served(self, authorizer: Authorizer) -> AsyncIterator[None]:
        self._authorizer, self._loop = authorizer, asyncio.get_running_loop()
        self._starts = StartQueue(self._loop, self._host.now_s)
        try:
            async with asyncio.TaskGroup() as tasks:
                beating = tasks.create_task(self._beat())
                yield
                beating.cancel()
        finally:
            for connection in list(self._links):
                self.on_close(connection)
                connection.close()

    async def _beat(self) -> None:
        while True:
            own = [link.hello for link in self._links.values() if link.name == self._own_front]
            if own:
                self._rings.membership.publish(front_is_stopping=all(hello.is_stopping for hello in own))
            self._rings.front_has_streams = not all(hello.is_drained for hello in own)
            hellos = [link.hello for link in self._links.values() if not link.differs]
            self._rings.fronts_naming = {hello.is_named for hello in hellos}
            self._rings.is_used_by_fronts = not all(hello.is_drained for hello in hellos)
            removed = self._host.removed()
            standing, now_s = self._authorizer.standing(), self._host.now_s()
            standing = replace(standing, is_late=standing.is_late or self._starts.is_late)
            for connection, link in list(self._links.items()):
                if link.silence.tick(now_s) > self._timing.forget_s or link.name in removed:
                    connection.abort()
                else:
                    hears_us, news = link.silence.seconds < self._timing.lag_s, link.news_of(removed)
                    link.channel.send(replace(standing, hears_us=hears_us, removed=news))
            if now_s >= self._waits_told_s + self._rings.timing.queue_limit_s / WAITS_TOLD:
                self._waits_told_s = now_s
                for link in self._links.values():
                    for ticket in list(link.queued):
                        self._tell_wait(link, ticket)
            await asyncio.sleep(self._timing.standing_s)

    def _tell_wait(self, link: _Link, ticket: int) -> None:
        link.channel.send(Waited(ticket, self._queued_s(link, ticket)))

    def _queued_s(self, link: _Link, ticket: int) -> float | None:
        """For the front to be told."""
        if ticket not in link.queued or (queued_s := self._rings.queued_s(link.queued[ticket])) is None:
            link.queued.pop(ticket, None)
            return None
        return queued_s

    def greet(self, connection: Connection, hello: Hello) -> None:
        name, channel = connection.holder.name, Channel(connection, FROM_FRONT, self._loop, _REPLIES)
        connection.is_trusted, connection.is_paced = lambda: True, lambda: False
        channel.send(standing := self._authorizer.standing())
        differs = bool(
            SPOKEN.differences(hello.protocols) or differences(hello.fingerprint, [standing.fingerprint])
        )
        self._links[connection] = _Link(name, hello, channel, HeartbeatTimer(self._host.now_s()), differs)

    def on_frame(self, connection: Connection, frame: bytes) -> None:
        """Raises ProtocolError."""
        if link := self._links.get(connection):  # Otherwise the pool has just closed.
            link.silence.hear(self._host.now_s())
            for message in link.channel.decode(frame):
                self._on_message(link, message)

    def on_close(self, connection: Connection) -> None:
        if link := self._links.pop(connection, None):
            self._end_streams(link)

    def _end_streams(self, link: _Link) -> None:
        for ticket in list(islice(link.open, ENDS_A_PASS)):
            link.end(ticket)
        if link.open:
            self._loop.call_soon(self._end_streams, link)

    def _on_message(self, link: _Link, message: ToCoordinator) -> None:
        if isinstance(message, Hello):
            link.hello = message
        elif isinstance(message, Close):
            if message.is_answered and (reader := link.readers.get(message.ticket)):
                reader.finish()
            link.end(message.ticket)
        elif isinstance(message, Told):
            lines = message.lines.items()
            self._authorizer.on_told((link.admitted[at], line) for at, line in lines if at in link.admitted)
        elif link.differs or message.ticket in link.open or len(link.open) + len(link.uploads) > MAX_TICKETS:
            raise ProtocolError("a request under another fingerprint, or with a ticket that it may not use")
        else:
            with self._refusing(link, message.ticket):
                self._on_request(link, message)

    @contextmanager
    def _refusing(self, link: _Link, ticket: int) -> Iterator[None]:
        try:
            yield
        except (ApiError, StreamError) as error:
            self._refuse(link, ticket, error)

    def _on_request(self, link: _Link, request: Start | Identify | Ask | Report) -> None:
        if isinstance(request, Report):
            link.open[request.ticket] = ExitStack()
            return self._spawn(link, request.ticket, self._record(link, request))
        if isinstance(request, Start):
            stack = link.open[request.ticket] = ExitStack()
            stack.callback(self._starts.discard, stack)
            return self._starts.add(stack, request, partial(self._take_start, link))
        tenant = self._authorizer.tenant_of(link.hello, request.keys, request.path)
        if isinstance(request, Identify):
            link.channel.send(Identity(request.ticket, tenant))
        elif whole := _uploaded(link, request) if request.path.startswith(ADMIN_PREFIX) else _small(request):
            link.open[request.ticket] = ExitStack()
            self._spawn(link, request.ticket, self._answer(link, replace(whole, keys=()), tenant))

    def _take_start(self, link: _Link, start: Start) -> None:
        if start.was_queued:
            link.channel.send(Taken(start.ticket))
        with self._refusing(link, start.ticket):
            self._admit(link, start)

    def _admit(self, link: _Link, start: Start) -> None:
        grant = self._authorizer.grant_for(link.hello, start)
        if earlier := self._granted.get(grant.stream):  # It counts once against its tenant's limits.
            if earlier[1] > start.ticket:  # This came late, by a link that its front has given up.
                raise StreamError(Reason.UNAVAILABLE)
            self._refuse(*earlier, StreamError(Reason.UNAVAILABLE))
        start = replace(start, keys=(), is_carried=grant == start.grant)
        stack, self._granted[grant.stream] = link.open[start.ticket], (link, start.ticket)
        stack.callback(self._granted.pop, grant.stream)
        admitted = stack.enter_context(self._authorizer.admitted(link.hello, start, grant))
        link.admitted[start.ticket] = admitted
        self._spawn(link, start.ticket, self._start(link, replace(start, job=admitted.job), grant))

    def _spawn(self, link: _Link, ticket: int, work: Coroutine[None, None, None]) -> None:
        def on_done(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()):
                self._refuse(link, ticket, error)

        (task := self._loop.create_task(work)).add_done_callback(on_done)
        link.open[ticket].callback(task.cancel)

    async def _start(self, link: _Link, start: Start, grant: Grant) -> None:
        await (admitted := link.admitted[start.ticket]).check_limits()
        if not start.is_carried:  # A front gets a grant only once that has passed.
            await self._authorizer.check_grammar(start.job)
        terms = Terms(
            start.silent_s,
            start.room_slots,
            start.queued_s,
            start.was_queued,
            start.is_carried,
            start.label.serial,
            start.stalled_s,
            start.was_running and start.is_carried,
        )
        on_queued = partial(link.queued.__setitem__, start.ticket)
        reader = await self._rings.start(start.job, start.committed, terms, on_queued)
        link.readers[start.ticket] = reader
        link.open[start.ticket].callback(reader.close)
        admitted.on_accepted(reader.record)
        room_slots, queued_s = int(reader.record.room_slots), self._queued_s(link, start.ticket)
        link.channel.send(Accepted(start.ticket, reader.cached_tokens, grant, room_slots, queued_s))
        reader.on_news = partial(self._on_news, link, start.ticket)
        reader.on_news()

    def _on_news(self, link: _Link, ticket: int) -> None:
        if len(self._granted) < MANY_STREAMS or not link.readers[ticket].is_midway:
            return self._pass_on(link, ticket)
        link.gathered[ticket] = None
        self._gathering = self._gathering or self._loop.call_later(GATHER_S, self._pass_on_gathered)

    def _pass_on_gathered(self) -> None:
        self._gathering = None
        for link in list(self._links.values()):
            tickets, link.gathered = link.gathered, {}
            for ticket in tickets:
                if ticket in link.readers:
                    self._pass_on(link, ticket)

    def _pass_on(self, link: _Link, ticket: int) -> None:
        reader = link.readers[ticket]
        record = reader.record
        if ticket in link.queued and self._rings.queued_s(record) is None:
            self._tell_wait(link, ticket)
        most = link.admitted[ticket].let_through(len(record.tokens))
        if most < len(record.tokens) and ticket not in link.paced:
            link.paced[ticket] = self._loop.call_later(PACE_EVERY_S, self._pace, link, ticket)
        try:
            if update := _next_update(ticket, reader, most):
                link.channel.send(update)
                if record.failure and not update.is_out_of_room:  # That follows its last tokens.
                    self._pass_on(link, ticket)
        except StreamError as error:
            self._refuse(link, ticket, error)

    def _pace(self, link: _Link, ticket: int) -> None:
        del link.paced[ticket]
        self._pass_on(link, ticket)
        if reader := link.readers.get(ticket):
            reader.keep_ring_near()

    async def _answer(self, link: _Link, ask: Ask, tenant: str | None) -> None:
        link.channel.send(await self._authorizer.answer(ask, tenant))
        del link.open[ask.ticket]

    async def _record(self, link: _Link, report: Report) -> None:
        await self._authorizer.on_report(link.hello, report)
        link.channel.send(Recorded(report.ticket))
        del link.open[report.ticket]

    def _refuse(self, link: _Link, ticket: int, error: BaseException) -> None:
        link.end(ticket)
        if isinstance(error, StreamError):
            problem = error.problem.summary if error.problem else None
            link.channel.send(Ended(ticket, error.reason, problem, error.retry_after_s))
        elif isinstance(error, ApiError):
            link.channel.send(Refusal(ticket, error.status, error.code, str(error), error.headers))
        else:
            log.error("request failed", front=link.name, exc_info=error)
            link.channel.send(Refusal(ticket, 500, "internal_error", "The gateway failed. Its log has more."))


def _next_update(ticket: int, reader: Reader, most: int) -> Update | None:
    """Raises StreamError."""
    offset = reader.taken
    if (new := reader.take(most)) is None:
        return None
    cached = reader.cached_tokens if offset == reader.resumed else 0
    scores, is_full = new.prompt_logprobs, new.is_out_of_room
    return Update(ticket, offset, new.tokens, cached, new.logprobs, new.trace, scores, is_full, new.steered)


def _small(ask: Ask) -> Ask:
    """Only an admin's key makes a coordinator hold much for a question. Raises ApiError."""
    if (
        ask.has_more
        or len(ask.body) > MAX_PLAIN_BODY_BYTES
        or len(ask.path + ask.query) > MAX_PLAIN_PATH_CHARS
    ):
        raise ApiError(413, "body_too_large", "Only a request for /admin may be so large.")
    return ask


def _uploaded(link: _Link, part: Ask) -> Ask | None:
    """The question with its whole body, once the last part has come. Raises ApiError."""
    if part.offset != len(link.uploads.get(part.ticket, b"")):
        return None  # An earlier part was refused.
    if part.has_more and sum(map(len, link.uploads.values())) > MAX_UPLOADING_BYTES:
        raise ApiError(429, "full", "Too many large bodies are arriving at once. Try again shortly.")
    link.uploads.setdefault(part.ticket, bytearray()).extend(part.body)
    return None if part.has_more else replace(part, body=bytes(link.uploads.pop(part.ticket)))
