"""This machine's member of etcd, which no operator has to think about. `rules` says what it does."""

import asyncio
import hashlib
import shutil
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from relay.agent.etcd.connection import EtcdConnection
from relay.agent.etcd.rules import STUCK_S, EtcdRules, Situation, Step
from relay.agent.etcd.tunnel import inner_url
from relay.agent.host.child import Child
from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.etcd_seats import SEATS
from relay.agent.roster.gossip import Gossiper
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.joining.messages import EtcdRejoin, EtcdState
from relay.cluster.roster import Roster
from relay.control.etcd.bodies import EtcdError
from relay.control.etcd.server import State, member_command
from relay.control.stopwatch import Stopwatch
from relay.system.disk import remove_digests

TICK_S = 0.25
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
ROOM_BYTES = 150 * 10**6  # A member sets aside two files of 64 MB for its log.


def _free_bytes(folder: Path) -> int:
    """Raises OSError if nothing can be written there."""
    folder.mkdir(mode=0o700, exist_ok=True)
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(b"room")
    return shutil.disk_usage(folder).free


def boot_id() -> str:
    """It changes whenever writes that were never synced may have been lost."""
    with suppress(OSError):
        if found := BOOT_ID.read_text().strip():  # A container may mask it with an empty file.
            return found
    return str(psutil.boot_time())


def place_for_etcd(folder: StateFolder) -> Path:
    """In memory if only that has room. What a reboot then leaves is an empty disk. Raises OSError."""
    with suppress(OSError):
        if _free_bytes(folder.etcd) >= ROOM_BYTES:
            return folder.etcd
    with suppress(OSError):
        if _free_bytes(in_memory := folder.overflow.open() / folder.etcd.name) >= ROOM_BYTES:
            return in_memory
    _free_bytes(folder.etcd)  # A little room may do.
    return folder.etcd


