"""The real worker, coordinator and front (less its HTTP and keys), each in a process of virtual time."""

import asyncio
import itertools
import math
from collections.abc import Iterable, Mapping
from contextlib import AbstractContextManager, AsyncExitStack, nullcontext
from functools import partial
from typing import Unpack, cast

from relay.cluster.plan import Member, Peer, Plan, View
from relay.control.etcd import client, endpoint
from relay.control.host import Closable
from relay.control.node_config import NodeConfig, PoolConfig
from relay.control.planner.footprint import Footprint
from relay.control.planner.settings import Settings
from relay.coordinator.fronts import Fronts
from relay.coordinator.rings import Rings
from relay.coordinator.switchboard import Switchboard
from relay.front.coordinators import Coordinators
from relay.front.streams.coordinator_table import Home, Spec
from relay.gateway.errors import not_serving
from relay.gateway.protocol.bills import Line
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import Answer, Ask, Hello, Keys, Report, Standing, Start
from relay.gateway.protocol.timing import FrontTiming
from relay.model.config import Config
from relay.options import LiveOptions
from relay.placement.placements import Effect
from relay.placement.placer import Placer
from relay.placement.record import Record
from relay.placement.terms import Reason
from relay.placement.timing import Timing
from relay.ring.messages import Admission, Commits, Job, Queued, RingStatus
from relay.transport.connection import Callbacks, OnChange, OnFrame, Redialer
from relay.transport.tls import Holder
from relay.worker import process as real
from relay.worker.coordinators import Cell
from relay.worker.stage_runner import StageRunner
from tools.simulator.disk import VirtualDisk
from tools.simulator.engine import VirtualEngine
from tools.simulator.etcd import ETCD, Endpoint, Etcd
from tools.simulator.invariants import FINGERPRINT
from tools.simulator.network import Listener, VirtualDialer
from tools.simulator.virtual_time import Process

REPLICA = "replica"


def cell_of(name: str) -> str:
    """The first cell's id is empty. The others' begin their nodes' names."""
    return name.rpartition(".")[0]


class VirtualHost:
    """Implements `Host`."""

    def __init__(self, server: Etcd, holder: Holder, site: str) -> None:
        self.process = Process(server.network.clock, holder.name, site)
        self.now_s = self.process.loop.time
        server.network.admitted_at[holder.name] = site
        self.server, self._network, self._holder = server, server.network, holder
        self._removed = frozenset[str]()

    def removed(self) -> frozenset[str]:
        return self._removed

    def learn_removed(self, names: Iterable[str]) -> None:
        self._removed = self._removed.union(names)

    def site_of(self, name: str) -> str:
        return self._network.admitted_at[name]

    def etcd(self) -> client.Etcd:
        return client.Etcd([ETCD], lambda _: cast(endpoint.Endpoint, Endpoint(self.server, self.process)))

    def know(self, workers: Iterable[Peer], plans: Iterable[Plan]) -> None:
        if any(workers):
            self._network.with_trunks[self.process.name] = self.process

    def dial(
        self, address: str, name: str | None = None, *, datagrams: bool, **callbacks: Unpack[Callbacks]
    ) -> Redialer:
        dial = partial(VirtualDialer, self._network, self.process, self._holder, address, name, callbacks)
        return self.process.loop.within(dial)

    async def listen(self, on_frame: OnFrame, on_close: OnChange) -> Closable:
        self._network.listeners[self.process.name] = Listener(self.process, self._holder, on_frame, on_close)
        return self._network.listeners[self.process.name]


class Worker(real.Worker):
    engine: VirtualEngine

    def __init__(
        self,
        server: Etcd,
        me: Member,
        cell: Cell,
        config: Config,
        footprint: Footprint,
        runner: StageRunner,
        suspect_after_s: float,
        disk: VirtualDisk,
    ) -> None:
        host = VirtualHost(server, Holder(me.peer.name, me.role), me.peer.site)
        self.process, make_engine = host.process, partial(VirtualEngine, host.process)
        build = partial(
            super().__init__,
            host,
            me,
            cell,
            config,
            lambda _stages: footprint,
            runner,
            Timing(suspect_after_s),
            partial(disk.start, host.process),
            make_engine,
        )
        self.process.loop.within(build)

    @property
    def used_pages(self) -> int:
        return self.runner.loaded.layers.used_pages if self.runner.loaded else 0


class _Overheard(Placer):
    def __init__(self, timing: Timing, context: int) -> None:
        super().__init__(timing, context)
        self.statuses: dict[int, RingStatus] = {}  # The last of every generation.

    def receive(
        self, worker: Peer, message: Commits | Admission | Queued | RingStatus, now_s: float
    ) -> list[Effect]:
        if isinstance(message, RingStatus):
            self.statuses[message.generation] = message
        return super().receive(worker, message, now_s)


