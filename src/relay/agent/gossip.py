"""A gateway's copy of the roster, and what it hears from the other gateways as they exchange theirs."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from relay.agent.model_files import ModelFiles
from relay.agent.state_folder import StateFolder
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.messages import EtcdState, Gossip
from relay.control.joining.roster import Roster
from relay.disk import write_whole

EVERY_S = 0.5
TIMEOUT_S = 2.0
FRESH_S = EVERY_S + TIMEOUT_S


class Heard(NamedTuple):
    gossip: Gossip
    at_s: float


class Gossiper:
    def __init__(
        self,
        folder: StateFolder,
        name: str,
        registrars: Registrars,
        model_files: ModelFiles,
        on_change: Callable[[Roster, Roster], None],
    ) -> None:
        self.name = name
        self.roster = self._saved = folder.roster
        self._digest = self.roster.digest()
        self.etcd = EtcdState()
        # A disk may be an old copy, which lacks a revocation. A roster just handed to us is no such thing.
        self._is_caught_up = name not in self.roster.gateways
        self.has_compared = asyncio.Event()  # With one other gateway since we started, or there is none.
        self._model_files = model_files
        self._folder, self._registrars, self._on_change = folder, registrars, on_change
        self._heard: dict[str, Heard] = {}  # By address.
        self._spreading, self._spread_s = asyncio.Lock(), -math.inf  # When the last whole round began.

    def gossip_for(self, theirs: Gossip | None) -> Gossip:
        """What to tell a gateway that last said this. A large roster is too long to repeat twice a second."""
        roster = Roster() if theirs and theirs.roster_digest == self._digest else self.roster
        spec_stamp = self._model_files.replica.spec.stamp
        return Gossip(roster, self.etcd, spec_stamp, self._is_caught_up, self._digest)

    @property
    def others(self) -> list[str]:
        return [each.address for name, each in self.roster.current_gateways.items() if name != self.name]

    @property
    def answering(self) -> dict[str, Gossip]:
        """The latest word of each other gateway that has lately answered, by its address."""
        since_s, others = time.monotonic() - FRESH_S, self.others
        return {
            at: heard.gossip for at, heard in self._heard.items() if at in others and heard.at_s > since_s
        }

    def merge(self, roster: Roster, *, keys_are_on_disk: bool = False) -> None:
        """It is on disk by the time this returns. If that raises OSError, it holds all the same."""
        if (merged := self.roster.merge(roster)) != self.roster:
            self.roster, self._digest = merged, merged.digest()
        if merged != (before := self._saved):
            if merged.api_keys != before.api_keys and not keys_are_on_disk:
                write_whole(self._folder.api_keys, merged.api_keys.text.encode())
            self._folder.save_roster(merged)
            self._saved = merged
            self._on_change(before, merged)

    async def spread(self) -> None:
        """Tell those that are answering now, rather than at their next turn."""
        asked_s = time.monotonic()
        async with self._spreading:  # When many machines join at once, they share the next round.
            if self._spread_s < asked_s:
                began_s = time.monotonic()
                await asyncio.gather(*map(self._exchange, self.answering))
                self._spread_s = began_s

    async def catch_up(self) -> bool:
        """Whether we now know of every removal and revocation that was confirmed, which took a majority.

        That takes a word from every other gateway, or from a majority that have not been restarted since
        they last had one.
        """
        began_s = time.monotonic()
        await self.spread()
        fresh = [
            heard.gossip for at, heard in self._heard.items() if at in self.others and heard.at_s >= began_s
        ]
        sure = self._is_caught_up + sum(each.is_caught_up for each in fresh)
        return len(fresh) == len(self.others) or 2 * sure > 1 + len(self.others)

    async def run(self) -> None:
        """For ever, or until another gateway refuses us. One that is dead holds up none of the rest."""
        calls: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                with suppress(OSError):  # It is saved as soon as the disk has room again.
                    self.merge(Roster())
                self._is_caught_up |= self._heard.keys() >= set(self.others)
                if not self.others:
                    self.has_compared.set()
                for address in self.others:
                    if address not in calls or calls[address].done():
                        calls[address] = group.create_task(self._exchange(address))
                await asyncio.sleep(EVERY_S)

    async def _exchange(self, address: str) -> None:
        with suppress(NoAnswerError, OSError):
            ours = self.gossip_for(self._heard[address].gossip if address in self._heard else None)
            theirs = await asyncio.to_thread(self._registrars.ask, address, "gossip", Gossip, ours)
            self.merge(theirs.roster)
            self._heard[address] = Heard(theirs, time.monotonic())
            self.has_compared.set()
