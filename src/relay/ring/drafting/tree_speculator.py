"""Speculation switched on: the draft trees, the policy that grows them, and the three things that hold it.

- The *price* (`TokenBudget.price`) is what a draft must be expected to gain, given the ring's load.
- The `SlowdownGuard` adds a charge to that while the slowest streams fall behind speculation off.
- The `SpeculationBudget` stops all drafts while they have cost more than they saved.

The calls are described in `speculator`. What must always hold: of the scheduler's queues and grants, this
changes nothing.
"""

from collections.abc import Container, Mapping
from functools import partial
from typing import NamedTuple

from relay.grammar.constraint import Constraint, Constraints
from relay.ring.drafting.draft_delay import Carried
from relay.ring.drafting.draft_limit import largest_part_of_price
from relay.ring.drafting.slowdown_guard import SlowdownGuard
from relay.ring.drafting.speculation_budget import Passes, SpeculationBudget
from relay.ring.drafting.speculator import NO_DRAFTING, Drafting, RunDrafter, Speculator
from relay.ring.messages import Cost, DraftLimit, Verdicts
from relay.ring.meters.cost_meter import CostMeter
from relay.ring.meters.timer import Stopwatch
from relay.ring.scheduling.kv_budget import KvBudget
from relay.ring.scheduling.long_prompts import LongPrompts
from relay.ring.scheduling.token_budget import TokenBudget
from relay.ring.scheduling.waiting_queue import WaitingQueue
from relay.ring.sequence import Sequence
from relay.speculation.config import SpeculationConfig
from relay.speculation.interface import Candidates, Drafter, Path
from relay.speculation.prompt_lookup.history import History
from relay.speculation.tree.budget import DraftBudget, DraftPlan, DraftPolicy
from relay.speculation.tree.forest import Forest, Outcome
from relay.speculation.tree.nodes import SequenceInfo
from relay.speculation.tree.queries import Queries
from relay.speculation.tree.selection import Terms
from relay.speculation.windows import MAX_LEAD_IN_ROWS, Verified, Window

_FIRST_ANSWER_TOKENS, _BLEND = 256.0, 0.1


class RingView(NamedTuple):
    """What speculation sees of the scheduler."""

    costs: list[Cost]  # Of each stage, by the plan.
    layers: int  # Of the first stage.
    budget: TokenBudget
    kv: KvBudget
    queue: WaitingQueue
    long: LongPrompts
    sequences: Mapping[int, Sequence]


def speculator_for(
    config: SpeculationConfig, ring: RingView, constraints: Constraints, stopwatch: Stopwatch
) -> Speculator:
    is_on = config.policy(None, ring.layers) is not None
    return TreeSpeculator(config, ring, constraints, stopwatch) if is_on else Speculator(config)


