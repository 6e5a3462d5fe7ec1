"""One machine's place in a cluster, and the command lines of the nodes that it runs."""

from dataclasses import dataclass

from relay.agent.network import Listeners
from relay.agent.state_folder import Identity, StateFolder
from relay.control.joining.replica import Replica
from relay.control.joining.roster import GATEWAY_SUFFIX
from relay.options import ApiOptions, ComputeOptions, arguments, flags
from relay.processes import RELAY
from relay.transport.tcp import join_address
from relay.transport.tls import Credentials


@dataclass(frozen=True, slots=True)
class HttpApi:
    options: ApiOptions
    port: int

    def url(self, host_for_everywhere: str) -> str:
        return self.options.url(self.port, host_for_everywhere)


@dataclass(frozen=True, slots=True)
class Machine:
    folder: StateFolder
    identity: Identity
    listeners: Listeners
    worker_port: int
    compute: ComputeOptions | None  # None if it runs no worker.
    api: HttpApi | None  # A gateway's machine has one.
    is_new: bool = False  # It has been admitted since this command began.
    expects_others: bool = False  # It is of no use without some other machine.

    @property
    def nodes_credentials(self) -> list[Credentials]:
        return [self.folder.worker, *([self.folder.gateway] if self.api else [])]

    def address(self, port: int) -> str:
        return join_address(self.listeners.advertise, port)

    def worker_command(self, replica: Replica, compute: ComputeOptions) -> list[str]:
        own = flags(
            name=self.identity.name,
            tls_dir=self.folder.worker.directory,
            kv_cache=self.folder.kv_cache,
            listen=join_address(self.listeners.bind, self.worker_port),
            advertise=self.address(self.worker_port),
        )
        return [*RELAY, "worker", *own, *arguments(compute), *self._common(replica)]

    def gateway_command(self, replica: Replica, api: HttpApi) -> list[str]:
        layout = replica.spec.layout
        own = flags(
            name=self.identity.name + GATEWAY_SUFFIX,
            tls_dir=self.folder.gateway.directory,
            port=api.port,
            advertise=api.url(self.listeners.advertise),
            stages=layout.stages,
            rings=layout.rings,
            sites=",".join(layout.sites),
        )
        return [*RELAY, "gateway", *own, *arguments(api.options), *self._common(replica)]

    def _common(self, replica: Replica) -> list[str]:
        spec = replica.spec
        files = {option: replica.path(name) for option, name in spec.file_options.items()}
        return flags(site=self.identity.site, replica=self.folder.replica, **spec.options, **files)
