"""Routes everything in a worker: plans to its assignments, messages to its engine, effects to its links.

Its sockets and its clock are the `Host`'s. The loops that drive it are in `relay.worker.process`.
"""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from relay.backend.footprint import slot_bytes
from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import MAX_VERSION_LEAP, Member, Peer, Plan, Suspicion, View
from relay.control import wire
from relay.control.host import Host
from relay.control.links import Links
from relay.control.plan_checks import flaw
from relay.model.config import Config
from relay.placement.timing import FEW_WORKERS
from relay.ring.interface import Announce, Effect, Forward, Respond
from relay.ring.messages import Batch, Cancel, Commits, Load, Lookup, ProtocolError, Submit, Verdicts
from relay.store.copies import Backup, Pages
from relay.store.files import DiskAnswer, DiskRequest, Read, Update
from relay.worker.assignment import Assignment, Assignments, Shard
from relay.worker.callers import MAX_TURNS, MAX_TURNS_AMONG_MANY, Callers
from relay.worker.coordinators import Coordinators
from relay.worker.departure import Outlook
from relay.worker.engine import Engine
from relay.worker.path_meter import PathMeter
from relay.worker.stage_runner import StageRunner
from relay.worker.watchdog import MAX_EXPECTED_ROWS, Watchdog

# Copying pages pauses beyond this, far short of the point at which a link is dropped.
MAX_UNSENT_PAGE_BYTES = 4 * 2**20
CONFIRM_WITHIN_S = 1.0

StartDisk = Callable[[Callable[[DiskAnswer], None]], Callable[[DiskRequest], None]]


