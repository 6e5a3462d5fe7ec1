"""What a gateway's machine runs besides its nodes: the control server, gossip and etcd."""

import asyncio
import hmac
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from functools import partial

from relay.agent.admin.pool_status import PoolStatus
from relay.agent.admin.routes import AdminApi
from relay.agent.control_server import ControlServer
from relay.agent.etcd.connection import EtcdConnection
from relay.agent.etcd.in_use import Chore, EtcdInUse, Persist
from relay.agent.etcd.member import EtcdMember
from relay.agent.etcd.tunnel import tunnel
from relay.agent.host.child import Child
from relay.agent.host.machine import GatewayPorts, HttpApi, Machine
from relay.agent.join.enrolment import note_gateways
from relay.agent.pools.cell_keeper import CellKeeper
from relay.agent.pools.lost_specs import LostSpecs
from relay.agent.pools.pool_controller import PoolController
from relay.agent.pools.vetting import Vetter
from relay.agent.readiness import Readiness
from relay.agent.roster import gossip
from relay.agent.roster.gossip import Gossiper
from relay.agent.specs.model_files import ModelFiles
from relay.agent.usage.accounts_child import AccountsChild
from relay.agent.usage.front_words import FrontWords
from relay.agent.usage.other_gateways import OtherGateways
from relay.agent.usage.own_front import FrontWord
from relay.agent.usage.rate_limiter import RateLimiter
from relay.agent.usage.statements import Statements
from relay.cluster.catching_up import CatchUp
from relay.cluster.duties import DutyTable
from relay.cluster.joining.client import ControlServers
from relay.cluster.joining.messages import Access, ClusterUpdate, SpecSource
from relay.cluster.joining.replica import Replica
from relay.cluster.protocols import EDITION
from relay.cluster.roster import Gateway, Roster, next_stamp
from relay.control.etcd.server import ENVIRONMENT
from relay.migrations.keys import stray_file_in
from relay.system.processes import LOOPBACK, Ports, ProcessGroup
from relay.system.terminal import Terminal
from relay.transport.certificates import Authority
from relay.transport.tcp import split_address

TWO_GATEWAYS = "With two gateways, mending a ring needs both. With a third, any one may be lost."
KEYS_MAY_BE_OLD = "The API stays closed until this gateway has caught up, since its keys may be old."

LEVEL_LOOK_S = 0.05
REFUSALS_TOLD_A_MINUTE = 20
MAX_REASON_CHARS = 400
MAX_MACHINES_NAMED = 50


