"""A coordinator's shell towards one pool: links to its workers, etcd and the clock, around a `Placer`."""

import asyncio
from collections.abc import AsyncIterator, Callable, Container, Mapping, Sequence
from contextlib import asynccontextmanager

import structlog

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import MAX_IDLE_RINGS, Forwarded, Member, Peer, Plan, View
from relay.control import wire
from relay.control.election import Candidacy, dissent, run_planner
from relay.control.host import Host
from relay.control.keys import drain_key
from relay.control.links import Links
from relay.control.membership import Membership
from relay.control.plan_checks import flaw
from relay.control.planner.forming import why_no_new_ring
from relay.control.planner.planner import Planner
from relay.control.planner.settings import Settings
from relay.coordinator.diagnosis import NO_ETCD, diagnose, outvoted, unwritable
from relay.coordinator.inquiries import Inquiries
from relay.coordinator.workers import Workers
from relay.fields import MAX_SECONDS, offsets_within
from relay.gateway.interface import DRAINING, PlacementCounts, Problem, Progress, StreamError
from relay.gateway.protocol.messages import Standing
from relay.placement.placements import Effect, Send
from relay.placement.placer import Placer
from relay.placement.record import Record
from relay.placement.router import Route
from relay.placement.states import State
from relay.placement.terms import NEW, Reason, Terms
from relay.placement.timing import HEARTBEAT_S, AwakeClock, Timing
from relay.ring.checks import check_commits
from relay.ring.messages import Cached, Commits, Job, LinkReport, ProtocolError, RingStatus

# Only a front sees an answer end. So a stream leaves its ring while so many of its tokens are untaken.
MAX_UNTAKEN_TOKENS = 512

log = structlog.get_logger()


class Reader:
    """One stream's place in its record."""

    def __init__(self, rings: "Rings", record: Record, on_news: Callable[[], None]) -> None:
        self.on_news = on_news  # It is called whenever there may be something to `take`.
        self._rings, self.record = rings, record
        self.taken = self.resumed = len(record.tokens)
        self.is_paused, self._released = False, self.taken

    @property
    def was_full(self) -> bool:
        """If it is too large: whether its answer lacks only its ending, though no token has come here.

        That had just filled its room, or has filled it with tentative tokens.
        """
        record = self.record
        return record.outgrown_slots > 0 or (self.resumed > 0 and record.length == record.room_slots)

    @property
    def is_midway(self) -> bool:
        """Its first token has been taken, and as far as a coordinator can tell, its last has yet to come."""
        record = self.record
        return self.taken > self.resumed and len(record.tokens) < record.job.max_tokens and not record.failure

    @property
    def cached_tokens(self) -> int:
        return self.record.cached_tokens

    def take(self, most: int | None = None) -> Progress | None:
        """All that is new, of the first `most` tokens. Raises StreamError once every token has been taken."""
        record = self.record
        if self.taken < len(record.tokens):
            if not (tokens := record.tokens[self.taken : most]):
                return None
            if not (record.logprobs or record.trace or record.prompt_logprobs or record.steered):
                self.taken += len(tokens)
                return Progress(tokens, (), ())
            logprobs = record.logprobs[: len(tokens)]
            steered = offsets_within(record.steered, self.taken, len(tokens))
            progress = Progress(tokens, logprobs, record.trace, record.prompt_logprobs, steered=steered)
            del record.steered[: len(steered)]
            self.taken += len(tokens)
            record.logprobs, record.trace, record.prompt_logprobs = record.logprobs[len(tokens) :], [], ()
            return progress
        if record.failure is Reason.TOO_LARGE and (self.taken > self.resumed or self.was_full):
            return Progress((), (), (), is_out_of_room=True)
        if record.failure:
            raise StreamError(record.failure)
        return None

    def keep_ring_near(self) -> None:
        """Call after taking only some, and until all are taken. Never call it from `on_news`."""
        if self._released < self.taken:
            self._released = self.taken
            self._rings.on_released(self.record)
        most = MAX_UNTAKEN_TOKENS // 2 if self.is_paused else MAX_UNTAKEN_TOKENS
        if self.is_paused != (is_far := len(self.record.tokens) - self.taken > most):
            self.is_paused = is_far
            (self._rings.pause if is_far else self._rings.unpause)(self.record)

    def close(self) -> None:
        """Free the request on every stage. Must be called, however the stream ends."""
        self._rings.release(self.record)

    def finish(self) -> None:
        """`close`, for an answer that has met one of its stops, and so was not abandoned."""
        self._rings.release(self.record, is_answered=True)


