"""Routes everything in a worker: plans to its assignments, messages to its engine, effects to its links.

No I/O and no clock. Sockets and the computing thread belong to its `Shell`, in `relay.worker.process`.
"""

from collections.abc import Sequence
from typing import Protocol

from msgspec.structs import replace

from relay.backend.footprint import slot_bytes
from relay.backend.interface import PAGE_SLOTS
from relay.control import wire
from relay.control.links import Links
from relay.control.plan import Member, Peer, Plan, Suspicion, View
from relay.control.plan_checks import flaw
from relay.model.config import Config
from relay.ring.interface import Announce, Effect, Forward, Reply
from relay.ring.messages import Batch, Cancel, Commits, Cost, ProtocolError, Submit, Verdicts
from relay.store.copies import Pages
from relay.store.files import DiskRequest, Read, Update
from relay.worker.assignment import Assignment, Assignments, Shard
from relay.worker.callers import Callers
from relay.worker.engine import Engine
from relay.worker.stage_runner import StageRunner
from relay.worker.watchdog import Watchdog

# Copying pages pauses beyond this, far short of the point at which a link is dropped.
MAX_UNSENT_PAGE_BYTES = 4 * 2**20
MAX_VERSION_LEAP = 10_000  # A peer's plan that is further ahead of etcd's must wait for etcd.
DRY_S = 2.0  # A draining ring must be empty for this long, so that every gateway has heard.
CONFIRM_WITHIN_S = 1.0


class Shell(Protocol):
    @property
    def links(self) -> Links: ...
    @property
    def callers(self) -> Callers: ...
    @property
    def engine(self) -> Engine: ...

    def ask_disk(self, request: DiskRequest) -> None: ...

    def on_assigned(self, ours: Assignment | None, shard: Shard | None) -> None:
        """The worker's place or layers have changed, and its links and engine have been told."""


