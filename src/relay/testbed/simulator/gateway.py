"""A gateway's shell in virtual time, planner included: what `relay.gateway.rings` does with sockets."""

from collections.abc import Callable, Sequence
from functools import partial

from relay.control import wire
from relay.control.election import TICK_S, Candidacy
from relay.control.heartbeat import BEAT_S
from relay.control.plan import Member, Peer, View
from relay.control.planner import Planner
from relay.gateway.dispatch import Dispatcher
from relay.gateway.interface import Reason
from relay.gateway.placements import Effect, Send
from relay.gateway.record import Record
from relay.ring.messages import Job, RingStatus
from relay.testbed.simulator.etcd import Etcd, Session
from relay.testbed.simulator.links import Links
from relay.testbed.simulator.world import Process


class Gateway:
    def __init__(self, etcd: Etcd, me: Member, dispatcher: Dispatcher, planner: Planner) -> None:
        self._clock = etcd.network.clock
        self.process = Process(self._clock, me.peer.name, me.peer.site)
        self.dispatcher = dispatcher
        self.session = Session(etcd, self.process, me, self._on_view)
        self.readers: dict[Record, Callable[[Record | None], None]] = {}  # Told None if this gateway dies.
        self.statuses: dict[int, RingStatus] = {}  # The last of every generation.
        self._links = Links(etcd.network, self.process, me, self._on_message, self._on_link_lost)
        self._candidacy = Candidacy(planner, dispatcher.health.observe)
        self._committing = False
        self.process.every(BEAT_S, self._beat)
        self.process.every(TICK_S, self._plan)

    def start(self, job: Job, committed: Sequence[int], reader: Callable[[Record | None], None]) -> Record:
        record, effects = self.dispatcher.start(job, committed, self._clock.now_s)
        self.readers[record] = reader
        self._perform(effects)
        return record

    def close(self, record: Record) -> None:
        if self.readers.pop(record, None):
            self.process.do(lambda: self._perform(self.dispatcher.close(record)))

    def shut_down(self) -> None:
        """As when its time to drain runs out."""
        for record in self.readers:
            self.process.after(0, partial(self._fail, record))

    def _fail(self, record: Record) -> None:
        self._perform(self.dispatcher.fail(record, Reason.SHUTDOWN))

    def _beat(self) -> None:
        self._links.beat(self._clock.now_s)
        self._perform(self.dispatcher.tick(self._clock.now_s))
        self.session.publish(suspicions=self.dispatcher.health.suspicions)

    def _on_view(self, view: View) -> None:
        effects = self.dispatcher.on_view(view, self._clock.now_s)
        self._links.keep(self.dispatcher.health.links)
        self._perform(effects)
        self._plan()

    def _plan(self) -> None:
        def answered() -> None:
            self._committing = False

        if not self._committing:
            plans = self._candidacy.proposal(self.session.seen.view, self.session.holder, self._clock.now_s)
            if plans is not None:
                self._committing = True
                self.session.commit(plans, then=answered)

    def _on_message(self, worker: Peer, message: wire.Message) -> None:
        if isinstance(message, RingStatus):
            self.statuses[message.generation] = message
        self._perform(self.dispatcher.receive(worker, message, self._clock.now_s))

    def _on_link_lost(self, worker: Peer) -> None:
        self._perform(self.dispatcher.on_link_lost(worker))

    def _perform(self, effects: list[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Send):
                self._links.send(effect.worker, effect.message)
            else:
                self.process.after(0, partial(self._wake, effect.record))

    def _wake(self, record: Record) -> None:
        if reader := self.readers.get(record):
            reader(record)
