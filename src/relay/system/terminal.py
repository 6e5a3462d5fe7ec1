"""What a person sees while a command runs: lines of news, and under them whatever is being waited for.

No wait is silent. A terminal shows it live, with a bar if it has an end. A log gets a line each
time that the wait has doubled, from `REMINDER_S` on, and at least every `LONG_REMINDER_S`.
"""

import signal
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType
from typing import NamedTuple

from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from relay.system.logs import impatient

STANDARD_OUTPUT, STANDARD_ERROR = 1, 2
TICK_S = 0.1
REMINDER_S = 1.5
LONG_REMINDER_S = 30.0
BAR_COLUMNS = 24
EXIT_AGAIN_S = 0.01


class _Wait(NamedTuple):
    what: str
    began_s: float
    done_bytes: int
    total_bytes: int

    def describe(self, now_s: float) -> str:
        amount = (
            f"{self.done_bytes / 1e6:,.0f} of {self.total_bytes / 1e6:,.0f} MB, " if self.total_bytes else ""
        )
        return f"{self.what} ({amount}{now_s - self.began_s:.0f} s)"


class Terminal:
    """Any thread may call any method."""

    def __init__(self, descriptor: int = STANDARD_OUTPUT) -> None:
        self.console = Console(file=impatient(descriptor), highlight=False)
        self._began_s = self._said_s = time.monotonic()
        self._wait: _Wait | None = None
        self._live = Live(console=self.console, auto_refresh=False, transient=True)
        self._lock = threading.Lock()

    def say(self, news: str) -> None:
        self._said_s = time.monotonic()
        self.console.print(f"{self._said_s - self._began_s:7.1f} s  {news}", markup=False, soft_wrap=True)

    def warn(self, notice: str) -> None:
        """News that the operator must act on, and so must see even if the rest is only logged."""
        self.say(notice)

    def wait(self, what: str | None, done_bytes: int = 0, total_bytes: int = 0) -> None:
        """Say what is being waited for from now on, or with None that nothing is."""
        before = self._wait
        if what is None:
            with self._lock:  # So that the last row is gone before anyone writes without a line's end.
                self._wait = None
                self._live.stop()
        elif before and before.what == what:
            self._wait = _Wait(what, before.began_s, done_bytes, total_bytes)
        else:
            self._wait = _Wait(what, time.monotonic(), done_bytes, total_bytes)
            if not self.console.is_terminal:
                self.say(what)

    def show(self) -> None:
        """Call every `TICK_S`."""
        wait, now_s = self._wait, time.monotonic()
        if wait and self.console.is_terminal:
            with self._lock:
                if self._wait:
                    self._live.start()
                    self._live.update(_row(wait, now_s), refresh=True)
        elif wait and now_s > reminder_due_s(wait.began_s, self._said_s):
            self.say(wait.describe(now_s))


def reminder_due_s(began_s: float, said_s: float) -> float:
    return said_s + min(max(said_s - began_s, REMINDER_S), LONG_REMINDER_S)


def _row(wait: _Wait, now_s: float) -> Table:
    row = Table.grid(padding=(0, 1))
    bar = [ProgressBar(wait.total_bytes, wait.done_bytes, BAR_COLUMNS)] if wait.total_bytes else []
    row.add_row(*bar, Text(wait.describe(now_s), "yellow"))
    return row


def _exit(_number: int, frame: FrameType | None) -> None:
    """Not from inside a lock's own methods: it would stay held, and the way out may need it."""
    if frame and frame.f_code.co_name in ("__enter__", "__exit__"):
        return _exit_soon()
    sys.exit(0)


def _on_swallowed(swallowed: "sys.UnraisableHookArgs") -> None:
    """Python drops what is raised in a finalizer, and a signal's handler can run in one."""
    if swallowed.exc_type is SystemExit:
        return _exit_soon()
    sys.__unraisablehook__(swallowed)


def _exit_soon() -> None:
    signal.signal(signal.SIGALRM, _exit)
    signal.setitimer(signal.ITIMER_REAL, EXIT_AGAIN_S)


@contextmanager
def open_terminal() -> Iterator[Terminal]:
    """For a command that runs until it is stopped. A signal to end then leaves the block in good order."""
    hang_up = [signal.SIGHUP] if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN else []  # Unless `nohup`.
    for number in (signal.SIGINT, signal.SIGTERM, *hang_up):
        signal.signal(number, _exit)
    sys.unraisablehook = _on_swallowed
    terminal, closed = Terminal(), threading.Event()

    def keep_showing() -> None:
        while not closed.wait(TICK_S):
            terminal.show()

    threading.Thread(target=keep_showing, name="terminal", daemon=True).start()
    try:
        yield terminal
    finally:
        closed.set()
        terminal.wait(None)


class Notes(Terminal):
    """Keeps what is said, and shows nothing."""

    def __init__(self) -> None:
        super().__init__()
        self.lines: list[str] = []

    def say(self, news: str) -> None:
        self.lines.append(news)

    def wait(self, what: str | None, done_bytes: int = 0, total_bytes: int = 0) -> None:
        """The gateway's own terminal is not the operator's."""
