"""Whether a front may have missed a change of models. No I/O.

`relay model` waits for every front that is linked to a serving coordinator, and for no other. So one that was
paused or cut off holds its new requests until it has a node config from after its return. If none comes, it
goes by the one that it has, unless a coordinator of that pool knows better.
"""

import math

FRESH_S = 1.5  # A change takes longer than this, from its switch until it is confirmed.
PATIENCE_S = 8.0  # A front serves on though its agent hangs, or most gateways are lost.


class Absences:
    def __init__(self) -> None:
        self.as_of_s = math.inf  # When our node config was last known to be the cluster's.
        self._ran_s = self._in_touch_s = self._back_s = -math.inf

    def observe(self, as_of_s: float, now_s: float, *, is_in_touch: bool) -> None:
        """Call at every heartbeat."""
        if now_s - (self._in_touch_s if is_in_touch else self._ran_s) > FRESH_S:
            self._back_s = now_s
        self.as_of_s, self._ran_s = as_of_s, now_s
        self._in_touch_s = now_s if is_in_touch else self._in_touch_s

    @property
    def is_config_stale(self) -> bool:
        return self.as_of_s < self._back_s - FRESH_S

    def is_config_in_doubt(self, now_s: float) -> bool:
        """From soon after it loses touch, until it has no more to wait for on its return."""
        is_away = self._in_touch_s < self._ran_s and self.as_of_s < now_s - FRESH_S
        return is_away or self.may_have_missed_node_config(now_s)

    def may_have_missed_node_config(self, now_s: float) -> bool:
        back_s = now_s if now_s - self._ran_s > FRESH_S else self._back_s
        return self.as_of_s < back_s - FRESH_S and 0 <= now_s - back_s < PATIENCE_S
