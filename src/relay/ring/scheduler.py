"""The scheduler: decides what each step of the first stage carries, and applies the verdicts that come back.

It runs no model. The path of a draft token through this file is:
1. `schedule` fills the token budget with committed rows, lets the `Speculator` use the room that is left, and
   cuts one window for each sequence.
2. `on_verdicts` commits tokens. After a reject, `Sequence.commit` opens a new epoch, and the sequence goes
   back to the waiting queue. Its next window carries the rollback.

A long prompt goes another way, by `schedule_chunk`: see `long_prompts`.

What must always hold: every sequence is in the waiting queue, or is *fetching* stored pages, or has its
newest committed token in flight. If the batch that carried it comes back without a verdict, something was
lost, and the sequence is *rebuilt*: a new epoch sends its committed rows again.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS, pages_for
from relay.grammar.constraint import Constraints
from relay.ring.drafting.speculator import NO_DRAFTS, Drafting
from relay.ring.drafting.tree_speculator import RingView, speculator_for
from relay.ring.interface import GatewayId, Respond
from relay.ring.messages import (
    Abort,
    Admission,
    Commit,
    Commits,
    Cost,
    Ending,
    Fetch,
    LiveSequences,
    ProtocolError,
    Submit,
    Tally,
    Verdicts,
)
from relay.ring.meters.timer import Stopwatch, timeless
from relay.ring.scheduling.kv_budget import KvBudget
from relay.ring.scheduling.long_prompts import LongPrompts, share_a_page
from relay.ring.scheduling.page_waiters import PageWaiters
from relay.ring.scheduling.token_budget import TokenBudget
from relay.ring.scheduling.waiting_queue import WaitingQueue
from relay.ring.sequence import Sequence
from relay.ring.stage_cache import StageCache
from relay.speculation.config import SpeculationConfig
from relay.speculation.windows import Halt, Verdict, Window

_MAX_SCORE_ROWS = 2**30  # So that a status can carry the count.


class StepPlan(NamedTuple):
    """The decision for one step, like vLLM's `SchedulerOutput`."""

    windows: tuple[Window, ...]
    noted: tuple[bool, ...]  # For each window: whether the drafter is to note its rows.
    drafting: Drafting
    is_long: bool = False
    is_scored: bool = False  # Whether some of its rows are to be scored.


