"""A front's shell towards the cluster: links to each pool's coordinators, and the clock, around a `Front`."""

import asyncio
import dataclasses
import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import structlog
from msgspec.structs import replace

from relay.control.host import Host
from relay.control.node_config import NodeConfig, PoolConfig
from relay.front.outbox import Outbox
from relay.front.streams.coordinator_table import Coordinator, CoordinatorTable, Home, Spec
from relay.front.streams.dispatcher import Effect, Front, Redial, Send
from relay.front.streams.pending_requests import Bill, HeldStream, Item, PendingRequest, Question
from relay.front.streams.wake_queue import WakeQueue
from relay.gateway.channel import FROM_COORDINATOR, Channel
from relay.gateway.errors import ApiError, not_serving
from relay.gateway.interface import DRAINING, Problem, Progress, StreamError
from relay.gateway.protocol.messages import (
    Answer,
    Ask,
    Ended,
    Hello,
    Identify,
    Identity,
    Keys,
    Recorded,
    Refusal,
    Report,
    Standing,
    ToFront,
)
from relay.placement.terms import NEW, Reason, Terms
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.messages import Job, ProtocolError
from relay.transport.connection import Connection, Redialer

HEADERS_S = Timing().headers_s
LONGEST_POLL_S = 2.0

Reply = TypeVar("Reply", Identity, Answer, Recorded)
AtOnce = Callable[[Progress], bool]

log = structlog.get_logger()


class Stream:
    """One client's place in its tokens. However slowly it reads, it holds up nobody else."""

    def __init__(self, coordinators: "Coordinators", held: HeldStream) -> None:
        self._coordinators, self._held = coordinators, held
        self._read = self._resumed = len(held.tokens)
        self._news = asyncio.Event()
        self._at_once: AtOnce | None = None
        self._declined: Progress | Exception | None = None

    @property
    def has_begun(self) -> bool:
        return self._read > self._resumed

    @property
    def cached_tokens(self) -> int:
        return self._held.cached_tokens

    @property
    def room_slots(self) -> int:
        """Zero until it is known."""
        return self._held.room_slots

    async def accepted(self) -> None:
        """A coordinator answers within `HEADERS_S`. A stream that none has by then still gets its 200."""
        held, loop = self._held, asyncio.get_running_loop()
        due_s = loop.time() + HEADERS_S
        while not (held.is_accepted or held.failure):
            if held.coordinator is None and loop.time() >= due_s:
                held.was_placed = True  # So that no coordinator turns it away as a newcomer.
                return
            self._news.clear()
            # Ever less often, since thousands may be overdue at once.
            poll_s = min(max((loop.time() - due_s) / 2, HEARTBEAT_S / 3), LONGEST_POLL_S)
            timer = loop.call_later(max(due_s - loop.time(), poll_s), self._news.set)
            try:
                await self._news.wait()
            finally:
                timer.cancel()
        if held.failure and not held.is_accepted:
            raise _error_for(held.failure)

    async def read(
        self, wait_s: float, at_once: AtOnce | None = None, left_s: Callable[[], float] = float
    ) -> Progress:
        """All that is new, or nothing after `wait_s`. Raises StreamError once every token has been read.

        Tokens that come meanwhile are offered to `at_once`, which spares waking a task for each. The first
        that it declines are returned. Those that it takes may put off the end of the wait, as `left_s` says.
        """
        held = self._held
        if self._read == len(held.tokens) and not (held.failure or held.is_out_of_room):
            self._news.clear()
            self._timer = asyncio.get_running_loop().call_later(wait_s, self._end_wait, left_s)
            self._at_once = at_once
            try:
                await self._news.wait()
            finally:
                self._timer.cancel()
                self._at_once = None
        declined, self._declined = self._declined, None
        if isinstance(declined, Exception):
            raise declined
        if declined or self._read < len(held.tokens):
            return declined or self._take()
        if held.failure and not held.is_out_of_room:
            raise _error_for(held.failure)
        return Progress((), (), (), is_out_of_room=held.is_out_of_room)

    def _end_wait(self, left_s: Callable[[], float]) -> None:
        if wait_s := left_s():
            self._timer = asyncio.get_running_loop().call_later(wait_s, self._end_wait, left_s)
        else:
            self._wake_task()

    def wait_in(self, unwoken: WakeQueue) -> None:
        if self._read > self._resumed:
            unwoken.add(self.wake)
        else:
            unwoken.add_new(self.wake, self._held.job.tenant)

    def wake(self) -> None:
        held = self._held
        if self._at_once and self._read < len(held.tokens) and not (held.failure or held.is_out_of_room):
            try:
                if self._at_once(progress := self._take()):
                    return
                self._declined = progress
            except Exception as error:  # It is for this stream's task, and no other stream's concern.
                self._declined = error
        self._wake_task()

    def _wake_task(self) -> None:
        self._at_once = None
        self._news.set()

    def _take(self) -> Progress:
        held = self._held
        tokens, self._read = held.tokens[self._read :], len(held.tokens)
        if not held.has_details:
            return Progress(tokens, (), ())
        progress = Progress(tokens, held.logprobs, held.trace, held.prompt_logprobs, steered=held.steered)
        held.logprobs, held.trace, held.prompt_logprobs, held.steered = [], [], (), []
        held.has_details = False
        return progress

    def close(self) -> None:
        """Free the request on every stage. Must be called, however the stream ends."""
        self._at_once = None
        self._coordinators.release(self._held)

    def finish(self) -> None:
        """`close`, for an answer that has met one of its stops, and so was not abandoned."""
        self._coordinators.release(self._held, is_answered=True)


