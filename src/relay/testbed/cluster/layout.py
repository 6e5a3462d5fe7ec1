"""Which processes make up a local cluster: their names, cities, ports and command lines.

These are the commands an operator would run on real machines, with `--proxy` pointing at the emulator.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import cycle, islice
from pathlib import Path
from typing import Literal

from relay.backend.cores import cores
from relay.options import ApiOptions, ServingOptions, arguments, flags
from relay.processes import LOOPBACK, RELAY, Ports
from relay.testbed.cluster.options import Options
from relay.testbed.emulator.network import Host
from relay.testbed.profile import Profile

MAX_THREADS = 8  # A step of the toy is too short for more to help.


@dataclass(frozen=True, slots=True)
class Places:
    """Where the processes run: all on loopback, or each in its city's network namespace."""

    sites: Sequence[str]
    wan: str | None = None  # Its name. None is loopback.

    def address(self, site: str) -> str:
        return f"10.201.0.{self.sites.index(site) + 1}" if self.wan else LOOPBACK

    def namespace(self, site: str) -> str:
        return f"{self.wan}-{site}"

    def inside(self, site: str, command: Sequence[str]) -> list[str]:
        """`ip` replaces itself with the command, so signals reach the right process."""
        return ["ip", "netns", "exec", self.namespace(site), *command] if self.wan else list(command)


@dataclass(frozen=True, slots=True)
class Node:
    name: str
    kind: Literal["worker", "gateway"]
    site: str
    address: str
    port: int
    proxy_port: int

    @property
    def host(self) -> Host:
        address = f"{self.address}:{self.port}" if self.kind == "worker" else None
        return Host(self.name, self.site, address, self.proxy_port)


class Layout:
    def __init__(self, options: Options, profile: Profile, stages: int, port: int, ports: Ports) -> None:
        self.options = options
        self.profile = profile
        self.stages = stages
        self.sites = profile.sites[:stages]
        self.places = Places(profile.sites, options.wan)
        gateway_ports = [port, *(ports.reserve() for _ in range(options.gateways - 1))]
        self.gateways = [
            Node(f"gateway-{number}", "gateway", self.sites[0], LOOPBACK, gateway_port, ports.reserve())
            for number, gateway_port in enumerate(gateway_ports, start=1)
        ]
        stages_at = Counter(islice(cycle(self.sites), stages))
        per_stage = options.rings * (2 if options.standby else 1)
        self.workers = [
            Node(
                f"{site}-{number + 1}",
                "worker",
                site,
                self.places.address(site),
                ports.reserve(),
                ports.reserve(),
            )
            for site in self.sites
            for number in range(stages_at[site] * per_stage + options.spares)
        ]

    @property
    def nodes(self) -> list[Node]:
        return [*self.gateways, *self.workers]

    def threads(self, site: str) -> int:
        """Spares are idle, so the stages share the cores, with two shares for the gateway and the emulator.

        The first stage drafts too, and takes half as many again.
        """
        share = cores() // (self.options.rings * (1 + self.options.standby) * self.stages + 2)
        share += (share + 1) // 2 if site == self.sites[0] and share > 2 else 0
        return self.options.threads or max(1, min(MAX_THREADS, share))

    def url(self, gateway: Node) -> str:
        return self.options.url(gateway.port, "::1" if ":" in self.options.host else LOOPBACK)

    def command(self, node: Node, etcd: Sequence[str], tls_dir: Path) -> list[str]:
        common = flags(
            name=node.name,
            site=node.site,
            etcd=",".join(etcd),
            tls_dir=tls_dir,
            proxy=None if self.options.wan else f"{LOOPBACK}:{node.proxy_port}",
            model=self.options.model,
        )
        own = self._worker_flags(node) if node.kind == "worker" else self._gateway_flags(node)
        command = [*RELAY, node.kind, *common, *arguments(self.options, ServingOptions), *own]
        return self.places.inside(node.site, command)

    def _worker_flags(self, node: Node) -> list[str]:
        return flags(
            listen=node.host.address,
            layer_step_ms=self.profile.layer_step_ms,
            layer_row_us=self.profile.layer_row_us,
            threads=self.threads(node.site),
        )

    def _gateway_flags(self, node: Node) -> list[str]:
        rings = flags(stages=self.stages, rings=self.options.rings, sites=",".join(self.sites))
        return [
            *flags(port=node.port, emulated=self.profile.summary),
            *rings,
            *arguments(self.options, ApiOptions),
        ]