class Rings:
    def __init__(
        self,
        host: Host,
        me: Member,
        placer: Placer,
        planning: Settings,
        vocabulary: int,
        emulated: str | None = None,
    ) -> None:
        self._host, self._placer, self._clock = host, placer, AwakeClock()
        self._planning, self._vocabulary, self.emulated = planning, vocabulary, emulated
        self._links = Links(host, me, self._on_message, self._on_link_lost)
        self.membership = Membership(host, me, self._on_view)
        self.workers = Workers(host, self.membership, self._links.send, placer.timing, self._now_s)
        self._readers: dict[Record, Reader] = {}
        self.is_retired = False
        # This machine's front has some, through whichever coordinator, or may yet take some.
        self.front_has_streams = False
        self.is_named = True  # New requests go to this pool, by this coordinator's node config...
        self.fronts_naming: set[bool] = set()  # ...and whether they do by that of each front that it hears.
        self.is_used_by_fronts = False  # Some front has a stream for it, or may yet have.
        self.departed: frozenset[str] = frozenset()  # Machines that have moved to other pools.
        self.saved_plans: Mapping[int, Plan] = {}  # From an earlier life. Set them before joining.
        self._dissent: list[str] = []
        self._inquiries = Inquiries(self._placer.monitor.rings.values(), self._links.send, self._now_s)

    @asynccontextmanager
    async def joined(self) -> AsyncIterator[None]:
        try:
            await self.membership.join()
            async with asyncio.TaskGroup() as group:
                candidacy = Candidacy(Planner(self._planning), self._placer.monitor.observe, self.saved_plans)
                planning = run_planner(self.membership, candidacy, self._gone)
                chores = (self.membership.run(), self.workers.run(), planning, self._tick(), self._ping())
                tasks = [group.create_task(chore) for chore in chores]
                yield
                for task in tasks:
                    task.cancel()
        finally:
            self._links.keep({})
            self._host.know((), ())
            await self.membership.leave()

    def _gone(self) -> Container[str]:
        removed = self._host.removed()
        if not self.departed:
            return removed
        staged = (spec.worker.name for plan in self.view.plans.values() for spec in plan.stages)
        return {name for name in staged if name in self.departed or name in removed}

    def on_earlier_cache(self, slots: int) -> None:
        """Plans forget their rings' earlier caches in a new pool, or when etcd is started afresh."""
        self._placer.on_earlier_cache(slots)

    @property
    def ready(self) -> bool:
        return self._placer.ready and not (self.membership.member.draining or self._dissent)

    @property
    def timing(self) -> Timing:
        return self._placer.timing

    @property
    def standing(self) -> Standing:
        return Standing(
            self.membership.member.fingerprint,
            is_ready=self.ready,
            hears_a_ring=not {State.SERVING, State.STRAGGLING}.isdisjoint(self.states.values()),
            is_retired=self.is_retired,
            is_named=self.is_named,
            rings=len(self.view.plans),
            cache_slots=tuple(self.cache_slots),
            regrown_slots=self._regrown_slots,
            is_emulated=self.emulated is not None,
            load=self._placer.load(self._now_s()),
            down_s=min(self._placer.down_s(self._now_s()), MAX_SECONDS),
        )

    @property
    def _regrown_slots(self) -> int:
        """Perhaps too many, if some of the ring's machines have left for good. That only delays a refusal."""
        gone = self._host.removed().union(self.departed)
        hopeful = (plan for plan in self.view.plans.values() if not gone.issuperset(plan.absent))
        return PAGE_SLOTS * max((plan.most_pages for plan in hopeful), default=0)

    @property
    def problem(self) -> Problem | None:
        if self.membership.member.draining:
            return DRAINING
        if self.ready:
            return None
        if self._dissent:
            return outvoted(self._dissent)
        if not self.membership.is_in_touch:
            return NO_ETCD
        refusal = self.membership.etcd.write_refusal
        return unwritable(refusal) if refusal else diagnose(self.view, self._planning)

    @property
    def view(self) -> View:
        return self.membership.view

    @property
    def rings(self) -> Mapping[int, RingStatus]:
        return {number: ring.status for number, ring in self._placer.monitor.rings.items()}

    @property
    def states(self) -> Mapping[int, State]:
        return {number: ring.state for number, ring in self._placer.monitor.rings.items()}

    @property
    def cache_slots(self) -> Sequence[int]:
        return self._placer.monitor.cache_slots

    @property
    def unheard(self) -> Container[Peer]:
        return self._placer.monitor.observe().unheard_s

    @property
    def planning(self) -> Settings:
        return self._planning

    @property
    def next_ring(self) -> str | None:
        return why_no_new_ring(self.view, self._planning)

    @property
    def queued(self) -> int:
        return len(self._placer.admission)

    @property
    def forwarded(self) -> Sequence[Forwarded]:
        return self._links.forwarded

    def link_to(self, worker: Peer) -> LinkReport | None:
        return self._links.report(worker)

    @property
    def placement_counts(self) -> PlacementCounts:
        placer, counts = self._placer, self._placer.admissions
        return PlacementCounts(
            placer.recoveries,
            counts["hedge"],
            counts["move"],
            placer.placements.disagreements,
            placer.offenders.bars,
        )

    def queued_s(self, record: Record) -> float | None:
        return self._placer.queued_s(record)

    async def start(
        self,
        job: Job,
        committed: Sequence[int],
        terms: Terms = NEW,
        on_queued: Callable[[Record], None] | None = None,
    ) -> Reader:
        """Returns once the job is on a ring or queued, to go on after `committed`. Raises StreamError."""
        began_s = self._now_s() - terms.silent_s
        route = Route(job, await self._inquiries.held_tokens(job, is_resumed=bool(committed)))
        if self.membership.member.draining or self._dissent:
            raise StreamError(Reason.UNAVAILABLE, self.problem)
        terms = terms._replace(silent_s=(now_s := self._now_s()) - began_s)
        record, effects = self._placer.start(job, committed, now_s, terms, route)
        if on_queued:
            on_queued(record)
        answered = asyncio.Event()
        reader = self._readers[record] = Reader(self, record, answered.set)
        try:
            self._perform(effects)
            await answered.wait()
            if record.failure and not (
                record.is_accepted or (record.failure is Reason.TOO_LARGE and reader.was_full)
            ):
                raise StreamError(record.failure, self.problem, record.retry_s - self._now_s())
        except BaseException:
            reader.close()
            raise
        return reader

    def release(self, record: Record, *, is_answered: bool = False) -> None:
        self._readers.pop(record, None)
        self._perform(self._placer.cancel(record, self._now_s(), is_answered=is_answered))

    def on_released(self, record: Record) -> None:
        record.released_s = self._now_s()

    def pause(self, record: Record) -> None:
        self._perform(self._placer.pause(record))

    def unpause(self, record: Record) -> None:
        self._placer.unpause(record, self._now_s())

    def drain(self) -> None:
        self.membership.publish(draining=True)

    def _now_s(self) -> float:
        return self._clock.at(self._host.now_s())

    async def _tick(self) -> None:
        monitor, straggling, bars = self._placer.monitor, list[int](), 0
        while True:
            self._links.heartbeat(self._host.now_s())
            monitor.tick(now_s := self._clock.beat(self._host.now_s()))
            self._perform(self._placer.tick(now_s, self._clock.take_hiccups_s()))
            if straggling != (straggling := [n for n, r in monitor.rings.items() if r.stragglers.has_one]):
                log.warning("rings with a straggler", rings=straggling)
            if bars != (bars := self._placer.offenders.bars):
                log.warning("tenant barred for harmful jobs", tenant=self._placer.offenders.last_barred)
            suspicions = () if self._dissent else tuple(monitor.suspicions())  # Workers refuse its links.
            if suspicions != self.membership.member.suspicions:
                log.warning("stages", silent=[each.suspect.name for each in suspicions])
                self.membership.publish(suspicions=suspicions)
            self._publish_use()
            await asyncio.sleep(HEARTBEAT_S)

    def _publish_use(self) -> None:
        """Only while a drain, a change of pools or a stream waits for it, so serving costs etcd nothing."""
        is_unnamed = not (self.is_named and all(self.fronts_naming))
        takes_requests = self.is_named or any(self.fronts_naming)
        self._placer.is_retiring = not takes_requests
        holds_up_drain = self.membership.member.draining and (bool(self._readers) or self.front_has_streams)
        holds_up_closing = is_unnamed and (bool(self._readers) or self.is_used_by_fronts)
        self.membership.publish(
            has_streams=holds_up_drain or holds_up_closing,
            lacks_room=self._lacks_room(),
            is_unnamed=is_unnamed,
            is_ready=is_unnamed and self.ready,
            is_partly_named=is_unnamed and takes_requests,
            idle=()
            if takes_requests
            else tuple(sorted(self._placer.monitor.observe().idle)[:MAX_IDLE_RINGS]),
        )

    def _lacks_room(self) -> bool:
        longest = max((record.filled_slots for record in self._placer.placements.lost), default=0)
        return longest > 0 and 0 < max(self.cache_slots, default=0) <= longest

    async def _ping(self) -> None:
        monitor = self._placer.monitor
        while True:
            for worker in monitor.to_ping(self._now_s()):
                self._links.send(worker, wire.Ping(self._now_s()))
            await asyncio.sleep(self._placer.timing.ping_s if monitor.is_watchful else HEARTBEAT_S)

    def _on_view(self, view: View) -> None:
        self.is_retired |= drain_key(self.membership.member.peer) in self.membership.snapshot.entries
        self._dissent = dissent(self.membership.member, view)
        self._placer.monitor.watch(view, now_s := self._now_s())
        effects = self._placer.on_plans((plan for plan in view.plans.values() if not flaw(plan)), now_s)
        workers = (member.peer for member in view.members.values() if member.role == "worker")
        self._host.know(workers, view.plans.values())
        self._links.keep(self._placer.monitor.links)
        self.workers.tell()
        self._perform(effects)

    def _on_message(self, worker: Peer, message: wire.Message) -> None:
        """Raises ProtocolError."""
        if (contact := self._placer.monitor.contacts.get(worker)) is None:
            return
        contact.hear(now_s := self._now_s())
        if isinstance(message, Commits):
            check_commits(message, self._vocabulary)
        if isinstance(message, Cached):
            self._inquiries.on_answer(worker, message)
        elif isinstance(message, wire.ToGateway):
            self._perform(self._placer.receive(worker, message, now_s))
        elif isinstance(message, wire.Ping):
            contact.on_echo(message.sent_s, now_s)
            self.workers.on_echo(worker)
        elif isinstance(message, wire.Record):
            self.workers.on_record(worker, message)
        elif isinstance(message, wire.Heartbeat):
            self._placer.monitor.on_heartbeat(worker, now_s)
        else:
            raise ProtocolError(f"a gateway takes no {type(message).__name__}")

    def _on_link_lost(self, worker: Peer) -> None:
        self._placer.monitor.on_link_lost(worker, self._now_s())
        self._perform(self._placer.on_link_lost(worker, self._now_s()))

    def _perform(self, effects: list[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Send):
                self._links.send(effect.worker, effect.message)
            elif reader := self._readers.get(effect.record):
                reader.on_news()