class Coordinators:
    def __init__(self, host: Host, own_host: Host, me: Hello, home: Home) -> None:
        """`own_host` dials the coordinator on this machine, and `host` the others."""
        self._host, self._own_host = host, own_host
        self._me, self._home, self.front = me, home, Front(home)
        self.preparing: Counter[Spec] = Counter()  # Requests that have chosen a spec, and may yet start.
        self._dialers: dict[Coordinator, Redialer] = {}
        # Each with its coordinator's name.
        self._channels: dict[Coordinator, tuple[str, Channel[ToFront]]] = {}
        self._objections: dict[Coordinator, list[str]] = {}  # Those that have been logged.
        self._streams: dict[HeldStream, Stream] = {}
        self._questions: dict[Question, asyncio.Event] = {}
        self._unwoken, self._is_waking = WakeQueue(), False
        self._hello_s = 0.0  # When the next is due.
        self.has_a_coordinator = asyncio.Event()  # Or has had.
        self._stopping_s, self._was_told_to_stop = math.inf, False
        self.out_of_time = asyncio.Event()  # The front is about to exit.
        self.outbox = Outbox(self._record, self.report)

    @property
    def pools(self) -> list[PoolConfig]:
        """Those of our own coordinator come first."""
        return [cell.order for cell in self.front.table.cells.values()]

    @property
    def is_emulated(self) -> bool:
        return any(cell.standing and cell.standing.is_emulated for cell in self.front.table.linked)

    @property
    def is_stopping(self) -> bool:
        return self._stopping_s < math.inf

    @property
    def refuses(self) -> bool:
        """Load balancers must first have had time to see that /health fails."""
        has_given_notice = self._host.now_s() >= self._stopping_s + self._home.timing.notice_s
        return has_given_notice or self.out_of_time.is_set()

    def follow(self, node_config: NodeConfig, specs: Mapping[str, Spec]) -> None:
        """`specs` are those that have been loaded, by their replicas. Call it on the event loop."""
        settings, home = node_config.settings, self._home
        home.timing = dataclasses.replace(
            home.timing, silent_s=settings.suspect_after_s, stall_s=settings.stall_s
        )
        self.front.table.follow(node_config.pools, specs, self._host.now_s())
        self._loop, self._hello_s = asyncio.get_running_loop(), 0
        self._tick()

    async def run(self) -> None:
        """For ever."""
        try:
            while True:
                await asyncio.sleep(HEARTBEAT_S)
                self._tick()
        finally:
            for dialer in self._dialers.values():
                dialer.close()

    def _tick(self) -> None:
        self._perform(self.front.tick(now_s := self._host.now_s()))
        if self.out_of_time.is_set():  # Requests still arrive for a moment, and none may be left waiting.
            for question in [each for each in self._questions if each.coordinator is None]:
                self._perform(self.front.fail(question, Ended(0, Reason.SHUTDOWN)))
        self._keep_links()
        own = (each.standing for each in self._channels if each.address == self._home.address)
        is_stopping = self._was_told_to_stop or any(each and each.is_retired for each in own)
        self._stopping_s = min(self._stopping_s, now_s) if is_stopping else math.inf
        if now_s >= self._hello_s:
            self._hello_s = now_s + self._home.timing.hello_s
            for coordinator, (name, channel) in self._channels.items():
                channel.send(self._hello_for(coordinator.cell))
                self._tell_objections(coordinator, name)

    def is_up(self, spec: Spec) -> bool:
        return any(cell.is_up(self._host.now_s()) for cell in self.front.table.serving(spec))

    @property
    def are_late(self) -> bool:
        return self.front.table.are_all_late(self._host.now_s())

    async def readers_turn(self) -> None:
        """Waits for as long as a stream's new token would, to be written."""
        if self._unwoken:
            self._unwoken.add((woken := asyncio.Event()).set)
            await woken.wait()

    def is_outdated(self, spec: Spec) -> bool:
        return self.front.is_outdated(spec, self._host.now_s())

    async def open(
        self,
        spec: Spec,
        job: Job,
        committed: Sequence[int],
        keys: Keys = (),
        item: Item | None = None,
        terms: Terms = NEW,
    ) -> Stream:
        """Returns once a coordinator has accepted it, to go on after `committed`.

        Raises StreamError or ApiError.
        """
        # A choice that follows its own replay has been admitted already.
        grant = (
            item.bill.grant if item and item.bill.grant and item.bill.grant.choice == item.choice else None
        )
        if self.refuses and not grant:
            raise StreamError(Reason.UNAVAILABLE, DRAINING)
        held = HeldStream(
            keys,
            job,
            list(committed),
            item,
            terms.room_slots,
            terms.queued_s,
            grant,
            has_run=grant is not None,
            was_placed=terms.was_queued,
            since_s=self._host.now_s(),
            spec=spec,
        )
        stream = self._streams[held] = Stream(self, held)
        try:
            self._perform(self.front.open(held, held.since_s))
            await stream.accepted()
        except BaseException:
            stream.close()
            raise
        return stream

    def release(self, held: HeldStream, *, is_answered: bool = False) -> None:
        self._streams.pop(held, None)
        self._perform(self.front.close(held, is_answered=is_answered))

    async def tenant_of(self, keys: Keys, path: str) -> str | None:
        """None where no key is demanded. Raises ApiError."""
        question = Question(Identify(0, keys, path), since_s=self._host.now_s())
        return (await self._ask(question, Identity)).tenant

    async def ask(
        self, ask: Ask, spec: Spec | None = None, *, own_coordinator: bool = False, pool: str | None = None
    ) -> Answer:
        """Raises ApiError."""
        question = Question(ask, own_coordinator, pool, since_s=self._host.now_s(), spec=spec)
        return await self._ask(question, Answer)

    async def settle(self, report: Report, bill: Bill) -> bool:
        """This and `report` implement `Bookkeeper`."""
        return await self.outbox.settle(report, bill)

    def report(self, report: Report, bill: Bill) -> None:
        if report.line:
            self.outbox.put(report, bill)
        else:  # It only ends a record.
            question = Question(report, bill=bill, since_s=self._host.now_s())
            self._perform(self.front.open(question, question.since_s))

    async def _record(self, report: Report, bill: Bill) -> Recorded:
        return await self._ask(Question(report, bill=bill, since_s=self._host.now_s()), Recorded)

    async def _ask(self, question: Question, kind: type[Reply]) -> Reply:
        answered = self._questions[question] = asyncio.Event()
        try:
            self._perform(self.front.open(question, question.since_s))
            await answered.wait()
        finally:
            del self._questions[question]
            self._perform(self.front.close(question))
        if isinstance(question.answer, kind):
            return question.answer
        if isinstance(failure := question.failure, Refusal):
            raise _error_for(failure)
        raise not_serving(
            Problem(failure.problem) if failure and failure.problem else DRAINING, to_operator=False
        )

    async def give_notice(self) -> None:
        """Returns once it refuses new streams."""
        self._stopping_s, self._was_told_to_stop = min(self._stopping_s, self._host.now_s()), True
        while not self.refuses:  # noqa: ASYNC110
            await asyncio.sleep(HEARTBEAT_S)

    def shut_down(self) -> None:
        self.out_of_time.set()
        pending_requests: list[PendingRequest] = [*self._streams, *self._questions]
        for pending in pending_requests:
            self._perform(self.front.fail(pending, Ended(0, Reason.SHUTDOWN)))

    def _keep_links(self) -> None:
        wanted = dict.fromkeys(
            each for cell in self.front.table.linked for each in cell.coordinators.values()
        )
        for coordinator in [each for each in self._dialers if each not in wanted]:
            self._dialers.pop(coordinator).close()
            self._channels.pop(coordinator, None)
            self._objections.pop(coordinator, None)
        for coordinator in [each for each in wanted if each not in self._dialers]:
            host = self._own_host if coordinator.address == self._home.address else self._host
            self._dialers[coordinator] = host.dial(
                coordinator.address,
                datagrams=False,
                on_open=partial(self._opened, coordinator),
                on_frame=partial(self._received, coordinator),
                on_close=partial(self._closed, coordinator),
            )
        for name, channel in list(self._channels.values()):
            if name in self._host.removed():
                channel.connection.abort()

    def _hello_for(self, cell: CoordinatorTable) -> Hello:
        is_named = bool(cell.order.names)
        is_needed = is_named or self.preparing[cell.spec] or self.front.has_streams_for(cell)
        is_drained = not self._streams if self.refuses else not is_needed
        return replace(
            self._me,
            fingerprint=cell.spec.fingerprint,
            pool=cell.order.id,
            is_named=is_named,
            is_stopping=self.is_stopping,
            is_drained=is_drained,
        )

    def _tell_objections(self, coordinator: Coordinator, name: str) -> None:
        if not coordinator.standing:
            return
        found = coordinator.cell.objections(coordinator)
        if found != self._objections.get(coordinator):
            self._objections[coordinator] = found
            if found and (self.has_a_coordinator.is_set() or found != ["--api-keys"]):
                log.warning("coordinator passed over", coordinator=name, differs_in=found)

    def _opened(self, coordinator: Coordinator, connection: Connection) -> None:
        holder = connection.holder
        if holder.role != "gateway" or holder.name in self._host.removed():  # It would be sent clients' keys.
            return connection.abort()
        channel = Channel(connection, FROM_COORDINATOR, self._loop)
        self._channels[coordinator] = holder.name, channel
        coordinator.cell.hear(coordinator, self._host.now_s())
        channel.send(self._hello_for(coordinator.cell))

    def _received(self, coordinator: Coordinator, connection: Connection, frame: bytes) -> None:
        if (link := self._channels.get(coordinator)) is None:  # It was on its way as we dropped the link.
            return
        try:
            messages = link[1].decode(frame)
            effects = self.front.receive(coordinator, messages, self._host.now_s())
        except ProtocolError as error:
            return connection.refuse(error)
        for standing in [each for each in messages if type(each) is Standing]:
            self._host.learn_removed(standing.removed)
        if coordinator.cell.standing:
            self.has_a_coordinator.set()
        self._perform(effects)

    def _closed(self, coordinator: Coordinator, _: Connection) -> None:
        if self._channels.pop(coordinator, None):
            self._perform(self.front.on_link_lost(coordinator, self._host.now_s()))

    def _perform(self, effects: list[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, HeldStream):
                if stream := self._streams.get(effect):
                    stream.wait_in(self._unwoken)
            elif isinstance(effect, Question):
                if answered := self._questions.get(effect):
                    answered.set()
            elif link := self._channels.get(effect.coordinator):
                if isinstance(effect, Send):
                    link[1].send(effect.message)
                elif isinstance(effect, Redial):
                    link[1].connection.abort()
        if not self._is_waking:
            self._wake_in_next_pass()

    def _wake_in_next_pass(self) -> None:
        self._is_waking = bool(self._unwoken)
        if self._is_waking:
            self._loop.call_soon(self._wake_readers, self._host.now_s())

    def _wake_readers(self, since_s: float) -> None:
        self._unwoken.wake(self._host.now_s() - since_s)
        self._wake_in_next_pass()


class Cells(NamedTuple):
    """The cluster, as the requests for one spec see it."""

    coordinators: Coordinators
    spec: Spec

    @property
    def cache_slots(self) -> Sequence[int]:
        return self.coordinators.front.table.cache_slots(self.spec)

    @property
    def regrown_slots(self) -> int:
        return self.coordinators.front.table.regrown_slots(self.spec)

    @property
    def ring_count(self) -> int:
        return self.coordinators.front.table.ring_count(self.spec)

    @property
    def out_of_time(self) -> asyncio.Event:
        return self.coordinators.out_of_time

    async def start(
        self,
        job: Job,
        committed: Sequence[int],
        keys: Keys = (),
        item: Item | None = None,
        terms: Terms = NEW,
    ) -> Stream:
        return await self.coordinators.open(self.spec, job, committed, keys, item, terms)

    async def ask(self, ask: Ask) -> Answer:
        return await self.coordinators.ask(ask, self.spec)


def _error_for(failure: Ended | Refusal) -> StreamError | ApiError:
    if isinstance(failure, Refusal):
        error = ApiError(failure.status, failure.code, failure.message)
        error.more_headers = failure.headers
        return error
    return StreamError(
        failure.reason, Problem(failure.problem) if failure.problem else None, failure.retry_after_s
    )
