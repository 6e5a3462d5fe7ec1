"""Builds the namespaces and their carriers, and changes the conditions between them.

with packet_cluster(Options(profile="lossy")) as (cluster, wan):
    wan.set("perth", "brisbane", loss_percent=100)  # A one-way cut.
"""

import fcntl
import itertools
import os
import secrets
import shutil
import struct
import subprocess
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext
from dataclasses import replace

from relay.errors import UserError
from relay.system.processes import PYTHON, Ports, cleaned_up_by, temporary_folder
from relay.testbed.cluster.layout import Places
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.profile import Profile, load_profile
from relay.testbed.wan.carrier import LineConditions, LineTable

_TUNSETIFF, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


class Wan:
    def __init__(self, places: Places, table: LineTable) -> None:
        self.places, self._table = places, table

    def set(self, source: str | None = None, target: str | None = None, **changes: float) -> None:
        """Change fields of `LineConditions`, from one city to another. None is every city."""
        sites = self.places.sites
        sources, targets = ([sites.index(end)] if end else range(len(sites)) for end in (source, target))
        self._table.set(sources, targets, **changes)

    def entered(self, site: str) -> AbstractContextManager[None]:
        return self.places.entered(site)


@contextmanager
def running_wan(profile: Profile) -> Iterator[Wan]:
    if os.geteuid() != 0 or not shutil.which("ip"):
        raise UserError("a network of real packets needs root, and iproute2's `ip`")
    with ExitStack() as stack:
        path = stack.enter_context(temporary_folder("-wan")) / "conditions"
        wan = Wan(Places(profile.sites, f"relay{secrets.token_hex(3)}"), LineTable(path, len(profile.sites)))
        alike = {name: getattr(profile, name) for name in LineConditions._fields if name != "delay_ms"}
        for source, target in itertools.product(profile.sites, repeat=2):
            wan.set(source, target, delay_ms=profile.delay_ms(source, target), **alike)
        devices = [_open_city(wan, site, stack) for site in profile.sites]
        for city in range(len(devices)):
            command = [*PYTHON, "-m", "relay.testbed.wan.carrier", *map(str, (path, city, *devices))]
            carrier = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=devices, process_group=0)
            stack.enter_context(carrier)
        yield wan


@contextmanager
def packet_cluster(options: Options) -> Iterator[tuple[LocalCluster, Wan]]:
    """`local_cluster` on real packets. Meanwhile this thread is in the first city, where the gateways are."""
    profile = load_profile(options.profile)
    with (
        closing(Ports()) as ports,
        # Reserved out here, since it names the cluster's sockets on disk, which all namespaces share.
        nullcontext(options.port or ports.reserve()) as port,
        running_wan(profile) as wan,
        wan.entered(profile.sites[0]),
        local_cluster(replace(options, port=port, wan=wan.places.wan)) as cluster,
    ):
        yield cluster, wan


def _open_city(wan: Wan, site: str, stack: ExitStack) -> int:
    """Returns the descriptor of the city's only way out."""
    namespace = wan.places.namespace(site)
    stack.enter_context(cleaned_up_by("ip", "netns", "delete", namespace))
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    with wan.entered(site):
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        stack.callback(os.close, device)
        fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"wan0", _TUN_WITHOUT_HEADER))
    address = f"address add {wan.places.address(site)}/24 dev wan0"
    for words in ("link set lo up", address, "link set wan0 txqueuelen 10000 up"):
        subprocess.run(["ip", "-n", namespace, *words.split()], check=True)
    return device
