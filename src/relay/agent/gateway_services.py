"""What a gateway's machine runs besides its nodes: the registrar, gossip, etcd and the sharing of keys."""

import asyncio
import ssl
import time
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack, closing
from functools import partial
from pathlib import Path

from relay.agent import gossip
from relay.agent.child import Child
from relay.agent.enrolment import note_gateways
from relay.agent.etcd_connection import EtcdConnection
from relay.agent.etcd_member import EtcdMember
from relay.agent.etcd_tunnel import tunnel
from relay.agent.gossip import Gossiper
from relay.agent.machine import HttpApi, Machine
from relay.agent.model_files import ModelFiles
from relay.agent.readiness import Readiness
from relay.agent.registrar import Registrar
from relay.agent.state_folder import StateFolder
from relay.control.etcd.server import ENVIRONMENT
from relay.control.joining.client import Registrars
from relay.control.joining.messages import News
from relay.control.joining.replica import Replica
from relay.control.joining.roster import Gateway, KeysFile, Roster, next_stamp
from relay.disk import Watched
from relay.processes import LOOPBACK, Ports, ProcessGroup
from relay.terminal import Terminal
from relay.transport.tcp import split_address

TWO_GATEWAYS = "With two gateways, mending a ring needs both. With a third, any one may be lost."
KEYS_MAY_BE_OLD = (
    "The API stays closed until another gateway answers, since the keys on this disk may be old. "
    "Start one; or, if all are gone for good, run `relay remove NODE` here for each."
)

Chore = Callable[[], Coroutine[None, None, None]]
SETTLE_S = 0.5