class EtcdMember:
    def __init__(
        self,
        folder: StateFolder,
        gossiper: Gossiper,
        control_servers: ControlServers,
        connection: EtcdConnection,
        child: Child,
        url: str,
        listen_url: str,
    ) -> None:
        self._folder, self._gossiper, self._control_servers = folder, gossiper, control_servers
        self._connection, self._child, self._url, self._listen_url = connection, child, url, listen_url
        self._name = gossiper.name
        self._peer_url = inner_url(gossiper.roster.gateways[self._name].peer_url)
        self._rules, self._place = EtcdRules(self._name), folder.etcd
        self._boot = boot_id()
        self._running: EtcdState | None = None
        self._learners = Stopwatch[str]()  # By id.
        self._readmitting = asyncio.Lock()

    @property
    def _disk(self) -> Path:
        """A disk is of no use to a later etcd, at another address, or after a reboot: none is synced."""
        use = f"{self._token} {self._peer_url} {self._boot}"
        return self._place / hashlib.sha256(use.encode()).hexdigest()[:16]

    @property
    def _token(self) -> str:
        return f"relay-{self._gossiper.roster.etcd_stamp}"

    @property
    def deputies(self) -> list[str]:
        """Among more gateways than seats, while our member is not open: the addresses of those that are."""
        if not self._rules.are_seats_scarce or self._gossiper.etcd.has_quorum:
            return []
        return [self._gossiper.roster.gateways[name].address for name in self._rules.with_quorum]

    def check_open(self) -> None:
        """Raises EtcdError, unless ours is certainly the cluster's only etcd."""
        if not (self._running and self._rules.is_open(time.monotonic())):
            raise EtcdError("this gateway's member of etcd is not running, or is cut off from most gateways")

    async def run(self) -> None:
        """For ever."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._tend_members())
            while True:
                stamp, disk = self._gossiper.roster.etcd_stamp, self._disk
                command = await self._prepare(self._decide())
                if command and disk.name == self._disk.name:
                    await self._run_until_stopped(command, stamp)
                await asyncio.sleep(TICK_S)

    async def _run_until_stopped(self, command: list[str], stamp: int) -> None:
        self._running = EtcdState(stamp)
        try:
            async with asyncio.TaskGroup() as group:
                child = group.create_task(self._child.run(command))
                while not child.done() and (step := self._decide()) != "stop":
                    await self._prepare(step)
                    await asyncio.sleep(TICK_S)
                child.cancel()
        finally:
            self._running = None
            self._gossiper.etcd = EtcdState(stamp)

    def _decide(self) -> Step:
        """What the others are told follows from the same look, so our stamp is a promise that is kept."""
        roster, theirs, now_s = self._gossiper.roster, self._gossiper.etcd_states, time.monotonic()
        gateways = roster.current_gateways
        # A look can fail for want of descriptors, which must not end a member that runs.
        has_disk = self._running is not None or any(self._disk.glob("member/wal/*.wal"))
        names, is_level = sorted({*gateways, self._name}), self._gossiper.is_level
        seen = Situation(names, theirs, roster.etcd_stamp, self._running, has_disk, is_level)
        step = self._rules.decide(seen, now_s)
        self._gossiper.etcd = self._rules.word(now_s)
        self._gossiper.has_a_member = has_disk
        return step

    async def _prepare(self, step: Step) -> list[str] | None:
        """Returns the command, if the step is to start our member."""
        match step:
            case "propose":
                with suppress(OSError):  # It holds, and is saved later.
                    self._gossiper.merge(Roster(etcd_stamp=self._rules.propose(time.time())))
            case "found":
                self._empty_disk()
                return self._command([f"{self._name}={self._peer_url}"], "new")
            case "resume":
                return self._command([f"{self._name}={self._peer_url}"], "existing")
            case "join":
                return await self._join_as_learner(self._rules.with_quorum[0])
            case "forget":
                remove_digests(self._place)
        return None

    def _empty_disk(self) -> None:
        remove_digests(self._place)
        self._place = place_for_etcd(self._folder)

    async def _join_as_learner(self, gateway: str) -> list[str] | None:
        address, request = (
            self._gossiper.roster.gateways[gateway].address,
            EtcdRejoin(self._name, self._peer_url),
        )
        place_for_etcd(self._folder)  # With none, leave etcd's one place for a learner to another gateway.
        try:
            peers = await asyncio.to_thread(self._control_servers.ask, address, "readmit", list[str], request)
        except NoAnswerError:
            return None
        self._empty_disk()
        return self._command(peers, "existing")

    def _command(self, peers: list[str], state: State) -> list[str]:
        return member_command(
            *(self._name, self._disk, self._url, self._peer_url, peers, state, self._folder.control_server),
            listen_peer_urls=self._listen_url,
            initial_cluster_token=self._token,
            # The check refuses a new member while any other is down, which is when one is wanted most.
            # What it guards against, a new voter that never starts, cannot happen to a learner.
            strict_reconfig_check="false",
        )

    async def readmit(self, newcomer: EtcdRejoin) -> list[str]:
        """Returns every member, as NAME=URL. Raises EtcdError."""
        async with self._readmitting:
            self.check_open()
            if not await self._connection.has_quorum():
                raise EtcdError("etcd has no quorum here")
            for member in (await self._connection.ask("cluster/member/list"))["members"]:
                if member.get("name") == newcomer.name or newcomer.peer_url in member["peerURLs"]:
                    await self._connection.ask("cluster/member/remove", ID=member["ID"])
            added = await self._connection.ask(
                "cluster/member/add", peerURLs=[newcomer.peer_url], isLearner=True
            )
        names = {member["peerURLs"][0]: member.get("name", member["ID"]) for member in added["members"]}
        return [f"{name}={url}" for url, name in {**names, newcomer.peer_url: newcomer.name}.items()]

    async def _tend_members(self) -> None:
        while True:
            # Each look costs the leader a message to every member, so many members look less often.
            await asyncio.sleep(TICK_S * (2 if self._rules.are_seats_scarce else 1))
            asked, members = self._running, None
            with suppress(EtcdError):
                if asked and await self._connection.has_quorum():
                    members = (await self._connection.ask("cluster/member/list"))["members"]
            if asked and asked is self._running:  # Or the answer may be that of an earlier member.
                names = self._names_of(members or [])
                self._running = EtcdState(asked.stamp, members is not None, names)
                if members and self._rules.is_open(time.monotonic()):
                    with suppress(EtcdError):
                        await self._tend(members)

    def _names_of(self, members: list[Any]) -> tuple[str, ...]:
        """A learner that has not started has no name in etcd, so they are told by their addresses."""
        urls = {url for member in members for url in member["peerURLs"]}
        gateways = self._gossiper.roster.reachable_gateways
        return tuple(name for name, each in gateways.items() if inner_url(each.peer_url) in urls)

    async def _tend(self, members: list[Any]) -> None:
        """Drop the members of removed machines, and give a learner its vote once it has caught up.

        etcd takes one learner at a time, so one that never catches up must make way.
        """
        learners = [member["ID"] for member in members if member.get("isLearner")]
        self._learners.observe(learners, time.monotonic())
        removed = [member["ID"] for member in members if member.get("name") in self._gossiper.roster.removed]
        for member in (*removed, *self._learners.past(STUCK_S)):
            await self._connection.ask("cluster/member/remove", ID=member)
        if len(members) > SEATS:
            return await self._make_way(members)
        for learner in learners:
            # Refused until it has caught up.
            await self._connection.ask("cluster/member/promote", ID=learner)

    async def _make_way(self, members: list[Any]) -> None:
        """Only for a learner that has started, and so has a name."""
        ids = {member.get("name"): member["ID"] for member in members}
        if None not in ids and (name := self._rules.to_unseat(list(ids))):
            await self._connection.ask("cluster/member/remove", ID=ids[name])
