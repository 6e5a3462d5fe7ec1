"""An agent's rate limiter, and which gateways' the coordinators are to use."""

import asyncio
import time

from relay.accounts.limiter import TICK_S, Limiter
from relay.agent.roster.gossip import Gossiper


class RateLimiter:
    def __init__(self, gossiper: Gossiper) -> None:
        self._gossiper = gossiper
        self.limiter = Limiter(lambda name: gossiper.keys.tenant(name))

    @property
    def addresses(self) -> dict[str, str]:
        """Of all that are to be used, by name. That of this gateway is empty.

        They are the members of etcd that answer, since every gateway soon notices the loss of one of those.
        With none, there is one: the first gateway, by name, of those that answer.
        """
        own = self._gossiper
        others = ((each.standing.name, address, each.etcd) for address, each in own.answering.items())
        gateways = sorted([(own.name, "", own.etcd), *others], key=lambda each: each[0])
        members = [each for each in gateways if each[2].has_quorum]
        return {name: address for name, address, _ in members or gateways[:1]}

    async def run(self) -> None:
        """For ever."""
        while True:
            self.limiter.tick(time.monotonic())
            await asyncio.sleep(TICK_S)
