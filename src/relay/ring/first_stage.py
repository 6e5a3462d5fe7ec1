"""The first stage: admits requests, decides what each step carries, and commits the tail's verdicts.

What must always hold: every attempt is waiting in the backlog, or has its root in flight. If the
batch that carried the root comes back without its verdict, something was lost, and a new epoch opens.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from copy import copy
from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_CELLS, Ints
from relay.ring.attempt import Attempt
from relay.ring.waiting_queue import WaitingQueue
from relay.ring.cache import Cache, Ran, StepRows
from relay.ring.checks import check_submit, check_verdicts
from relay.ring.gauge import Gauge
from relay.ring.guessing.guesser import Guesser
from relay.ring.machine import Announce, Effect, Forward, GatewayId, Reply, Step
from relay.ring.messages import (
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
from relay.ring.token_budget import TokenBudget

TICK_S = 0.1
ROSTER_S = 0.5
# A standby is about a trip behind. Starting a resumed stream this far back spares it a gap.
RESUME_MARGIN_CELLS = PAGE_CELLS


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
        make_guesser: Callable[[TokenBudget], Guesser],
        now_s: float,
    ) -> None:
        self._ring, self._generation, self._cache = ring, generation, cache
        self._capacity_pages = capacity_pages
        self._gauge, self._pace, self._backlog = Gauge(costs[0]), TokenBudget(costs, now_s), WaitingQueue()
        self._guesser, self._tally = make_guesser(self._pace), Tally()
        self._attempts: dict[int, Attempt] = {}
        self._by_ticket: dict[tuple[GatewayId, int], Attempt] = {}
        self._next_attempt = 0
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
        attempt = Attempt(self._next_attempt, gateway, submit, self._tally, now_s)
        if not self._cache.has_room(attempt.limit_cells, self._capacity_pages):
            return [Reply(gateway, Admission(submit.ticket, "full"))]
        self._next_attempt += 1
        self._attempts[attempt.number] = self._by_ticket[gateway, submit.ticket] = attempt
        held = self._cache.open(attempt.number, attempt.epoch, attempt.limit_cells, attempt.keys()).held
        attempt.rebuild(max(held - RESUME_MARGIN_CELLS, 0) if submit.committed else held)
        self._tally.prompt_rows += len(attempt.text)
        self._tally.cached_rows += held
        self._backlog.add(attempt, now_s)
        if submit.job.speculate:
            self._guesser.begin(attempt)
        return [Reply(gateway, Admission(submit.ticket, "admitted"))]

    def cancel(self, gateway: GatewayId, ticket: int) -> None:
        if attempt := self._by_ticket.get((gateway, ticket)):
            self._end(attempt)

    def drop_gateway(self, gateway: GatewayId) -> None:
        for attempt in [attempt for attempt in self._attempts.values() if attempt.gateway == gateway]:
            self._end(attempt)

    def _end(self, attempt: Attempt) -> None:
        del self._attempts[attempt.number], self._by_ticket[attempt.gateway, attempt.ticket]
        self._backlog.discard(attempt)
        self._guesser.end(attempt)
        self._cache.end(attempt.number)
        self._ended.append(attempt.number)

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        if message.generation != self._generation:
            return []
        if not isinstance(message, Verdicts):
            raise ProtocolError("the head takes no windows")
        check_verdicts(message, self._cache.layers)
        if message.serial > self._pace.answered:
            self._guesser.absorb(message)
        self._pace.on_answer(message.serial, message.loads, now_s)
        commits: dict[GatewayId, list[Commit]] = defaultdict(list)
        for verdict in message.verdicts:
            if (attempt := self._attempts.get(verdict.attempt)) and (
                commit := self._commit(attempt, verdict, now_s)
            ):
                commits[attempt.gateway].append(commit)
        for gap in message.gaps:
            self._on_gap(gap, now_s)
        return [Reply(gateway, Commits(tuple(each))) for gateway, each in commits.items()]

    def _commit(self, attempt: Attempt, verdict: Verdict, now_s: float) -> Commit | None:
        """A verified token is true whichever epoch carried it, so verdicts apply by position."""
        first = len(attempt.text) - verdict.position
        fresh = slice(first, attempt.total - verdict.position)
        if first < 0 or not (tokens := verdict.tokens[fresh]):
            return None
        offset = len(attempt.text) - len(attempt.job.prompt)
        for token in tokens:
            self._guesser.learn(attempt, token)
            attempt.commit(token, now_s)
        self._pace.tokens.add(len(tokens), now_s)
        if attempt.finished:
            self._end(attempt)
        elif attempt.unsent:
            self._backlog.add(attempt, now_s)
        self._guesser.on_verdict(attempt, verdict)
        trace, attempt.trace = tuple(attempt.trace), []
        return Commit(attempt.ticket, offset, tokens, verdict.logprobs[fresh], trace)

    def _on_gap(self, gap: Gap, now_s: float) -> None:
        if (attempt := self._attempts.get(gap.attempt)) and gap.epoch == attempt.epoch:
            self._rebuild(attempt, gap.held, now_s)

    def _rebuild(self, attempt: Attempt, held: int, now_s: float) -> None:
        attempt.rebuild(min(held, self._cache.tracks[attempt.number].held))
        self._tally.rebuilds += 1
        self._backlog.add(attempt, now_s)

    def step(self, now_s: float) -> Step | None:
        """Run the layers over some windows, and then the early head, which yields the next step's guesses."""
        if not self._pace.flowing(now_s) or not (taken := self._fill(now_s)):
            return None
        windows = [attempt.cut_window(now_s, *self._guesser.wants(attempt)) for attempt in taken]
        tokens, ran = self._run(windows)
        noting, guessing = self._guesser.review(windows, tokens, ran)
        step, outputs = Step(noting.plus(self._cache.layers.count, len(ran.computed)), guessing), ran.outputs
        # When rows are scarcer further on than here, it pays to hold them for the early head's opinion.
        if guessing.layer_steps and not self._pace.head_is_slowest:
            step, outputs = Step(step.work.joined(guessing)), outputs[self._stop_doomed(taken, windows)]
        self._pace.on_step(len(outputs), now_s)
        self._running = _Running(now_s, ran, windows, outputs.tobytes())
        return step

    def _fill(self, now_s: float) -> list[Attempt]:
        """Committed tokens go first, then prompts, then guesses."""
        self._step_rows = self._pace.step_rows(self._backlog.rows)
        taken: dict[Attempt, None] = {}
        room = self._pace.room(self._step_rows, now_s)
        if room <= 0:
            self._retry_s = now_s + (self._step_rows / 2 - room) * self._pace.row_s
        left = self._backlog.take(room, self._pace.even_share(len(self._attempts)), taken)
        backlog_s = self._backlog.longest_wait_s(now_s) + self._backlog.rows * self._pace.row_s
        self._guesser.fill(self._pace.guess_room(room, left), backlog_s, taken, now_s)
        for attempt in taken:
            attempt.last_serial = self._pace.serial + 1
        return list(taken)

    def _run(self, windows: list[Window]) -> tuple[Ints, Ran]:
        rows = StepRows()
        for window in windows:
            track = self._cache.admit(window, gaps=[])
            assert track, window
            rows.add(track, window)
        tokens = np.array([token for window in windows for token in window.tokens], np.int32)
        return tokens, self._cache.run(rows, self._cache.layers.embed(tokens))

    def _stop_doomed(self, attempts: list[Attempt], windows: list[Window]) -> list[int]:
        """Shorten `windows` in place. Returns the indices of the rows that are left."""
        kept: list[int] = []
        first, counts = 0, self._guesser.doomed(windows)
        for index, (attempt, window) in enumerate(zip(attempts, windows, strict=True)):
            if doomed := min(counts[index], len(window.tokens) - 1):
                windows[index] = attempt.shorten(window, doomed)
                self._cache.tracks[attempt.number].length -= doomed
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
            roster, self._roster_s = Roster(self._next_attempt, frozenset(self._attempts)), now_s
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
        for attempt in self._attempts.values():
            if attempt.root is not None and attempt.last_serial <= self._pace.answered:
                self._rebuild(attempt, len(attempt.text), now_s)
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
            attempts=len(self._attempts),
            waiting_prompts=self._backlog.prompts,
            waiting_rows=self._backlog.rows,
            reserved_pages=self._cache.reserved_pages,
            capacity_pages=self._capacity_pages,
            price=self._guesser.price,
            trip_s=pace.trip_s,
            loads=pace.loads,
            tally=copy(self._tally),
        )