class Scheduler:
    def __init__(
        self,
        cache: StageCache,
        costs: list[Cost],
        capacity_pages: int,
        speculation: SpeculationConfig,
        constraints: Constraints,
        now_s: float,
        stopwatch: Stopwatch = timeless,
    ) -> None:
        row_bytes = cache.layers.row_bytes
        self.budget = TokenBudget(costs, row_bytes, now_s, cache.layers.efficient_rows, cache.layers.count)
        self.tally = Tally()
        self.long = LongPrompts(self.budget)
        self.queue = WaitingQueue(row_bytes, self.long)
        self.step_rows = self.budget.step_rows(0)
        self.retry_s = math.inf  # When there will be room again, if `schedule` found none.
        # By the plan, and not by our own cache, which may be larger than another stage's.
        self.kv = KvBudget(capacity_pages, cache.layers.sequences_in(capacity_pages))
        self.waiters = PageWaiters(self.kv)
        self._unadmitted: set[Sequence] = (
            set()
        )  # Waiters whose gateways are yet to hear that they have pages.
        self._unbegun: dict[
            Sequence, None
        ] = {}  # Their gateways are yet to hear that their prefill has begun.
        self._cache = cache
        self._sequences: dict[int, Sequence] = {}
        self._by_ticket: dict[tuple[GatewayId, int], Sequence] = {}
        self._scored: set[Sequence] = set()  # Those that began with a prompt to score.
        self._next_sequence = 0
        self._ended: list[int] = []
        self._endings: list[Ending] = []
        self.fetching: dict[Sequence, float] = {}  # With the serial of the batch that tells the other stages.
        view = RingView(
            costs, cache.layers.count, self.budget, self.kv, self.queue, self.long, self._sequences
        )
        self.speculator = speculator_for(speculation, view, constraints, stopwatch)

    def __len__(self) -> int:
        return len(self._sequences)

    @property
    def longest_slots(self) -> int:
        return max((each.total for each in (*self._sequences.values(), *self.waiters)), default=0)

    @property
    def live_sequences(self) -> LiveSequences:
        return LiveSequences(self._next_sequence, frozenset(self._sequences))

    @property
    def waiting_rows(self) -> int:
        """Their scores count as the rows that would take as long."""
        scored = sum([each.unsent for each in self._scored if each.is_scoring])
        return self.queue.rows + self.long.rows + min(int(scored * self.budget.score_weight), _MAX_SCORE_ROWS)

    def take_ended(self) -> tuple[int, ...]:
        """The sequences that have ended since the last call."""
        ended, self._ended = tuple(self._ended), []
        return ended

    def take_endings(self) -> tuple[Ending, ...]:
        endings, self._endings = tuple(self._endings), []
        return endings

    def take_fetches(self) -> tuple[Fetch, ...]:
        """For the batch that has just been numbered. Each key has a granted page, so they take under 2 MB."""
        due = [each for each, serial in self.fetching.items() if serial == math.inf]
        self.fetching |= dict.fromkeys(due, self.budget.serial)
        return tuple(Fetch(each.number, each.limit_slots, tuple(each.keys())) for each in due)

    def take_begun(self) -> list[Respond]:
        begun = [each for each in self._unbegun if not each.is_new or each in self.fetching]
        for sequence in begun:
            del self._unbegun[sequence]
        return [
            Respond(each.gateway, Admission(each.ticket, "begun")) for each in begun if not each.has_advanced
        ]

    def admit(self, gateway: GatewayId, submit: Submit, now_s: float) -> Admission:
        if (gateway, submit.ticket) in self._by_ticket:
            raise ProtocolError("a ticket was used twice")
        most_slots = min(self._cache.layers.context, self.kv.capacity_pages * PAGE_SLOTS)
        sequence = Sequence(self._next_sequence, gateway, submit, self.tally, now_s, most_slots)
        if pages_for(sequence.total) > self.kv.capacity_pages:
            return Admission(submit.ticket, "too_large")
        if not self.waiters.bars(sequence) and (victims := self.kv.make_room(sequence)) is not None:
            self._start(sequence, victims, now_s)
            return Admission(submit.ticket, "admitted", sequence.cached_tokens)
        if not self.waiters.has_place_for(sequence, now_s):
            return Admission(submit.ticket, "full")
        self._by_ticket[gateway, submit.ticket] = sequence
        self._unadmitted.add(sequence)
        self.waiters.add(sequence, has_run=sequence.has_output)
        return Admission(submit.ticket, "waiting")

    def _start(self, sequence: Sequence, victims: list[Sequence], now_s: float) -> None:
        """Number the sequence and grant its first pages, for which `victims` make room."""
        for victim in victims:
            self._preempt(victim, now_s)
        sequence.number, self._next_sequence = self._next_sequence, self._next_sequence + 1
        self._sequences[sequence.number] = self._by_ticket[sequence.gateway, sequence.ticket] = sequence
        self._cache.open(sequence.number, sequence.epoch, sequence.limit_slots, sequence.keys())
        sequence.rebuild(self._cache.load(sequence.number, sequence.keys()))
        self.budget.resumed.add(sequence.has_begun, now_s)
        self._unbegun[sequence] = None
        if sequence.is_scoring:
            self._scored.add(sequence)
        self.tally.prompt_rows += len(sequence.text)
        if sequence.number in self._cache.loading or self._must_fetch_first(sequence):
            self.fetching[sequence] = math.inf
        else:
            self.queue.add(sequence, now_s)
        self.speculator.open(sequence, now_s)
        self._grow(sequence, now_s)

    def _must_fetch_first(self, sequence: Sequence) -> bool:
        """Whether to spend a trip on having every stage load its pages, before any row is sent.

        A stage that is loading turns rows away. Recurrent layers before it could not recall them, and would
        run all since their last snapshot twice.
        """
        is_dear = self._cache.layers.is_recurrent and sequence.slots > 0 and sequence.unsent > PAGE_SLOTS
        return is_dear and sequence.has_begun and self.budget.stages > 1

    def _grow(self, sequence: Sequence, now_s: float) -> None:
        """Keep the sequence's grant of KV cache ahead of its text.

        That may preempt any sequence, even this one.
        """
        while sequence.number in self._sequences and not self.kv.grow(sequence):
            self._preempt(self.kv.victim(), now_s)
        self.speculator.limit(sequence)

    def _preempt(self, sequence: Sequence, now_s: float) -> None:
        self._end(sequence)
        self._by_ticket[sequence.gateway, sequence.ticket] = successor = sequence.successor(now_s)
        self.waiters.add(successor, has_run=True)
        self.tally.preemptions += 1

    def start_waiters(self, now_s: float) -> list[Respond]:
        self.kv.end_turns(self.waiters, now_s)
        admissions = []
        for sequence, claim in self.waiters.next_to_start(now_s):
            if (victims := self.kv.make_room(sequence)) is None and claim:
                victims = self.waiters.forced_out(claim, now_s)
            if victims is None:
                continue
            self.waiters.remove(sequence)
            if claim and claim.is_on_ring:
                self.kv.protect(sequence, now_s)
            self._start(sequence, victims, now_s)
            if sequence in self._unadmitted:
                self._unadmitted.remove(sequence)
                admission = Admission(sequence.ticket, "admitted", sequence.cached_tokens)
                admissions.append(Respond(sequence.gateway, admission))
        return admissions

    def cancel(self, gateway: GatewayId, ticket: int) -> None:
        if (sequence := self._by_ticket.get((gateway, ticket))) and sequence in self.waiters:
            self.waiters.remove(self._by_ticket.pop((gateway, ticket)))
            self._unadmitted.discard(sequence)
        elif sequence:
            self._end(sequence)

    def drop_gateway(self, gateway: GatewayId) -> None:
        for ticket in [ticket for owner, ticket in self._by_ticket if owner == gateway]:
            self.cancel(gateway, ticket)

    def _end(self, sequence: Sequence) -> None:
        del self._sequences[sequence.number], self._by_ticket[sequence.gateway, sequence.ticket]
        self.kv.release(sequence)
        self.speculator.close(sequence)
        self.queue.discard(sequence)
        self.fetching.pop(sequence, None)
        self._unbegun.pop(sequence, None)
        self._scored.discard(sequence)
        if ending := sequence.ending():
            self._cache.cache_last(ending)
            self._endings.append(ending)
        self._cache.end(sequence.number)
        self._ended.append(sequence.number)

    def schedule(self, now_s: float) -> StepPlan | None:
        """Decide the next step: decode rows first, then prefill, then drafts.

        None if there is nothing to run.
        """
        budget = self.budget
        self.speculator.on_free(now_s)
        if not budget.flowing(now_s) or budget.is_backed_up(now_s):
            return None
        self.step_rows = budget.step_rows(self.queue.rows)
        room = budget.room(self.step_rows, now_s)
        if (lacking := self.step_rows // 2 - room) > 0:
            # The slowest stage still has over half a step queued. Wait until half a step fits, or else every
            # step would carry a few rows, and prompts would pay a step's fixed cost for each few.
            room, self.retry_s = 0, min(self.retry_s, now_s + lacking * budget.row_s)
        elif self.queue.rows > self.step_rows and not budget.links_are_slowest:
            room = self.step_rows  # Throughput is what counts, and half steps would pay twice the fixed cost.
        committed, left = self.queue.take(
            room,
            self._share(now_s),
            budget.far_share,
            self._may_begin,
            now_s,
            budget.score_weight,
            budget.read_share,
        )
        scored = sum([count for sequence, count in committed.items() if sequence.is_scoring])
        rows = {sequence.number: count for sequence, count in committed.items()}
        needed = budget.weigh([(sequence.slots, count) for sequence, count in committed.items()])
        drafting = self.speculator.plan(rows, room, int(left), len(self.fetching), now_s)
        windows, noted = self._cut_windows(rows, drafting, now_s)
        if not windows:
            return None
        budget.on_windows([(window.start, len(window.tokens)) for window in windows], scored, now_s)
        budget.needed_rows.add(needed + scored * budget.score_weight, now_s)
        self.speculator.on_step(windows, rows, drafting, now_s)
        return StepPlan(windows, noted, drafting, is_scored=scored > 0)

    def _share(self, now_s: float) -> int:
        """How many streams' newest tokens this step may carry.

        Streams that have waited behind speculation would stay bunched, and slow, long after it has stopped.
        """
        share = self.budget.even_share(len(self))
        if self.speculator.has_just_stopped(now_s) and not (self.queue.prompts or self.long):
            return min(share, self.budget.strict_share(len(self), self.queue.rows))
        return share

    def schedule_chunk(self, now_s: float) -> StepPlan | None:
        """Decide the next chunk of a long prompt. It has no drafts."""
        if not self.long or not self.budget.flowing(now_s):
            return None
        if not (chunk := self.long.take(self._may_begin, now_s)):
            self.retry_s = min(self.retry_s, self.long.ready_s if self.long.ready_s > now_s else math.inf)
            return None
        sequence, rows = chunk
        if not self._take_pages_back(sequence, rows, now_s):
            return None
        self.budget.on_chunk(rows, self.budget.weight(sequence.slots), now_s)
        drafting = self.speculator.plan_chunk()
        windows, noted = self._cut_windows({sequence.number: rows}, drafting, now_s)
        return StepPlan(windows, noted, drafting, is_long=True, is_scored=sequence.is_scoring)

    def _take_pages_back(self, sequence: Sequence, rows: int, now_s: float) -> bool:
        """Those that a prompt has lent, and that its next `rows` need. False if it was itself preempted."""
        if rows < sequence.unsent and self.long.may_lend(sequence):
            held = self._cache.sequences[sequence.number].pages
            self.kv.lend(sequence, kept_pages=max(pages_for(sequence.slots + rows), held))
        else:
            self.kv.stop_lending(sequence)
        while self.kv.unused_pages < 0:
            self._preempt(self.kv.victim(), now_s)
        return sequence.number in self._sequences

    def _may_begin(self, sequence: Sequence, in_this_step: Iterable[Sequence] = ()) -> bool:
        """As a prompt's turn comes, those before it may have put more of it in the prefix cache.

        False if they are about to, in this very step. It then waits for the next.
        """
        if not sequence.is_new:
            return True
        before = self._cache.sequences[sequence.number].held
        held, keys = self._cache.look_again(sequence.number, sequence.keys()), sequence.keys()
        if held > before:
            sequence.rebuild(held)
        leader = next((each for each in in_this_step if share_a_page(sequence, each, held)), None)
        pages = self._cache.layers.reachable(keys, set(leader.keys()).__contains__) if leader else 0
        return pages * PAGE_SLOTS <= held

    def _cut_windows(
        self, rows: dict[int, int], drafting: Drafting, now_s: float
    ) -> tuple[tuple[Window, ...], tuple[bool, ...]]:
        """A window for each sequence with committed `rows` or drafts, and whether the drafter notes it."""
        drafts, tapped_from = drafting.drafts, drafting.tapped_from
        windows, noted, serial = [], [], self.budget.serial + 1
        for number in {**rows, **drafts}:
            sequence = self._sequences[number]
            committed, own = rows.get(number, 0), drafts.get(number, NO_DRAFTS)
            windows.append(sequence.cut_window(committed, own, tapped_from.get(number), now_s))
            noted.append(number in drafting.noted)
            sequence.last_serial = serial
            sequence.root_serial = serial if committed else sequence.root_serial
        return tuple(windows), tuple(noted)

    def on_verdicts(self, message: Verdicts, now_s: float) -> list[Respond]:
        trip_s = self.budget.on_answer(message.serial, message.loads, now_s)
        self.speculator.on_trip(trip_s, message, now_s)
        self.long.on_cleared(min(message.cleared, self.budget.answered))
        commits = self._commit(message.verdicts, now_s)
        for gap in message.gaps:
            if (sequence := self._sequences.get(gap.sequence)) and gap.epoch == sequence.epoch:
                self._rebuild(sequence, gap.held, now_s)
                if gap.is_loading:
                    self.queue.discard(sequence)
                    self.fetching[sequence] = math.inf
        spoiled = [
            self._abort(self._sequences[n], "spoiled") for n in set(message.spoiled) & self._sequences.keys()
        ]
        self.tally.spoiled += len(spoiled)
        self._resume(message, now_s)
        return commits + spoiled + [each for halt in message.halts for each in self._halt(halt, now_s)]

    def _halt(self, halt: Halt, now_s: float) -> list[Respond]:
        """If a verdict before it was lost, the sequence is rebuilt, and meets it again."""
        sequence = self._sequences.get(halt.sequence)
        if not sequence or halt.position != len(sequence.text):
            return []
        if halt.why != "trial_dropped":
            return [self._abort(sequence, halt.why)]
        if not (sequence.trial and sequence.trial.can_be_dropped):
            return [self._abort(sequence, "dead_end")]
        sequence.trial.drop()
        self.tally.dropped_trials += 1
        self._end(sequence)
        self._by_ticket[sequence.gateway, sequence.ticket] = successor = sequence.successor(now_s)
        if (victims := self.kv.make_room(successor)) is None:
            self.waiters.add(successor, has_run=True)
        else:
            self._start(successor, victims, now_s)
        return []

    def _resume(self, message: Verdicts, now_s: float) -> None:
        """Queue each fetching sequence whose pages no stage is still loading."""
        loading = {number for load in message.loads[1:] for number in load.loading}
        for sequence, serial in list(self.fetching.items()):
            state = self._cache.sequences[sequence.number]
            if serial <= message.serial and not (state.loading or sequence.number in loading):
                del self.fetching[sequence]
                short = [n for load in message.loads for of, n in load.fell_short if of == sequence.number]
                self._send_again(sequence, min([state.held, *short]))
                self.queue.add(sequence, now_s)

    def _abort(self, sequence: Sequence, why: Abort) -> Respond:
        self._end(sequence)
        return Respond(sequence.gateway, Admission(sequence.ticket, why))

    def _commit(self, verdicts: tuple[Verdict, ...], now_s: float) -> list[Respond]:
        """Append the verified tokens to their sequences and draft trees, and tell each gateway."""
        news = list(self._new_tokens(verdicts))
        tokens = [(verdict.sequence, token) for _, verdict, fresh in news for token in verdict.tokens[fresh]]
        outcomes = iter(matched := self.speculator.match(tokens, now_s))
        self.budget.on_commit(len(tokens), sum([each.slot is not None for each in matched]), now_s)
        commits: dict[GatewayId, list[Commit]] = defaultdict(list)
        aborts: list[Respond] = []
        for sequence, verdict, fresh in news:
            own = list(islice(outcomes, fresh.stop - fresh.start))
            if sequence.finished:  # It has run past `max_tokens`, for a trial that has since passed.
                continue
            needed_rollback = sequence.needs_rollback
            commits[sequence.gateway].append(sequence.commit(verdict, fresh, own, now_s))
            if sequence.needs_rollback != needed_rollback:
                self.speculator.limit(sequence)
            self.speculator.on_commit(sequence, len(own), now_s)
            aborts += self._after_commit(sequence, now_s)
        for sequence, _, _ in news:
            if self.kv.is_short(sequence):
                self._grow(sequence, now_s)
        return [Respond(gateway, Commits(tuple(each))) for gateway, each in commits.items()] + aborts

    def _new_tokens(self, verdicts: tuple[Verdict, ...]) -> Iterator[tuple[Sequence, Verdict, slice]]:
        """The verdicts that extend their sequences' text, each with the slice of its tokens that are new.

        A verified token is true whichever epoch carried it, so verdicts apply by position.
        """
        lengths: dict[Sequence, int] = {}
        for verdict in verdicts:
            if sequence := self._sequences.get(verdict.sequence):
                length = lengths.get(sequence, len(sequence.text))
                stop = min(verdict.position + len(verdict.tokens), sequence.total)
                if verdict.position <= length < stop:
                    lengths[sequence] = stop
                    yield sequence, verdict, slice(length - verdict.position, stop - verdict.position)

    def _after_commit(self, sequence: Sequence, now_s: float) -> list[Respond]:
        if sequence.is_out_of_room:
            return [self._abort(sequence, "out_of_room")]
        if sequence.finished:
            self._end(sequence)
        elif sequence.unsent:
            self.queue.add(sequence, now_s)
        return []

    def rebuild_lost(self, now_s: float) -> None:
        """Rebuild each sequence whose verdict has not come with its batch. Later drafts cannot bring it."""
        for sequence in self._sequences.values():
            if (
                not sequence.unsent
                and sequence.root_serial <= self.budget.answered
                and sequence not in self.long
            ):
                self._rebuild(sequence, len(sequence.text), now_s)

    def _send_again(self, sequence: Sequence, held: int) -> None:
        first = self._cache.rerun_from(sequence.number, min(held, len(sequence.text) - 1))
        sequence.rebuild(held if first is None else min(held, first))

    def _rebuild(self, sequence: Sequence, held: int, now_s: float) -> None:
        self._send_again(sequence, min(held, self._cache.sequences[sequence.number].held))
        self.speculator.on_rebuild(sequence)
        self.tally.rebuilds += 1
        self.queue.add(sequence, now_s)
