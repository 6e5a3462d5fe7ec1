"""Tells the operator what has changed on this machine, and what it is waiting for."""

from collections.abc import Iterator
from contextlib import contextmanager

from relay.agent.host.child import Event
from relay.system.terminal import Terminal

STARTING = "Starting the worker; the first time, this compiles its kernels"
REGISTERING = "Registering the worker, which must reach the last of some gateway's four ports"
FRONT_IS_STARTING = "the front is starting, and must reach the last of some gateway's four ports"


class StatusPrinter:
    def __init__(self, terminal: Terminal, when_serving: str) -> None:
        self.problem: str | None = "nobody has said yet"  # Why the cluster is not serving.
        self._terminal, self._when_serving = terminal, when_serving
        self._is_aside = self._is_leaving = False
        self._place = ""
        self._front_problem: str | None = None
        self._own_wait: tuple[str, int, int] | None = None  # Shown before `problem`, as it may be the cause.

    @contextmanager
    def aside(self) -> Iterator[None]:
        """While something else shows the terminal what it waits for."""
        self._is_aside = True
        try:
            yield
        finally:
            self._is_aside = False

    def on_update(self, problem: str | None) -> None:
        problem = problem or self._front_problem
        if problem is None and self.problem is not None and not self._is_leaving:
            self._terminal.say(self._when_serving)
        self.problem = problem
        self._show()

    def on_worker_event(self, event: Event) -> None:
        match event:
            case {"event": "starting"}:
                self._own_wait, self._place = (STARTING, 0, 0), ""
            case {"event": "registering"}:
                self._own_wait = REGISTERING, 0, 0
            case {"event": "joined"}:
                self._own_wait = None
                self._take_place(self._place or "ready, and a spare until it is given a stage")
            case {"event": "fetched"}:
                self._own_wait = None
            case {"event": "fetching", "done_bytes": int(done_bytes), "total_bytes": int(total_bytes)}:
                self._own_wait = "Fetching this machine's layers", done_bytes, total_bytes
            case {"event": "assigned", "role": "spare"}:
                self._take_place("a spare")
            case {"event": "assigned", "ring": ring, "stage": stage}:
                self._take_place(f"stage {stage} of ring {ring}")
            case {"notice": str(notice)}:
                self._terminal.warn(notice)
            case {"event": "ended" | "cannot preload", "reason": reason}:
                self._own_wait = f"About to try again: {reason}", 0, 0
                self._terminal.say(_sentence(reason))
        self._show()

    def on_gateway_event(self, event: Event) -> None:
        if event.get("event") == "ended":
            self._terminal.say(_sentence(event["reason"]))
        elif notice := event.get("notice"):
            self._terminal.warn(notice)

    def on_front_event(self, event: Event) -> None:
        if event.get("event") in ("starting", "listening"):
            self._front_problem = FRONT_IS_STARTING if event["event"] == "starting" else None
        self.on_gateway_event(event)

    def on_moving(self) -> None:
        self._terminal.say("This machine's model or settings have changed, so it hands over its stage")

    def on_leaving(self) -> None:
        self._is_aside, self._is_leaving = False, True
        self._terminal.say("This machine is leaving the cluster")
        self._own_wait = "Handing over this machine's work; Ctrl-C stops at once", 0, 0
        self._show()

    def _take_place(self, place: str) -> None:
        if place != self._place:
            self._place = place
            self._terminal.say(f"This machine is {place}")

    def _show(self) -> None:
        if self._is_aside:
            return
        # A worker cannot register while the gateways are not ready, so then theirs is the cause to show.
        if self._own_wait and not (self.problem and self._own_wait[0] == REGISTERING):
            self._terminal.wait(*self._own_wait)
        else:
            self._terminal.wait(self.problem and f"Not serving: {self.problem}")


def _sentence(words: str) -> str:
    return words[0].upper() + words[1:]
