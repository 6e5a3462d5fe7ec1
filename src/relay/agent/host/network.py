"""Which address and ports a machine offers to the others."""

import errno
import re
import socket
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any

import psutil

from relay.errors import UserError
from relay.options import EVERY_ADDRESS
from relay.system.processes import LOOPBACK, POLL_S, Ports
from relay.transport.tcp import is_loopback, join_address, listen_on, split_address

MAX_PORTS_TRIED = 500
RELEASE_S = 1.5  # After a quick restart, our own last processes may still be dying.
MOVED_AFTER_S = 30.0  # With another address for this long, a machine has moved.
# Reserved for examples, so a default route is the one that leads there.
ANYWHERE = "192.0.2.1", "2001:db8::1"


def own_host(*towards: str) -> str:
    """The address that packets to the first of these within reach leave from, or else any but loopback's."""
    for family, target in (each for host in towards or ANYWHERE for each in _addresses_of(host)):
        with suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as sock:
            sock.connect(target)  # Sends nothing.
            if not _is_of_one_link(host := str(sock.getsockname()[0])):
                return host
    addresses = [each for interface in psutil.net_if_addrs().values() for each in interface]
    families = socket.AF_INET, socket.AF_INET6
    hosts = (each.address for family in families for each in addresses if each.family == family)
    return next((host for host in hosts if not is_loopback(host) and not _is_of_one_link(host)), LOOPBACK)


def _addresses_of(host: str) -> list[tuple[socket.AddressFamily, tuple[Any, ...]]]:
    try:
        return [(each[0], each[4]) for each in socket.getaddrinfo(host, 1, type=socket.SOCK_DGRAM)]
    except (OSError, UnicodeError):
        return []


def _is_of_one_link(host: str) -> bool:
    return host.startswith("fe80:")


def _everywhere_for(host: str) -> str:
    """IPv6's takes callers of both kinds."""
    has_ipv6 = any(family == socket.AF_INET6 for family, _ in _addresses_of(host))
    return "::" if has_ipv6 and socket.has_dualstack_ipv6() else "0.0.0.0"


def host_once_up(
    last: str, find: Callable[[], str], on_wait: Callable[[str], None], *, is_needed: bool = True
) -> str:
    """After a power cut the network may be later than the machine, which meanwhile finds another address."""
    deadline_s = time.monotonic() + MOVED_AFTER_S
    while (found := find()) != last and not is_loopback(last):
        if not (is_needed and is_loopback(found)) and time.monotonic() > deadline_s:
            break
        on_wait(f"Waiting for this machine's address, {last}, to come back; --advertise gives another")
        time.sleep(POLL_S)
    return found


def overlay_hosts() -> dict[str, str]:
    """This machine's addresses in WireGuard, Tailscale and their like, each with its interface."""
    links = psutil.net_if_stats()
    return {
        each.address: name
        for name, addresses in psutil.net_if_addrs().items()
        for each in addresses
        if each.family == socket.AF_INET and name in links and "pointopoint" in links[name].flags
    }


def own_site() -> str:
    """What a machine's site is called when nobody has said."""
    return re.sub(r"[^A-Za-z0-9]+", "-", socket.gethostname().partition(".")[0]).strip("-")[:32] or "site"


def _host_and_port(advertise: str) -> tuple[str, int | None]:
    host, port = advertise.strip("[]"), None
    with suppress(ValueError):
        if advertise.count(":") == 1 or "]:" in advertise:
            host, port = "", 0
            host, port = split_address(advertise)
    if port == 0 or host in ("", *EVERY_ADDRESS):
        raise UserError("--advertise takes the HOST or HOST:PORT that others reach this machine by")
    return host, port


class Listeners:
    """Finds free ports, and keeps other agents on this host from finding the same before they are bound."""

    def __init__(self, advertise: str, stack: ExitStack, *, is_gateway: bool = True) -> None:
        self._stack, self._is_gateway = stack, is_gateway
        self._kept: set[int] = set()  # Held, until a claim asks for them by number.
        self.offer(advertise)

    def offer(self, advertise: str) -> None:
        self.advertise, self._outer_port = _host_and_port(advertise)
        if self._outer_port and self._is_gateway:
            raise UserError(
                "a gateway's four ports must keep their numbers through NAT; "
                "give --advertise with no port, and choose the first with --node-port"
            )
        # Behind a NAT the advertised address is not one of ours, so it cannot be the one that we bind.
        host = self.advertise
        self.bind = host.replace("localhost", LOOPBACK) if is_loopback(host) else _everywhere_for(host)

    def from_outside(self, worker_port: int) -> str:
        return join_address(self.advertise, self._outer_port or worker_port)

    def from_here(self, port: int) -> str:
        """How this machine reaches itself, which may not be as others do."""
        return join_address(LOOPBACK if self.bind in EVERY_ADDRESS else self.bind, port)

    def keep(self, port: int, host: str | None = None) -> bool:
        """Hold a port of last time's for its own claim, so that no earlier one finds it. False if taken."""
        deadline_s = time.monotonic() + RELEASE_S
        while port not in self._kept and time.monotonic() < deadline_s:
            try:
                self.hold(port, host or self.bind)
                self._kept.add(port)
            except OSError:
                time.sleep(POLL_S)
        return port in self._kept

    def claim(self, first_port: int, host: str | None = None, *, last: int | None = None) -> int:
        """Claim the port `last`, which others may remember, or else the first free one from `first_port`."""
        if last and self.keep(last, host):
            self._kept.remove(last)
            return last
        for port in range(first_port, min(first_port + MAX_PORTS_TRIED, 2**16)):
            with suppress(OSError):
                self.hold(port, host or self.bind)
                return port
        raise UserError(f"no port from {first_port} on is free; choose another --node-port")

    def reserve(self, ports: Ports) -> int:
        """One of those that no claim has, or will get. A claim alone would not keep `ports` from it."""
        while True:
            try:
                self.hold(port := ports.reserve(), LOOPBACK)
                return port
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise

    def hold(self, port: int, host: str) -> None:
        """Raises OSError if it is taken."""
        with ExitStack() as trial:
            if sys.platform == "linux":  # A name that vanishes with us, in this network namespace alone.
                trial.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0relay-port-{port}")
            listen_on(host, port).close()
            self._stack.push(trial.pop_all())
