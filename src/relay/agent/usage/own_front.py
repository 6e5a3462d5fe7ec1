"""What an agent knows of the usage that its own machine's front holds, as each of its processes says."""

import time

import psutil
from msgspec import Struct

from relay.agent.host.child import Event
from relay.system.logs import USAGE_HELD


class FrontWord(Struct, frozen=True):
    lag_s: float = 0  # It is known to have saved every report that is older than this.
    held_s: float = 0  # The age of its oldest unsaved report, when it last spoke.
    has_stopped: bool = False  # And lost nothing as it did.


class OwnFront:
    def __init__(self) -> None:
        self._heard: dict[int, tuple[float, float]] = {}  # By process: when it last spoke, and its `held_s`.

    def on_event(self, event: Event) -> None:
        if event.get("event") == USAGE_HELD:
            self._heard[event["pid"]] = time.monotonic(), event["held_s"]

    def word(self, *, has_stopped: bool) -> FrontWord:
        self._heard = {pid: heard for pid, heard in self._heard.items() if psutil.pid_exists(pid)}
        now_s, heard = time.monotonic(), self._heard.values()
        lag_s = max((now_s - at_s + held_s for at_s, held_s in heard), default=0)
        return FrontWord(lag_s, max((held_s for _, held_s in heard), default=0), has_stopped)