class _Unmetered:
    """Implements `Admitted`."""

    def __init__(self, job: Job) -> None:
        self.job = job

    async def check_limits(self) -> None:
        """There are none."""

    def on_accepted(self, record: Record) -> None:
        """Nothing is counted."""

    def let_through(self, tokens: int) -> int:
        return tokens


class OpenAuthorizer:
    """Implements `Authorizer`, for a cluster with no keys."""

    def __init__(self, rings: Rings) -> None:
        self._rings, self._grants = rings, itertools.count()

    def standing(self) -> Standing:
        return self._rings.standing

    def tenant_of(self, front: Hello, keys: Keys, path: str) -> None:
        return None

    def grant_for(self, front: Hello, start: Start) -> Grant:
        signature = f"{self._rings.membership.member.peer}/{next(self._grants)}".encode()
        return start.grant or Grant("", 0, b"", start.job.tenant).signed(signature)

    def admitted(self, front: Hello, start: Start, grant: Grant) -> AbstractContextManager[_Unmetered]:
        return nullcontext(_Unmetered(start.job))

    def on_told(self, lines: Iterable[tuple[_Unmetered, Line]]) -> None:
        """It keeps no usage log."""

    async def on_report(self, front: Hello, report: Report) -> None:
        """Likewise."""

    async def check_grammar(self, job: Job) -> None:
        """No helper process runs in virtual time."""

    async def answer(self, ask: Ask, tenant: str | None) -> Answer:
        if ask.path == "/health" and (problem := self._rings.problem):
            raise not_serving(problem, to_operator=False)
        return Answer(ask.ticket, 200, "", ask.body)


class Gateway(Rings):
    def __init__(self, server: Etcd, me: Member, planning: Settings, vocabulary: int, context: int) -> None:
        host = VirtualHost(server, Holder(me.peer.name, me.role), me.peer.site)
        self.process, self.placer = host.process, _Overheard(planning.timing, context)
        super().__init__(host, me, self.placer, planning, vocabulary)
        self.fronts: Fronts | None = None

    @property
    def views(self) -> list[View]:
        return [self.view]

    def take_fronts(self) -> None:
        """Call before it runs."""
        self.fronts = Fronts(self._host, self)

    async def run(self) -> None:
        async with self.joined(), AsyncExitStack() as stack:
            await stack.enter_async_context((switchboard := Switchboard(self._host)).listening())
            if self.fronts:
                await stack.enter_async_context(self.fronts.served(OpenAuthorizer(self)))
            stack.enter_context(switchboard.connecting(cell_of(self.process.name), self.workers, self.fronts))
            await asyncio.sleep(math.inf)

    def end_streams(self) -> None:
        """As when its time to drain runs out. It stands for its front, in a cluster that has none."""
        if self.process.alive:
            self.process.loop.call_soon(self._fail_all)

    def _fail_all(self) -> None:
        for record in list(self._readers):
            self._perform(self.placer.fail(record, Reason.SHUTDOWN))


class Front(Coordinators):
    def __init__(
        self,
        server: Etcd,
        name: str,
        site: str,
        gateways: Mapping[str, Gateway],
        settings: LiveOptions,
        vocabulary: int,
    ) -> None:
        """It has a machine of its own, and prefers the nearest gateways."""
        host, self._gateways = VirtualHost(server, Holder(name, "front"), site), gateways
        self.process, self.carried = host.process, 0
        nearest = sorted(gateways, key=lambda each: server.network.delay_s(site, gateways[each].process.site))
        pools = (
            PoolConfig(cell, REPLICA, ("model",), tuple(each for each in nearest if cell_of(each) == cell))
            for cell in dict.fromkeys(map(cell_of, gateways))
        )
        self._node_config = NodeConfig(settings, tuple(pools))
        self.spec = Spec(FINGERPRINT, vocabulary, on_carried=self._count_carried)
        self.start = partial(self.open, self.spec)
        me = Hello(FINGERPRINT, site, f"http://{name}:8000", 0, demands_keys=False)
        super().__init__(host, host, me, Home(FrontTiming()))

    async def run(self) -> None:
        self.follow(self._node_config, {REPLICA: self.spec})
        await super().run()

    def _count_carried(self) -> None:
        self.carried += 1

    @property
    def views(self) -> list[View]:
        """Of the gateways that its streams may go through."""
        return [each.view for each in self._gateways.values()]
