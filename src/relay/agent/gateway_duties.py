"""What a gateway's machine does beyond running its nodes: the registrar, the roster and etcd."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing
from pathlib import Path

import httpx

from relay.agent import gossip
from relay.agent.child import Child
from relay.agent.enrolment import note_gateways
from relay.agent.etcd_door import EtcdDoor
from relay.agent.etcd_member import EtcdMember
from relay.agent.gossip import Gossiper
from relay.agent.machine import Api, Machine
from relay.agent.registrar import Registrar
from relay.control.etcd.server import ENVIRONMENT
from relay.control.joining.client import Registrars
from relay.control.joining.messages import News
from relay.control.joining.replica import Replica
from relay.control.joining.roster import Gateway, KeysFile, Roster, next_stamp
from relay.disk import Watched
from relay.gateway.errors import NOT_SERVING
from relay.gateway.keys import own_headers
from relay.processes import LOOPBACK, ProcessGroup
from relay.terminal import Terminal
from relay.transport.tcp import split_address

PROBE_S = 0.25
SETTLE_S = 0.5
PROBE_TIMEOUT_S = 5.0
# A gateway that believes itself alone may have an old disk. Any others call twice in this time.
LISTEN_FIRST_S = 3 * gossip.EVERY_S
PATIENCE_S = 3.0  # Before a member of etcd that is starting is reported as missing.


class GatewayDuties:
    """Implements the registrar's `Host`."""

    def __init__(
        self, machine: Machine, api: Api, replica: Callable[[], Replica], terminal: Terminal
    ) -> None:
        self._machine, self._api, self._replica, self._terminal = machine, api, replica, terminal
        self._folder, self._name = machine.folder, machine.identity.name
        self._registrars = Registrars(self._folder.gateway.registrar_context(), gossip.TIMEOUT_S)
        self.gossiper = Gossiper(self._folder, self._name, self._registrars, self._on_roster)
        self._problem: str | None = "the gateway is starting"
        self._has_run_before = self._name in self.gossiper.roster.gateways
        self.keys_to_share: Path = self._folder.api_keys

    @property
    def replica(self) -> Replica:
        return self._replica()

    def news(self) -> News:
        roster = self.gossiper.roster
        stamps = [(each.charter_stamp, address) for address, each in self.gossiper.answering.items()]
        stamp, address = max([(self.replica.charter.stamp, roster.gateways[self._name].address), *stamps])
        return News(roster.addresses, roster.removed_nodes, stamp, address, self._problem)

    def on_refusal(self, caller: str, reason: str) -> None:
        self._terminal.say(f"Refused a machine at {caller}: {reason}")

    @asynccontextmanager
    async def performed(self, group: ProcessGroup, tasks: asyncio.TaskGroup) -> AsyncIterator[str]:
        """Yields the registrar's address on this machine, once it is listening."""
        listeners = self._machine.listeners
        registrar_port, peer_port = self._claim_ports()
        own_url = f"https://{LOOPBACK}:{listeners.claim(peer_port + 1, LOOPBACK)}"
        async with AsyncExitStack() as stack:
            stack.enter_context(closing(self._registrars))
            outside = self.replica.charter.layout.etcd
            door = EtcdDoor(outside or [own_url], self._etcd_context(is_outside=bool(outside)))
            stack.push_async_callback(door.close)
            self._announce(registrar_port, peer_port)
            child = Child("etcd", group, self._folder.logs, ENVIRONMENT)
            member = EtcdMember(
                self._folder, self.gossiper, self._registrars, door, child, own_url, listeners.bind
            )
            registrar = Registrar(self, self._folder, self.gossiper, door, None if outside else member)
            context = self._folder.registrar.server_context(clients=self._folder.worker.authority)
            await stack.enter_async_context(registrar.listening(listeners.bind, registrar_port, context))
            chores = [self.gossiper.run(), self._watch(door, child), self._folder.registrar.keep_fresh()]
            chores += [
                self._share_keys(),
                self._folder.gateway.keep_fresh(),
                *([] if outside else [self._run_member(member)]),
            ]
            for chore in chores:
                stack.callback(tasks.create_task(chore).cancel)
            yield listeners.from_here(registrar_port)

    def _claim_ports(self) -> tuple[int, int]:
        """Those of last time if they are free, because tokens and the other machines remember them."""
        first, last = self._machine.worker_port + 1, self.gossiper.roster.gateways.get(self._name)
        wanted = (
            [split_address(each)[1] for each in (last.address, last.peer_url)] if last else [first, first]
        )
        registrar_port, peer_port = map(self._machine.listeners.claim, wanted)
        return registrar_port, peer_port

    def _announce(self, registrar_port: int, peer_port: int) -> None:
        last = max((each.stamp for each in self.gossiper.roster.gateways.values()), default=0)
        address, peer_url = (
            self._machine.address(registrar_port),
            f"https://{self._machine.address(peer_port)}",
        )
        self.gossiper.merge(
            Roster(gateways={self._name: Gateway(next_stamp(last, time.time()), address, peer_url)})
        )

    def _etcd_context(self, *, is_outside: bool) -> ssl.SSLContext:
        if not is_outside:
            return self._folder.registrar.client_context()
        credentials = self._folder.outside_etcd
        return credentials.client_context() if credentials.key.exists() else ssl.create_default_context()

    async def _run_member(self, member: EtcdMember) -> None:
        await asyncio.sleep(LISTEN_FIRST_S if self._has_run_before else 0)
        await member.run()

    def _on_roster(self, before: Roster, roster: Roster) -> None:
        own = self._machine.listeners.from_here(split_address(roster.gateways[self._name].address)[1])
        for credentials in (self._folder.worker, self._folder.gateway):
            note_gateways(credentials, [own, *self.gossiper.others])
        for name in sorted(roster.machines.keys() - before.machines.keys()):
            self._terminal.say(f"{name} has joined")
        for name in sorted(roster.removed - before.removed):
            self._terminal.say(f"{name} has been removed")
        if len(roster.current_gateways) == 2 != len(before.current_gateways):
            self._terminal.say(
                "With two gateways, mending a ring needs both. With a third, any one may be lost."
            )

    async def _watch(self, door: EtcdDoor, etcd: Child) -> None:
        began_s = time.monotonic()
        operator = own_headers(self._api.url(LOOPBACK))
        # The API's certificate names the host that its clients use, which we may not.
        async with httpx.AsyncClient(
            headers=operator, verify=False, timeout=PROBE_TIMEOUT_S, trust_env=False
        ) as http:
            while True:
                self.gossiper.charter_stamp = self.replica.charter.stamp
                problem = await _health(http, self._api.url(LOOPBACK))
                if problem and time.monotonic() - began_s > PATIENCE_S and not await door.has_quorum():
                    problem = self._why_no_quorum(etcd)
                self._problem = problem
                await asyncio.sleep(PROBE_S)

    async def _share_keys(self) -> None:
        """An edit on this machine reaches every gateway, so a key that is removed is removed everywhere."""
        keys, shared = Watched(self.keys_to_share, str), self.gossiper.roster.api_keys.text
        while True:
            seen = keys()
            await asyncio.sleep(SETTLE_S)
            if keys() == seen != shared:  # Twice the same, so not an edit that is half written.
                shared, last = seen, self.gossiper.roster.api_keys
                if seen != last.text:
                    # Writing it back to where it came from could undo the operator's next edit.
                    change = Roster(api_keys=KeysFile(next_stamp(last.stamp, time.time()), seen))
                    self.gossiper.merge(change, keys_are_on_disk=self.keys_to_share == self._folder.api_keys)

    def _why_no_quorum(self, etcd: Child) -> str:
        if outside := self.replica.charter.layout.etcd:
            return f"etcd at {','.join(outside)} does not answer; check it, and --etcd-tls-dir"
        gateways, answering = self.gossiper.roster.current_gateways, self.gossiper.answering
        silent = [
            name for name, each in gateways.items() if name != self._name and each.address not in answering
        ]
        if 2 * len(silent) >= len(gateways):
            return (
                f"too few gateways are up to agree on a ring. Start {' or '.join(silent)} again; "
                "or, for one that is gone for good, run `relay remove NODE`"
            )
        peers = ", ".join(each.peer_url.removeprefix("https://") for each in gateways.values())
        return (
            etcd.failure
            or f"the gateways are agreeing on the cluster's state, for which they must reach {peers}"
        )


async def _health(http: httpx.AsyncClient, url: str) -> str | None:
    """Why the gateway would not serve a request."""
    try:
        response = await http.get(f"{url}/health")
        return (
            None
            if response.is_success
            else str(response.json()["error"]["message"]).removeprefix(NOT_SERVING)
        )
    except (httpx.HTTPError, ValueError, LookupError):
        return "the gateway is starting"
