"""The design that we compare against: one full window in flight, and repair trips after an early reject.

It is treated kindly. Its drafts beyond the tail's cost nothing, and its repair trips carry no rows.
"""

from dataclasses import dataclass

from experiments.traced.record import Trace
from relay.ring.drafting.fixed import Fixed
from relay.ring.drafting.proposer import Wants
from relay.ring.first_stage import FirstStage
from relay.ring.sequence import Sequence

WINDOW = 8


class OneWindow(Fixed):
    """Each true token leaves with a whole window of drafts, whatever the load."""

    def __init__(self) -> None:
        super().__init__(WINDOW)

    def fill(self, room, backlog_s, taken, now_s) -> None:
        for sequence in taken:
            if sequence.root is not None:
                self._extend(sequence, sequence.root, self._short.pop(sequence, []), WINDOW)


class OneSyntheticWindow(OneWindow):
    """Its drafts are a synthetic trace's."""

    def __init__(self, traces: list[Trace]) -> None:
        super().__init__()
        self._traces = traces

    def wants(self, sequence: Sequence) -> Wants:
        return Wants()

    def _propose(self, sequence: Sequence, path, late_drafts) -> list[int]:
        trace = self._traces[sequence.job.sampling.seed]
        return trace.early.tokens[len(sequence.text) - len(trace.prompt) :, 0][:WINDOW].tolist()


@dataclass
class Repairs:
    trips: int  # After each early reject.
    early_rejects: int = 0


class RepairingHead(FirstStage):
    """A reject before a window's last draft holds the sequence while further batches go round the ring."""

    def __init__(self, repairs: Repairs, *arguments) -> None:
        super().__init__(*arguments)
        self._repairs = repairs
        self._held: dict[Sequence, tuple[int, int]] = {}  # The batch that it awaits, and trips to go.
        self._drafts: dict[int, int] = {}  # In each sequence's latest window.

    def _send(self, windows, *arguments):
        self._drafts |= {each.sequence: each.start + len(each.tokens) - each.given for each in windows}
        return super()._send(windows, *arguments)

    def _commit(self, sequence, verdict, now_s):
        early = len(verdict.tokens) < self._drafts[sequence.number]
        commit = super()._commit(sequence, verdict, now_s)
        self._repairs.early_rejects += early
        if early and self._repairs.trips and not sequence.finished:
            self._backlog.discard(sequence)
            self._held[sequence] = self._pace.serial + 1, self._repairs.trips
        return commit

    def receive(self, message, now_s):
        effects = super().receive(message, now_s)
        for sequence, (serial, trips) in list(self._held.items()):
            if serial <= self._pace.answered and trips > 1:
                self._held[sequence] = self._pace.serial + 1, trips - 1
            elif serial <= self._pace.answered:
                del self._held[sequence]
                self._backlog.add(sequence, now_s)
        if not self._running and any(serial > self._pace.serial for serial, _ in self._held.values()):
            effects.append(self._send([], b"", now_s, now_s))
        return effects