class GatewayServices:
    """Implements the control server's `ControlServerOwner`."""

    def __init__(
        self,
        machine: Machine,
        api: HttpApi,
        model_files: ModelFiles,
        terminal: Terminal,
        group: ProcessGroup,
        own_word: Callable[[], FrontWord],
    ) -> None:
        self._machine, self._api, self._model_files, self._terminal = machine, api, model_files, terminal
        self._folder, self._name = machine.folder, machine.identity.name
        self._control_servers = ControlServers(self._folder.gateway, gossip.TIMEOUT_S)
        catching_up = CatchUp(self._name, is_new=machine.is_new, needs_company=self._needs_company())
        self.gossiper = Gossiper(
            self._folder, self._name, catching_up, self._control_servers, model_files, self._on_roster
        )
        others = OtherGateways(self._name, self._control_servers, lambda: self.gossiper)
        self.accounts = AccountsChild(self._folder, self.gossiper, group)
        self._fronts = FrontWords(self.gossiper, others, own_word)
        self.statements = Statements(self.gossiper, self.accounts, self._fronts)
        self._rate_limiter = RateLimiter(self.gossiper)
        self.ports = GatewayPorts(0, 0, 0)  # Known once it has begun.
        self._salt = hmac.digest(Authority.load(self._folder.node_authority).secret, b"salt", "sha256")
        self._refusals: dict[str, float] = {}  # When each was told.
        self._announced: Gateway | None = None
        self._outbid: set[str] = set()
        self._ports = Ports()
        self._proxy_port = machine.listeners.reserve(self._ports)
        self.etcd_url = f"https://{LOOPBACK}:{machine.listeners.reserve(self._ports)}"
        proxy = {"HTTPS_PROXY": f"http://{LOOPBACK}:{self._proxy_port}", "NO_PROXY": LOOPBACK}
        self.etcd = Child("etcd", group, self._folder.logs, ENVIRONMENT | proxy)
        self._duties = DutyTable(self.gossiper.roster)
        self._etcd_in_use = EtcdInUse(self._folder, self.gossiper, machine.identity.pin, self.etcd_url)
        self.pool_controller = PoolController(self.gossiper, self._etcd_in_use, model_files, terminal.say)
        self.lost_specs = LostSpecs(self._folder, self.gossiper, model_files)
        self._vetter = Vetter(self.gossiper, model_files, terminal.say)
        self._cell_keeper = CellKeeper(self.gossiper, self.pool_controller, terminal.say)
        self._readiness = Readiness(
            api.url(LOOPBACK), self.gossiper, self.etcd, self._etcd_in_use, terminal.say
        )

    @property
    def replicas(self) -> Mapping[str, Replica]:
        return self._model_files.replicas

    @property
    def _demands_keys(self) -> bool:
        return self.gossiper.demands_keys or self._api.options.api_keys is not None

    def update(self, machine: str) -> ClusterUpdate:
        roster = self.gossiper.roster
        if self._duties.roster is not roster:
            self._duties = DutyTable(roster)
        duties = self._duties.of(machine, self._sources(), is_synced=self.gossiper.is_level)
        problem = self.gossiper.problem or self._readiness.problem
        addresses, removed = roster.addresses_for(machine), sorted(roster.removed)
        return ClusterUpdate(addresses, removed, problem, duties, workers=len(roster.workers))

    def _sources(self) -> dict[str, SpecSource]:
        """This gateway, unless another has a later revision."""
        own = self.gossiper.roster.gateways[self._name].address
        sources = {id: SpecSource(each.spec.stamp, own) for id, each in self.replicas.items()}
        for address, theirs in self.gossiper.answering.items():
            for id, stamp in theirs.specs.items():
                if id not in sources or sources[id].stamp < stamp:
                    sources[id] = SpecSource(stamp, address)
        return sources

    def access(self) -> Access:
        gossiper, path = self.gossiper, stray_file_in(self._folder.path, self._api.options.api_keys)
        stray_file = str(path) if path else None
        longest = gossiper.roster.longest_context
        return Access(
            gossiper.problem,
            gossiper.demands_keys,
            longest,
            stray_file,
            salt=self._salt,
            rate_limiters=self._rate_limiter.addresses,
            removed=gossiper.roster.removed,
        )

    def on_refusal(self, caller: str, reason: str) -> None:
        """Any stranger can be refused, and can choose some of the reason's words."""
        now_s, told = time.monotonic(), f"Refused a machine at {caller}: {reason[:MAX_REASON_CHARS]}"
        self._refusals = {line: at_s for line, at_s in self._refusals.items() if at_s > now_s - 60}
        if told not in self._refusals and len(self._refusals) < REFUSALS_TOLD_A_MINUTE:
            self._refusals[told] = now_s
            self._terminal.say("".join(filter(str.isprintable, told)))

    async def begin(self, stack: AsyncExitStack, persist: Persist, pause: Callable[[], bool]) -> list[Chore]:
        """Start the control server. Returns what must then run for as long as `stack` is open.

        `pause` stops this gateway for a while, and says whether it has.
        """
        folder, listeners = self._folder, self._machine.listeners
        stack.enter_context(closing(self._control_servers))
        self._announce()
        if self._machine.is_new:
            self.statements.state_as_a_newcomer()
        with suppress(OSError):  # It holds, and is saved later.
            self.gossiper.merge(Roster(demands_keys=self._demands_keys, editions=frozenset({EDITION})))
        await self._vetter.look_at_records()
        peer_port = listeners.reserve(stack.enter_context(closing(self._ports)))
        pool_status = PoolStatus(self._api.url(LOOPBACK), self.gossiper, self._control_servers)
        admin = AdminApi(
            folder,
            self.gossiper,
            self._api.options.api_keys,
            self._etcd_in_use,
            self.pool_controller,
            self.accounts,
            self._rate_limiter.limiter,
            pause,
            self._fronts,
        )
        control_server = ControlServer(self, folder, self.gossiper, self._etcd_in_use, admin, pool_status)
        context = folder.control_server.server_context(clients=folder.worker.authority)
        await stack.enter_async_context(
            control_server.listening(listeners.bind, self.ports.control_server, context)
        )
        return [
            self.gossiper.run,
            self._rate_limiter.run,
            self.statements.run,
            self._readiness.watch,
            self.pool_controller.run,
            self._cell_keeper.run,
            self.lost_specs.run,
            self._vetter.run,
            control_server.long_polls.watch,
            folder.control_server.keep_fresh,
            partial(self._etcd_in_use.run, partial(self._own_member, peer_port), persist),
        ]

    async def catch_up_on_keys(self) -> None:
        """An old disk may hold a key that has been revoked."""
        if self._demands_keys and not self.gossiper.is_level:
            self._terminal.say(KEYS_MAY_BE_OLD)
            while not self.gossiper.is_level:  # noqa: ASYNC110
                await asyncio.sleep(LEVEL_LOOK_S)
            self._terminal.say("Opening the API")

    def _needs_company(self) -> bool:
        """Whether a gateway whose disk names no other must wait for a call, however long that takes.

        It could serve nothing meanwhile. If it has moved, gateways that it has forgotten cannot call it; and
        a client, unlike a machine, brings no word of what was deleted.
        """
        machine, gateways = self._machine, self._folder.roster.current_gateways
        if machine.is_new or not machine.expects_others or gateways.keys() - {self._name}:
            return False
        has_keys = (
            self._api.options.api_keys or self._folder.roster.demands_keys or self._folder.keys.has_had_any
        )
        hosts = [split_address(each.address)[0] for each in gateways.values()]
        return hosts != [machine.listeners.advertise] or bool(has_keys)

    def _announce(self) -> None:
        """Put this gateway on the roster, with last time's ports if they are free."""
        machine, before = self._machine, self.gossiper.roster.gateways.get(self._name)
        last = (before.address, before.peer_url, before.coordinator) if before else ("", "", "")
        last_ports = (split_address(each)[1] if each else None for each in last)
        self.ports = GatewayPorts(
            *(machine.listeners.claim(machine.worker_port + 1, last=each) for each in last_ports)
        )
        self._claim()

    def _claim(self) -> None:
        control_server, peer, coordinator = map(self._machine.address, self.ports)
        announcement = self.gossiper.roster.announcement(
            self._name,
            control_server,
            f"https://{peer}",
            time.time(),
            coordinator,
            has_worker=bool(self._machine.compute),
        )
        self._announced = announcement.gateways[self._name]
        try:
            self.gossiper.merge(announcement)
        except OSError:  # It holds, and is saved later. But our nodes only look where we last were.
            if self._folder.gateway.gateways()[:1] != [self._own_address()]:
                raise

    def _own_address(self) -> str:
        _, port = split_address(self.gossiper.roster.gateways[self._name].address)
        return self._machine.listeners.from_here(port)

    def _is_outranked(self, roster: Roster, ours: Gateway) -> bool:
        """By a record whose clock was ahead: an earlier life's, or that of our address's last holder.

        Each of those is outbid once, or two live gateways that advertise one address would never stop.
        """
        later = {
            name for name, each in roster.gateways.items() if each.address == ours.address and each > ours
        }
        is_new, self._outbid = bool(later - self._outbid), self._outbid | later
        return is_new or roster.gateways[self._name] > ours

    @asynccontextmanager
    async def _own_member(self, peer_port: int, connection: EtcdConnection) -> AsyncIterator[EtcdMember]:
        folder, bind = self._folder, self._machine.listeners.bind
        urls = self.etcd_url, f"https://{LOOPBACK}:{peer_port}"
        async with tunnel(folder.control_server, self.gossiper, bind, peer_port, self._proxy_port):
            yield EtcdMember(folder, self.gossiper, self._control_servers, connection, self.etcd, *urls)

    def _on_roster(self, before: Roster, roster: Roster) -> None:
        """Files come last. If they cannot be written, this is called again once the roster is saved."""
        if self._announced and self._is_outranked(roster, self._announced):
            self._claim()
            roster = self.gossiper.roster
        self._tell_of(sorted(roster.machines.keys() - before.machines.keys()), "joined")
        self._tell_of(sorted(roster.removed - before.removed), "been removed")
        if len(roster.current_gateways) == 2 != len(before.current_gateways):
            self._terminal.say(TWO_GATEWAYS)
        is_alone = not roster.current_gateways.keys() - {self._name}
        if roster.removed != before.removed and is_alone and not self.gossiper.is_level:
            # This disk is an old copy, so the only copy of etcd's still has those machines in their rings.
            self.gossiper.merge(Roster(etcd_stamp=next_stamp(roster.etcd_stamp, time.time())))
        others = (each for each in roster.addresses_for(self._name) if each in self.gossiper.others)
        addresses = [self._own_address(), *others]
        for credentials in self._machine.nodes_credentials:
            note_gateways(credentials, addresses)

    def _tell_of(self, machines: list[str], fate: str) -> None:
        """Printing holds up the control server, and one exchange may bring the whole of a large roster."""
        if len(machines) > MAX_MACHINES_NAMED:
            self._terminal.say(f"{len(machines):,} machines have {fate}")
        else:
            for name in machines:
                self._terminal.say(f"{name} has {fate}")
