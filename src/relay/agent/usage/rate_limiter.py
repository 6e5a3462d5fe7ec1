"""An agent's rate limiter, and which gateway's the coordinators are to use."""

import asyncio
import time

from relay.accounts.limiter import TICK_S, Limiter
from relay.agent.roster.gossip import Gossiper


class RateLimiter:
    def __init__(self, gossiper: Gossiper) -> None:
        self._gossiper = gossiper
        self.limiter = Limiter(lambda name: gossiper.keys.tenant(name))

    @property
    def address(self) -> str:
        """The address of the first gateway, by name, of those that answer. Empty if that is this one.

        Members of etcd are preferred, since every gateway soon notices the loss of one of those.
        """
        answering, own = self._gossiper.answering.items(), self._gossiper
        others = ((not each.etcd.has_quorum, each.standing.name, address) for address, each in answering)
        return min([(not own.etcd.has_quorum, own.name, ""), *others])[2]

    async def run(self) -> None:
        """For ever."""
        while True:
            self.limiter.tick(time.monotonic())
            await asyncio.sleep(TICK_S)
