"""The order in which a front wakes the readers that have wake, when one pass of its loop cannot wake all.

What must always hold: no flood keeps a reader waiting for as long as it lasts. Those that await an answer to
their request, or a first token, go first, by turns of tenants. But streams are sure of half of each pass.
"""

from collections import OrderedDict
from collections.abc import Callable

Wake = Callable[[], None]


class WakeQueue:
    def __init__(self) -> None:
        self._new: OrderedDict[str, OrderedDict[Wake, None]] = OrderedDict()  # By tenant.
        self._begun: OrderedDict[Wake, None] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._new or self._begun)

    def add(self, wake: Wake, tenant: str, *, has_begun: bool) -> None:
        (self._begun if has_begun else self._new.setdefault(tenant, OrderedDict()))[wake] = None

    def wake(self, most: int) -> None:
        for left in range(most, 0, -1):
            if self._new and left > min(len(self._begun), most // 2):
                tenant, own = self._new.popitem(last=False)
                own.popitem(last=False)[0]()
                if own:
                    self._new[tenant] = own
            elif self._begun:
                self._begun.popitem(last=False)[0]()
            else:
                return
