"""A worker's shell in virtual time: what `relay.worker.process` does with sockets and a thread.

The production shell drops a link that breaks the protocol. Here every peer is ours, so that is a failure.
"""

from relay.control import wire
from relay.control.heartbeat import BEAT_S
from relay.control.plan import Member, Peer, View
from relay.model.config import Config
from relay.ring.interface import Effect, Forward
from relay.ring.messages import Batch
from relay.testbed.simulator.engine import Engine
from relay.testbed.simulator.etcd import Etcd, Session
from relay.testbed.simulator.links import Callers, Links
from relay.testbed.simulator.watchdog import Watchdog
from relay.testbed.simulator.world import Action, Process
from relay.worker.assignment import Assignment, Assignments, Shard
from relay.worker.dispatcher import Dispatcher
from relay.worker.stage_runner import StageRunner
from relay.worker.watchdog import UnfitError


class Worker:
    """Implements `Shell`."""

    def __init__(
        self, etcd: Etcd, me: Member, config: Config, runner: StageRunner, suspect_after_s: float
    ) -> None:
        network = etcd.network
        self.on_unfit: Action = lambda: None  # It exits.
        self.process = Process(network.clock, me.peer.name, me.peer.site)
        self.runner, self.assignments = runner, Assignments(me.peer, suspect_after_s)
        self.session = Session(etcd, self.process, me, self._on_view)
        self._dispatcher: Dispatcher = Dispatcher(self, me, config, self.assignments, runner)
        self.engine = Engine(self.process, runner, self._perform)
        self.callers = Callers(me, self._on_message, self.engine.disconnect)
        self.links = Links(network, self.process, me, self._on_callee_beat, on_lost=lambda _: None)
        self._clock, self._watchdog = network.clock, Watchdog(me.peer.name)
        network.listeners[me.peer.address] = self.process, self.callers.accept
        self.process.every(BEAT_S, self._beat)

    @property
    def has_drained(self) -> bool:
        return self.session.member.draining and self._dispatcher.can_leave(self._clock.now_s)

    @property
    def used_pages(self) -> int:
        return self.runner.loaded.layers.used_pages if self.runner.loaded else 0

    def survey(self, view: View, round_trips_ms: dict[str, float]) -> None:
        self._dispatcher.on_workers([each.peer for each in view.members.values() if each.role == "worker"])
        self.session.publish(round_trips_ms=round_trips_ms)

    def on_assigned(self, ours: Assignment | None, shard: Shard | None) -> None:
        self.session.publish(first_layer=shard.layers.start if shard else None)

    def _beat(self) -> None:
        try:
            self.session.publish(suspicions=self._dispatcher.beat(self._clock.now_s))
        except UnfitError:
            self.on_unfit()
        if version := self._dispatcher.unconfirmed_version(self._clock.now_s):
            self.session.publish(version_seen=version)

    def _on_view(self, view: View) -> None:
        self._dispatcher.on_view(view, self._clock.now_s)

    def _on_message(self, hello: wire.Hello, caller: int, message: wire.Message) -> None:
        self._dispatcher.on_message(hello, caller, message, self._clock.now_s)

    def _on_callee_beat(self, peer: Peer, _: wire.Message) -> None:
        self._dispatcher.on_callee_beat(peer, self._clock.now_s)

    def _perform(self, effects: list[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Forward) and isinstance(effect.message, Batch):
                self._watchdog.check(effect.message)
        self._dispatcher.perform(effects)
