"""The gateway's shell towards the cluster: links to every worker, etcd and the clock, around `dispatch`."""

import asyncio
import os
import secrets
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import structlog
from msgspec.structs import replace

from relay.control import wire
from relay.control.election import Candidacy, run_planner
from relay.control.fingerprint import workers_share
from relay.control.heartbeat import BEAT_S
from relay.control.host import Host
from relay.control.links import Links
from relay.control.membership import Membership
from relay.control.plan import Member, Peer, View
from relay.control.planner import Planner, Settings
from relay.control.planner.footprint import footprint_of
from relay.errors import UserError
from relay.gateway.diagnosis import DRAINING, NO_ETCD, diagnose
from relay.gateway.dispatch import Dispatcher
from relay.gateway.interface import PlacementCounts, Problem, Progress, Reason, StreamError
from relay.gateway.placements import Effect, Send
from relay.gateway.record import Record
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.model.drafter import fitted_layers
from relay.ring.checks import check_commits
from relay.ring.messages import Commits, Job, LinkReport, RingStatus

log = structlog.get_logger()


@dataclass(frozen=True)
class GatewaySettings:
    name: str
    site: str
    address: str  # The URL at which clients reach this gateway.
    stages: int
    rings: int | None
    standby: bool
    sites: tuple[str, ...]
    stall_s: float
    suspect_after_s: float
    drafter: Path | None = None
    draft_model: Path | None = None
    speculating: bool = True
    emulated: str | None = None


class Reader:
    """One client's place in its record. However slowly it reads, it holds up nobody else."""

    def __init__(self, rings: "Rings", record: Record) -> None:
        self.news = asyncio.Event()
        self._rings, self._record = rings, record
        self._read = len(record.tokens)

    @property
    def cached_tokens(self) -> int:
        return self._record.cached_tokens

    async def read(self, wait_s: float) -> Progress:
        record = self._record
        if self._read == len(record.tokens) and not record.failure:
            self.news.clear()
            timer = asyncio.get_running_loop().call_later(wait_s, self.news.set)
            try:
                await self.news.wait()
            finally:
                timer.cancel()
        if self._read == len(record.tokens) and record.failure:
            if record.failure is Reason.TOO_LARGE:
                return Progress((), (), (), is_out_of_room=True)
            raise StreamError(record.failure)
        progress = Progress(
            record.tokens[self._read :], record.logprobs, record.trace, record.prompt_logprobs
        )
        self._read, record.logprobs, record.trace, record.prompt_logprobs = len(record.tokens), [], [], ()
        return progress

    def close(self) -> None:
        self._rings.release(self._record)


