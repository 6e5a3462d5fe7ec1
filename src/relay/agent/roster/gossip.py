"""A gateway's copy of the roster and the keys, and what it hears as the machines exchange theirs.

Among a few gateways, each calls every other in every round. Among many, those with a member of etcd call all,
as its rules need, and the rest mostly call those. So only five gateways' calls grow with the cluster.
While etcd is down, so do those of the first five by name, which would found it afresh.
"""

import asyncio
import itertools
import math
import random
import time
from collections.abc import Callable, Set
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.etcd_seats import SEATS
from relay.agent.roster.key_store import KeyStore
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.catching_up import CatchUp, Standing
from relay.cluster.joining.client import OTHER_VERSION, ControlServers, NoAnswerError, OtherVersionError
from relay.cluster.joining.messages import EtcdState, Gossip
from relay.cluster.keys.keyring import MAX_ROUND_TRIPS, Keyring
from relay.cluster.roster import Roster

EVERY_S = 0.5
SAVE_EVERY_S = 0.1
SAVES_A_CHECK = 10  # Of whether the files of keys are as they were written.
SAVES_A_ROSTER_CHECK = 100  # Likewise. Commands find the gateways by that file.
TIMEOUT_S = 2.0
CATCHING_UP_S = 3 * TIMEOUT_S  # For one that has been silent, as it may be slow to take all that it lacks.
FRESH_S = EVERY_S + TIMEOUT_S
GONE_AFTER_S = 10.0  # Until then one that has missed a call is tried in every round.
AMONG_MANY_S = 1.5  # Between calls to a gateway whose word must stay fresh.


class Heard(NamedTuple):
    gossip: Gossip
    at_s: float
    until_s: float  # If there is no later word by then, a call has failed.
    jitter: float  # The share of its pause after which the next call is made.