class Dispatcher:
    def __init__(
        self,
        host: Host,
        me: Member,
        config: Config,
        assignments: Assignments,
        runner: StageRunner,
        start_disk: StartDisk,
        make_engine: Callable[..., Engine],
        on_assigned: Callable[[Assignment | None, Shard | None], None],
        coordinators: Coordinators,
    ) -> None:
        """`on_assigned` hears of a new place or new layers, once the links and the engine have been told."""
        self._host, self._now_s, self._me, self._config = host, host.now_s, me, config
        self._assignments, self._runner, self._on_assigned = assignments, runner, on_assigned
        self._coordinators = coordinators
        self.callers: Callers = Callers(
            host, me, self._may_send, self._is_our_spare, self._on_message, self._on_caller_lost
        )
        self.engine = make_engine(runner, self.perform, self.callers.reject)
        self.links = Links(host, me, self._on_callee_heartbeat)
        self._paths, self._timed = PathMeter(), list[Peer]()
        self._ask_disk = start_disk(self.engine.on_disk)
        self._watchdog = Watchdog(runner.nan_guard)
        self._shard: Shard | None = None
        self._windows = 0
        self._etcd_version = 0  # The highest that etcd itself has shown us...
        self._peer_version, self._peer_version_s = 0, 0.0  # ...and the highest from a peer, with when.
        self._given: list[Plan] = []  # The plans in which etcd now gives us a stage.
        self._sound: dict[int, Plan] = {}  # Those of the last view, so that each is checked once.
        self._view_version = 0  # The highest that it holds now.

    def on_view(self, view: View) -> None:
        sound = (
            plan
            for plan in view.plans.values()
            if plan is self._sound.get(plan.ring) or not _flaw(plan, self._me, self._config)
        )
        self._sound = {plan.ring: plan for plan in sound}
        plans = list(self._sound.values())
        self._view_version = max((plan.version for plan in plans), default=0)
        self._etcd_version = max(self._etcd_version, self._view_version)
        self._given = [plan for plan in plans if any(spec.worker == self._me.peer for spec in plan.stages)]
        self._learn(plans, self._now_s())

    def on_workers(self, workers: Sequence[Peer]) -> None:
        self._assignments.workers = workers
        self.callers.max_turns = MAX_TURNS if len(workers) <= FEW_WORKERS else MAX_TURNS_AMONG_MANY
        self._host.know(workers, self._assignments.plans)
        self._keep_links()

    def _on_message(self, hello: wire.Hello, caller: int, message: wire.Message) -> None:
        """Takes only what `_may_send` allows. Raises ProtocolError."""
        self._assignments.detector.hear_caller(hello.peer, now_s := self._now_s())
        if hello.role == "gateway":
            self._coordinators.on_caller(caller, hello.peer.name, self.callers.send, message)
        match message:
            case Batch() | Verdicts() | Submit() | Cancel() | Lookup() | Pages():
                self._windows += isinstance(message, Batch | Verdicts)
                self.engine.deliver(message, caller)
            case Plan() if hello.role == "gateway" or self._assignments.is_in_ring(hello.peer, message.ring):
                self._take_peers_plan(message, now_s)
            case wire.Ping():
                self.callers.send(caller, message)

    def _may_send(self, hello: wire.Hello, kind: type) -> bool:
        """Asked before a frame is decoded. Raises ProtocolError."""
        if kind in (Batch, Verdicts):
            return self._assignments.sends_windows(hello.peer)
        if kind is Pages:
            return hello.peer in self._assignments.partners
        if kind in (Submit, Cancel, Lookup, wire.News):
            return hello.role == "gateway"
        if kind in (Plan, wire.Ping, wire.Heartbeat):
            return True
        raise ProtocolError(f"a worker takes no {kind.__name__}")

    def _is_our_spare(self, peer: Peer) -> bool:
        return (ours := self._assignments.assignment) is not None and peer in (
            ours.spec.spare,
            ours.spec.successor,
        )

    def _take_peers_plan(self, plan: Plan, now_s: float) -> None:
        """A peer may bring a plan sooner than etcd does."""
        if found := _flaw(plan, self._me, self._config):
            raise ProtocolError(found)
        if plan.version <= self._etcd_version + MAX_VERSION_LEAP:
            if plan.version > self._peer_version:
                self._peer_version, self._peer_version_s = plan.version, now_s
            self._learn([plan], now_s)

    def version_to_exceed(self, now_s: float) -> int:
        """What etcd's plans must be numbered above for this worker to follow them, or 0 if it does.

        It may hold a peer's forged plan, or one that etcd has since forgotten. If it is only that etcd's word
        is late, etcd has this version already, and publishing it changes nothing.
        """
        ours = self._assignments.assignment
        if self._given and not (ours and ours.plan in self._given):
            return max(self._peer_version, self._etcd_version, self._view_version + 1)
        doubtful = self._peer_version > self._etcd_version and now_s - self._peer_version_s > CONFIRM_WITHIN_S
        return self._peer_version if doubtful else 0

    def _on_callee_heartbeat(self, peer: Peer, message: wire.Message) -> None:
        self._assignments.detector.hear(peer, now_s := self._now_s())
        if isinstance(message, wire.Ping):
            self._paths.on_echo(peer, message.sent_s, now_s)

    def _on_caller_lost(self, number: int) -> None:
        self.engine.disconnect(number)
        self._coordinators.on_lost(number)

    def _expected_s(self) -> float:
        """What the rows that are running should take, the drafter's included."""
        ours, loaded = self._assignments.assignment, self._runner.loaded
        if not (ours and loaded):
            return 0
        passes = [(1.0, loaded.layers.running_rows)]
        if (drafter := loaded.drafter) and drafter.running_rows:
            passes.append((drafter.draft_share / loaded.layers.count, drafter.running_rows))
        return sum(share * ours.spec.cost.of(min(rows, MAX_EXPECTED_ROWS)) for share, rows in passes)

    def heartbeat(self, now_s: float) -> tuple[Suspicion, ...]:
        """Returns the suspicions to publish. Raises UnfitError."""
        self._watchdog.check(self.engine.task, self._expected_s(), now_s)
        self.links.heartbeat(now_s)
        ours, detector = self._assignments.assignment, self._assignments.detector
        suspicions, is_first = detector.tick(now_s), ours is not None and ours.stage == 0
        self.callers.heartbeat(now_s, to_gateways=is_first or detector.is_uneasy)
        self._time_paths(now_s)
        self._throttle_pages()
        return suspicions

    def _time_paths(self, now_s: float) -> None:
        if self._timed != self._paths.peers:
            self._keep_links()
        for peer in self._paths.to_ping(now_s):
            self.links.ping(peer, now_s)

    def outlook(self, *, has_etcd: bool) -> Outlook:
        plan = ours.plan if (ours := self._assignments.assignment) else None
        silent_s = self.callers.gateways_silent_s(self._now_s())
        return Outlook(plan, self._runner.idle, self.callers.has_gateway, has_etcd, self._windows, silent_s)

    def perform(self, effects: list[Effect]) -> None:
        for effect in effects:
            match effect:
                case Forward(message):
                    self.links.send(self._assignments.next_stage, self._with_our_links(message))
                case Pages():
                    self.links.send(self._assignments.partner, effect)
                    self._throttle_pages()
                case Read() | Update():
                    self._ask_disk(effect)
                case Respond(caller, Pages() as receipts):
                    self.links.send(self.callers.peer_of(caller), receipts)
                case Respond(gateway, reply):
                    self.callers.send(gateway, reply, can_wait=self._can_wait(reply))
                case Announce(status):  # A lone stage forwards nothing, so its store speaks here.
                    ours = [self._with_our_store(load) for load in status.loads[:1]]
                    self.callers.tell_gateways(replace(status, loads=(*ours, *status.loads[1:])))

    def _can_wait(self, reply: wire.Message) -> bool:
        """Whether a reply may be batched. First tokens may not, nor any that a twin would hedge if late."""
        is_later_tokens = isinstance(reply, Commits) and all(commit.offset for commit in reply.commits)
        return is_later_tokens and not self._assignments.twin

    def _with_our_links(self, message: Batch | Verdicts) -> Batch | Verdicts:
        """Add to this stage's `Load` what the stage itself does not know: its links and its store."""
        link = self.links.report(self._assignments.next_stage)
        ours = replace(
            self._with_our_store(message.loads[-1]),
            link=link,
            next_detour_s=self._paths.detour_s(self._assignments.next_stage),
            previous_detour_s=self._paths.detour_s(self._assignments.previous_stage),
        )
        return replace(message, loads=(*message.loads[:-1], ours))

    def _with_our_store(self, load: Load) -> Load:
        backup = store.backup if (store := self._runner.store) else Backup()
        if not self.links.hears(
            self._assignments.partner
        ):  # One that has died stays in the plan for a while.
            backup = replace(backup, copied=0, partner=None, is_synced=False)
        return replace(load, backup=backup, stored_bytes=self._runner.files.held_bytes)

    def _learn(self, plans: Sequence[Plan], now_s: float) -> None:
        partners = self._assignments.partners
        moves, held = [self._assignments.learn(plan, now_s) for plan in plans], self._shard
        self._host.know(self._assignments.workers, self._assignments.plans)
        self._shard = self._assignments.shard_to_hold(held)
        if any(moves) or self._shard != held or partners != self._assignments.partners:
            self._keep_links()
            self.engine.assign(self._assignments.assignment, self._shard)
            self._on_assigned(self._assignments.assignment, self._shard)

    def _keep_links(self) -> None:
        assignments, ours = self._assignments, self._assignments.assignment
        self._paths.watch(assignments.stand_ins)
        self._timed = self._paths.peers
        wanted = dict.fromkeys(assignments.peers, ours.plan if ours else None)
        self.links.keep(
            wanted | {peer: None for peer in self._timed if peer not in wanted},
            assignments.downstream,
            assignments.near_partners,
        )

    def _throttle_pages(self) -> None:
        if store := self._runner.store:
            unsent_bytes = self.links.unsent_bytes(self._assignments.partner)
            store.partner_is_behind = unsent_bytes > MAX_UNSENT_PAGE_BYTES


def _flaw(plan: Plan, me: Member, config: Config) -> str | None:
    if found := flaw(plan, config.layers):  # First, since the sum below takes as long as the layers are many.
        return found
    ours = (slot_bytes(config, spec.layers) for spec in plan.stages if spec.worker == me.peer)
    fits = plan.capacity_pages * PAGE_SLOTS * sum(ours) <= me.memory_bytes
    return None if fits else "the plan's cache does not fit this worker"