class Rings:
    """Implements `Cluster`."""

    def __init__(
        self,
        host: Host,
        me: Member,
        dispatcher: Dispatcher,
        planning: Settings,
        vocabulary: int,
        emulated: str | None = None,
    ) -> None:
        self._host, self._dispatcher = host, dispatcher
        self._planning, self._vocabulary, self.emulated = planning, vocabulary, emulated
        self._links = Links(host, me, self._on_message, self._on_link_lost)
        self.membership = Membership(host, me, self._on_view)
        self._readers: dict[Record, Reader] = {}
        self._no_readers = asyncio.Event()
        self._no_readers.set()

    @classmethod
    def of(cls, host: Host, settings: GatewaySettings, checkpoint: Checkpoint, fingerprint: str) -> "Rings":
        peer = Peer(settings.name, secrets.randbits(63), settings.site, settings.address)
        return cls(
            host,
            Member(peer, "gateway", os.getpid(), fingerprint),
            Dispatcher(settings.stall_s, settings.suspect_after_s),
            _planner_settings(settings, checkpoint, workers_share(fingerprint)),
            checkpoint.config.vocabulary,
            settings.emulated,
        )

    @asynccontextmanager
    async def joined(self) -> AsyncIterator[None]:
        await self.membership.join()
        try:
            async with asyncio.TaskGroup() as group:
                candidacy = Candidacy(Planner(self._planning), self._dispatcher.health.observe)
                chores = (self.membership.run(), run_planner(self.membership, candidacy), self._beat())
                tasks = [group.create_task(chore) for chore in chores]
                yield
                for task in tasks:
                    task.cancel()
        finally:
            self._links.keep({})
            await self.membership.leave()

    @property
    def ready(self) -> bool:
        return self._dispatcher.ready and not self.membership.member.draining

    @property
    def problem(self) -> Problem | None:
        if self.membership.member.draining:
            return DRAINING
        if self.ready:
            return None
        return diagnose(self.view, self._planning) if self.membership.is_in_touch else NO_ETCD

    @property
    def view(self) -> View:
        return self.membership.view

    @property
    def rings(self) -> Mapping[int, RingStatus]:
        return {
            number: replace(ring.status, closed=ring.working)
            for number, ring in self._dispatcher.health.rings.items()
            if ring.status
        }

    def link_to(self, worker: Peer) -> LinkReport | None:
        return self._links.report(worker)

    @property
    def placement_counts(self) -> PlacementCounts:
        dispatcher = self._dispatcher
        return PlacementCounts(
            dispatcher.recoveries, dispatcher.admissions["move"], dispatcher.placements.disagreements
        )

    async def start(self, job: Job, committed: Sequence[int]) -> Reader:
        if self.membership.member.draining:
            raise StreamError(Reason.UNAVAILABLE, DRAINING)
        record, effects = self._dispatcher.start(job, committed, self._host.now_s())
        reader = self._readers[record] = Reader(self, record)
        self._no_readers.clear()
        try:
            self._perform(effects)
            await reader.news.wait()
            if record.failure and not record.admitted:
                raise StreamError(record.failure, self.problem)
        except BaseException:
            reader.close()
            raise
        return reader

    def release(self, record: Record) -> None:
        self._readers.pop(record, None)
        self._perform(self._dispatcher.close(record))
        if not self._readers:
            self._no_readers.set()

    def drain(self) -> None:
        self.membership.publish(draining=True)

    async def drained(self, limit_s: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._no_readers.wait(), limit_s)
        for record in list(self._readers):
            self._perform(self._dispatcher.fail(record, Reason.SHUTDOWN))

    async def _beat(self) -> None:
        shunned: list[int] = []
        while True:
            now_s = self._host.now_s()
            if shunned != (shunned := self._dispatcher.health.limping_rings):
                log.warning("rings that are limping", rings=shunned)
            self._links.beat(now_s)
            self._perform(self._dispatcher.tick(now_s))
            if (suspicions := self._dispatcher.health.suspicions) != self.membership.member.suspicions:
                log.warning("first stages", silent=[each.suspect.name for each in suspicions])
                self.membership.publish(suspicions=suspicions)
            await asyncio.sleep(BEAT_S)

    def _on_view(self, view: View) -> None:
        effects = self._dispatcher.on_view(view, self._host.now_s())
        self._links.datagrams = self._dispatcher.health.uses_datagrams
        self._links.keep(self._dispatcher.health.links)
        self._perform(effects)

    def _on_message(self, worker: Peer, message: wire.Message) -> None:
        if isinstance(message, Commits):
            check_commits(message, self._vocabulary)
        self._perform(self._dispatcher.receive(worker, message, self._host.now_s()))

    def _on_link_lost(self, worker: Peer) -> None:
        self._perform(self._dispatcher.on_link_lost(worker, self._host.now_s()))

    def _perform(self, effects: list[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Send):
                self._links.send(effect.worker, effect.message)
            elif reader := self._readers.get(effect.record):
                reader.news.set()


def _planner_settings(settings: GatewaySettings, checkpoint: Checkpoint, fingerprint: str) -> Settings:
    config = checkpoint.config
    if settings.stages > config.layers:
        raise UserError(f"this model has {config.layers} layers: give --stages no more than that")
    speculating = settings.speculating
    draft_model = open_checkpoint(settings.draft_model) if settings.draft_model else None
    return Settings(
        layers=config.layers,
        fingerprint=fingerprint,
        stages=settings.stages,
        rings=settings.rings,
        standby=settings.standby,
        sites=settings.sites,
        footprint=footprint_of(checkpoint, settings.stages, speculating=speculating, draft_model=draft_model),
        first_stage_layers=fitted_layers(checkpoint, settings.drafter)
        if speculating and not draft_model
        else None,
    )
