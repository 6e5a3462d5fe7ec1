"""Has a machine with only a front stop before it is removed, so that its last usage is saved.

Nobody can call such a machine. So each gateway asks it in an update, and it answers as it polls for the next.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from enum import StrEnum

from relay.agent.usage.other_gateways import OtherGateways, call_each
from relay.cluster.roster import FRONT_SUFFIX
from relay.gateway.errors import ApiError

STOPPING_S = 20.0  # A front waits less long than this for its usage to be saved.
HEARD_S = 5.0  # A front's agent that runs polls for updates much more often than this.
ASK_EVERY_S = 0.3


class FrontSeen(StrEnum):
    """What one gateway knows of that machine."""

    STOPPED = "stopped"  # Its agent has said so.
    LINKED = "linked"  # Its front has a link to this gateway's coordinator, or may have hung on one.
    CALLING = "calling"  # Its agent has lately called. It may have been killed since.
    ABSENT = "absent"


class FrontStopper:
    def __init__(self, others: OtherGateways, linked: Callable[[], Awaitable[Collection[str]]]) -> None:
        """`linked` gives the fronts that have a link to this gateway's coordinator."""
        self._others, self._linked = others, linked
        self._asked_s: dict[str, float] = {}
        self._heard: dict[str, tuple[float, bool]] = {}  # When each last called, and whether it had stopped.

    async def stop(self, machine: str) -> None:
        """Returns once it says that it has stopped, or if it is gone. Otherwise it raises ApiError.

        A coordinator drops the link of a front that hangs, so a link that ends is no proof of a stop.
        """
        was_linked = False
        with suppress(TimeoutError):
            async with asyncio.timeout(STOPPING_S):
                while True:
                    seen = await self._ask_everywhere(machine)
                    was_linked = was_linked or FrontSeen.LINKED in seen
                    is_gone = seen == {FrontSeen.ABSENT} and not was_linked
                    if FrontSeen.STOPPED in seen or is_gone:
                        return
                    await asyncio.sleep(ASK_EVERY_S)
        problem = f"{machine} did not stop when asked, so its latest usage would be lost"
        raise ApiError(503, "not_confirmed", f"{problem}; wake it first, if you can")

    async def _ask_everywhere(self, machine: str) -> set[FrontSeen]:
        ours, body = await self.ask(machine), {"node": machine}
        theirs, _ = await call_each(
            self._others.answering, lambda name: self._others.ask(name, "pause-front", FrontSeen, body)
        )
        return {ours, *theirs.values()}

    async def ask(self, machine: str) -> FrontSeen:
        """Puts the request in that machine's update."""
        self._asked_s[machine] = now_s = time.monotonic()
        heard_s, has_stopped = self._heard.get(machine, (-math.inf, False))
        is_calling = now_s < heard_s + HEARD_S
        if is_calling and has_stopped:
            return FrontSeen.STOPPED
        if machine + FRONT_SUFFIX in await self._linked():
            return FrontSeen.LINKED
        return FrontSeen.CALLING if is_calling else FrontSeen.ABSENT

    def is_asked(self, machine: str) -> bool:
        return time.monotonic() < self._asked_s.get(machine, -math.inf) + HEARD_S

    def hear(self, machine: str, *, has_stopped: bool) -> None:
        self._heard[machine] = time.monotonic(), has_stopped
