"""Accounts for the usage that fronts hold, by their own words, and stops one that is about to be removed.

Nobody can call a machine that has only a front. It gives its word as it polls a gateway for updates, and is
asked to stop in one of those. Methods raise ApiError.

What must always hold: a front is accounted for only by a word that it gave after the question was asked, or
by its statement that it has stopped. A wait that runs out makes a gap.
"""

import asyncio
import math
import time
from collections.abc import Callable, Collection
from contextlib import suppress

from msgspec.structs import replace

from relay.accounts import gaps
from relay.accounts.totals import Gap
from relay.agent.roster.gossip import Gossiper
from relay.agent.usage.other_gateways import OtherGateways, call_each
from relay.agent.usage.own_front import FrontWord
from relay.cluster.roster import Roster
from relay.gateway.errors import ApiError

SAVING_S = 10.0  # For every front to save what it had when the question was asked, and to say so.
STOPPING_S = 20.0  # A front waits less long than this for its usage to be saved.
ASK_EVERY_S = 0.2
ASKED_S = 5.0  # A request to stop stays in the updates for this long.

HOLDING = "its front holds counts that no gateway has saved, and keeps them in memory until one does"
UNHEARD = "its front does not answer, and may hold counts that no gateway has saved"

Words = dict[str, FrontWord]  # By machine.


class FrontWords:
    def __init__(self, gossiper: Gossiper, others: OtherGateways, own_word: Callable[[], FrontWord]) -> None:
        self._gossiper, self._others, self._own_word = gossiper, others, own_word
        self._heard: dict[str, tuple[float, FrontWord]] = {}  # Each with when it came.
        self._asked_s: dict[str, float] = {}

    @property
    def is_own_keeping_up(self) -> bool:
        return self._own_word().lag_s < SAVING_S

    def hear(self, machine: str, word: FrontWord) -> None:
        """From a machine with only a front. Its statement is made for it."""
        roster, now_s = self._gossiper.roster, time.time()
        if machine not in roster.fronts:
            return
        self._heard[machine] = time.monotonic(), word
        self._note_dropped({machine: word})
        may_state = word.lag_s < SAVING_S or gaps.has_stopped(machine, roster)
        if may_state and gaps.is_statement_due(machine, roster, now_s, has_stopped=word.has_stopped):
            with suppress(OSError):  # It holds, and is saved later.
                self._gossiper.merge(
                    gaps.statement_by(machine, roster, now_s, {}, has_stopped=word.has_stopped)
                )

    def note_own_dropped(self) -> None:
        self._note_dropped({self._gossiper.name: self._own_word()})

    def _note_dropped(self, words: Words) -> None:
        dropped = frozenset((name, *days) for name, word in words.items() for days in word.dropped)
        if dropped - self._gossiper.roster.dropped:
            with suppress(OSError):  # It holds, and is saved later.
                self._gossiper.merge(Roster(dropped=dropped))

    def known(self, to_stop: Collection[str]) -> Words:
        """Our own front's word, and the last of each that has called us. It also asks these to stop."""
        now_s = time.monotonic()
        self._asked_s |= dict.fromkeys(to_stop, now_s)
        aged = {
            name: replace(word, lag_s=word.lag_s + now_s - at_s) for name, (at_s, word) in self._heard.items()
        }
        return aged | {self._gossiper.name: self._own_word()}

    def is_asked_to_stop(self, machine: str) -> bool:
        return time.monotonic() < self._asked_s.get(machine, -math.inf) + ASKED_S

    async def every_gap(self) -> list[Gap]:
        """Once the fronts have saved all that they have now. A silent gateway is a gap without its front."""
        roster = self._gossiper.roster
        return await self.gaps_of(
            {self._gossiper.name, *self._others.answering, *roster.fronts} - roster.removed
        )

    async def gaps_of(self, machines: Collection[str]) -> list[Gap]:
        began_s, awaited = time.monotonic(), dict.fromkeys(machines, FrontWord(math.inf))
        while awaited.keys() - {*self._gossiper.silent} and time.monotonic() < began_s + SAVING_S:
            await asyncio.sleep(ASK_EVERY_S)
            waited_s = time.monotonic() - began_s
            words = await self._ask_everywhere([])
            for name in list(awaited):
                word = awaited[name] = words.get(name, FrontWord(math.inf))
                if word.lag_s <= waited_s or gaps.has_stopped(name, self._gossiper.roster):
                    del awaited[name]
        return [_gap_of(name, word) for name, word in sorted(awaited.items())]

    async def stop(self, machine: str) -> None:
        """Returns once this gateway has its statement that it has stopped."""
        deadline_s = time.monotonic() + STOPPING_S
        while not gaps.has_stopped(machine, self._gossiper.roster):
            if time.monotonic() > deadline_s:
                problem = f"{machine} did not stop when asked, so its latest usage would be lost"
                raise ApiError(503, "not_confirmed", f"{problem}; wake it first, if you can")
            await self._ask_everywhere([machine])
            await asyncio.sleep(ASK_EVERY_S)

    async def _ask_everywhere(self, to_stop: list[str]) -> Words:
        """The freshest word of each."""
        ours = self.known(to_stop)
        theirs, _ = await call_each(
            self._others.answering, lambda name: self._others.ask(name, "fronts", Words, to_stop)
        )
        every = (entry for words in (ours, *theirs.values()) for entry in words.items())
        freshest = dict(sorted(every, key=lambda entry: -entry[1].lag_s))
        self._note_dropped(freshest)  # A total does not wait for gossip to bring it.
        return freshest


def _gap_of(machine: str, word: FrontWord) -> Gap:
    is_holding = word.held_s > SAVING_S / 2
    return Gap(machine, HOLDING if is_holding else UNHEARD, is_certain=is_holding)