class Dispatcher:
    def __init__(
        self, shell: Shell, me: Member, config: Config, assignments: Assignments, runner: StageRunner
    ) -> None:
        self._shell, self._me, self._config = shell, me, config
        self._assignments, self._runner = assignments, runner
        self._watchdog = Watchdog(runner.nan_guard)
        self._shard: Shard | None = None
        self._needed_s: float | None = None
        self._etcd_version = 0  # The highest that etcd itself has shown us...
        self._peer_version, self._peer_version_s = 0, 0.0  # ...and the highest from a peer, with when.

    def on_view(self, view: View, now_s: float) -> None:
        plans = [plan for plan in view.plans.values() if not _flaw(plan, self._me, self._config)]
        self._etcd_version = max([self._etcd_version, *(plan.version for plan in plans)])
        self._learn(plans, now_s)

    def on_workers(self, workers: Sequence[Peer]) -> None:
        self._assignments.workers = workers
        self._keep_links()

    def on_message(self, hello: wire.Hello, caller: int, message: wire.Message, now_s: float) -> None:
        """Takes only what `may_send` allows. Raises ProtocolError."""
        self._assignments.detector.hear_caller(hello.peer, now_s)
        match message:
            case Batch() | Verdicts() | Submit() | Cancel() | Pages():
                self._shell.engine.deliver(message, caller)
            case Plan() if hello.role == "gateway" or self._assignments.is_in_ring(hello.peer, message.ring):
                self._take_peers_plan(message, now_s)
            case wire.Ping():
                self._shell.callers.send(caller, message)

    def may_send(self, hello: wire.Hello, kind: type) -> bool:
        """Asked before a frame is decoded. Raises ProtocolError."""
        if kind in (Batch, Verdicts):
            return self._assignments.sends_windows(hello.peer)
        if kind is Pages:
            return hello.peer == self._assignments.partner
        if kind in (Submit, Cancel):
            return hello.role == "gateway"
        if kind in (Plan, wire.Ping, wire.Heartbeat):
            return True
        raise ProtocolError(f"a worker takes no {kind.__name__}")

    def _take_peers_plan(self, plan: Plan, now_s: float) -> None:
        """A peer may bring a plan sooner than etcd does."""
        if found := _flaw(plan, self._me, self._config):
            raise ProtocolError(found)
        if plan.version <= self._etcd_version + MAX_VERSION_LEAP:
            if plan.version > self._peer_version:
                self._peer_version, self._peer_version_s = plan.version, now_s
            self._learn([plan], now_s)

    def unconfirmed_version(self, now_s: float) -> int:
        """The version of a peer's plan that etcd has not confirmed, or 0.

        The worker publishes it, so that real plans are then numbered above even a forged one.
        """
        doubtful = self._peer_version > self._etcd_version and now_s - self._peer_version_s > CONFIRM_WITHIN_S
        return self._peer_version if doubtful else 0

    def on_callee_heartbeat(self, peer: Peer, now_s: float) -> None:
        self._assignments.detector.hear(peer, now_s)

    def heartbeat(self, now_s: float) -> tuple[Suspicion, ...]:
        """Returns the suspicions to publish. Raises UnfitError."""
        ours = self._assignments.assignment
        self._watchdog.check(self._shell.engine.task, ours.spec.cost if ours else Cost(0, 0), now_s)
        self._shell.links.heartbeat(now_s)
        self._shell.callers.heartbeat(now_s)
        self._throttle_pages()
        return self._assignments.detector.tick(now_s)

    def can_leave(self, now_s: float) -> bool:
        """Call often, once draining. True when our stage has gone to another, or the ring has run dry."""
        ours = self._assignments.assignment
        if self._needed_s is None or (ours and not (ours.plan.draining and self._runner.idle)):
            self._needed_s = now_s
        return ours is None or now_s - self._needed_s >= DRY_S

    def perform(self, effects: list[Effect]) -> None:
        for effect in effects:
            match effect:
                case Forward(message):
                    self._shell.links.send(self._assignments.next_stage, self._with_our_links(message))
                case Pages():
                    self._shell.links.send(self._assignments.partner, effect)
                    self._throttle_pages()
                case Read() | Update():
                    self._shell.ask_disk(effect)
                case Reply(gateway, reply):
                    self._shell.callers.send(gateway, reply, can_wait=self._can_wait(reply))
                case Announce(status):
                    self._shell.callers.tell_gateways(status)

    def _can_wait(self, reply: wire.Message) -> bool:
        """Whether a reply may be batched. First tokens may not, nor any that a twin would hedge if late."""
        is_later_tokens = isinstance(reply, Commits) and all(commit.offset for commit in reply.commits)
        return is_later_tokens and not self._assignments.twin

    def _with_our_links(self, message: Batch | Verdicts) -> Batch | Verdicts:
        """Add to this stage's `Load` what the stage itself does not know: its link and its store."""
        link = self._shell.links.report(self._assignments.next_stage)
        store = self._runner.store
        ours = replace(
            message.loads[-1],
            link=link,
            owes_pages=store is not None and store.owes_twin_pages,
            stored_bytes=self._runner.files.held_bytes,
        )
        return replace(message, loads=(*message.loads[:-1], ours))

    def _learn(self, plans: Sequence[Plan], now_s: float) -> None:
        partner = self._assignments.partner
        moves, held = [self._assignments.learn(plan, now_s) for plan in plans], self._shard
        self._shard = self._assignments.shard_to_hold(held)
        if any(moves) or self._shard != held or partner != self._assignments.partner:
            self._keep_links()
            self._shell.engine.assign(self._assignments.assignment, self._shard)
            self._shell.on_assigned(self._assignments.assignment, self._shard)

    def _keep_links(self) -> None:
        assignments, ours = self._assignments, self._assignments.assignment
        self._shell.links.keep(
            dict.fromkeys(assignments.peers, ours.plan if ours else None), assignments.downstream
        )

    def _throttle_pages(self) -> None:
        if store := self._runner.store:
            unsent_bytes = self._shell.links.unsent_bytes(self._assignments.partner)
            store.partner_is_behind = unsent_bytes > MAX_UNSENT_PAGE_BYTES


def _flaw(plan: Plan, me: Member, config: Config) -> str | None:
    for spec in plan.stages:
        cache_bytes = plan.capacity_pages * PAGE_SLOTS * slot_bytes(config, spec.layers)
        if spec.worker == me.peer and cache_bytes > me.memory_bytes:
            return "the plan's cache does not fit this worker"
    return flaw(plan, config.layers)