class GatewayServices:
    """Implements the registrar's `RegistrarOwner`."""

    def __init__(
        self,
        machine: Machine,
        api: HttpApi,
        model_files: ModelFiles,
        terminal: Terminal,
        group: ProcessGroup,
    ) -> None:
        self._machine, self._api, self._model_files, self._terminal = machine, api, model_files, terminal
        self._folder, self._name = machine.folder, machine.identity.name
        self._registrars = Registrars(self._folder.gateway, gossip.TIMEOUT_S)
        self.gossiper = Gossiper(self._folder, self._name, self._registrars, model_files, self._on_roster)
        self._last_refusal = "", ""
        self._ports = Ports()
        self._proxy_port, self.etcd_url = self._ports.reserve(), f"https://{LOOPBACK}:{self._ports.reserve()}"
        proxy = {"HTTPS_PROXY": f"http://{LOOPBACK}:{self._proxy_port}", "NO_PROXY": LOOPBACK}
        self.etcd = Child("etcd", group, self._folder.logs, ENVIRONMENT | proxy)
        self._outside_etcd = model_files.replica.spec.layout.etcd
        self._readiness = Readiness(
            api.url(LOOPBACK), self.gossiper, self.etcd, self._outside_etcd, terminal.say
        )

    @property
    def replica(self) -> Replica:
        return self._model_files.replica

    def news(self, machine: str) -> News:
        roster = self.gossiper.roster
        stamps = [(each.spec_stamp, address) for address, each in self.gossiper.answering.items()]
        stamp, address = max([(self.replica.spec.stamp, roster.gateways[self._name].address), *stamps])
        return News(
            roster.addresses_for(machine), roster.removed_nodes, stamp, address, self._readiness.problem
        )

    def on_refusal(self, caller: str, reason: str) -> None:
        if (caller, reason) != self._last_refusal:  # Or any stranger could fill the log.
            self._last_refusal = caller, reason
            self._terminal.say(f"Refused a machine at {caller}: {reason}")

    async def begin(self, stack: AsyncExitStack) -> list[Chore]:
        """Start the registrar. Returns what must then run for as long as `stack` is open."""
        folder, listeners = self._folder, self._machine.listeners
        stack.enter_context(closing(self._registrars))
        is_new = self._name not in self.gossiper.roster.gateways
        registrar_port = self._announce()
        peer_port = stack.enter_context(closing(self._ports)).reserve()
        connection = EtcdConnection(self._outside_etcd or [self.etcd_url], self._etcd_context())
        stack.push_async_callback(connection.close)
        member = None
        if not self._outside_etcd:
            urls = self.etcd_url, f"https://{LOOPBACK}:{peer_port}"
            member = EtcdMember(folder, self.gossiper, self._registrars, connection, self.etcd, *urls)
            await stack.enter_async_context(
                tunnel(folder.registrar, self.gossiper, listeners.bind, peer_port, self._proxy_port)
            )
        registrar = Registrar(self, folder, self.gossiper, connection, member)
        context = folder.registrar.server_context(clients=folder.worker.authority)
        await stack.enter_async_context(registrar.listening(listeners.bind, registrar_port, context))
        return [
            self.gossiper.run,
            partial(self._readiness.watch, connection),
            partial(share_keys, self._api.keys_to_share or folder.api_keys, folder, self.gossiper),
            folder.registrar.keep_fresh,
            *([partial(member.run, is_new=is_new)] if member else []),
        ]

    async def catch_up_on_keys(self) -> None:
        """Wait for another gateway's API keys, since an old disk may hold a key that has been deleted."""
        takes_shared_keys = self._api.options.api_keys == self._folder.api_keys
        if takes_shared_keys and self.gossiper.others and not self.gossiper.has_compared.is_set():
            self._terminal.say(KEYS_MAY_BE_OLD)
            await self.gossiper.has_compared.wait()
            self._terminal.say("Opening the API")

    def _announce(self) -> int:
        """Put this gateway on the roster. Returns the registrar's port: last time's, if that is free."""
        machine, gateways = self._machine, self.gossiper.roster.gateways
        before = gateways.get(self._name)
        last = [split_address(each)[1] for each in (before.address, before.peer_url)] if before else [0, 0]
        registrar_port, peer_port = (
            machine.listeners.claim(machine.worker_port + 1, last=port) for port in last
        )
        stamp = next_stamp(max((each.stamp for each in gateways.values()), default=0), time.time())
        ours = Gateway(stamp, machine.address(registrar_port), f"https://{machine.address(peer_port)}")
        self.gossiper.merge(Roster(gateways={self._name: ours}))
        return registrar_port

    def _etcd_context(self) -> ssl.SSLContext:
        credentials = self._folder.outside_etcd if self._outside_etcd else self._folder.registrar
        return credentials.client_context() if credentials.key.exists() else ssl.create_default_context()

    def _on_roster(self, before: Roster, roster: Roster) -> None:
        _, port = split_address(roster.gateways[self._name].address)
        others = (each for each in roster.addresses_for(self._name) if each in self.gossiper.others)
        addresses = [self._machine.listeners.from_here(port), *others]
        for credentials in self._machine.nodes_credentials:
            note_gateways(credentials, addresses)
        for name in sorted(roster.machines.keys() - before.machines.keys()):
            self._terminal.say(f"{name} has joined")
        for name in sorted(roster.removed - before.removed):
            self._terminal.say(f"{name} has been removed")
        if len(roster.current_gateways) == 2 != len(before.current_gateways):
            self._terminal.say(TWO_GATEWAYS)


async def share_keys(path: Path, folder: StateFolder, gossiper: Gossiper) -> None:
    """Watch the API keys in `path`, and gossip each edit to the other gateways. Never returns."""
    keys, shared = Watched(path, str), gossiper.roster.api_keys.text
    while True:
        seen = keys()
        await asyncio.sleep(SETTLE_S)
        if keys() == seen != shared:  # Twice the same, so not an edit that is half written.
            shared, last = seen, gossiper.roster.api_keys
            if seen != last.text:
                change = Roster(api_keys=KeysFile(next_stamp(last.stamp, time.time()), seen))
                # Writing it back to where it came from could undo the operator's next edit.
                gossiper.merge(change, keys_are_on_disk=path == folder.api_keys)
