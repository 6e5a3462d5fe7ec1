"""All that a worker or a gateway needs of the machine that it runs on: the time, sockets, and a way to etcd.

Nodes reach these through a `Host` and in no other way, so the simulator can run them whole on one of its own.
"""

import time
from collections.abc import Iterable
from functools import partial
from typing import Protocol, Unpack

from relay.cluster.plan import Peer, Plan
from relay.cluster.protocols import EDITION
from relay.cluster.roster import machine_of, site_of
from relay.control.etcd.client import Etcd
from relay.control.etcd.endpoint import Endpoint
from relay.errors import UserError
from relay.transport.connection import Callbacks, OnChange, OnFrame, Redialer
from relay.transport.datagrams import parity
from relay.transport.paths.switch import Switch
from relay.transport.paths.trunks import Node, Pool, in_order
from relay.transport.tls import Credentials


class Closable(Protocol):
    def close(self) -> None: ...


class Host(Protocol):
    def now_s(self) -> float: ...

    def removed(self) -> frozenset[str]:
        """The names of the nodes that an operator has put out of the cluster."""

    def learn_removed(self, names: Iterable[str]) -> None:
        """From a coordinator, since this machine's agent may hang, or have no disk to pass them on by."""

    def site_of(self, name: str) -> str:
        """Where the node with that name on its certificate was admitted."""

    def etcd(self) -> Etcd: ...

    def know(self, workers: Iterable[Peer], plans: Iterable[Plan]) -> None:
        """The pool's workers, among which are its forwarders. We forward for the plans' stages unpaced."""

    def dial(
        self, address: str, name: str | None = None, *, datagrams: bool, **callbacks: Unpack[Callbacks]
    ) -> Redialer:
        """With `datagrams` it may use them, and can move. With the peer's `name`, any path opens it."""

    async def listen(self, on_frame: OnFrame, on_close: OnChange) -> Closable:
        """Raises UserError."""


class RealHost:
    """Implements `Host`. With no `etcd_urls`, etcd is reached through the gateways' control servers."""

    now_s = staticmethod(time.monotonic)

    def __init__(
        self,
        credentials: Credentials,
        etcd_urls: list[str],
        proxy: str | None = None,
        *,
        datagrams: bool = True,
        listen_at: tuple[str, int] | None = None,
        pool: str | None = None,
        switch: Switch | None = None,
    ) -> None:
        self.credentials = credentials
        self.removed, self.learn_removed = credentials.removed, credentials.removed.learn
        self._etcd_urls, self._proxy = etcd_urls, proxy
        self._datagrams, self._listen_at = datagrams, listen_at
        self._switch = switch or Switch(credentials, proxy)
        if datagrams:
            parity.load()
        self._route = f"/pools/{pool}/{EDITION}" if pool else ""  # By default, our machine's pool.

    def in_pool(self, pool: str, *, datagrams: bool) -> "RealHost":
        return RealHost(
            self.credentials,
            self._etcd_urls,
            self._proxy,
            datagrams=datagrams,
            pool=pool,
            switch=self._switch,
        )

    def site_of(self, name: str) -> str:
        return site_of(machine_of(name))

    def _control_server_urls(self) -> list[str]:
        return [url + self._route for url in self.credentials.control_server_urls()]

    def etcd(self) -> Etcd:
        connect = partial(Endpoint, ssl_context=self.credentials.control_server_context(), proxy=self._proxy)
        return Etcd(self._etcd_urls or self._control_server_urls, connect)

    def know(self, workers: Iterable[Peer], plans: Iterable[Plan]) -> None:
        nodes = in_order(Node(peer.name, peer.site, peer.address) for peer in workers)
        staged = {spec.worker.name for plan in plans for spec in plan.stages}
        self._switch.trunks.know(self._route, Pool(nodes, staged, self._datagrams))

    def dial(
        self, address: str, name: str | None = None, *, datagrams: bool, **callbacks: Unpack[Callbacks]
    ) -> Redialer:
        by_udp = datagrams and self._datagrams
        return self._switch.dial(address, name, datagrams=by_udp, is_movable=datagrams, **callbacks)

    async def listen(self, on_frame: OnFrame, on_close: OnChange) -> Closable:
        assert self._listen_at
        host, port = self._listen_at
        try:
            await self._switch.listen(host, port, on_frame, on_close)
        except OSError as error:
            raise UserError(
                f"cannot listen on port {port} ({error.strerror}): choose another --listen"
            ) from None
        return self._switch
