"""The first stage: takes requests and verdicts, and sends batches, committed tokens and the ring's status.

Each step is decided by the `Scheduler`, run by the `ModelRunner`, and recorded by the `Speculator`. The
layers run in `step` and the drafter in `follow_up`, so that a batch need not wait for the drafter.
"""

import math
from copy import copy
from itertools import islice
from typing import Literal

from relay.backend.interface import Ints
from relay.fields import MAX_SECONDS
from relay.grammar.constraint import Constraints
from relay.ring.checks import check_submit, check_verdicts
from relay.ring.interface import Announce, Effect, Forward, GatewayId, Respond, Step
from relay.ring.lanes import Lanes
from relay.ring.messages import Admission, Batch, Cost, ProtocolError, Queued, RingStatus, Submit, Verdicts
from relay.ring.meters.load_meter import LoadMeter
from relay.ring.meters.timer import Stopwatch, timeless
from relay.ring.model_runner import ModelRunner, StepResult
from relay.ring.scheduler import Scheduler, StepPlan
from relay.ring.stage_cache import StageCache
from relay.speculation.config import SpeculationConfig
from relay.speculation.interface import Drafter
from relay.speculation.verifier import Scoring
from relay.speculation.windows import Window

TICK_S = 0.1
LIVE_SEQUENCES_S = 0.5
QUEUED_S = 0.5  # A gateway is told this often which of its requests have waited at least this long.
MAX_REPORTED_PROMPTS = 32


