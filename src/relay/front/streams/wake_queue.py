"""The order in which a front wakes the readers that have updates, when one pass of its loop cannot wake all.

What must always hold: no flood keeps a reader waiting for as long as it lasts. Those that await an answer to
their request, or a first token, go first, by turns of tenants. But streams are sure of half of each pass's
wakes, and of about half of the loop's time, however much else it has to do.
"""

from collections import OrderedDict
from collections.abc import Callable

from relay.ring.scheduling.fair_queue import FairQueue

# With more tokens than a loop can write one by one, each stream's leave a few at a time. So passes stay short
# for refusals and heartbeats. So many take about `WAKES_S`.
WAKES_A_PASS, WAKES_S = 16, 0.001
MOST_NEW_A_PASS = 48  # Each is a request's work in the next pass.

Wake = Callable[[], None]


class WakeQueue:
    def __init__(self) -> None:
        self._new = FairQueue[Wake]()
        self._begun: OrderedDict[Wake, None] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._new or self._begun)

    def add(self, wake: Wake) -> None:
        self._begun[wake] = None

    def add_new(self, wake: Wake, tenant: str) -> None:
        if wake not in self._new:
            self._new.add(wake, tenant)

    def wake(self, waited_s: float) -> None:
        """Call in each pass, with the time that the loop has spent on other things."""
        new, begun, most = self._new, self._begun, WAKES_A_PASS * (1 + int(waited_s / WAKES_S))
        for _ in range(min(len(new), most - min(len(begun), most // 2), MOST_NEW_A_PASS)):
            new.pop()()
            most -= 1
        for _ in range(min(len(begun), most)):
            begun.popitem(last=False)[0]()