class Gossiper:
    def __init__(
        self,
        folder: StateFolder,
        name: str,
        catching_up: CatchUp,
        control_servers: ControlServers,
        model_files: ModelFiles,
        on_change: Callable[[Roster, Roster], None],
    ) -> None:
        self.name = name
        self.roster = self._saved = folder.roster
        self._digest = self.roster.digest()
        self._file_stamp: tuple[int, ...] = ()
        self.key_store = KeyStore(folder)
        self.etcd, self.has_a_member, self._must_hear_all = EtcdState(), False, True
        self._seats: Set[str] = frozenset()  # Who runs etcd, or would found it afresh. All call these often.
        self._called_s: dict[str, float] = {}  # By address.
        self._catching_up = catching_up
        # Where gateways that have all moved may be: this machine's token says so.
        self._leads = set(folder.worker.gateways()) - {each.address for each in self.roster.gateways.values()}
        self._turns = itertools.count()
        self._model_files = model_files
        self._folder, self._control_servers, self._on_change = folder, control_servers, on_change
        self._heard: dict[str, Heard] = {}  # By address.
        self._synced: dict[str, tuple[float, Standing]] = {}  # Likewise. We have all that it had by then.
        self._of_other_versions: set[str] = set()  # The addresses whose last reply said so.
        self._spreading, self._spread_s = asyncio.Lock(), -math.inf  # When the last whole round began.

    def gossip_for(self, theirs: Gossip | None) -> Gossip:
        """What to tell a gateway that last said this. A large roster is too long to repeat twice a second."""
        roster = Roster() if theirs and theirs.roster_digest == self._digest else self.roster
        specs = {id: each.spec.stamp for id, each in self._model_files.replicas.items()}
        standing = self._catching_up.standing(self.roster)
        is_saved = self._saved is self.roster
        is_gateway = theirs is not None and bool(theirs.standing.name)
        keys = self.keys.offer(theirs.keys.hashes if theirs and is_gateway else None)
        return Gossip(roster, self.etcd, specs, standing, self._digest, is_saved, keys)

    @property
    def keys(self) -> Keyring:
        return self.key_store.keys

    @property
    def demands_keys(self) -> bool:
        return self.roster.demands_keys or self.keys.has_had_any

    @property
    def problem(self) -> str | None:
        """Why this gateway may neither answer nor vote. None once it is level with its cluster."""
        problem = self._catching_up.problem(self.roster)
        if not (problem and self._of_other_versions):
            return problem
        gateways = self.roster.reachable_gateways.items()
        names = [name for name, each in gateways if each.address in self._of_other_versions]
        return OTHER_VERSION.format(" and ".join(names)) if names else problem

    @property
    def awaited_workers(self) -> list[str]:
        return self._catching_up.awaited_workers(self.roster)

    @property
    def is_level(self) -> bool:
        return self.problem is None

    @property
    def others(self) -> list[str]:
        return [each.address for name, each in self.roster.reachable_gateways.items() if name != self.name]

    @property
    def answering(self) -> dict[str, Gossip]:
        """The latest word of each other gateway that has lately answered, by its address.

        It is that gateway's own, even if another has just taken the address, so no word counts twice.
        """
        now_s = time.monotonic()
        names = {each.address: name for name, each in self.roster.reachable_gateways.items()}
        return {
            at: heard.gossip
            for at, heard in self._heard.items()
            if now_s < heard.until_s and names.get(at) == heard.gossip.standing.name != self.name
        }

    @property
    def addresses(self) -> dict[str, str]:
        """Of those, by name."""
        return {each.standing.name: address for address, each in self.answering.items()}

    @property
    def etcd_states(self) -> dict[str, EtcdState]:
        """Of those that have answered within `FRESH_S`, by name."""
        since_s, answering = time.monotonic() - FRESH_S, self.answering.items()
        return {each.standing.name: each.etcd for at, each in answering if self._heard[at].at_s > since_s}

    @property
    def silent(self) -> list[str]:
        """The other gateways that have not."""
        heard = {self.name, *(each.standing.name for each in self.answering.values())}
        return sorted(self.roster.current_gateways.keys() - heard)

    @property
    def lag_s(self) -> float:
        """How long ago this gateway last had all that most gateways had."""
        heard, as_of_s = {self.name}, (now_s := time.monotonic())
        for asked_s, standing in sorted(self._synced.values(), key=lambda each: -each[0]):
            if not self.roster.are_most(heard):
                heard, as_of_s = heard | {standing.name}, asked_s
        return now_s - as_of_s if self.roster.are_most(heard) else math.inf

    def merge(self, roster: Roster) -> None:
        """It is on disk by the time this returns. If that raises OSError, it holds all the same."""
        before, saved = self.roster, self._saved
        if (merged := before.merge(self._with_file(roster))) != before:
            self.roster, self._digest = merged, merged.digest()
        try:
            if self.roster is not saved:
                self._folder.save_roster(self.roster)
                self._saved, self._file_stamp = self.roster, self._stamp_of_file()
        finally:
            if self.roster is not before or self._saved is not saved:  # It may have files to write too.
                self._on_change(before, self.roster)

    def _with_file(self, roster: Roster) -> Roster:
        """A file that somebody has put back is one more copy, and may be the only one."""
        with suppress(OSError):  # Then there is nothing to keep.
            if (stamp := self._stamp_of_file()) != self._file_stamp:
                roster, self._file_stamp = roster.merge(self._folder.roster), stamp
        return roster

    def _stamp_of_file(self) -> tuple[int, ...]:
        stat = self._folder.roster_file.stat()
        return stat.st_ino, stat.st_size, stat.st_ctime_ns

    def record(self, change: Roster) -> None:
        """For a change that begins here. If it cannot be saved, this raises OSError and it is not made."""
        self._folder.save_roster(self.roster.merge(change).merge(self._folder.roster))
        self.merge(change)

    async def hear(self, theirs: Gossip) -> Gossip:
        """From a gateway, or an operator's command. Returns the reply. On a full disk we still know."""
        is_whole = bool(theirs.roster.gateways) or theirs.roster_digest == self._digest
        await self._take(theirs, is_whole=is_whole)
        are_keys_saved = bool(theirs.standing.name) or not theirs.keys.shards or await self.key_store.save()
        ours = self.gossip_for(theirs)
        return replace(ours, is_saved=ours.is_saved and are_keys_saved)

    async def _take(self, theirs: Gossip, *, is_whole: bool) -> None:
        with suppress(OSError):
            self.merge(self._without_stray_pool(theirs.roster, may_be_old=not theirs.standing.is_sure))
        await self.key_store.merge(theirs.keys.shards)
        if is_whole and self.keys.covers(theirs.keys):
            self._catching_up.on_gateway(theirs.standing, self.roster)

    def _without_stray_pool(self, theirs: Roster, *, may_be_old: bool) -> Roster:
        """Their roster, so changed that a pool which only an old disk has is closed as the two meet."""
        if not theirs.gateways:  # It is only a change.
            return theirs
        ours, catalog = self.roster.catalog, theirs.catalog
        if may_be_old:
            catalog = catalog.merge(theirs.catalog.giving_way_to(ours))
        if not self.is_level:
            catalog = catalog.merge(ours.giving_way_to(theirs.catalog))
        return replace(theirs, catalog=catalog)

    def hear_poll(self, worker: str) -> None:
        self._catching_up.on_poll(worker)

    async def hear_keys(self, keys: Keyring) -> None:
        """From a worker."""
        if await self.key_store.merge(self.keys.from_worker(keys).shards):
            self._catching_up.on_more_to_come()

    async def hear_say(self, roster: Roster, worker: str | None = None, *, is_all: bool = True) -> None:
        """From a token, a certificate or a `worker`, whose call counts only if this `is_all` it knows."""
        if roster.gateways.keys() - self.roster.gateways.keys():
            await self.spread()  # If it is only that one has just joined, we need not close for a moment.
        before = self.roster
        if roster != Roster():  # Every worker calls twice a second, and seldom has anything new.
            with suppress(OSError):
                self.merge(self._without_stray_pool(roster, may_be_old=True))
            self._catching_up.on_hearsay(before, self.roster)
        if is_all:
            self._catching_up.on_company()
        if worker and is_all:
            self._catching_up.on_worker(worker)

    async def spread(self) -> None:
        """Tell those that are answering now, rather than at their next turn."""
        asked_s = time.monotonic()
        async with self._spreading:  # When many machines join at once, they share the next round.
            if self._spread_s < asked_s:
                began_s = time.monotonic()
                await asyncio.gather(*map(self._exchange, self.answering))
                self._spread_s = began_s

    async def catch_up(self) -> bool:
        """Whether we are level, and also know of every removal and revocation that is confirmed by now."""
        fresh = await self._sync_now()
        return self._catching_up.may_admit(self.roster, fresh)

    async def hear_most(self) -> bool:
        """Whether we have all that most gateways had at the time of the call."""
        fresh = await self._sync_now()
        return self.roster.are_most({self.name, *(each.name for each in fresh)})

    async def _sync_now(self) -> list[Standing]:
        began_s = time.monotonic()
        await self.spread()
        return [standing for asked_s, standing in self._synced.values() if asked_s >= began_s]

    async def answers(self, name: str) -> bool:
        """Whether that machine is a gateway which runs. One that has only just stopped may take seconds."""
        began_s = time.monotonic()
        while name != self.name and (gateway := self.roster.reachable_gateways.get(name)):
            await self._exchange(gateway.address)
            if gateway.address not in self.answering:
                return False
            if self._heard[gateway.address].at_s >= began_s:
                return True
        return name == self.name

    async def run(self) -> None:
        """For ever, or until another gateway refuses us. One that is dead holds up none of the rest."""
        calls: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            group.create_task(self._keep_keys())
            while True:
                with suppress(OSError):  # It is saved as soon as the disk has room again.
                    self.merge(self.roster.homecoming(self.name) if self.is_level else Roster())
                self._catching_up.on_round(self.roster)
                self._find_seats()
                for address in self._to_call():
                    if address not in calls or calls[address].done():
                        self._called_s[address] = time.monotonic()
                        calls[address] = group.create_task(self._exchange(address))
                await asyncio.sleep(EVERY_S)

    def _find_seats(self) -> None:
        words = (*self.etcd_states.values(), self.etcd)
        if seats := {name for each in words if each.has_quorum for name in (*each.members, *each.seated)}:
            self._seats, founders = seats, []
        else:
            founders = sorted([self.name, *(each.standing.name for each in self.answering.values())])[:SEATS]
            self._seats = {*self._seats, *founders}
        self._must_hear_all = self.has_a_member or self.name in founders

    async def _keep_keys(self) -> None:
        """Apart from the rounds, which a slow disk must not hold up."""
        for turn in itertools.count():
            if self.is_level:
                await self.key_store.merge(self.keys.closing(int(time.time() * 1000)).shards)
            await self.key_store.save(check=turn % SAVES_A_CHECK == 0)
            if turn % SAVES_A_ROSTER_CHECK == 0:
                with suppress(OSError):  # Until the next turn.
                    self.merge(Roster())
                    self._folder.save_roster(self.roster)
            await asyncio.sleep(SAVE_EVERY_S)

    def _to_call(self) -> list[str]:
        """A silent gateway may be back at an earlier address, on a disk too old to know that it ever left.

        One whose address has been taken may be at anybody's earlier one, as when two change places.
        """
        roster, silent = self.roster, self.silent
        taken = {each.address for each in roster.gateways.values()}
        self._leads -= {*self._heard, *taken}
        movers = silent if roster.reachable_gateways.keys() >= set(silent) else roster.gateways
        earlier = sorted({at for name, at in roster.addresses_used if name in movers} - taken)
        guesses = [earlier[next(self._turns) % len(earlier)]] if earlier else []
        return [
            *filter(self._is_due, self.others),
            *guesses,
            *(self._leads if silent or not self.is_level else ()),
        ]

    def _is_due(self, address: str) -> bool:
        """One that has long been silent is called no more often than when it answered."""
        if not (last := self._heard.get(address)):
            return True
        is_late = last.until_s + GONE_AFTER_S < (now_s := time.monotonic())
        since_s = self._called_s.get(address, last.at_s) if is_late else last.at_s
        return now_s + EVERY_S >= since_s + last.jitter * self._pause_s(last.gossip)

    def _pause_s(self, theirs: Gossip) -> float:
        """The longest until our next call."""
        if (gateways := len(self.roster.current_gateways)) <= SEATS:
            return EVERY_S
        is_seated = theirs.etcd.has_quorum or theirs.standing.name in self._seats
        return AMONG_MANY_S if self._must_hear_all or is_seated else gateways * EVERY_S / 2

    async def _ask(self, address: str, ours: Gossip) -> Gossip:
        """Raises as `ControlServers` does. A long reply may take any time, while it keeps coming."""
        is_fresh = address in self._heard and time.monotonic() < self._heard[address].until_s
        silent_s = TIMEOUT_S if is_fresh else CATCHING_UP_S
        try:
            theirs = await self._control_servers.ask_at_length(address, "gossip", Gossip, ours, silent_s)
        except OtherVersionError:
            self._of_other_versions.add(address)
            raise
        except NoAnswerError:
            self._of_other_versions.discard(address)
            raise
        self._of_other_versions.discard(address)
        return theirs

    async def _exchange(self, address: str) -> None:
        """Until both have the same keys."""
        with suppress(NoAnswerError, OSError):
            for _ in range(MAX_ROUND_TRIPS):
                ours = self.gossip_for(self._heard[address].gossip if address in self._heard else None)
                asked_s = time.monotonic()
                theirs = await self._ask(address, ours)
                await self._take(theirs, is_whole=True)
                is_latest = address not in self._synced or self._synced[address][0] < asked_s
                if is_latest and self.keys.covers(theirs.keys):
                    self._synced[address] = asked_s, theirs.standing
                until_s = (now_s := time.monotonic()) + self._pause_s(theirs) + TIMEOUT_S
                self._heard[address] = Heard(theirs, now_s, until_s, random.uniform(0.7, 1))
                if not theirs.standing.name or theirs.keys.hashes == self.keys.hashes:
                    return
