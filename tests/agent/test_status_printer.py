"""What a machine's terminal says that it is waiting for."""

from relay.agent.host.status_printer import REGISTERING, STARTING, StatusPrinter
from relay.system.terminal import Terminal


class LastWait(Terminal):
    shown: str | None = None

    def wait(self, what: str | None, done_bytes: int = 0, total_bytes: int = 0) -> None:
        self.shown = what


def test_a_worker_that_waits_for_the_cluster_does_not_hide_the_clusters_problem():
    printer = StatusPrinter(terminal := LastWait(), "Serving")
    printer.on_update("too few gateways are up")
    printer.on_worker_event({"event": "starting"})
    assert terminal.shown == STARTING

    printer.on_worker_event({"event": "registering"})
    assert terminal.shown == "Not serving: too few gateways are up"

    printer.on_update(None)
    assert terminal.shown == REGISTERING

    printer.on_worker_event({"event": "joined"})
    assert terminal.shown is None
