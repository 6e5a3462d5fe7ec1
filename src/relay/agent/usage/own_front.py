"""What an agent knows of the usage that its own machine's front holds, as each of its processes says.

Counts that outlast a reply's wait are only in that process's memory. Their days are noted in a file until
they are saved, so that totals name a gap if the process, or the whole machine, ends first.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct

from relay.accounts.totals import day_of
from relay.agent.host.child import Event
from relay.system.disk import write_whole
from relay.system.logs import USAGE_HELD, USAGE_LOST

OVERDUE_S = 3.0  # A reply waits no longer for its counts to be saved.

Days = tuple[str, str]  # The first, and the last.


class FrontWord(Struct, frozen=True):
    lag_s: float = 0  # It is known to have saved every report that is older than this.
    held_s: float = 0  # The age of its oldest unsaved report, when it last spoke.
    has_stopped: bool = False  # And lost nothing as it did.
    dropped: frozenset[Days] = frozenset()  # Of the counts that any earlier process ended without saving.


class OwnFront:
    def __init__(self, file: Path) -> None:
        self._heard: dict[int, tuple[float, float]] = {}  # By process: when it last spoke, and its `held_s`.
        self._overdue: dict[int, Days] = {}  # By process, even one that has ended.
        self._file, self._thread, self._dropped = file, ThreadPoolExecutor(1), frozenset[Days]()
        with suppress(OSError, msgspec.DecodeError):
            self._dropped = msgspec.json.decode(file.read_bytes(), type=frozenset[Days])
        self._noted = self._dropped

    def on_event(self, event: Event) -> None:
        if event.get("event") == USAGE_LOST:
            self._dropped |= {_days_within(0)}
        elif event.get("event") == USAGE_HELD:
            pid, held_s = event["pid"], event["held_s"]
            self._heard[pid] = time.monotonic(), held_s
            self._overdue.pop(pid, None)
            if held_s > OVERDUE_S:
                self._overdue[pid] = _days_within(held_s)
        if (days := self._dropped.union(self._overdue.values())) != self._noted:
            self._noted = days
            self._thread.submit(write_whole, self._file, msgspec.json.encode(days))  # Its disk may fail too.

    def word(self, *, has_stopped: bool) -> FrontWord:
        self._heard = {pid: heard for pid, heard in self._heard.items() if psutil.pid_exists(pid)}
        now_s, heard = time.monotonic(), self._heard.values()
        lag_s = max((now_s - at_s + held_s for at_s, held_s in heard), default=0)
        dropped = self._dropped.union(days for pid, days in self._overdue.items() if pid not in self._heard)
        return FrontWord(lag_s, max((held_s for _, held_s in heard), default=0), has_stopped, dropped)


def _days_within(last_s: float) -> Days:
    """A request counts under the day on which it began, and may run past midnight."""
    return day_of(time.time() - last_s, -1), day_of(time.time())