class FirstStage:
    def __init__(
        self,
        ring: int,
        generation: int,
        cache: StageCache,
        costs: list[Cost],
        capacity_pages: int,
        speculation: SpeculationConfig,
        drafter: Drafter | None,
        constraints: Constraints,
        now_s: float,
        stopwatch: Stopwatch = timeless,
    ) -> None:
        self._ring, self._generation, self._cache, self._stopwatch = ring, generation, cache, stopwatch
        self._scheduler = Scheduler(cache, costs, capacity_pages, speculation, constraints, now_s, stopwatch)
        self._speculator = self._scheduler.speculator
        self.constraint_of = self._speculator.constraint_of
        self.use_drafter(drafter)
        self._load_meter = LoadMeter(costs[0])
        self._lanes = Lanes()
        self._chunk: tuple[StepPlan, Ints] | None = None  # The latest to have been begun, and its tokens.
        self._running: tuple[StepPlan, StepResult] | None = None
        self._undrafted: tuple[StepPlan, StepResult] | None = None
        self._sent_s = self._listed_s = now_s - LIVE_SEQUENCES_S
        self._tick_s = self._stepped_s = self._reported_s = now_s
        self._last_chunk = 0, -math.inf  # Its serial, and when it leaves.
        self._retry_s = math.inf
        self.spare = 1.0

    @property
    def wake_s(self) -> float:
        return min(self._tick_s, self._retry_s)

    def use_drafter(self, drafter: Drafter | None) -> None:
        """Switch drafters from the next step on. Drafts in flight stay valid."""
        self._runner = ModelRunner(
            self._cache,
            drafter if self._speculator.takes_drafter else None,
            self._stopwatch,
            self._speculator.on_pass,
        )
        self._speculator.use_drafter(drafter, self._runner.draft_ahead)

    @property
    def serials(self) -> tuple[int, int]:
        """The serial numbers of the latest batch to have left, and of the latest to have come back."""
        return self._scheduler.budget.serial, self._scheduler.budget.answered

    def submit(self, gateway: GatewayId, submit: Submit, now_s: float) -> list[Effect]:
        try:
            check_submit(submit, self._cache.layers)
        except ProtocolError:  # A client wrote the job, so its gateway's link must not pay for it.
            return [Respond(gateway, Admission(submit.ticket, "invalid"))]
        return [Respond(gateway, self._scheduler.admit(gateway, submit, now_s))]

    def cancel(self, gateway: GatewayId, ticket: int) -> None:
        self._scheduler.cancel(gateway, ticket)

    def drop_gateway(self, gateway: GatewayId) -> None:
        self._scheduler.drop_gateway(gateway)

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        if message.generation != self._generation:
            return []
        if not isinstance(message, Verdicts):
            raise ProtocolError("the first stage takes no windows")
        check_verdicts(message, self._cache.layers)
        if message.verified and message.serial > self._scheduler.budget.answered:
            with self._speculator.timer:
                self._runner.absorb(message, list(map(self._speculator.text_to_feed, message.verified)))
        return [*self._scheduler.on_verdicts(message, now_s)]

    def step(self, now_s: float) -> Step | None:
        self._scheduler.retry_s, self._runner.ahead_s = math.inf, 0
        step = self._lanes.step(self._step_ordinary, self._step_long, now_s)
        self._retry_s = self._scheduler.retry_s
        return step

    def _step_ordinary(self, now_s: float) -> Step | None:
        if not (plan := self._scheduler.schedule(now_s)):
            self._scheduler.budget.on_idle()
            return None
        result = self._runner.execute(plan)
        self._running = self._undrafted = plan, result
        return Step(len(result.ran.computed), drafted=self._runner.drafted_ahead)

    def _step_long(self, now_s: float) -> Step | None:
        if not self._cache.is_paused:
            if not (plan := self._scheduler.schedule_chunk(now_s)):
                return None
            self._chunk = plan, self._runner.begin_chunk(plan)
            self._lanes.begin_chunk()
        assert self._chunk
        (plan, tokens), (step, ran) = self._chunk, self._cache.run_layer()
        if ran:
            self._running = self._undrafted = plan, self._runner.result_of(plan, ran, tokens)
        return step

    def follow_up(self) -> Step:
        if not self._undrafted:
            return Step()
        (plan, result), self._undrafted = self._undrafted, None
        with self._speculator.timer:
            choices = self._runner.draft(plan, result)
            self._speculator.take_candidates(plan.drafting, choices)
        drafted = len(choices.tokens) + choices.extra_rows if choices else 0
        ahead, self._runner.drafted_ahead = self._runner.drafted_ahead, 0
        noted = len(result.noted)
        self._speculator.on_drafted(plan.windows, plan.drafting, noted, ahead + drafted, self._stepped_s)
        return Step(noted=noted, drafted=drafted)

    def finish(self, now_s: float) -> list[Effect]:
        began_s, self._stepped_s = self._lanes.finish(now_s), now_s
        if not self._running:
            return []
        (plan, result), self._running = self._running, None
        layers_from_s = began_s + self._runner.ahead_s
        self._load_meter.observe_step(
            result.ran, began_s, layers_from_s, now_s, 0 if plan.is_scored else None
        )
        states = self._cache.layers.encode_rows(result.ran.outputs)
        batch = self._send(plan.windows, states, None if plan.is_long else began_s, now_s)
        return [batch, *self._scheduler.take_begun()]

    def on_scored(self, scoring: Scoring) -> None:
        """If this is the last stage too, it scores after `finish`."""
        self._load_meter.observe_scores(scoring)
        self._lanes.extend(scoring.seconds)

    def _send(
        self, windows: tuple[Window, ...], states: bytes, began_s: float | None, now_s: float
    ) -> Forward:
        """A long batch has no `began_s`: its time round the ring is not that of a trip."""
        scheduler, live_sequences = self._scheduler, None
        serial, is_long = scheduler.budget.on_send(began_s), began_s is None
        if is_long:
            scheduler.long.on_send(serial)
            self._last_chunk = serial, now_s
        elif now_s - self._listed_s >= LIVE_SEQUENCES_S:
            live_sequences, self._listed_s = scheduler.live_sequences, now_s
        self._sent_s = self._sent_s if is_long else now_s
        # Under a modelled cost a chunk waits in the shell until its time, and a tick's batch may pass it.
        chunk_serial, leaves_s = self._last_chunk
        number_bytes: Literal[2, 4] = 4 if self._cache.layers.row_bytes == 4 * self._cache.layers.width else 2
        batch = Batch(
            self._generation,
            serial,
            sent_s=now_s,
            step_rows=scheduler.step_rows,
            windows=windows,
            states=states,
            ended=() if is_long else scheduler.take_ended(),
            live_sequences=live_sequences,
            loads=(self._load_meter.load(self._cache, now_s),),
            pack_by=number_bytes if scheduler.budget.links_are_slowest else None,
            spare=self.spare,
            fetches=() if is_long else scheduler.take_fetches(),
            is_long=is_long,
            cleared=serial if now_s >= leaves_s else chunk_serial - 1,
            endings=() if is_long else scheduler.take_endings(),
        )
        return Forward(batch)

    def tick(self, now_s: float) -> list[Effect]:
        self._retry_s = math.inf
        if now_s < self._tick_s:
            return []
        self._tick_s = now_s + TICK_S
        self._scheduler.rebuild_lost(now_s)
        admissions = self._scheduler.start_waiters(now_s) + self._scheduler.take_begun()
        self.spare = self._scheduler.budget.spare(self._scheduler.waiting_rows, now_s)
        effects: list[Effect] = [*admissions, Announce(self._status(now_s))]
        is_loading = self._scheduler.fetching and self._scheduler.budget.flowing(now_s)
        if now_s - self._reported_s >= QUEUED_S and (self._stepped_s > self._reported_s or is_loading):
            self._reported_s = now_s
            effects += self._report_queued(now_s)
        if not self._running and now_s - self._sent_s >= TICK_S / 2:
            effects.append(self._send((), b"", now_s, now_s))
        return effects

    def _report_queued(self, now_s: float) -> list[Respond]:
        tickets: dict[GatewayId, list[int]] = {}
        for sequence in (
            *self._scheduler.queue.waiting_since(now_s - QUEUED_S),
            *self._scheduler.long,
            *self._scheduler.waiters,
            *self._scheduler.fetching,
        ):
            tickets.setdefault(sequence.gateway, []).append(sequence.ticket)
        return [Respond(to, Queued(tuple(each))) for to, each in tickets.items()]

    def _status(self, now_s: float) -> RingStatus:
        scheduler, budget = self._scheduler, self._scheduler.budget
        status = RingStatus(
            self._ring,
            self._generation,
            spare=self.spare,
            sequences=len(scheduler) + len(scheduler.waiters),
            waiting_prompts=scheduler.queue.prompts + len(scheduler.long) + len(scheduler.waiters),
            waiting_rows=scheduler.waiting_rows,
            reserved_pages=min(scheduler.kv.granted_pages, scheduler.kv.capacity_pages),
            capacity_pages=scheduler.kv.capacity_pages,
            trip_s=budget.trip_s,
            idle_trip_s=min(budget.idle_trip_s, MAX_SECONDS),
            answered=budget.answered,
            longest_step_s=min(budget.longest_step_s, MAX_SECONDS),
            usual_step_s=min(budget.usual_step_s, MAX_SECONDS),
            loads=budget.loads,
            prompts=tuple(islice(scheduler.long.progress(now_s), MAX_REPORTED_PROMPTS)),
            tally=copy(scheduler.tally),
            longest_slots=scheduler.longest_slots,
        )
        return self._speculator.report(status)