class TreeSpeculator(Speculator):
    takes_drafter = True

    def __init__(
        self, config: SpeculationConfig, ring: RingView, constraints: Constraints, stopwatch: Stopwatch
    ) -> None:
        super().__init__(config)
        costs, layers, self._budget, self._kv, self._queue, self._long, self._sequences = ring
        # What a row costs the slowest stage, in this one's layers. Prices are of such rows.
        slowest_s, own_s = max(cost.row_s for cost in costs), costs[0].row_s
        self._slowest_layers = layers * (slowest_s / own_s if own_s else 1)
        self._own_cost, self._layers = costs[0], layers
        self._forest, self._history = Forest(constraints), History()
        self._speculating = self._forest.sequences
        self._speculation_budget = SpeculationBudget(self._budget, costs[0], layers, stopwatch)
        self._slowdown_guard = SlowdownGuard(self._budget, self._forest)
        self.timer = self._speculation_budget.timer
        self._policy = self._policy_for(None)
        self._run_ahead: RunDrafter | None = None
        self._has_run_ahead = False  # Since the last step...
        self._passes_s = 0.0  # ...and its passes' time, since the last plan was begun.
        self._passes = CostMeter(Cost(0, 0))
        # The wait, the slowdown guard's charge and the time of the latest price.
        self._priced = 0.0, 0.0, 0.0
        self._are_links_behind = False  # Drafts then get no room, at any price.
        # The latest step had room for more drafts than the speculation budget paid for.
        self._has_spent_funds = False
        self._answer_tokens = _FIRST_ANSWER_TOKENS  # A moving mean. Most stop well short of `max_tokens`.

    def _policy_for(self, drafter: Drafter | None) -> DraftPolicy:
        policy = self._config.policy(drafter, self._slowest_layers)
        assert policy
        return policy

    def use_drafter(self, drafter: Drafter | None, run_ahead: RunDrafter) -> None:
        self._policy, self._speculation_budget.drafter = self._policy_for(drafter), drafter
        self._run_ahead = run_ahead if drafter and drafter.levels_ahead else None
        self._description = self._config.describe(drafter)
        share = drafter.draft_share / self._layers if drafter else 0
        moved_layers = min(drafter.draft_share if drafter else 0, self._slowest_layers - self._layers)
        self._slowdown_guard.has_moved_layers = round(moved_layers) > 0
        self._passes = CostMeter(Cost(share * self._own_cost.step_s, share * self._own_cost.row_s))

    def on_pass(self, rows: int, seconds: float) -> None:
        self._passes.observe(rows, seconds)
        self._passes_s += seconds

    def open(self, sequence: Sequence, now_s: float) -> None:
        if sequence.job.speculate:
            self._forest.add(sequence.number, _info(sequence, self._history))
        self._slowdown_guard.add(sequence, self._answer_tokens, now_s)
        if isinstance(self._policy, DraftBudget):
            self._speculation_budget.open(sequence, now_s)

    def close(self, sequence: Sequence) -> None:
        self._answer_tokens += _BLEND * (len(sequence.text) - len(sequence.job.prompt) - self._answer_tokens)
        self._slowdown_guard.remove(sequence)
        self._speculation_budget.close(sequence)
        if sequence.number in self._forest:
            self._history.add(sequence.job.tenant, sequence.text, len(sequence.job.prompt))
        self._forest.remove(sequence.number)

    def limit(self, sequence: Sequence) -> None:
        if sequence.number in self._speculating:
            self._forest.limit(sequence.number, 0 if sequence.needs_rollback else self._kv.slots_of(sequence))

    def on_rebuild(self, sequence: Sequence) -> None:
        self._forest.uproot(sequence.number)
        self.limit(sequence)

    def on_free(self, now_s: float) -> None:
        self._slowdown_guard.delay.on_free(now_s)

    def has_just_stopped(self, now_s: float) -> bool:
        return self._speculation_budget.has_just_stopped(now_s)

    def plan(self, rows: dict[int, int], room: int, left: int, fetching: int, now_s: float) -> Drafting:
        budget, queue, sequences = self._budget, self._queue, self._sequences
        # A sequence whose last waiting row leaves now can have drafts after it: that row is its tree's root.
        roots = {n: len(each.text) - 1 for n, count in rows.items() if count == (each := sequences[n]).unsent}
        chunked_rows = sum([count for number, count in rows.items() if number not in roots])
        waiting_rows = queue.rows + self._long.unfinished_rows - chunked_rows
        waiting_s = queue.longest_wait_s(now_s) + waiting_rows * budget.row_s
        budget.streams = len(sequences) - queue.prompts - len(self._long) - fetching
        self._are_links_behind = budget.are_links_behind(now_s)
        room = 0 if self._are_links_behind else budget.draft_room(room, left)
        if not (terms := self._terms(waiting_s, room, now_s)):
            return NO_DRAFTING
        carries_prompts, self._passes_s = max(rows.values(), default=0) > 1, 0
        with self.timer:
            self._forest.begin_step(roots, now_s)
            may_draft_ahead = self._run_ahead and not carries_prompts
            chosen = self._policy.plan(self._forest, terms, self._ahead if may_draft_ahead else None)
        if self._passes_s:
            self._slowdown_guard.on_ahead([sequences[number] for number in roots], self._passes_s)
        if not (rows or chosen.drafts):
            return NO_DRAFTING
        draft_rows = sum([len(own.tokens) * budget.weight(own.start) for own in chosen.drafts.values()])
        draft_rows += budget.read_share * sum(
            [own.start for n, own in chosen.drafts.items() if n not in rows]
        )
        self._has_spent_funds = terms.room < room and terms.room <= draft_rows
        return Drafting(
            chosen.drafts,
            self._noted(chosen.noting),
            self._tap(rows, chosen, carries_prompts),
            chosen.queries,
            partial(self._paths_of, chosen.queries),
            self._speculation_budget.reading_budget,
            draft_rows,
        )

    def _terms(self, waiting_s: float, room: int, now_s: float) -> Terms | None:
        """None if the trees are to be left alone in this step."""
        budget, speculation_budget = self._budget, self._speculation_budget
        charge = 0 if speculation_budget.is_asleep else self._slowdown_guard.charge / budget.token_weight
        price = budget.price(waiting_s, now_s) + charge
        self._price, self._priced = min(price, 1.0), (waiting_s, charge, now_s)
        if not self._forest:
            self._has_spent_funds = False
            return None
        passes = self._passes.cost
        savable_share = budget.savable_share(query_rows=passes.row_s / budget.row_s)
        self._slowdown_guard.promise = promise = self._policy.proven_hit_rate * savable_share
        speculation_budget.review(
            self._forest.take_saved_s,
            self._answer_tokens,
            promise,
            charge > 0,
            self._slowdown_guard.reserve_s,
            now_s,
        )
        if speculation_budget.is_paused:
            self._forest.rest()
            return None
        return Terms(
            price,
            budget.load_price(now_s) / price,
            budget.far_share,
            speculation_budget.draft_room(room, now_s),
            budget.last_step_s,
            budget.tokens.per_s(now_s) / len(self._forest),
            float(now_s),
            budget.step_s / budget.row_s,
            floor_share=charge / price,
            mean_weight=self._forest.mean_weight,
            read_share=budget.read_share,
            pass_rows=passes.step_s / budget.row_s,
            query_rows=passes.row_s / budget.row_s,
            tokens_a_trip=budget.tokens_a_trip(now_s),
        )

    def _ahead(self, queries: Queries) -> Candidates:
        assert self._run_ahead
        self._has_run_ahead = True
        return self._run_ahead(queries, self._paths_of(queries), self._speculation_budget.reading_budget)

    def _paths_of(self, queries: Queries | None) -> list[Path]:
        assert queries
        sequences = (self._sequences[number] for number in queries.sequences)
        share = self._speculation_budget.text_budget / len(self._forest)
        return [
            Path(each.text, own, share, tenant)
            for each, own, tenant in zip(
                sequences, self._forest.drafts_down_to(queries), queries.tenants, strict=True
            )
        ]

    def _noted(self, is_noting: bool) -> Container[int]:
        return self._speculating if is_noting else ()

    def _tap(self, rows: dict[int, int], chosen: DraftPlan, carries_prompts: bool) -> dict[int, int | None]:
        """Where the taps begin, for each sequence of the step whose feedback the drafter wants."""
        tapped_from: dict[int, int | None] = {}
        if not chosen.tapped or (lead_in_rows := self._speculation_budget.lead_in_rows) is None:
            return tapped_from
        # A lead-in costs the links and the head as much as a short prompt, so it gives way to real ones.
        room = 0 if self._queue.prompts or self._long or carries_prompts else MAX_LEAD_IN_ROWS
        for number in {**rows, **chosen.drafts}:
            if number in chosen.tapped:
                sequence = self._sequences[number]
                tapped_from[number] = first = sequence.tap(rows.get(number, 0), lead_in_rows, room)
                room -= 0 if first is None else max(len(sequence.text) - 1 - first, 0)
        return tapped_from

    def plan_chunk(self) -> Drafting:
        return Drafting(
            noted=self._noted(self._policy.always_notes and not self._speculation_budget.is_paused)
        )

    def on_step(
        self, windows: tuple[Window, ...], rows: dict[int, int], drafting: Drafting, now_s: float
    ) -> None:
        # Here and below: the slowdown guard's accounts would only slow a small model.
        if self._speculation_budget.is_asleep:
            return
        needed, sent = sum(rows.values()), sum([len(window.tokens) for window in windows])
        is_queried, self._has_run_ahead = self._has_run_ahead or drafting.queries is not None, False
        taps_s = self._speculation_budget.taps_s(windows)
        carried = Carried(len(rows), needed - len(rows), sent - needed, is_queried, taps_s)
        self._slowdown_guard.delay.on_step(carried, now_s)
        self._budget.on_batch(sent, taps_s, now_s)

    def take_candidates(self, drafting: Drafting, candidates: Candidates | None) -> None:
        if drafting.queries and candidates:
            self._forest.take_candidates(drafting.queries, candidates)

    def on_drafted(
        self, windows: tuple[Window, ...], drafting: Drafting, noted: int, drafted: int, now_s: float
    ) -> None:
        read = max(drafted - sum([len(own.tokens) for own in drafting.drafts.values()]) - len(windows), 0)
        extra_rows = drafting.draft_rows * self._slowdown_guard.delay.extra_share
        self._speculation_budget.charge(windows, extra_rows, Passes(noted, drafted, read), now_s)

    def text_to_feed(self, row: Verified) -> list[int] | None:
        """Taps name a slot, so they are dropped if its epoch is over. A head takes them only in order."""
        sequence, drafter = self._sequences.get(row.sequence), self._speculation_budget.drafter
        if not sequence or sequence.epoch != row.epoch or row.slot >= sequence.slots:
            return None
        if drafter and drafter.lead_in_rows and row.position != sequence.next_tapped:
            return None
        sequence.next_tapped = row.position + 1
        return sequence.text

    def on_trip(self, trip_s: float | None, message: Verdicts, now_s: float) -> None:
        if trip_s:
            self._slowdown_guard.delay.on_any_trip(trip_s, message.loads)
        if trip_s and message.verdicts and not self._speculation_budget.is_asleep:
            self._slowdown_guard.delay.on_trip(trip_s, message.loads, now_s)

    def match(self, tokens: list[tuple[int, int]], now_s: float) -> list[Outcome]:
        with self.timer:
            return self._forest.commit(tokens, now_s)

    def on_commit(self, sequence: Sequence, tokens: int, now_s: float) -> None:
        if not self._speculation_budget.is_asleep:
            self._slowdown_guard.on_commit(sequence, tokens, now_s)

    def constraint_of(self, sequence: int) -> Constraint | None:
        return self._forest.constraint_of(sequence)

    def _draft_limit(self) -> DraftLimit:
        if not isinstance(self._policy, DraftBudget):
            return "fixed_depth"
        if not self._forest:  # No stream wants drafts.
            return "none"
        if self._speculation_budget.is_paused:
            return "ledger_rests"
        if self._has_spent_funds:
            return "ledger_funds"
        return "links" if self._are_links_behind else largest_part_of_price(self._budget, *self._priced)


def _info(sequence: Sequence, history: History) -> SequenceInfo:
    job = sequence.job
    return SequenceInfo(
        job.tenant,
        job.sampling,
        sequence.text,
        len(job.prompt),
        sequence.total,
        sequence.limit_slots,
        job.prediction,
        history.of(job.tenant),
        job.weight,
    )
