"""Which machines make up a local cluster: their names, cities and threads."""

import ctypes
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import cycle, islice
from pathlib import Path

from relay.backend.cores import cores
from relay.options import MAX_DEFAULT_THREADS, ComputeOptions
from relay.system.processes import LOOPBACK
from relay.testbed.cluster.options import Options
from relay.testbed.profile import Profile


@dataclass(frozen=True, slots=True)
class Places:
    """Where the machines are: all on loopback, or each in its city's network namespace."""

    sites: Sequence[str]
    wan: str | None = None  # Its name. None is loopback.

    def address(self, site: str) -> str:
        return f"10.201.0.{self.sites.index(site) + 1}" if self.wan else LOOPBACK

    def namespace(self, site: str) -> str:
        return f"{self.wan}-{site}"

    @contextmanager
    def entered(self, site: str) -> Iterator[None]:
        """Sockets that this thread opens meanwhile, and what it starts, are in that city."""
        setns = ctypes.CDLL(None, use_errno=True).setns
        there = Path("/run/netns", self.namespace(site))
        with Path("/proc/thread-self/ns/net").open() as home, there.open() as away:
            if setns(away.fileno(), 0):
                raise OSError(ctypes.get_errno(), f"cannot enter {site}")
            try:
                yield
            finally:
                setns(home.fileno(), 0)


@dataclass(frozen=True, slots=True)
class Role:
    """What one machine is to run."""

    name: str
    site: str
    compute: ComputeOptions | None
    is_gateway: bool


def roles(options: Options, profile: Profile, stages: int) -> Iterator[Role]:
    """The first is that of `relay serve`. The first city's first machines are the gateways too."""
    sites, copies = profile.sites[:stages], options.rings * (1 + options.standby)
    # Spares are idle, so the stages share the cores, with two shares for the gateway and the emulator.
    share = cores() // (copies * stages + 2)
    for site, count in Counter(islice(cycle(sites), stages)).items():
        is_first = site == sites[0]
        drafting = (share + 1) // 2 if is_first and share > 2 else 0  # It takes half as many again.
        compute = ComputeOptions(
            threads=options.threads or max(1, min(MAX_DEFAULT_THREADS, share + drafting)),
            layer_step_ms=profile.layer_step_ms,
            layer_row_us=profile.layer_row_us,
        )
        workers, gateways = count * copies + options.spares, options.gateways * is_first
        for number in range(1, max(workers, gateways) + 1):
            yield Role(f"{site}-{number}", site, compute if number <= workers else None, number <= gateways)
        if 0 < sites.index(site) <= options.distant_gateways:
            yield Role(f"{site}-{workers + 1}", site, None, is_gateway=True)
