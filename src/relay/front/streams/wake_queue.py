"""The order in which a front wakes the readers that have updates, when one pass of its loop cannot wake all.

What must always hold: no flood keeps a reader waiting for as long as it lasts. Those that await an answer to
their request, or a first token, go first, by turns of tenants. But streams are sure of half of each pass.
"""

from collections import OrderedDict
from collections.abc import Callable

from relay.ring.scheduling.fair_queue import FairQueue

Wake = Callable[[], None]


class WakeQueue:
    def __init__(self) -> None:
        self._new = FairQueue[Wake]()
        self._begun: OrderedDict[Wake, None] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._new or self._begun)

    def add(self, wake: Wake, tenant: str, *, has_begun: bool) -> None:
        if has_begun:
            self._begun[wake] = None
        elif wake not in self._new:
            self._new.add(wake, tenant)

    def wake(self, most: int) -> None:
        for left in range(most, 0, -1):
            if self._new and left > min(len(self._begun), most // 2):
                self._new.pop()()
            elif self._begun:
                self._begun.popitem(last=False)[0]()
            else:
                return
