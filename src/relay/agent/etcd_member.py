"""This machine's member of etcd, which no operator has to think about.

Nobody can tell an old copy of a disk from the latest, so a member trusts its disk only when it must:

- If the others have a quorum without it, it throws its disk away and joins as a learner, which has no vote
  until it has caught up. Every restart takes this path, so it is well trodden.
- If they have none, and would have one with it, it starts from its disk.
- If every gateway answers and still there is no quorum, too many disks are gone. etcd is started afresh: it
  holds only who is alive and who is in which ring, and the nodes write that again.
"""

import asyncio
import hashlib
import time
from contextlib import suppress
from pathlib import Path

from relay.agent.child import Child
from relay.agent.etcd_connection import EtcdConnection
from relay.agent.etcd_tunnel import inner_url
from relay.agent.gossip import EVERY_S as GOSSIP_EVERY_S
from relay.agent.gossip import Gossiper
from relay.agent.state_folder import StateFolder
from relay.control.etcd.bodies import EtcdError
from relay.control.etcd.server import State, member_command
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.messages import EtcdRejoin
from relay.control.joining.roster import Roster, next_stamp
from relay.control.stopwatch import Stopwatch
from relay.disk import remove_digests

TICK_S = 0.25
ELECTION_S = 3.0  # If the others have had no quorum for this long, they are not merely electing a leader.
# A gateway that believes itself alone may have an old disk. Any others call twice in this time.
LISTEN_FIRST_S = 3 * GOSSIP_EVERY_S
LOST_S = 15.0
STUCK_LEARNER_S = 60.0  # etcd takes one learner at a time, so one that never catches up must make way.


class EtcdMember:
    def __init__(
        self,
        folder: StateFolder,
        gossiper: Gossiper,
        registrars: Registrars,
        connection: EtcdConnection,
        child: Child,
        url: str,
        listen_url: str,
    ) -> None:
        self._folder, self._gossiper, self._registrars = folder, gossiper, registrars
        self._connection, self._child, self._url, self._listen_url = connection, child, url, listen_url
        self._name = gossiper.name
        self._peer_url = inner_url(gossiper.roster.gateways[self._name].peer_url)
        self._no_quorum = Stopwatch[str]()  # Of "enough" gateways to make a majority with us, and of "all".
        self._learners = Stopwatch[str]()  # By id.
        self._readmitting = asyncio.Lock()

    @property
    def _disk(self) -> Path:
        """A disk is of no use to a later etcd, or at another address."""
        return self._folder.etcd / hashlib.sha256(f"{self._token} {self._peer_url}".encode()).hexdigest()[:16]

    @property
    def _token(self) -> str:
        return f"relay-{self._gossiper.roster.etcd_stamp}"

    async def run(self, *, is_new: bool) -> None:
        """For ever."""
        await asyncio.sleep(0 if is_new else LISTEN_FIRST_S)
        running: asyncio.Task[None] | None = None
        disk = self._disk
        async with asyncio.TaskGroup() as group:
            group.create_task(self._tend_members())
            while True:
                self._observe(time.monotonic())
                is_lost = self._is_lost()
                if running and (is_lost or disk != self._disk):
                    running.cancel()
                    await asyncio.wait([running])
                if (not running or running.done()) and (command := await self._choose_start(is_lost=is_lost)):
                    disk, running = self._disk, group.create_task(self._child.run(command))
                await asyncio.sleep(TICK_S)

    def _observe(self, now_s: float) -> None:
        answering, others = self._gossiper.answering, self._gossiper.others
        has_quorum = self._gossiper.has_quorum or any(each.has_quorum for each in answering.values())
        present = {"enough": 2 * (1 + len(answering)) > 1 + len(others), "all": len(answering) == len(others)}
        self._no_quorum.observe([who for who, is_so in present.items() if is_so and not has_quorum], now_s)

    def _is_lost(self) -> bool:
        """Only the first gateway by name says so, or two would found one each."""
        is_first = self._name == min(self._gossiper.roster.current_gateways, default=None)
        return is_first and "all" in self._no_quorum.past(LOST_S)

    async def _choose_start(self, *, is_lost: bool) -> list[str] | None:
        has_disk, is_alone = any(self._disk.glob("member/wal/*.wal")), not self._gossiper.others
        if is_lost or (is_alone and not has_disk):
            return self._found()
        for address, gossip in self._gossiper.answering.items():
            if gossip.has_quorum:
                return await self._join_as_learner(address)
        if has_disk and (is_alone or "enough" in self._no_quorum.past(ELECTION_S)):
            return self._command([f"{self._name}={self._peer_url}"], "existing")
        return None

    def _found(self) -> list[str]:
        self._gossiper.merge(Roster(etcd_stamp=next_stamp(self._gossiper.roster.etcd_stamp, time.time())))
        self._no_quorum = Stopwatch()
        remove_digests(self._folder.etcd)
        return self._command([f"{self._name}={self._peer_url}"], "new")

    async def _join_as_learner(self, address: str) -> list[str] | None:
        request = EtcdRejoin(self._name, self._peer_url)
        try:
            peers = await asyncio.to_thread(self._registrars.ask, address, "readmit", list[str], request)
        except NoAnswerError:
            return None
        remove_digests(self._folder.etcd)
        return self._command(peers, "existing")

    def _command(self, peers: list[str], state: State) -> list[str]:
        return member_command(
            *(self._name, self._disk, self._url, self._peer_url, peers, state, self._folder.registrar),
            listen_peer_urls=self._listen_url,
            initial_cluster_token=self._token,
            # The check refuses a new member while any other is down, which is when one is wanted most.
            # What it guards against, a new voter that never starts, cannot happen to a learner.
            strict_reconfig_check="false",
        )

    async def readmit(self, newcomer: EtcdRejoin) -> list[str]:
        """Returns every member, as NAME=URL. Raises EtcdError."""
        async with self._readmitting:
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
            await asyncio.sleep(TICK_S * max(1, len(self._gossiper.others) / 3))
            self._gossiper.has_quorum = await self._connection.has_quorum()
            if self._gossiper.has_quorum:
                with suppress(EtcdError):
                    await self._tend()

    async def _tend(self) -> None:
        """Drop the members of removed machines, and give a learner its vote once it has caught up."""
        members = (await self._connection.ask("cluster/member/list"))["members"]
        learners = [member["ID"] for member in members if member.get("isLearner")]
        self._learners.observe(learners, time.monotonic())
        removed = [member["ID"] for member in members if member.get("name") in self._gossiper.roster.removed]
        for member in (*removed, *self._learners.past(STUCK_LEARNER_S)):
            await self._connection.ask("cluster/member/remove", ID=member)
        for learner in learners:
            # Refused until it has caught up.
            await self._connection.ask("cluster/member/promote", ID=learner)
