"""The design that we compare against: one full window in flight, and repair trips after an early reject.

It is treated kindly. Its drafts beyond the last stage's cost nothing, and its repair trips carry no rows.
"""

from dataclasses import dataclass

from experiments.traced.backend import PlayedDrafter
from experiments.traced.record import Trace
from relay.ring.first_stage import FirstStage
from relay.ring.sequence import Sequence
from relay.speculation.tree.budget import DraftPlan
from relay.speculation.tree.selection import Terms

WINDOW = 8
ANY_ROOM = 10**6


class OneWindow:
    """Each true token leaves with a whole window of drafts, whatever the load."""

    always_notes, proven_hit_rate = False, 0

    def plan(self, forest, terms, ahead) -> DraftPlan:
        forest.grow_chains(WINDOW, ANY_ROOM, terms.now_s)
        return DraftPlan(forest.drafts())


class OneSyntheticWindow:
    """Its drafts are a synthetic trace's."""

    always_notes, proven_hit_rate = False, 0

    def __init__(self, traces: list[Trace]) -> None:
        self._drafter = PlayedDrafter(traces, 0, 0)

    def plan(self, forest, terms, ahead) -> DraftPlan:
        terms = Terms(0.0, 1.0, 0.0, ANY_ROOM, 0.0, 0.0, terms.now_s)
        for length in range(1, WINDOW + 1):
            queries = forest.queries(terms, row_cost=-1.0)
            if queries.draws:
                forest.take_candidates(queries, self._drafter.draft(queries.draws))
            forest.grow_chains(length, ANY_ROOM, terms.now_s)
        return DraftPlan(forest.drafts())


@dataclass
class Repairs:
    trips: int  # After each early reject.
    early_rejects: int = 0


class RepairingFirstStage(FirstStage):
    """A reject before a window's last draft holds the sequence while further batches go round the ring."""

    def __init__(self, repairs: Repairs, *arguments) -> None:
        super().__init__(*arguments)
        self._repairs = repairs
        self._held: dict[Sequence, tuple[int, int]] = {}  # The batch that it awaits, and trips to go.
        self._drafts: dict[int, int] = {}  # In each sequence's latest window.

    def _send(self, windows, *arguments):
        self._drafts |= {
            each.sequence: each.start + len(each.tokens) - each.committed_slots for each in windows
        }
        return super()._send(windows, *arguments)

    def receive(self, message, now_s):
        scheduler = self._scheduler
        sequences = [scheduler._sequences.get(verdict.sequence) for verdict in message.verdicts]
        effects = super().receive(message, now_s)
        next_serial = scheduler.budget.serial + 1
        for sequence, verdict in zip(sequences, message.verdicts, strict=True):
            early = sequence is not None and len(verdict.tokens) < self._drafts[sequence.number]
            self._repairs.early_rejects += early
            if early and self._repairs.trips and not sequence.finished:
                scheduler.queue.discard(sequence)
                self._held[sequence] = next_serial, self._repairs.trips
        for sequence, (serial, trips) in list(self._held.items()):
            if serial <= scheduler.budget.answered and trips > 1:
                self._held[sequence] = next_serial, trips - 1
            elif serial <= scheduler.budget.answered:
                del self._held[sequence]
                scheduler.queue.add(sequence, now_s)
        if not self._running and any(serial == next_serial for serial, _ in self._held.values()):
            effects.append(self._send((), b"", now_s, now_s))
        return effects
