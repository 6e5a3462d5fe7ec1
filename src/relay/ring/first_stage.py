"""The first stage: admits requests, decides what each step carries, and commits the tail's verdicts.

What must always hold: every sequence is waiting in the backlog, or has its root in flight. If the
batch that carried the root comes back without its verdict, something was lost, and a new epoch opens.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from copy import copy
from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Ints
from relay.ring.cache import Cache, Ran, StepRows, pages_for
from relay.ring.checks import check_submit, check_verdicts
from relay.ring.drafting.proposer import Proposer
from relay.ring.gauge import Gauge
from relay.ring.machine import Announce, Effect, Forward, GatewayId, Reply, Step
from relay.ring.messages import (
    MAX_SECONDS,
    Admission,
    Batch,
    Commit,
    Commits,
    Cost,
    Gap,
    ProtocolError,
    RingStatus,
    Roster,
    Submit,
    Tally,
    Verdict,
    Verdicts,
    Window,
)
from relay.ring.sequence import Sequence
from relay.ring.token_budget import TokenBudget
from relay.ring.waiting_queue import WaitingQueue

TICK_S = 0.1
ROSTER_S = 0.5
# A standby is about a trip behind. Starting a resumed stream this far back spares it a gap.
RESUME_MARGIN_SLOTS = PAGE_SLOTS


class _Running(NamedTuple):
    began_s: float
    ran: Ran
    windows: list[Window]
    states: bytes


class FirstStage:
    def __init__(
        self,
        ring: int,
        generation: int,
        cache: Cache,
        costs: list[Cost],
        capacity_pages: int,
        make_proposer: Callable[[TokenBudget], Proposer],
        now_s: float,
    ) -> None:
        self._ring, self._generation, self._cache = ring, generation, cache
        self._capacity_pages = capacity_pages
        self._gauge, self._pace, self._backlog = Gauge(costs[0]), TokenBudget(costs, now_s), WaitingQueue()
        self._proposer, self._tally = make_proposer(self._pace), Tally()
        self._sequences: dict[int, Sequence] = {}
        self._by_ticket: dict[tuple[GatewayId, int], Sequence] = {}
        self._next_sequence = 0
        self._ended: list[int] = []
        self._running: _Running | None = None
        self._step_rows = self._pace.step_rows(0)
        self._sent_s = self._roster_s = now_s - ROSTER_S
        self._tick_s = now_s
        self._retry_s = math.inf

    @property
    def wake_s(self) -> float:
        return min(self._tick_s, self._retry_s)

    def submit(self, gateway: GatewayId, submit: Submit, now_s: float) -> list[Effect]:
        check_submit(submit, self._cache.layers)
        if (gateway, submit.ticket) in self._by_ticket:
            raise ProtocolError("a ticket was used twice")
        sequence = Sequence(self._next_sequence, gateway, submit, self._tally, now_s)
        if pages_for(sequence.limit_slots) > self._capacity_pages:
            return [Reply(gateway, Admission(submit.ticket, "too_large"))]
        if not self._cache.has_room(sequence.limit_slots, self._capacity_pages):
            return [Reply(gateway, Admission(submit.ticket, "full"))]
        self._next_sequence += 1
        self._sequences[sequence.number] = self._by_ticket[gateway, submit.ticket] = sequence
        held = self._cache.open(sequence.number, sequence.epoch, sequence.limit_slots, sequence.keys()).held
        sequence.rebuild(max(held - RESUME_MARGIN_SLOTS, 0) if submit.committed else held)
        self._tally.prompt_rows += len(sequence.text)
        self._tally.cached_rows += held
        self._backlog.add(sequence, now_s)
        if submit.job.speculate:
            self._proposer.begin(sequence)
        return [Reply(gateway, Admission(submit.ticket, "admitted"))]

    def cancel(self, gateway: GatewayId, ticket: int) -> None:
        if sequence := self._by_ticket.get((gateway, ticket)):
            self._end(sequence)

    def drop_gateway(self, gateway: GatewayId) -> None:
        for sequence in [sequence for sequence in self._sequences.values() if sequence.gateway == gateway]:
            self._end(sequence)

    def _end(self, sequence: Sequence) -> None:
        del self._sequences[sequence.number], self._by_ticket[sequence.gateway, sequence.ticket]
        self._backlog.discard(sequence)
        self._proposer.end(sequence)
        self._cache.end(sequence.number)
        self._ended.append(sequence.number)

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        if message.generation != self._generation:
            return []
        if not isinstance(message, Verdicts):
            raise ProtocolError("the head takes no windows")
        check_verdicts(message, self._cache.layers)
        if message.serial > self._pace.answered:
            self._proposer.absorb(message)
        self._pace.on_answer(message.serial, message.loads, now_s)
        commits: dict[GatewayId, list[Commit]] = defaultdict(list)
        for verdict in message.verdicts:
            if (sequence := self._sequences.get(verdict.sequence)) and (
                commit := self._commit(sequence, verdict, now_s)
            ):
                commits[sequence.gateway].append(commit)
        for gap in message.gaps:
            self._on_gap(gap, now_s)
        replies: list[Effect] = [Reply(gateway, Commits(tuple(each))) for gateway, each in commits.items()]
        return replies + self._end_spoiled(message.spoiled)

    def _end_spoiled(self, numbers: tuple[int, ...]) -> list[Effect]:
        spoiled = [self._sequences[number] for number in set(numbers) if number in self._sequences]
        for sequence in spoiled:
            self._end(sequence)
        self._tally.spoiled += len(spoiled)
        return [Reply(sequence.gateway, Admission(sequence.ticket, "spoiled")) for sequence in spoiled]

    def _commit(self, sequence: Sequence, verdict: Verdict, now_s: float) -> Commit | None:
        """A verified token is true whichever epoch carried it, so verdicts apply by position."""
        first = len(sequence.text) - verdict.position
        fresh = slice(first, sequence.total - verdict.position)
        if first < 0 or not (tokens := verdict.tokens[fresh]):
            return None
        offset = len(sequence.text) - len(sequence.job.prompt)
        for token in tokens:
            self._proposer.learn(sequence, token)
            sequence.commit(token, now_s)
        self._pace.tokens.add(len(tokens), now_s)
        if sequence.finished:
            self._end(sequence)
        elif sequence.unsent:
            self._backlog.add(sequence, now_s)
        self._proposer.on_verdict(sequence, verdict)
        trace, sequence.trace = tuple(sequence.trace), []
        return Commit(sequence.ticket, offset, tokens, verdict.logprobs[fresh], trace)

    def _on_gap(self, gap: Gap, now_s: float) -> None:
        if (sequence := self._sequences.get(gap.sequence)) and gap.epoch == sequence.epoch:
            self._rebuild(sequence, gap.held, now_s)

    def _rebuild(self, sequence: Sequence, held: int, now_s: float) -> None:
        sequence.rebuild(min(held, self._cache.tracks[sequence.number].held))
        self._tally.rebuilds += 1
        self._backlog.add(sequence, now_s)

    def step(self, now_s: float) -> Step | None:
        """Run the layers over some windows, and then the early head, which yields the next step's drafts."""
        if not self._pace.flowing(now_s) or not (taken := self._fill(now_s)):
            return None
        windows = [sequence.cut_window(now_s, *self._proposer.wants(sequence)) for sequence in taken]
        tokens, ran = self._run(windows)
        noting, drafting = self._proposer.review(windows, tokens, ran)
        step, outputs = Step(noting.plus(self._cache.layers.count, len(ran.computed)), drafting), ran.outputs
        # When rows are scarcer further on than here, it pays to hold them for the early head's opinion.
        if drafting.layer_steps and not self._pace.head_is_slowest:
            step, outputs = Step(step.work.joined(drafting)), outputs[self._stop_doomed(taken, windows)]
        self._pace.on_step(len(outputs), now_s)
        self._running = _Running(now_s, ran, windows, outputs.tobytes())
        return step

    def _fill(self, now_s: float) -> list[Sequence]:
        """Committed tokens go first, then prompts, then drafts."""
        self._step_rows = self._pace.step_rows(self._backlog.rows)
        taken: dict[Sequence, None] = {}
        room = self._pace.room(self._step_rows, now_s)
        if room <= 0:
            self._retry_s = now_s + (self._step_rows / 2 - room) * self._pace.row_s
        left = self._backlog.take(room, self._pace.even_share(len(self._sequences)), taken)
        backlog_s = self._backlog.longest_wait_s(now_s) + self._backlog.rows * self._pace.row_s
        self._proposer.fill(self._pace.draft_room(room, left), backlog_s, taken, now_s)
        for sequence in taken:
            sequence.last_serial = self._pace.serial + 1
        return list(taken)

    def _run(self, windows: list[Window]) -> tuple[Ints, Ran]:
        rows = StepRows()
        for window in windows:
            track = self._cache.admit(window, gaps=[])
            assert track, window
            rows.add(track, window)
        tokens = np.array([token for window in windows for token in window.tokens], np.int32)
        return tokens, self._cache.run(rows, self._cache.layers.embed(tokens))

    def _stop_doomed(self, sequences: list[Sequence], windows: list[Window]) -> list[int]:
        """Shorten `windows` in place. Returns the indices of the rows that are left."""
        kept: list[int] = []
        first, counts = 0, self._proposer.doomed(windows)
        for index, (sequence, window) in enumerate(zip(sequences, windows, strict=True)):
            if doomed := min(counts[index], len(window.tokens) - 1):
                windows[index] = sequence.shorten(window, doomed)
                self._cache.tracks[sequence.number].length -= doomed
            kept += range(first, first + len(window.tokens) - doomed)
            first += len(window.tokens)
        return kept

    def finish(self, now_s: float) -> list[Effect]:
        assert self._running
        step, self._running = self._running, None
        self._gauge.observe_step(step.ran, step.began_s, step.began_s, now_s)
        return [self._send(step.windows, step.states, step.began_s, now_s)]

    def _send(self, windows: list[Window], states: bytes, began_s: float, now_s: float) -> Forward:
        roster = None
        if now_s - self._roster_s >= ROSTER_S:
            roster, self._roster_s = Roster(self._next_sequence, frozenset(self._sequences)), now_s
        ended, self._ended, self._sent_s = tuple(self._ended), [], now_s
        serial, load = self._pace.on_send(began_s), self._gauge.load(self._cache, now_s)
        batch = Batch(
            self._generation,
            serial,
            sent_s=now_s,
            step_rows=self._step_rows,
            windows=tuple(windows),
            states=states,
            ended=ended,
            roster=roster,
            loads=(load,),
        )
        return Forward(batch)

    def tick(self, now_s: float) -> list[Effect]:
        self._retry_s = math.inf
        if now_s < self._tick_s:
            return []
        self._tick_s = now_s + TICK_S
        for sequence in self._sequences.values():
            if sequence.root is not None and sequence.last_serial <= self._pace.answered:
                self._rebuild(sequence, len(sequence.text), now_s)
        effects: list[Effect] = [Announce(self._status(now_s))]
        if not self._running and now_s - self._sent_s >= TICK_S / 2:
            effects.append(self._send([], b"", now_s, now_s))
        return effects

    def _status(self, now_s: float) -> RingStatus:
        pace = self._pace
        return RingStatus(
            self._ring,
            self._generation,
            closed=pace.answered > 0 and pace.flowing(now_s),
            sequences=len(self._sequences),
            waiting_prompts=self._backlog.prompts,
            waiting_rows=self._backlog.rows,
            reserved_pages=self._cache.reserved_pages,
            capacity_pages=self._capacity_pages,
            price=self._proposer.price,
            trip_s=pace.trip_s,
            answered=pace.answered,
            longest_step_s=min(pace.longest_step_s, MAX_SECONDS),
            loads=pace.loads,
            tally=copy(self._tally),
        )
