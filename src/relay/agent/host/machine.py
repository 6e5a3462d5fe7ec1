"""One machine's place in a cluster, and the command lines of the nodes that it runs."""

import sys
from dataclasses import dataclass, replace
from typing import NamedTuple

from relay.agent.host.network import Listeners
from relay.agent.host.state_folder import Identity, StateFolder
from relay.backend.cores import cores
from relay.cluster.joining.replica import Replica
from relay.cluster.roster import FRONT_SUFFIX, GATEWAY_SUFFIX
from relay.options import MAX_DEFAULT_FRONTS, ApiOptions, ComputeOptions, arguments, flags
from relay.system.processes import RELAY
from relay.transport.tcp import join_address
from relay.transport.tls import Credentials


@dataclass(frozen=True, slots=True)
class HttpApi:
    options: ApiOptions
    port: int

    def url(self, host_for_everywhere: str) -> str:
        return self.options.url(self.port, host_for_everywhere)


class GatewayPorts(NamedTuple):
    control_server: int
    etcd_peer: int
    coordinator: int


@dataclass(frozen=True, slots=True)
class Machine:
    folder: StateFolder
    identity: Identity
    listeners: Listeners
    worker_port: int
    compute: ComputeOptions | None  # None if it runs no worker.
    api: HttpApi | None  # A gateway's machine has one, and so has a front's.
    is_new: bool = False  # It has been admitted since this command began.
    expects_others: bool = False  # It is of no use without some other machine.

    @property
    def nodes_credentials(self) -> list[Credentials]:
        return [
            self.folder.worker,
            *([self.folder.gateway, self.folder.front] if self.identity.is_gateway else []),
        ]

    @property
    def fronts_credentials(self) -> Credentials:
        return self.folder.front if self.identity.is_gateway else self.folder.worker

    def address(self, port: int) -> str:
        return join_address(self.listeners.advertise, port)

    def worker_command(self, pool: str, replica: Replica, compute: ComputeOptions) -> list[str]:
        own = flags(
            name=self.identity.name,
            tls_dir=self.folder.worker.directory,
            pool=pool,
            kv_cache=self.folder.kv_cache,
            listen=join_address(self.listeners.bind, self.worker_port),
            advertise=self.listeners.from_outside(self.worker_port),
        )
        return [*RELAY, "worker", *own, *arguments(compute), *self._common, *self._serving(replica)]

    def gateway_command(self, api: HttpApi, ports: GatewayPorts) -> list[str]:
        own = flags(
            name=self.identity.name + GATEWAY_SUFFIX,
            tls_dir=self.folder.gateway.directory,
            agent=self.listeners.from_here(ports.control_server),
            accounts_dir=self.folder.accounts,
            plans_file=self.folder.plans,
            listen=join_address(self.listeners.bind, ports.coordinator),
            port=api.port,
            advertise=api.url(self.listeners.advertise),
        )
        return [*RELAY, "gateway", *own, *arguments(api.options), *self._common]

    def front_command(self, api: HttpApi, ports: GatewayPorts | None) -> list[str]:
        own = flags(
            name=self.identity.name + FRONT_SUFFIX,
            tls_dir=self.fronts_credentials.directory,
            port=api.port,
            advertise=api.url(self.listeners.advertise),
            coordinator=self.listeners.from_here(ports.coordinator) if ports else None,
        )
        options = replace(api.options, front_processes=self._front_processes(api.options.front_processes))
        return [*RELAY, "front", *own, *arguments(options), *self._common]

    def _front_processes(self, asked: int | None) -> int:
        if sys.platform != "linux":  # No other kernel deals a port's connections out.
            return 1
        free_cores = 1 if self.compute else cores() - self.identity.is_gateway
        return asked or min(max(free_cores, 1), MAX_DEFAULT_FRONTS)

    @property
    def _common(self) -> list[str]:
        return flags(site=self.identity.site, node_config=self.folder.node_config.path)

    def _serving(self, replica: Replica) -> list[str]:
        return [*flags(replica=self.folder.record_of(replica.spec.id)), *arguments(replica.serving)]
