"""The real worker and the real gateway (less its HTTP), each in a process of virtual time."""

import asyncio
import math
from collections.abc import Container
from functools import partial
from typing import Unpack, cast

from relay.control.etcd import client, endpoint
from relay.control.host import Closable
from relay.control.plan import Member, Peer
from relay.control.planner.footprint import Footprint
from relay.control.planner.settings import Settings
from relay.gateway.rings import Rings
from relay.model.config import Config
from relay.placement.placements import Effect
from relay.placement.placer import Placer
from relay.placement.timing import Timing
from relay.ring.messages import Admission, Commits, Queued, RingStatus
from relay.transport.connection import Callbacks, OnChange, OnFrame, Redialer
from relay.transport.tls import Holder
from relay.worker import process as real
from relay.worker.stage_runner import StageRunner
from tools.simulator.disk import VirtualDisk
from tools.simulator.engine import VirtualEngine
from tools.simulator.etcd import ETCD, Endpoint, Etcd
from tools.simulator.network import Listener, VirtualDialer
from tools.simulator.virtual_time import Process


class VirtualHost:
    """Implements `Host`."""

    def __init__(self, server: Etcd, me: Member) -> None:
        self.process = Process(server.network.clock, me.peer.name, me.peer.site)
        self.now_s = self.process.loop.time
        self._server, self._network, self._holder = server, server.network, Holder(me.peer.name, me.role)

    def removed(self) -> Container[str]:
        return ()

    def etcd(self) -> client.Etcd:
        return client.Etcd([ETCD], lambda _: cast(endpoint.Endpoint, Endpoint(self._server, self.process)))

    def dial(self, address: str, *, datagrams: bool, **callbacks: Unpack[Callbacks]) -> Redialer:
        dial = partial(VirtualDialer, self._network, self.process, self._holder, address, callbacks)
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
        config: Config,
        footprint: Footprint,
        runner: StageRunner,
        suspect_after_s: float,
        disk: VirtualDisk,
    ) -> None:
        host = VirtualHost(server, me)
        self.process, make_engine = host.process, partial(VirtualEngine, host.process)
        build = partial(
            super().__init__,
            host,
            me,
            config,
            lambda _stages: footprint,
            runner,
            suspect_after_s,
            partial(disk.start, host.process),
            make_engine,
        )
        self.process.loop.within(build)

    @property
    def used_pages(self) -> int:
        return self.runner.loaded.layers.used_pages if self.runner.loaded else 0


class _Overheard(Placer):
    def __init__(self, timing: Timing) -> None:
        super().__init__(timing)
        self.statuses: dict[int, RingStatus] = {}  # The last of every generation.

    def receive(
        self, worker: Peer, message: Commits | Admission | Queued | RingStatus, now_s: float
    ) -> list[Effect]:
        if isinstance(message, RingStatus):
            self.statuses[message.generation] = message
        return super().receive(worker, message, now_s)


class Gateway(Rings):
    def __init__(self, server: Etcd, me: Member, planning: Settings, vocabulary: int) -> None:
        host = VirtualHost(server, me)
        self.process, self.placer = host.process, _Overheard(planning.timing)
        super().__init__(host, me, self.placer, planning, vocabulary)

    async def run(self) -> None:
        async with self.joined():
            await asyncio.sleep(math.inf)

    def end_streams(self) -> None:
        """As when its time to drain runs out."""
        if self.process.alive:
            self.process.loop.call_soon(self.shut_down)
